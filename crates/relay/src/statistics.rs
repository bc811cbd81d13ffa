//! The relay's counters, and their export as metrics.

use metrics::{counter, gauge};

/// Counts since the relay started, and its current backlog.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The records of a peer's archive that are not known to be applied: the (f + 1)-th highest
    /// number among the peers, so that faulty peers cannot raise it.
    pub lag_record_count: u64,
    /// The listed records that are waiting to be fetched or applied.
    pub missing_record_count: u64,
    /// The chunks that the download of a checkpoint still needs.
    pub missing_chunk_count: u64,
    pub fetched_record_count: u64,
    pub fetched_byte_count: u64,
    /// Fetched records of which every transfer was already applied.
    pub duplicate_record_count: u64,
    /// Old locks about which the relay has asked the other validators.
    pub queried_slot_count: u64,
    /// Abandoned transfers for which the relay has obtained a certificate.
    pub completed_transfer_count: u64,
    /// Abandoned cancellations and confirmations for which the relay has obtained a certificate.
    pub completed_decision_count: u64,
    /// Old locks that the relay no longer tries to complete, because f + 1 validators store their revocation.
    pub revoked_transfer_count: u64,
    /// Equivocation proofs that the relay has sent to all validators.
    pub proof_count: u64,
    /// By validator index: timeouts, rejections, false data and rebuilt archives.
    pub peer_failure_counts: Vec<u64>,
}

impl Statistics {
    pub(crate) fn export_metrics(&self) {
        gauge!("quorumpay_relay_lag_records").set(self.lag_record_count as f64);
        gauge!("quorumpay_relay_missing_records").set(self.missing_record_count as f64);
        gauge!("quorumpay_relay_missing_chunks").set(self.missing_chunk_count as f64);
        for (name, count) in [
            ("quorumpay_relay_fetched_records_total", self.fetched_record_count),
            ("quorumpay_relay_fetched_bytes_total", self.fetched_byte_count),
            ("quorumpay_relay_duplicate_records_total", self.duplicate_record_count),
            ("quorumpay_relay_queried_slots_total", self.queried_slot_count),
            ("quorumpay_relay_completed_transfers_total", self.completed_transfer_count),
            ("quorumpay_relay_completed_decisions_total", self.completed_decision_count),
            ("quorumpay_relay_revoked_transfers_total", self.revoked_transfer_count),
            ("quorumpay_relay_proofs_total", self.proof_count),
        ] {
            counter!(name).absolute(count);
        }
        for (index, count) in self.peer_failure_counts.iter().enumerate() {
            counter!("quorumpay_relay_peer_failures_total", "validator" => index.to_string())
                .absolute(*count);
        }
    }
}
