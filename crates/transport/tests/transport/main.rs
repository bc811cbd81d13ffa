//! Tests of the public API over loopback sockets.

mod frames;
mod handshake;
mod limits;
mod links;
mod proxies;
mod timeouts;

use std::time::Duration;

use bytes::Bytes;
use quorumpay_crypto::SigningKey;
use quorumpay_transport::{
    AcceptedConnection, ConnectionOptions, FrameReceiver, FrameSender, Listener, ListenerOptions,
    PublicKey, TransportError, connect,
};

/// Far longer than any test takes on a loaded machine.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// No timeout or keepalive occurs unless a test shortens it.
const OPTIONS: ConnectionOptions = ConnectionOptions {
    handshake_timeout: Duration::from_secs(600),
    keepalive_interval: Duration::from_secs(600),
    receive_timeout: Duration::from_secs(600),
    send_timeout: Duration::from_secs(600),
    frame_timeout: Duration::from_secs(600),
    ..ConnectionOptions::new("test/1", 4 << 20)
};

const SERVER_SEED: [u8; 32] = [1; 32];

fn get_server_key() -> PublicKey {
    SigningKey::from_seed(&SERVER_SEED).get_public_key()
}

fn bind_listener(options: ListenerOptions) -> Listener {
    Listener::bind(([127, 0, 0, 1], 0).into(), &SigningKey::from_seed(&SERVER_SEED), options)
        .unwrap()
}

async fn connect_client(
    listener: &Listener,
    identity: Option<&SigningKey>,
    options: ConnectionOptions,
) -> Result<(FrameReceiver, FrameSender), TransportError> {
    let endpoint = listener.get_local_address().to_string();
    expect_completion(connect(&endpoint, get_server_key(), identity, options)).await
}

async fn connect_pair(
    client_options: ConnectionOptions,
    server_options: ConnectionOptions,
) -> (FrameReceiver, FrameSender, AcceptedConnection) {
    let mut listener = bind_listener(ListenerOptions::new(server_options));
    let (receiver, sender) = connect_client(&listener, None, client_options).await.unwrap();
    (receiver, sender, expect_completion(listener.accept()).await)
}

/// Returns a frame whose contents depend on `index` and on each byte's offset.
fn create_frame(index: usize, length: usize) -> Bytes {
    (0..length).map(|offset| ((index + offset) % 251) as u8).collect()
}

async fn expect_completion<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    expect_completion(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}
