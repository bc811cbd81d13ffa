//! Votes, and the rule that turns a set of votes into a set of certified transfers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::PreparedSignature;

use crate::{
    BatchId, CertificateError, Committee, Domain, Incarnation, IncarnationVector, IndexSet,
    LogPosition, Signed, Statement,
    codec::{
        read_log_position, read_validator_list, read_varint, write_log_position, write_varint,
    },
};

/// A validator's decision on a batch: it accepts, and has locked, each transfer outside `refused`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteBody {
    pub refused: IndexSet,
    /// The voter's clock in milliseconds since the Unix epoch. No rule depends on it.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub timestamp_ms: u64,
    /// The number of lock entries in the voter's log: evidence against a later rollback.
    #[borsh(serialize_with = "write_log_position", deserialize_with = "read_log_position")]
    pub log_position: LogPosition,
    pub view: IncarnationVector,
}

impl Statement for VoteBody {
    const DOMAIN: Domain = Domain::Vote;
    type Context = BatchId;
}

/// A signed vote body for one batch id.
pub type Vote = Signed<VoteBody>;

impl Vote {
    /// Returns the incarnation in which the signer voted.
    pub fn get_incarnation(&self) -> Incarnation {
        self.body.view.get_incarnation(self.signer)
    }

    /// Returns the incarnation and log position, which order the votes of one validator.
    pub fn get_progress(&self) -> (Incarnation, LogPosition) {
        (self.get_incarnation(), self.body.log_position)
    }
}

/// Compatible votes of distinct validators, ascending by signer, for a batch that the receiver has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchCertificate {
    pub batch_id: BatchId,
    #[borsh(deserialize_with = "read_validator_list")]
    pub votes: Arc<[Vote]>,
}

/// Verifies the votes of a certificate, and returns the indexes of the transfers that they certify.
pub fn verify_votes(
    committee: &Committee,
    batch_id: &BatchId,
    leaf_count: u16,
    votes: &[Vote],
) -> Result<IndexSet, CertificateError> {
    let signatures = prepare_votes(committee, batch_id, leaf_count, votes)?;
    if !committee.get_prepared_keys().verify_batch(&signatures) {
        return Err(CertificateError::InvalidSignature);
    }
    Ok(get_certified_indexes(committee, leaf_count, votes))
}

/// Checks every rule for the votes of a certificate except their signatures, which it returns.
pub(crate) fn prepare_votes(
    committee: &Committee,
    batch_id: &BatchId,
    leaf_count: u16,
    votes: &[Vote],
) -> Result<Vec<PreparedSignature>, CertificateError> {
    let quorum = committee.get_quorum();
    if votes.len() < quorum {
        return Err(CertificateError::TooFewVotes { vote_count: votes.len(), quorum });
    }
    if let Some([_, vote]) = votes.array_windows().find(|[a, b]| a.signer >= b.signer) {
        return Err(CertificateError::RepeatedSigner(vote.signer));
    }
    let highest: IncarnationVector = votes.iter().flat_map(|vote| vote.body.view.iter()).collect();
    let mut signatures = Vec::with_capacity(votes.len());
    for vote in votes {
        if vote.get_incarnation() < highest.get_incarnation(vote.signer) {
            return Err(CertificateError::SupersededVote(vote.signer));
        }
        if vote.body.refused.get_end() > leaf_count.into() {
            return Err(CertificateError::LeafOutOfRange { leaf_count: leaf_count.into() });
        }
        let signature = vote.prepare_signature(committee, batch_id);
        signatures.push(signature.ok_or(CertificateError::UnknownSigner(vote.signer))?);
    }
    Ok(signatures)
}

/// Returns the indexes that a quorum of `votes` accepts. It checks neither signers nor signatures.
pub fn get_certified_indexes(committee: &Committee, leaf_count: u16, votes: &[Vote]) -> IndexSet {
    let leaf_count = usize::from(leaf_count).min(crate::limits::MAX_BATCH_TRANSFERS);
    let mut acceptances = vec![votes.len(); leaf_count];
    for vote in votes {
        for index in vote.body.refused.iter().take_while(|index| *index < leaf_count) {
            acceptances[index] -= 1;
        }
    }
    (0..leaf_count).filter(|index| acceptances[*index] >= committee.get_quorum()).collect()
}
