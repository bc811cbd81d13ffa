//! More connections than a process has descriptors, on each of its ports. Their clients reconnect.

use std::net::Ipv4Addr;

use quorumpay_harness::{cluster::Process, process_id::ProcessId};
use quorumpay_protocol::{
    codec,
    message::{Envelope, Request},
};
use tokio::{task::JoinSet, time::sleep};

use super::{
    clients::{hold_silent_socket, start_reconnecting_clients},
    *,
};

/// The usual default of the soft limit, as the hard limit.
const OPEN_FILE_LIMIT: usize = 1024;
const OTHER_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

async fn restart_with_limit(test: &TestCluster, id: ProcessId) -> &Process {
    let process = test.cluster.get_process(id);
    process.terminate().await.unwrap();
    process.start_with_open_file_limit(OPEN_FILE_LIMIT).unwrap();
    test.cluster.wait_until_ready().await.unwrap();
    process
}

async fn start_silent_clients(source: Ipv4Addr, address: SocketAddr) -> JoinSet<()> {
    start_reconnecting_clients(OPEN_FILE_LIMIT, move || hold_silent_socket(source, address)).await
}

/// The clients complete the handshake, and then send only keepalives.
async fn start_idle_clients(port: FramedPort) -> JoinSet<()> {
    let hold_connection =
        move || async move { port.connect().await?.0.receive().await.ok().map(drop) };
    start_reconnecting_clients(OPEN_FILE_LIMIT, hold_connection).await
}

/// Asserts that the admin port answers, and that the process can still open 200 files or links.
async fn assert_has_free_descriptors(process: &Process) {
    let probes = wait_until(async || process.check_ready().await.ok());
    timeout(HONEST_TIMEOUT, probes).await.expect("the admin port answers");
    let pid = process.get_pid().unwrap() as i32;
    let open_count = procfs::process::Process::new(pid).unwrap().fd_count().unwrap();
    assert!(open_count + 200 <= OPEN_FILE_LIMIT, "{open_count} descriptors are open");
}

/// Asserts that a listed gateway and an unlisted wallet can both connect to validator 0, and pay.
async fn assert_validator_admits_new_connections(test: &TestCluster) {
    let gateway = test.cluster.get_process(ProcessId::gateway(0));
    gateway.kill().await.unwrap();
    gateway.start().unwrap();
    settle_payroll(test, Route::Gateways, 0).await;
    settle_payroll(test, Route::Direct, 1).await;
    assert_has_free_descriptors(test.get_validator(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn idle_connections_leave_a_validator_its_descriptors() {
    let test = start_cluster().await;
    let validator = restart_with_limit(&test, ProcessId::validator(0)).await;
    run_with_caps(&test, async {
        let _clients = tokio::join!(
            start_idle_clients(get_validator_port(&test)),
            start_silent_clients(Ipv4Addr::LOCALHOST, validator.get_setup().admin),
        );
        assert_validator_admits_new_connections(&test).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn busy_connections_and_stalled_handshakes_do_not_exclude_another_address() {
    let test = start_cluster().await;
    restart_with_limit(&test, ProcessId::validator(0)).await;
    let port = get_validator_port(&test);
    let poll_status = move || async move {
        let mut connection = port.connect_through_proxy(OTHER_SOURCE, u64::MAX).await?;
        loop {
            let request = codec::encode(&Envelope { id: 0, body: Request::GetStatus });
            connection.sender.try_send(request.into()).ok()?;
            connection.receiver.receive().await.ok()?;
            sleep(port.options.keepalive_interval / 4).await;
        }
    };
    run_with_caps(&test, async {
        let _busy = start_reconnecting_clients(OPEN_FILE_LIMIT, poll_status).await;
        let _stalled = start_silent_clients(OTHER_SOURCE, port.address).await;
        assert_validator_admits_new_connections(&test).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn idle_connections_leave_a_gateway_its_descriptors() {
    let test = start_cluster().await;
    let gateway = restart_with_limit(&test, ProcessId::gateway(0)).await;
    run_with_caps(&test, async {
        let _clients = tokio::join!(
            start_idle_clients(get_gateway_port(&test)),
            start_silent_clients(OTHER_SOURCE, get_http_addresses(&test)[0]),
            start_silent_clients(Ipv4Addr::LOCALHOST, gateway.get_setup().admin),
        );
        // The quorum now needs a new outgoing link.
        test.get_validator(3).start().unwrap();
        test.wait_for_status(3, quorumpay_monitor::status::is_voting).await;
        test.get_validator(2).kill().await.unwrap();
        settle_payroll(&test, Route::Gateways, 0).await;
        settle_payroll_over_http(&test, 1).await;
        assert_has_free_descriptors(gateway).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn idle_connections_leave_an_indexer_and_a_relay_their_descriptors() {
    let test = start_cluster().await;
    let indexer = restart_with_limit(&test, ProcessId::indexer(0)).await;
    let relay = restart_with_limit(&test, ProcessId::relay(0)).await;
    run_with_caps(&test, async {
        let _clients = tokio::join!(
            start_silent_clients(Ipv4Addr::LOCALHOST, get_http_addresses(&test)[1]),
            start_silent_clients(Ipv4Addr::LOCALHOST, indexer.get_setup().admin),
            start_silent_clients(Ipv4Addr::LOCALHOST, relay.get_setup().admin),
        );
        settle_payroll(&test, Route::Gateways, 0).await;
        assert_feed_has_full_page(&test).await;
        assert_has_free_descriptors(indexer).await;
        // This store is small. A large one fills two caches of 64 tables, and opens as many other files.
        let process = procfs::process::Process::new(indexer.get_pid().unwrap() as i32).unwrap();
        assert!(process.fd_count().unwrap() + 200 + 4 * 64 <= OPEN_FILE_LIMIT);
        assert_has_free_descriptors(relay).await;
    })
    .await;
}
