//! Lowers the process's descriptor limit, so it is a test binary of its own.

use std::time::Duration;

use quorumpay_crypto::SigningKey;
use quorumpay_transport::{ConnectionOptions, Listener, ListenerOptions, connect};
use rlimit::Resource;
use rustix::io::Errno;
use tokio::{sync::mpsc, time::timeout};
use tracing::Event;
use tracing_subscriber::{Layer, Registry, layer::Context, prelude::*};

/// Sends the text of each log event.
struct EventSender(mpsc::UnboundedSender<String>);

impl Layer<Registry> for EventSender {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, Registry>) {
        self.0.send(format!("{event:?}")).ok();
    }
}

#[tokio::test]
async fn listener_survives_descriptor_exhaustion() {
    let (sender, mut events) = mpsc::unbounded_channel();
    Registry::default().with(EventSender(sender)).init();
    let identity = SigningKey::from_seed(&[1; 32]);
    let options = ConnectionOptions {
        handshake_timeout: Duration::from_secs(60),
        ..ConnectionOptions::new("test/1", 100)
    };
    let address = ([127, 0, 0, 1], 0).into();
    let listener = Listener::bind(address, &identity, ListenerOptions::new(options)).unwrap();
    // The accept task first runs at the next `await`, when no descriptor can be opened.
    let _pending_client = std::net::TcpStream::connect(listener.get_local_address()).unwrap();
    let (soft_limit, hard_limit) = Resource::NOFILE.get().unwrap();
    Resource::NOFILE.set(0, hard_limit).unwrap();
    let expected = Errno::MFILE.to_string();
    let accept_failure = async { while !events.recv().await.unwrap().contains(&expected) {} };
    let result = timeout(Duration::from_secs(60), accept_failure).await;
    Resource::NOFILE.set(soft_limit, hard_limit).unwrap();
    result.expect("`accept` fails with EMFILE");

    let endpoint = listener.get_local_address().to_string();
    connect(&endpoint, identity.get_public_key(), None, options)
        .await
        .expect("the listener accepts");
}
