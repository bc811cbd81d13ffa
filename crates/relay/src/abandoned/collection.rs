//! Collects votes once more for transfers that a quorum has locked although their senders equivocated.
//!
//! Such a transfer may have a certificate that its sender withholds. Each validator gets only the
//! transfers that it has reported as its locks, so false reports cannot make the relay add a lock.

use std::collections::BTreeMap;

use quorumpay_driver::ValidatorSet;
use quorumpay_protocol::{
    Batch, BatchTree, Committee, IndexSet, Network, PartialBatch, Record, SignedTransfer,
    ValidatorIndex, limits::MAX_BATCH_OUTPUTS, message::Request,
};

use crate::vote_set::VoteSet;

/// A transfer of an equivocating sender, and the quorum that reports it as its lock.
pub(super) struct QuorumLock {
    pub(super) signed: SignedTransfer,
    pub(super) holders: ValidatorSet,
}

pub(super) struct Collection {
    batch: Batch,
    pub(super) votes: VoteSet,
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
        (Self { batch, votes: VoteSet::new(tree, requests.len()) }, requests)
    }

    /// Returns the record of the certified transfers, if there is one.
    pub(super) fn into_record(self, committee: &Committee) -> Option<Record> {
        let (votes, indexes) = self.votes.count_votes(committee);
        (!indexes.is_empty()).then(|| Record {
            leaf_count: self.votes.tree.get_leaf_count(),
            cover: self.votes.tree.get_cover(indexes.iter()),
            transfers: indexes
                .iter()
                .map(|index| self.batch.transfers[index].transfer.clone())
                .collect(),
            indexes,
            votes,
        })
    }
}
