//! Runs the apply rule over certified transfers: applies, defers, logs and archives them.

use std::borrow::Cow;

use quorumpay_protocol::{
    Amount, BatchId, BatchTree, HashedRecord, IndexSet, NetworkId, Record, Sequence, Slot,
    VoteList,
    compact::{AccountIndex, RecordHeader},
    message::ApplyResult,
};

use crate::{
    format::{LogEntry, encode_record_entry},
    local::{LocalState, deferred::DeferredPosition},
    prepared::{PreparedTransfer, PreparedTransfers, SimplePayment},
    replicated::{AccountStore, ResolvedTransfer},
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
pub type Leaf<'a> = (usize, PreparedTransfer<'a>);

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
        prepared: &PreparedTransfers,
        source: RecordSource,
    ) -> ApplyResult {
        let Record { indexes, transfers, votes, .. } = &hashed.record;
        let leaves: Vec<Leaf> = indexes.iter().zip(prepared.attach_transfers(transfers)).collect();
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
            let transfers = leaves.iter().map(|(_, prepared)| *prepared);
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
        let is_applied = |(_, prepared): &Leaf| {
            let (_, sender) = prepared.get_resolved().read_sender(self.accounts.get_table());
            decide_apply(prepared.transfer, &sender) == ApplyDecision::AlreadyApplied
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
        let transfer = resolved.transfer;
        let (sender, state) = resolved.read_sender(self.accounts.get_table());
        let decision = decide_apply(transfer, &state);
        if decision != ApplyDecision::Apply {
            return decision;
        }
        let sender = sender.expect("the apply rule defers a transfer without an account");
        let (slot, total) = (transfer.get_slot(), transfer.get_total());
        let own_credits = transfer.iter_credits().filter(|credit| *credit.address == slot.sender);
        self.debit_sender(
            sender,
            slot,
            (slot.sequence, total),
            own_credits.map(|credit| credit.amount),
        );
        let credits = transfer.iter_credits().zip(resolved.recipients);
        let credit_count = credits.len();
        if credit_count > 1 {
            let unresolved = credits.clone().filter(|(_, recipient)| recipient.is_none());
            self.accounts.get_table().prefetch_index(unresolved.map(|(credit, _)| credit.address));
        }
        let (accounts, deferred) = (&mut *self.accounts, &self.local.deferred);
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

    /// [`Self::apply_transfer`], which reads only the preparation of a simple payment.
    #[inline]
    fn apply_prepared(&mut self, prepared: &PreparedTransfer) -> ApplyDecision {
        let Some(payment) = prepared.confirm_payment(self.accounts.get_table()) else {
            return self.apply_transfer(&prepared.get_resolved());
        };
        let SimplePayment { sender, recipient, sequence, amount } = payment;
        self.debit_sender(sender, prepared.transfer.get_slot(), (sequence, amount), []);
        self.accounts.get_account_mut(recipient).add_credit(amount);
        self.local.deferred.handle_credit(self.accounts, recipient, &mut self.retry_queue);
        ApplyDecision::Apply
    }

    /// `sequence` and `total` are those of the transfer for `slot`, which is read only if the sender may have deferred ones.
    #[inline]
    fn debit_sender(
        &mut self,
        sender: AccountIndex,
        slot: &Slot,
        (sequence, total): (Sequence, Amount),
        own_credits: impl IntoIterator<Item = Amount>,
    ) {
        let LocalState { locks, deferred, proposals, log, .. } = self.local;
        let position = log.get_archive_cursor().position;
        self.accounts.debit_account(sender, sequence, total, own_credits, position);
        locks.clear_slot(self.accounts, sender);
        proposals.remove_entry(sender);
        deferred.handle_debit(self.accounts, sender, slot, &mut self.retry_queue);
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
            let accounts = group.iter().flat_map(|(_, prepared)| prepared.get_accounts());
            self.accounts.get_table().prefetch(accounts.flatten().copied());
            for leaf @ (index, prepared) in group {
                match self.apply_prepared(prepared) {
                    ApplyDecision::Apply => {
                        indexes.push(*index);
                        compact_transfers.extend_from_slice(prepared.get_compact());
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
        let new: Vec<_> = (blocked.iter().map(|(index, prepared)| (*index, prepared.transfer)))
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
                let view = self.accounts.get_table().get_view();
                let prepared = PreparedTransfers::from_view(view, transfers.clone());
                let leaves: Vec<Leaf> = indexes.zip(prepared.attach_transfers(transfers)).collect();
                self.apply_step(&hashed.tree, votes, &leaves);
            }
        }
    }
}
