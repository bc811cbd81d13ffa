//! The errors of verifying votes, Merkle paths, certificates and records.

use crate::{KeyChangeError, KeyId, ValidatorIndex};

/// Why a certificate or a record proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate has {vote_count} votes, a quorum is {quorum}")]
    TooFewVotes { vote_count: usize, quorum: usize },
    #[error("the vote of validator {0} is repeated or out of order")]
    RepeatedSigner(ValidatorIndex),
    #[error("validator {0} is not in the committee")]
    UnknownSigner(ValidatorIndex),
    #[error("a signature is by {0}, whose key change is unknown: update the network file")]
    UnknownKey(KeyId),
    #[error("an attached key change is invalid: {0}")]
    InvalidKeyChange(#[from] KeyChangeError),
    #[error("the vote of validator {0} has a lower incarnation than another vote's view")]
    SupersededVote(ValidatorIndex),
    #[error("invalid vote signature: the votes are not for this transfer, Merkle path and network")]
    InvalidSignature,
    #[error("invalid signature: the signatures are not for this checkpoint and network")]
    InvalidCheckpointSignature,
    #[error("fewer than a quorum of the votes accept the transfer at index {index}")]
    NotAccepted { index: usize },
    #[error("a leaf index is missing or not below the leaf count {leaf_count}")]
    LeafOutOfRange { leaf_count: usize },
    #[error("a Merkle path of {hash_count} hashes does not fit the leaf indexes")]
    WrongPathLength { hash_count: usize },
    #[error("record has {transfer_count} transfers for {index_count} indexes")]
    WrongTransferCount { index_count: usize, transfer_count: usize },
}
