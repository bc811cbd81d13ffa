//! Hashes batches, verifies their senders' signatures, and signs votes.

use std::sync::Arc;

use quorumpay_ledger::{HashedBatch, PrecheckResult};
use quorumpay_protocol::{
    Announcement, Batch, BatchId, BatchTree, CoordinateHint, MISSING_HINT, NetworkId,
    SenderSignatures, VoteBody,
    message::{RefusalReason, VoteReply},
};

use crate::machine::{admission::AdmissionPermit, signer::Signer};

pub(crate) struct StagedBatch {
    pub permit: AdmissionPermit,
    pub batch: Arc<Batch>,
    /// Empty, or one per transfer. They are dropped when the signatures are verified.
    pub hints: Vec<CoordinateHint>,
    pub precheck: PrecheckResult,
}

pub(crate) struct VerifiedBatch {
    pub permit: AdmissionPermit,
    pub hashed_batch: Arc<HashedBatch>,
    pub precheck: PrecheckResult,
    pub tree: BatchTree,
    pub is_valid: bool,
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

/// Hashes the batches, and verifies the signatures of all their candidates together.
pub(crate) fn verify_batches(
    network_id: &NetworkId,
    staged: Vec<StagedBatch>,
) -> Vec<VerifiedBatch> {
    let transfer_count = staged.iter().map(|staged| staged.batch.transfers.len()).sum();
    let mut signatures = SenderSignatures::with_capacity(transfer_count);
    let mut signature_hints = Vec::with_capacity(transfer_count);
    let mut ends = Vec::with_capacity(staged.len());
    let hash_batch = |StagedBatch { permit, batch, hints, precheck }| {
        let hashed_batch = HashedBatch::new(batch, network_id);
        let HashedBatch { batch, ids } = &*hashed_batch;
        for index in precheck.iter_candidates() {
            signatures.push_transfer(&batch.transfers[index], &ids[index]);
            signature_hints.push(*hints.get(index).unwrap_or(&MISSING_HINT));
        }
        ends.push(signatures.get_transfer_count());
        VerifiedBatch {
            permit,
            tree: BatchTree::build(ids),
            hashed_batch,
            precheck,
            is_valid: true,
        }
    };
    let mut batches: Vec<VerifiedBatch> = staged.into_iter().map(hash_batch).collect();
    for invalid in signatures.find_invalid(&mut signature_hints) {
        batches[ends.partition_point(|end| *end <= invalid)].is_valid = false;
    }
    batches
}
