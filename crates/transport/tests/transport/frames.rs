//! Delivery, backpressure and closing.

use quorumpay_transport::SendError;

use super::*;

/// Lengths around the boundaries of a TLS record, of one write and of the maximum frame.
const FRAME_LENGTHS: [usize; 9] = [1, 140, 16_379, 16_380, 16_381, 150_000, 262_140, 4 << 20, 2];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn echoed_frames_arrive_intact_and_in_order() {
    let options = ConnectionOptions { max_queued_bytes: 300_000, ..OPTIONS };
    let (mut receiver, sender, mut server) = connect_pair(options, options).await;
    let lengths = FRAME_LENGTHS.into_iter().cycle().take(27).chain([3; 5000]);
    let frames: Vec<_> =
        lengths.enumerate().map(|(index, length)| create_frame(index, length)).collect();
    tokio::spawn(async move {
        while let Ok(frame) = server.receiver.receive().await {
            server.sender.send(frame).await.unwrap();
        }
    });
    let send_frames = async {
        for frame in &frames {
            sender.send(frame.clone()).await.unwrap();
        }
    };
    let check_frames = async {
        for (index, expected) in frames.iter().enumerate() {
            assert!(receiver.receive().await.unwrap() == expected, "frame {index} differs");
        }
    };
    expect_completion(async { tokio::join!(send_frames, check_frames) }).await;
    wait_until(async || sender.get_queued_bytes() == 0).await;
}

#[tokio::test]
async fn inline_send_needs_the_runtime_only_for_what_the_socket_refuses() {
    let options = ConnectionOptions { max_queued_bytes: 64 << 20, ..OPTIONS };
    let (mut receiver, _sender, server) = connect_pair(options, options).await;
    let lengths = [140, 2].into_iter().chain([4 << 20; 8]).enumerate();
    let frames: Vec<_> = lengths.map(|(index, length)| create_frame(index, length)).collect();
    // A first frame makes the runtime report the socket as writable.
    server.sender.try_send(frames[0].clone()).unwrap();
    expect_completion(receiver.receive()).await.unwrap();
    // The scope blocks the runtime's only thread.
    std::thread::scope(|scope| {
        scope.spawn(|| {
            server.sender.try_send_inline(frames[..2].to_vec()).unwrap();
            assert_eq!(server.sender.get_queued_bytes(), 0);
            server.sender.try_send_inline(frames[2..].to_vec()).unwrap();
            assert!(server.sender.get_queued_bytes() > 0);
        });
    });
    server.sender.close();
    assert_eq!(server.sender.try_send_inline([frames[0].clone()]), Err(SendError::Closed));
    for (index, expected) in frames.iter().enumerate() {
        let frame = expect_completion(receiver.receive()).await.unwrap();
        assert!(frame == expected, "frame {index} differs");
    }
    let result = expect_completion(receiver.receive()).await;
    assert!(matches!(result, Err(TransportError::ClosedByPeer)));
}

#[tokio::test]
async fn cancelled_receive_loses_nothing() {
    let (mut receiver, _sender, server) = connect_pair(OPTIONS, OPTIONS).await;
    let expected = create_frame(0, 4 << 20);
    server.sender.try_send(expected.clone()).unwrap();
    let mut cancellation_count = 0;
    let frame = expect_completion(async {
        loop {
            tokio::select! {
                biased;
                frame = receiver.receive() => break frame.unwrap(),
                () = tokio::task::yield_now() => cancellation_count += 1,
            }
        }
    });
    assert!(frame.await == expected);
    assert!(cancellation_count > 0);
}

#[tokio::test]
async fn plain_thread_can_send() {
    let (_receiver, sender, mut server) = connect_pair(OPTIONS, OPTIONS).await;
    std::thread::spawn(move || sender.try_send("vote".into())).join().unwrap().unwrap();
    assert_eq!(expect_completion(server.receiver.receive()).await.unwrap(), "vote");
}

#[tokio::test]
async fn full_queue_refuses_until_it_drains() {
    let options = ConnectionOptions { max_queued_bytes: 1000, ..OPTIONS };
    let (_receiver, sender, mut server) = connect_pair(options, OPTIONS).await;
    // The writer cannot run between these calls on a single-threaded runtime.
    sender.try_send(create_frame(0, 900)).unwrap();
    sender.try_send(create_frame(1, 900)).unwrap();
    assert_eq!(sender.try_send("refused".into()), Err(SendError::Full));
    assert_eq!(sender.get_queued_bytes(), 2 * (900 + 64));
    expect_completion(sender.send(create_frame(2, 900))).await.unwrap();
    for index in 0..3 {
        let frame = expect_completion(server.receiver.receive()).await.unwrap();
        assert_eq!(frame, create_frame(index, 900));
    }
}

#[tokio::test]
async fn urgent_frame_overtakes_a_backlog_that_the_peer_has_not_read() {
    let options = ConnectionOptions { max_queued_bytes: 128 << 20, ..OPTIONS };
    let (_receiver, sender, mut server) = connect_pair(options, OPTIONS).await;
    let frame = create_frame(0, 1 << 20);
    (0..100).for_each(|_| sender.try_send(frame.clone()).unwrap());
    assert_eq!(expect_completion(server.receiver.receive()).await.unwrap(), frame);
    sender.try_send_urgent("urgent".into()).unwrap();
    let mut lengths = Vec::new();
    for _ in 0..100 {
        lengths.push(expect_completion(server.receiver.receive()).await.unwrap().len());
    }
    // The peer's receive buffer holds at most 32 MiB.
    assert!(lengths[..40].contains(&"urgent".len()), "{lengths:?}");
    assert_eq!(lengths.iter().filter(|length| **length == frame.len()).count(), 99);
}

#[tokio::test]
async fn excessive_frame_closes_the_connection() {
    let server_options = ConnectionOptions { max_frame_length: 100, ..OPTIONS };
    let (mut receiver, sender, mut server) = connect_pair(OPTIONS, server_options).await;
    sender.try_send(create_frame(0, 100)).unwrap();
    sender.try_send(create_frame(1, 101)).unwrap();
    assert_eq!(expect_completion(server.receiver.receive()).await.unwrap().len(), 100);
    let error = expect_completion(server.receiver.receive()).await.unwrap_err();
    assert!(matches!(error, TransportError::FrameTooLong { length: 101, max_length: 100 }));
    assert!(expect_completion(receiver.receive()).await.is_err());
}

#[tokio::test]
async fn dropped_receiver_flushes_queued_frames_despite_unread_input() {
    let (mut receiver, sender, server) = connect_pair(OPTIONS, OPTIONS).await;
    sender.try_send("unread".into()).unwrap();
    wait_until(async || sender.get_queued_bytes() == 0).await;
    let frame = create_frame(0, 1 << 20);
    for _ in 0..8 {
        server.sender.try_send(frame.clone()).unwrap();
    }
    drop(server.receiver);
    assert_eq!(server.sender.try_send(frame.clone()), Err(SendError::Closed));
    for _ in 0..8 {
        assert!(expect_completion(receiver.receive()).await.unwrap() == frame);
    }
    let error = expect_completion(receiver.receive()).await.unwrap_err();
    assert!(matches!(error, TransportError::ClosedByPeer));
    assert_eq!(sender.try_send(frame), Err(SendError::Closed));
}

#[tokio::test]
async fn close_ends_a_pending_receive() {
    let (mut receiver, sender, _server) = connect_pair(OPTIONS, OPTIONS).await;
    let receive = tokio::spawn(async move { receiver.receive().await });
    tokio::task::yield_now().await;
    sender.close();
    let result = expect_completion(receive).await.unwrap();
    assert!(matches!(result, Err(TransportError::ClosedLocally)));
}
