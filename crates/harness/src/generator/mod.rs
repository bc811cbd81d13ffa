//! The open-loop load generator.
//!
//! Each thread has its own senders, connections and measurements, so the hot path waits for no lock.
//! Each dishonest source has separate threads, and so cannot delay the honest traffic that the run
//! measures.

mod abandoned;
mod attacker;
mod connections;
mod equivocation;
mod http;
mod job;
mod lock_check;
mod outputs;
mod recorder;
mod replay;
mod resolution;
mod retries;
mod schedule;
mod sender_states;
mod threads;
mod timer;
mod votes;
mod wallets;
mod worker;
mod zipf;

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use foldhash::HashMap;
use parking_lot::Mutex;
use quorumpay_protocol::{Network, ValidatorIndex};
pub use recorder::Progress;
pub use resolution::resolve_deferred_slots;
pub use schedule::Partition;
pub use sender_states::SenderStates;
pub use threads::SenderOwners;
use tokio::sync::watch;
pub(crate) use votes::Acceptances;

use self::{
    attacker::Attacker,
    equivocation::{AttackedSlot, Equivocator},
    replay::ReplayWindow,
    threads::choose_thread_count,
    wallets::WalletLimits,
    worker::Worker,
};
use crate::{
    accounts::Accounts,
    history::HistoryWriter,
    report::Measurements,
    workload::{DRAIN, Traffic, TrafficKind, Workload},
};

/// The least time between two rounds of arrivals: the arrivals of one round share a frame.
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// Arrivals between two flushes: up to 2.5 ms of work, after which replies get their turn.
const MAX_ARRIVALS_PER_ROUND: usize = 256;
/// The open arrivals of one thread: 300 MB, or 40 s of its arrivals. Further arrivals count as
/// unfinished without being sent.
const MAX_BACKLOG: usize = 1 << 20;

/// Everything that the threads of one run share.
pub struct Plan {
    pub workload: Workload,
    pub network: Arc<Network>,
    pub accounts: Arc<Accounts>,
    /// The senders of this process.
    pub shard: Partition,
    /// Seeds the traffic. It is equal in all shards.
    pub traffic_seed: u64,
    pub audit_seed: u64,
    pub sender_states: SenderStates,
    pub owners: SenderOwners,
    /// For each equivocation source, the number of senders that earlier runs have used.
    pub used_sender_counts: HashMap<usize, u32>,
    /// The start of the warm-up. Every time in the generator counts from it.
    pub start: Instant,
    /// Returns the validators that are Byzantine now. Equivocators send them every transfer.
    pub get_byzantine: Box<dyn Fn() -> Vec<ValidatorIndex> + Send + Sync>,
    /// True until every injected fault has ended and its targets have recovered.
    pub has_pending_faults: watch::Sender<bool>,
    /// The attacked slots that [`resolve_deferred_slots`] has yet to add to the measurements.
    pub deferred_slots: Mutex<Vec<AttackedSlot>>,
    pub history: Option<HistoryWriter>,
    pub progress: Mutex<Progress>,
}

impl Plan {
    /// Returns the time since the start, or zero before it.
    pub fn get_time(&self) -> Duration {
        self.start.elapsed()
    }

    /// Returns the time of the last arrival.
    pub fn get_arrivals_end(&self) -> Duration {
        self.workload.warmup + self.workload.duration
    }

    pub fn get_drain_end(&self) -> Duration {
        self.get_arrivals_end() + DRAIN
    }
}

fn is_equivocation(traffic: &Traffic) -> bool {
    matches!(traffic.kind, TrafficKind::Equivocation { .. })
}

/// Returns the time of a thread's next round, given that of its last and the `due_times` of its work.
fn choose_round_time(last_time: Duration, due_times: [Option<Duration>; 2]) -> Duration {
    let due_times = due_times.into_iter().flatten();
    let due_time = due_times.fold(last_time + recorder::PUBLISH_INTERVAL, Duration::min);
    due_time.max(last_time + PACING_INTERVAL)
}

/// Generates the traffic of `plan`, and blocks until every slot that it signed for is resolved or deferred.
pub fn generate_load(plan: &Arc<Plan>) -> Result<Measurements> {
    plan.network.get_committee().get_prepared_keys().enable_cache();
    let replay_window = &ReplayWindow::new(plan);
    let wallet_limits = &WalletLimits::new(plan)?;
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for index in 0..plan.owners.get_worker_count() {
            threads.push(spawn_thread(scope, "load", async move || {
                Worker::new(plan, index, replay_window, wallet_limits)?.run().await
            })?);
        }
        let sources = plan.workload.traffic.iter().enumerate();
        for (source, traffic) in sources.filter(|(_, traffic)| !traffic.kind.is_honest()) {
            let thread_count = choose_thread_count([traffic], plan.shard);
            for index in 0..thread_count {
                let partition = plan.shard.split(index, thread_count);
                threads.push(spawn_thread(scope, "attack", async move || {
                    match is_equivocation(traffic) {
                        true => Equivocator::new(plan, source, partition)?.run().await,
                        false => Attacker::new(plan, source, partition, replay_window)?.run().await,
                    }
                })?);
            }
        }
        let mut total = Measurements::new(&plan.workload, plan.audit_seed);
        for thread in threads {
            total.merge(thread.join().map_err(|_| anyhow!("a generator thread panicked"))??);
        }
        Ok(total)
    })
}

/// Runs `run` on a single-threaded runtime, so that its connections need no cross-thread wake-up.
fn spawn_thread<'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
    name: &str,
    run: impl AsyncFnOnce() -> Result<Measurements> + Send + 'scope,
) -> std::io::Result<thread::ScopedJoinHandle<'scope, Result<Measurements>>> {
    thread::Builder::new().name(name.into()).spawn_scoped(scope, || {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(run())
    })
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    /// Returns the plan of one second of the source `traffic`.
    pub fn create_plan(traffic: &str) -> Plan {
        let workload = Workload::from_toml(&format!(
            "name = 'test'\nseed = 1\nvalidators = 4\naccounts = 100\nduration_s = 1\n\
             traffic = [{traffic}]"
        ))
        .unwrap();
        let directory = tempfile::tempdir().unwrap();
        let accounts = Accounts::open_or_create(&workload, &directory.path().join("genesis"));
        let (accounts, shard) = (Arc::new(accounts.unwrap()), Partition::ALL);
        // No validator listens at its endpoints.
        let network = TestNetwork::new(4, &[10]).network;
        Plan {
            sender_states: SenderStates::new(&workload, accounts.clone(), shard, None),
            owners: SenderOwners::assign(&workload, &network, &accounts, shard),
            workload,
            network,
            accounts,
            shard,
            traffic_seed: 1,
            audit_seed: 1,
            used_sender_counts: Default::default(),
            start: Instant::now(),
            get_byzantine: Box::new(Vec::new),
            has_pending_faults: Default::default(),
            history: None,
            deferred_slots: Default::default(),
            progress: Default::default(),
        }
    }
}
