//! The messages by which validators agree on a cut, and relays collect their signatures.
//!
//! The validator decides everything. Its relay asks it for a [`CheckpointTask`], fetches what the task
//! names from the other validators, and hands that back as [`CheckpointInput`].

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Checkpoint, CheckpointCertificate, CheckpointSignature};
use crate::{
    Announcement, ArchivePosition, EncodedRecord, RecordId, ValidatorIndex,
    codec::{read_list, read_position, read_validator_list},
};

/// The transfers that a publisher had applied when its archive ended at `archive_end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// In milliseconds since the Unix epoch.
    pub turn_start_ms: u64,
    #[borsh(deserialize_with = "read_position")]
    pub archive_end: ArchivePosition,
    pub transfer_count: u64,
}

/// One validator's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointVote {
    pub checkpoint: Checkpoint,
    pub signature: CheckpointSignature,
    /// The signature that proves each entry of the signer's view.
    #[borsh(deserialize_with = "read_validator_list")]
    pub announcements: Vec<Announcement>,
}

/// What a validator shows to all relays.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointProgress {
    /// The newest that it knows, whether or not it holds the rows.
    pub certificate: Option<CheckpointCertificate>,
    /// The cut that it has published in the current turn.
    pub cut: Option<Cut>,
    /// Its last signature, until it knows a certificate with as many transfers.
    pub vote: Option<CheckpointVote>,
}

/// What a validator needs from its relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointTask {
    /// When to ask again, if there is nothing to hand over before then.
    pub poll_delay_ms: u32,
    /// Whether to look for a newer certificate.
    pub is_due: bool,
    /// The checkpoint whose signatures to collect.
    pub signed: Option<Checkpoint>,
    /// What to fetch from which publisher.
    pub query: Option<(ValidatorIndex, CutQuery)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CutQuery {
    Cut,
    Ids { start: ArchivePosition, limit: u16 },
    Records(#[borsh(deserialize_with = "read_list")] Vec<ArchivePosition>),
}

/// The publisher's answer to a [`CutQuery`]. Nobody verifies it: a lie gives another cut, or none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CutAnswer {
    /// The publisher has not answered, or has rejected the request.
    Unavailable,
    /// `None` before the publisher's clock has reached the publishing time.
    Cut(Option<Cut>),
    Ids {
        #[borsh(deserialize_with = "read_position")]
        start: ArchivePosition,
        #[borsh(deserialize_with = "read_list")]
        ids: Vec<RecordId>,
    },
    /// The records for a prefix of the query whose first position is `first`.
    Records {
        first: ArchivePosition,
        #[borsh(deserialize_with = "read_list")]
        records: Vec<EncodedRecord>,
    },
}

/// What a relay hands to its validator. The answer is always the current [`CheckpointTask`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CheckpointInput {
    Poll,
    Answer(ValidatorIndex, CutAnswer),
    Certificate(CheckpointCertificate),
}
