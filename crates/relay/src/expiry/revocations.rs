//! Finds the old locks whose revocation f + 1 validators store. Only their owner's decision can end them.
//!
//! A validator refuses a revoked transfer as a conflict. So only after such refusals are peers queried.

use std::{
    collections::{BTreeMap, HashSet},
    mem,
    time::Duration,
};

use quorumpay_protocol::{
    Slot, ValidatorIndex,
    expiry::SlotExpiry,
    message::{RefusalReason, Request, Response},
};

use super::PeerBackoff;
use crate::context::{Context, RequestResult};

/// Longer than the driver's attempt for one transfer.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(60);
/// The slots of one query. A further one waits for its next attempt.
const MAX_QUERY_SLOTS: usize = 1024;
/// About 10 MB. Beyond it, the relay forgets all of them.
const MAX_REVOKED_SLOTS: usize = 110_000;

/// The request for a peer's details of [`RevocationFinder::queried`].
pub(crate) struct RequestKind;

#[derive(Default)]
pub(crate) struct RevocationFinder {
    /// When each validator has last refused a transfer of this relay as a conflict.
    refusal_times: BTreeMap<ValidatorIndex, Duration>,
    failed_slots: Vec<Slot>,
    /// Each slot of the query in flight, and the number of peers that have shown its revocation.
    queried: Vec<(Slot, usize)>,
    awaited_count: usize,
    revoked_slots: HashSet<Slot>,
    backoff: PeerBackoff,
}

impl RevocationFinder {
    pub(crate) fn is_revoked(&self, slot: &Slot) -> bool {
        self.revoked_slots.contains(slot)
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
        if self.refusal_times.len() > context.network.get_committee().get_max_faulty() {
            let request =
                Request::QuerySlotDetails(slots.iter().map(|slot| (*slot).into()).collect());
            let refusers = self.refusal_times.keys().copied();
            self.awaited_count =
                self.backoff.send_request(context, refusers, &request, || RequestKind);
            self.queried = slots.into_iter().map(|slot| (slot, 0)).collect();
        }
    }

    pub(crate) fn handle_reply<K>(&mut self, context: &mut Context<K>, reply: RequestResult) {
        self.awaited_count -= 1;
        self.backoff.record_result(context, &reply);
        let Some(Response::SlotDetails(details)) = reply.response else { return };
        let max_faulty = context.network.get_committee().get_max_faulty();
        for ((slot, count), details) in self.queried.iter_mut().zip(details) {
            // One of f + 1 is honest, so their signatures need no verification.
            let SlotExpiry { revocation: Some(_), .. } = details.expiry else { continue };
            *count += 1;
            if *count == max_faulty + 1 {
                if self.revoked_slots.len() >= MAX_REVOKED_SLOTS {
                    self.revoked_slots.clear();
                }
                self.revoked_slots.insert(*slot);
                context.statistics.revoked_transfer_count += 1;
            }
        }
    }
}
