//! The state of a network before a run, so that runs can follow each other on one network.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use quorumpay_client::{Client, ClientConfig, DelegateCredential, Route, ValidatorConnection};
use quorumpay_monitor::{
    audit::fetch_summary,
    expectation::LedgerSummary,
    status::{fetch_network_status, is_voting, query_validator},
};
use quorumpay_protocol::{
    AccountState, Address, Network, Sequence, Slot, ValidatorIndex,
    access::SlotProof,
    limits::MAX_LIST_LENGTH,
    message::{ReadRequest, Request, Response},
};
use quorumpay_service::Clock;
use tokio::time::{Instant, sleep};

use crate::{
    accounts::Accounts,
    deployment::derive_credential,
    generator::Partition,
    workload::{TrafficKind, Workload},
};

const REST_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Read requests in flight: 4 MB of addresses.
const CONCURRENT_READS: usize = 32;
/// Consecutive senders that must all be unused. A few are, wherever an attack was shed.
const UNUSED_RUN_LENGTH: u32 = 32;

pub struct Baseline {
    pub applied_count: u64,
    /// Only the first shard fetches it, because it costs every validator a pass over its accounts.
    pub ledger: Option<LedgerSummary>,
    /// `(balance, next_sequence)` by position in the shard, unless they are those of the genesis.
    pub senders: Option<Vec<(u64, u64)>>,
    /// For each equivocation source, the number of senders that earlier runs have used.
    pub used_sender_counts: HashMap<usize, u32>,
}

impl Baseline {
    pub async fn fetch_from_network(
        workload: &Workload,
        network: &Arc<Network>,
        accounts: &Accounts,
        shard: Partition,
        audit_seed: u64,
    ) -> Result<Self> {
        let (applied_count, current) = wait_until_at_rest(network).await?;
        let ledger = match (shard.index, applied_count) {
            (0, 0) => Some(accounts.summarize_genesis_ledger(audit_seed)),
            (0, _) => {
                let credential = derive_credential(network, workload.seed)?;
                Some(fetch_ledger(network, &credential, &current, audit_seed).await?)
            }
            _ => None,
        };
        let (mut senders, mut used_sender_counts) = (None, HashMap::default());
        if applied_count > 0 {
            senders = Some(fetch_senders(workload, network, accounts, shard, &current).await?);
        }
        for (index, traffic) in workload.traffic.iter().enumerate() {
            if let TrafficKind::Equivocation { .. } = traffic.kind {
                let count =
                    count_used_senders(network, accounts, traffic.senders.get_range()).await?;
                used_sender_counts.insert(index, count);
            }
        }
        Ok(Self { applied_count, ledger, senders, used_sender_counts })
    }
}

/// Waits until a quorum of voting validators has applied one number of transfers, and returns both.
async fn wait_until_at_rest(network: &Network) -> Result<(u64, Vec<ValidatorIndex>)> {
    let deadline = Instant::now() + REST_TIMEOUT;
    loop {
        let status = fetch_network_status(network).await;
        let current = status.validators.iter().filter(|validator| {
            validator
                .status
                .is_some_and(|own| is_voting(&own) && own.applied_count == status.applied_count)
        });
        let current = Vec::from_iter(current.map(|validator| validator.index));
        if current.len() >= status.quorum {
            return Ok((status.applied_count, current));
        }
        ensure!(
            Instant::now() < deadline,
            "the network is not at rest after {REST_TIMEOUT:?}: {} validators vote, {} of them have \
             applied the same transfers, and a quorum is {}",
            status.voting_count,
            current.len(),
            status.quorum
        );
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the state that more than f of `validators` report.
async fn fetch_ledger(
    network: &Network,
    credential: &DelegateCredential,
    validators: &[ValidatorIndex],
    seed: u64,
) -> Result<LedgerSummary> {
    let summaries =
        join_all(validators.iter().map(|each| fetch_summary(network, credential, *each, seed)))
            .await;
    let summaries = Vec::from_iter(summaries.into_iter().flatten());
    let count_equal = |summary| summaries.iter().filter(|other| *other == summary).count();
    let agreed =
        summaries.iter().find(|each| count_equal(*each) > network.get_committee().get_max_faulty());
    agreed.cloned().context("the validators do not agree on the state before the run")
}

/// Returns `(balance, next_sequence)` of each account of `shard`, by position.
async fn fetch_senders(
    workload: &Workload,
    network: &Network,
    accounts: &Accounts,
    shard: Partition,
    validators: &[ValidatorIndex],
) -> Result<Vec<(u64, u64)>> {
    let connections =
        validators.iter().map(|each| ValidatorConnection::connect(network, *each, None));
    let connections = Vec::from_iter(join_all(connections).await.into_iter().flatten());
    let indexes =
        Vec::from_iter((shard.index..workload.account_count).step_by(shard.count as usize));
    let reads =
        indexes.chunks(MAX_LIST_LENGTH).zip(shard.index as usize..).map(|(chunk, number)| {
            let addresses = chunk.iter().map(|index| accounts.get_address(*index));
            read_accounts(&connections, number, addresses.collect())
        });
    let mut reads = stream::iter(reads).buffered(CONCURRENT_READS);
    let mut senders = Vec::with_capacity(indexes.len());
    while let Some(states) = reads.try_next().await? {
        senders.extend(states.iter().map(|state| (state.balance.0, state.next_sequence.0)));
    }
    Ok(senders)
}

/// Asks validators in turn, from number `first`, until two agree. A quorum read would move 14 times
/// the bytes, and a lie that two validators share can only make the run fail.
async fn read_accounts(
    connections: &[ValidatorConnection],
    first: usize,
    addresses: Vec<Address>,
) -> Result<Vec<AccountState>> {
    let mut replies = Vec::new();
    for connection in connections.iter().cycle().skip(first).take(connections.len()) {
        let request = ReadRequest { nonce: rand::random(), addresses: addresses.clone() };
        if let Ok(Response::Read(reply)) = query_validator(connection, Request::Read(request)).await
            && reply.body.accounts.len() == addresses.len()
        {
            if replies.contains(&reply.body.accounts) {
                return Ok(reply.body.accounts);
            }
            replies.push(reply.body.accounts);
        }
    }
    bail!("no two validators agree on the senders' state before the run")
}

/// Returns how many of `senders` earlier runs have attacked. Runs use them in ascending order.
async fn count_used_senders(
    network: &Arc<Network>,
    accounts: &Accounts,
    senders: Range<u32>,
) -> Result<u32> {
    let client = Client::connect(network.clone(), ClientConfig::new(Route::Direct));
    let is_used = async |account| {
        let slot = Slot { sender: accounts.get_address(account), sequence: Sequence::ZERO };
        let key = accounts.derive_signing_key(account);
        let proof = SlotProof::sign(network.get_id(), &key, slot.sequence, Clock::new().now());
        let report = client.query_slot(slot, proof).await?;
        let is_applied =
            usize::from(report.applied_count) > network.get_committee().get_max_faulty();
        anyhow::Ok(is_applied || !report.transfers.is_empty())
    };
    // The first unused sender is in `low..=high`. The first probe settles a fresh network.
    let (mut low, mut high, mut probe) = (senders.start, senders.end, senders.start);
    while low < high {
        let run = probe..senders.end.min(probe.saturating_add(UNUSED_RUN_LENGTH));
        match futures::future::try_join_all(run.map(is_used)).await?.contains(&true) {
            true => low = probe + 1,
            false => high = probe,
        }
        probe = low.midpoint(high);
    }
    Ok(low - senders.start)
}
