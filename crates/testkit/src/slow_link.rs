//! Loopback proxies that share a bandwidth limit.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use quorumpay_transport::{accept_socket, bind_socket};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::Mutex,
    time::sleep,
};

const PACKET_BYTES: usize = 1500;

/// A link on which connections take turns, one packet at a time.
pub struct SlowLink {
    bytes_per_second: u32,
    /// Held during the transmission of a packet, for each direction.
    directions: [Mutex<()>; 2],
}

impl SlowLink {
    pub fn new(bytes_per_second: u32) -> Arc<Self> {
        Arc::new(Self { bytes_per_second, directions: Default::default() })
    }

    /// Returns an address that leads to `target` over this link, until the current runtime ends.
    pub fn start_proxy(self: &Arc<Self>, target: SocketAddr) -> SocketAddr {
        let (listener, address) =
            bind_socket(([127, 0, 0, 1], 0).into()).expect("a loopback port is free");
        let link = self.clone();
        tokio::spawn(async move {
            loop {
                let (client, _) = accept_socket(&listener).await;
                tokio::spawn(link.clone().forward_connection(client, target));
            }
        });
        address
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        target: SocketAddr,
    ) -> io::Result<()> {
        let mut server = TcpStream::connect(target).await?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        let upload = self.forward_packets(0, from_client, to_server);
        tokio::try_join!(upload, self.forward_packets(1, from_server, to_client)).map(drop)
    }

    async fn forward_packets(
        &self,
        direction: usize,
        mut source: ReadHalf<'_>,
        mut sink: WriteHalf<'_>,
    ) -> io::Result<()> {
        sink.as_ref().set_nodelay(true)?;
        let mut packet = [0; PACKET_BYTES];
        while let length @ 1.. = source.read(&mut packet).await? {
            let transmission = self.directions[direction].lock().await;
            sleep(Duration::from_secs(length as u64) / self.bytes_per_second).await;
            drop(transmission);
            sink.write_all(&packet[..length]).await?;
        }
        sink.shutdown().await
    }
}
