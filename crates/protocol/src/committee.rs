//! The validators' keys and the quorum arithmetic.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::PreparedKeys;
use serde::{Deserialize, Serialize};

use crate::{CommitteeId, Domain, NetworkId, codec};

/// A validator's position in the committee.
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
pub struct ValidatorIndex(pub u8);

impl From<ValidatorIndex> for usize {
    fn from(index: ValidatorIndex) -> Self {
        index.0.into()
    }
}

impl fmt::Display for ValidatorIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The validators of one epoch. [`crate::Network`] constructs it from distinct, valid keys.
pub struct Committee {
    id: CommitteeId,
    keys: Vec<[u8; 32]>,
    prepared_keys: PreparedKeys,
}

impl Committee {
    pub(crate) fn new(network_id: &NetworkId, epoch: u64, keys: Vec<[u8; 32]>) -> Self {
        let id = Domain::Committee.hash(&[&codec::encode(&(network_id, epoch, &keys))]);
        Self { id: CommitteeId(id), prepared_keys: PreparedKeys::new(&keys), keys }
    }

    pub fn get_id(&self) -> &CommitteeId {
        &self.id
    }

    /// Returns n.
    pub fn get_size(&self) -> usize {
        self.keys.len()
    }

    /// Returns f, the greatest number with 3f < n.
    pub fn get_max_faulty(&self) -> usize {
        (self.get_size() - 1) / 3
    }

    /// Returns q = n - f. The honest validators alone are a quorum, and two quorums share at least
    /// n - 2f > f validators, so one of those is honest.
    pub fn get_quorum(&self) -> usize {
        self.get_size() - self.get_max_faulty()
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.get_size()).map(|index| ValidatorIndex(index as u8))
    }

    pub fn contains(&self, index: ValidatorIndex) -> bool {
        usize::from(index) < self.get_size()
    }

    pub fn find_index(&self, public_key: &[u8; 32]) -> Option<ValidatorIndex> {
        self.iter_indexes().find(|index| self.keys[usize::from(*index)] == *public_key)
    }

    /// Returns the verifier for signatures of these validators.
    pub fn get_prepared_keys(&self) -> &PreparedKeys {
        &self.prepared_keys
    }
}
