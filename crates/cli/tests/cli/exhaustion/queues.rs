//! Requests that arrive faster than a server takes them, and replies that leave more slowly.

use std::{
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
};

use futures::future::join_all;
use quorumpay_client::{Operation, stream::PROBE_FRAME};
use quorumpay_harness::accounts::derive_key;
use quorumpay_protocol::{
    Sequence, codec,
    message::{Envelope, Request, Response},
};
use quorumpay_transport::connect;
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

#[tokio::test]
async fn long_replies_within_its_window_do_not_disconnect_a_gateway() {
    let test = start_cluster().await;
    let payroll = sign_payroll(&test, 0);
    settle_payroll(&test, Route::Gateways, 0).await;
    test.wait_for_status(0, |status| status.applied_count == 1).await;
    let (port, key) = (get_validator_port(&test), derive_key(1, "gateway", 0));
    let (mut receiver, sender) =
        connect(&port.address.to_string(), port.key, Some(&key), port.options).await.unwrap();
    let request =
        codec::encode(&Envelope { id: 0, body: Request::GetCertificate((&payroll).into()) });
    (0..400).for_each(|_| sender.try_send(request.clone().into()).unwrap());
    let mut certificate_count = 0;
    for _ in 0..400 {
        let frame = receiver.receive().await.expect("the connection stays open");
        if let Response::Certificate(Some(_)) = codec::decode::<Envelope<_>>(&frame).unwrap().body {
            certificate_count += 1;
            // A link of 14 Mbit/s.
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    assert!(certificate_count > 0);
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
