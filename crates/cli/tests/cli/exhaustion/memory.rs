//! Unfinished requests and unread replies. The honest client has the same address as the others.

use std::{cell::Cell, net::Ipv4Addr};

use quorumpay_client::{Operation, stream::GATEWAY_OPTIONS};
use quorumpay_harness::process_id::ProcessId;
use quorumpay_protocol::{
    codec,
    limits::{MAX_FRAME_BYTES, MAX_LIST_LENGTH},
    message::{Envelope, ReadRequest, Request},
};
use tokio::{task::spawn_blocking, time::sleep};
use tokio_util::bytes::Bytes;

use super::{
    clients::{open_connections, send_bytes},
    *,
};

/// Within the HTTP limit of 1,024 connections for one address.
const CONNECTION_COUNT: usize = 1000;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// More than a handshake or a few rejections.
const MIN_BACKLOG_BYTES: u32 = 16 << 10;

/// Asserts that no socket of the server at `address` queues more than 256 KiB, unsent or in flight. The
/// resident set does not include those bytes. The server closes such a socket after its send timeout, so
/// this takes samples while it opens `connection_count` connections. On a busy machine they may all end
/// without a backlog of replies, so it adds single ones until a sample has had [`MIN_BACKLOG_BYTES`].
async fn open_connections_with_queue_cap<
    T: Send + 'static,
    F: Future<Output = Option<T>> + Send + 'static,
>(
    address: SocketAddr,
    connection_count: usize,
    open_connection: impl Fn() -> F,
) -> Vec<T> {
    let has_backlog = Cell::new(false);
    let sample_queues = async || {
        sleep(SAMPLE_INTERVAL).await;
        let sockets = spawn_blocking(procfs::net::tcp).await.unwrap().unwrap();
        let sockets = sockets.iter().filter(|socket| socket.local_address == address);
        let queued_bytes = sockets.map(|socket| socket.tx_queue).max().unwrap();
        assert!(queued_bytes <= 256 << 10, "a socket queues {queued_bytes} bytes");
        has_backlog.set(has_backlog.get() || queued_bytes >= MIN_BACKLOG_BYTES);
    };
    let sample_repeatedly = async {
        loop {
            sample_queues().await;
        }
    };
    let open_until_backlog = async {
        let mut connections = open_connections(connection_count, &open_connection).await;
        loop {
            sample_queues().await;
            if has_backlog.get() {
                return connections;
            }
            connections.extend(open_connections(1, &open_connection).await);
        }
    };
    tokio::select! {
        connections = open_until_backlog => connections,
        never = sample_repeatedly => never,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn unfinished_frames_do_not_exhaust_a_validator() {
    let test = start_cluster().await;
    let (port, frame) = (get_validator_port(&test), Bytes::from(vec![0; MAX_FRAME_BYTES]));
    run_with_caps(&test, async {
        let _held =
            open_connections(CONNECTION_COUNT, || port.send_unfinished_frame(frame.clone())).await;
        settle_payroll(&test, Route::Direct, 0).await;
        settle_payroll(&test, Route::Gateways, 1).await;
        // Validator 3 can catch up only through its relay's unlisted connection to validator 0.
        for index in [1, 2] {
            test.get_validator(index).kill().await.unwrap();
        }
        test.wait_for_status(0, |status| status.applied_count == 2).await;
        test.cluster.get_process(ProcessId::gateway(0)).kill().await.unwrap();
        test.get_validator(3).start().unwrap();
        let catch_up = test.wait_for_status(3, |status| status.applied_count == 2);
        timeout(HONEST_TIMEOUT, catch_up).await.expect("validator 3 catches up");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn unfinished_frames_do_not_exhaust_a_gateway() {
    let test = start_cluster().await;
    let port = get_gateway_port(&test);
    let frame = Bytes::from(vec![0; GATEWAY_OPTIONS.max_frame_length]);
    run_with_caps(&test, async {
        let _held =
            open_connections(CONNECTION_COUNT, || port.send_unfinished_frame(frame.clone())).await;
        settle_payroll(&test, Route::Gateways, 0).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn unfinished_bodies_do_not_exclude_a_payroll() {
    let test = start_cluster().await;
    let head = "POST /v1/transfers HTTP/1.1\r\nhost: a\r\ncontent-type: application/json";
    let address = get_http_addresses(&test)[0];
    run_with_caps(&test, async {
        let mut held = Vec::new();
        // The short bodies take what the long ones leave of the budget.
        for body_length in [2_000_000, 100_000] {
            let body = " ".repeat(body_length);
            let request = Bytes::from(format!("{head}\r\ncontent-length: 2000001\r\n\r\n{body}"));
            held.push(
                open_connections(CONNECTION_COUNT / 2, || {
                    send_bytes(Ipv4Addr::LOCALHOST, address, request.clone())
                })
                .await,
            );
        }
        settle_payroll_over_http(&test, 0).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn unread_replies_do_not_exhaust_a_validator() {
    let test = start_cluster().await;
    let addresses = vec![TestNetwork::derive_address(0); MAX_LIST_LENGTH];
    let body = Request::Read(ReadRequest { nonce: [0; 16], addresses });
    let (port, request) =
        (get_validator_port(&test), Bytes::from(codec::encode(&Envelope { id: 0, body })));
    run_with_caps(&test, async {
        let _held = open_connections_with_queue_cap(port.address, 200, || {
            port.send_without_reading(request.clone(), 40)
        })
        .await;
        settle_payroll(&test, Route::Direct, 0).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn unread_replies_do_not_exhaust_a_gateway() {
    let test = start_cluster().await;
    settle_payroll(&test, Route::Gateways, 0).await;
    // The reply to a superseded transfer is the payroll's certificate, of 170 KB.
    let transfer = test.keys.sign_transfer(0, 0, &[(1, 1)]);
    let operation = codec::encode(&(0u64, Operation::Submit { transfer, notify_spendable: false }));
    let (port, request) = (get_gateway_port(&test), Bytes::from(operation.repeat(45)));
    run_with_caps(&test, async {
        let _held = open_connections_with_queue_cap(port.address, CONNECTION_COUNT, || {
            port.send_without_reading(request.clone(), 1)
        })
        .await;
        settle_payroll(&test, Route::Gateways, 1).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn unread_feeds_do_not_exhaust_an_indexer() {
    let test = start_cluster().await;
    settle_payroll(&test, Route::Gateways, 0).await;
    assert_feed_has_full_page(&test).await;
    let request = Bytes::from(
        format!("GET {} HTTP/1.1\r\nhost: a\r\n\r\n", build_feed_path(&test)).repeat(20),
    );
    let address = get_http_addresses(&test)[1];
    run_with_caps(&test, async {
        // Many addresses keep each one within its rate.
        let send_request = || {
            send_bytes(
                Ipv4Addr::new(127, 0, 1, rand::random_range(1..=250)),
                address,
                request.clone(),
            )
        };
        let _held = open_connections_with_queue_cap(address, 3000, send_request).await;
        assert_feed_has_full_page(&test).await;
    })
    .await;
}
