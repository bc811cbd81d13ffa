//! Lowers the process's descriptor limit, so it is a test binary of its own.

use std::time::Duration;

use quorumpay_crypto::SigningKey;
use quorumpay_transport::{ConnectionOptions, Listener, ListenerOptions, connect};
use rlimit::Resource;

#[tokio::test]
async fn listener_survives_descriptor_exhaustion() {
    let identity = SigningKey::from_seed(&[1; 32]);
    let options = ConnectionOptions {
        handshake_timeout: Duration::from_secs(60),
        ..ConnectionOptions::new("test/1", 100)
    };
    let address = ([127, 0, 0, 1], 0).into();
    let listener = Listener::bind(address, &identity, ListenerOptions::new(options)).unwrap();
    // The accept task first runs during the sleep, and fails with EMFILE.
    let _pending_client = std::net::TcpStream::connect(listener.local_address()).unwrap();
    let (soft_limit, hard_limit) = Resource::NOFILE.get().unwrap();
    Resource::NOFILE.set(0, hard_limit).unwrap();
    tokio::time::sleep(Duration::from_millis(250)).await;
    Resource::NOFILE.set(soft_limit, hard_limit).unwrap();

    let endpoint = listener.local_address().to_string();
    connect(&endpoint, identity.public_key(), None, options).await.expect("the listener accepts");
}
