//! Runs the apply rule over certified transfers: applies, defers, logs and archives them.

use std::borrow::Cow;

use quorumpay_protocol::{
    BatchId, BatchTree, HashedRecord, IndexSet, NetworkId, Record, VoteList, compact::RecordHeader,
    message::ApplyResult,
};

use crate::{
    format::{LogEntry, encode_record_entry},
    local::{LocalState, deferred::DeferredPosition},
    replicated::{AccountStore, ResolvedAccounts, ResolvedTransfer},
    rules::{ApplyDecision, decide_apply},
    table::PREFETCH_GROUP_LENGTH,
};

/// Where a record comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordSource {
    /// A gateway or a client. A validator that is far behind declines the whole record.
    Live,
    /// Another validator's archive, in its order. Whatever can be applied is applied.
    CatchUp,
}

/// A certified transfer and its index in the batch.
pub type Leaf<'a> = (usize, ResolvedTransfer<'a>);

/// Applies one record, and then the deferred transfers that it unblocks.
pub struct RecordApplier<'a> {
    network_id: &'a NetworkId,
    accounts: &'a mut AccountStore,
    local: &'a mut LocalState,
    /// The deferred transfers whose sender's state has changed since the apply rule last saw them.
    retry_queue: Vec<DeferredPosition>,
}

impl<'a> RecordApplier<'a> {
    pub fn new(
        network_id: &'a NetworkId,
        accounts: &'a mut AccountStore,
        local: &'a mut LocalState,
    ) -> Self {
        Self { network_id, accounts, local, retry_queue: Vec::new() }
    }

    pub fn apply_record(
        self,
        hashed: &HashedRecord,
        resolved_accounts: &ResolvedAccounts,
        source: RecordSource,
    ) -> ApplyResult {
        let Record { indexes, transfers, votes, .. } = &hashed.record;
        let leaves: Vec<Leaf> =
            indexes.iter().zip(resolved_accounts.attach_transfers(transfers)).collect();
        self.apply_leaves(&hashed.tree, votes, &leaves, source)
    }

    /// Applies or defers `leaves` of `tree`, which `votes` certify.
    pub fn apply_leaves(
        mut self,
        tree: &BatchTree,
        votes: &VoteList,
        leaves: &[Leaf],
        source: RecordSource,
    ) -> ApplyResult {
        if source == RecordSource::Live {
            let LocalState { decline_policy, deferred, .. } = self.local;
            let transfers = leaves.iter().map(|(_, resolved)| resolved);
            if decline_policy.decide_to_decline(self.accounts.get_table(), deferred, transfers) {
                return ApplyResult::Declined;
            }
        }
        let previous_count = self.accounts.get_applied_count();
        let blocked = self.apply_step(tree, votes, leaves);
        let is_deferred = self.defer_leaves(tree, votes, &blocked);
        self.retry_deferred_transfers();

        let indexes = leaves.iter().map(|(index, _)| *index).collect();
        let id = tree.get_batch_id().compute_record_id(&indexes);
        let is_applied = |(_, resolved): &Leaf| {
            let (_, sender) = resolved.read_sender(self.accounts.get_table());
            decide_apply(resolved.transfer, &sender) == ApplyDecision::AlreadyApplied
        };
        match blocked.iter().all(is_applied) {
            true if self.accounts.get_applied_count() == previous_count => {
                ApplyResult::Duplicate(id)
            }
            true => ApplyResult::Applied(id),
            false if is_deferred => ApplyResult::Deferred(id),
            false => ApplyResult::Declined,
        }
    }

    /// Returns the decision of the apply rule, and performs the debit and the credits if it is
    /// [`ApplyDecision::Apply`]. The caller then passes the transfer to [`Self::archive_record`].
    #[inline]
    pub fn apply_transfer(&mut self, resolved: &ResolvedTransfer) -> ApplyDecision {
        let (accounts, transfer) = (&mut *self.accounts, resolved.transfer);
        let LocalState { locks, deferred, proposals, log, .. } = self.local;
        let (sender, state) = resolved.read_sender(accounts.get_table());
        let decision = decide_apply(transfer, &state);
        if decision != ApplyDecision::Apply {
            return decision;
        }
        let sender = sender.expect("a sender with a positive balance has an account");
        accounts.debit_account(sender, transfer, log.get_archive_cursor().position);
        locks.clear_slot(accounts, sender);
        proposals.remove_entry(sender);
        deferred.handle_debit(accounts, sender, transfer.get_slot(), &mut self.retry_queue);
        let credits = transfer.iter_credits().zip(resolved.recipients);
        let credit_count = credits.len();
        if credit_count > 1 {
            let unresolved = credits.clone().filter(|(_, recipient)| recipient.is_none());
            accounts.get_table().prefetch_index(unresolved.map(|(credit, _)| credit.address));
        }
        let mut credits = credits.map(|(credit, recipient)| {
            let recipient = recipient.unwrap_or_else(|| {
                let recipient = accounts.find_or_create_account(credit.address);
                deferred.handle_new_account(accounts, recipient);
                recipient
            });
            (recipient, credit.amount)
        });
        // Other threads read the rows, and must see all of a transfer's changes to an account, or none.
        let (single, mut sorted);
        let credits = if credit_count > 1 {
            sorted = Vec::from_iter(credits);
            sorted.sort_unstable_by_key(|(recipient, _)| *recipient);
            &sorted[..]
        } else {
            single = credits.next();
            single.as_slice()
        };
        for group in credits.chunk_by(|left, right| left.0 == right.0) {
            let recipient = group[0].0;
            if recipient != sender {
                let mut account = accounts.get_account_mut(recipient);
                group.iter().for_each(|(_, amount)| account.add_credit(*amount));
            }
            deferred.handle_credit(accounts, recipient, &mut self.retry_queue);
        }
        decision
    }

    pub fn retry_all_deferred_transfers(mut self) {
        self.retry_queue.extend(self.local.deferred.iter_positions());
        self.retry_deferred_transfers();
    }

    /// Archives the record of the transfers that were applied since the previous record.
    pub fn archive_record(&mut self, batch_id: &BatchId, header: &RecordHeader, payload: Vec<u8>) {
        self.local.incarnations.record_votes(batch_id, &header.votes);
        self.local.log.archive_record(batch_id.compute_record_id(&header.indexes), payload);
    }

    /// Applies `leaves` in order, as one record, and returns those that the apply rule defers.
    fn apply_step<'b>(
        &mut self,
        tree: &BatchTree,
        votes: &VoteList,
        leaves: &[Leaf<'b>],
    ) -> Vec<Leaf<'b>> {
        let (mut indexes, mut blocked) = (IndexSet::default(), Vec::new());
        let mut compact_transfers =
            Vec::with_capacity(ResolvedTransfer::RESERVED_BYTES * leaves.len());
        for group in leaves.chunks(PREFETCH_GROUP_LENGTH) {
            let accounts = group.iter().flat_map(|(_, resolved)| resolved.iter_accounts());
            self.accounts.get_table().prefetch(accounts);
            for leaf @ (index, resolved) in group {
                match self.apply_transfer(resolved) {
                    ApplyDecision::Apply => {
                        indexes.push(*index);
                        resolved.push_compact(&mut compact_transfers);
                    }
                    ApplyDecision::Defer => blocked.push(*leaf),
                    ApplyDecision::AlreadyApplied => {}
                }
            }
        }
        if !indexes.is_empty() {
            let (leaf_count, cover) = (tree.get_leaf_count(), tree.get_cover(indexes.iter()));
            let header = RecordHeader { leaf_count, indexes, cover, votes: votes.clone() };
            let payload = encode_record_entry(&header, &compact_transfers);
            let batch_id = tree.get_batch_id();
            let entry = LogEntry::Apply { batch_id, record: Cow::Borrowed(&payload) };
            self.local.log.append_entry(&entry);
            self.archive_record(&batch_id, &header, payload);
        }
        blocked
    }

    /// Adds `blocked` to the deferred set unless it is full, and returns whether it holds them all.
    fn defer_leaves(&mut self, tree: &BatchTree, votes: &VoteList, blocked: &[Leaf]) -> bool {
        let LocalState { deferred, log, .. } = self.local;
        let new: Vec<_> = (blocked.iter().map(|(index, resolved)| (*index, resolved.transfer)))
            .filter(|(_, transfer)| !deferred.contains_slot(transfer.get_slot()))
            .collect();
        if new.is_empty() {
            return true;
        }
        if deferred.is_full() {
            return false;
        }
        let indexes: IndexSet = new.iter().map(|(index, _)| *index).collect();
        let record = Record {
            leaf_count: tree.get_leaf_count(),
            cover: tree.get_cover(indexes.iter()),
            indexes,
            votes: votes.clone(),
            transfers: new.iter().map(|(_, transfer)| (*transfer).clone()).collect(),
        };
        log.append_entry(&LogEntry::Defer(record.clone()));
        let hashed =
            record.compute_hashes(self.network_id).expect("part of a valid record is valid");
        deferred.insert_record(self.accounts, hashed);
        // A later transfer of this record may have funded an earlier one.
        let positions =
            new.iter().filter_map(|(_, transfer)| deferred.find_slot(transfer.get_slot()));
        self.retry_queue.extend(positions);
        true
    }

    /// Applies deferred transfers until none can be. Those of one record share a step if they can.
    fn retry_deferred_transfers(&mut self) {
        while !self.retry_queue.is_empty() {
            let mut round = std::mem::take(&mut self.retry_queue);
            round.sort_unstable();
            round.dedup();
            for group in round.chunk_by(|left, right| left.record_id == right.record_id) {
                let Some(hashed) = self.local.deferred.get_record(&group[0].record_id) else {
                    continue;
                };
                let Record { indexes, transfers, votes, .. } = &hashed.record;
                let indexes: Vec<usize> = indexes.iter().collect();
                let indexes = group.iter().map(|position| indexes[position.offset]);
                let transfers = group.iter().map(|position| &transfers[position.offset]);
                let resolved = ResolvedAccounts::new(self.accounts.get_table(), transfers.clone());
                let leaves: Vec<Leaf> = indexes.zip(resolved.attach_transfers(transfers)).collect();
                self.apply_step(&hashed.tree, votes, &leaves);
            }
        }
    }
}
