//! What generator threads measure. Measurements add up, so threads and shards merge alike.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_monitor::expectation::LedgerSummary;
use serde::{Deserialize, Serialize};

use super::{Latency, Quantiles};
use crate::workload::Workload;

/// Violations that are kept as text. One defect in the product can cause millions.
const MAX_VIOLATIONS: usize = 20;
/// The significant bits of a latency in the histogram of one second: an error of at most 1.6%, and
/// 1.2 MB for a shard's result with 15 minutes of four busy sources.
const SECOND_LATENCY_BITS: u32 = 7;
pub const LATENCY_LIMITS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// In the order of the workload's traffic.
    pub sources: Vec<SourceMeasurements>,
    /// Transfers by the measured second in which their certificate arrived.
    pub transfer_counts: Vec<u64>,
    /// The outputs of those transfers.
    pub output_count: u64,
    /// The CPU time of the generator's threads during the measured time.
    pub generator_cpu: Duration,
    /// From an honest arrival's time until the generator handled it. It is part of every latency.
    pub pacing_delay: Latency,
    /// The same for dishonest sources.
    pub attack_pacing_delay: Latency,
    pub connections: ConnectionCounts,
    pub equivocation: EquivocationCounts,
    pub lock_check: LockCheckCounts,
    /// The effect of every certified transfer, outside the measured time too.
    pub ledger: LedgerSummary,
    pub violations: Vec<String>,
    pub warnings: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceMeasurements {
    pub name: String,
    pub is_honest: bool,
    pub is_payment: bool,
    /// The arrivals that completed within each of [`LATENCY_LIMITS`].
    pub timely_counts: [u64; 2],
    pub latency: Latency,
    pub spendable: Latency,
    /// From sending a first attempt until the reply that shed it.
    pub overload_refusal: Latency,
    /// What the wallets of the measured arrivals have sent.
    pub requests: RequestCounts,
    /// By scheduled arrival time.
    pub seconds: Vec<SecondMeasurements>,
}

/// One step of a wallet. Each is answered by a quorum of validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Preflight,
    QueryState,
    /// The first phase of an agreement.
    Promise,
    /// Its second phase.
    Accept,
    Submit,
    /// A revocation, a cancellation or a confirmation.
    SubmitExpiry,
    Deliver,
    FetchCertificates,
    ReadSigned,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts(pub BTreeMap<RequestKind, u64>);

impl RequestCounts {
    pub fn add_count(&mut self, kind: RequestKind, count: u64) {
        *self.0.entry(kind).or_default() += count;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(kind, count)| self.add_count(*kind, *count));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SecondMeasurements {
    pub completed: u64,
    /// The payments whose certificate is that of a confirmation, which follows their expiry time.
    pub confirmed: u64,
    pub refused: u64,
    pub expired: u64,
    /// Those of `expired` that were signed, and have the certificate of a cancellation.
    pub cancelled: u64,
    pub unfinished: u64,
    /// Those of `unfinished` whose last reply was `overloaded`.
    pub shed: u64,
    /// The arrivals that completed in this second, whenever they were scheduled.
    pub goodput: u64,
    latency: Latency<2>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EquivocationCounts {
    pub slots: u64,
    /// Slots with a vote request that a validator shed, and that the attacker then resent.
    pub shed: u64,
    /// Slots at which at least a quorum of validators accepted one of the transfers.
    pub locked_at_quorum: u64,
    pub certified_once: u64,
    pub certified_twice: u64,
}

/// The stream and direct clients of honest sources.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionCounts {
    pub clients: u64,
    /// The sum of each thread's lowest number of connected clients in the measured time.
    pub min_open: u64,
}

/// Offers of a conflicting transfer to a validator that had accepted another for the slot. The
/// other counts add up to `offered`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockCheckCounts {
    pub offered: u64,
    pub refused_as_conflict: u64,
    /// Mostly for a slot that is applied, which shows nothing about the lock.
    pub refused_otherwise: u64,
    /// In the incarnation of the first vote: a violation.
    pub accepted: u64,
    /// In a later incarnation, which supersedes the first vote.
    pub accepted_after_recovery: u64,
    pub unanswered: u64,
}

impl LockCheckCounts {
    pub fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.refused_as_conflict += other.refused_as_conflict;
        self.refused_otherwise += other.refused_otherwise;
        self.accepted += other.accepted;
        self.accepted_after_recovery += other.accepted_after_recovery;
        self.unanswered += other.unanswered;
    }
}

impl Measurements {
    pub fn new(workload: &Workload, audit_seed: u64) -> Self {
        let second_count = workload.duration.as_secs_f64().ceil() as usize;
        let sources = workload.traffic.iter().map(|traffic| SourceMeasurements {
            name: traffic.name.clone(),
            is_honest: traffic.kind.is_honest(),
            is_payment: traffic.kind.is_payment(),
            seconds: vec![SecondMeasurements::default(); second_count],
            ..SourceMeasurements::default()
        });
        Self {
            sources: sources.collect(),
            transfer_counts: vec![0; second_count],
            output_count: 0,
            generator_cpu: Duration::ZERO,
            pacing_delay: Latency::default(),
            attack_pacing_delay: Latency::default(),
            connections: ConnectionCounts::default(),
            equivocation: EquivocationCounts::default(),
            lock_check: LockCheckCounts::default(),
            ledger: LedgerSummary::new(audit_seed),
            violations: Vec::new(),
            warnings: BTreeSet::new(),
        }
    }

    pub fn add_violation(&mut self, violation: String) {
        if self.violations.len() < MAX_VIOLATIONS {
            self.violations.push(violation);
        }
    }

    /// Adds `other`, which is of the same run.
    pub fn merge(&mut self, other: Self) {
        for (source, other) in self.sources.iter_mut().zip(&other.sources) {
            source.merge(other);
        }
        for (count, other) in self.transfer_counts.iter_mut().zip(other.transfer_counts) {
            *count += other;
        }
        self.output_count += other.output_count;
        self.generator_cpu += other.generator_cpu;
        self.pacing_delay.merge(&other.pacing_delay);
        self.attack_pacing_delay.merge(&other.attack_pacing_delay);
        self.connections.clients += other.connections.clients;
        self.connections.min_open += other.connections.min_open;
        self.equivocation.slots += other.equivocation.slots;
        self.equivocation.shed += other.equivocation.shed;
        self.equivocation.locked_at_quorum += other.equivocation.locked_at_quorum;
        self.equivocation.certified_once += other.equivocation.certified_once;
        self.equivocation.certified_twice += other.equivocation.certified_twice;
        self.lock_check.merge(&other.lock_check);
        self.ledger.add_change(&other.ledger);
        other.violations.into_iter().for_each(|violation| self.add_violation(violation));
        self.warnings.extend(other.warnings);
    }
}

impl SourceMeasurements {
    pub fn merge(&mut self, other: &Self) {
        self.latency.merge(&other.latency);
        self.spendable.merge(&other.spendable);
        self.overload_refusal.merge(&other.overload_refusal);
        self.requests.merge(&other.requests);
        self.timely_counts.iter_mut().zip(other.timely_counts).for_each(|(sum, term)| *sum += term);
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(sum, term)| sum.merge(term));
    }
}

impl SecondMeasurements {
    /// Records `latency`, moved to the middle of a bucket of `SECOND_LATENCY_BITS`.
    pub fn record_latency(&mut self, latency: Duration) {
        let micros = latency.as_micros() as u64;
        let shift = (u64::BITS - micros.leading_zeros()).saturating_sub(SECOND_LATENCY_BITS);
        self.latency.record(Duration::from_micros((micros >> shift << shift) | (1 << shift >> 1)));
    }

    pub fn get_quantiles(&self) -> Option<Quantiles> {
        self.latency.get_quantiles()
    }

    pub fn merge(&mut self, other: &Self) {
        self.completed += other.completed;
        self.refused += other.refused;
        self.expired += other.expired;
        self.cancelled += other.cancelled;
        self.confirmed += other.confirmed;
        self.unfinished += other.unfinished;
        self.shed += other.shed;
        self.goodput += other.goodput;
        self.latency.merge(&other.latency);
    }

    pub fn sum(seconds: &[Self]) -> Self {
        let mut sum = Self::default();
        seconds.iter().for_each(|second| sum.merge(second));
        sum
    }

    pub fn get_offered_count(&self) -> u64 {
        self.completed + self.refused + self.expired + self.unfinished
    }
}
