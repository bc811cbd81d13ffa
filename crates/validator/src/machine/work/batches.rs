//! Hashes batches, verifies their senders' signatures, and signs votes.

use std::{collections::BTreeSet, sync::Arc};

use quorumpay_crypto::{Backend, is_valid_public_key};
use quorumpay_ledger::{HashedBatch, PrecheckResult};
use quorumpay_protocol::{
    Announcement, Batch, BatchId, BatchTree, CoordinateHint, IndexSet, MISSING_HINT, Network,
    PartialBatch, PrefixedBatch, SenderSignatures, Vote, VoteBody,
    message::{RefusalReason, Rejection, VoteReply},
    verify_endorsements,
};

use crate::machine::{admission::AdmissionPermit, signer::Signer};

/// The recipients that are decompressed together. A group with an invalid one is checked again key by key.
const RECIPIENT_GROUP_LENGTH: usize = 32;

pub(crate) enum VoteRequest {
    /// With no hints, or one per transfer.
    Whole(Arc<Batch>, Vec<CoordinateHint>),
    Partial(PartialBatch),
    /// With its addresses restored, possibly to those of other accounts.
    Prefixed(PrefixedBatch),
}

impl VoteRequest {
    pub fn get_batch(&self) -> &Arc<Batch> {
        let (Self::Whole(batch, _)
        | Self::Partial(PartialBatch { batch, .. })
        | Self::Prefixed(PrefixedBatch { batch, .. })) = self;
        batch
    }
}

pub(crate) struct StagedBatch {
    pub permit: AdmissionPermit,
    pub request: VoteRequest,
    pub precheck: PrecheckResult,
}

pub(crate) struct VerifiedBatch {
    pub permit: AdmissionPermit,
    pub hashed_batch: Arc<HashedBatch>,
    /// The leaf index of each transfer, if the request was for a part of its batch.
    pub partial_indexes: Option<IndexSet>,
    pub precheck: PrecheckResult,
    /// An error if the request is invalid.
    pub tree: Result<BatchTree, Rejection>,
}

pub(crate) struct UnsignedVote {
    pub permit: AdmissionPermit,
    pub batch_id: BatchId,
    pub body: VoteBody,
    pub reasons: Vec<RefusalReason>,
    pub announcements: Vec<Announcement>,
}

impl UnsignedVote {
    pub fn sign(&self, signer: &Signer) -> VoteReply {
        self.build_reply(signer.sign_statement(&self.batch_id, self.body.clone()))
    }

    pub fn sign_all(votes: &[Self], signer: &Signer) -> Vec<VoteReply> {
        let statements = votes.iter().map(|vote| (vote.batch_id, vote.body.clone()));
        let signed = signer.sign_statements(statements.collect());
        votes.iter().zip(signed).map(|(vote, signed)| vote.build_reply(signed)).collect()
    }

    fn build_reply(&self, vote: Vote) -> VoteReply {
        VoteReply { vote, reasons: self.reasons.clone(), announcements: self.announcements.clone() }
    }
}

/// Hashes the batches, and verifies the signatures of all their candidates together.
pub(crate) fn verify_batches(network: &Network, staged: Vec<StagedBatch>) -> Vec<VerifiedBatch> {
    let transfer_count =
        staged.iter().map(|staged| staged.request.get_batch().transfers.len()).sum();
    let mut signatures = SenderSignatures::with_capacity(transfer_count);
    let mut signature_hints = Vec::with_capacity(transfer_count);
    let mut ends = Vec::with_capacity(staged.len());
    let hash_batch = |StagedBatch { permit, request, mut precheck }| {
        let hashed_batch = HashedBatch::new(request.get_batch().clone(), network.get_id());
        let HashedBatch { batch, ids } = &*hashed_batch;
        let (tree, partial_indexes, hints) = match request {
            VoteRequest::Whole(_, hints) => (Ok(BatchTree::build(ids)), None, hints),
            VoteRequest::Prefixed(PrefixedBatch { batch_id, hints, .. }) => {
                let tree =
                    Some(BatchTree::build(ids)).filter(|tree| tree.get_batch_id() == batch_id);
                (tree.ok_or(Rejection::UnresolvedPrefix), None, hints)
            }
            VoteRequest::Partial(partial) => {
                let tree = partial.build_tree(ids).map_err(|_| Rejection::MalformedBatch);
                let tree = tree.and_then(|tree| {
                    precheck.endorsed_indexes = find_endorsed_offsets(network, &partial, &tree)?;
                    Ok(tree)
                });
                (tree, Some(partial.indexes), Vec::new())
            }
        };
        for index in precheck.iter_candidates().filter(|_| tree.is_ok()) {
            signatures.push_transfer(&batch.transfers[index], &ids[index]);
            signature_hints.push(*hints.get(index).unwrap_or(&MISSING_HINT));
        }
        ends.push(signatures.get_transfer_count());
        VerifiedBatch { permit, hashed_batch, partial_indexes, precheck, tree }
    };
    let mut batches: Vec<VerifiedBatch> = staged.into_iter().map(hash_batch).collect();
    if signature_hints.iter().all(|hint| *hint == MISSING_HINT) {
        // The verification would otherwise compute them.
        signature_hints.clear();
    }
    for invalid in signatures.find_invalid(&mut signature_hints) {
        batches[ends.partition_point(|end| *end <= invalid)].tree =
            Err(Rejection::InvalidSignature);
    }
    mark_invalid_recipients(&mut batches);
    batches
}

/// Sets [`PrecheckResult::small_order_indexes`] of each valid batch.
fn mark_invalid_recipients(batches: &mut [VerifiedBatch]) {
    let (mut keys, mut owners) = (Vec::new(), Vec::new());
    for (batch_index, batch) in batches.iter().enumerate().filter(|(_, batch)| batch.tree.is_ok()) {
        for index in batch.precheck.iter_candidates() {
            let transfer = &batch.hashed_batch.batch.transfers[index].transfer;
            keys.extend(transfer.iter_recipients().map(|recipient| recipient.0));
            owners.resize(keys.len(), (batch_index, index));
        }
    }
    let groups = keys.chunks(RECIPIENT_GROUP_LENGTH).zip(owners.chunks(RECIPIENT_GROUP_LENGTH));
    let invalid = groups
        .filter(|(keys, _)| !Backend::get_selected().are_valid_public_keys(keys))
        .flat_map(|(keys, owners)| keys.iter().zip(owners))
        .filter_map(|(key, owner)| (!is_valid_public_key(key)).then_some(*owner));
    for (batch_index, index) in BTreeSet::from_iter(invalid) {
        batches[batch_index].precheck.small_order_indexes.push(index);
    }
}

/// Returns the offsets in `partial.batch` of the transfers that f + 1 of its votes accept.
fn find_endorsed_offsets(
    network: &Network,
    partial: &PartialBatch,
    tree: &BatchTree,
) -> Result<IndexSet, Rejection> {
    let PartialBatch { leaf_count, indexes, endorsements, .. } = partial;
    let endorsed = verify_endorsements(
        network.get_committee(),
        &tree.get_batch_id(),
        *leaf_count,
        endorsements,
    )
    .ok_or(Rejection::InvalidSignature)?;
    let offsets = indexes.iter().enumerate().filter(|(_, index)| endorsed.contains(*index));
    Ok(offsets.map(|(offset, _)| offset).collect())
}
