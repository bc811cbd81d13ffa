//! The apply rule: apply a certified transfer when its sequence is next and the balance covers it,
//! whatever the local lock says, and otherwise defer it.
//!
//! Applying one certificate never disables another, so every delivery order ends in the same state.

use std::{borrow::Cow, sync::Arc};

use quorumpay_protocol::{
    Address, BatchId, BatchTree, HashedRecord, IndexSet, Record, Slot, Transfer, Vote, codec,
    compact::RecordHeader,
    message::{ApplyResult, RefusalReason},
};

use crate::{
    AccountIndex, ArchiveEntry, Ledger, Proposal, Resolution,
    deferred::DeferredPosition,
    log::{FORMAT_VERSION, LogEntry},
    resolve::ResolvedTransfer,
    table::{Flag, PREFETCH_GROUP_LENGTH},
};

/// A missed batch blocks less than one transfer of a later batch on average. More than this many in
/// a sample show a long gap, across which partial application would split every batch.
const MAX_BLOCKED_SAMPLES: usize = 8;
/// A record that is partly deferred is archived in parts, which all other relays fetch as duplicates.
/// A missed batch splits about three records until the relay supplies it, so more show a long gap.
const MAX_SPLIT_RECORDS: usize = 32;
const SAMPLE_LENGTH: usize = 2 * PREFETCH_GROUP_LENGTH;
/// After a long gap most transfers are blocked, so the first step of a sample usually decides.
const SAMPLE_STEP_LENGTH: usize = 2 * MAX_BLOCKED_SAMPLES;

/// Where a record comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordSource {
    /// A gateway or a client. A validator that is far behind declines the whole record.
    Live,
    /// Another validator's archive, in its order. Whatever can be applied is applied.
    CatchUp,
}

/// A certified transfer and its index in the batch.
type Leaf<'a> = (usize, ResolvedTransfer<'a>);

impl Ledger {
    /// Applies the transfers at `certified` of a batch. The caller has verified `votes`.
    pub fn apply_batch(
        &mut self,
        proposal: &Proposal,
        resolution: &Resolution,
        tree: &BatchTree,
        certified: &IndexSet,
        votes: &Arc<[Vote]>,
    ) -> ApplyResult {
        let transfers = resolution.attach(proposal.iter_transfers());
        let leaves: Vec<Leaf> = certified.iter().map(|index| (index, transfers[index])).collect();
        self.apply_leaves(tree, votes, &leaves, RecordSource::Live)
    }

    /// Applies a record that the caller has verified.
    pub fn apply_record(&mut self, hashed: &HashedRecord, source: RecordSource) -> ApplyResult {
        let resolution = Resolution::new(&self.accounts, &hashed.record.transfers);
        self.apply_resolved_record(hashed, &resolution, source)
    }

    /// Applies a record from [`crate::RecordConverter::import_record`] that the caller has verified.
    pub fn apply_imported_record(
        &mut self,
        hashed: &HashedRecord,
        mut resolution: Resolution,
    ) -> ApplyResult {
        resolution.complete(&self.accounts, &hashed.record.transfers);
        self.apply_resolved_record(hashed, &resolution, RecordSource::CatchUp)
    }

    fn apply_resolved_record(
        &mut self,
        hashed: &HashedRecord,
        resolution: &Resolution,
        source: RecordSource,
    ) -> ApplyResult {
        let Record { indexes, transfers, votes, .. } = &hashed.record;
        let leaves: Vec<Leaf> = indexes.iter().zip(resolution.attach(transfers)).collect();
        self.apply_leaves(&hashed.tree, votes, &leaves, source)
    }

    fn apply_leaves(
        &mut self,
        tree: &BatchTree,
        votes: &Arc<[Vote]>,
        leaves: &[Leaf],
        source: RecordSource,
    ) -> ApplyResult {
        if source == RecordSource::Live && self.decide_to_decline(leaves) {
            return ApplyResult::Declined;
        }
        let previous_count = self.applied_count;
        let mut released = Vec::new();
        let blocked = self.apply_step(tree, votes, leaves, &mut released);
        let mut is_kept = true;
        let new: Vec<Leaf> =
            blocked.iter().filter(|leaf| !self.is_deferred(&leaf.1)).copied().collect();
        if !new.is_empty() {
            is_kept = self.defer_leaves(tree, votes, &new);
            // A later transfer of this record may have funded an earlier one.
            released.extend(
                new.iter().filter_map(|leaf| self.deferred.find(leaf.1.transfer.get_slot())),
            );
        }
        self.apply_released(released);
        let indexes = leaves.iter().map(|(index, _)| *index).collect();
        let id = tree.get_batch_id().compute_record_id(&indexes);
        match blocked.iter().all(|leaf| self.check_debit(&leaf.1) == Err(RefusalReason::Applied)) {
            true if self.applied_count == previous_count => ApplyResult::Duplicate(id),
            true => ApplyResult::Applied(id),
            false if is_kept => ApplyResult::Deferred(id),
            false => ApplyResult::Declined,
        }
    }

    /// Returns whether a live record is left to catch-up. After one such record, nothing more is
    /// deferred until catch-up has emptied the deferred set.
    fn decide_to_decline(&mut self, leaves: &[Leaf]) -> bool {
        let sample = leaves.iter().take(SAMPLE_LENGTH).map(|(_, resolved)| resolved);
        let blocked_count = self.count_blocked(sample);
        self.is_far_behind = blocked_count > MAX_BLOCKED_SAMPLES
            || self.deferred.get_partial_count() >= MAX_SPLIT_RECORDS
            || self.deferred.is_full()
            || (self.is_far_behind && !self.deferred.is_empty());
        self.is_far_behind && blocked_count > 0
    }

    /// Returns whether the ledger is so far behind that it would decline a live record with
    /// `transfers`. The caller then need neither verify that record nor look up its accounts.
    pub fn is_far_behind<'a>(&self, transfers: impl Iterator<Item = &'a Transfer>) -> bool {
        self.is_far_behind && {
            let sample: Vec<_> = transfers.take(SAMPLE_LENGTH).collect();
            let mut blocked_count = 0;
            sample.chunks(SAMPLE_STEP_LENGTH).any(|step| {
                let resolution = Resolution::new(&self.accounts, step.iter().copied());
                blocked_count += self.count_blocked(resolution.attach(step.iter().copied()).iter());
                blocked_count > MAX_BLOCKED_SAMPLES
            })
        }
    }

    /// Counts the transfers that wait for others and are not deferred yet.
    fn count_blocked<'a>(
        &self,
        sample: impl Iterator<Item = &'a ResolvedTransfer<'a>> + Clone,
    ) -> usize {
        self.accounts.prefetch(sample.clone().filter_map(|resolved| resolved.sender));
        let is_blocked = |resolved: &&ResolvedTransfer| {
            self.check_debit(resolved).is_err_and(|reason| reason != RefusalReason::Applied)
        };
        sample.filter(is_blocked).filter(|resolved| !self.is_deferred(resolved)).count()
    }

    fn is_deferred(&self, resolved: &ResolvedTransfer) -> bool {
        self.deferred.find(resolved.transfer.get_slot()).is_some()
    }

    /// Applies what it can of `leaves` in order, as one record, and returns the blocked ones.
    fn apply_step<'a>(
        &mut self,
        tree: &BatchTree,
        votes: &Arc<[Vote]>,
        leaves: &[Leaf<'a>],
        released: &mut Vec<DeferredPosition>,
    ) -> Vec<Leaf<'a>> {
        let (mut indexes, mut blocked) = (IndexSet::default(), Vec::new());
        let mut compact_transfers = Vec::with_capacity(24 * leaves.len());
        for (position, leaf @ (index, resolved)) in leaves.iter().enumerate() {
            if position % PREFETCH_GROUP_LENGTH == 0 {
                let group = leaves[position..].iter().take(PREFETCH_GROUP_LENGTH);
                self.accounts.prefetch(group.flat_map(|(_, resolved)| resolved.iter_accounts()));
            }
            match self.execute_transfer(resolved, released) {
                Ok(()) => {
                    indexes.push(*index);
                    resolved.push_compact(&mut compact_transfers);
                }
                Err(RefusalReason::Applied) => {}
                Err(_) => blocked.push(*leaf),
            }
        }
        if !indexes.is_empty() {
            let (leaf_count, cover) = (tree.get_leaf_count(), tree.get_cover(indexes.iter()));
            let header = RecordHeader { leaf_count, indexes, cover, votes: votes.clone() };
            let mut payload = codec::encode(&(FORMAT_VERSION, &header));
            payload.extend_from_slice(&compact_transfers);
            let batch_id = tree.get_batch_id();
            self.changes
                .append_entry(&LogEntry::Apply { batch_id, record: Cow::Borrowed(&payload) });
            self.archive_record(&batch_id, &header.indexes, votes, payload);
        }
        blocked
    }

    /// Debits and credits atomically, and adds to `released` each deferred transfer that may now
    /// apply. No sum overflows, because the supply fits in 64 bits.
    #[inline]
    pub(crate) fn execute_transfer(
        &mut self,
        resolved: &ResolvedTransfer,
        released: &mut Vec<DeferredPosition>,
    ) -> Result<(), RefusalReason> {
        let sender = self.check_debit(resolved)?;
        self.save_for_snapshot(sender);
        self.release_slot(sender);
        let account = &mut self.accounts[sender];
        account.balance -= resolved.transfer.get_total().0;
        account.next_sequence += 1;
        account.set_last_record(self.archive.record_count);
        if self.may_have_deferred(sender) {
            self.deferred.remove(resolved.transfer.get_slot());
            released.extend(self.find_next_deferred(sender));
        }
        for (output, recipient) in resolved.transfer.get_outputs().iter().zip(resolved.recipients) {
            let recipient =
                recipient.unwrap_or_else(|| self.find_or_create_account(&output.recipient));
            self.save_for_snapshot(recipient);
            self.accounts[recipient].add_credit(output.amount);
            if self.may_have_deferred(recipient) {
                released.extend(self.find_next_deferred(recipient));
            }
        }
        Ok(())
    }

    fn find_or_create_account(&mut self, address: &Address) -> AccountIndex {
        let account = self.accounts.find_or_create(address);
        // A transfer can be deferred before its sender has an account.
        if !self.deferred.is_empty() {
            self.accounts[account].set_flag(Flag::MayHaveDeferred);
        }
        account
    }

    /// Saves most lookups in the deferred set, which stays occupied throughout a catch-up.
    #[inline]
    fn may_have_deferred(&mut self, account: AccountIndex) -> bool {
        if self.deferred.is_empty() {
            self.accounts[account].take_flag(Flag::MayHaveDeferred);
        }
        self.accounts[account].has_flag(Flag::MayHaveDeferred)
    }

    fn find_next_deferred(&self, account: AccountIndex) -> Option<DeferredPosition> {
        let sender = *self.accounts.get_address(account);
        self.deferred.find(&Slot { sender, sequence: self.accounts[account].next_sequence })
    }

    pub(crate) fn archive_record(
        &mut self,
        batch_id: &BatchId,
        indexes: &IndexSet,
        votes: &[Vote],
        payload: Vec<u8>,
    ) {
        let id = batch_id.compute_record_id(indexes);
        self.archive.advance(&id);
        self.applied_count += indexes.len() as u64;
        self.roster.record_votes(batch_id, votes);
        self.changes.records.push(ArchiveEntry { id: id.0, chain: self.archive.chain.0, payload });
    }

    /// Keeps `leaves` durably if there is room, and returns whether there was.
    fn defer_leaves(&mut self, tree: &BatchTree, votes: &Arc<[Vote]>, leaves: &[Leaf]) -> bool {
        if self.deferred.is_full() {
            return false;
        }
        let indexes: IndexSet = leaves.iter().map(|(index, _)| *index).collect();
        let record = Record {
            leaf_count: tree.get_leaf_count(),
            cover: tree.get_cover(indexes.iter()),
            indexes,
            votes: votes.clone(),
            transfers: leaves.iter().map(|(_, resolved)| resolved.transfer.clone()).collect(),
        };
        self.changes.append_entry(&LogEntry::Defer(record.clone()));
        self.restore_deferred(record).expect("part of a valid record is valid");
        true
    }

    /// Applies deferred transfers until none can be. Those of one record share a step if they can.
    fn apply_released(&mut self, mut released: Vec<DeferredPosition>) {
        while !released.is_empty() {
            let mut round = std::mem::take(&mut released);
            round.sort_unstable();
            round.dedup();
            for group in round.chunk_by(|left, right| left.0 == right.0) {
                let Some(hashed) = self.deferred.get_record(&group[0].0) else { continue };
                let Record { indexes, transfers, votes, .. } = &hashed.record;
                let indexes: Vec<usize> = indexes.iter().collect();
                let transfers = group.iter().map(|(_, position)| &transfers[*position]);
                let resolution = Resolution::new(&self.accounts, transfers.clone());
                let indexes = group.iter().map(|(_, position)| indexes[*position]);
                let leaves: Vec<Leaf> = indexes.zip(resolution.attach(transfers)).collect();
                self.apply_step(&hashed.tree, votes, &leaves, &mut released);
            }
        }
    }
}
