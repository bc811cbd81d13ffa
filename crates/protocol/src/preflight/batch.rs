//! A batch of preflights, and one validator's answer to it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::HashBatch;

use super::{Predicate, Preflight, PreflightLeaf, ReportRequests};
use crate::{
    AccountState, Address, Announcement, Domain, Hash, IncarnationVector, IndexSet, KeyVersion,
    OpeningFee, Signed, Statement, ValidatorIndex,
    codec::{self, build_decode_error, read_list, read_validator_list},
    limits::MAX_LIST_LENGTH,
    merkle::{MerkleTree, PathCache, compute_root},
};

/// Preflights with 1 to [`MAX_LIST_LENGTH`] predicates, which are numbered in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct PreflightBatch(pub Vec<Preflight>);

impl BorshDeserialize for PreflightBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let batch = Self(read_list(reader)?);
        match batch.count_predicates() {
            1..=MAX_LIST_LENGTH => Ok(batch),
            count => Err(build_decode_error(format!(
                "expected 1 to {MAX_LIST_LENGTH} predicates in a batch, found {count}"
            ))),
        }
    }
}

impl PreflightBatch {
    pub fn count_predicates(&self) -> usize {
        self.0.iter().map(Preflight::count_predicates).sum()
    }

    /// Returns the address of each predicate.
    pub fn list_addresses(&self) -> Vec<Address> {
        let mut addresses = Vec::with_capacity(self.count_predicates());
        self.0.iter().flat_map(Preflight::iter_addresses).for_each(|each| addresses.push(*each));
        addresses
    }

    /// Replaces the address of each preflight's account by its item in `addresses`, which has the order of
    /// [`Self::list_addresses`].
    pub fn replace_accounts(&mut self, addresses: &[Address]) {
        let mut first_index = 0;
        for preflight in &mut self.0 {
            if let Some((address, _)) = &mut preflight.account {
                *address = addresses[first_index];
            }
            first_index += preflight.count_predicates();
        }
    }

    /// Iterates over the preflights, each with the index of its first predicate.
    pub fn iter_indexed(&self) -> impl Iterator<Item = (usize, &Preflight)> {
        self.0.iter().scan(0, |end, preflight| {
            let first_index = *end;
            *end += preflight.count_predicates();
            Some((first_index, preflight))
        })
    }

    pub fn build_tree(&self) -> PreflightTree {
        let leaves = hash_leaves(self.0.len(), self.iter_indexed());
        PreflightTree(MerkleTree::build(Domain::PreflightNode, leaves.into_iter()))
    }

    /// Returns [`PreflightTree::get_batch_id`] without the tree.
    pub fn compute_id(&self) -> Hash {
        let leaves = hash_leaves(self.0.len(), self.iter_indexed());
        compute_batch_id(self.0.len() as u16, &compute_root(Domain::PreflightNode, leaves))
    }

    /// Returns the refused indexes and their hints. `accounts` has an item for each of [`Self::list_addresses`].
    pub fn evaluate_predicates(
        &self,
        accounts: &[AccountHint],
    ) -> (IndexSet, Vec<(u16, AccountHint)>) {
        let (mut refused, mut hints) = (IndexSet::default(), Vec::new());
        for (first_index, preflight) in self.iter_indexed() {
            let account = &accounts[first_index];
            let predicate = preflight.get_predicate();
            let is_refused = predicate.is_some_and(|each| !each.is_met_by(account));
            if is_refused {
                refused.push(first_index);
            }
            if is_refused || matches!(predicate, Some(Predicate::Report(_))) {
                hints.push((first_index as u16, *account));
            }
            let end = first_index + preflight.count_predicates();
            (end - preflight.recipients.len()..end)
                .filter(|index| accounts[*index].state == AccountState::default())
                .for_each(|index| refused.push(index));
        }
        (refused, hints)
    }

    /// Returns the [`PreflightAnswer::report_root`] that belongs to `hints`.
    pub fn compute_report_root(&self, hints: &[(u16, AccountHint)]) -> Option<Hash> {
        ReportRequests::new(self).build_tree(hints).map(|tree| tree.get_root())
    }
}

/// A leaf covers the index of its first predicate, so a proof needs no other preflight to locate its refusals.
fn hash_leaves<'a>(
    leaf_count: usize,
    preflights: impl IntoIterator<Item = (usize, &'a Preflight)>,
) -> Vec<Hash> {
    let (mut hashes, mut message) = (HashBatch::with_capacity(leaf_count), Vec::with_capacity(128));
    for (first_index, preflight) in preflights {
        message.clear();
        let leaf = (Domain::Preflight as u8, first_index as u16, preflight);
        codec::encode_into(&leaf, &mut message);
        hashes.push(&[&message]);
    }
    hashes.finish()
}

/// The Merkle tree of a batch.
pub struct PreflightTree(MerkleTree);

impl PreflightLeaf {
    /// Returns `None` if the path does not fit the position.
    pub(super) fn compute_batch_id(
        &self,
        preflight: &Preflight,
        cache: &mut PathCache,
    ) -> Option<Hash> {
        let leaf = (self.index.into(), hash_leaves(1, [(self.first_index.into(), preflight)])[0]);
        (cache.compute_root(self.leaf_count.into(), leaf, &self.path))
            .map(|root| compute_batch_id(self.leaf_count, &root))
    }
}

fn compute_batch_id(leaf_count: u16, root: &Hash) -> Hash {
    Domain::PreflightBatch.hash(&[&leaf_count.to_le_bytes(), root])
}

impl PreflightTree {
    /// Returns the context of the answers' signatures.
    pub fn get_batch_id(&self) -> Hash {
        compute_batch_id(self.0.get_leaf_count() as u16, &self.0.get_root())
    }

    /// Locates `preflight`, which is the leaf at `index` and has its first predicate at `first_index`.
    pub fn build_leaf(
        &self,
        index: usize,
        first_index: usize,
        preflight: &Preflight,
    ) -> PreflightLeaf {
        PreflightLeaf {
            predicate: preflight.get_predicate(),
            first_index: first_index as u16,
            leaf_count: self.0.get_leaf_count() as u16,
            index: index as u16,
            path: self.0.get_path(index),
            reports: None,
        }
    }
}

/// One account at one validator, as far as a predicate depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountHint {
    /// As in a partial read.
    pub state: AccountState,
    /// Whether the next slot may have a lock or an equivocation proof. It is always true for a client that
    /// may not read locks.
    pub is_locked: bool,
}

/// A validator's durable state meets each predicate of a batch outside `refused`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreflightAnswer {
    pub refused: IndexSet,
    pub view: IncarnationVector,
    /// What the validator charges for a recipient without an account.
    pub opening_fee: OpeningFee,
    /// The root of its states for the batch's [`Predicate::Report`]s, if there are any.
    pub report_root: Option<Hash>,
}

impl Statement for PreflightAnswer {
    const DOMAIN: Domain = Domain::PreflightAnswer;
    /// [`PreflightTree::get_batch_id`].
    type Context = Hash;

    fn get_key_version(&self, signer: ValidatorIndex) -> Option<KeyVersion> {
        Some(self.view.get_incarnation(signer).get_key_version())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreflightReply {
    pub answer: Signed<PreflightAnswer>,
    /// The state of the account of each [`Predicate`] that is refused or asks for a report, ascending by its index.
    #[borsh(deserialize_with = "read_list")]
    pub hints: Vec<(u16, AccountHint)>,
    /// The signature that proves each entry of the answer's view.
    #[borsh(deserialize_with = "read_validator_list")]
    pub announcements: Vec<Announcement>,
}

impl PreflightReply {
    pub fn find_hint(&self, index: usize) -> Option<&AccountHint> {
        let position = self.hints.binary_search_by_key(&index, |(each, _)| usize::from(*each));
        Some(&self.hints[position.ok()?].1)
    }
}
