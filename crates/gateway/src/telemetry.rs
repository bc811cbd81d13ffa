//! The gateway's Prometheus metrics.

use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use quorumpay_client::{Failure, Outcome, Reply, driver::BatchStatistics};

/// The values of the `result` label, indexed by [`classify_reply`].
const RESULT_LABELS: [&str; 8] =
    ["final", "superseded", "invalid", "refused", "pending", "overloaded", "answered", "failed"];

/// A count for each value of the `result` label.
pub type ReplyCounts = [u64; RESULT_LABELS.len()];

/// Returns the index of the reply's `result` label.
pub fn classify_reply(reply: &Reply) -> usize {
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
        | Reply::Slot(_)
        | Reply::Acknowledged => 6,
        Reply::Failed(_) => 7,
    }
}

pub struct Telemetry {
    replies: [Counter; RESULT_LABELS.len()],
    /// From the arrival of a transfer to its certificate, sampled.
    pub finality: Histogram,
    batch_size: Histogram,
    batch_duration: Histogram,
    widened_batches: Counter,
    pub connections: Gauge,
    pub slow_reader_disconnects: Counter,
    pub connected_validators: Gauge,
    /// Validators that are active and healthy, minus the quorum.
    pub quorum_margin: Gauge,
    pub max_quorum_margin: Gauge,
    pub queueing_delay: Gauge,
    pub window: Gauge,
    pub in_flight: Gauge,
}

impl Telemetry {
    pub fn new() -> Self {
        Self {
            replies: RESULT_LABELS
                .map(|label| counter!("quorumpay_gateway_replies_total", "result" => label)),
            finality: histogram!("quorumpay_gateway_finality_seconds"),
            batch_size: histogram!("quorumpay_gateway_batch_transfers"),
            batch_duration: histogram!("quorumpay_gateway_batch_duration_seconds"),
            widened_batches: counter!("quorumpay_gateway_widened_batches_total"),
            connections: gauge!("quorumpay_gateway_connections"),
            slow_reader_disconnects: counter!("quorumpay_gateway_slow_reader_disconnects_total"),
            connected_validators: gauge!("quorumpay_gateway_connected_validators"),
            quorum_margin: gauge!("quorumpay_gateway_quorum_margin"),
            max_quorum_margin: gauge!("quorumpay_gateway_max_quorum_margin"),
            queueing_delay: gauge!("quorumpay_gateway_queueing_delay_seconds"),
            window: gauge!("quorumpay_gateway_window"),
            in_flight: gauge!("quorumpay_gateway_in_flight"),
        }
    }

    pub fn record_replies(&self, counts: ReplyCounts) {
        let counters = self.replies.iter().zip(counts).filter(|(_, count)| *count > 0);
        counters.for_each(|(counter, count)| counter.increment(count));
    }

    pub fn record_batch(&self, batch: &BatchStatistics) {
        self.batch_size.record(batch.transfer_count as f64);
        self.batch_duration.record(batch.duration);
        self.widened_batches.increment(batch.is_broadcast.into());
    }
}
