//! Prepares batches for the ledger, verifies their senders' signatures, and signs votes.

use std::sync::Arc;

use quorumpay_ledger::{
    AccountFinder, HashedBatch, PrecheckResult, ResolvedAccounts, mark_invalid_recipients,
};
use quorumpay_protocol::{
    Announcement, Batch, BatchId, BatchTree, CoordinateHint, HintList, IndexSet, MISSING_HINT,
    Network, PartialBatch, PrefixedBatch, SenderSignatures, VoteBody,
    message::{RefusalReason, Rejection, VoteReply},
    verify_endorsements,
};

use crate::machine::{admission::AdmissionPermit, signer::Signer};

pub(crate) enum VoteRequest {
    Whole(Arc<Batch>, HintList),
    Partial(PartialBatch),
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
}

/// A valid request, with all that locking it needs.
pub(crate) struct PreparedBatch {
    pub hashed_batch: Arc<HashedBatch>,
    /// The leaf index of each transfer, if the request was for a part of its batch.
    pub partial_indexes: Option<IndexSet>,
    pub precheck: PrecheckResult,
    pub tree: BatchTree,
}

pub(crate) struct VerifiedBatch {
    pub permit: AdmissionPermit,
    pub result: Result<PreparedBatch, Rejection>,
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
        VoteReply {
            vote: signer.sign_statement(&self.batch_id, self.body.clone()),
            reasons: self.reasons.clone(),
            announcements: self.announcements.clone(),
        }
    }
}

/// Prepares the batches, and verifies the signatures of all their candidates together.
pub(crate) fn verify_batches(
    network: &Network,
    finder: &AccountFinder,
    staged: Vec<StagedBatch>,
) -> Vec<VerifiedBatch> {
    let transfer_count =
        staged.iter().map(|staged| staged.request.get_batch().transfers.len()).sum();
    let mut signatures = SenderSignatures::with_capacity(transfer_count);
    let (mut signature_hints, mut ends) = (Vec::new(), Vec::with_capacity(staged.len()));
    let collect_signatures = |StagedBatch { permit, request }| {
        let result = prepare_batch(network, finder, request).map(|(prepared, hints)| {
            let HashedBatch { batch, ids } = &*prepared.hashed_batch;
            if !hints.is_empty() {
                signature_hints.resize(signatures.get_transfer_count(), MISSING_HINT);
                signature_hints.reserve(hints.len());
            }
            for index in prepared.precheck.iter_candidates() {
                signatures.push_transfer(&batch.transfers[index], &ids[index]);
                signature_hints.extend(hints.get(index));
            }
            prepared
        });
        ends.push(signatures.get_transfer_count());
        VerifiedBatch { permit, result }
    };
    let mut batches: Vec<VerifiedBatch> = staged.into_iter().map(collect_signatures).collect();
    // Without any hint, the verification does not compute them either.
    if !signature_hints.is_empty() {
        signature_hints.resize(signatures.get_transfer_count(), MISSING_HINT);
    }
    for invalid in signatures.find_invalid(&mut signature_hints) {
        batches[ends.partition_point(|end| *end <= invalid)].result =
            Err(Rejection::InvalidSignature);
    }
    let valid = batches.iter_mut().filter_map(|batch| batch.result.as_mut().ok());
    let valid = valid.map(|prepared| (&*prepared.hashed_batch.batch, &mut prepared.precheck));
    mark_invalid_recipients(finder, &mut Vec::from_iter(valid));
    batches
}

/// Resolves, prechecks and hashes the batch of `request`. Also returns no hints, or one per transfer.
fn prepare_batch(
    network: &Network,
    finder: &AccountFinder,
    mut request: VoteRequest,
) -> Result<(PreparedBatch, Vec<CoordinateHint>), Rejection> {
    let mut precheck = match &mut request {
        VoteRequest::Prefixed(prefixed) => {
            let accounts = ResolvedAccounts::from_prefixed(finder, prefixed)
                .ok_or(Rejection::UnresolvedPrefix)?;
            PrecheckResult::from_resolved(finder, &prefixed.batch, accounts)
        }
        other => PrecheckResult::new(finder, other.get_batch()),
    };
    let hashed_batch = HashedBatch::new(request.get_batch().clone(), network.get_id());
    let ids = &hashed_batch.ids;
    let (tree, partial_indexes, hints) = match request {
        VoteRequest::Whole(_, hints) => (BatchTree::build(ids), None, hints),
        VoteRequest::Prefixed(PrefixedBatch { batch_id, hints, .. }) => {
            // A prefix may have resolved to another account.
            let tree = Some(BatchTree::build(ids)).filter(|tree| tree.get_batch_id() == batch_id);
            (tree.ok_or(Rejection::UnresolvedPrefix)?, None, hints)
        }
        VoteRequest::Partial(partial) => {
            let tree = partial.build_tree(ids).map_err(|_| Rejection::MalformedBatch)?;
            precheck.endorsed_indexes = find_endorsed_offsets(network, &partial, &tree)?;
            (tree, Some(partial.indexes), HintList::default())
        }
    };
    let hints = hints.into_hints(ids.len());
    Ok((PreparedBatch { hashed_batch, partial_indexes, precheck, tree }, hints))
}

/// Returns the offsets in `partial.batch` of the transfers that f + 1 of its votes accept.
fn find_endorsed_offsets(
    network: &Network,
    partial: &PartialBatch,
    tree: &BatchTree,
) -> Result<IndexSet, Rejection> {
    let PartialBatch { leaf_count, indexes, endorsements, .. } = partial;
    // An honest sender may know a key change first, and repeats the request.
    if super::certificates::has_unknown_key(network.get_committee(), endorsements) {
        return Ok(IndexSet::default());
    }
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
