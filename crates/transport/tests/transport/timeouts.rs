//! Detection of silent peers and stalled readers.

use quorumpay_transport::{SendError, accept_socket, bind_socket};
use tokio::{
    io::{AsyncReadExt, copy},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

#[tokio::test]
async fn silent_peer_times_out_although_receive_is_cancelled() {
    let options = ConnectionOptions { receive_timeout: SHORT_TIMEOUT, ..OPTIONS };
    let (mut receiver, sender, _server) = connect_pair(options, OPTIONS).await;
    let result = expect_completion(async {
        loop {
            if let Ok(result) = timeout(SHORT_TIMEOUT / 10, receiver.receive()).await {
                break result;
            }
        }
    });
    assert!(matches!(result.await, Err(TransportError::ReceiveTimeout(SHORT_TIMEOUT))));
    assert!(sender.is_closed());
}

#[tokio::test]
async fn keepalives_sustain_an_idle_connection_and_a_paused_reader() {
    let receive_timeout = Duration::from_secs(2);
    let keepalive_interval = Duration::from_millis(20);
    let options = ConnectionOptions { keepalive_interval, receive_timeout, ..OPTIONS };
    let (mut receiver, sender, mut server) = connect_pair(options, options).await;
    // The client waits in `receive` while the server does not read at all.
    let reply = tokio::spawn(async move { receiver.receive().await });
    sleep(receive_timeout * 3 / 2).await;
    let request = tokio::spawn(async move { (server.receiver.receive().await, server) });
    tokio::task::yield_now().await;
    sender.try_send("request".into()).unwrap();
    let (request, server) = expect_completion(request).await.unwrap();
    assert_eq!(request.unwrap(), "request");
    server.sender.try_send("reply".into()).unwrap();
    assert_eq!(expect_completion(reply).await.unwrap().unwrap(), "reply");
}

#[tokio::test]
async fn stalled_reader_is_closed_and_its_queue_is_dropped() {
    let options = ConnectionOptions { send_timeout: SHORT_TIMEOUT, ..OPTIONS };
    let (mut receiver, sender, _server) = connect_pair(options, OPTIONS).await;
    let frame = create_frame(0, 1 << 20);
    let error = expect_completion(async {
        loop {
            if let Err(error) = sender.send(frame.clone()).await {
                break error;
            }
            assert!(sender.get_queued_bytes() < options.max_queued_bytes + 2 * frame.len());
        }
    });
    assert_eq!(error.await, SendError::Closed);
    assert_eq!(sender.get_queued_bytes(), 0);
    let result = expect_completion(receiver.receive()).await;
    assert!(matches!(result, Err(TransportError::SendTimeout(SHORT_TIMEOUT))));
}

/// Returns a client whose bytes reach the server at 200 KB/s, and the server's end.
async fn connect_slow_pair(
    client_options: ConnectionOptions,
    server_options: ConnectionOptions,
) -> (FrameReceiver, FrameSender, AcceptedConnection) {
    let mut listener = bind_listener(ListenerOptions::new(server_options));
    let (proxy, proxy_address) = bind_socket(([127, 0, 0, 1], 0).into()).unwrap();
    let server = TcpStream::connect(listener.get_local_address()).await.unwrap();
    tokio::spawn(async move {
        let (mut requests, mut client) = accept_socket(&proxy).await.0.into_split();
        let (mut replies, mut server) = server.into_split();
        tokio::spawn(async move { copy(&mut replies, &mut client).await });
        while let Ok(1..) = copy(&mut (&mut requests).take(1000), &mut server).await {
            sleep(Duration::from_millis(5)).await;
        }
    });
    let endpoint = proxy_address.to_string();
    let (receiver, sender) =
        connect(&endpoint, get_server_key(), None, client_options).await.unwrap();
    (receiver, sender, listener.accept().await)
}

#[tokio::test]
async fn frame_that_keeps_arriving_times_out() {
    let options = ConnectionOptions { frame_timeout: SHORT_TIMEOUT, ..OPTIONS };
    let (_receiver, sender, mut server) = connect_slow_pair(OPTIONS, options).await;
    sender.try_send(create_frame(0, 4 << 20)).unwrap();
    let result = expect_completion(server.receiver.receive()).await;
    assert!(matches!(result, Err(TransportError::FrameTimeout(SHORT_TIMEOUT))));
}

#[tokio::test]
async fn frame_that_keeps_leaving_times_out() {
    let options = ConnectionOptions { frame_timeout: SHORT_TIMEOUT, ..OPTIONS };
    let (mut receiver, sender, _server) = connect_slow_pair(options, OPTIONS).await;
    sender.try_send(vec![0; 64 << 20].into()).unwrap();
    let result = expect_completion(receiver.receive()).await;
    assert!(matches!(result, Err(TransportError::FrameTimeout(SHORT_TIMEOUT))));
}

#[tokio::test]
async fn each_frame_of_a_slow_stream_has_its_own_timeout() {
    let options = ConnectionOptions { frame_timeout: Duration::from_secs(3), ..OPTIONS };
    let (_receiver, sender, mut server) = connect_slow_pair(OPTIONS, options).await;
    // They take at least 5 s together.
    let frames = Vec::from_iter((0..100).map(|index| create_frame(index, 10_000)));
    frames.iter().for_each(|frame| sender.try_send(frame.clone()).unwrap());
    for frame in frames {
        assert_eq!(expect_completion(server.receiver.receive()).await.unwrap(), frame);
    }
}
