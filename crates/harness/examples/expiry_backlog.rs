//! Measures how long the payments that have expired during an outage take to get their results, on real processes.
//!
//! Arguments: `EXECUTABLE VALIDATORS GATEWAYS WALLETS signed|unsigned`. Each wallet has default options, a store in
//! memory, and one payment that no validator has seen. All start at once, and use gateways only, as the SDKs do.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_harness::{
    accounts::Accounts,
    cluster::{ClusterOptions, LocalCluster},
    workload::Workload,
};
use quorumpay_protocol::{Address, Amount, Memo, Output, Sequence, SigningKey};
use quorumpay_wallet::{
    AccountSigner, Action, ActionResult, MemoryStore, Payment, PaymentRequest, WalletError,
    WalletMachine,
    benchmark::{InitialState, open_machine},
    perform_action, query_state_through_client,
};
use tokio::time::sleep;

const CLIENT_COUNT: usize = 32;
const SIGNING_CONCURRENCY: usize = 256;
/// The Unix time of each expiry. The wallets' clocks start at 0.
const EXPIRY_TIME: Duration = Duration::from_hours(1);

struct Wallet {
    machine: WalletMachine<MemoryStore>,
    signer: AccountSigner,
    client: Client,
}

impl Wallet {
    fn open(client: Client, key: SigningKey, recipient: Address) -> Result<Self> {
        let network = client.get_network().clone();
        let (network_id, address) = (*network.get_id(), (&key).into());
        let signer = AccountSigner { network_id, address, signer: Arc::new(key.clone()) };
        let (next_sequence, proven_balance) = (Sequence::ZERO, Amount::ZERO);
        let state = InitialState { next_sequence, proven_balance, is_reopened: true };
        let mut machine = open_machine(network, key, state, &mut rand::rng())?;
        let output = Output { recipient, amount: Amount(1), memo: Memo::default() };
        let payment = Payment { key: "order".parse()?, output };
        machine.enqueue_requests(&[PaymentRequest { payment, expires_at: Some(EXPIRY_TIME) }])?;
        Ok(Self { machine, signer, client })
    }

    async fn perform_action(&self, action: Action) -> ActionResult {
        let Self { signer, client, machine } = self;
        match action {
            Action::QueryState(query) => query_state_through_client(signer, client, &query).await,
            _ => {
                let network = machine.get_network().clone();
                perform_action(network, signer, client.clone(), action, 1).await
            }
        }
    }

    /// Runs the wallet until it has signed, and drops the submission.
    async fn sign_payment(&mut self) -> Result<()> {
        loop {
            let now = self.machine.get_next_timeout().context("the wallet is idle")?;
            let action = self.machine.poll(now)?.action.context("the payment has ended")?;
            if matches!(action, Action::Submit(..)) {
                return Ok(());
            }
            let result = self.perform_action(action).await;
            self.machine.handle_result(now, result);
        }
    }

    /// Returns the time from `start` to the result `expired`, and the number of actions.
    async fn wait_for_expiry(mut self, start: Instant) -> Result<(Duration, usize)> {
        let (get_time, mut action_count) = (|| EXPIRY_TIME + start.elapsed(), 0);
        loop {
            let effects = self.machine.poll(get_time())?;
            if let Some((_, result)) = effects.results.first() {
                ensure!(matches!(result, Err(WalletError::Expired(_))), "the result is {result:?}");
                return Ok((start.elapsed(), action_count));
            }
            let Some(action) = effects.action else {
                let timeout = self.machine.get_next_timeout().context("the wallet is idle")?;
                sleep(timeout.saturating_sub(get_time())).await;
                continue;
            };
            let result = self.perform_action(action).await;
            self.machine.handle_result(get_time(), result);
            action_count += 1;
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let usage = "expected EXECUTABLE VALIDATORS GATEWAYS WALLETS signed|unsigned";
    let [_, executable, validators, gateways, wallets, mode] = &arguments[..] else { bail!(usage) };
    ensure!(mode == "signed" || mode == "unsigned", usage);
    let wallet_count: u32 = wallets.parse()?;

    let directory = tempfile::tempdir()?;
    let genesis_path = directory.path().join("genesis.bin");
    let workload = format!("name = 'a'\nseed = 1\naccounts = {}\nduration_s = 1", wallet_count + 1);
    let accounts = Accounts::open_or_create(&Workload::from_toml(&workload)?, &genesis_path)?;
    let (path, summary) = (directory.path().join("cluster"), accounts.get_summary());
    let options = ClusterOptions::new(executable, path, validators.parse()?, genesis_path, summary);
    let cluster =
        LocalCluster::start(ClusterOptions { gateway_count: gateways.parse()?, ..options }).await?;
    let connect =
        |_| Client::connect(cluster.get_network().clone(), ClientConfig::new(Route::Gateways));
    let clients = Vec::from_iter((0..CLIENT_COUNT).map(connect));

    let open_wallet = async |index: u32| {
        let client = clients[index as usize % CLIENT_COUNT].clone();
        let (key, shop) = (accounts.derive_signing_key(index), accounts.get_address(wallet_count));
        let mut wallet = Wallet::open(client, key, shop)?;
        if mode == "signed" {
            wallet.sign_payment().await?;
        }
        anyhow::Ok(wallet)
    };
    let wallets = stream::iter(0..wallet_count).map(open_wallet).buffered(SIGNING_CONCURRENCY);
    let wallets: Vec<_> = wallets.try_collect().await?;

    let start = Instant::now();
    let tasks = wallets.into_iter().map(|wallet| tokio::spawn(wallet.wait_for_expiry(start)));
    let mut results: Vec<_> = try_join_all(tasks).await?.into_iter().collect::<Result<_>>()?;
    results.sort();
    let action_count: usize = results.iter().map(|(_, count)| count).sum();
    let (last, _) = results.last().context("WALLETS is 0")?;
    println!(
        "median {:.1?}, last {last:.1?}, {:.1} actions per wallet",
        results[results.len() / 2].0,
        action_count as f64 / f64::from(wallet_count)
    );
    cluster.stop().await
}
