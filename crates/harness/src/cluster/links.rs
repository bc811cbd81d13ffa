//! Loopback proxies that partition and delay TCP connections, without privileges.
//!
//! A partition forwards nothing, not even a close, and resumes where it stopped. That is what TCP
//! shows to an application whose packets are dropped. Only the handshake of a new connection differs:
//! the kernel completes it, and then the connection stays silent.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use tokio::{
    io::AsyncWriteExt,
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::{Builder, Runtime},
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};

use crate::process_id::ProcessId;

/// 40 validators at 200,000 transfers/s receive about 1.1 GB/s, all of which may pass through here.
const MAX_THREAD_COUNT: usize = 4;
const CHUNK_BYTES: usize = 64 << 10;
/// Chunks in flight in one direction: a second of delay at 30 MB/s.
const MAX_QUEUED_CHUNKS: usize = 512;

/// The state of the network around one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Impairment {
    pub is_partitioned: bool,
    /// Added to each direction.
    pub delay: Duration,
}

type Impairments = HashMap<ProcessId, Impairment>;

/// All proxies of a cluster. They have their own threads, which start with the first proxy.
#[derive(Default)]
pub(super) struct Links {
    impairments: watch::Sender<Impairments>,
    runtime: Option<Runtime>,
}

impl Links {
    /// Returns an address that leads to `target` and suffers the impairments of `ends`. Without any
    /// ends, that is `target` itself.
    pub fn create_link(&mut self, target: SocketAddr, ends: Vec<ProcessId>) -> Result<SocketAddr> {
        if ends.is_empty() {
            return Ok(target);
        }
        let runtime = match &mut self.runtime {
            Some(runtime) => runtime,
            none => none.insert(build_runtime()?),
        };
        let _context = runtime.enter();
        let listener = std::net::TcpListener::bind((target.ip(), 0))?;
        listener.set_nonblocking(true)?;
        let (address, listener) = (listener.local_addr()?, TcpListener::from_std(listener)?);
        let link = Arc::new(Link { target, ends, impairments: self.impairments.subscribe() });
        runtime.spawn(link.accept_connections(listener));
        Ok(address)
    }

    pub fn set_impairment(&self, process: ProcessId, impairment: Impairment) {
        self.impairments.send_modify(|all| _ = all.insert(process, impairment));
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        // A plain drop would block, which is not allowed inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn build_runtime() -> io::Result<Runtime> {
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name("link-proxy").enable_all().build()
}

struct Link {
    target: SocketAddr,
    ends: Vec<ProcessId>,
    impairments: watch::Receiver<Impairments>,
}

impl Link {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((client, _)) => drop(tokio::spawn(self.clone().forward_connection(client))),
                Err(_) => tokio::task::yield_now().await,
            }
        }
    }

    async fn forward_connection(self: Arc<Self>, mut client: TcpStream) -> io::Result<()> {
        self.wait_until_reachable().await;
        let mut server = TcpStream::connect(self.target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        let upstream = self.forward_bytes(from_client, to_server);
        tokio::try_join!(upstream, self.forward_bytes(from_server, to_client)).map(drop)
    }

    /// Forwards one direction, and then its end, whether that is a close or a reset.
    async fn forward_bytes(&self, source: ReadHalf<'_>, mut sink: WriteHalf<'_>) -> io::Result<()> {
        let (queue, mut chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let read = async move {
            while let Some(chunk) = read_chunk(&source).await {
                let delay = self.wait_until_reachable().await;
                let due_time = (!delay.is_zero()).then(|| Instant::now() + delay);
                queue.send((due_time, chunk)).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        let write = async {
            while let Some((due_time, chunk)) = chunks.recv().await {
                if let Some(due_time) = due_time {
                    sleep_until(due_time).await;
                }
                sink.write_all(&chunk).await?;
            }
            self.wait_until_reachable().await;
            sink.shutdown().await
        };
        tokio::try_join!(read, write).map(drop)
    }

    /// Waits while an end is partitioned, and returns the link's delay.
    async fn wait_until_reachable(&self) -> Duration {
        let get_delay = |all: &Impairments| -> Option<Duration> {
            let impairments = self.ends.iter().filter_map(|end| all.get(end));
            impairments.map(|end| (!end.is_partitioned).then_some(end.delay)).sum()
        };
        let mut impairments = self.impairments.clone();
        let current = impairments.wait_for(|all| get_delay(all).is_some()).await;
        current.ok().and_then(|all| get_delay(&all)).unwrap_or_default()
    }
}

/// Returns `None` at the end of the stream. An idle connection holds no buffer.
async fn read_chunk(source: &ReadHalf<'_>) -> Option<Vec<u8>> {
    loop {
        source.readable().await.ok()?;
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        match source.try_read_buf(&mut chunk) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Ok(1..) => return Some(chunk),
            Ok(0) | Err(_) => return None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, time::timeout};

    use super::*;

    const END: ProcessId = ProcessId::validator(0);
    const SILENCE: Duration = Duration::from_millis(200);

    async fn connect_through(links: &mut Links) -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = links.create_link(listener.local_addr().unwrap(), vec![END]).unwrap();
        (TcpStream::connect(address).await.unwrap(), listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn partition_withholds_both_directions_and_the_close_until_it_ends() {
        let mut links = Links::default();
        let (mut client, mut server) = connect_through(&mut links).await;
        links.set_impairment(END, Impairment { is_partitioned: true, ..Impairment::default() });
        client.write_u8(1).await.unwrap();
        server.shutdown().await.unwrap();
        assert!(timeout(SILENCE, server.read_u8()).await.is_err());
        assert!(timeout(SILENCE, client.read_u8()).await.is_err());

        links.set_impairment(END, Impairment::default());
        assert_eq!(server.read_u8().await.unwrap(), 1);
        assert_eq!(client.read_u8().await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[tokio::test]
    async fn delay_applies_to_each_direction() {
        let mut links = Links::default();
        let (mut client, mut server) = connect_through(&mut links).await;
        links.set_impairment(END, Impairment { delay: SILENCE, ..Impairment::default() });
        let start = Instant::now();
        client.write_u8(7).await.unwrap();
        let byte = server.read_u8().await.unwrap();
        server.write_u8(byte).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 7);
        assert!(start.elapsed() >= 2 * SILENCE);
    }
}
