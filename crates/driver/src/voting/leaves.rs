//! The transfers of one batch, and which of them are still open.

use std::sync::Arc;

use quorumpay_protocol::{
    Batch, BatchTree, HashedRecord, IndexSet, MISSING_HINT, PartialBatch, Record, Slot, TransferId,
    VoteList,
};

use crate::candidate::{Candidate, Charge, OpenBytes, TransferClass};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LeafState {
    /// It counts in [`OpenBytes::get_total`].
    Voting,
    /// It has no quorum, and no healthy validator that has yet to vote could change that.
    Blocked,
    /// More than f validators have refused it, for no common reason. It keeps its votes.
    Suspended,
    Certified,
    /// It has left the batch without a certificate.
    Removed,
}

impl LeafState {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Voting | Self::Blocked | Self::Suspended)
    }
}

pub struct Leaves {
    batch: Arc<Batch>,
    ids: Vec<TransferId>,
    charges: Vec<Charge>,
    states: Vec<LeafState>,
    open_count: usize,
    open_regular_count: usize,
    pub tree: BatchTree,
}

impl Leaves {
    pub fn new(candidates: Vec<Candidate>) -> Self {
        let (ids, charges, transfers): (Vec<_>, Vec<_>, Vec<_>) =
            candidates.into_iter().map(|each| (each.id, each.charge, each.transfer)).collect();
        let (tree, batch) = (BatchTree::build(&ids), Arc::new(Batch { transfers }));
        let (states, open_count) = (vec![LeafState::Voting; ids.len()], ids.len());
        let open_regular_count =
            charges.iter().filter(|charge| charge.class == TransferClass::Regular).count();
        Self { batch, ids, charges, states, open_count, open_regular_count, tree }
    }

    pub fn get_batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    pub fn get_count(&self) -> usize {
        self.ids.len()
    }

    pub fn get_open_count(&self) -> usize {
        self.open_count
    }

    /// Returns the number of open transfers whose clients are not restricted.
    pub fn get_open_regular_count(&self) -> usize {
        self.open_regular_count
    }

    pub fn is_regular(&self, index: usize) -> bool {
        self.charges[index].class == TransferClass::Regular
    }

    pub fn get_state(&self, index: usize) -> LeafState {
        self.states[index]
    }

    pub fn get_id(&self, index: usize) -> TransferId {
        self.ids[index]
    }

    pub fn get_slot(&self, index: usize) -> &Slot {
        self.batch.transfers[index].transfer.get_slot()
    }

    pub fn iter_open(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.states.len()).filter(|index| self.states[*index].is_open())
    }

    pub fn get_certified(&self) -> IndexSet {
        (0..self.states.len()).filter(|index| self.states[*index] == LeafState::Certified).collect()
    }

    pub fn count_bytes(&self, indexes: &IndexSet) -> usize {
        indexes.iter().map(|index| self.charges[index].byte_count as usize).sum()
    }

    pub fn is_long(&self, index: usize) -> bool {
        self.charges[index].is_long()
    }

    /// Returns whether the leaf at `index` has moved from [`LeafState::Voting`] to [`LeafState::Blocked`].
    pub fn try_block_leaf(&mut self, index: usize, open_bytes: &mut OpenBytes) -> bool {
        let is_moved = self.states[index] == LeafState::Voting
            && open_bytes.try_block_charge(self.charges[index]);
        if is_moved {
            self.states[index] = LeafState::Blocked;
        }
        is_moved
    }

    /// Suspends or closes the open leaf at `index`.
    pub fn set_state(&mut self, index: usize, state: LeafState, open_bytes: &mut OpenBytes) {
        match std::mem::replace(&mut self.states[index], state) {
            LeafState::Voting => open_bytes.remove_charge(self.charges[index]),
            LeafState::Blocked => open_bytes.remove_blocked_charge(self.charges[index]),
            _ => {}
        }
        self.open_count -= usize::from(!state.is_open());
        self.open_regular_count -= usize::from(!state.is_open() && self.is_regular(index));
    }

    pub fn to_candidate(&self, index: usize) -> Candidate {
        let (id, transfer) = (self.ids[index], self.batch.transfers[index].clone());
        Candidate { id, transfer, coordinate_hint: MISSING_HINT, charge: self.charges[index] }
    }

    pub fn build_partial_batch(&self, indexes: IndexSet) -> PartialBatch {
        PartialBatch::new(&self.batch, &self.tree, indexes)
    }

    pub fn build_record(&self, indexes: IndexSet, votes: VoteList) -> HashedRecord {
        let (mut ids, mut transfers) =
            (Vec::with_capacity(indexes.len()), Vec::with_capacity(indexes.len()));
        for index in indexes.iter() {
            ids.push(self.ids[index]);
            transfers.push(self.batch.transfers[index].transfer.clone());
        }
        let (leaf_count, cover) = (self.tree.get_leaf_count(), self.tree.get_cover(indexes.iter()));
        let record = Record { leaf_count, indexes, cover, votes, transfers };
        HashedRecord { record, ids, tree: self.tree.clone() }
    }
}
