//! Measures the Paxos agreements per second of a local cluster. Arguments: `EXECUTABLE WORKLOAD CONCURRENCY`.
//!
//! The workload gives only the cluster and its accounts. `CONCURRENCY` tasks run both phases of a ballot for one
//! account after another, through gateways, and verify the replies: first with proposals that validators sign singly, and then
//! with batched ones. No transfer is signed.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_harness::{
    accounts::Accounts,
    cluster::{ClusterOptions, LocalCluster},
    deployment::KeySource,
    workload::Workload,
};
use quorumpay_protocol::{
    Amount, Memo, Output, Seed, Sequence, Slot, Transfer,
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer},
};

const RUN_DURATION: Duration = Duration::from_secs(2);
const CLIENT_COUNT: usize = 4;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, executable, workload, concurrency] = &arguments[..] else {
        bail!("expected EXECUTABLE WORKLOAD CONCURRENCY")
    };
    let (workload, directory) = (Workload::load(Path::new(workload))?, tempfile::tempdir()?);
    let genesis_path = directory.path().join("genesis.bin");
    let accounts = Arc::new(Accounts::open_or_create(&workload, &genesis_path)?);
    let (path, count) = (directory.path().join("cluster"), workload.validator_count);
    let options = ClusterOptions {
        gateway_count: workload.gateway_count,
        keys: KeySource::Seed(workload.seed),
        ..ClusterOptions::new(executable, path, count, &genesis_path, accounts.get_summary())
    };
    let cluster = LocalCluster::start(options).await?;
    let connect =
        |_| Client::connect(cluster.get_network().clone(), ClientConfig::new(Route::Gateways));
    let clients: [Client; CLIENT_COUNT] = std::array::from_fn(connect);
    let next_account = Arc::new(AtomicU32::new(0));
    for is_batched in [false, true].repeat(3) {
        let (start, first_account) = (Instant::now(), next_account.load(Ordering::Relaxed));
        let tasks = clients.iter().cycle().take(concurrency.parse()?).map(|client| {
            let (client, accounts, next_account) =
                (client.clone(), accounts.clone(), next_account.clone());
            tokio::spawn(async move {
                while start.elapsed() < RUN_DURATION {
                    let account = next_account.fetch_add(1, Ordering::Relaxed);
                    run_ballot(&client, &accounts, account, is_batched).await?;
                }
                Ok(())
            })
        });
        try_join_all(tasks).await?.into_iter().collect::<Result<()>>()?;
        let count = next_account.load(Ordering::Relaxed) - first_account;
        let rate = f64::from(count) / start.elapsed().as_secs_f64();
        println!("{}: {rate:.0} agreements/s", if is_batched { "batched" } else { "single" });
    }
    Ok(())
}

async fn run_ballot(
    client: &Client,
    accounts: &Accounts,
    account: u32,
    is_batched: bool,
) -> Result<()> {
    let key = accounts.derive_signing_key(account);
    let slot = Slot { sender: accounts.get_address(account), sequence: Sequence::ZERO };
    let output =
        Output { recipient: accounts.get_address(0), amount: Amount(1), memo: Memo::default() };
    let payment = ProposedTransfer::new_payment(Transfer::new_randomized(
        slot,
        vec![output],
        Seed::default(),
    )?);
    let (ballot, terms) = (Ballot { round: 1, nonce: rand::random() }, ProposalTerms::default());
    for transfer in [None, Some(payment)] {
        let proposal = Proposal { slot, ballot, transfer, terms, openings: None };
        // A proposal that awaits all validators is not batched.
        let signed = proposal.sign(client.get_network().get_id(), &key);
        let report = client.submit_proposal(signed, !is_batched).await?;
        ensure!(report.grant.is_some() == is_batched, "the batch has refused account {account}");
    }
    Ok(())
}
