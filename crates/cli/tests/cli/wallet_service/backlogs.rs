//! Accounts with many pending payments, and instances with many such accounts.

use std::{fs, time::Duration};

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{TestService, postgres::PostgresServer};
use crate::network::wait_until;

const BACKLOG_LENGTH: usize = 20_000;

impl TestService {
    async fn submit_payments(&self, payments: &[Value]) {
        for chunk in payments.chunks(1000) {
            let body = json!({ "payments": chunk });
            let response = self.post_json("/v1/payments/bulk?wait_ms=0", &body).await.1;
            let mut results = response["results"].as_array().unwrap().iter();
            assert_eq!(results.find(|result| result["payment"]["status"] != "pending"), None);
        }
    }

    async fn wait_for_empty_backlog(&self) {
        let list_first = async || self.get_json("/v1/unfinished-payments?limit=1").await.1;
        wait_until(async || (list_first().await == json!({"payments": []})).then_some(())).await;
    }
}

#[tokio::test]
async fn backlog_counts_after_a_restart_and_ends_in_bounded_commits_across_a_crash() {
    let postgres = PostgresServer::start().await;
    let mut service = TestService::start(1, Some(postgres.build_config())).await;
    service.set_outage(true);
    // Each exceeds the balance, so one step fails them all.
    let build_payment =
        |index| service.build_payment("user-0", &format!("order-{index}"), "2000000");
    service.submit_payments(&Vec::from_iter((0..BACKLOG_LENGTH).map(build_payment))).await;
    let instance = &mut service.network.instances[0];
    instance.kill().unwrap();
    instance.start().await.unwrap();
    let fetch_count = || instance.fetch_metric("quorumpay_wallet_service_pending_payments");
    wait_until(async || (fetch_count().await.ok()? == BACKLOG_LENGTH as f64).then_some(())).await;

    service.set_outage(false);
    let statement = "SELECT EXISTS (SELECT FROM quorumpay.payments WHERE status = 'failed')";
    wait_until(async || (postgres.run_query(statement) == "t").then_some(())).await;
    service.network.instances[0].kill().unwrap();
    service.network.instances[0].start().await.unwrap();
    service.wait_for_empty_backlog().await;
    let statement = "SELECT max(count) <= 8192, sum(count) \
         FROM (SELECT count(*) FROM quorumpay.payments WHERE status = 'failed' GROUP BY xmin::text) AS commits";
    assert_eq!(postgres.run_query(statement), format!("t|{BACKLOG_LENGTH}"));
    let payment = service.make_payment(&service.build_payment("user-0", "last", "1")).await;
    assert_eq!(payment["status"], "final");
}

#[tokio::test]
async fn stored_payments_precede_new_requests_at_the_limit_of_active_accounts() {
    let mut service = TestService::start(1, None).await;
    service.set_outage(true);
    let build_payment = |index| service.build_payment(&format!("user-{index}"), "stored", "1");
    service.submit_payments(&Vec::from_iter((0..7).map(build_payment))).await;
    let instance = &mut service.network.instances[0];
    instance.kill().unwrap();
    let (path, text) =
        (instance.get_config_path(), fs::read_to_string(instance.get_config_path()).unwrap());
    fs::write(path, format!("max_active_accounts = 1\n{text}")).unwrap();
    instance.start().await.unwrap();
    service.set_outage(false);
    // Once this account has the only worker, its requests keep it.
    let send_requests = async |client: usize| {
        for index in 0.. {
            let payment = service.build_payment("user-7", &format!("{client}-{index}"), "1");
            service.submit_payment(&payment).await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    let outcomes = async {
        for index in 0..7 {
            let outcome = service.wait_for_outcome(&format!("user-{index}"), "stored").await;
            assert_eq!(outcome["status"], "final");
        }
    };
    tokio::select! {
        () = outcomes => {}
        _ = join_all((0..4).map(send_requests)) => {}
    }
}

#[tokio::test]
async fn blocked_payments_are_made_after_separate_confirmations() {
    let mut service = TestService::start(1, None).await;
    service.copy_store(None, false).await;
    // The network has no indexer, so the transfer before the closed slot stays missing.
    assert_eq!(
        service.make_payment(&service.build_payment("user-0", "paid", "1")).await["status"],
        "final"
    );
    service.wait_until_idle().await;
    let mut expired = service.build_payment("user-0", "expired", "1");
    expired["expires_at"] = "2020-01-01T00:00:00Z".into();
    assert_eq!(service.make_payment(&expired).await["status"], "expired");
    service.wait_until_idle().await;
    service.copy_store(None, true).await;
    service.restore_store().await;

    let mut payments =
        ["first", "second", "third"].map(|key| service.build_payment("user-0", key, "5"));
    service.set_outage(true);
    service.submit_payments(&payments).await;
    service.set_outage(false);
    let read_code = async |key| {
        service.get_json(&format!("/v1/accounts/user-0/payments/{key}")).await.1["error"]["code"]
            .clone()
    };
    wait_until(async || (read_code("third").await == "blocked").then_some(())).await;
    for payment in &mut payments[..2] {
        service.wait_until_idle().await;
        payment["confirm_repeat"] = true.into();
        assert_eq!(service.submit_payment(payment).await.0, 202);
    }
    service.wait_until_idle().await;
    service.post_json("/v1/accounts/user-0/payments/third/cancel", &json!({})).await;
    for key in ["first", "second"] {
        assert_eq!(service.wait_for_outcome("user-0", key).await["status"], "final");
    }
}
