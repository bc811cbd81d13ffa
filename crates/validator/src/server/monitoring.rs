//! The validator's metrics and readiness.

use metrics::{counter, gauge};
use quorumpay_protocol::{
    message::{ApplyResult, Response, Status},
    recovery::Phase,
};
use quorumpay_service::Readiness;

pub fn record_reply(response: &Response, frame_bytes: usize) {
    counter!("validator_sent_bytes_total").increment(frame_bytes as u64);
    match response {
        Response::Vote(reply) => {
            counter!("validator_votes_total").increment(1);
            counter!("validator_refused_transfers_total").increment(reply.reasons.len() as u64);
        }
        Response::Applied(results) if results.contains(&ApplyResult::Declined) => {
            counter!("validator_declined_requests_total").increment(1);
        }
        Response::Rejected(rejection) => {
            let reason = format!("{rejection:?}");
            counter!("validator_rejected_requests_total", "reason" => reason).increment(1);
        }
        _ => {}
    }
}

pub fn record_status(status: &Status, readiness: &Readiness) {
    match status.phase {
        _ if status.is_disk_full => readiness.set_not_ready("the disk is full"),
        Phase::Checking => readiness.set_not_ready("waiting for its relay to fetch attestations"),
        Phase::Recovering => readiness.set_not_ready("recovering from an old or empty disk"),
        Phase::Active => readiness.set_ready(),
    }
    gauge!("validator_active").set(u8::from(status.phase == Phase::Active));
    gauge!("validator_recovering").set(u8::from(status.phase == Phase::Recovering));
    gauge!("validator_disk_full").set(u8::from(status.is_disk_full));
    gauge!("validator_incarnation").set(status.incarnation.0);
    gauge!("validator_accounts").set(status.account_count as f64);
    gauge!("validator_deferred_transfers").set(status.deferred_count as f64);
    gauge!("validator_locks").set(status.lock_count as f64);
    gauge!("validator_equivocation_proofs").set(status.proof_count as f64);
    counter!("validator_records_total").absolute(status.record_count);
    counter!("validator_applied_transfers_total").absolute(status.applied_count);
}
