//! Reads a batch of slots at the peers, and decides between completion and proof.
//!
//! A sample of the peers proves most equivocations. Only the other slots are then read at every peer.
//!
//! The own validator is trusted for the transfer that it has locked. A peer's answer is unsigned,
//! so only a conflicting transfer with a valid signature, or the same claim from f + 1 validators,
//! can prevent a completion.

use std::{mem, time::Duration};

use quorumpay_protocol::{
    Committee, EquivocationProof, NetworkId, SenderSignatures, SignedTransfer, Slot, codec,
    compute_transfer_ids, limits::TARGET_LIST_BYTES, message::SlotStatus,
};

use super::schedule::DueSlot;

/// How long a query waits for the validators beyond a quorum: over three wide-area round trips.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);

/// How long a query waits for its sample: one wide-area round trip.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(200);

struct SlotEvidence {
    /// The own validator's lock. `None` once a conflict is proven.
    lock: Option<SignedTransfer>,
    slot: Slot,
    needs_quorum_of_locks: bool,
    lock_count: usize,
    applied_count: usize,
}

/// A peer showed a transfer for another slot, or with an invalid signature.
pub(super) struct InvalidTransfer;

pub(super) struct Query {
    slots: Vec<SlotEvidence>,
    is_sample: bool,
    start_time: Duration,
    /// Validators that have answered for every slot, the own one included.
    answered_count: usize,
    /// Peers that have neither done that nor failed.
    awaited_count: usize,
    proofs: Vec<EquivocationProof>,
    proof_bytes: usize,
}

impl Query {
    /// Starts the sample, with the slots that the own validator's `statuses` show as locked without a proof.
    pub(super) fn new(
        due: &[DueSlot],
        statuses: Vec<SlotStatus>,
        peer_count: usize,
        now: Duration,
    ) -> Self {
        let slots = due.iter().zip(statuses).filter_map(|(due, status)| match status {
            SlotStatus::Open { lock: Some(lock), proof: None } => Some(SlotEvidence {
                lock: Some(*lock),
                slot: due.slot,
                needs_quorum_of_locks: due.needs_quorum_of_locks,
                lock_count: 1,
                applied_count: 0,
            }),
            _ => None,
        });
        Self::start(slots.collect(), true, peer_count, now)
    }

    fn start(slots: Vec<SlotEvidence>, is_sample: bool, peer_count: usize, now: Duration) -> Self {
        Self {
            slots,
            is_sample,
            start_time: now,
            answered_count: 1,
            awaited_count: peer_count,
            proofs: Vec::new(),
            proof_bytes: 0,
        }
    }

    pub(super) fn is_sample(&self) -> bool {
        self.is_sample
    }

    /// Starts over at all `peer_count` peers, with the slots that the sample has not proven.
    pub(super) fn widen(self, peer_count: usize, now: Duration) -> Self {
        let unproven = self.slots.into_iter().filter(|evidence| evidence.lock.is_some());
        let slots = unproven.map(|slot| SlotEvidence { lock_count: 1, applied_count: 0, ..slot });
        Self::start(slots.collect(), false, peer_count, now)
    }

    pub(super) fn get_slots(&self, offset: usize) -> Vec<Slot> {
        self.slots.iter().skip(offset).map(|evidence| evidence.slot).collect()
    }

    /// Records one peer's `statuses` for the slots from `offset`.
    pub(super) fn record_statuses(
        &mut self,
        network_id: &NetworkId,
        offset: usize,
        statuses: Vec<SlotStatus>,
    ) -> Result<(), InvalidTransfer> {
        let mut conflicts = Vec::new();
        for (evidence, status) in self.slots.iter_mut().skip(offset).zip(statuses) {
            evidence.applied_count += usize::from(status == SlotStatus::Applied);
            let (SlotStatus::Open { lock, proof }, Some(own_lock)) = (status, &evidence.lock)
            else {
                continue;
            };
            let is_same = |other: &SignedTransfer| other.transfer == own_lock.transfer;
            evidence.lock_count += usize::from(lock.as_deref().is_some_and(is_same));
            let proven = proof.into_iter().flat_map(|proof| proof.0);
            let mut shown = lock.map(|lock| *lock).into_iter().chain(proven);
            match shown.find(|other| !is_same(other)) {
                Some(other) if *other.transfer.get_slot() == evidence.slot => {
                    conflicts.push((evidence, other));
                }
                Some(_) => return Err(InvalidTransfer),
                None => {}
            }
        }
        let others = conflicts.iter().map(|(_, other)| other);
        let ids = compute_transfer_ids(network_id, others.clone().map(|other| &other.transfer));
        if !SenderSignatures::from_iter(others.zip(&ids)).verify_all() {
            return Err(InvalidTransfer);
        }
        for (evidence, other) in conflicts {
            let proof = evidence.lock.take().map(|lock| EquivocationProof([lock, other]));
            self.proof_bytes += codec::get_encoded_length(&proof);
            self.proofs.extend(proof);
        }
        Ok(())
    }

    pub(super) fn finish_peer(&mut self, has_answered: bool) {
        self.awaited_count -= 1;
        self.answered_count += usize::from(has_answered);
    }

    /// Returns when the query ends if nothing more arrives, or `None` if it needs more replies.
    pub(super) fn get_end_time(&self, committee: &Committee) -> Option<Duration> {
        if self.awaited_count == 0 || self.slots.iter().all(|evidence| evidence.lock.is_none()) {
            return Some(self.start_time);
        }
        if self.is_sample {
            return Some(self.start_time + SAMPLE_TIMEOUT);
        }
        (self.answered_count >= committee.get_quorum()).then(|| self.start_time + STRAGGLER_TIMEOUT)
    }

    /// Returns whether the proofs fill a request. One reply adds at most a frame to them.
    pub(super) fn has_full_proof_list(&self) -> bool {
        self.proof_bytes >= TARGET_LIST_BYTES
    }

    pub(super) fn take_proofs(&mut self) -> Vec<EquivocationProof> {
        self.proof_bytes = 0;
        mem::take(&mut self.proofs)
    }

    /// Returns the transfers to complete. One that f + 1 validators have applied is left to
    /// catch-up, because an honest archive holds it.
    pub(super) fn into_abandoned(self, committee: &Committee) -> Vec<SignedTransfer> {
        let quorum = committee.get_quorum();
        let abandoned = self.slots.into_iter().filter(|evidence| {
            self.answered_count >= quorum
                && evidence.applied_count <= committee.get_max_faulty()
                && (evidence.lock_count >= quorum || !evidence.needs_quorum_of_locks)
        });
        abandoned.filter_map(|evidence| evidence.lock).collect()
    }
}
