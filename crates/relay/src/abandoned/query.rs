//! Reads a batch of slots at the peers, and decides between completion and proof.
//!
//! The own validator is trusted for the transfer that it has locked. A peer's answer is unsigned,
//! so only a conflicting transfer with a valid signature, or the same claim from f + 1 validators,
//! can prevent a completion. An active peer without an answer may hold such a transfer, so it delays one.

use std::{mem, time::Duration};

use quorumpay_driver::ValidatorSet;
use quorumpay_follower::MAX_RESPONSE_DURATION;
use quorumpay_protocol::{
    Committee, EquivocationProof, NetworkId, SignedTransfer, Slot, SlotEvidence, ValidatorIndex,
    codec, limits::TARGET_LIST_BYTES, message::SlotStatus,
};

use super::{collection::QuorumLock, schedule::DueSlot};

/// How long a query waits for the validators beyond a quorum: over three wide-area round trips.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a retry, so that fast Byzantine validators cannot hide a slow holder: three request timeouts.
const RETRY_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(9);

/// How long a recheck waits for an active peer: one request timeout.
const RECHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// An active peer that misses this many rechecks counts as faulty, so that Byzantine peers cannot prevent a completion.
const MAX_RECHECK_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueryKind {
    /// Of the slots that the schedule has made due.
    Round,
    /// Of the slots that are still open after their first rounds.
    Retry,
    /// Of transfers that less than a quorum has locked, after a query that an active peer has missed.
    /// `number` counts from 1.
    Recheck { number: u32 },
}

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
    fn new(signed: SignedTransfer, needs_quorum_of_locks: bool, is_proven: bool) -> Self {
        let evidence = SlotEvidence::from_transfer(signed);
        Self { evidence, holders: Default::default(), needs_quorum_of_locks, is_proven }
    }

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
    pub(super) kind: QueryKind,
    slots: Vec<StaleLock>,
    start_time: Duration,
    /// When a peer has last answered for every slot, or failed.
    finish_time: Duration,
    /// Peers that have yet to answer for every slot.
    unanswered: ValidatorSet,
    /// The number of those whose requests have not failed.
    awaited_count: usize,
    proofs: Vec<EquivocationProof>,
    proof_bytes: usize,
}

impl Query {
    fn new(kind: QueryKind, slots: Vec<StaleLock>, peers: ValidatorSet, now: Duration) -> Self {
        Self {
            kind,
            slots,
            start_time: now,
            finish_time: now,
            unanswered: peers,
            awaited_count: peers.len(),
            proofs: Vec::new(),
            proof_bytes: 0,
        }
    }

    /// Starts a query for the slots that the own validator's `statuses` show as locked.
    pub(super) fn new_round(
        due: &[DueSlot],
        statuses: Vec<SlotStatus>,
        peers: ValidatorSet,
        now: Duration,
    ) -> Self {
        let slots = due.iter().zip(statuses).filter_map(|(due, status)| match status {
            SlotStatus::Open { lock: Some(lock), proof }
                if due.is_first_round || proof.is_none() =>
            {
                Some(StaleLock::new(*lock, due.needs_quorum_of_locks, proof.is_some()))
            }
            _ => None,
        });
        Self::new(QueryKind::Round, slots.collect(), peers, now)
    }

    /// Starts a query for those of `slots` that the own validator's `statuses` show as locked. A stored
    /// proof is not required, because a validator drops one whose outputs the sender's balance does not cover.
    pub(super) fn new_retry(
        slots: &[Slot],
        statuses: Vec<SlotStatus>,
        peers: ValidatorSet,
        now: Duration,
    ) -> Self {
        let due = Vec::from_iter(slots.iter().map(|slot| DueSlot {
            slot: *slot,
            needs_quorum_of_locks: true,
            is_first_round: true,
            is_rescan: true,
        }));
        Self { kind: QueryKind::Retry, ..Self::new_round(&due, statuses, peers, now) }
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

    pub(super) fn finish_peer(&mut self, peer: ValidatorIndex, has_answered: bool, now: Duration) {
        self.finish_time = now;
        self.awaited_count -= 1;
        if has_answered {
            self.unanswered.remove(peer);
        }
    }

    /// Returns whether a quorum, the own validator included, has answered for every slot.
    fn has_quorum(&self, committee: &Committee) -> bool {
        committee.get_size() - self.unanswered.len() >= committee.get_quorum()
    }

    fn lacks_active_peer(&self, active: ValidatorSet) -> bool {
        self.unanswered.iter().any(|peer| active.contains(peer))
    }

    /// Returns when the query ends if nothing more arrives, or `None` if it needs more replies.
    pub(super) fn get_end_time(
        &self,
        committee: &Committee,
        active: ValidatorSet,
    ) -> Option<Duration> {
        // A quorum's answers may take long on a slow link. The last f peers may be faulty, and imitate one.
        if self.awaited_count > 0 && !self.has_quorum(committee) {
            let may_await_only_faulty = self.awaited_count <= committee.get_max_faulty();
            return may_await_only_faulty.then(|| self.finish_time + MAX_RESPONSE_DURATION);
        }
        // It also waits after a rejection, so that the next recheck does not meet the same overload.
        if matches!(self.kind, QueryKind::Recheck { .. }) && self.lacks_active_peer(active) {
            return Some(self.start_time + RECHECK_TIMEOUT);
        }
        if self.awaited_count == 0 {
            return Some(self.start_time);
        }
        let timeout = match self.kind {
            QueryKind::Round | QueryKind::Recheck { .. } => STRAGGLER_TIMEOUT,
            QueryKind::Retry => RETRY_STRAGGLER_TIMEOUT,
        };
        Some(self.start_time + timeout)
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

    /// Returns the transfers to complete, and a recheck at `peers` of those that must wait for an
    /// `active` one. A transfer that f + 1 validators have applied is left to catch-up, because an honest
    /// archive holds it.
    pub(super) fn into_abandoned(
        self,
        committee: &Committee,
        peers: ValidatorSet,
        active: ValidatorSet,
        now: Duration,
    ) -> (Vec<SignedTransfer>, Self) {
        let number = if let QueryKind::Recheck { number } = self.kind { number + 1 } else { 1 };
        let needs_recheck = number <= MAX_RECHECK_COUNT && self.lacks_active_peer(active);
        let (quorum, has_quorum) = (committee.get_quorum(), self.has_quorum(committee));
        let (mut abandoned, mut rechecked) = (Vec::new(), Vec::new());
        for mut lock in self.slots {
            let own = lock.evidence.transfers.remove(0);
            let has_quorum_of_locks = 1 + own.lock_count >= quorum;
            let is_abandoned = !lock.is_proven
                && has_quorum
                && 1 + lock.evidence.reply_count >= quorum
                && lock.evidence.applied_count <= committee.get_max_faulty()
                && (has_quorum_of_locks || !lock.needs_quorum_of_locks);
            if is_abandoned && (has_quorum_of_locks || !needs_recheck) {
                abandoned.push(own.signed);
            } else if is_abandoned {
                rechecked.push(StaleLock::new(own.signed, false, false));
            }
        }
        (abandoned, Self::new(QueryKind::Recheck { number }, rechecked, peers, now))
    }
}
