//! Approvals that the operators of a quorum of seats sign offline.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, SigningKey, find_invalid};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    Committee, Domain, Hash, KeyId, Signature, ValidatorIndex,
    codec::{self, build_decode_error, read_validator_list},
};

/// One seat's signature of a digest, which has a domain of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    pub key: KeyId,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApprovalError {
    #[error("there are approvals of {approval_count} seats, a quorum is {quorum}")]
    TooFew { approval_count: usize, quorum: usize },
    #[error("an approval is by {0}, which is not known here")]
    UnknownKey(KeyId),
    #[error("the approval of seat {0} is not for these contents and this network")]
    InvalidSignature(ValidatorIndex),
}

impl Approval {
    /// Returns `None` unless `key` is the current key of a seat.
    pub fn sign(committee: &Committee, key: &SigningKey, digest: &Hash) -> Option<Self> {
        let id = committee.find_current_key(&key.get_public_key())?;
        Some(Self { key: id, signature: key.sign(&compute_digest(committee, id, digest)) })
    }

    pub fn verify(&self, committee: &Committee, digest: &Hash) -> Result<(), ApprovalError> {
        verify_signatures(committee, std::slice::from_ref(self), digest)
    }
}

/// Approvals of one digest, strictly ascending by seat. As text it is its encoding in hexadecimal.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Approvals(Vec<Approval>);

impl Approvals {
    /// Succeeds if a quorum of seats has approved `digest`. Any key of a seat counts, also a replaced one,
    /// so that changes of different seats need no order.
    pub fn verify(&self, committee: &Committee, digest: &Hash) -> Result<(), ApprovalError> {
        let (approval_count, quorum) = (self.0.len(), committee.get_quorum());
        if approval_count < quorum {
            return Err(ApprovalError::TooFew { approval_count, quorum });
        }
        verify_signatures(committee, &self.0, digest)
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = KeyId> + '_ {
        self.0.iter().map(|approval| approval.key)
    }
}

/// Keeps the first approval of each seat.
impl FromIterator<Approval> for Approvals {
    fn from_iter<I: IntoIterator<Item = Approval>>(approvals: I) -> Self {
        let mut approvals = Vec::from_iter(approvals);
        approvals.sort_by_key(|approval| approval.key.seat);
        approvals.dedup_by_key(|approval| approval.key.seat);
        Self(approvals)
    }
}

impl BorshDeserialize for Approvals {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let approvals: Vec<Approval> = read_validator_list(reader)?;
        match approvals.is_sorted_by(|a, b| a.key.seat < b.key.seat) {
            true => Ok(Self(approvals)),
            false => Err(build_decode_error("an approval's seat is repeated or out of order")),
        }
    }
}

impl Serialize for Approvals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(codec::encode(self), serializer)
    }
}

impl<'de> Deserialize<'de> for Approvals {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        codec::decode(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(de::Error::custom)
    }
}

fn compute_digest(committee: &Committee, key: KeyId, digest: &Hash) -> Hash {
    Domain::Approval.hash(&[&codec::encode(&(committee.get_id(), key, digest))])
}

/// It avoids the committee's prepared keys, whose table each key change of a list would rebuild.
fn verify_signatures(
    committee: &Committee,
    approvals: &[Approval],
    digest: &Hash,
) -> Result<(), ApprovalError> {
    let resolve_key = |&Approval { key, signature }| {
        let public_key = committee.get_public_key(key).ok_or(ApprovalError::UnknownKey(key))?;
        Ok(SignedDigest { public_key, digest: compute_digest(committee, key, digest), signature })
    };
    let signatures: Vec<_> = approvals.iter().map(resolve_key).collect::<Result<_, _>>()?;
    match find_invalid(&signatures).first() {
        Some(&index) => Err(ApprovalError::InvalidSignature(approvals[index].key.seat)),
        None => Ok(()),
    }
}
