//! The gateway's Prometheus metrics.

use std::time::Duration;

use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use quorumpay_client::{Completion, Failure, Outcome, Reply, driver::DriverOutput};
use quorumpay_protocol::{Committee, ValidatorIndex};

use crate::machine::{OpenOperation, PaymentDelays};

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
    /// By validator.
    completed_quorums: Vec<Counter>,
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
        let create_quorum_counter = |index: ValidatorIndex| counter!("quorumpay_gateway_completed_quorums_total", "validator" => index.to_string());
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
            completed_quorums: committee.iter_indexes().map(create_quorum_counter).collect(),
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
            self.completed_quorums[usize::from(record.last_voter)].increment(1);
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
