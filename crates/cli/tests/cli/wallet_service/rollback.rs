//! A store that has lost confirmed commits, by the recovery of a backup or a failover.

use std::{fs, num::NonZeroU32, path::Path, process::Command, time::Duration};

use quorumpay_harness::process_id::ProcessId;
use quorumpay_wallet_service::PostgresConfig;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{TestService, postgres::PostgresServer};
use crate::network::wait_until;

fn replace_directory(source: &Path, target: &Path) {
    fs::remove_dir_all(target).ok();
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

impl TestService {
    /// Creates the backup of the store, or with `is_recovery` recovers it. Only an embedded store's instance restarts.
    pub async fn copy_store(&mut self, postgres: Option<&mut PostgresServer>, is_recovery: bool) {
        let backup = self.directory.path().join("backup");
        let copy_files = |store: &Path| match is_recovery {
            true => replace_directory(&backup, store),
            false => replace_directory(store, &backup),
        };
        let instance = &mut self.network.instances[0];
        if let Some(postgres) = postgres {
            postgres.kill_processes().await;
            copy_files(&postgres.get_data_directory());
            postgres.start_process().await;
        } else {
            instance.kill().unwrap();
            copy_files(instance.get_config().data_directory.as_ref().unwrap());
            instance.start().await.unwrap();
        }
    }

    async fn restart_without_watermarks(&mut self) {
        let instance = &mut self.network.instances[0];
        instance.kill().unwrap();
        fs::remove_dir_all(instance.get_config().seed_file.with_file_name("watermarks")).unwrap();
        instance.start().await.unwrap();
    }

    pub async fn restore_store(&self) {
        let request = self.client.post(format!("{}/v1/restore", self.url));
        assert_eq!(request.bearer_auth(&self.token).send().await.unwrap().status(), 204);
    }

    /// Pays 1 coin from `user-0`, and returns the payment's status or the refusal's code.
    async fn pay_order(&self, key: &str) -> Value {
        let request = self.build_payment("user-0", key, "1");
        let result = wait_until(async || {
            Some(self.make_payment(&request).await).filter(|result| result["code"] != "unavailable")
        })
        .await;
        result.get("code").unwrap_or(&result["status"]).clone()
    }
}

async fn check_recovered_backup(mut postgres: Option<PostgresServer>) {
    let mut service =
        TestService::start(1, postgres.as_ref().map(PostgresServer::build_config)).await;
    let [mut unfunded, mut lost] =
        ["unfunded", "lost"].map(|key| service.build_payment("user-7", key, "1500000"));
    (unfunded["recipient"], lost["recipient"]) =
        (service.get_address(6).into(), service.get_address(6).into());
    let unpaid = service.build_payment("user-1", "unpaid", "200000");
    let [cancelled, unwanted] =
        ["cancelled", "unwanted"].map(|key| service.build_payment("user-1", key, "3"));
    let cancel_payment = async |service: &TestService, key: &str, wait_ms: u32| {
        let path = format!("/v1/accounts/user-1/payments/{key}/cancel?wait_ms={wait_ms}");
        service.post_json(&path, &json!({})).await.1["status"].clone()
    };
    service.set_outage(true);
    for payment in [&unfunded, &unpaid, &cancelled, &unwanted] {
        assert_eq!(service.submit_payment(payment).await.0, 202);
    }
    assert_eq!(cancel_payment(&service, "cancelled", 0).await, "pending");
    service.copy_store(postgres.as_mut(), false).await;
    for key in ["unpaid", "unwanted"] {
        assert_eq!(cancel_payment(&service, key, 0).await, "pending");
    }
    service.set_outage(false);
    for payment in [&unfunded, &lost] {
        assert_eq!(service.make_payment(payment).await["status"], "failed");
    }
    // It would fund either failed payment.
    let credit = service.build_payment("user-1", "credit", "700000");
    assert_eq!(service.make_payment(&credit).await["status"], "final");
    service.wait_until_idle().await;
    service.copy_store(postgres.as_mut(), true).await;

    for (account, key) in [("user-7", "unfunded"), ("user-1", "unpaid")] {
        assert_eq!(service.wait_for_outcome(account, key).await["status"], "indeterminate");
    }
    for payment in [&unfunded, &lost] {
        assert_eq!(service.make_payment(payment).await["code"], "needs_restore");
    }
    let (status, refusal) = service.get_json("/v1/accounts/user-7/payments/lost").await;
    assert_eq!((status, &refusal["code"]), (409, &json!("needs_restore")));
    let instance = &mut service.network.instances[0];
    assert_eq!(instance.fetch_metric("quorumpay_wallet_service_needs_restore").await.unwrap(), 1.0);
    instance.kill().unwrap();
    instance.start().await.unwrap();

    // One account's restore leaves the others as they are.
    assert_eq!(service.post_json("/v1/accounts/user-1/restore", &json!({})).await.0, 200);
    assert_eq!(service.make_payment(&credit).await["code"], "possible_repeat");
    // The network has no indexer.
    let options = json!({"accept_missing_history": true});
    assert_eq!(service.post_json("/v1/accounts/user-1/restore", &options).await.0, 200);
    assert_eq!(service.make_payment(&unpaid).await["status"], "final");
    assert_eq!(service.make_payment(&cancelled).await["status"], "cancelled");
    assert_eq!(cancel_payment(&service, "unwanted", 60_000).await, "cancelled");
    assert_eq!(service.pay_order("new").await, "needs_restore");
    service.restore_store().await;
    assert_eq!(service.pay_order("new").await, "final");
    service.wait_for_balance("user-7", "1900001.000000").await;
}

#[tokio::test]
async fn recovered_embedded_store_makes_no_payment_that_had_ended() {
    check_recovered_backup(None).await;
}

#[tokio::test]
async fn database_that_goes_back_under_a_running_instance_makes_no_payment_that_had_ended() {
    check_recovered_backup(Some(PostgresServer::start().await)).await;
}

#[tokio::test]
async fn signed_payment_that_the_backup_was_cancelling_ends_as_cancelled() {
    let mut service = TestService::start(1, None).await;
    // The wallet stays open and owns its slot, so it signs the next payment without the network.
    assert_eq!(service.pay_order("first").await, "final");
    service.set_outage(true);
    let payment = service.build_payment("user-0", "order", "2");
    assert_eq!(service.submit_payment(&payment).await.0, 202);
    let path = "/v1/accounts/user-0/payments/order/cancel?wait_ms=0";
    assert_eq!(service.post_json(path, &json!({})).await.0, 202);
    service.copy_store(None, false).await;
    service.set_outage(false);
    // The validators that were paused may have received the transfer.
    let outcome = service.wait_for_outcome("user-0", "order").await["status"].clone();
    for key in ["second", "third"] {
        assert_eq!(service.pay_order(key).await, "final");
    }
    service.wait_until_idle().await;
    service.copy_store(None, true).await;
    // Only the loss of a history that has the payment would hide it.
    let options = json!({"accept_missing_history": outcome == "cancelled"});
    assert_eq!(service.post_json("/v1/accounts/user-0/restore", &options).await.0, 200);
    let status = service.make_payment(&payment).await["status"].clone();
    assert_eq!(status == "cancelled", outcome == "cancelled", "{status} after {outcome}");
}

#[tokio::test]
async fn signed_payment_that_has_expired_in_the_lost_part_ends_as_expired() {
    let mut service =
        TestService::prepare_with_indexers(8, 1, 1, None).await.start_instances().await;
    assert_eq!(service.pay_order("first").await, "final");
    // No process keeps the transfer, which the open wallet signs without the network.
    let ids = (0..2).map(ProcessId::gateway).chain((0..4).map(ProcessId::validator));
    for id in ids.clone() {
        service.network.cluster.get_process(id).kill().await.unwrap();
    }
    let mut payment = service.build_payment("user-0", "order", "2");
    let expires_at = jiff::Timestamp::now() + Duration::from_secs(2);
    payment["expires_at"] = json!(expires_at);
    service.submit_payment(&payment).await;
    service.copy_store(None, false).await;
    wait_until(async || (jiff::Timestamp::now() > expires_at).then_some(())).await;
    ids.for_each(|id| service.network.cluster.get_process(id).start().unwrap());
    assert_eq!(service.wait_for_outcome("user-0", "order").await["status"], "expired");
    for key in ["second", "third"] {
        assert_eq!(service.pay_order(key).await, "final");
    }
    service.wait_until_idle().await;
    service.copy_store(None, true).await;
    service.import_history().await;
    assert_eq!(service.make_payment(&payment).await["status"], "expired");
}

impl TestService {
    /// Runs `step` while no gateway or validator runs, so that none keeps a transfer.
    async fn run_without_servers(&mut self, step: impl AsyncFnOnce(&mut Self)) {
        let ids = (0..2).map(ProcessId::gateway).chain((0..4).map(ProcessId::validator));
        for id in ids.clone() {
            self.network.cluster.get_process(id).kill().await.unwrap();
        }
        step(self).await;
        ids.for_each(|id| self.network.cluster.get_process(id).start().unwrap());
    }

    async fn request_order_cancellation(&self) {
        let path = "/v1/accounts/user-0/payments/order/cancel?wait_ms=0";
        assert_eq!(self.post_json(path, &json!({})).await.0, 202);
    }

    async fn import_history(&self) {
        let restore_account =
            async || self.post_json("/v1/accounts/user-0/restore", &json!({})).await.1;
        wait_until(async || {
            (restore_account().await["missing_transfer_count"] == "0").then_some(())
        })
        .await;
    }

    /// Returns a service whose backup has the signed payment "order", and the confirmed repeat of that. A closed slot
    /// has blocked the payment, and later ones have passed it until the open wallet owns its slot again.
    async fn start_with_blocked_order() -> (Self, Value) {
        let mut service = Self::prepare_with_indexers(8, 1, 1, None).await.start_instances().await;
        assert_eq!(service.pay_order("first").await, "final");
        let mut payment = service.build_payment("user-0", "order", "2");
        service
            .run_without_servers(async |service| {
                assert_eq!(service.submit_payment(&payment).await.0, 202);
                service.copy_store(None, false).await;
                service.request_order_cancellation().await;
            })
            .await;
        assert_eq!(service.wait_for_outcome("user-0", "order").await["status"], "cancelled");
        service.copy_store(None, true).await;
        service.restore_store().await;
        for index in 0..5 {
            assert_eq!(service.pay_order(&format!("order-{index}")).await, "final");
        }
        payment["confirm_repeat"] = true.into();
        (service, payment)
    }
}

#[tokio::test]
async fn later_backup_makes_no_payment_that_an_earlier_one_has_cancelled() {
    let (mut service, confirmed) = TestService::start_with_blocked_order().await;
    let [backup, earlier, later] =
        ["backup", "earlier", "later"].map(|name| service.directory.path().join(name));
    service
        .run_without_servers(async |service| {
            assert_eq!(service.submit_payment(&confirmed).await.0, 202);
            replace_directory(&backup, &earlier);
            service.copy_store(None, false).await;
            replace_directory(&backup, &later);
            replace_directory(&earlier, &backup);
            service.copy_store(None, true).await;
            service.request_order_cancellation().await;
        })
        .await;
    service.import_history().await;
    let payment = service.build_payment("user-0", "order", "2");
    assert_eq!(service.make_payment(&payment).await["status"], "cancelled");

    replace_directory(&later, &backup);
    service.copy_store(None, true).await;
    let result = wait_until(async || {
        let result = service.get_json("/v1/accounts/user-0/payments/order").await.1;
        (result["status"] == "final" || result["error"]["code"] == "blocked").then_some(result)
    })
    .await;
    assert_eq!(result["status"], "pending");
}

#[tokio::test]
async fn confirmed_repeat_of_a_payment_that_the_lost_part_has_made_is_not_cancelled() {
    let (mut service, confirmed) = TestService::start_with_blocked_order().await;
    assert_eq!(service.make_payment(&confirmed).await["status"], "final");
    service
        .run_without_servers(async |service| {
            service.copy_store(None, true).await;
            service.request_order_cancellation().await;
        })
        .await;
    service.import_history().await;
    assert_eq!(service.make_payment(&confirmed).await["status"], "indeterminate");
}

#[tokio::test]
async fn expiry_time_does_not_confirm_a_blocked_payment() {
    let (service, _) = TestService::start_with_blocked_order().await;
    let mut payment = service.build_payment("user-0", "order", "2");
    payment["expires_at"] = json!(jiff::Timestamp::now() + Duration::from_secs(3600));
    assert_eq!(service.submit_payment(&payment).await.0, 202);
    // A queued payment would precede this one.
    assert_eq!(service.pay_order("last").await, "final");
    let result = service.get_json("/v1/accounts/user-0/payments/order").await.1;
    assert_eq!(result["error"]["code"], "blocked", "{result}");
}

#[tokio::test]
async fn blocked_payment_expires_without_a_further_request() {
    let (service, _) = TestService::start_with_blocked_order().await;
    let mut payment = service.build_payment("user-0", "order", "2");
    payment["expires_at"] = json!(jiff::Timestamp::now() + Duration::from_secs(8));
    service.submit_payment(&payment).await;
    assert_eq!(service.wait_for_outcome("user-0", "order").await["status"], "expired");
}

#[tokio::test]
async fn cancellation_that_gets_needs_restore_is_not_stored() {
    let mut service = TestService::start(1, None).await;
    service.set_outage(true);
    assert_eq!(service.submit_payment(&service.build_payment("user-0", "order", "1")).await.0, 202);
    service.restart_without_watermarks().await;
    service.set_outage(false);
    let refusal =
        service.post_json("/v1/accounts/user-0/payments/order/cancel", &json!({})).await.1;
    assert_eq!(refusal["code"], "needs_restore");
    service.restore_store().await;
    assert_eq!(service.pay_order("order").await, "final");
}

#[tokio::test]
async fn loss_of_a_commit_that_only_a_lookup_has_reported_is_a_rollback() {
    let mut postgres = PostgresServer::start().await;
    // No renewal follows the first.
    let config =
        PostgresConfig { lease_timeout_ms: NonZeroU32::new(3_600_000), ..postgres.build_config() };
    let mut service = TestService::start(1, Some(config)).await;
    service.set_outage(true);
    assert_eq!(service.submit_payment(&service.build_payment("user-0", "order", "1")).await.0, 202);
    service.copy_store(Some(&mut postgres), false).await;
    // No watermark covers this commit, like one whose reply is lost.
    postgres.run_query("UPDATE quorumpay.payments SET status = 'cancelled'");
    let path = "/v1/accounts/user-0/payments/order";
    wait_until(async || (service.get_json(path).await.1["status"] == "cancelled").then_some(()))
        .await;
    service.network.instances[0].kill().unwrap();
    service.copy_store(Some(&mut postgres), true).await;
    service.set_outage(false);
    service.network.instances[0].start().await.unwrap();
    assert_eq!(service.wait_for_outcome("user-0", "order").await["status"], "indeterminate");
}

#[tokio::test]
async fn repeated_lookup_writes_nothing_and_still_notices_a_loss() {
    let postgres = PostgresServer::start().await;
    let config =
        PostgresConfig { lease_timeout_ms: NonZeroU32::new(3_600_000), ..postgres.build_config() };
    let service = TestService::start(1, Some(config)).await;
    let mut payment = service.build_payment("user-7", "order", "1000001");
    payment["recipient"] = service.get_address(6).into();
    assert_eq!(service.make_payment(&payment).await["status"], "failed");
    service.wait_until_idle().await;
    let path = "/v1/accounts/user-7/payments/order";
    let mut sums = Vec::new();
    for _ in 0..3 {
        sums.push(postgres.run_query("SELECT sum(value) FROM quorumpay.counters"));
        assert_eq!(service.get_json(path).await.1["status"], "failed");
    }
    assert!(sums[0] != sums[1] && sums[1] == sums[2], "{sums:?}");
    postgres.run_query("UPDATE quorumpay.counters SET value = 0");
    assert_eq!(service.get_json(path).await.0, 503);
}

#[tokio::test]
async fn embedded_store_needs_a_restore_on_a_host_without_its_watermarks() {
    let mut service = TestService::start(1, None).await;
    assert_eq!(service.pay_order("first").await, "final");
    service.restart_without_watermarks().await;
    assert_eq!(service.pay_order("first").await, "final");
    assert_eq!(service.pay_order("second").await, "needs_restore");
    service.restore_store().await;
    service.copy_store(None, false).await;
    assert_eq!(service.pay_order("second").await, "final");
}

#[tokio::test]
async fn promotion_needs_a_restore_only_if_an_instance_cannot_verify_its_commits() {
    let mut postgres = PostgresServer::start().await;
    let mut service = TestService::start(1, Some(postgres.build_config())).await;
    assert_eq!(service.pay_order("first").await, "final");
    service.restart_without_watermarks().await;
    assert_eq!(service.pay_order("after-replacement").await, "final");
    postgres.kill_processes().await;
    postgres.start_promoted().await;
    assert_eq!(service.pay_order("after-promotion").await, "final");

    service.network.instances[0].kill().unwrap();
    postgres.kill_processes().await;
    postgres.start_promoted().await;
    service.restart_without_watermarks().await;
    assert_eq!(service.pay_order("after-both").await, "needs_restore");
    service.restore_store().await;
    assert_eq!(service.pay_order("after-both").await, "final");
}

#[tokio::test]
async fn database_of_release_0_5_gets_its_counters_at_the_start() {
    let postgres = PostgresServer::start().await;
    let mut service = TestService::start(1, Some(postgres.build_config())).await;
    service.set_outage(true);
    assert_eq!(service.submit_payment(&service.build_payment("user-0", "old", "1")).await.0, 202);
    service.network.instances[0].kill().unwrap();
    postgres.run_query("DROP TABLE quorumpay.counters, quorumpay.last_rollback CASCADE");
    service.set_outage(false);
    service.restart_without_watermarks().await;
    assert_eq!(service.wait_for_outcome("user-0", "old").await["status"], "final");
    assert_eq!(service.pay_order("new").await, "final");
}

/// Returns two instances with watermarks of their own. Only the second has committed since the backup, and neither runs.
async fn recover_backup_of_two_instances(postgres: &mut PostgresServer) -> TestService {
    let mut service = TestService::prepare(8, 2, Some(postgres.build_config())).await;
    for (index, instance) in service.network.instances.iter_mut().enumerate() {
        let text = fs::read_to_string(instance.get_config_path()).unwrap();
        let text = format!("watermark_directory = 'watermarks-{index}'\n{text}");
        fs::write(instance.get_config_path(), text).unwrap();
    }
    // The backup has no instance that is running.
    service.url = service.network.instances[1].get_url();
    service.network.instances[1].start().await.unwrap();
    assert_eq!(service.post_json("/v1/accounts", &json!({"names": ["user-0"]})).await.0, 200);
    service.network.instances[1].kill().unwrap();
    postgres.run_query("UPDATE quorumpay.counters SET history = NULL");
    service.copy_store(Some(postgres), false).await;
    service.network.instances[1].start().await.unwrap();
    assert_eq!(service.pay_order("lost").await, "final");
    service.network.instances[0].start().await.unwrap();
    service.network.instances.iter_mut().for_each(|instance| instance.kill().unwrap());
    service.copy_store(Some(postgres), true).await;
    service.url = service.network.instances[0].get_url();
    service
}

#[tokio::test]
async fn idle_instance_notices_a_recovery_and_a_later_one_adds_no_rollback() {
    let mut postgres = PostgresServer::start().await;
    let mut service = recover_backup_of_two_instances(&mut postgres).await;
    service.network.instances[0].start().await.unwrap();
    assert_eq!(service.pay_order("lost").await, "needs_restore");
    service.restore_store().await;
    // The validators still have the only later transfer.
    let restoration = service.post_json("/v1/accounts/user-0/restore", &json!({})).await.1;
    assert_eq!(restoration["missing_transfer_count"], "0");
    let rollback = postgres.run_query("SELECT * FROM quorumpay.last_rollback");
    service.network.instances[1].start().await.unwrap();
    assert_eq!(postgres.run_query("SELECT * FROM quorumpay.last_rollback"), rollback);
    assert_eq!(service.pay_order("lost").await, "possible_repeat");
}

#[tokio::test]
async fn lookup_fails_while_a_counter_is_unverified_unless_it_had_a_synchronous_standby() {
    let postgres = PostgresServer::start().await;
    let service = TestService::start(1, Some(postgres.build_config())).await;
    let path = "/v1/accounts/user-0/payments/order";
    // A failover, which the instance survives, and another does not.
    postgres.run_query(
        "INSERT INTO quorumpay.counters VALUES (-1, 5, 0, 'old', true); UPDATE quorumpay.counters SET history = 'old'",
    );
    wait_until(async || (service.get_json(path).await.0 != 503).then_some(())).await;
    assert_eq!(service.get_json(path).await.0, 404);

    postgres.run_query("UPDATE quorumpay.counters SET (history, is_replicated) = ('old', false)");
    let status =
        wait_until(async || Some(service.get_json(path).await.0).filter(|status| *status != 503));
    assert_eq!(status.await, 409);
}

#[tokio::test]
#[should_panic(expected = "known issue: the watermarks have gone back too")]
async fn known_issue_snapshot_of_the_whole_machine_makes_a_failed_payment() {
    let mut service = TestService::start(1, None).await;
    let instance = &mut service.network.instances[0];
    let (files, snapshot) =
        (instance.get_config_path().with_file_name(""), service.directory.path().join("snapshot"));
    instance.kill().unwrap();
    replace_directory(&files, &snapshot);
    instance.start().await.unwrap();
    let mut payment = service.build_payment("user-7", "order", "1000001");
    payment["recipient"] = service.get_address(6).into();
    assert_eq!(service.make_payment(&payment).await["status"], "failed");
    assert_eq!(service.pay_order("credit").await, "final");
    service.network.instances[0].kill().unwrap();
    replace_directory(&snapshot, &files);
    service.network.instances[0].start().await.unwrap();
    let status = service.make_payment(&payment).await["status"].clone();
    assert_ne!(status, "final", "known issue: the watermarks have gone back too");
}

#[tokio::test]
#[should_panic(expected = "known issue: a lost key is a new key")]
async fn known_issue_repeat_after_a_restore_makes_a_payment_that_has_failed_in_the_lost_part() {
    let mut service = TestService::start(1, None).await;
    service.copy_store(None, false).await;
    let mut payment = service.build_payment("user-7", "order", "1000001");
    payment["recipient"] = service.get_address(6).into();
    assert_eq!(service.make_payment(&payment).await["status"], "failed");
    service.copy_store(None, true).await;
    service.restore_store().await;
    assert_eq!(service.pay_order("credit").await, "final");
    service.wait_for_balance("user-7", "1000001.000000").await;
    let status = service.make_payment(&payment).await["status"].clone();
    assert_ne!(status, "final", "known issue: a lost key is a new key");
}

#[tokio::test]
async fn refused_restore_does_not_stop_a_current_account() {
    let service = TestService::start(1, None).await;
    assert_eq!(service.pay_order("first").await, "final");
    let validator = service.network.cluster.get_process(ProcessId::validator(3));
    validator.kill().await.unwrap();
    let restore_account =
        async || service.post_json("/v1/accounts/user-0/restore", &json!({})).await.1;
    wait_until(async || (restore_account().await["code"] == "restore_unconfirmed").then_some(()))
        .await;
    assert_eq!(service.pay_order("second").await, "final");
    validator.start().unwrap();
    service.network.cluster.wait_until_ready().await.unwrap();
    assert_eq!(service.pay_order("third").await, "final");
}

#[tokio::test]
async fn stopping_instance_releases_its_leases_after_its_last_answer() {
    let postgres = PostgresServer::start().await;
    let service = TestService::start(1, Some(postgres.build_config())).await;
    let address = service.url.strip_prefix("http://").unwrap().to_owned();
    let body = service.build_payment("user-0", "order", "1").to_string();
    let head = format!(
        "POST /v1/payments?wait_ms=0 HTTP/1.1\r\nhost: service\r\nauthorization: Bearer {}\r\n\
         content-type: application/json\r\ncontent-length: {}\r\nexpect: 100-continue\r\n\r\n",
        service.token,
        body.len()
    );
    let mut stream = TcpStream::connect(&address).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    let pid = Pid::from_raw(service.network.instances[0].get_pid().unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    // The request is completed only once the leases are released.
    let count_rows =
        |table| postgres.run_query(&format!("SELECT count(*) FROM {table}")).trim().to_owned();
    wait_until(async || (count_rows("quorumpay.instances") == "0").then_some(())).await;
    stream.write_all(body.as_bytes()).await.ok();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.ok();
    assert!(!response.starts_with("HTTP/1.1 20"), "{response}");
    assert_eq!(count_rows("quorumpay.payments"), "0");
}
