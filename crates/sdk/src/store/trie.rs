//! Detects a changed, outdated or lost entry in any store.
//!
//! A checksum beside each value would miss a lost idempotency key, which would be paid again. So the
//! checksums form a Merkle trie over the hashes of the keys, and each read, of an absent key too, is
//! verified from its root. The host's store has base64 text under these keys:
//!
//! | key | value |
//! | --- | --- |
//! | `node/PREFIX` | the node for the key hashes with that hexadecimal prefix |
//! | `value/HASH` | the value of the key with that hash |

use std::collections::{BTreeMap, HashMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::sha256;
use quorumpay_protocol::codec;
use quorumpay_wallet_core::{WalletError, WriteBatch};

use crate::host::Entry;

/// A full leaf has 1.4 KB, which fits in one database page.
const MAX_LEAF_ENTRIES: usize = 32;
/// Twice the 4,369 nodes of the top four levels, which are all inner nodes of two million entries.
const MAX_CACHED_NODES: usize = 8192;
const NODE_PREFIX: &str = "node/";
pub const ROOT_KEY: &str = NODE_PREFIX;

/// 128 bits, so that whoever chooses idempotency keys cannot find a collision.
pub type Checksum = [u8; 16];

pub fn compute_checksum(bytes: &[u8]) -> Checksum {
    sha256(&[bytes]).as_chunks().0[0]
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Node {
    /// The checksums of values, by the hashes of their keys.
    Leaf(BTreeMap<Checksum, Checksum>),
    /// The checksums of children, by the next digit of the hash.
    Inner(BTreeMap<u8, Checksum>),
}

/// An entry of the host's store that a read needs.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Miss {
    pub key: String,
    checksum: Checksum,
}

/// The verified part of a trie.
#[derive(Default)]
pub struct Trie {
    /// `None` while the trie is empty.
    pub root: Option<Checksum>,
    /// By prefix.
    nodes: HashMap<String, Node>,
    /// By the key in the host's store.
    values: HashMap<String, Vec<u8>>,
}

impl Trie {
    pub fn read_value(&self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        let hash = compute_checksum(key);
        let Some(checksum) = self.find_checksum(hash)? else { return Ok(None) };
        let key = format_value_key(hash);
        self.values.get(&key).map(|value| Some(&value[..])).ok_or(Miss { key, checksum })
    }

    /// Returns the checksum of the value of the key with `hash`, or the first missing node of its path.
    pub fn find_checksum(&self, hash: Checksum) -> Result<Option<Checksum>, Miss> {
        let (digits, mut next, mut depth) = (hex::encode(hash), self.root, 0);
        while let Some(checksum) = next {
            let prefix = &digits[..depth];
            match self.nodes.get(prefix) {
                None => return Err(Miss { key: format!("{NODE_PREFIX}{prefix}"), checksum }),
                Some(Node::Leaf(checksums)) => return Ok(checksums.get(&hash).copied()),
                Some(Node::Inner(children)) => {
                    next = children.get(&get_digit(&hash, depth)).copied()
                }
            }
            depth += 1;
        }
        Ok(None)
    }

    /// Verifies and keeps what the host's store has for `miss`.
    pub fn insert_entry(&mut self, miss: Miss, text: Option<String>) -> Result<(), WalletError> {
        let report_corruption =
            |cause| WalletError::Corrupt(format!("entry {:?} {cause}", miss.key));
        let bytes = BASE64_STANDARD.decode(text.ok_or_else(|| report_corruption("is missing"))?);
        let bytes = bytes.ok().filter(|bytes| compute_checksum(bytes) == miss.checksum);
        let bytes = bytes.ok_or_else(|| report_corruption("does not match its checksum"))?;
        if let Some(prefix) = miss.key.strip_prefix(NODE_PREFIX) {
            let node = codec::decode(&bytes).map_err(|_| report_corruption("is not a node"))?;
            self.nodes.insert(prefix.into(), node);
        } else {
            self.values.insert(miss.key, bytes);
        }
        Ok(())
    }

    /// Returns the entries that change with `batch`, for whose keys [`Self::find_checksum`] succeeds.
    pub fn apply_batch(&mut self, batch: &WriteBatch) -> Vec<Entry> {
        let (mut entries, mut changes) = (Vec::new(), Vec::new());
        for (key, value) in batch {
            let (hash, value) = (compute_checksum(key), value.as_deref());
            changes.push((hash, value.map(compute_checksum)));
            entries
                .push((format_value_key(hash), value.map(|value| BASE64_STANDARD.encode(value))));
        }
        changes.sort_unstable();
        self.root = self.update_node(String::new(), self.root.is_some(), changes, &mut entries);
        // A database writes ascending keys faster.
        entries.sort_unstable();
        entries
    }

    /// Bounds the memory between steps.
    pub fn evict_entries(&mut self) {
        self.values = HashMap::new();
        if self.nodes.len() > MAX_CACHED_NODES {
            self.nodes = HashMap::new();
        }
    }

    /// Applies the ascending `changes` under `prefix`, and returns its checksum unless it is now empty.
    fn update_node(
        &mut self,
        prefix: String,
        is_present: bool,
        mut changes: Vec<(Checksum, Option<Checksum>)>,
        entries: &mut Vec<Entry>,
    ) -> Option<Checksum> {
        let node = self.nodes.remove(&prefix);
        assert_eq!(node.is_some(), is_present, "node {prefix:?} is cached exactly if it exists");
        let mut node = node.unwrap_or(Node::Leaf(BTreeMap::new()));
        if let Node::Leaf(checksums) = &mut node {
            changes.drain(..).for_each(|(hash, checksum)| set_entry(checksums, hash, checksum));
            if checksums.len() > MAX_LEAF_ENTRIES {
                changes.extend(checksums.iter().map(|(hash, checksum)| (*hash, Some(*checksum))));
                node = Node::Inner(BTreeMap::new());
            }
        }
        let is_empty = match &mut node {
            Node::Leaf(checksums) => checksums.is_empty(),
            Node::Inner(children) => {
                let get_next_digit = |(hash, _): &(Checksum, _)| get_digit(hash, prefix.len());
                for group in
                    changes.chunk_by(|left, right| get_next_digit(left) == get_next_digit(right))
                {
                    let digit = get_next_digit(&group[0]);
                    let (child, is_present) =
                        (format!("{prefix}{digit:x}"), children.contains_key(&digit));
                    set_entry(
                        children,
                        digit,
                        self.update_node(child, is_present, group.into(), entries),
                    );
                }
                children.is_empty()
            }
        };
        let bytes = (!is_empty).then(|| codec::encode(&node));
        entries.push((
            format!("{NODE_PREFIX}{prefix}"),
            bytes.as_ref().map(|bytes| BASE64_STANDARD.encode(bytes)),
        ));
        let checksum = compute_checksum(&bytes?);
        self.nodes.insert(prefix, node);
        Some(checksum)
    }
}

fn set_entry<K: Ord>(map: &mut BTreeMap<K, Checksum>, key: K, checksum: Option<Checksum>) {
    match checksum {
        Some(checksum) => map.insert(key, checksum),
        None => map.remove(&key),
    };
}

fn get_digit(hash: &Checksum, index: usize) -> u8 {
    (u128::from_be_bytes(*hash) << (4 * index) >> 124) as u8
}

fn format_value_key(hash: Checksum) -> String {
    format!("value/{}", hex::encode(hash))
}
