//! The check for a newer copy of the store, which may have made a payment that this one cancels.
//!
//! It precedes the cancellation and only gathers evidence: the payments stay queued, and the wallet neither
//! makes nor refuses one meanwhile.

use std::time::Duration;

use quorumpay_protocol::{Amount, Sequence};

/// Each of a wallet's four routes gets an attempt.
const MAX_ATTEMPTS: u32 = 4;
/// After this time, any failure ends the check. Three silent gateways take 15 s.
const RETRY_TIMEOUT: Duration = Duration::from_secs(18);

/// What a wallet has learned about other copies of its store since its opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CopyStatus {
    /// No quorum has shown its certificates, locks and proposals.
    #[default]
    Unchecked,
    /// A certificate, lock or proposal is another copy's, or may be.
    UnknownTransfer,
    /// A quorum holds no certificate, lock or proposal of another copy.
    Verified,
}

#[derive(Default)]
pub(super) struct CopyCheck {
    status: CopyStatus,
    /// The account's next sequence when a quorum first answered.
    first_sequence: Option<Sequence>,
    /// The last slot that a quorum showed without an unknown lock while the wallet had a pending transfer.
    pending_sequence: Option<Sequence>,
    /// The slot that the check has found unused, and then revoked.
    revoked_sequence: Option<Sequence>,
    /// The first bytes of a nonce above that of each query that the validators have shown.
    pub min_query_nonce: [u8; 8],
    /// Whether the check only reads the status, as a dry run does. It then closes no slot.
    pub is_read_only: bool,
    /// Present while the check runs.
    attempts: Option<Attempts>,
}

/// Bounds the failures for which a caller waits.
#[derive(Default)]
pub(super) struct Attempts {
    failure_count: u32,
    /// Set by the first action. The failure of an earlier action does not count.
    deadline: Option<Duration>,
}

impl Attempts {
    pub fn record_action(&mut self, now: Duration) {
        self.deadline.get_or_insert(now + RETRY_TIMEOUT);
    }

    /// Returns whether that was the last attempt.
    pub fn record_failure(&mut self, now: Duration) -> bool {
        self.failure_count += u32::from(self.deadline.is_some());
        self.failure_count >= MAX_ATTEMPTS || self.deadline.is_some_and(|time| now >= time)
    }
}

/// What the wallet knows about the account's next slot, from which the check takes its evidence.
#[derive(Clone, Copy)]
pub(super) struct NextSlot {
    pub sequence: Sequence,
    /// The account has provably used every earlier sequence.
    pub proven_sequence: Sequence,
    pub has_pending: bool,
    pub has_proposal: bool,
    /// Whether the slot is used, and an indexer has not returned its certificate.
    pub has_failed_lookup: bool,
    /// Whether the store is an outdated copy, or has an imported key.
    pub is_outdated: bool,
    /// Whether the wallet waits for the user to restore it.
    pub is_stopped: bool,
}

impl CopyCheck {
    pub fn is_running(&self, slot: NextSlot) -> bool {
        self.attempts.is_some() && !self.is_status_final(slot)
    }

    pub fn get_status(&self, slot: NextSlot) -> CopyStatus {
        // A proposal can lose its slot, so it does not count as a known transfer.
        let knows_transfers = slot.proven_sequence <= slot.sequence + u64::from(slot.has_pending);
        let is_own_slot = self.pending_sequence == Some(slot.sequence) && knows_transfers;
        let is_behind = slot.proven_sequence > slot.sequence && !is_own_slot;
        // An indexer that returns can still show that the wallet's own transfer has used the slot.
        let has_unknown_slot = slot.is_stopped || (slot.has_failed_lookup && !knows_transfers);
        if self.is_newest_copy(slot.sequence) && !slot.is_outdated && knows_transfers {
            CopyStatus::Verified
        } else if slot.is_outdated || (is_behind && has_unknown_slot) {
            CopyStatus::UnknownTransfer
        } else if is_behind {
            // The certificate will show whose transfer has used the slot.
            CopyStatus::Unchecked
        } else {
            self.status
        }
    }

    pub fn set_status(&mut self, status: CopyStatus) {
        self.status = status;
    }

    /// A busy device can keep this one from ever seeing an open slot. But an earlier copy has not got past
    /// the first sequence, or the next one if validators lacked its last certificate.
    pub fn is_newest_copy(&self, next_sequence: Sequence) -> bool {
        self.status == CopyStatus::Verified
            || self.first_sequence.is_some_and(|first| next_sequence > first + 1)
    }

    /// A used slot counts even with a pending transfer, because another copy's may be certified instead.
    pub fn has_unfetched_transfers(&self, slot: NextSlot) -> bool {
        self.first_sequence.unwrap_or(slot.proven_sequence) > slot.sequence
    }

    pub fn has_heard_quorum(&self) -> bool {
        self.first_sequence.is_some()
    }

    /// Takes the signed reads of a quorum, which have updated `slot`.
    pub fn record_quorum(&mut self, slot: NextSlot) {
        self.first_sequence.get_or_insert(slot.proven_sequence.max(slot.sequence));
    }

    /// Takes the proof that a quorum is at `slot`, with at most `balance` and no unknown lock. A copy cannot
    /// have proposed without a balance, nor replaced a device's signed transfer. That of an owner
    /// is in no ballot.
    pub fn record_open_slot(&mut self, slot: NextSlot, balance: Amount) {
        self.pending_sequence = slot.has_pending.then_some(slot.sequence);
        if balance == Amount::ZERO || (slot.has_pending && slot.has_proposal) {
            self.status = CopyStatus::Verified;
        }
    }

    pub fn record_revocation(&mut self, sequence: Sequence) {
        self.revoked_sequence = Some(sequence);
    }

    /// Takes the certificate of a cancellation. If the check has revoked that slot, a copy can only have paid
    /// after the check.
    pub fn record_cancellation(&mut self, sequence: Sequence) {
        if self.revoked_sequence == Some(sequence) {
            self.status = CopyStatus::Verified;
        }
    }

    /// Each cancellation gets its own attempts, because the network may have returned just before it.
    pub fn start_attempts(&mut self, slot: NextSlot) {
        if !self.is_status_final(slot) {
            self.attempts.get_or_insert_default().failure_count = 0;
        }
    }

    pub fn record_action(&mut self, now: Duration) {
        self.attempts.iter_mut().for_each(|attempts| attempts.record_action(now));
    }

    /// Ends the check if it has an answer or no attempt left.
    pub fn record_result(&mut self, now: Duration, slot: NextSlot, has_failed: bool) {
        let is_final = self.is_status_final(slot);
        self.attempts.take_if(|attempts| is_final || (has_failed && attempts.record_failure(now)));
    }

    fn is_status_final(&self, slot: NextSlot) -> bool {
        slot.is_outdated
            || (slot.is_stopped && slot.proven_sequence > slot.sequence)
            || self.get_status(slot) == CopyStatus::Verified
    }
}
