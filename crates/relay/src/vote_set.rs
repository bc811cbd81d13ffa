//! The votes that a relay collects for one batch.

use std::collections::BTreeMap;

use quorumpay_driver::Announcements;
use quorumpay_protocol::{
    BatchTree, Committee, IndexSet, ValidatorIndex, Vote, VoteList, count_leaves,
    get_certified_indexes, message::Response,
};

pub(crate) struct VoteSet {
    pub(crate) tree: BatchTree,
    announcements: Announcements,
    /// Verified and compatible.
    votes: BTreeMap<ValidatorIndex, Vote>,
    awaited_count: usize,
}

impl VoteSet {
    pub(crate) fn new(tree: BatchTree, request_count: usize) -> Self {
        let (announcements, votes) = Default::default();
        Self { tree, announcements, votes, awaited_count: request_count }
    }

    /// Records the end of one request. Returns whether it was the last, or every leaf is certified.
    pub(crate) fn add_response(
        &mut self,
        committee: &Committee,
        validator: ValidatorIndex,
        response: Option<Response>,
    ) -> bool {
        let leaf_count = usize::from(count_leaves(self.tree.get_leaf_count()));
        self.awaited_count -= 1;
        if let Some(Response::Vote(reply)) = response
            && reply.vote.signer == validator
            && reply.vote.body.refused.get_end() <= leaf_count
            && reply.vote.verify(committee, &self.tree.get_batch_id())
            && self.announcements.adopt_view(committee, &reply)
        {
            self.votes.insert(validator, reply.vote);
        }
        self.votes.retain(|_, vote| self.announcements.find_superseding(vote).is_none());
        self.awaited_count == 0 || self.count_votes(committee).1.len() == leaf_count
    }

    /// Returns the votes, and the indexes that they certify.
    pub(crate) fn count_votes(&self, committee: &Committee) -> (VoteList, IndexSet) {
        let votes: VoteList = self.votes.values().cloned().collect();
        let indexes = get_certified_indexes(committee, self.tree.get_leaf_count(), &votes);
        (votes, indexes)
    }
}
