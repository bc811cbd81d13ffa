//! How HTTP connections count against their pool.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{Router, routing::get};
use quorumpay_http::{HttpConfig, HttpListener, TlsConfig};
use quorumpay_transport::{ConnectionPool, PoolLimits};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    time::{sleep, timeout},
};

const LIMITS: PoolLimits = PoolLimits {
    max_connections: 1,
    max_buffered_bytes: 40_000,
    min_idle_time: Duration::from_millis(1),
};

async fn connect_to_new_listener(
    router: Router,
    tls: Option<TlsConfig>,
) -> (TcpStream, Arc<ConnectionPool>) {
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let config = HttpConfig {
        tls,
        timeout_ms: Some(std::num::NonZero::<u32>::MAX),
        ..HttpConfig::new(address)
    };
    let mut listener = HttpListener::bind(&config, router, || ()).unwrap();
    let pool = ConnectionPool::new(LIMITS);
    listener.share_pool(pool.clone());
    let socket = TcpStream::connect(listener.get_address()).await.unwrap();
    tokio::spawn(listener.run(Default::default()));
    (socket, pool)
}

#[tokio::test]
async fn long_poll_is_not_idle_and_a_stalled_body_is() {
    let (started, mut starts) = mpsc::unbounded_channel();
    let poll_forever = async move || {
        started.send(()).unwrap();
        std::future::pending::<()>().await
    };
    let router = Router::new().route("/", get(poll_forever));
    for (body_length, is_idle) in [(0, false), (1, true)] {
        let (mut socket, pool) = connect_to_new_listener(router.clone(), None).await;
        let head = format!("GET / HTTP/1.1\r\nhost: a\r\ncontent-length: {body_length}\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        starts.recv().await.unwrap();
        sleep(LIMITS.min_idle_time).await;
        assert_eq!(pool.admit_connection([192, 0, 2, 1].into()).await.is_some(), is_idle);
    }
}

#[tokio::test]
async fn incomplete_handshake_message_counts_against_the_memory_budget() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_string()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("identity.pem");
    std::fs::write(&path, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let tls = TlsConfig { certificate: path.clone(), key: path };
    let (mut socket, _pool) = connect_to_new_listener(Router::new(), Some(tls)).await;
    // Three handshake records of 16 KiB, which begin a ClientHello of 60 KiB.
    let mut record = vec![0x16, 3, 3, 0x40, 0, 1, 0, 0xf0, 0];
    record.resize(5 + (16 << 10), 0);
    socket.write_all(&record.repeat(3)).await.ok();
    let mut alert = Vec::new();
    timeout(Duration::from_secs(60), socket.read_to_end(&mut alert)).await.unwrap().ok();
    assert!(alert.is_empty(), "an eviction sends no TLS alert, and this is {alert:?}");
}

#[tokio::test]
async fn address_outside_loopback_needs_tls_or_allow_plaintext() {
    let bind = |config: &HttpConfig| HttpListener::bind(config, Router::new(), || ()).map(drop);
    let config = HttpConfig::new(([0, 0, 0, 0], 0).into());
    let message = bind(&config).unwrap_err().to_string();
    assert!(message.contains("`http.allow_plaintext = true`"), "{message}");
    bind(&HttpConfig { allow_plaintext: true, ..config }).unwrap();
}
