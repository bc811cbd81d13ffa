//! The gateway's Prometheus metrics.

use std::time::Duration;

use bytes::Bytes;
use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use quorumpay_client::{
    Completion, Failure, Outcome, Reply,
    driver::{Driver, DriverOutput},
};
use quorumpay_protocol::{Committee, ValidatorIndex, codec, message::Release};
use tokio::sync::watch;

use crate::{
    machine::{OpenOperation, PaymentDelays},
    voter_monitor::VoterMonitor,
};

/// Bounds the series that a lying validator can create.
const MAX_RELEASES_PER_VALIDATOR: usize = 8;
/// How often the statistics of the validators are computed.
const VOTER_STATISTICS_INTERVAL: Duration = Duration::from_secs(1);
/// One latency sample for this many replies: a sample costs as much as the rest of a reply.
const LATENCY_SAMPLE_INTERVAL: usize = 16;
/// The values of the `result` label, indexed by [`classify_reply`].
const RESULT_LABELS: [&str; 8] =
    ["final", "superseded", "invalid", "refused", "pending", "overloaded", "answered", "failed"];

/// Returns the index of the reply's `result` label.
fn classify_reply(reply: &Reply) -> usize {
    match reply {
        Reply::Outcome(Outcome::Final(_)) => 0,
        Reply::Outcome(Outcome::Superseded(_)) => 1,
        Reply::Outcome(Outcome::Invalid) | Reply::Failed(Failure::InvalidCertificate) => 2,
        Reply::Outcome(Outcome::Refused(_)) => 3,
        Reply::Outcome(Outcome::Pending(_)) => 4,
        Reply::Outcome(Outcome::Overloaded) | Reply::Failed(Failure::Overloaded) => 5,
        Reply::Spendable
        | Reply::Account(_)
        | Reply::SignedAccounts(_)
        | Reply::Preflight(_)
        | Reply::Slot(_)
        | Reply::RevokedSlot(_)
        | Reply::Expiry(_)
        | Reply::Acceptors(_)
        | Reply::Acknowledged => 6,
        Reply::Failed(_) => 7,
    }
}

struct ValidatorMetrics {
    completed_quorums: Counter,
    vote_latency: Gauge,
    tail_share: Gauge,
    releases: Vec<(Release, Gauge)>,
}

impl ValidatorMetrics {
    fn new(index: ValidatorIndex) -> Self {
        let labels = [("validator", index.to_string())];
        Self {
            completed_quorums: counter!("quorumpay_gateway_completed_quorums_total", &labels),
            vote_latency: gauge!("quorumpay_gateway_vote_latency_seconds", &labels),
            tail_share: gauge!("quorumpay_gateway_tail_share", &labels),
            releases: Vec::new(),
        }
    }

    fn record_release(&mut self, index: ValidatorIndex, release: Release) {
        let is_new = self.releases.iter().all(|(known, _)| *known != release);
        if is_new && self.releases.len() < MAX_RELEASES_PER_VALIDATOR {
            let labels = [("validator", index.to_string()), ("release", release.to_string())];
            self.releases.push((release, gauge!("quorumpay_gateway_validator_release", &labels)));
        }
        self.releases.iter().for_each(|(known, gauge)| gauge.set(u8::from(*known == release)));
    }
}

pub struct Telemetry {
    replies: [Counter; RESULT_LABELS.len()],
    reply_count: usize,
    /// From the arrival of a transfer to its certificate, sampled.
    finality: Histogram,
    /// The stages of a payment, each with one sample per batch or record.
    admission: Histogram,
    verification: Histogram,
    voting: Histogram,
    delivery: Histogram,
    base_latency: Gauge,
    validators: Vec<ValidatorMetrics>,
    voter_monitor: VoterMonitor,
    voter_statistics_time: Duration,
    /// The latest encoded statistics of `voter_monitor`.
    pub voter_statistics: watch::Sender<Bytes>,
    batch_size: Histogram,
    hedged_batches: Counter,
    admitted_transfers: Counter,
    unproductive_transfers: Counter,
    pub slow_reader_disconnects: Counter,
    pub connected_validators: Gauge,
    /// Validators that are active and healthy, minus the quorum.
    pub quorum_margin: Gauge,
    pub max_quorum_margin: Gauge,
    pub window: Gauge,
    pub in_flight: Gauge,
}

impl Telemetry {
    pub fn new(committee: &Committee) -> Self {
        let create_stage = |stage| histogram!("quorumpay_gateway_stage_seconds", "stage" => stage);
        let mut voter_monitor = VoterMonitor::new(committee.get_size());
        let statistics = codec::encode(&voter_monitor.compute_statistics(Duration::ZERO));
        Self {
            replies: RESULT_LABELS
                .map(|label| counter!("quorumpay_gateway_replies_total", "result" => label)),
            reply_count: 0,
            finality: histogram!("quorumpay_gateway_finality_seconds"),
            admission: create_stage("admission"),
            verification: create_stage("verification"),
            voting: create_stage("voting"),
            delivery: create_stage("delivery"),
            base_latency: gauge!("quorumpay_gateway_base_latency_seconds"),
            validators: committee.iter_indexes().map(ValidatorMetrics::new).collect(),
            voter_monitor,
            voter_statistics_time: Duration::ZERO,
            voter_statistics: watch::Sender::new(statistics.into()),
            batch_size: histogram!("quorumpay_gateway_batch_transfers"),
            hedged_batches: counter!("quorumpay_gateway_hedged_batches_total"),
            admitted_transfers: counter!("quorumpay_gateway_admitted_transfers_total"),
            unproductive_transfers: counter!("quorumpay_gateway_unproductive_transfers_total"),
            slow_reader_disconnects: counter!("quorumpay_gateway_slow_reader_disconnects_total"),
            connected_validators: gauge!("quorumpay_gateway_connected_validators"),
            quorum_margin: gauge!("quorumpay_gateway_quorum_margin"),
            max_quorum_margin: gauge!("quorumpay_gateway_max_quorum_margin"),
            window: gauge!("quorumpay_gateway_window"),
            in_flight: gauge!("quorumpay_gateway_in_flight"),
        }
    }

    pub fn record_payment_delays(&self, delays: PaymentDelays) {
        self.admission.record(delays.admission);
        self.verification.record(delays.verification);
    }

    /// Must be called at a fixed interval.
    pub fn sample_validators<T: Clone>(&mut self, now: Duration, driver: &Driver<T>) {
        let refusing = driver.get_refusing_validators(now);
        for validator in driver.get_connected_validators().iter() {
            if let Some(latency) = driver.estimate_vote_latency(now, validator) {
                self.voter_monitor.record_vote_latency(now, validator, latency);
                self.voter_monitor.record_health(now, validator, refusing.contains(validator));
            }
        }
        if now < self.voter_statistics_time {
            return;
        }
        self.voter_statistics_time = now + VOTER_STATISTICS_INTERVAL;
        let statistics = self.voter_monitor.compute_statistics(now);
        let shares = statistics.compute_tail_shares();
        for (index, metrics) in self.validators.iter().enumerate() {
            let latency_us = statistics.voters[index].latency_us.unwrap_or(0);
            metrics.vote_latency.set(Duration::from_micros(latency_us.into()));
            metrics.tail_share.set(shares.as_ref().map_or(0.0, |shares| shares[index]));
        }
        self.voter_statistics.send_replace(codec::encode(&statistics).into());
    }

    pub fn record_output<T>(&mut self, now: Duration, output: &DriverOutput<OpenOperation<T>>) {
        self.admitted_transfers.increment(output.new_transfer_count as u64);
        self.unproductive_transfers.increment(output.unproductive.len() as u64);
        for batch in &output.batches {
            self.batch_size.record(batch.transfer_count as f64);
            self.hedged_batches.increment(batch.is_hedged.into());
        }
        for record in &output.records {
            self.voting.record(record.latency);
            self.base_latency.set(record.base_latency);
            self.validators[usize::from(record.last_voter)].completed_quorums.increment(1);
            self.voter_monitor.record_quorum(now, record);
        }
        for &(validator, release) in &output.releases {
            self.validators[usize::from(validator)].record_release(validator, release);
        }
        output.delivery_latencies.iter().for_each(|latency| self.delivery.record(*latency));
        self.record_replies(now, &output.completions);
    }

    fn record_replies<T>(&mut self, now: Duration, completions: &[Completion<OpenOperation<T>>]) {
        let mut counts = [0; RESULT_LABELS.len()];
        for Completion { tag, reply } in completions {
            counts[classify_reply(reply)] += 1;
            self.reply_count += 1;
            if self.reply_count.is_multiple_of(LATENCY_SAMPLE_INTERVAL)
                && matches!(reply, Reply::Outcome(Outcome::Final(_)))
            {
                self.finality.record(now.saturating_sub(tag.arrival_time));
            }
        }
        let counters = self.replies.iter().zip(counts).filter(|(_, count)| *count > 0);
        counters.for_each(|(counter, count)| counter.increment(count));
    }
}
