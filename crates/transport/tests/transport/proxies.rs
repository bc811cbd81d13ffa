//! Clients behind a proxy that sends the PROXY protocol, and slow handshakes.

use std::net::SocketAddr;

use proxy_header::{ProxiedAddress, ProxyHeader};
use quorumpay_transport::TrustedProxies;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
    time::sleep,
};

use super::*;

type Connection = Result<(FrameReceiver, FrameSender), TransportError>;

fn build_options(proxy: &str) -> ListenerOptions {
    let trusted_proxies = TrustedProxies::try_from(vec![proxy.to_owned()]).unwrap();
    ListenerOptions { trusted_proxies, ..ListenerOptions::new(OPTIONS) }
}

/// Starts a client. Returns its socket at a proxy, and the proxy's socket to `listener`.
async fn start_client(listener: &Listener) -> (JoinHandle<Connection>, TcpStream, TcpStream) {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = proxy.local_addr().unwrap().to_string();
    let client =
        tokio::spawn(async move { connect(&endpoint, get_server_key(), None, OPTIONS).await });
    let upstream = TcpStream::connect(listener.get_local_address()).await.unwrap();
    upstream.set_nodelay(true).unwrap();
    (client, proxy.accept().await.unwrap().0, upstream)
}

/// Sends the last byte of `header` late, and together with the start of the handshake.
async fn connect_with_header(listener: &Listener, header: &[u8]) -> Connection {
    let (client, mut socket, mut upstream) = start_client(listener).await;
    let (start, end) = header.split_at(header.len() - 1);
    upstream.write_all(start).await.unwrap();
    sleep(Duration::from_millis(10)).await;
    upstream.write_all(&[end, &[socket.read_u8().await.unwrap()]].concat()).await.ok();
    tokio::spawn(async move { copy_bidirectional(&mut socket, &mut upstream).await });
    expect_completion(client).await.unwrap()
}

fn encode_header(version: u8, client: SocketAddr) -> Vec<u8> {
    let (header, mut bytes) =
        (ProxyHeader::with_address(ProxiedAddress::stream(client, client)), Vec::new());
    if version == 1 { header.encode_v1(&mut bytes) } else { header.encode_v2(&mut bytes) }.unwrap();
    bytes
}

#[tokio::test]
async fn trusted_proxy_names_the_client_in_either_version() {
    let mut listener = bind_listener(build_options("127.0.0.0/8"));
    for (version, client) in [(1, "192.0.2.1:5"), (2, "[2001:db8::1]:6")] {
        let client = client.parse().unwrap();
        connect_with_header(&listener, &encode_header(version, client)).await.unwrap();
        assert_eq!(listener.accept().await.peer_address, client);
    }
    connect_with_header(&listener, b"PROXY UNKNOWN\r\n").await.unwrap();
    assert!(listener.accept().await.peer_address.ip().is_loopback());
    assert!(connect_client(&listener, None, OPTIONS).await.is_err());
}

#[tokio::test]
async fn header_of_an_untrusted_peer_fails_the_handshake() {
    let listener = bind_listener(build_options("192.0.2.9"));
    let header = encode_header(1, "192.0.2.1:5".parse().unwrap());
    assert!(connect_with_header(&listener, &header).await.is_err());
    connect_client(&listener, None, OPTIONS).await.unwrap();
}

/// With the proxy's address for all three, the new connection would be refused.
#[tokio::test]
async fn connection_limit_is_shared_by_the_named_clients() {
    let mut listener =
        bind_listener(ListenerOptions { max_connections: 2, ..build_options("127.0.0.1") });
    let mut connections = Vec::new();
    for client in ["192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1"] {
        let header = encode_header(2, client.parse().unwrap());
        connections.push(connect_with_header(&listener, &header).await.unwrap());
        let mut accepted = listener.accept().await;
        tokio::spawn(async move { (accepted.receiver.receive().await, accepted.sender).0 });
    }
}

/// Returns a listener with room for one handshake, and a client as from [`start_client`] whose ClientHello it has answered.
async fn fill_handshakes() -> (Listener, JoinHandle<Connection>, TcpStream, TcpStream) {
    let options = ListenerOptions { max_pending_handshakes: 1, ..ListenerOptions::new(OPTIONS) };
    let listener = bind_listener(options);
    let (client, mut socket, mut upstream) = start_client(&listener).await;
    let ((mut replies, mut server), mut first_byte) = (upstream.split(), [0]);
    tokio::select! {
        _ = tokio::io::copy(&mut socket, &mut server) => panic!("the client has closed"),
        result = replies.peek(&mut first_byte) => result.unwrap(),
    };
    (listener, client, socket, upstream)
}

#[tokio::test]
async fn answered_handshake_outlasts_the_new_connections_of_a_full_port() {
    let (listener, client, mut socket, mut upstream) = fill_handshakes().await;
    assert!(connect_client(&listener, None, OPTIONS).await.is_err());
    tokio::spawn(async move { copy_bidirectional(&mut socket, &mut upstream).await });
    expect_completion(client).await.unwrap().unwrap();
}

#[tokio::test]
#[should_panic(expected = "known issue: the port")]
async fn known_issue_abandoned_client_hello_excludes_another_client_of_its_address() {
    let (listener, client, _socket, _upstream) = fill_handshakes().await;
    client.abort();
    let result = connect_client(&listener, None, OPTIONS).await;
    assert!(result.is_ok(), "known issue: the port admits nobody");
}

#[test]
fn malformed_proxy_address_is_named() {
    let error = TrustedProxies::try_from(vec!["proxy.example".to_owned()]).unwrap_err();
    assert!(error.starts_with("\"proxy.example\" is no IP address"), "{error}");
}
