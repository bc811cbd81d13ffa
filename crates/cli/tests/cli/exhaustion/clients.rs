//! Loopback clients that hold a server's memory or descriptors.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use quorumpay_transport::{ConnectionOptions, FrameReceiver, FrameSender, PublicKey, connect};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader, copy, copy_buf},
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::sleep,
};
use tokio_util::{bytes::Bytes, sync::CancellationToken, task::AbortOnDropHandle};

use crate::network::TIMEOUT;

/// Below every receive timeout, so that a connection with one byte per interval stays open.
const TRICKLE_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// Spreads the handshakes, so that none times out on a busy machine.
const CONNECT_INTERVAL: Duration = Duration::from_millis(5);
/// Spreads the requests, so that the server answers them instead of shedding them.
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// Leaves unread replies in the server, and not in the client's kernel buffer.
const RECEIVE_BUFFER_BYTES: u32 = 4096;

/// A validator's port, or a gateway's binary port.
#[derive(Clone, Copy)]
pub struct FramedPort {
    pub address: SocketAddr,
    pub key: PublicKey,
    pub options: ConnectionOptions,
}

impl FramedPort {
    pub async fn connect(self) -> Option<(FrameReceiver, FrameSender)> {
        let options = ConnectionOptions { send_timeout: TIMEOUT, ..self.options };
        connect(&self.address.to_string(), self.key, None, options).await.ok()
    }

    /// Connects through a proxy at `source` that forwards the client's first `fast_byte_count` bytes at
    /// once, and then one byte per [`TRICKLE_INTERVAL`].
    pub async fn connect_through_proxy(
        self,
        source: Ipv4Addr,
        fast_byte_count: u64,
    ) -> Option<ProxiedConnection> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, throttled) = (listener.local_addr().unwrap(), CancellationToken::new());
        let throttle_guard = throttled.clone().drop_guard();
        let proxy = tokio::spawn(async move {
            let (mut client, _) = listener.accept().await?;
            drop(listener);
            let mut server = open_socket(source, self.address).await?;
            let ((mut requests, mut client), (mut replies, mut server)) =
                (client.split(), server.split());
            let forward_requests = async {
                let fast_bytes = (&mut requests).take(fast_byte_count);
                copy_buf(&mut BufReader::with_capacity(64 << 10, fast_bytes), &mut server).await?;
                drop(throttle_guard);
                loop {
                    sleep(TRICKLE_INTERVAL).await;
                    server.write_u8(requests.read_u8().await?).await?;
                }
            };
            tokio::select! {
                result = forward_requests => result,
                result = copy(&mut replies, &mut client) => result,
            }
        });
        let _proxy = AbortOnDropHandle::new(proxy);
        let (receiver, sender) = Self { address, ..self }.connect().await?;
        Some(ProxiedConnection { receiver, sender, throttled, _proxy })
    }

    /// Sends 95% of `frame`, and returns while the remainder trickles.
    pub async fn send_unfinished_frame(self, frame: Bytes) -> Option<ProxiedConnection> {
        let fast_byte_count = frame.len() as u64 * 95 / 100;
        let connection = self.connect_through_proxy(Ipv4Addr::LOCALHOST, fast_byte_count).await?;
        connection.sender.try_send(frame).ok()?;
        connection.throttled.cancelled().await;
        Some(connection)
    }

    /// Sends `request` `request_count` times, or until the server closes the connection, and reads nothing.
    pub async fn send_without_reading(
        self,
        request: Bytes,
        request_count: usize,
    ) -> Option<FrameReceiver> {
        let (receiver, sender) = self.connect().await?;
        for _ in 0..request_count {
            if sender.send(request.clone()).await.is_ok() {
                sleep(REQUEST_INTERVAL).await;
            }
        }
        Some(receiver)
    }
}

pub struct ProxiedConnection {
    pub receiver: FrameReceiver,
    pub sender: FrameSender,
    /// Cancelled when the proxy has forwarded its fast bytes, or has ended.
    throttled: CancellationToken,
    _proxy: AbortOnDropHandle<io::Result<u64>>,
}

/// Connects from the loopback address `source`.
pub async fn open_socket(source: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    if source != Ipv4Addr::LOCALHOST {
        socket.bind((source, 0).into())?;
    }
    socket.connect(address).await
}

/// Writes `bytes`, unless the server closes the connection first, and reads nothing.
pub async fn send_bytes(source: Ipv4Addr, address: SocketAddr, bytes: Bytes) -> Option<TcpStream> {
    let mut socket = open_socket(source, address).await.ok()?;
    socket.write_all(&bytes).await.ok();
    Some(socket)
}

/// Returns the results of `connection_count` calls of `open_connection`, all of which must connect.
pub async fn open_connections<T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
    connection_count: usize,
    open_connection: impl Fn() -> F,
) -> Vec<T> {
    let mut tasks = JoinSet::new();
    for _ in 0..connection_count {
        tasks.spawn(open_connection());
        sleep(CONNECT_INTERVAL).await;
    }
    tasks.join_all().await.into_iter().collect::<Option<_>>().expect("every client connects")
}

/// Starts `connection_count` clients that call `hold_connection` again whenever it has ended.
pub async fn start_reconnecting_clients<F: Future<Output = Option<()>> + Send>(
    connection_count: usize,
    hold_connection: impl Fn() -> F + Copy + Send + 'static,
) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for _ in 0..connection_count {
        tasks.spawn(async move {
            loop {
                hold_connection().await;
                sleep(RECONNECT_DELAY).await;
            }
        });
        sleep(CONNECT_INTERVAL).await;
    }
    tasks
}

/// Sends nothing until the server closes the connection.
pub async fn hold_silent_socket(source: Ipv4Addr, address: SocketAddr) -> Option<()> {
    open_socket(source, address).await.ok()?.read_u8().await.ok().map(drop)
}
