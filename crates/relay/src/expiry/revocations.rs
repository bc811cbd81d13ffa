//! Finds the old locks whose slot is suspended or revoked, and reinstates the transfers that may be final.
//!
//! | validators show | the transfer |
//! | --- | --- |
//! | f + 1 revocations, or so many suspensions without a lock that it is not final | waits for its owner's decision |
//! | otherwise, any suspension | is offered as a reinstatement, and then with that certificate |
//!
//! A validator refuses such a transfer as a conflict. So only after such refusals are peers queried.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    mem,
    time::Duration,
};

use quorumpay_driver::{ExpiryOutcome, Operation, Reply};
use quorumpay_protocol::{
    Signature, SignedTransfer, Slot, ValidatorIndex,
    expiry::{ExpiryRequest, ReinstatedTransfer, Reinstatement, SlotDetails, Suspension},
    message::{RefusalReason, Request, Response, SlotStatus},
};

use super::send_to_connected;
use crate::context::{Context, RequestResult};

/// Longer than the driver's attempt for one transfer.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(60);
/// The slots of one query. A further one waits for its next attempt.
const MAX_QUERY_SLOTS: usize = 1024;
/// About 10 MB. Beyond it, the relay forgets all of them.
const MAX_REVOKED_SLOTS: usize = 110_000;

/// The request for a peer's details of [`RevocationFinder::queried`].
pub(crate) struct RequestKind;

/// How many peers have shown each state of `slot`.
struct QueriedSlot {
    slot: Slot,
    revoked_count: usize,
    unlocked_count: usize,
}

#[derive(Default)]
pub(crate) struct RevocationFinder {
    /// When each validator has last refused a transfer of this relay as a conflict.
    refusal_times: BTreeMap<ValidatorIndex, Duration>,
    failed_slots: Vec<Slot>,
    /// The slots of the query in flight.
    queried: Vec<QueriedSlot>,
    awaited_count: usize,
    revoked_slots: HashSet<Slot>,
    /// The owner's signature of each known suspension.
    suspensions: HashMap<Slot, Signature>,
    /// The transfers whose reinstatement is in the driver.
    reinstating: HashMap<Slot, SignedTransfer>,
}

impl RevocationFinder {
    pub(crate) fn is_revoked(&self, slot: &Slot) -> bool {
        self.revoked_slots.contains(slot)
    }

    /// Returns the operation that starts to complete `transfer`. [`Self::build_next_operation`] must get its reply.
    pub(crate) fn start_operation(&mut self, transfer: SignedTransfer) -> Operation {
        let slot = *transfer.transfer.get_slot();
        let Some(&suspension_signature) = self.suspensions.get(&slot) else {
            return Operation::Submit { transfer, notify_spendable: false };
        };
        self.reinstating.insert(slot, transfer.clone());
        let request = Reinstatement { transfer, suspension_signature };
        Operation::SubmitExpiry(ExpiryRequest::Reinstatement(request).into())
    }

    /// Returns the operation that follows a certified reinstatement.
    pub(crate) fn build_next_operation(&mut self, slot: &Slot, reply: &Reply) -> Option<Operation> {
        let transfer = self.reinstating.remove(slot)?;
        let Reply::Expiry(ExpiryOutcome::Revoked(proof)) = reply else { return None };
        let request = ReinstatedTransfer { transfer, reinstatement_proof: (**proof).clone() };
        Some(Operation::SubmitExpiry(ExpiryRequest::ReinstatedTransfer(request).into()))
    }

    /// Takes note of a response to the relay's driver.
    pub(crate) fn observe_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        response: &Response,
    ) {
        if let Response::Vote(reply) = response
            && reply.reasons.contains(&RefusalReason::Conflict)
        {
            self.refusal_times.insert(validator, now);
        }
    }

    /// Takes note of a transfer that the driver has ended without a certificate.
    pub(crate) fn record_failure(&mut self, slot: Slot) {
        if self.failed_slots.len() < MAX_QUERY_SLOTS {
            self.failed_slots.push(slot);
        }
    }

    /// Forgets the query in flight, whose requests are cancelled.
    pub(crate) fn cancel_query(&mut self) {
        self.awaited_count = 0;
    }

    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>) {
        if self.awaited_count > 0 || self.failed_slots.is_empty() {
            return;
        }
        let slots = mem::take(&mut self.failed_slots);
        self.refusal_times.retain(|_, time| context.timer.now < *time + REFUSAL_LIFETIME);
        if !self.refusal_times.is_empty() {
            let request =
                Request::QuerySlotDetails(slots.iter().map(|slot| (*slot).into()).collect());
            let refusers = self.refusal_times.keys().copied();
            self.awaited_count = send_to_connected(context, refusers, &request, || RequestKind);
            let start_count = |slot| QueriedSlot { slot, revoked_count: 0, unlocked_count: 0 };
            self.queried = slots.into_iter().map(start_count).collect();
        }
    }

    pub(crate) fn handle_reply<K>(&mut self, context: &mut Context<K>, reply: RequestResult) {
        self.awaited_count -= 1;
        let Some(Response::SlotDetails(details)) = reply.response else { return };
        let (network_id, committee) = (context.network.get_id(), context.network.get_committee());
        let max_faulty = committee.get_max_faulty();
        // Every honest voter of a final transfer has its lock.
        let max_unlocked_count = committee.get_size() - committee.get_quorum() + max_faulty;
        for (queried, SlotDetails { status, expiry }) in self.queried.iter_mut().zip(details) {
            let (Some(signature), slot) = (expiry.revocation, queried.slot) else { continue };
            if self.revoked_slots.contains(&slot) {
                continue;
            }
            // Either count includes an honest peer, so its signatures need no verification.
            queried.revoked_count += usize::from(expiry.is_revoked());
            queried.unlocked_count +=
                usize::from(matches!(status, SlotStatus::Open { lock: None, .. }));
            if self.revoked_slots.len() + self.suspensions.len() >= MAX_REVOKED_SLOTS {
                (self.revoked_slots, self.suspensions) = Default::default();
            }
            if queried.revoked_count > max_faulty || queried.unlocked_count > max_unlocked_count {
                self.revoked_slots.insert(slot);
                self.suspensions.remove(&slot);
                context.statistics.revoked_transfer_count += 1;
            } else if expiry.is_suspension
                && !self.suspensions.contains_key(&slot)
                && (Suspension { slot, signature }).verify(network_id)
            {
                self.suspensions.insert(slot, signature);
            }
        }
    }
}
