//! Kills and pauses under load. Every accepted payment must become final without a repeat of its request,
//! every balance must match, and every account must still pay.

use std::{fs, process::Command, sync::Arc, time::Duration};

use quorumpay_harness::{
    process_id::ProcessId,
    wallet_service::{LoadOptions, ServiceLoad},
};
use quorumpay_service::{Readiness, load_key_file};
use quorumpay_wallet_service::{SeedKeys, WalletService};
use rustix::process::Signal;
use serde_json::json;
use tokio::time::sleep;

use super::{TestService, fetch_json, postgres::PostgresServer};
use crate::{network::wait_until, shell::Shell};

const ACCOUNT_COUNT: usize = 200;
const LOAD_OPTIONS: LoadOptions =
    LoadOptions { request_count: 8, bulk_size: 8, hot_share: 0.3, wait: Duration::ZERO };
/// Twice the lease timeout.
const PAUSE_DURATION: Duration = Duration::from_secs(4);

/// Waits for more payments than can be open at once.
async fn wait_for_progress(load: &ServiceLoad) {
    let expected = load.get_final_count() + 100;
    wait_until(async || (load.get_final_count() >= expected).then_some(())).await;
}

async fn run_with_faults(load: &ServiceLoad, faults: impl Future<Output = ()>) {
    let inject_faults = async {
        wait_for_progress(load).await;
        faults.await;
        load.stop_payments();
    };
    tokio::join!(async { load.make_payments().await.unwrap() }, inject_faults);
    load.check_balances(ACCOUNT_COUNT).await.unwrap();
}

async fn check_no_account_is_locked(service: &TestService) {
    let build_payment = |index| service.build_payment(&format!("user-{index}"), "last", "1");
    let body = json!({ "payments": Vec::from_iter((0..ACCOUNT_COUNT).map(build_payment)) });
    let response = service.post_json("/v1/payments/bulk?wait_ms=60000", &body).await.1;
    for index in 0..ACCOUNT_COUNT {
        let result = &response["results"][index];
        assert_eq!(result["payment"]["status"], "final", "{result}");
    }
    service.wait_until_idle().await;
    assert_eq!(service.get_json("/v1/unfinished-payments").await.1, json!({"payments": []}));
}

#[tokio::test]
async fn embedded_service_is_killed_under_load() {
    let mut service = TestService::prepare(ACCOUNT_COUNT, 1, None).await;
    let load = service.network.start_load(LOAD_OPTIONS).await.unwrap();
    let instance = &mut service.network.instances[0];
    run_with_faults(&load, async {
        for _ in 0..4 {
            instance.kill().unwrap();
            instance.start().await.unwrap();
            wait_for_progress(&load).await;
        }
    })
    .await;
    check_no_account_is_locked(&service).await;
}

#[tokio::test]
async fn instances_are_killed_and_paused_under_load() {
    let postgres = PostgresServer::start().await;
    let mut service = TestService::prepare(ACCOUNT_COUNT, 3, Some(postgres.build_config())).await;
    let load = service.network.start_load(LOAD_OPTIONS).await.unwrap();
    let instances = &mut service.network.instances;
    run_with_faults(&load, async {
        for index in [0, 1] {
            instances[index].set_paused(true).unwrap();
            sleep(PAUSE_DURATION).await;
            wait_for_progress(&load).await;
            instances[index].set_paused(false).unwrap();
            wait_for_progress(&load).await;
            instances[index + 1].kill().unwrap();
            wait_for_progress(&load).await;
            instances[index + 1].start().await.unwrap();
        }
    })
    .await;
    check_no_account_is_locked(&service).await;
}

#[tokio::test]
async fn database_is_killed_and_paused_under_load() {
    let mut postgres = PostgresServer::start().await;
    let mut service = TestService::prepare(ACCOUNT_COUNT, 2, Some(postgres.build_config())).await;
    let load = service.network.start_load(LOAD_OPTIONS).await.unwrap();
    run_with_faults(&load, async {
        for _ in 0..2 {
            postgres.kill_processes().await;
            postgres.start_process().await;
            wait_for_progress(&load).await;
        }
        // Longer than the timeout of a statement, so commits take effect after they have failed.
        postgres.signal_processes(Signal::STOP);
        sleep(Duration::from_secs(12)).await;
        postgres.signal_processes(Signal::CONT);
        wait_for_progress(&load).await;
    })
    .await;
    check_no_account_is_locked(&service).await;
    let payment_count = load.get_final_count() + ACCOUNT_COUNT as u64;
    let query = "SELECT status, count(*) FROM quorumpay.payments GROUP BY status";
    assert_eq!(postgres.run_query(query), format!("final|{payment_count}"));
}

/// The instance renews its leases only once, and so does not notice their loss.
async fn start_without_renewals(postgres: &PostgresServer) -> TestService {
    let config = quorumpay_wallet_service::PostgresConfig {
        lease_timeout_ms: 3_600_000.try_into().ok(),
        ..postgres.build_config()
    };
    TestService::start(1, Some(config)).await
}

#[tokio::test]
async fn previous_owner_returns_the_outcome_that_another_instance_has_stored() {
    let postgres = PostgresServer::start().await;
    let service = start_without_renewals(&postgres).await;
    let payment = service.build_payment("user-0", "first", "1");
    let submit_payment = async || service.post_json("/v1/payments?wait_ms=0", &payment).await.1;
    // The outage keeps the payment in memory.
    service.set_outage(true);
    assert_eq!(submit_payment().await["status"], "pending");
    postgres.run_query(
        "UPDATE quorumpay.accounts SET version = version + 1; \
         UPDATE quorumpay.payments SET status = 'cancelled', finished_at = now()",
    );
    assert_eq!(submit_payment().await["status"], "cancelled");
}

#[tokio::test]
async fn previous_owner_stores_the_cancellation_of_a_payment_that_it_has_not_queued() {
    let postgres = PostgresServer::start().await;
    let service = start_without_renewals(&postgres).await;
    service.set_outage(true);
    let payment = service.build_payment("user-0", "first", "1");
    assert_eq!(service.post_json("/v1/payments?wait_ms=0", &payment).await.0, 202);
    // Another instance takes the leases, and accepts a payment.
    let owner = postgres.run_query("SELECT DISTINCT owner FROM quorumpay.leases");
    postgres.run_query("DELETE FROM quorumpay.instances");
    let mut config = service.network.instances[0].get_config().clone();
    config.http.listen.set_port(0);
    let keys = SeedKeys(load_key_file(&config.seed_file).unwrap());
    let other = WalletService::start(&config, Arc::new(keys), Readiness::new()).await.unwrap();
    let request =
        service.client.post(format!("http://{}/v1/payments?wait_ms=0", other.get_address()));
    let payment = service.build_payment("user-0", "second", "1");
    assert_eq!(fetch_json(request.bearer_auth(&service.token).json(&payment)).await.0, 202);
    other.stop().await;
    postgres.run_query(&format!("UPDATE quorumpay.leases SET owner = {owner}"));

    let path = "/v1/accounts/user-0/payments/second/cancel?wait_ms=0";
    assert_eq!(service.post_json(path, &json!({})).await.0, 202);
    service.set_outage(false);
    assert_eq!(service.wait_for_outcome("user-0", "second").await["status"], "cancelled");
}

#[tokio::test]
async fn reload_leaves_commits_synchronous() {
    let postgres = PostgresServer::start().await;
    postgres.set_parameter("synchronous_commit", "on").await;
    let service = TestService::start(1, Some(postgres.build_config())).await;
    postgres.run_query(
        "CREATE TABLE commit_modes (mode text); \
         CREATE FUNCTION record_mode() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN \
             INSERT INTO commit_modes VALUES (current_setting('synchronous_commit')); RETURN NULL; END $$; \
         CREATE TRIGGER record_mode AFTER INSERT ON quorumpay.payments EXECUTE FUNCTION record_mode()",
    );
    postgres.set_parameter("synchronous_commit", "off").await;
    let payment = service.make_payment(&service.build_payment("user-0", "order", "1")).await;
    assert_eq!(payment["status"], "final");
    assert_eq!(postgres.run_query("SELECT DISTINCT mode FROM commit_modes"), "on");
}

#[tokio::test]
async fn commit_needs_the_lease_and_the_version_that_was_read() {
    let postgres = PostgresServer::start().await;
    let service = start_without_renewals(&postgres).await;
    let accept_payment = async |key| {
        service
            .post_json("/v1/payments?wait_ms=0", &service.build_payment("user-0", key, "1"))
            .await
            .0
    };
    let count_fenced = || {
        service.network.instances[0].fetch_metric("quorumpay_wallet_service_fenced_commits_total")
    };
    // The outage keeps the account in memory.
    service.set_outage(true);
    assert_eq!(accept_payment("first").await, 202);
    postgres.run_query("UPDATE quorumpay.accounts SET version = version + 1");
    assert_eq!((accept_payment("second").await, count_fenced().await.unwrap()), (202, 1.0));

    postgres.run_query("UPDATE quorumpay.leases SET owner = 0");
    assert_eq!(accept_payment("third").await, 503);
    assert_eq!(
        postgres.run_query("SELECT key FROM quorumpay.payments ORDER BY key"),
        "first\nsecond"
    );
}

#[tokio::test]
async fn old_backup_repeats_no_payment() {
    let shell = Shell::start_devnet();
    shell.kill_wallet_service();
    let (config_path, data_path) =
        ("devnet/wallet-service/instance-0.toml", "devnet/wallet-service/data");
    let config = quorumpay_wallet_service::Config::load(&shell.get_path(config_path)).unwrap();
    let token = shell.read_file("devnet/wallet-service/token");
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let post_json = async |path: &str, body: serde_json::Value| {
        let request = client.post(format!("http://{}{path}", config.http.listen));
        let request = request.bearer_auth(token.trim()).json(&body);
        let response = wait_until(async || request.try_clone()?.send().await.ok()).await;
        response.json::<serde_json::Value>().await.unwrap()
    };
    let start_service = || shell.spawn_command(&format!("wallet-service --config {config_path}"));
    let shop = shell.create_funded_wallet("shop", 1);
    let pay_order = async |key: &str, is_confirmed: bool| {
        let payment = json!({
            "account": "alice", "key": key, "recipient": shop, "amount": "1", "memo": key, "confirm_repeat": is_confirmed,
        });
        post_json("/v1/payments?wait_ms=60000", payment).await
    };
    let process = start_service();
    let created = post_json("/v1/accounts", json!({"names": ["alice"]})).await;
    let address = created["accounts"][0]["address"].as_str().unwrap();
    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {address} --amount 9"
    ));
    assert_eq!(pay_order("order-1", false).await["status"], "final");
    drop(process);
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-a")
            .args([data_path, "backup"])
            .current_dir(shell.get_path(""))
            .status()
            .unwrap()
            .success()
    );
    let process = start_service();
    assert_eq!(pay_order("order-2", false).await["status"], "final");
    drop(process);
    fs::remove_dir_all(shell.get_path(data_path)).unwrap();
    fs::rename(shell.get_path("backup"), shell.get_path(data_path)).unwrap();

    let _process = start_service();
    let repeat = pay_order("order-2", false).await;
    assert!(repeat["status"] == "indeterminate" || repeat["code"] == "needs_restore", "{repeat}");
    assert_eq!(pay_order("order-3", false).await["code"], "needs_restore");
    let restoration = post_json("/v1/accounts/alice/restore", json!({})).await;
    assert_eq!(restoration, json!({"next_sequence": "2", "missing_transfer_count": "0"}));
    assert_eq!(pay_order("order-2", false).await["code"], "possible_repeat");
    assert_eq!(pay_order("order-3", false).await["status"], "final");
    shell.wait_for_balance("shop", 4);
    assert_eq!(pay_order("order-2", true).await["status"], "final");
}

#[tokio::test]
async fn balance_is_read_and_payments_are_made_without_a_gateway() {
    let service = TestService::start(1, None).await;
    for index in 0..2 {
        service.network.cluster.get_process(ProcessId::gateway(index)).kill().await.unwrap();
    }
    let (status, balance) = service.get_json("/v1/accounts/user-0/balance").await;
    assert_eq!((status, &balance["balance"]), (200, &json!("1000000.000000")));
    let wait_for_route = async |expected| {
        let fetch_route =
            || service.network.instances[0].fetch_metric("quorumpay_wallet_service_direct_route");
        wait_until(async || (fetch_route().await.ok()? == expected).then_some(())).await
    };
    wait_for_route(1.0).await;
    let payment = service.make_payment(&service.build_payment("user-0", "order", "1")).await;
    assert_eq!(payment["status"], "final");
    service.network.cluster.get_process(ProcessId::gateway(1)).start().unwrap();
    wait_for_route(0.0).await;
}
