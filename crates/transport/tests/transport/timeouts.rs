//! Detection of silent peers and stalled readers.

use quorumpay_transport::SendError;
use tokio::time::{sleep, timeout};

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
