//! Measures an idle network, and then catch-up without live traffic, on real processes.
//!
//! Arguments: `EXECUTABLE VALIDATORS LAGGING TRANSFERS TRANSFERS_PER_RECORD ACCOUNTS GENESIS_ACCOUNTS`.
//! While the relays are stopped, all validators but the first `LAGGING` are handed the transfers. The
//! time runs from the start of the lagging validators' relays until those validators have applied
//! everything. Before that, every validator applies the transfers that fund the accounts outside the
//! genesis.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use quorumpay_client::ValidatorConnection;
use quorumpay_harness::{
    accounts::{Accounts, derive_key, derive_secret},
    cluster::{ClusterOptions, LocalCluster},
    deployment::KeySource,
    process_id::ProcessId,
    workload::Workload,
};
use quorumpay_monitor::status::request_status;
use quorumpay_protocol::{
    Address, Amount, BatchTree, EncodedRecord, Memo, Network, Output, Record, Sequence, SigningKey,
    Slot, Transfer, ValidatorIndex, Vote, VoteBody, compute_transfer_ids,
    message::{Request, Response},
};
use rayon::prelude::*;
use tokio::time::sleep;

const SEED: u64 = 1;
/// What an account outside the genesis starts with: enough for 100 transfers.
const INITIAL_FUNDS: Amount = Amount(2_000_000);
const FUNDING_RECORD_LENGTH: u64 = 4096;
const IDLE_DURATION: Duration = Duration::from_secs(5);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let usage = "expected EXECUTABLE VALIDATORS LAGGING TRANSFERS TRANSFERS_PER_RECORD ACCOUNTS \
                 GENESIS_ACCOUNTS";
    let [_, executable, numbers @ ..] = &arguments[..] else { bail!(usage) };
    let numbers: Vec<u64> = numbers.iter().map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [validators, lagging, transfer_count, record_length, account_count, genesis_count] =
        numbers[..]
    else {
        bail!(usage);
    };
    let (validator_count, lagging_count) = (validators as usize, lagging as usize);

    let directory = tempfile::tempdir()?;
    let genesis_path = directory.path().join("genesis.bin");
    let workload = format!("name = 'a'\nseed = {SEED}\naccounts = {genesis_count}\nduration_s = 1");
    let accounts = Accounts::open_or_create(&Workload::from_toml(&workload)?, &genesis_path)?;
    let (path, summary) = (directory.path().join("cluster"), accounts.get_summary());
    let options = ClusterOptions::new(executable, path, validator_count, genesis_path, summary);
    let cluster =
        LocalCluster::start(ClusterOptions { keys: KeySource::Seed(SEED), ..options }).await?;
    let network = cluster.get_network();
    let validators: Vec<_> = (0..validator_count).map(ProcessId::validator).collect();
    let relays: Vec<_> = (0..validator_count).map(ProcessId::relay).collect();

    sleep(Duration::from_secs(2)).await;
    let groups = [("validators", &validators[..]), ("relays", &relays[..])];
    for (name, cpu_time, _) in measure_usage(&cluster, &groups, sleep(IDLE_DURATION)).await.1 {
        println!("idle {name}: {:.3} cores", cpu_time.div_duration_f64(IDLE_DURATION));
    }

    try_join_all(relays.iter().map(|id| cluster.get_process(*id).terminate())).await?;
    let connect = |index: ValidatorIndex| ValidatorConnection::connect(network, index, None);
    let connections = try_join_all(network.get_committee().iter_indexes().map(connect)).await?;
    let derive_validator_key = |index| derive_key(SEED, "validator", index);
    let keys: Vec<_> = (0..validator_count as u64).map(derive_validator_key).collect();
    let traffic = Traffic { accounts, account_count, genesis_count };
    let funding_count = account_count - genesis_count;
    let funding = build_records(network, &keys, funding_count, FUNDING_RECORD_LENGTH, |number| {
        traffic.build_funding(number)
    });
    try_join_all(connections.iter().map(|connection| apply_records(connection, &funding))).await?;
    let records = build_records(network, &keys, transfer_count, record_length, |number| {
        traffic.build_payment(number)
    });
    let (lagging, current) = connections.split_at(lagging_count);
    try_join_all(current.iter().map(|connection| apply_records(connection, &records))).await?;

    let groups = [
        ("lagging validators", &validators[..lagging_count]),
        ("their relays", &relays[..lagging_count]),
        ("current validators", &validators[lagging_count..]),
    ];
    let catch_up = async {
        let start_time = Instant::now();
        groups[1].1.iter().try_for_each(|id| cluster.get_process(*id).start())?;
        for connection in lagging {
            while request_status(connection).await?.applied_count < funding_count + transfer_count {
                sleep(Duration::from_millis(10)).await;
            }
        }
        anyhow::Ok(start_time.elapsed().as_secs_f64())
    };
    let (seconds, usages) = measure_usage(&cluster, &groups, catch_up).await;
    for (name, cpu_time, byte_count) in usages {
        let total_count = transfer_count as f64 * lagging_count as f64;
        let micros = cpu_time.as_secs_f64() * 1e6 / total_count;
        println!(
            "{name}: {micros:.3} us, {:.1} bytes per transfer",
            byte_count as f64 / total_count
        );
    }
    println!("catch-up: {:.0} transfers/s into each validator", transfer_count as f64 / seconds?);
    cluster.stop().await
}

/// Returns the output of `work`, and the CPU time and network bytes of each group meanwhile.
async fn measure_usage<T>(
    cluster: &LocalCluster,
    groups: &[(&'static str, &[ProcessId])],
    work: impl Future<Output = T>,
) -> (T, Vec<(&'static str, Duration, u64)>) {
    let before = cluster.sample_usage().await;
    let output = work.await;
    let after = cluster.sample_usage().await;
    let sum_group = |(name, members): &(&'static str, &[ProcessId])| {
        let samples = before.iter().zip(&after).filter(|((id, _), _)| members.contains(id));
        let (cpu_times, byte_counts): (Vec<_>, Vec<_>) = samples
            .map(|((_, before), (_, after))| {
                (after.cpu_time - before.cpu_time, after.network_bytes - before.network_bytes)
            })
            .unzip();
        (*name, cpu_times.iter().sum(), byte_counts.iter().sum())
    };
    (output, groups.iter().map(sum_group).collect())
}

struct Traffic {
    accounts: Accounts,
    account_count: u64,
    genesis_count: u64,
}

impl Traffic {
    /// Records have no sender signatures, so an account outside the genesis needs no key.
    fn get_address(&self, account: u64) -> Address {
        match account < self.genesis_count {
            true => self.accounts.get_address(account as u32),
            false => Address(derive_secret(SEED, "address", account)),
        }
    }

    fn build_transfer(
        &self,
        sender: u64,
        sequence: u64,
        recipient: u64,
        amount: Amount,
    ) -> Transfer {
        let slot = Slot { sender: self.get_address(sender), sequence: Sequence(sequence) };
        let output =
            Output { recipient: self.get_address(recipient), amount, memo: Memo::default() };
        Transfer::new(slot, [output]).expect("the amount is positive")
    }

    /// The genesis accounts take turns at funding the others.
    fn build_funding(&self, number: u64) -> Transfer {
        let (sender, sequence) = (number % self.genesis_count, number / self.genesis_count);
        self.build_transfer(sender, sequence, self.genesis_count + number, INITIAL_FUNDS)
    }

    /// Senders and recipients are scattered: a prime multiplier permutes the accounts.
    fn build_payment(&self, number: u64) -> Transfer {
        let scatter = |number: u64| number * 738_197 % self.account_count;
        let (sender, recipient) = (scatter(number), scatter(number * 7 + 1));
        let funding_count = match sender < self.genesis_count {
            true => (self.account_count - 1 - sender) / self.genesis_count,
            false => 0,
        };
        let sequence = funding_count + number / self.account_count;
        self.build_transfer(sender, sequence, recipient, Amount(10_000 + number % 10_000))
    }
}

/// Certifies `build_transfer` of `0..transfer_count`, in records of `record_length`.
fn build_records(
    network: &Network,
    keys: &[SigningKey],
    transfer_count: u64,
    record_length: u64,
    build_transfer: impl Fn(u64) -> Transfer + Sync,
) -> Vec<EncodedRecord> {
    let build_record = |index: u64| {
        let numbers = index * record_length..transfer_count.min((index + 1) * record_length);
        certify_transfers(network, keys, numbers.map(&build_transfer).collect())
    };
    (0..transfer_count.div_ceil(record_length)).into_par_iter().map(build_record).collect()
}

fn certify_transfers(
    network: &Network,
    keys: &[SigningKey],
    transfers: Vec<Transfer>,
) -> EncodedRecord {
    let tree = BatchTree::build(&compute_transfer_ids(network.get_id(), &transfers));
    let committee = network.get_committee();
    let voters = committee.iter_indexes().zip(keys).take(committee.get_quorum());
    let votes = voters.map(|(signer, key)| {
        Vote::sign(committee, signer, key, &tree.get_batch_id(), VoteBody::default())
    });
    let (leaf_count, indexes) = (tree.get_leaf_count(), (0..transfers.len()).collect());
    Record { leaf_count, indexes, cover: Vec::new(), votes: votes.collect(), transfers }.encode()
}

async fn apply_records(connection: &ValidatorConnection, records: &[EncodedRecord]) -> Result<()> {
    let chunk_length = records.first().map_or(1, |record| 1 + (512 << 10) / record.0.len());
    let requests = records.chunks(chunk_length).map(|chunk| Request::Apply(chunk.to_vec()));
    let responses = stream::iter(requests).map(|request| connection.send_request(request));
    let mut responses = responses.buffered(4);
    while let Some(response) = responses.try_next().await? {
        let is_applied = matches!(&response, Response::Applied(results)
            if results.iter().all(|result| result.get_applied_id().is_some()));
        ensure!(is_applied, "a validator did not apply the records: {response:?}");
    }
    Ok(())
}
