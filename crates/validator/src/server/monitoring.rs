//! The validator's metrics and readiness.

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, UNIX_EPOCH},
};

use metrics::{Counter, Histogram, counter, gauge};
use quorumpay_protocol::{
    cost::RequestClass,
    message::{ApplyResult, Rejection, Response, Status},
    recovery::Phase,
};
use quorumpay_service::Readiness;

use super::disk_health::DiskHealth;
use crate::{
    Role, Validator,
    machine::{DUPLICATE_MESSAGE, Stage},
    retention::HISTORY_ADVICE,
};

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const DAMAGED_LOCK_MESSAGE: &str = "an open slot has a corrupt or stale entry in the lock archive, which can \
    block the recoveries of others. Recover this validator unless its relay finds a copy";
const DISK_FULL_MESSAGE: &str = "a disk has less than `min_free_bytes` free, or too little to install a checkpoint, \
    or keeps its last space for the checkpoints that pruning waits for";
const SNAPSHOT_ADVICE: &str = "the log is released only by a snapshot, which needs about 13 free bytes \
    per used account, plus 37 per account outside the genesis";

/// Exports the metrics of rare events as 0. Prometheus computes no increase from a series' first
/// sample, so an alert would otherwise miss the first event.
pub fn register_counters() {
    for name in [
        "quorumpay_validator_abandoned_checkpoint_turns_total",
        "quorumpay_validator_archive_read_errors_total",
        "quorumpay_validator_certified_checkpoints_total",
        "quorumpay_validator_installed_checkpoints_total",
        "quorumpay_validator_declined_requests_total",
        "quorumpay_validator_refused_transfers_total",
        "quorumpay_validator_rehashed_transfers_total",
        "quorumpay_validator_snapshots_total",
        "quorumpay_validator_votes_total",
    ] {
        counter!(name).increment(0);
    }
    for name in [
        "quorumpay_validator_active",
        "quorumpay_validator_recovery_time_seconds",
        "quorumpay_validator_repair_time_seconds",
    ] {
        gauge!(name).set(0);
    }
    get_rejection_counter(Rejection::Overloaded).increment(0);
    for role in [Role::Gateway, Role::Public] {
        get_requested_transfer_counter(role).increment(0);
    }
}

/// Returns the counter of the transfers in the vote requests of connections with `role`.
pub fn get_requested_transfer_counter(role: Role) -> Counter {
    let class = match role {
        Role::Gateway => "gateway",
        Role::Relay => "relay",
        Role::Delegate | Role::Public => "public",
    };
    counter!("quorumpay_validator_requested_transfers_total", "class" => class)
}

fn get_rejection_counter(rejection: Rejection) -> Counter {
    let reason = match rejection {
        Rejection::Overloaded => "overloaded",
        Rejection::CatchingUp => "catching_up",
        Rejection::MalformedBatch => "malformed_batch",
        Rejection::UnresolvedPrefix => "unresolved_prefix",
        Rejection::InvalidChunk => "invalid_chunk",
        Rejection::WrongStore => "wrong_store",
        Rejection::Unsupported => "unsupported",
        Rejection::NotActive => "not_active",
        Rejection::DiskFull => "disk_full",
        Rejection::InvalidSignature => "invalid_signature",
        Rejection::UnknownBatch => "unknown_batch",
        Rejection::Unauthorized | Rejection::InvalidProof(_) => "unauthorized",
        Rejection::Unreadable => "unreadable",
    };
    counter!("quorumpay_validator_rejected_requests_total", "reason" => reason)
}

/// Returns the histogram of the first stage of a listed gateway's request of `class`.
pub fn find_receipt_histogram(class: RequestClass) -> Option<&'static Histogram> {
    static HISTOGRAMS: LazyLock<[Histogram; 2]> = LazyLock::new(|| {
        [Stage::VoteReceipt, Stage::CertificateReceipt].map(Stage::register_histogram)
    });
    let [vote, certificate] = &*HISTOGRAMS;
    match class {
        RequestClass::Vote => Some(vote),
        RequestClass::Certificate => Some(certificate),
        _ => None,
    }
}

pub fn record_reply(response: &Response, frame_bytes: usize) {
    // A lookup by name would cost more than the rest of a short reply.
    static COUNTERS: LazyLock<[Counter; 3]> = LazyLock::new(|| {
        [
            counter!("quorumpay_validator_sent_bytes_total"),
            counter!("quorumpay_validator_votes_total"),
            counter!("quorumpay_validator_refused_transfers_total"),
        ]
    });
    let [sent_bytes, votes, refused_transfers] = &*COUNTERS;
    sent_bytes.increment(frame_bytes as u64);
    match response {
        Response::Vote(reply) => {
            votes.increment(1);
            refused_transfers.increment(reply.reasons.len() as u64);
        }
        Response::Applied(results) if results.contains(&ApplyResult::Declined) => {
            counter!("quorumpay_validator_declined_requests_total").increment(1);
        }
        Response::Rejected(rejection) => get_rejection_counter(*rejection).increment(1),
        _ => {}
    }
}

/// Exports the status of a running validator periodically, and logs each change of its disks' faults.
pub struct StatusReporter {
    readiness: Readiness,
    disk_health: Arc<DiskHealth>,
    report_time: Duration,
    logged_fault: Option<String>,
}

impl StatusReporter {
    pub fn new(readiness: Readiness, disk_health: Arc<DiskHealth>) -> Self {
        Self { readiness, disk_health, report_time: Duration::ZERO, logged_fault: None }
    }

    pub fn report_if_due(&mut self, now: Duration, validator: &Validator) {
        if now < self.report_time {
            return;
        }
        self.report_time = now + STATUS_INTERVAL;
        let fault = (self.disk_health.describe_fault())
            .or_else(|| validator.has_damaged_lock().then(|| DAMAGED_LOCK_MESSAGE.into()));
        let is_catch_up_pending = validator.is_initial_catch_up_pending();
        record_status(
            &validator.get_status(),
            fault.as_deref(),
            is_catch_up_pending,
            &self.disk_health.superseded_patterns,
            &self.readiness,
        );
        match &fault {
            _ if fault == self.logged_fault => {}
            Some(fault) => tracing::error!("{fault}"),
            None => tracing::info!("the disks work again"),
        }
        self.logged_fault = fault;
    }
}

pub fn record_status(
    status: &Status,
    disk_fault: Option<&str>,
    is_catch_up_pending: bool,
    superseded_patterns: &[String],
    readiness: &Readiness,
) {
    match status.phase {
        Phase::Replaced => readiness.set_not_ready(
            "a key change has replaced this key; stop the validator and destroy the key",
        ),
        Phase::Duplicate => readiness.set_not_ready(DUPLICATE_MESSAGE),
        _ if let Some(fault) = disk_fault => readiness.set_not_ready(fault),
        Phase::Recovering if status.is_disk_full && !superseded_patterns.is_empty() => readiness
            .set_not_ready(format!(
                "{DISK_FULL_MESSAGE}; only if the lost log cannot return, delete its archives `{}`",
                superseded_patterns.join("` and `")
            )),
        _ if status.is_disk_full => readiness
            .set_not_ready(format!("{DISK_FULL_MESSAGE}; {SNAPSHOT_ADVICE}; {HISTORY_ADVICE}")),
        Phase::Checking => readiness.set_not_ready("waiting for its relay to fetch attestations"),
        Phase::Recovering => readiness.set_not_ready("recovering from an old or empty disk"),
        Phase::Standby => readiness.set_not_ready("files are missing, outdated or unusable"),
        Phase::Active if status.is_catching_up || is_catch_up_pending => {
            readiness.set_not_ready("catching up with the other validators")
        }
        Phase::Active => readiness.set_ready(),
    }
    gauge!("quorumpay_validator_active").set(u8::from(status.phase == Phase::Active));
    gauge!("quorumpay_validator_recovering").set(u8::from(status.phase == Phase::Recovering));
    gauge!("quorumpay_validator_catching_up").set(u8::from(status.is_catching_up));
    gauge!("quorumpay_validator_duplicate").set(u8::from(status.phase == Phase::Duplicate));
    gauge!("quorumpay_validator_disk_full").set(u8::from(status.is_disk_full));
    gauge!("quorumpay_validator_disk_fault").set(u8::from(disk_fault.is_some()));
    match status.phase {
        // A standby has no state, and its zeros would look like changes.
        Phase::Standby => return,
        Phase::Recovering => gauge!("quorumpay_validator_recovery_time_seconds")
            .set(UNIX_EPOCH.elapsed().unwrap_or_default()),
        Phase::Checking | Phase::Active | Phase::Duplicate | Phase::Replaced => {}
    }
    gauge!("quorumpay_validator_incarnation").set(status.incarnation.get_count());
    gauge!("quorumpay_validator_accounts").set(status.account_count as f64);
    gauge!("quorumpay_validator_deferred_transfers").set(status.deferred_count as f64);
    gauge!("quorumpay_validator_locks").set(status.lock_count as f64);
    gauge!("quorumpay_validator_equivocation_proofs").set(status.proof_count as f64);
    counter!("quorumpay_validator_records_total").absolute(status.record_count);
    counter!("quorumpay_validator_applied_transfers_total").absolute(status.applied_count);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validator_is_not_ready_while_it_is_catching_up() {
        let readiness = Readiness::new();
        for (is_catching_up, is_pending) in
            [(false, false), (false, true), (true, false), (false, false)]
        {
            let status = Status {
                phase: Phase::Active,
                incarnation: Default::default(),
                is_disk_full: false,
                is_catching_up,
                account_count: 0,
                record_count: 0,
                applied_count: 0,
                deferred_count: 0,
                lock_count: 0,
                proof_count: 0,
            };
            record_status(&status, None, is_pending, &[], &readiness);
            assert_eq!(readiness.get_not_ready_reason().is_some(), is_catching_up || is_pending);
        }
    }
}
