//! Requests that arrive faster than a server takes them, and replies that leave more slowly.

use std::{
    io::Write,
    ops::Range,
    os::{fd::OwnedFd, unix::net::UnixStream},
};

use futures::future::join_all;
use quorumpay_client::{Operation, stream::PROBE_FRAME};
use quorumpay_harness::accounts::derive_key;
use quorumpay_protocol::{
    Sequence, codec,
    message::{Envelope, Rejection, Request, Response},
};
use quorumpay_transport::{FrameReceiver, FrameSender, connect};
use tokio_util::bytes::Bytes;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn frames_full_of_reads_do_not_exhaust_a_gateway() {
    let test = start_cluster().await;
    let read =
        Operation::Read { address: TestNetwork::derive_address(0), min_sequence: Sequence::ZERO };
    let frame = Bytes::from(codec::encode(&(0u64, read)).repeat(21_000));
    let send_frames = async |_| {
        let (mut receiver, sender) = get_gateway_port(&test).connect().await.unwrap();
        (0..4).for_each(|_| sender.try_send(frame.clone()).unwrap());
        sender.try_send(PROBE_FRAME.into()).unwrap();
        while receiver.receive().await.is_ok_and(|frame| frame != PROBE_FRAME) {}
    };
    run_with_caps(&test, async {
        join_all((0..80).map(send_frames)).await;
        settle_payroll(&test, Route::Gateways, 0).await;
    })
    .await;
}

/// Settles the payroll with sequence 0, and connects to validator 0 with a listed gateway's key.
async fn connect_as_gateway(test: &TestCluster) -> (FrameReceiver, FrameSender) {
    settle_payroll(test, Route::Gateways, 0).await;
    test.wait_for_status(0, |status| status.applied_count == 1).await;
    let (port, key) = (get_validator_port(test), derive_key(1, "gateway", 0));
    connect(&port.address.to_string(), port.key, Some(&key), port.options).await.unwrap()
}

/// Returns a request with id 0 and a long reply, and one with id 1 and a short reply.
fn encode_lookups(test: &TestCluster) -> [Bytes; 2] {
    [0, 1].map(|id| {
        let body = Request::GetCertificate((&sign_payroll(test, id)).into());
        codec::encode(&Envelope { id, body }).into()
    })
}

#[tokio::test]
async fn deferred_requests_count_against_the_window_of_their_gateway() {
    let test = start_cluster().await;
    let (mut receiver, sender) = connect_as_gateway(&test).await;
    let [long, short] = encode_lookups(&test);
    // The state machine never has a window of them, because each short reply follows their first run.
    let exceed_window = async {
        for _ in 0..20 {
            (0..500).for_each(|_| sender.try_send(long.clone()).unwrap());
            sender.try_send(short.clone()).unwrap();
            loop {
                match codec::decode(&receiver.receive().await.unwrap()).unwrap() {
                    Envelope { body: Response::Rejected(Rejection::Overloaded), .. } => return,
                    Envelope { id: 1, .. } => break,
                    _ => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        }
        panic!("10,000 requests are within the window");
    };
    run_with_caps(&test, exceed_window).await;
}

#[tokio::test]
async fn gateway_cancels_its_deferred_requests() {
    let test = start_cluster().await;
    let (mut receiver, sender) = connect_as_gateway(&test).await;
    let [long, short] = encode_lookups(&test);
    (0..500).for_each(|_| sender.try_send(long.clone()).unwrap());
    sender.try_send(short).unwrap();
    let cancellation =
        Bytes::from(codec::encode(&Envelope { id: 2, body: Request::CancelDeferred }));
    let (mut is_cancelled, mut rejection_count) = (false, 0);
    let receive_responses = async {
        for _ in 0..502 {
            match codec::decode(&receiver.receive().await.unwrap()).unwrap() {
                Envelope { body: Response::Rejected(Rejection::Overloaded), .. } => {
                    rejection_count += 1
                }
                Envelope { id: 1, .. } => {
                    is_cancelled = sender.try_send(cancellation.clone()).is_ok()
                }
                _ if is_cancelled => {}
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    };
    run_with_caps(&test, receive_responses).await;
    assert!(rejection_count > 0);
}

#[tokio::test]
async fn gateway_gets_every_long_reply_within_its_window_and_short_ones_first() {
    let test = start_cluster().await;
    let payroll = sign_payroll(&test, 0);
    let (mut receiver, sender) = connect_as_gateway(&test).await;
    let send_requests = |ids: Range<u64>, signed: &SignedTransfer| {
        let body = Request::GetCertificate(signed.into());
        for id in ids {
            sender.try_send(codec::encode(&Envelope { id, body: body.clone() }).into()).unwrap();
        }
    };
    let mut receive_response = async || -> Envelope<Response> {
        let frame = timeout(TIMEOUT, receiver.receive()).await.expect("each request is answered");
        codec::decode(&frame.expect("the connection stays open")).unwrap()
    };
    send_requests(0..400, &payroll);
    send_requests(400..401, &sign_payroll(&test, 1));
    let mut ids = Vec::new();
    for _ in 0..=400 {
        let Envelope { id, body } = receive_response().await;
        assert!(
            matches!(&body, Response::Certificate(found) if found.is_some() == (id < 400)),
            "{body:?}"
        );
        ids.push(id);
        if ids.len() <= 50 {
            // A link of 14 Mbit/s, for the time in which all replies could be built.
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    assert_ne!(ids.last(), Some(&400), "the short reply has waited for the long ones");
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..=400));
}

#[tokio::test]
async fn failing_server_exits_although_its_log_pipe_is_full() {
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = tokio::process::Command::new(crate::shell::EXECUTABLE);
    command
        .args(["gateway", "--config", "absent.toml"])
        .stderr(OwnedFd::from(writer))
        .kill_on_drop(true);
    assert!(!timeout(TIMEOUT, command.status()).await.unwrap().unwrap().success());
}
