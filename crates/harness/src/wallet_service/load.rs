//! A network whose genesis funds the accounts of a wallet service, and a backend that pays from them.

use std::{
    collections::HashSet,
    fs::File,
    io::BufWriter,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use quorumpay_protocol::{Address, Amount, OpeningFee, genesis::write_genesis};
use quorumpay_service::{AccessToken, generate_key_file};
use quorumpay_wallet_service::{
    ErrorCode, PaymentStatus, PostgresConfig, SeedKeys,
    schema::{Balance, BulkResponse, BulkResult, MAX_BULK_ITEMS, Payment},
};
use rand::{Rng, seq::IteratorRandom};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{
        ClusterOptions, LocalCluster, SEED_FILE_NAME, SERVICE_DIRECTORY_NAME, ServiceProcess,
    },
    deployment::create_directory,
};

const INITIAL_BALANCE: u64 = 1_000_000_000_000;
/// The accounts that `hot_share` applies to.
const HOT_ACCOUNT_COUNT: usize = 10;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// For one payment or balance, over all attempts.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);
/// Added to a request's `wait_ms`. A paused instance accepts the connection and never answers.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_CHECKS: usize = 16;

fn get_account_name(index: usize) -> String {
    format!("user-{index}")
}

pub struct ServiceNetwork {
    pub instances: Vec<ServiceProcess>,
    pub cluster: LocalCluster,
    /// That of the account `user-INDEX`.
    pub addresses: Vec<Address>,
}

impl ServiceNetwork {
    /// Starts the cluster in a new `directory`, and initializes the store. It starts no instance.
    pub async fn prepare(
        executable: &Path,
        directory: &Path,
        validator_count: usize,
        account_count: usize,
        instance_count: usize,
        indexer_count: usize,
        postgres: Option<PostgresConfig>,
    ) -> Result<Self> {
        let service_directory = directory.join(SERVICE_DIRECTORY_NAME);
        create_directory(&service_directory)?;
        let keys = SeedKeys(generate_key_file(&service_directory.join(SEED_FILE_NAME))?);
        let derive_address = |index| Address::from(&keys.derive_key(&get_account_name(index)));
        let addresses: Vec<_> = (0..account_count).into_par_iter().map(derive_address).collect();
        let fee_account = Address::from(&keys.0);
        let accounts = addresses.iter().chain([&fee_account]);
        let genesis_path = directory.join("genesis.bin");
        let genesis = write_genesis(
            accounts.map(|address| (*address, Amount(INITIAL_BALANCE))),
            BufWriter::new(File::create(&genesis_path)?),
        )?;
        let options = ClusterOptions {
            opening_fee: OpeningFee {
                amount: OpeningFee::DEFAULT_AMOUNT,
                account: Some(fee_account),
            },
            indexer_count,
            ..ClusterOptions::new(executable, directory, validator_count, genesis_path, genesis)
        };
        let mut cluster = LocalCluster::start(options).await?;
        let configure = |index| ServiceProcess::configure(&mut cluster, index, postgres.clone());
        let instances: Vec<_> = (0..instance_count).map(configure).collect::<Result<_>>()?;
        instances.first().context("expected at least one instance")?.initialize_store()?;
        Ok(Self { instances, cluster, addresses })
    }

    /// Starts every instance, creates the accounts, and returns a backend for them.
    pub async fn start_load(&mut self, options: LoadOptions) -> Result<ServiceLoad> {
        try_join_all(self.instances.iter_mut().map(ServiceProcess::start)).await?;
        let network = self.cluster.get_network();
        let load = ServiceLoad {
            client: reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?,
            urls: Mutex::new(
                self.instances.iter().map(|each| (each.get_url(), Instant::now())).collect(),
            ),
            token: AccessToken::load(&self.instances[0].get_config().token_file)?,
            addresses: self.addresses.iter().map(|each| network.format_address(each)).collect(),
            options,
            next_key: AtomicU64::new(0),
            final_count: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            ledger: Mutex::new(Ledger {
                balances: vec![INITIAL_BALANCE; self.addresses.len()],
                outputs: HashSet::new(),
                latencies: Vec::new(),
            }),
        };
        load.create_accounts().await?;
        Ok(load)
    }
}

#[derive(Clone, Copy)]
pub struct LoadOptions {
    /// The requests that are open at once.
    pub request_count: usize,
    /// The payments of each request.
    pub bulk_size: usize,
    /// The probability that a sender, and independently a recipient, is one of the first ten accounts.
    pub hot_share: f64,
    pub wait: Duration,
}

/// What the final payments imply.
struct Ledger {
    balances: Vec<u64>,
    /// The sender, the sequence and the output index of each.
    outputs: HashSet<(u32, u64, u16)>,
    latencies: Vec<Duration>,
}

struct Order {
    sender: usize,
    recipient: usize,
    key: u64,
    amount: u64,
}

/// Sends each request to a random instance.
pub struct ServiceLoad {
    client: reqwest::Client,
    /// Each with the time until which it is avoided, as by a load balancer.
    urls: Mutex<Vec<(String, Instant)>>,
    token: AccessToken,
    addresses: Vec<String>,
    options: LoadOptions,
    next_key: AtomicU64,
    final_count: AtomicU64,
    is_stopping: AtomicBool,
    ledger: Mutex<Ledger>,
}

impl ServiceLoad {
    pub fn get_final_count(&self) -> u64 {
        self.final_count.load(Relaxed)
    }

    /// Returns the durations of the requests that have ended since the last call.
    pub fn take_latencies(&self) -> Vec<Duration> {
        std::mem::take(&mut self.ledger.lock().latencies)
    }

    /// Makes [`Self::make_payments`] return once its open payments are final.
    pub fn stop_payments(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// Repeats a request until an instance answers it. `body` makes it a POST.
    pub async fn send_request<T: DeserializeOwned>(
        &self,
        path: &str,
        body: Option<&Value>,
    ) -> Result<T> {
        let deadline = Instant::now() + COMPLETION_TIMEOUT;
        loop {
            let (index, base_url) = self.select_instance();
            let url = base_url + path;
            let request =
                body.map_or(self.client.get(&url), |body| self.client.post(&url).json(body));
            let request = request.bearer_auth(self.token.get_text());
            let exchange = async {
                let response = request.timeout(self.options.wait + RESPONSE_TIMEOUT).send().await?;
                reqwest::Result::Ok((response.status().as_u16(), response.bytes().await?))
            };
            let cause = match exchange.await {
                Ok((200 | 202, bytes)) => return Ok(serde_json::from_slice(&bytes)?),
                Ok((429 | 503, bytes)) => String::from_utf8_lossy(&bytes).into(),
                Ok((_, bytes)) => bail!("{url} has failed: {}", String::from_utf8_lossy(&bytes)),
                Err(error) => {
                    if error.is_timeout() {
                        self.urls.lock()[index].1 = Instant::now() + 2 * RESPONSE_TIMEOUT;
                    }
                    error.to_string()
                }
            };
            ensure!(
                Instant::now() < deadline,
                "{url} has failed for {COMPLETION_TIMEOUT:?}: {cause}"
            );
            sleep(RETRY_DELAY).await;
        }
    }

    fn select_instance(&self) -> (usize, String) {
        let (urls, now) = (self.urls.lock(), Instant::now());
        let indexes = (0..urls.len()).filter(|index| urls[*index].1 <= now);
        let index = indexes.choose(&mut rand::rng()).unwrap_or(0);
        (index, urls[index].0.clone())
    }

    async fn create_accounts(&self) -> Result<()> {
        let create_chunk = async |(number, expected): (usize, &[String])| {
            let indexes = (number * MAX_BULK_ITEMS..).take(expected.len());
            let body = json!({ "names": Vec::from_iter(indexes.map(get_account_name)) });
            let response: Value = self.send_request("/v1/accounts", Some(&body)).await?;
            let is_equal =
                (0..).zip(expected).all(|(i, each)| response["accounts"][i]["address"] == *each);
            ensure!(is_equal, "the service has derived other addresses");
            Ok(())
        };
        let chunks = stream::iter(self.addresses.chunks(MAX_BULK_ITEMS).enumerate());
        chunks.map(create_chunk).buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect().await
    }

    /// Pays until [`Self::stop_payments`]. It fails if a payment ends with any status but `final`.
    pub async fn make_payments(&self) -> Result<()> {
        let run_client = async |_| {
            while !self.is_stopping.load(Relaxed) {
                let start = Instant::now();
                let orders = (0..self.options.bulk_size).map(|_| self.draw_order()).collect();
                self.complete_orders(orders).await?;
                self.ledger.lock().latencies.push(start.elapsed());
            }
            anyhow::Ok(())
        };
        try_join_all((0..self.options.request_count).map(run_client)).await.map(drop)
    }

    fn draw_order(&self) -> Order {
        let mut rng = rand::rng();
        let [sender, recipient] = [(); 2].map(|()| {
            let is_hot = rng.random_bool(self.options.hot_share);
            rng.random_range(
                0..self.addresses.len().min(if is_hot { HOT_ACCOUNT_COUNT } else { usize::MAX }),
            )
        });
        Order {
            sender,
            recipient,
            key: self.next_key.fetch_add(1, Relaxed),
            amount: rng.random_range(1..=10_000),
        }
    }

    /// It repeats only a payment that no instance has confirmed, so the service must finish the others itself.
    async fn complete_orders(&self, mut orders: Vec<Order>) -> Result<()> {
        let path = format!("/v1/payments/bulk?wait_ms={}", self.options.wait.as_millis());
        let (deadline, mut accepted) = (Instant::now() + COMPLETION_TIMEOUT, Vec::new());
        while !orders.is_empty() {
            let payments = orders.iter().map(|order| {
                json!({
                    "account": get_account_name(order.sender),
                    "key": format!("order-{}", order.key),
                    "recipient": self.addresses[order.recipient],
                    "amount": Amount(order.amount),
                    "memo": format!("order-{}", order.key),
                })
            });
            let body = json!({ "payments": Vec::from_iter(payments) });
            let BulkResponse { results } = self.send_request(&path, Some(&body)).await?;
            ensure!(results.len() == orders.len(), "the response lacks results");
            for (order, result) in std::mem::take(&mut orders).into_iter().zip(results) {
                match result {
                    BulkResult::Payment(payment) => accepted.push((order, *payment)),
                    BulkResult::Error(error) => {
                        let is_transient =
                            matches!(error.code, ErrorCode::Unavailable | ErrorCode::Overloaded);
                        ensure!(
                            is_transient && Instant::now() < deadline,
                            "order {}: {error:?}",
                            order.key
                        );
                        orders.push(order);
                    }
                }
            }
            if !orders.is_empty() {
                sleep(RETRY_DELAY).await;
            }
        }
        for (order, mut payment) in accepted {
            while payment.status == PaymentStatus::Pending && Instant::now() < deadline {
                let path = format!("/v1/accounts/{}/payments/{}", payment.account, payment.key);
                payment = self.send_request(&path, None).await?;
                if payment.status == PaymentStatus::Pending {
                    sleep(RETRY_DELAY).await;
                }
            }
            self.record_payment(&order, &payment)?;
        }
        Ok(())
    }

    fn record_payment(&self, order: &Order, payment: &Payment) -> Result<()> {
        let (PaymentStatus::Final, Some(sequence), Some(output_index)) =
            (payment.status, payment.sequence, payment.output_index)
        else {
            bail!("a payment is not final: {payment:?}");
        };
        let mut ledger = self.ledger.lock();
        let is_new = ledger.outputs.insert((order.sender as u32, sequence.0, output_index));
        ensure!(is_new, "two payments have one output: {payment:?}");
        ledger.balances[order.sender] -= order.amount;
        ledger.balances[order.recipient] += order.amount;
        self.final_count.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Waits until the validators show the balance that the final payments imply, for each of the first
    /// `max_count` accounts that have changed. A lost or a repeated payment makes it fail.
    pub async fn check_balances(&self, max_count: usize) -> Result<()> {
        let balances = self.ledger.lock().balances.clone().into_iter().enumerate();
        let deadline = Instant::now() + COMPLETION_TIMEOUT;
        let check_balance = async |(index, expected): (usize, u64)| loop {
            let path = format!("/v1/accounts/{}/balance", get_account_name(index));
            let Balance { balance, .. } = self.send_request(&path, None).await?;
            if balance.0 == Amount(expected) {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "{path} is {}, expected {}",
                balance.0,
                Amount(expected)
            );
            sleep(RETRY_DELAY).await;
        };
        let changed = balances.filter(|(_, balance)| *balance != INITIAL_BALANCE).take(max_count);
        stream::iter(changed)
            .map(check_balance)
            .buffer_unordered(MAX_CONCURRENT_CHECKS)
            .try_collect()
            .await
    }
}
