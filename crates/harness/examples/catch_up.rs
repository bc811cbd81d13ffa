//! Measures an idle network, and then catch-up without live traffic, on real processes.
//!
//! Arguments: `EXECUTABLE VALIDATORS LAGGING TRANSFERS TRANSFERS_PER_RECORD`. While the relays are
//! stopped, all validators but the first `LAGGING` are handed the transfers. The time runs from the
//! start of the lagging validators' relays until those validators have applied everything.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use quorumpay_client::ValidatorConnection;
use quorumpay_harness::{
    accounts::{Accounts, derive_key},
    cluster::{ClusterOptions, LocalCluster},
    deployment::KeySource,
    process_id::ProcessId,
    status::request_status,
    workload::Workload,
};
use quorumpay_protocol::{
    Amount, Ballot, BatchTree, EncodedRecord, Memo, Network, Output, Record, SigningKey, Slot,
    Transfer, ValidatorIndex, Vote, compute_transfer_ids,
    message::{Request, Response},
};
use rayon::prelude::*;
use tokio::time::sleep;

const SEED: u64 = 1;
const ACCOUNT_COUNT: u64 = 2_000_000;
const IDLE_DURATION: Duration = Duration::from_secs(5);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, executable, validators, lagging, transfers, record_length] = &arguments[..] else {
        bail!("expected EXECUTABLE VALIDATORS LAGGING TRANSFERS TRANSFERS_PER_RECORD");
    };
    let (validator_count, lagging_count): (usize, usize) = (validators.parse()?, lagging.parse()?);
    let record_length: u64 = record_length.parse()?;
    let record_count = transfers.parse::<u64>()? / record_length;

    let directory = tempfile::tempdir()?;
    let genesis_path = directory.path().join("genesis.bin");
    let workload = format!("name = 'a'\nseed = {SEED}\naccounts = {ACCOUNT_COUNT}\nduration_s = 1");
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
    for (name, cpu_time) in measure_cpu(&cluster, &groups, sleep(IDLE_DURATION)).await.1 {
        println!("idle {name}: {:.3} cores", cpu_time.div_duration_f64(IDLE_DURATION));
    }

    try_join_all(relays.iter().map(|id| cluster.get_process(*id).terminate())).await?;
    let connect = |index: ValidatorIndex| ValidatorConnection::connect(network, index, None);
    let connections = try_join_all(network.get_committee().iter_indexes().map(connect)).await?;
    let derive_validator_key = |index| derive_key(SEED, "validator", index);
    let keys: Vec<_> = (0..validator_count as u64).map(derive_validator_key).collect();
    let records: Vec<_> = (0..record_count)
        .into_par_iter()
        .map(|index| build_record(network, &keys, &accounts, index * record_length, record_length))
        .collect();
    let (lagging, current) = connections.split_at(lagging_count);
    try_join_all(current.iter().map(|connection| apply_records(connection, &records))).await?;

    let transfer_count = record_count * record_length;
    let groups = [
        ("lagging validators", &validators[..lagging_count]),
        ("their relays", &relays[..lagging_count]),
        ("current validators", &validators[lagging_count..]),
    ];
    let catch_up = async {
        let start_time = Instant::now();
        groups[1].1.iter().try_for_each(|id| cluster.get_process(*id).start())?;
        for connection in lagging {
            while request_status(connection).await?.applied_count < transfer_count {
                sleep(Duration::from_millis(10)).await;
            }
        }
        anyhow::Ok(start_time.elapsed().as_secs_f64())
    };
    let (seconds, cpu_times) = measure_cpu(&cluster, &groups, catch_up).await;
    for (name, cpu_time) in cpu_times {
        let total_count = transfer_count as f64 * lagging_count as f64;
        println!("{name}: {:.3} us per transfer", cpu_time.as_secs_f64() * 1e6 / total_count);
    }
    println!("catch-up: {:.0} transfers/s into each validator", transfer_count as f64 / seconds?);
    cluster.stop().await
}

/// Returns the output of `work`, and the CPU time that each group of processes used meanwhile.
async fn measure_cpu<T>(
    cluster: &LocalCluster,
    groups: &[(&'static str, &[ProcessId])],
    work: impl Future<Output = T>,
) -> (T, Vec<(&'static str, Duration)>) {
    let before = cluster.sample_usage().await;
    let output = work.await;
    let after = cluster.sample_usage().await;
    let sum_group = |members: &[ProcessId]| {
        let samples = before.iter().zip(&after).filter(|((id, _), _)| members.contains(id));
        samples.map(|((_, before), (_, after))| after.cpu_time - before.cpu_time).sum()
    };
    (output, groups.iter().map(|(name, members)| (*name, sum_group(members))).collect())
}

/// Certifies the transfers `first..first + length`, whose senders and recipients are scattered.
fn build_record(
    network: &Network,
    keys: &[SigningKey],
    accounts: &Accounts,
    first: u64,
    length: u64,
) -> EncodedRecord {
    // A multiplier that is coprime to the account count permutes the accounts.
    let get_address = |number: u64| accounts.get_address((number * 738_197 % ACCOUNT_COUNT) as u32);
    let build_transfer = |number: u64| {
        let slot = Slot { sender: get_address(number), sequence: number / ACCOUNT_COUNT };
        let (recipient, amount) =
            (get_address(number * 7 + 1), Amount(10_000 + number % 1_000_000));
        let output = Output { recipient, amount, memo: Memo::default() };
        Transfer::new(slot, [output]).expect("the amount is positive")
    };
    let transfers: Vec<_> = (first..first + length).map(build_transfer).collect();
    let tree = BatchTree::build(&compute_transfer_ids(network.get_id(), &transfers));
    let committee = network.get_committee();
    let voters = committee.iter_indexes().zip(keys).take(committee.get_quorum());
    let votes = voters.map(|(signer, key)| {
        Vote::sign(committee, signer, key, &tree.get_batch_id(), Ballot::default())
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
