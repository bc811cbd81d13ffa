//! Reconnection and fairness.

use quorumpay_transport::{LinkEvent, LinkEvents, Links, Peer, SendError};

use super::*;

fn describe_peer(listener: &Listener) -> Peer {
    Peer { endpoint: listener.get_local_address().to_string(), key: get_server_key() }
}

async fn receive_event(events: &mut LinkEvents) -> LinkEvent {
    expect_completion(events.receive()).await.unwrap()
}

#[tokio::test]
async fn link_reconnects_and_keeps_no_frames_from_the_outage() {
    let mut listener = bind_listener(ListenerOptions::new(OPTIONS));
    let identity = SigningKey::from_seed(&[2; 32]);
    let (links, mut events) = Links::start([describe_peer(&listener)], Some(&identity), OPTIONS);
    for _ in 0..3 {
        let mut server = expect_completion(listener.accept()).await;
        assert_eq!(server.peer_key, Some(identity.get_public_key()));
        assert_eq!(links.try_send(0, "stale".into()), Err(SendError::Closed));
        assert_eq!(receive_event(&mut events).await, LinkEvent::Connected(0));
        assert!(links.get_last_error(0).is_none());

        links.try_send(0, "request".into()).unwrap();
        assert_eq!(expect_completion(server.receiver.receive()).await.unwrap(), "request");
        server.sender.try_send("reply".into()).unwrap();
        drop(server);
        assert_eq!(receive_event(&mut events).await, LinkEvent::Frame(0, "reply".into()));
        assert_eq!(receive_event(&mut events).await, LinkEvent::Disconnected(0));
        assert!(links.get_sender(0).is_none());
    }
}

#[tokio::test]
async fn link_reports_its_error_and_recovers_after_a_server_restart() {
    let mut listener = bind_listener(ListenerOptions::new(OPTIONS));
    let address = listener.get_local_address();
    let (links, mut events) = Links::start([describe_peer(&listener)], None, OPTIONS);
    let server = expect_completion(listener.accept()).await;
    assert_eq!(receive_event(&mut events).await, LinkEvent::Connected(0));
    listener.close().await;
    drop(server);
    assert_eq!(receive_event(&mut events).await, LinkEvent::Disconnected(0));
    wait_until(async || matches!(links.get_last_error(0), Some(TransportError::Connect { .. })))
        .await;

    let identity = SigningKey::from_seed(&SERVER_SEED);
    let _listener = Listener::bind(address, &identity, ListenerOptions::new(OPTIONS)).unwrap();
    assert_eq!(receive_event(&mut events).await, LinkEvent::Connected(0));
}

#[tokio::test]
async fn flooding_peer_does_not_starve_another() {
    const FLOOD_FRAME_COUNT: usize = 10_000;
    let mut listeners = [(); 2].map(|()| bind_listener(ListenerOptions::new(OPTIONS)));
    let (_links, mut events) = Links::start(listeners.iter().map(describe_peer), None, OPTIONS);
    let flooding = expect_completion(listeners[0].accept()).await;
    let honest = expect_completion(listeners[1].accept()).await;
    for _ in 0..2 {
        assert!(matches!(receive_event(&mut events).await, LinkEvent::Connected(_)));
    }
    for _ in 0..FLOOD_FRAME_COUNT {
        flooding.sender.try_send("x".into()).unwrap();
    }
    assert_eq!(receive_event(&mut events).await, LinkEvent::Frame(0, "x".into()));
    // Gives an unbounded implementation time to queue the whole flood.
    tokio::time::sleep(Duration::from_millis(100)).await;
    honest.sender.try_send("vote".into()).unwrap();

    let mut preceding_event_count = 0;
    wait_until(async || {
        preceding_event_count += 1;
        events.try_receive() == Some(LinkEvent::Frame(1, "vote".into()))
    })
    .await;
    assert!(preceding_event_count < FLOOD_FRAME_COUNT / 10, "{preceding_event_count} events");
}

#[tokio::test]
async fn dropping_links_closes_connections_and_ends_the_events() {
    let mut listener = bind_listener(ListenerOptions::new(OPTIONS));
    let (links, mut events) = Links::start([describe_peer(&listener)], None, OPTIONS);
    let mut server = expect_completion(listener.accept()).await;
    assert_eq!(receive_event(&mut events).await, LinkEvent::Connected(0));
    drop(links);
    assert_eq!(expect_completion(events.receive()).await, None);
    let result = expect_completion(server.receiver.receive()).await;
    assert!(matches!(result, Err(TransportError::ClosedByPeer)));
}

#[tokio::test]
async fn link_backs_off_further_after_a_slow_failed_handshake() {
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { endpoint: server.local_addr().unwrap().to_string(), key: get_server_key() };
    let options = ConnectionOptions { max_busy_backoff: Duration::from_secs(4), ..OPTIONS };
    let start_time = std::time::Instant::now();
    let _links = Links::start([peer], None, options);
    let first = expect_completion(server.accept()).await;
    tokio::time::sleep(Duration::from_millis(400)).await;
    drop(first);
    for _ in 0..2 {
        drop(expect_completion(server.accept()).await);
    }
    assert!(start_time.elapsed() >= Duration::from_millis(3 * 400));
}

#[test]
fn long_frames_end_the_events_of_a_poll() {
    let count_events = |length| {
        let mut events = std::iter::repeat_n(LinkEvent::Frame(0, vec![0; length].into()), 100);
        (quorumpay_transport::limit_events(&mut events, 64).count(), events.len())
    };
    assert_eq!([100, 300_000, 6 << 20].map(count_events), [(64, 36), (4, 96), (1, 99)]);
}
