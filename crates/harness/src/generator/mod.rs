//! The open-loop load generator.
//!
//! Each thread owns a [`Partition`] of the senders, its own connections and its own measurements,
//! so the hot path takes no lock. Equivocating senders have separate threads: verifying their
//! votes must not delay the honest traffic that the run measures.

mod abandoned;
mod connections;
mod equivocation;
mod http;
mod job;
mod lock_check;
mod outputs;
mod recorder;
mod resolution;
mod schedule;
mod sender_states;
mod timer;
mod votes;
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
pub use schedule::Partition;
pub use sender_states::SenderStates;
pub(crate) use votes::Acceptances;

use self::{equivocation::Equivocator, worker::Worker};
use crate::{
    accounts::Accounts,
    history::HistoryWriter,
    report::Measurements,
    workload::{DRAIN, Interface, Traffic, TrafficKind, Workload},
};

/// Honest arrivals per second of one thread. At 14 us each they take a third of a core. Each thread
/// also wakes up every millisecond, so halving this costs half a core at the peak.
const RATE_PER_WORKER: f64 = 25_000.0;
/// Equivocations per second of one thread, each with a frame and a vote for every validator.
const RATE_PER_EQUIVOCATOR: f64 = 1_250.0;
/// A balance read costs about this fraction of a transfer, because it is not signed.
const READ_COST: f64 = 0.1;
/// An HTTP request, with its own TLS record, JSON and Merkle path, costs about this many transfers.
const HTTP_COST: f64 = 8.0;
/// A replay's certificate is often of a batch whose votes the connection has to verify again.
const REPLAY_COST: f64 = 3.0;
/// A direct payment takes two requests to each validator.
const DIRECT_COST: f64 = 100.0;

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
    /// For each equivocation source, the number of senders that earlier runs have used.
    pub used_sender_counts: HashMap<usize, u32>,
    /// The start of the warm-up. Every time in the generator counts from it.
    pub start: Instant,
    /// Returns the validators that are Byzantine now. Equivocators send them every transfer.
    pub get_byzantine: Box<dyn Fn() -> Vec<ValidatorIndex> + Send + Sync>,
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

    /// Returns this shard's peak arrivals per second, with each source weighted by `get_weight`.
    fn get_peak_load(&self, get_weight: impl Fn(&Traffic) -> f64) -> f64 {
        let loads =
            self.workload.traffic.iter().map(|each| each.rate.get_peak() * get_weight(each));
        loads.sum::<f64>() / f64::from(self.shard.count)
    }

    /// Returns the number of workers and of equivocators.
    fn choose_thread_counts(&self) -> (u32, u32) {
        let core_count = thread::available_parallelism().map_or(1, usize::from) as u32;
        let honest_load = self.get_peak_load(|traffic| match traffic.kind {
            TrafficKind::Equivocation { .. } => 0.0,
            _ if traffic.interface == Interface::Http => HTTP_COST,
            _ if traffic.interface == Interface::Direct => DIRECT_COST,
            TrafficKind::Abandoned { .. } => DIRECT_COST,
            TrafficKind::Replay => REPLAY_COST,
            TrafficKind::BalanceRead => READ_COST,
            _ => 1.0,
        });
        let equivocation_load = self.get_peak_load(|traffic| is_equivocation(traffic).into());
        // Half a thread of headroom keeps a small pool within its share of a saturated machine.
        let mut worker_count = (honest_load / RATE_PER_WORKER + 0.5).ceil() as u32;
        let gateway_count = self.network.get_file().gateways.len() as u32;
        if worker_count > gateway_count {
            // Then one connection for each worker loads the gateways evenly.
            worker_count = worker_count.next_multiple_of(gateway_count.max(1));
        }
        let equivocator_count = (equivocation_load / RATE_PER_EQUIVOCATOR).ceil() as u32;
        (worker_count.clamp(1, core_count), equivocator_count.min(core_count))
    }
}

fn is_equivocation(traffic: &Traffic) -> bool {
    matches!(traffic.kind, TrafficKind::Equivocation { .. })
}

/// Generates the traffic of `plan`, and blocks until every slot that it signed for is resolved.
pub fn generate_load(plan: &Plan) -> Result<Measurements> {
    let (worker_count, equivocator_count) = plan.choose_thread_counts();
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for index in 0..worker_count {
            let partition = plan.shard.split(index, worker_count);
            threads.push(spawn_thread(scope, "load", async move || {
                Worker::new(plan, partition)?.run().await
            })?);
        }
        for index in 0..equivocator_count {
            let partition = plan.shard.split(index, equivocator_count);
            threads.push(spawn_thread(scope, "equivocation", async move || {
                Equivocator::new(plan, partition)?.run().await
            })?);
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
