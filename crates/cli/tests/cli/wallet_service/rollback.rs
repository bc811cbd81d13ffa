//! A store that has lost confirmed commits, by the recovery of a backup or a failover.

use std::{fs, path::Path, process::Command};

use serde_json::{Value, json};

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
    service.set_outage(true);
    for payment in [&unfunded, &unpaid] {
        assert_eq!(service.submit_payment(payment).await.0, 202);
    }
    service.copy_store(postgres.as_mut(), false).await;
    let path = "/v1/accounts/user-1/payments/unpaid/cancel?wait_ms=0";
    assert_eq!(service.post_json(path, &json!({})).await.0, 202);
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
    postgres.run_query(
        "DROP TABLE quorumpay.counters, quorumpay.last_rollback CASCADE; \
         DROP FUNCTION quorumpay.get_risky_history",
    );
    service.set_outage(false);
    service.restart_without_watermarks().await;
    assert_eq!(service.wait_for_outcome("user-0", "old").await["status"], "final");
    assert_eq!(service.pay_order("new").await, "final");
}
