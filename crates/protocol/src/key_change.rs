//! Key changes, which rotate the key of a seat or give the seat to another operator.

use std::{fmt, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, SigningKey, is_valid_public_key, verify_signature};
use serde::{Deserialize, Serialize};

use crate::{
    ApprovalError, Approvals, Committee, Domain, Hash, Signature, ValidatorIndex,
    codec::{self, build_decode_error, read_bounded_list, read_list_length},
    limits::{KEY_CHANGE_PAGE_LENGTH, MAX_KEY_CHANGES, MAX_NAME_BYTES},
};

/// Orders the keys of one seat: a counter, followed by 16 bits of a hash. Two proposals with one counter
/// thus get different versions, without which neither holder would fence the other's votes.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct KeyVersion(pub u32);

impl KeyVersion {
    /// The version of the keys that the network id covers.
    pub const GENESIS: Self = Self(0);

    pub fn get_counter(self) -> u16 {
        (self.0 >> 16) as u16
    }
}

impl fmt::Display for KeyVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::GENESIS => formatter.write_str("0"),
            _ => write!(formatter, "{}.{:04x}", self.get_counter(), self.0 as u16),
        }
    }
}

/// Names one key of one seat.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct KeyId {
    pub seat: ValidatorIndex,
    pub version: KeyVersion,
}

impl fmt::Display for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "key version {} of seat {}", self.version, self.seat)
    }
}

/// A new key for a seat, with the proof of its possession.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyProposal {
    pub seat: ValidatorIndex,
    /// At least 1. The change with the highest one gives the seat its current key.
    pub counter: u16,
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
    /// Without it, the seat keeps its name.
    #[borsh(deserialize_with = "read_text")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// `host:port`. Without it, the seat keeps its endpoint.
    #[borsh(deserialize_with = "read_text")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<String>,
    /// By `public_key`, of [`Self::compute_digest`].
    #[serde(with = "hex")]
    pub signature: Signature,
}

/// A proposal that a quorum of seats has approved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyChange {
    pub proposal: KeyProposal,
    pub approvals: Approvals,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyChangeError {
    #[error("seat {0} is not in the committee")]
    UnknownSeat(ValidatorIndex),
    #[error("`counter` is 0, expected at least 1")]
    ZeroCounter,
    #[error("`name` and `endpoint` must be 1 to {MAX_NAME_BYTES} bytes of printable text")]
    InvalidText,
    #[error("`public_key` is not a valid Ed25519 key")]
    InvalidKey,
    #[error("`public_key` has not signed these contents for this network")]
    InvalidPossessionProof,
    #[error("another key change has {0}; propose another key")]
    VersionCollision(KeyId),
    #[error("the network has reached its limit of {MAX_KEY_CHANGES} key changes")]
    LimitReached,
    #[error(transparent)]
    Approval(#[from] ApprovalError),
}

impl KeyProposal {
    pub fn sign(
        committee: &Committee,
        seat: ValidatorIndex,
        counter: u16,
        key: &SigningKey,
        name: Option<String>,
        endpoint: Option<String>,
    ) -> Self {
        let public_key = key.get_public_key();
        let unsigned = Self { seat, counter, public_key, name, endpoint, signature: [0; 64] };
        Self { signature: key.sign(&unsigned.compute_digest(committee)), ..unsigned }
    }

    pub fn compute_key_id(&self) -> KeyId {
        let [low, high, ..] = self.hash_contents();
        let version = u32::from(self.counter) << 16 | u32::from(u16::from_le_bytes([low, high]));
        KeyId { seat: self.seat, version: KeyVersion(version) }
    }

    /// Returns what the new key signs, and what the seats approve.
    pub fn compute_digest(&self, committee: &Committee) -> Hash {
        Domain::KeyProposal.hash(&[&committee.get_id().0, &self.hash_contents()])
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), KeyChangeError> {
        let Self { seat, public_key, signature, .. } = *self;
        let is_printable = |text: &String| {
            (1..=MAX_NAME_BYTES).contains(&text.len()) && !text.contains(char::is_control)
        };
        let digest = self.compute_digest(committee);
        if !committee.contains(seat) {
            Err(KeyChangeError::UnknownSeat(seat))
        } else if self.counter == 0 {
            Err(KeyChangeError::ZeroCounter)
        } else if !self.name.iter().chain(&self.endpoint).all(is_printable) {
            Err(KeyChangeError::InvalidText)
        } else if !is_valid_public_key(&public_key) {
            Err(KeyChangeError::InvalidKey)
        } else if !verify_signature(&SignedDigest { public_key, digest, signature }) {
            Err(KeyChangeError::InvalidPossessionProof)
        } else {
            Ok(())
        }
    }

    pub(crate) fn hash_contents(&self) -> Hash {
        let Self { seat, counter, public_key, name, endpoint, signature: _ } = self;
        Domain::KeyContents.hash(&[&codec::encode(&(seat, counter, public_key, name, endpoint))])
    }
}

impl KeyChange {
    /// Reads a list of at most [`KEY_CHANGE_PAGE_LENGTH`] changes.
    pub fn read_page(reader: &mut impl io::Read) -> io::Result<Vec<Arc<Self>>> {
        read_bounded_list(reader, KEY_CHANGE_PAGE_LENGTH)
    }

    /// Verifies the change against the keys that `committee` knows.
    pub fn verify(&self, committee: &Committee) -> Result<(), KeyChangeError> {
        self.proposal.verify(committee)?;
        Ok(self.approvals.verify(committee, &self.proposal.compute_digest(committee))?)
    }
}

fn read_text(reader: &mut impl io::Read) -> io::Result<Option<String>> {
    if !bool::deserialize_reader(reader)? {
        return Ok(None);
    }
    let mut bytes = vec![0; read_list_length(reader, MAX_NAME_BYTES)?];
    reader.read_exact(&mut bytes)?;
    String::from_utf8(bytes).map(Some).map_err(build_decode_error)
}
