//! Collects votes once more for transfers that a quorum has locked although their senders equivocated.
//!
//! Such a transfer may have a certificate that its sender withholds. Each validator gets only the
//! transfers that it has reported as its locks, so false reports cannot make the relay add a lock.

use std::collections::BTreeMap;

use quorumpay_driver::{Announcements, ValidatorSet};
use quorumpay_protocol::{
    Batch, BatchTree, Committee, IndexSet, Network, PartialBatch, Record, SignedTransfer,
    ValidatorIndex, Vote, VoteList, get_certified_indexes,
    limits::MAX_BATCH_OUTPUTS,
    message::{Request, Response},
};

/// A transfer of an equivocating sender, and the quorum that reports it as its lock.
pub(super) struct QuorumLock {
    pub(super) signed: SignedTransfer,
    pub(super) holders: ValidatorSet,
}

pub(super) struct Collection {
    batch: Batch,
    tree: BatchTree,
    announcements: Announcements,
    /// Verified and compatible.
    votes: BTreeMap<ValidatorIndex, Vote>,
    awaited_count: usize,
}

impl Collection {
    /// Puts as many of `locks` as fit, and at least one, into a batch. Also returns each holder's request.
    pub(super) fn start(
        network: &Network,
        locks: Vec<QuorumLock>,
    ) -> (Self, Vec<(ValidatorIndex, Request)>) {
        let mut output_count = 0;
        let locks = locks.into_iter().take_while(|lock| {
            output_count += lock.signed.transfer.count_outputs();
            output_count <= MAX_BATCH_OUTPUTS
        });
        let (mut transfers, mut leaves) = (Vec::new(), BTreeMap::<_, IndexSet>::new());
        for QuorumLock { signed, holders } in locks {
            holders
                .iter()
                .for_each(|holder| leaves.entry(holder).or_default().push(transfers.len()));
            transfers.push(signed);
        }
        let batch = Batch { transfers };
        let tree = BatchTree::build(&batch.compute_ids(network.get_id()));
        let build_request = |(holder, indexes)| {
            (holder, Request::PartialVote(PartialBatch::new(&batch, &tree, indexes)))
        };
        let requests: Vec<_> = leaves.into_iter().map(build_request).collect();
        let (announcements, votes) = Default::default();
        (Self { batch, tree, announcements, votes, awaited_count: requests.len() }, requests)
    }

    /// Records the end of one request, and returns whether the collection has ended.
    pub(super) fn add_response(
        &mut self,
        committee: &Committee,
        validator: ValidatorIndex,
        response: Option<Response>,
    ) -> bool {
        self.awaited_count -= 1;
        if let Some(Response::Vote(reply)) = response
            && reply.vote.signer == validator
            && reply.vote.body.refused.get_end() <= self.batch.transfers.len()
            && reply.vote.verify(committee, &self.tree.get_batch_id())
            && self.announcements.adopt_view(committee, &reply)
        {
            self.votes.insert(validator, reply.vote);
        }
        self.votes.retain(|_, vote| self.announcements.find_superseding(vote).is_none());
        self.awaited_count == 0 || self.count_votes(committee).1.len() == self.batch.transfers.len()
    }

    /// Returns the record of the certified transfers, if there is one.
    pub(super) fn into_record(self, committee: &Committee) -> Option<Record> {
        let (votes, indexes) = self.count_votes(committee);
        (!indexes.is_empty()).then(|| Record {
            leaf_count: self.tree.get_leaf_count(),
            cover: self.tree.get_cover(indexes.iter()),
            transfers: indexes
                .iter()
                .map(|index| self.batch.transfers[index].transfer.clone())
                .collect(),
            indexes,
            votes,
        })
    }

    /// Returns the votes, and the indexes that they certify.
    fn count_votes(&self, committee: &Committee) -> (VoteList, IndexSet) {
        let votes: VoteList = self.votes.values().cloned().collect();
        let indexes = get_certified_indexes(committee, self.tree.get_leaf_count(), &votes);
        (votes, indexes)
    }
}
