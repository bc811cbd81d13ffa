//! Domain-separated SHA-256 hashes, with one type for each kind of identifier.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A SHA-256 digest.
pub type Hash = [u8; 32];

/// The first byte of every hashed message. A hash, and so a signature, serves one purpose only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    Network = 1,
    Committee = 2,
    Output = 3,
    OutputNode = 4,
    Transfer = 5,
    BatchNode = 6,
    Batch = 7,
    Vote = 8,
    Record = 9,
    Chain = 10,
    ReadRequest = 11,
    ReadReply = 12,
    Announcement = 13,
    Attestation = 14,
    Report = 15,
    Descriptor = 16,
    AccountQuery = 17,
    Delegation = 18,
    Heartbeat = 19,
    SlotState = 23,
    OutputSalt = 24,
    SaltedOutput = 25,
    Row = 26,
    RowNode = 27,
    Checkpoint = 28,
    Proposal = 29,
    AcceptorState = 30,
    LockVote = 32,
    EntryPage = 33,
    PartialReadRequest = 34,
    Preflight = 35,
    PreflightNode = 36,
    PreflightBatch = 37,
    PreflightAnswer = 38,
    PreflightAccess = 39,
    Revocation = 40,
    Confirmation = 41,
    IssuerConfig = 42,
    Orders = 43,
    OrderAcknowledgment = 44,
    RecoveryRequest = 45,
    SeizureBounds = 46,
    Approval = 48,
    KeyProposal = 49,
    KeyContents = 50,
    KeyAttestation = 51,
    StateReport = 52,
    StateReportNode = 53,
    Suspension = 54,
    Reinstatement = 55,
}

impl Domain {
    /// Hashes the domain byte followed by `parts`.
    pub fn hash(self, parts: &[&[u8]]) -> Hash {
        let mut hasher = quorumpay_crypto::Sha256::new();
        hasher.update(&[self as u8]);
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize()
    }
}

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "hex")] pub Hash);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

define_identifier! {
    /// The hash of the genesis. Every transfer id covers it.
    NetworkId
}
define_identifier! {
    /// Covers the network id, the epoch and the validator keys. Every validator signature covers it.
    CommitteeId
}
define_identifier! {
    /// What the sender signs, and a leaf of the batch's Merkle tree.
    TransferId
}
define_identifier! {
    /// Covers the leaf count and the Merkle root of a batch.
    BatchId
}
define_identifier! {
    /// Covers a batch id and the indexes of the transfers that were applied in one step.
    RecordId
}
define_identifier! {
    /// Covers an archive's record ids in order. The default value is that of an empty archive.
    ChainHash
}
define_identifier! {
    /// The Merkle root of a checkpoint's rows.
    StateRoot
}
define_identifier! {
    /// Covers the contents of a [`crate::NetworkEntry`].
    EntryId
}

impl ChainHash {
    /// Returns the chain hash after `record_id` is appended.
    #[must_use]
    pub fn extend(&self, record_id: &RecordId) -> Self {
        Self(Domain::Chain.hash(&[&self.0, &record_id.0]))
    }
}
