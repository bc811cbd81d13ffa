//! Reads a batch of slots at the peers, and decides between completion and proof.
//!
//! The own validator is trusted for the transfer that it has locked. A peer's answer is unsigned,
//! so only a conflicting transfer with a valid signature, or the same claim from f + 1 validators,
//! can prevent a completion.

use std::{mem, time::Duration};

use quorumpay_driver::ValidatorSet;
use quorumpay_protocol::{
    Committee, EquivocationProof, NetworkId, SignedTransfer, Slot, SlotEvidence, ValidatorIndex,
    codec, limits::TARGET_LIST_BYTES, message::SlotStatus,
};

use super::{collection::QuorumLock, schedule::DueSlot};

/// How long a query waits for the validators beyond a quorum: over three wide-area round trips.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a retry, so that fast liars cannot hide a slow holder: three request timeouts.
const RETRY_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(9);

struct StaleLock {
    /// The peers' statuses. Its first transfer is the own validator's lock.
    evidence: SlotEvidence,
    /// For each transfer of `evidence`, the validators that report it as their lock.
    holders: [ValidatorSet; 2],
    needs_quorum_of_locks: bool,
    /// Whether an equivocation proof exists.
    is_proven: bool,
}

impl StaleLock {
    /// Attributes to `validator` the lock that `evidence` has counted since the last call.
    fn update_holders(&mut self, validator: ValidatorIndex) {
        for (reported, holders) in self.evidence.transfers.iter().zip(&mut self.holders) {
            if reported.lock_count > holders.len() {
                holders.insert(validator);
            }
        }
    }
}

/// A peer showed a transfer for another slot, or with an invalid signature.
pub(super) struct InvalidTransfer;

pub(super) struct Query {
    pub(super) is_retry: bool,
    slots: Vec<StaleLock>,
    start_time: Duration,
    /// Validators that have answered for every slot, the own one included.
    answered_count: usize,
    /// Peers that have neither done that nor failed.
    awaited_count: usize,
    proofs: Vec<EquivocationProof>,
    proof_bytes: usize,
}

impl Query {
    /// Starts a query for the slots that the own validator's `statuses` show as locked.
    pub(super) fn new(
        due: &[DueSlot],
        statuses: Vec<SlotStatus>,
        peer_count: usize,
        now: Duration,
    ) -> Self {
        let slots = due.iter().zip(statuses).filter_map(|(due, status)| match status {
            SlotStatus::Open { lock: Some(lock), proof }
                if due.is_first_round || proof.is_none() =>
            {
                Some(StaleLock {
                    evidence: SlotEvidence::from_transfer(*lock),
                    holders: Default::default(),
                    needs_quorum_of_locks: due.needs_quorum_of_locks,
                    is_proven: proof.is_some(),
                })
            }
            _ => None,
        });
        Self {
            is_retry: false,
            slots: slots.collect(),
            start_time: now,
            answered_count: 1,
            awaited_count: peer_count,
            proofs: Vec::new(),
            proof_bytes: 0,
        }
    }

    /// Starts a query for those of `slots` that the own validator's `statuses` show as locked and proven.
    pub(super) fn new_retry(
        slots: &[Slot],
        statuses: Vec<SlotStatus>,
        peer_count: usize,
        now: Duration,
    ) -> Self {
        let (due, statuses): (Vec<_>, _) = (slots.iter())
            .map(|slot| DueSlot { slot: *slot, needs_quorum_of_locks: true, is_first_round: true })
            .zip(statuses)
            .filter(|(_, status)| matches!(status, SlotStatus::Open { proof: Some(_), .. }))
            .unzip();
        Self { is_retry: true, ..Self::new(&due, statuses, peer_count, now) }
    }

    /// Returns the slots for which f + 1 peers have answered without the own validator's lock. One of them
    /// is honest. If it has applied the slot, catch-up follows, and if it takes that lock later, its relay does.
    pub(super) fn list_resolved_slots(&self, committee: &Committee) -> Vec<Slot> {
        let resolved = self.slots.iter().filter(|lock| {
            lock.evidence.reply_count - lock.holders[0].len() > committee.get_max_faulty()
        });
        resolved.map(|lock| lock.evidence.slot).collect()
    }

    pub(super) fn get_slots(&self, offset: usize) -> Vec<Slot> {
        self.slots.iter().skip(offset).map(|lock| lock.evidence.slot).collect()
    }

    /// Records one peer's `statuses` for the slots from `offset`.
    pub(super) fn record_statuses(
        &mut self,
        network_id: &NetworkId,
        peer: ValidatorIndex,
        offset: usize,
        statuses: Vec<SlotStatus>,
    ) -> Result<(), InvalidTransfer> {
        let evidences = self.slots.iter_mut().skip(offset).map(|lock| &mut lock.evidence);
        let is_valid = SlotEvidence::add_statuses(network_id, evidences.zip(statuses));
        self.slots.iter_mut().for_each(|lock| lock.update_holders(peer));
        for lock in self.slots.iter_mut().filter(|lock| !lock.is_proven) {
            let Some(conflict) = lock.evidence.get_conflict() else { continue };
            let proof =
                EquivocationProof([lock.evidence.transfers[0].signed.clone(), conflict.clone()]);
            lock.is_proven = true;
            self.proof_bytes += codec::get_encoded_length(&proof);
            self.proofs.push(proof);
        }
        if is_valid { Ok(()) } else { Err(InvalidTransfer) }
    }

    pub(super) fn finish_peer(&mut self, has_answered: bool) {
        self.awaited_count -= 1;
        self.answered_count += usize::from(has_answered);
    }

    /// Returns when the query ends if nothing more arrives, or `None` if it needs more replies.
    pub(super) fn get_end_time(&self, committee: &Committee) -> Option<Duration> {
        if self.awaited_count == 0 {
            return Some(self.start_time);
        }
        let timeout = if self.is_retry { RETRY_STRAGGLER_TIMEOUT } else { STRAGGLER_TIMEOUT };
        (self.answered_count >= committee.get_quorum()).then(|| self.start_time + timeout)
    }

    /// Returns whether the proofs fill a request. One reply adds at most a frame to them.
    pub(super) fn has_full_proof_list(&self) -> bool {
        self.proof_bytes >= TARGET_LIST_BYTES
    }

    pub(super) fn take_proofs(&mut self) -> Vec<EquivocationProof> {
        self.proof_bytes = 0;
        mem::take(&mut self.proofs)
    }

    /// Returns the transfers of proven equivocations that a quorum reports as its lock.
    pub(super) fn list_quorum_locks(
        &self,
        committee: &Committee,
        own_validator: ValidatorIndex,
    ) -> Vec<QuorumLock> {
        let locks = self.slots.iter().filter(|lock| lock.is_proven).filter_map(|lock| {
            let mut holders = lock.holders;
            holders[0].insert(own_validator);
            let index =
                holders.iter().position(|holders| holders.len() >= committee.get_quorum())?;
            Some(QuorumLock {
                signed: lock.evidence.transfers[index].signed.clone(),
                holders: holders[index],
            })
        });
        locks.collect()
    }

    /// Returns the transfers to complete. One that f + 1 validators have applied is left to
    /// catch-up, because an honest archive holds it.
    pub(super) fn into_abandoned(self, committee: &Committee) -> Vec<SignedTransfer> {
        let quorum = committee.get_quorum();
        let abandoned = self.slots.into_iter().filter_map(|mut lock| {
            let own = lock.evidence.transfers.remove(0);
            let is_abandoned = !lock.is_proven
                && self.answered_count.min(1 + lock.evidence.reply_count) >= quorum
                && lock.evidence.applied_count <= committee.get_max_faulty()
                && (1 + own.lock_count >= quorum || !lock.needs_quorum_of_locks);
            is_abandoned.then_some(own.signed)
        });
        abandoned.collect()
    }
}
