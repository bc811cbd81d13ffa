//! The validators' keys and the quorum arithmetic.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::{
        Arc, RwLock, RwLockReadGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::PreparedKeys;
use serde::{Deserialize, Serialize};

use crate::{
    CommitteeId, Domain, KeyChange, KeyChangeError, KeyId, KeyVersion, NetworkId, codec,
    limits::{KEY_CHANGE_PAGE_LENGTH, MAX_KEY_CHANGES},
};

/// A validator's position in the committee: its seat, which outlasts its keys.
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

/// The seats of a network, with every key that this process has verified for them. The keys only grow, so
/// all holders of one [`crate::Network`] follow a key change together.
pub struct Committee {
    id: CommitteeId,
    genesis_keys: Vec<[u8; 32]>,
    history: RwLock<KeyHistory>,
    /// The length of `history.changes`, which is read without the lock.
    change_count: AtomicUsize,
    has_missing_key: AtomicBool,
}

struct KeyHistory {
    /// Each follows the changes whose keys have approved it.
    changes: Vec<Arc<KeyChange>>,
    /// The index of each change in `changes`.
    indexes: BTreeMap<KeyId, usize>,
    /// The genesis keys, and then those of `changes`.
    prepared_keys: Arc<PreparedKeys>,
}

impl KeyHistory {
    /// Iterates over the changes of `seat`, by descending version.
    fn iter_seat(&self, seat: ValidatorIndex) -> impl Iterator<Item = (KeyId, usize)> {
        let [first, last] = [0, u32::MAX].map(|number| KeyId { seat, version: KeyVersion(number) });
        self.indexes.range(first..=last).rev().map(|(id, index)| (*id, *index))
    }
}

impl Committee {
    /// `genesis_keys` are distinct and valid.
    pub(crate) fn new(network_id: &NetworkId, epoch: u64, genesis_keys: Vec<[u8; 32]>) -> Self {
        let id = Domain::Committee.hash(&[&codec::encode(&(network_id, epoch, &genesis_keys))]);
        let prepared_keys = PreparedKeys::new(&genesis_keys).into();
        let history = KeyHistory { changes: Vec::new(), indexes: BTreeMap::new(), prepared_keys };
        Self {
            id: CommitteeId(id),
            genesis_keys,
            history: history.into(),
            change_count: 0.into(),
            has_missing_key: false.into(),
        }
    }

    pub fn get_id(&self) -> &CommitteeId {
        &self.id
    }

    /// Returns n.
    pub fn get_size(&self) -> usize {
        self.genesis_keys.len()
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

    /// Returns the seat whose current key is `public_key`.
    pub fn find_index(&self, public_key: &[u8; 32]) -> Option<ValidatorIndex> {
        self.find_current_key(public_key).map(|id| id.seat)
    }

    pub fn find_current_key(&self, public_key: &[u8; 32]) -> Option<KeyId> {
        self.find_key(public_key).filter(|id| id.version == self.get_key_version(id.seat))
    }

    /// Also finds a replaced key.
    pub fn find_key(&self, public_key: &[u8; 32]) -> Option<KeyId> {
        let history = self.read_history();
        let has_key = |index: &usize| history.changes[*index].proposal.public_key == *public_key;
        let changed = history.indexes.iter().rev().find(|(_, index)| has_key(index));
        changed.map(|(id, _)| *id).or_else(|| {
            let index = self.genesis_keys.iter().position(|key| key == public_key)?;
            Some(KeyId { seat: ValidatorIndex(index as u8), version: KeyVersion::GENESIS })
        })
    }

    /// Returns the version of the current key of `seat`.
    pub fn get_key_version(&self, seat: ValidatorIndex) -> KeyVersion {
        if self.count_key_changes() == 0 {
            return KeyVersion::GENESIS;
        }
        self.read_history().iter_seat(seat).next().map_or(KeyVersion::GENESIS, |(id, _)| id.version)
    }

    pub fn get_public_key(&self, id: KeyId) -> Option<[u8; 32]> {
        let index = self.find_key_index(id)?;
        Some(match index.checked_sub(self.get_size()) {
            Some(change_index) => self.read_history().changes[change_index].proposal.public_key,
            None => self.genesis_keys[index],
        })
    }

    /// Returns the index of a key in [`Self::get_prepared_keys`], which never changes.
    pub fn find_key_index(&self, id: KeyId) -> Option<usize> {
        if !self.contains(id.seat) {
            return None;
        } else if id.version == KeyVersion::GENESIS {
            return Some(id.seat.into());
        }
        let index = self.read_history().indexes.get(&id).map(|index| self.get_size() + index);
        if index.is_none() {
            self.report_missing_key();
        }
        index
    }

    /// Returns the verifier for signatures that were prepared before this call.
    pub fn get_prepared_keys(&self) -> Arc<PreparedKeys> {
        self.read_history().prepared_keys.clone()
    }

    /// Verifies `change` against the known keys, and adds it. Returns false if it is known already.
    pub fn add_key_change(&self, change: &KeyChange) -> Result<bool, KeyChangeError> {
        let id = change.proposal.compute_key_id();
        let is_new = |history: &KeyHistory| match history.indexes.get(&id) {
            None if history.changes.len() == MAX_KEY_CHANGES => Err(KeyChangeError::LimitReached),
            None => Ok(true),
            Some(&index) => (history.changes[index].proposal.hash_contents()
                == change.proposal.hash_contents())
            .then_some(false)
            .ok_or(KeyChangeError::VersionCollision(id)),
        };
        if !is_new(&self.read_history())? {
            return Ok(false);
        }
        change.verify(self)?;
        let history = &mut *self.history.write().expect("no holder of the lock panics");
        if !is_new(history)? {
            return Ok(false);
        }
        history.indexes.insert(id, history.changes.len());
        history.changes.push(change.clone().into());
        history.prepared_keys = history.prepared_keys.extend(change.proposal.public_key).into();
        self.change_count.store(history.changes.len(), Ordering::Release);
        Ok(true)
    }

    /// Adds `changes` in order, up to the first invalid one. Returns whether any was new.
    pub fn add_key_changes<C: Borrow<KeyChange>>(
        &self,
        changes: impl IntoIterator<Item = C>,
    ) -> Result<bool, KeyChangeError> {
        let add_change = |has_new, change: C| Ok(has_new | self.add_key_change(change.borrow())?);
        changes.into_iter().try_fold(false, add_change)
    }

    pub fn count_key_changes(&self) -> usize {
        self.change_count.load(Ordering::Acquire)
    }

    /// Returns all changes, each after those whose keys have approved it. Later calls only append.
    pub fn list_key_changes(&self) -> Vec<Arc<KeyChange>> {
        self.read_history().changes.clone()
    }

    pub fn list_changed_keys(&self) -> Vec<KeyId> {
        self.read_history().indexes.keys().copied().collect()
    }

    /// Returns the first changes that a client with the keys `known` lacks, in an order in which they verify.
    pub fn list_missing_changes(&self, known: &[KeyId]) -> Vec<Arc<KeyChange>> {
        let history = self.read_history();
        let mut is_missing = vec![true; history.changes.len()];
        for index in known.iter().filter_map(|id| history.indexes.get(id)) {
            is_missing[*index] = false;
        }
        let missing = history.changes.iter().zip(is_missing).filter(|(_, is_missing)| *is_missing);
        missing.map(|(change, _)| change.clone()).take(KEY_CHANGE_PAGE_LENGTH).collect()
    }

    /// Returns the changes with which the genesis keys certify `keys`, in an order in which they verify.
    pub fn list_required_changes(
        &self,
        keys: impl IntoIterator<Item = KeyId>,
    ) -> Vec<Arc<KeyChange>> {
        let history = self.read_history();
        let (mut pending, mut required) = (Vec::from_iter(keys), BTreeSet::new());
        while let Some(id) = pending.pop() {
            if let Some(&index) = history.indexes.get(&id).filter(|index| required.insert(**index))
            {
                pending.extend(history.changes[index].approvals.iter_keys());
            }
        }
        required.into_iter().map(|index| history.changes[index].clone()).collect()
    }

    /// Returns the changes of `seat`, by descending version.
    pub(crate) fn list_seat_changes(&self, seat: ValidatorIndex) -> Vec<Arc<KeyChange>> {
        let history = self.read_history();
        history.iter_seat(seat).map(|(_, index)| history.changes[index].clone()).collect()
    }

    /// Records a hint that a key change is unknown here, such as a signature that names an unknown key.
    pub fn report_missing_key(&self) {
        self.has_missing_key.store(true, Ordering::Relaxed);
    }

    /// Returns whether there was such a hint since the last [`Self::take_missing_key_hint`].
    pub fn has_missing_key_hint(&self) -> bool {
        self.has_missing_key.load(Ordering::Relaxed)
    }

    pub fn take_missing_key_hint(&self) -> bool {
        self.has_missing_key.swap(false, Ordering::Relaxed)
    }

    fn read_history(&self) -> RwLockReadGuard<'_, KeyHistory> {
        self.history.read().expect("no holder of the lock panics")
    }
}
