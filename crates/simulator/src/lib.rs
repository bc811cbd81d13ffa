//! Deterministic simulation of a whole network: the real validator, storage, quorum driver, relay and
//! wallet code, on a simulated network, disk and clock.
//!
//! A seed determines the committee, the traffic, the faults and every delay. A run has a fault
//! period and then a recovery period, in which only the Byzantine validators still misbehave. Safety
//! is checked throughout, and the run ends when the honest validators have converged.
//!
//! | module | job |
//! | --- | --- |
//! | `simulation`, `environment` | the event loop, and the time, randomness and event queue |
//! | `network` | connections with delay, loss, duplication, reordering and partitions |
//! | `nodes` | the hosts of the real state machines |
//! | `scenario`, `traffic`, `faults` | what a seed draws |
//! | `adversary` | Byzantine validators, and scripted attacks by senders and gateways |
//! | `checker` | the invariants, computed without the ledger or the certificate rules |
//! | [`overload`] | a second simulation, of routing and admission with costs |

mod adversary;
mod checker;
mod coverage;
mod environment;
mod faults;
mod network;
mod nodes;
pub mod overload;
mod scenario;
mod simulation;
mod traffic;

use std::{
    any::Any,
    ops::Range,
    panic::catch_unwind,
    sync::atomic::{AtomicU64, Ordering},
};

pub use checker::{Invariant, Violation};
pub use coverage::{Counter, Coverage};
use nodes::Damage;
use simulation::Simulation;

/// The result of one or more seeds that passed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// A hash of the time of every event and the bytes of every delivered frame. For several seeds
    /// it is the wrapping sum of their hashes, so it does not depend on the order of completion.
    pub trace_hash: u64,
    pub coverage: Coverage,
}

impl Report {
    fn merge(&mut self, other: &Self) {
        self.trace_hash = self.trace_hash.wrapping_add(other.trace_hash);
        self.coverage.merge(&other.coverage);
    }
}

/// A seed that violated an invariant.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "seed {seed} failed: {violation}\nreplay: quorumpay-simulator --first-seed {seed} --seed-count 1 --trace"
)]
pub struct Failure {
    pub seed: u64,
    pub violation: Violation,
}

/// Runs one seed: a directed attack both with and without the loss of the watermark.
/// A panic in the simulated code is a failure.
pub fn run_seed(seed: u64) -> Result<Report, Failure> {
    let run_variants = || {
        let simulation = Simulation::new(seed, Damage::WipeData);
        let is_directed = simulation.is_directed();
        let mut report = simulation.run()?;
        if is_directed {
            report.merge(&Simulation::new(seed, Damage::WipeAll).run()?);
        }
        Ok(report)
    };
    catch_unwind(run_variants)
        .unwrap_or_else(|payload| Err(describe_panic(&*payload)))
        .map_err(|violation| Failure { seed, violation })
}

fn describe_panic(payload: &(dyn Any + Send)) -> Violation {
    let formatted = payload.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or_else(|| payload.downcast_ref::<&str>().copied());
    Violation { invariant: Invariant::NoPanic, detail: message.unwrap_or_default().into() }
}

/// Runs `seeds` on the current rayon pool. Returns their merged report, or the failure of the lowest
/// seed that fails.
pub fn run_seeds(seeds: Range<u64>) -> Result<Report, Failure> {
    // Seeds start in ascending order, so every seed below a failing one still runs to its end.
    let next_seed = AtomicU64::new(seeds.start);
    let take_seed = |seed| (seed < seeds.end).then(|| seed + 1);
    let results = rayon::broadcast(|_| {
        let mut thread_total = Report::default();
        while let Ok(seed) = next_seed.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_seed)
        {
            let report =
                run_seed(seed).inspect_err(|_| next_seed.store(seeds.end, Ordering::Relaxed))?;
            thread_total.merge(&report);
        }
        Ok::<_, Failure>(thread_total)
    });
    if let Some(failure) = results.iter().filter_map(|r| r.as_ref().err()).min_by_key(|f| f.seed) {
        return Err(failure.clone());
    }
    let mut total = Report::default();
    results.iter().flatten().for_each(|report| total.merge(report));
    Ok(total)
}
