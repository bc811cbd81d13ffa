//! What the service assumes about PostgreSQL and its connections.

use std::{collections::BTreeSet, fs, net::TcpListener, time::Duration};

use futures::future::join_all;
use quorumpay_wallet_service::PostgresConfig;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::time::sleep;

use super::{TestService, postgres::PostgresServer, startup::expect_refusal};
use crate::network::wait_until;

const OTHER_SESSIONS: &str =
    "FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";

/// Never returns.
async fn repeat_query(postgres: &PostgresServer, statement: &str) {
    loop {
        postgres.run_query(statement);
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn silent_first_host_is_skipped() {
    let (postgres, listener) =
        (PostgresServer::start().await, TcpListener::bind("127.0.0.1:0").unwrap());
    let config = postgres.build_config();
    let url = config.url.replace('@', &format!("@{},", listener.local_addr().unwrap()));
    let service = TestService::start(1, Some(PostgresConfig { url, ..config })).await;
    let payment = service.make_payment(&service.build_payment("user-0", "order", "1")).await;
    assert_eq!(payment["status"], "final");
}

#[tokio::test]
async fn commits_that_await_a_standby_stay_within_the_session_limit_and_block_no_read() {
    let postgres = PostgresServer::start().await;
    let service = TestService::start(1, Some(postgres.build_config())).await;
    postgres.set_parameter("synchronous_standby_names", "absent").await;
    for round in 0..2 {
        let create_account = async |index| {
            service
                .post_json("/v1/accounts", &json!({"names": [format!("{round}-{index}")]}))
                .await
                .0
        };
        assert_eq!(join_all((0..16).map(create_account)).await, [503; 16]);
    }
    assert_eq!(service.get_json("/v1/accounts/user-0").await.0, 200);
    let count: u32 =
        postgres.run_query(&format!("SELECT count(*) {OTHER_SESSIONS}")).parse().unwrap();
    assert!(count <= 16, "the instance has {count} sessions");
    // No wait was ended, which would make its commit visible.
    assert_eq!(postgres.run_query("SELECT count(*) FROM quorumpay.accounts"), "8");
    postgres.set_parameter("synchronous_standby_names", "").await;
    let payment = service.build_payment("user-0", "order", "1");
    wait_until(async || (service.make_payment(&payment).await["status"] == "final").then_some(()))
        .await;
}

#[tokio::test]
async fn commit_that_is_visible_without_its_standby_is_not_confirmed() {
    let postgres = PostgresServer::start().await;
    let service = TestService::start(1, Some(postgres.build_config())).await;
    service.set_outage(true);
    postgres.set_parameter("synchronous_standby_names", "absent").await;
    let payment = service.build_payment("user-0", "order", "1");
    let statement = format!("SELECT count(*) {OTHER_SESSIONS} AND wait_event = 'SyncRep'");
    wait_until(async || (postgres.run_query(&statement) != "0").then_some(())).await;
    let directory =
        service.network.instances[0].get_config().seed_file.with_file_name("watermarks");
    let read_watermarks = || {
        let entries = fs::read_dir(&directory).unwrap();
        BTreeSet::from_iter(entries.map(|entry| fs::read(entry.unwrap().path()).unwrap()))
    };
    let confirmed_watermarks = read_watermarks();
    let send_requests = async {
        assert_eq!(service.submit_payment(&payment).await.0, 503);
        assert_eq!(postgres.run_query("SELECT status FROM quorumpay.payments"), "pending");
        assert_eq!(service.get_json("/v1/accounts/user-0/payments/order").await.0, 503);
        // The watermarks have no value that a promoted standby would lack.
        assert_eq!(read_watermarks(), confirmed_watermarks);
    };
    let statement =
        format!("SELECT pg_cancel_backend(pid) {OTHER_SESSIONS} AND wait_event = 'SyncRep'");
    tokio::select! {
        () = send_requests => {}
        () = repeat_query(&postgres, &statement) => {}
    }
}

#[tokio::test]
async fn one_timeout_replaces_every_silent_session() {
    let postgres = PostgresServer::start().await;
    let service = TestService::start(1, Some(postgres.build_config())).await;
    let list_payments = async || service.get_json("/v1/unfinished-payments").await.0;
    let statement =
        format!("SELECT pid {OTHER_SESSIONS} AND state = 'idle' AND query LIKE '%amount_text%'");
    let pids = wait_until(async || {
        join_all((0..32).map(|_| list_payments())).await;
        let rows = postgres.run_query(&statement);
        let pids = Vec::from_iter(rows.lines().flat_map(|row| Pid::from_raw(row.parse().ok()?)));
        (pids.len() >= 6).then_some(pids)
    })
    .await;
    pids.iter().for_each(|pid| kill_process(*pid, Signal::STOP).unwrap());
    wait_until(async || (list_payments().await == 503).then_some(())).await;
    for _ in &pids {
        assert_eq!(list_payments().await, 200);
    }
}

#[tokio::test]
async fn leases_are_taken_from_the_open_transaction_of_a_lost_instance() {
    let postgres = PostgresServer::start().await;
    let mut service = TestService::start(1, Some(postgres.build_config())).await;
    service.network.instances[0].kill().unwrap();
    let mut session = postgres.start_session(
        "SET application_name = 'quorumpay-wallet-service 0 write 0'; BEGIN; \
         SELECT FROM quorumpay.leases FOR SHARE",
    );
    let statement = format!(
        "SELECT count(*) {OTHER_SESSIONS} AND state = 'idle in transaction' AND backend_xid IS NOT NULL"
    );
    wait_until(async || (postgres.run_query(&statement) == "1").then_some(())).await;
    service.network.instances[0].start().await.unwrap();
    let payment = service.make_payment(&service.build_payment("user-0", "order", "1")).await;
    assert_eq!(payment["status"], "final");
    session.wait().unwrap();
}

#[tokio::test]
async fn instance_is_not_ready_while_commits_fail_or_another_has_its_url() {
    let postgres = PostgresServer::start().await;
    let service = TestService::start(1, Some(postgres.build_config())).await;
    postgres.run_query("ALTER TABLE quorumpay.payments ADD CONSTRAINT no_space CHECK (false)");
    let payment = service.build_payment("user-0", "order", "1");
    assert_eq!(service.submit_payment(&payment).await.0, 503);
    service.wait_for_defect("no_space").await;
    postgres.run_query("ALTER TABLE quorumpay.payments DROP CONSTRAINT no_space");
    assert_eq!(service.make_payment(&payment).await["status"], "final");

    let statement = format!(
        "INSERT INTO quorumpay.instances VALUES ({}, '{}', 'infinity') ON CONFLICT (id) DO UPDATE SET expires_at = 'infinity'",
        i64::MIN + 1,
        service.url
    );
    tokio::select! {
        () = service.wait_for_defect("`postgres.advertised_url`") => {}
        () = repeat_query(&postgres, &statement) => {}
    }
    // The other instance is lost, and its lease ends although the server's clock is before its last renewal.
    wait_until(async || (service.make_payment(&payment).await["status"] == "final").then_some(()))
        .await;
}

#[tokio::test]
async fn database_that_cannot_store_every_key_is_refused() {
    let postgres = PostgresServer::start().await;
    let service = TestService::prepare(1, 1, Some(postgres.build_config())).await;
    postgres.run_query("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0");
    let replacement = ("/postgres?", "/latin?");
    expect_refusal(&service, "init", replacement, "the encoding LATIN1, expected UTF8");
}
