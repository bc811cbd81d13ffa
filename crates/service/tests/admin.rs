//! The administrative endpoints, over HTTP.

use quorumpay_service::{AdminConfig, AdminServer, Readiness};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Returns the status code and the body.
async fn fetch_path(server: &AdminServer, path: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(server.get_local_address()).await.unwrap();
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

#[tokio::test]
async fn readiness_follows_the_handle_and_health_does_not() {
    let readiness = Readiness::new();
    let server = AdminServer::start(&AdminConfig::default(), readiness.clone()).await.unwrap();
    assert_eq!(fetch_path(&server, "/ready").await, (503, "starting\n".into()));
    readiness.set_ready();
    assert_eq!(fetch_path(&server, "/ready").await, (200, "ready\n".into()));
    readiness.set_not_ready("recovering");
    assert_eq!(fetch_path(&server, "/ready").await, (503, "recovering\n".into()));
    assert_eq!(fetch_path(&server, "/health").await, (200, "ok\n".into()));
}

#[tokio::test]
async fn metrics_have_histogram_buckets() {
    let server = AdminServer::start(&AdminConfig::default(), Readiness::new()).await.unwrap();
    metrics::counter!("votes_total").increment(3);
    metrics::histogram!("sync_seconds").record(0.004);
    metrics::histogram!("batch_transfers").record(1000.0);
    let (status, body) = fetch_path(&server, "/metrics").await;
    assert_eq!(status, 200);
    for expected in [
        "votes_total 3",
        r#"sync_seconds_bucket{le="0.003"} 0"#,
        r#"sync_seconds_bucket{le="0.005"} 1"#,
        r#"batch_transfers_bucket{le="512"} 0"#,
        r#"batch_transfers_bucket{le="1024"} 1"#,
    ] {
        assert!(body.lines().any(|line| line == expected), "{expected} is missing from {body}");
    }
}

#[tokio::test]
async fn occupied_address_names_the_key() {
    let server = AdminServer::start(&AdminConfig::default(), Readiness::new()).await.unwrap();
    let config = AdminConfig { listen: server.get_local_address() };
    let error = AdminServer::start(&config, Readiness::new()).await.err().unwrap();
    assert!(error.to_string().contains(&format!("{} (`admin.listen`)", config.listen)), "{error}");
}
