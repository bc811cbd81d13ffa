//! The memory budget and the connection limit of unlisted clients.

use tokio::net::TcpStream;

use super::*;

/// The test has one thread and does not yield while it sends, so nothing leaves the queues.
#[tokio::test]
async fn longest_unlisted_queues_are_evicted_beyond_the_sum() {
    let listed = SigningKey::from_seed(&[2; 32]);
    let mut listener = bind_listener(ListenerOptions {
        max_buffered_bytes: 100_000,
        listed_keys: vec![listed.get_public_key()],
        ..ListenerOptions::new(OPTIONS)
    });
    let queues = [(Some(&listed), 900_000), (None, 60_000), (None, 30_000), (None, 20_000)];
    let mut connections = Vec::new();
    for (identity, _) in queues {
        let client = connect_client(&listener, identity, OPTIONS).await.unwrap();
        connections.push((client, listener.accept().await));
    }
    for ((_, server), (_, length)) in connections.iter().zip(queues) {
        server.sender.try_send(vec![0; length].into()).unwrap();
    }
    let closed = Vec::from_iter(connections.iter().map(|(_, server)| server.sender.is_closed()));
    assert_eq!(closed, [false, true, false, false]);
    let ((client_receiver, _), server) = &mut connections[1];
    assert!(expect_completion(client_receiver.receive()).await.is_err());
    assert!(matches!(server.receiver.receive().await, Err(TransportError::Evicted)));
}

#[tokio::test]
async fn transferred_frames_return_their_bytes_to_the_budget() {
    let options = ListenerOptions { max_buffered_bytes: 4 << 20, ..ListenerOptions::new(OPTIONS) };
    let mut listener = bind_listener(options);
    let (mut receiver, sender) = connect_client(&listener, None, OPTIONS).await.unwrap();
    let (mut server, frame) = (listener.accept().await, create_frame(0, 1 << 20));
    for _ in 0..20 {
        sender.try_send(frame.clone()).unwrap();
        let request = expect_completion(server.receiver.receive()).await.unwrap();
        server.sender.try_send(request).unwrap();
        assert_eq!(expect_completion(receiver.receive()).await.unwrap(), frame);
    }
}

#[tokio::test]
async fn connection_with_only_keepalives_is_evicted_for_a_new_client() {
    let options = ConnectionOptions { keepalive_interval: Duration::from_millis(200), ..OPTIONS };
    let mut listener =
        bind_listener(ListenerOptions { max_connections: 1, ..ListenerOptions::new(options) });
    let options = ConnectionOptions { keepalive_interval: Duration::from_millis(5), ..OPTIONS };
    let _idle_client = connect_client(&listener, None, options).await.unwrap();
    let mut receiver = listener.accept().await.receiver;
    let result = tokio::spawn(async move { receiver.receive().await });
    wait_until(async || connect_client(&listener, None, OPTIONS).await.is_ok()).await;
    assert!(matches!(result.await.unwrap(), Err(TransportError::Evicted)));
}

/// Giving each of these handshakes its half second would take 250 s.
#[tokio::test]
async fn backlog_of_silent_clients_is_refused_instead_of_delaying_a_new_client() {
    let options = ListenerOptions { max_pending_handshakes: 1, ..ListenerOptions::new(OPTIONS) };
    let (listener, mut silent_clients) = (bind_listener(options), Vec::new());
    for _ in 0..500 {
        silent_clients.push(TcpStream::connect(listener.get_local_address()).await.unwrap());
    }
    wait_until(async || connect_client(&listener, None, OPTIONS).await.is_ok()).await;
}

#[test]
fn limits_fit_the_descriptors_with_connections_for_every_listed_key() {
    let options =
        ListenerOptions { listed_keys: vec![[0; 32]; 41], ..ListenerOptions::new(OPTIONS) };
    let get_limits = |descriptor_count| {
        let options = options.clone().fit_descriptors(descriptor_count);
        (
            options.max_connections,
            options.max_pending_handshakes,
            options.connections_per_listed_key,
        )
    };
    assert_eq!(get_limits(704), (704 - 44 - 41 * 4, 44, 4));
    assert_eq!(get_limits(130_752), (32_768, 4096, 64));
}
