//! Authentication, protocol negotiation and admission.

use futures::future::select;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::*;

#[tokio::test]
async fn server_learns_the_optional_client_key() {
    let mut listener = bind_listener(ListenerOptions::new(OPTIONS));
    for identity in [None, Some(&SigningKey::from_seed(&[2; 32]))] {
        let _client = connect_client(&listener, identity, OPTIONS).await.unwrap();
        let accepted = expect_completion(listener.accept()).await;
        assert_eq!(accepted.peer_key, identity.map(SigningKey::get_public_key));
        assert!(accepted.peer_address.ip().is_loopback());
    }
}

#[tokio::test]
async fn client_rejects_another_server_key() {
    let listener = bind_listener(ListenerOptions::new(OPTIONS));
    let pinned_key = SigningKey::from_seed(&[2; 32]).get_public_key();
    let result =
        connect(&listener.get_local_address().to_string(), pinned_key, None, OPTIONS).await;
    assert!(matches!(
        result,
        Err(TransportError::ServerKeyMismatch { expected, actual })
            if expected == pinned_key && actual == get_server_key()
    ));
}

#[tokio::test]
async fn client_rejects_a_server_without_the_private_key() {
    let identity = SigningKey::from_seed_and_trusted_public_key(&[2; 32], &get_server_key());
    let options = ListenerOptions::new(OPTIONS);
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity, options).unwrap();
    let error = connect_client(&listener, None, OPTIONS).await.err().unwrap();
    assert!(error.to_string().contains("BadSignature"), "{error}");
}

#[tokio::test]
async fn server_rejects_a_client_without_the_private_key() {
    let mut listener = bind_listener(ListenerOptions::new(OPTIONS));
    let claimed_key = SigningKey::from_seed(&[2; 32]).get_public_key();
    let identity = SigningKey::from_seed_and_trusted_public_key(&[3; 32], &claimed_key);
    assert!(connect_client(&listener, Some(&identity), OPTIONS).await.is_err());
    let _client = connect_client(&listener, None, OPTIONS).await.unwrap();
    assert_eq!(expect_completion(listener.accept()).await.peer_key, None);
}

#[tokio::test]
async fn another_protocol_version_is_a_named_error() {
    let listener = bind_listener(ListenerOptions::new(OPTIONS));
    let options = ConnectionOptions { protocol: "test/2", ..OPTIONS };
    let result = connect_client(&listener, None, options).await;
    assert!(matches!(result, Err(TransportError::ProtocolMismatch { expected: "test/2" })));
    let message = result.err().unwrap().to_string();
    assert!(message.starts_with("this side speaks test/2 and the peer does not"), "{message}");
}

#[tokio::test]
async fn client_handshake_times_out() {
    let silent_server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = silent_server.local_addr().unwrap().to_string();
    let options = ConnectionOptions { handshake_timeout: Duration::from_millis(50), ..OPTIONS };
    let result = expect_completion(connect(&endpoint, get_server_key(), None, options)).await;
    assert!(matches!(result, Err(TransportError::HandshakeTimeout(_))));
}

#[tokio::test]
async fn server_handshake_times_out() {
    let options = ConnectionOptions { handshake_timeout: Duration::from_millis(50), ..OPTIONS };
    let listener = bind_listener(ListenerOptions::new(options));
    let mut silent_client = TcpStream::connect(listener.get_local_address()).await.unwrap();
    assert_eq!(expect_completion(silent_client.read(&mut [0])).await.unwrap(), 0);
}

#[tokio::test]
async fn plaintext_client_does_not_affect_the_listener() {
    let listener = bind_listener(ListenerOptions::new(OPTIONS));
    let mut http_client = TcpStream::connect(listener.get_local_address()).await.unwrap();
    http_client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    expect_completion(http_client.read_to_end(&mut Vec::new())).await.unwrap();
    assert!(connect_client(&listener, None, OPTIONS).await.is_ok());
}

#[tokio::test]
async fn stalled_handshake_is_evicted_for_a_new_client() {
    // Nothing, and the first byte of a TLS record.
    for sent_bytes in [&[][..], &[22]] {
        let options =
            ListenerOptions { max_pending_handshakes: 1, ..ListenerOptions::new(OPTIONS) };
        let listener = bind_listener(options);
        let mut stalled_client = TcpStream::connect(listener.get_local_address()).await.unwrap();
        stalled_client.write_all(sent_bytes).await.unwrap();
        assert!(connect_client(&listener, None, OPTIONS).await.is_ok(), "{sent_bytes:?}");
        assert_eq!(expect_completion(stalled_client.read(&mut [0])).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn handshake_that_waits_for_the_server_outlasts_the_new_connections_of_a_full_port() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = bind_listener(ListenerOptions {
        max_pending_handshakes: 1,
        handshake_runtime: Some(runtime.handle().clone()),
        ..ListenerOptions::new(OPTIONS)
    });
    let connect = || Box::pin(connect_client(&listener, None, OPTIONS));
    let (first_result, other_client) = select(connect(), connect()).await.factor_first();
    assert!(first_result.is_err());
    let (_stop_sender, stop_receiver) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || runtime.block_on(stop_receiver));
    other_client.await.unwrap();
}

#[tokio::test]
async fn connection_limit_admits_listed_keys_and_is_released() {
    let listed = SigningKey::from_seed(&[2; 32]);
    let unlisted = SigningKey::from_seed(&[3; 32]);
    let mut listener = bind_listener(ListenerOptions {
        max_connections: 1,
        listed_keys: vec![listed.get_public_key()],
        connections_per_listed_key: 1,
        ..ListenerOptions::new(OPTIONS)
    });
    let first_client = connect_client(&listener, None, OPTIONS).await.unwrap();
    let first_accepted = expect_completion(listener.accept()).await;
    let _listed_client = connect_client(&listener, Some(&listed), OPTIONS).await.unwrap();
    for identity in [None, Some(&unlisted), Some(&listed)] {
        let result = connect_client(&listener, identity, OPTIONS).await;
        assert!(matches!(result, Err(TransportError::Refused)));
    }

    // The server's sender outlives the connection, and must not hold its permit.
    drop((first_client, first_accepted.receiver));
    wait_until(async || connect_client(&listener, None, OPTIONS).await.is_ok()).await;
    assert!(first_accepted.sender.is_closed());
}

#[tokio::test]
async fn bind_error_names_the_address() {
    let listener = bind_listener(ListenerOptions::new(OPTIONS));
    let address = listener.get_local_address();
    let identity = SigningKey::from_seed(&SERVER_SEED);
    let error = Listener::bind(address, &identity, ListenerOptions::new(OPTIONS)).err().unwrap();
    assert!(error.to_string().starts_with(&format!("cannot listen on {address}: ")), "{error}");
}
