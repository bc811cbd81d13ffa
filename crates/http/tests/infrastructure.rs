//! An HTTP port behind proxies, at a certificate's renewal, and at a shutdown.

use std::{net::SocketAddr, num::NonZero, path::Path, sync::Arc, time::Duration};

use axum::{Extension, Router, routing::get};
use quorumpay_http::{ClientContext, HttpConfig, HttpListener, TlsConfig};
use rustix::process::{Signal, getpid, kill_process};
use rustls::{ClientConfig, HandshakeKind, RootCertStore, crypto::aws_lc_rs};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::{Semaphore, mpsc},
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;
use tokio_util::sync::CancellationToken;

const TIMEOUT: Duration = Duration::from_secs(60);

fn build_config(proxies: &[&str]) -> HttpConfig {
    let proxies = Vec::from_iter(proxies.iter().map(ToString::to_string));
    HttpConfig {
        trusted_proxies: proxies.try_into().unwrap(),
        timeout_ms: Some(NonZero::<u32>::MAX),
        ..HttpConfig::new(([127, 0, 0, 1], 0).into())
    }
}

/// Serves the number of each request's client. Clients are numbered in the order of their arrival.
fn start_listener(config: &HttpConfig) -> SocketAddr {
    let get_number = async |client: Extension<Arc<ClientContext<u32>>>| client.handle.to_string();
    let client_count = std::cell::Cell::new(0u32);
    let create_handle = move || client_count.replace(client_count.get() + 1);
    let router = Router::new().route("/", get(get_number));
    let listener = HttpListener::bind(config, router, create_handle).unwrap();
    let address = listener.get_address();
    tokio::spawn(listener.run(CancellationToken::new()));
    address
}

async fn send_request(stream: &mut (impl AsyncWrite + Unpin), prefix: &str, header: &str) {
    let request = format!("{prefix}GET / HTTP/1.1\r\nhost: a\r\n{header}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
}

async fn read_to_end(stream: &mut (impl AsyncRead + Unpin)) -> String {
    let mut response = Vec::new();
    timeout(TIMEOUT, stream.read_to_end(&mut response)).await.unwrap().ok();
    String::from_utf8(response).unwrap()
}

async fn fetch_response(address: SocketAddr, prefix: &str, forwarded: &str) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let headers = format!("connection: close\r\nx-forwarded-for: {forwarded}");
    send_request(&mut socket, prefix, &headers).await;
    read_to_end(&mut socket).await
}

#[tokio::test]
async fn only_a_trusted_proxy_names_the_client_and_only_in_the_configured_way() {
    for (proxy, proxy_protocol, are_distinct) in
        [("127.0.0.1", false, true), ("192.0.2.9", false, false), ("127.0.0.1", true, false)]
    {
        let address = start_listener(&HttpConfig { proxy_protocol, ..build_config(&[proxy]) });
        let prefix = if proxy_protocol { "PROXY TCP4 192.0.2.7 192.0.2.8 1 2\r\n" } else { "" };
        // It keeps its client from being forgotten between the two requests.
        let mut idle = TcpStream::connect(address).await.unwrap();
        idle.write_all(prefix.as_bytes()).await.unwrap();
        assert!(fetch_response(address, prefix, "192.0.2.1").await.ends_with("\r\n0"));
        let response = fetch_response(address, prefix, "192.0.2.2").await;
        assert!(response.ends_with(if are_distinct { "\r\n1" } else { "\r\n0" }), "{response}");
        if proxy_protocol {
            let other = "PROXY TCP4 192.0.2.6 192.0.2.8 1 2\r\n";
            assert!(fetch_response(address, other, "192.0.2.1").await.ends_with("\r\n1"));
            assert_eq!(fetch_response(address, "", "192.0.2.1").await, "");
        }
    }
}

#[tokio::test]
async fn open_request_counts_for_its_client_and_is_answered_at_a_shutdown() {
    let ((started, mut starts), release) = (mpsc::unbounded_channel(), Arc::new(Semaphore::new(0)));
    let wait_for_release = {
        let release = release.clone();
        async move || {
            started.send(()).unwrap();
            release.acquire().await.ok();
        }
    };
    let config =
        HttpConfig { max_client_connections: NonZero::new(1), ..build_config(&["127.0.0.1"]) };
    let router = Router::new().route("/", get(wait_for_release));
    let listener = HttpListener::bind(&config, router, || ()).unwrap();
    let (address, draining) = (listener.get_address(), CancellationToken::new());
    let server = tokio::spawn(listener.run(draining.clone()));
    let (mut idle, mut sockets) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    for client in ["192.0.2.1", "192.0.2.2"] {
        let mut socket = TcpStream::connect(address).await.unwrap();
        send_request(&mut socket, "", &format!("x-forwarded-for: {client}")).await;
        starts.recv().await.unwrap();
        sockets.push(socket);
    }
    assert!(fetch_response(address, "", "192.0.2.1").await.starts_with("HTTP/1.1 429"));

    draining.cancel();
    assert_eq!(read_to_end(&mut idle).await, "");
    assert!(!server.is_finished());
    release.close();
    for socket in &mut sockets {
        let response = read_to_end(socket).await;
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }
    timeout(TIMEOUT, server).await.unwrap().unwrap();
}

#[tokio::test]
async fn forwarded_stream_counts_for_its_client_until_it_ends() {
    let open_stream = async || {
        let chunks = futures::stream::pending::<std::io::Result<Vec<u8>>>();
        axum::body::Body::from_stream(chunks)
    };
    let config =
        HttpConfig { max_client_connections: NonZero::new(1), ..build_config(&["127.0.0.1"]) };
    let router = Router::new().route("/", get(open_stream));
    let listener = HttpListener::bind(&config, router, || ()).unwrap();
    let address = listener.get_address();
    tokio::spawn(listener.run(CancellationToken::new()));
    let connect = async || {
        let (mut socket, mut head) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        send_request(&mut socket, "", "x-forwarded-for: 192.0.2.1").await;
        socket.read_exact(&mut head).await.unwrap();
        (socket, head == *b"HTTP/1.1 200")
    };
    let (stream, is_open) = connect().await;
    assert!(is_open && !connect().await.1);
    drop(stream);
    let reconnect = async {
        while !connect().await.1 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, reconnect).await.unwrap();
}

/// Writes a new certificate with its key, and returns a client that trusts no other.
fn write_identity(path: &Path) -> TlsConnector {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_string()]).unwrap();
    std::fs::write(path, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
}

async fn perform_handshake(address: SocketAddr, client: &TlsConnector) -> Option<HandshakeKind> {
    let socket = TcpStream::connect(address).await.unwrap();
    let mut stream = client.connect("localhost".try_into().unwrap(), socket).await.ok()?;
    send_request(&mut stream, "", "connection: close").await;
    assert!(read_to_end(&mut stream).await.starts_with("HTTP/1.1 200"));
    stream.get_ref().1.handshake_kind()
}

#[tokio::test]
async fn sighup_loads_a_valid_certificate_and_keeps_the_tickets() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("identity.pem");
    let old_client = write_identity(&path);
    let tls = Some(TlsConfig { certificate: path.clone(), key: path.clone() });
    let address = start_listener(&HttpConfig { tls, ..build_config(&[]) });

    std::fs::write(&path, "truncated").unwrap();
    kill_process(getpid(), Signal::HUP).unwrap();
    sleep(Duration::from_millis(50)).await;
    assert_eq!(perform_handshake(address, &old_client).await, Some(HandshakeKind::Full));

    let new_client = write_identity(&path);
    kill_process(getpid(), Signal::HUP).unwrap();
    let renewal = async {
        while perform_handshake(address, &new_client).await.is_none() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, renewal).await.unwrap();
    // These sessions would displace the first from a server's cache.
    for _ in 0..300 {
        perform_handshake(address, &new_client).await.unwrap();
    }
    assert_eq!(perform_handshake(address, &old_client).await, Some(HandshakeKind::Resumed));
}
