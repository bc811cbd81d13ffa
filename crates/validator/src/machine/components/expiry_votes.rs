//! The votes on revocations, cancellations and confirmations. They are rare, and bypass the vote pipeline.

use std::sync::Arc;

use quorumpay_ledger::{AccountIndex, VerifiedExpiries};
use quorumpay_protocol::{
    BatchId, Network, VoteBody,
    expiry::{ExpiryBatch, ExpiryRequest},
    limits::MAX_LIST_LENGTH,
    message::{Rejection, Response, VoteReply},
    verify_endorsements,
};

use crate::machine::{
    admission::AdmissionPermit,
    client::TrafficClass,
    context::Context,
    durable::ImmediateResponse,
    job::{Job, JobResult},
    policy::Availability,
    scheduler::Task,
    work::certificates::has_unknown_key,
};

/// The batch id and the requests, or `None` if a signature or a revocation proof is invalid.
pub(crate) type ExpiryVerification = Option<Box<(BatchId, VerifiedExpiries)>>;

pub(crate) fn verify_expiries(
    context: &mut Context,
    permit: AdmissionPermit,
    batch: Arc<ExpiryBatch>,
) {
    let network = context.signer.network.clone();
    // An honest sender may know a key change first, so its connection gets no penalty.
    if batch.iter_vote_lists().any(|votes| has_unknown_key(network.get_committee(), votes)) {
        let response = ImmediateResponse::Rejected(Rejection::InvalidSignature);
        return context.outbox.send_reply_immediately(permit, response);
    }
    context.outbox.start_job(Job::new(permit.class, move || {
        JobResult::Resume(Task::VoteOnExpiries(permit, verify_batch(&network, batch)))
    }));
}

fn verify_batch(network: &Network, batch: Arc<ExpiryBatch>) -> ExpiryVerification {
    let (tree, requests) = (batch.build_tree(network.get_id()), batch.get_requests());
    let (committee, batch_id) = (network.get_committee(), tree.get_batch_id());
    let endorsed_indexes =
        verify_endorsements(committee, &batch_id, tree.get_leaf_count(), &batch.endorsements)?;
    if !ExpiryRequest::verify_all(network, requests) {
        return None;
    }
    let has_invalid_recipient = |index: &usize| {
        requests[*index]
            .get_transfer()
            .is_some_and(|signed| signed.transfer.has_invalid_recipient())
    };
    let small_order_indexes = (0..requests.len()).filter(has_invalid_recipient).collect();
    let ids = batch.compute_ids(network.get_id());
    Some((batch_id, VerifiedExpiries { batch, ids, small_order_indexes, endorsed_indexes }).into())
}

/// Stores the acceptable requests and sends the vote, if the validator is still available for that.
pub(crate) fn vote_on_expiries(
    context: &mut Context,
    availability: Availability,
    permit: AdmissionPermit,
    verification: ExpiryVerification,
) {
    let result = (permit.policy.check_availability(availability))
        .and(verification.ok_or(Rejection::InvalidSignature));
    let (batch_id, verified) = match result {
        Ok(verification) => *verification,
        Err(rejection) => return context.outbox.reject_request(context.now, permit, rejection),
    };
    let (refused, reasons) = context.ledger.store_expiries(&verified, context.now);
    let incarnations = context.ledger.get_incarnations();
    let body = VoteBody {
        refused,
        timestamp_ms: context.get_unix_time().as_millis() as u64,
        log_position: context.ledger.get_log().get_position(),
        view: incarnations.get_view(),
    };
    let (vote, announcements) =
        (context.signer.sign_statement(&batch_id, body), incarnations.get_announcements());
    if permit.class == TrafficClass::Gateway {
        context.outbox.group_commit.expedite_commit(context.now);
    }
    let reply = VoteReply { vote, reasons, announcements };
    context.outbox.queue_reply_after_commit(permit, Response::Vote(reply));
}

pub(crate) fn list_decisions(context: &mut Context, permit: AdmissionPermit, start: u32) {
    let (slots, next) =
        context.ledger.get_locks().list_decisions(AccountIndex(start), MAX_LIST_LENGTH);
    let response = Response::Decisions { slots, next: next.map(|account| account.0) };
    context.outbox.queue_reply_after_commit(permit, response);
}
