//! The requests about open slots: slot queries, the list of old locks, and equivocation proofs.

use std::sync::Arc;

use quorumpay_protocol::{
    EquivocationProof, LockPosition, SignedTransfer, Slot,
    access::{AccessError, SlotQuery, verify_slot_proofs},
    codec::get_encoded_length,
    compact::AccountIndex,
    expiry::{SlotDetails, SlotExpiry},
    limits::TARGET_LIST_BYTES,
    message::{Response, SlotState},
};

use super::archive_server::ArchiveServer;
use crate::machine::{
    admission::AdmissionPermit, client::Role, context::Context, job::JobResult, scheduler::Task,
    work::proofs::verify_proofs,
};

/// About 0.2 ms of work. A relay submits the proofs of up to a second to all validators at once.
const PROOFS_PER_STEP: usize = 128;

/// Returns the part of a job that verifies a public client's proofs. The request policy has checked
/// that each of its queries has one.
pub(super) fn create_proof_check(
    context: &Context,
    role: Role,
    queries: Vec<SlotQuery>,
) -> impl FnOnce() -> Result<(), AccessError> + use<> {
    let (network_id, now) = (*context.signer.network.get_id(), context.get_unix_time());
    move || {
        if role.can_read_history() {
            return Ok(());
        }
        let proofs = queries.iter().filter_map(|query| Some((&query.slot, query.proof.as_ref()?)));
        verify_slot_proofs(&network_id, proofs, now)
    }
}

pub(crate) fn query_slots(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    queries: Vec<SlotQuery>,
) {
    let expiries = vec![None; queries.len()];
    read_slots(context, server, permit, queries, expiries, |slots| {
        Response::Slots(slots.into_iter().map(|details| details.status).collect())
    });
}

pub(crate) fn query_slot_details(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    queries: Vec<SlotQuery>,
) {
    let locks = context.ledger.get_locks();
    let expiries = queries.iter().map(|query| locks.get_expiry(&query.slot)).collect();
    read_slots(context, server, permit, queries, expiries, Response::SlotDetails);
}

pub(crate) fn query_signed_slot(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    query: SlotQuery,
    nonce: [u8; 16],
) {
    let signer = context.signer.clone();
    read_slots(context, server, permit, vec![query], vec![None], move |mut slots| {
        let status = slots.remove(0).status;
        let state = signer.sign_statement(&(nonce, query.slot), SlotState::from(&status));
        Response::SignedSlot { state, status }
    });
}

pub(crate) fn query_signed_slot_details(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    query: SlotQuery,
    nonce: [u8; 16],
) {
    let (signer, expiry) =
        (context.signer.clone(), context.ledger.get_locks().get_expiry(&query.slot));
    read_slots(context, server, permit, vec![query], vec![expiry], move |mut slots| {
        let details = Box::new(slots.remove(0));
        let state = signer.sign_statement(&(nonce, query.slot), SlotState::from(&*details));
        Response::SignedSlotDetails { state, details }
    });
}

/// Reads a prefix of the slots of `queries`, which has the first, and pairs each with one of `expiries`.
fn read_slots(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    queries: Vec<SlotQuery>,
    expiries: Vec<Option<Arc<SlotExpiry>>>,
    build_response: impl FnOnce(Vec<SlotDetails>) -> Response + Send + 'static,
) {
    let slots: Vec<Slot> = queries.iter().map(|query| query.slot).collect();
    let locations = context.ledger.get_locks().locate_slots(&slots);
    let check_proofs = create_proof_check(context, permit.role, queries);
    server.queue_query_after_commit(context, permit, move |archives| {
        check_proofs()?;
        let (mut slots, mut byte_count) = (Vec::new(), 0);
        for (location, expiry) in locations.into_iter().zip(expiries) {
            let status = match archives.read_slot(location) {
                // The response is a prefix, so a rejection is always about the first slot.
                Err(_) if !slots.is_empty() => break,
                result => result?,
            };
            byte_count +=
                get_encoded_length(&status) + expiry.as_ref().map_or(0, get_encoded_length);
            let expiry = expiry.map(Arc::unwrap_or_clone).unwrap_or_default();
            slots.push(SlotDetails { status, expiry });
            if byte_count >= TARGET_LIST_BYTES {
                break;
            }
        }
        Ok(build_response(slots))
    });
}

pub(crate) fn list_locks(
    context: &mut Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    cursor: LockPosition,
    includes_proven: bool,
) {
    let cursor = cursor.max(LockPosition(server.get_archives().locks.get_start().number));
    let end = server.get_archives().get_lock_archive_end();
    if cursor >= end {
        let cursor = if cursor == end { cursor } else { LockPosition::ZERO };
        let response = Response::Locks { slots: Vec::new(), cursor, has_more: false };
        return context.outbox.queue_reply_after_commit(permit, response);
    }
    server.queue_query(
        permit,
        move |archives| Ok(archives.read_lock_senders(cursor)),
        move |permit, senders| {
            JobResult::Resume(Task::FilterLocks { permit, start: cursor, senders, includes_proven })
        },
    );
}

/// Answers `ListLocks` with the pending slots of `senders`, from entry `start` of the lock archive.
pub(crate) fn filter_locks(
    context: &mut Context,
    server: &ArchiveServer,
    permit: AdmissionPermit,
    start: LockPosition,
    senders: &[Option<AccountIndex>],
    includes_proven: bool,
) {
    let cursor = start + senders.len() as u64;
    let slots = context.ledger.get_locks().filter_pending_locks(start, senders, includes_proven);
    let has_more = cursor < server.get_archives().get_lock_archive_end();
    context.outbox.queue_reply_after_commit(permit, Response::Locks { slots, cursor, has_more });
}

pub(crate) fn submit_proofs(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    proofs: Vec<EquivocationProof>,
) {
    let proofs = context.ledger.get_locks().select_new_proofs(proofs);
    let network_id = *context.signer.network.get_id();
    server.queue_query(
        permit,
        move |_| Ok(verify_proofs(&network_id, proofs)),
        |permit, proofs| JobResult::Resume(Task::StoreProofs(permit, proofs)),
    );
}

/// Stores some of `proofs`, and returns the task for the others.
pub(crate) fn store_proofs(
    context: &mut Context,
    permit: AdmissionPermit,
    mut proofs: Vec<Vec<SignedTransfer>>,
) -> Option<Task> {
    for transfers in proofs.drain(..proofs.len().min(PROOFS_PER_STEP)) {
        context.ledger.store_proof(transfers);
    }
    if !proofs.is_empty() {
        return Some(Task::StoreProofs(permit, proofs));
    }
    context.outbox.queue_reply_after_commit(permit, Response::Done);
    None
}
