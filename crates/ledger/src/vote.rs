//! The vote rule: accept a transfer if its sequence is next, the balance covers it, the slot is
//! unlocked or locked on it, and its signature is valid. Accepting locks; refusing never does.
//!
//! Signatures are most of the cost, so [`Ledger::screen_batch`] filters by state first, the caller
//! verifies the rest on another thread, and [`Ledger::lock_batch`] checks the state again.

use std::{cmp::Ordering, sync::Arc, time::Duration};

use quorumpay_protocol::{Batch, IndexSet, SignedTransfer, message::RefusalReason};

use crate::{
    AccountIndex, Ledger, Proposal, Resolution,
    locks::LockState,
    log::{LogEntry, LoggedLocks},
    resolve::ResolvedTransfer,
    table::PREFETCH_GROUP_LENGTH,
};

/// The result of the first pass over a batch.
pub struct Screening {
    pub resolution: Resolution,
    /// For each transfer, why it is refused without a look at its signature.
    refusals: Vec<Option<RefusalReason>>,
}

impl Screening {
    /// Iterates over the indexes of the transfers whose signatures the caller must verify.
    pub fn iter_candidates(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.refusals.len()).filter(|index| self.refusals[*index].is_none())
    }
}

impl Ledger {
    /// Checks the sequence and the balance, as both the vote rule and the apply rule require, and
    /// returns the sender's account.
    #[inline]
    pub(crate) fn check_debit(
        &self,
        resolved: &ResolvedTransfer,
    ) -> Result<AccountIndex, RefusalReason> {
        let sender = resolved.find_sender(&self.accounts);
        let state = sender.map(|sender| self.accounts[sender].get_state()).unwrap_or_default();
        match resolved.transfer.get_slot().sequence.cmp(&state.next_sequence) {
            Ordering::Less => Err(RefusalReason::Applied),
            Ordering::Greater => Err(RefusalReason::SequenceGap),
            Ordering::Equal => sender
                .filter(|_| state.balance >= resolved.transfer.get_total())
                .ok_or(RefusalReason::InsufficientFunds),
        }
    }

    pub fn screen_batch(&self, batch: &Batch) -> Screening {
        let transfers = batch.transfers.iter().map(|signed| &signed.transfer);
        let resolution = Resolution::new(&self.accounts, transfers.clone());
        let mut refusals = Vec::with_capacity(batch.transfers.len());
        for group in resolution.attach(transfers).chunks(PREFETCH_GROUP_LENGTH) {
            self.accounts.prefetch(group.iter().filter_map(|resolved| resolved.sender));
            refusals.extend(group.iter().map(|resolved| self.screen_transfer(resolved)));
        }
        Screening { resolution, refusals }
    }

    /// A transfer that follows a recent lock stays a candidate: a busy sender's next transfer
    /// arrives right behind the certificate, which is usually applied before the second check.
    fn screen_transfer(&self, resolved: &ResolvedTransfer) -> Option<RefusalReason> {
        let follows_lock = |sender| {
            self.get_recent_lock(sender).is_some()
                && self.accounts[sender].next_sequence + 1 == resolved.transfer.get_slot().sequence
        };
        self.check_debit(resolved).err().filter(|_| !resolved.sender.is_some_and(follows_lock))
    }

    /// Decides on a batch whose candidates all have valid signatures. Returns the refused indexes
    /// and the reason for each. The other transfers are locked.
    pub fn lock_batch(
        &mut self,
        proposal: &Arc<Proposal>,
        screening: &Screening,
        now: Duration,
    ) -> (IndexSet, Vec<RefusalReason>) {
        let transfers = screening.resolution.attach(proposal.iter_transfers());
        let (mut refused, mut reasons) = (IndexSet::default(), Vec::new());
        let mut compact_transfers = Vec::with_capacity(24 * transfers.len());
        let mut signatures = Vec::with_capacity(transfers.len());
        let mut conflicts = Vec::new();
        for (index, resolved) in transfers.iter().enumerate() {
            if index % PREFETCH_GROUP_LENGTH == 0 {
                let group = transfers[index..].iter().take(PREFETCH_GROUP_LENGTH);
                self.accounts.prefetch(group.filter_map(|resolved| resolved.sender));
            }
            let signed = &proposal.batch.transfers[index];
            let sender = screening.refusals[index].map_or_else(|| self.check_debit(resolved), Err);
            let reason = match sender.map(|sender| (sender, self.get_lock_state(sender))) {
                Ok((sender, LockState::Unlocked)) => {
                    self.insert_lock(sender, proposal, index, now, self.log_position + 1);
                    resolved.push_compact(&mut compact_transfers);
                    signatures.push(signed.signature);
                    continue;
                }
                Ok((_, LockState::Locked(id))) if id == proposal.ids[index] => continue,
                Ok(_) => {
                    conflicts.push(signed);
                    RefusalReason::Conflict
                }
                Err(RefusalReason::Applied)
                    if self.find_last_record(signed.transfer.get_slot()).is_none() =>
                {
                    RefusalReason::AppliedEarlier
                }
                Err(reason) => reason,
            };
            refused.push(index);
            reasons.push(reason);
        }
        if !signatures.is_empty() {
            let locks = LoggedLocks { transfers: compact_transfers, signatures };
            self.changes.append_entry(&LogEntry::Lock(locks));
            self.log_position += 1;
        }
        // A conflict may be with a lock of this batch, so it follows that lock in the log.
        for signed in conflicts {
            self.store_conflict(vec![signed.clone()], false);
        }
        (refused, reasons)
    }

    /// Returns the reported locks that [`Self::adopt_locks`] would not ignore: those whose slot is
    /// neither applied, nor locked on the same transfer, nor abstained on.
    pub fn select_new_locks(&self, proposal: &Proposal) -> Arc<Proposal> {
        let Screening { resolution, refusals } = self.screen_batch(&proposal.batch);
        let resolved = resolution.attach(proposal.iter_transfers());
        let is_new = |index: &usize| match (refusals[*index], resolved[*index].sender) {
            (None, Some(sender)) => match self.get_lock_state(sender) {
                LockState::Unlocked => true,
                LockState::Locked(id) => id != proposal.ids[*index],
                LockState::Abstaining => false,
            },
            (refusal, _) => refusal != Some(RefusalReason::Applied),
        };
        let (transfers, ids) = ((0..refusals.len()).filter(is_new))
            .map(|index| (proposal.batch.transfers[index].clone(), proposal.ids[index]))
            .unzip();
        Arc::new(Proposal { batch: Arc::new(Batch { transfers }), ids })
    }

    /// Takes over locks with verified signatures that another validator reported, and abstains
    /// where they conflict. Returns those that it cannot judge until it has applied more.
    pub fn adopt_locks(&mut self, proposal: &Arc<Proposal>, now: Duration) -> Vec<SignedTransfer> {
        let screening = self.screen_batch(&proposal.batch);
        let (refused, reasons) = self.lock_batch(proposal, &screening, now);
        let mut undecided = Vec::new();
        for (index, reason) in refused.iter().zip(reasons) {
            let signed = proposal.batch.transfers[index].clone();
            match reason {
                RefusalReason::Applied | RefusalReason::AppliedEarlier => {}
                RefusalReason::Conflict => self.store_conflict(vec![signed], true),
                RefusalReason::SequenceGap | RefusalReason::InsufficientFunds => {
                    undecided.push(signed)
                }
            }
        }
        undecided
    }
}
