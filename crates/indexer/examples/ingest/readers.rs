//! The merchant's feed reader, a link with a delay, and clients that read history pages.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quorumpay_indexer_client::{FeedReader, schema::FeedEvent};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::sources::Archive;

#[derive(Default)]
pub struct FeedStatistics {
    /// For each payment, the time from its publication to its first delivery.
    pub lags: Vec<Duration>,
    pub repeat_count: u64,
}

/// Reads the merchant's payments until the reader fails.
pub async fn follow_feed(
    mut reader: FeedReader,
    archive: Arc<Mutex<Archive>>,
    statistics: Arc<Mutex<FeedStatistics>>,
) -> Result<()> {
    let mut is_delivered = Vec::new();
    loop {
        let FeedEvent { payments, .. } = reader.read_event().await?;
        let (archive, mut statistics) = (archive.lock(), statistics.lock());
        is_delivered.resize(archive.credit_times.len(), false);
        for index in payments.iter().map(|payment| payment.amount.0.0 as usize - 1) {
            ensure!(index < is_delivered.len(), "the feed has an unknown payment");
            match std::mem::replace(&mut is_delivered[index], true) {
                true => statistics.repeat_count += 1,
                false => statistics.lags.push(archive.credit_times[index].elapsed()),
            }
        }
    }
}

/// Requests `url` back to back, and counts the successful responses.
pub async fn read_pages(url: String, page_count: Arc<AtomicU64>) -> Result<()> {
    let client = reqwest::Client::builder().no_proxy().build()?;
    loop {
        client.get(&url).send().await?.error_for_status()?.bytes().await?;
        page_count.fetch_add(1, Relaxed);
    }
}

/// Returns the address of a proxy to `target` that adds `round_trip`.
pub async fn start_delay_proxy(target: SocketAddr, round_trip: Duration) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(server) = TcpStream::connect(target).await else { continue };
            client.set_nodelay(true).and(server.set_nodelay(true)).ok();
            let [(client_reader, client_writer), (server_reader, server_writer)] =
                [client, server].map(TcpStream::into_split);
            tokio::spawn(forward_bytes(client_reader, server_writer, round_trip / 2));
            tokio::spawn(forward_bytes(server_reader, client_writer, round_trip / 2));
        }
    });
    Ok(address)
}

async fn forward_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, delay: Duration) {
    let (sender, mut chunks) = mpsc::channel(256);
    let receive = async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).await.is_ok()
        {
        }
    };
    let send = async move {
        while let Some((time, chunk)) = chunks.recv().await {
            sleep_until(time).await;
            writer.write_all(&chunk).await.ok()?;
        }
        Some(())
    };
    tokio::join!(receive, send);
}
