//! `quorumpay wallet-service`, with its embedded store and with a real PostgreSQL.

mod api;
mod backlogs;
mod database;
mod expiry;
mod faults;
mod open_loop;
mod postgres;
mod rollback;
mod startup;

use std::{fs, path::Path};

use quorumpay_harness::{process_id::ProcessId, wallet_service::ServiceNetwork};
use quorumpay_wallet_service::PostgresConfig;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{network::wait_until, shell::EXECUTABLE};

/// Four validators, whose genesis gives a million coins to each of `user-0`, `user-1` and so on.
struct TestService {
    network: ServiceNetwork,
    client: Client,
    token: String,
    /// That of the instance that gets the requests.
    url: String,
    directory: TempDir,
}

impl TestService {
    /// Initializes the store, and starts no instance.
    async fn prepare(
        account_count: usize,
        instance_count: usize,
        postgres: Option<PostgresConfig>,
    ) -> Self {
        Self::prepare_with_indexers(account_count, instance_count, 0, postgres).await
    }

    async fn prepare_with_indexers(
        account_count: usize,
        instance_count: usize,
        indexer_count: usize,
        postgres: Option<PostgresConfig>,
    ) -> Self {
        let (directory, executable) = (TempDir::new().unwrap(), Path::new(EXECUTABLE));
        let network = ServiceNetwork::prepare(
            executable,
            directory.path(),
            4,
            account_count,
            instance_count,
            indexer_count,
            postgres,
        );
        let network = network.await.unwrap();
        let token = fs::read_to_string(&network.instances[0].get_config().token_file).unwrap();
        let (client, url) =
            (Client::builder().no_proxy().build().unwrap(), network.instances[0].get_url());
        Self { network, client, token: token.trim().into(), url, directory }
    }

    /// Starts the instances, and creates eight funded accounts.
    async fn start(instance_count: usize, postgres: Option<PostgresConfig>) -> Self {
        Self::prepare(8, instance_count, postgres).await.start_instances().await
    }

    async fn start_instances(mut self) -> Self {
        for instance in &mut self.network.instances {
            instance.start().await.unwrap();
        }
        let names = Vec::from_iter((0..8).map(|index| format!("user-{index}")));
        assert_eq!(self.post_json("/v1/accounts", &json!({ "names": names })).await.0, 200);
        self
    }

    fn get_address(&self, index: usize) -> String {
        self.network.cluster.get_network().format_address(&self.network.addresses[index])
    }

    /// Returns a payment to `user-7`.
    fn build_payment(&self, account: &str, key: &str, amount: &str) -> Value {
        json!({ "account": account, "key": key, "recipient": self.get_address(7), "amount": amount })
    }

    fn build_get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    async fn get_json(&self, path: &str) -> (u16, Value) {
        fetch_json(self.build_get(path)).await
    }

    async fn post_json(&self, path: &str, body: &Value) -> (u16, Value) {
        let request = self.client.post(format!("{}{path}", self.url));
        fetch_json(request.bearer_auth(&self.token).json(body)).await
    }

    /// Returns the payment or the refusal.
    async fn make_payment(&self, payment: &Value) -> Value {
        self.post_json("/v1/payments?wait_ms=60000", payment).await.1
    }

    /// Returns the HTTP status and the body after the commit that accepts `payment`.
    async fn submit_payment(&self, payment: &Value) -> (u16, Value) {
        self.post_json("/v1/payments?wait_ms=0", payment).await
    }

    /// Waits until the first instance is not ready, for a reason that contains `expected`.
    async fn wait_for_defect(&self, expected: &str) {
        let url = format!("http://{}/ready", self.network.instances[0].get_admin_address());
        wait_until(async || {
            let response = self.client.get(&url).send().await.ok()?;
            (response.status() == 503 && response.text().await.ok()?.contains(expected))
                .then_some(())
        })
        .await;
    }

    async fn wait_for_balance(&self, account: &str, expected: &str) {
        let path = format!("/v1/accounts/{account}/balance");
        wait_until(async || (self.get_json(&path).await.1["balance"] == expected).then_some(()))
            .await;
    }

    /// Returns the payment once it is not pending.
    async fn wait_for_outcome(&self, account: &str, key: &str) -> Value {
        let path = format!("/v1/accounts/{account}/payments/{key}");
        let is_finished =
            |(status, payment): &(u16, Value)| *status == 200 && payment["status"] != "pending";
        wait_until(async || Some(self.get_json(&path).await).filter(is_finished)).await.1
    }

    async fn wait_until_idle(&self) {
        for instance in &self.network.instances {
            let fetch_count = || instance.fetch_metric("quorumpay_wallet_service_active_accounts");
            wait_until(async || (fetch_count().await.ok()? == 0.0).then_some(())).await;
        }
    }

    /// Pauses or resumes half of the validators.
    fn set_outage(&self, has_outage: bool) {
        for index in 0..2 {
            let process = self.network.cluster.get_process(ProcessId::validator(index));
            if has_outage { process.pause_and_wait() } else { process.set_paused(false) }.unwrap();
        }
    }
}

async fn fetch_json(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}
