//! Binary Merkle trees of which only some leaves may be known.
//!
//! Each level pairs adjacent nodes, and an unpaired last node moves up unchanged. A **cover** of a
//! set of leaves lists the sibling hashes that those leaves do not determine, level by level from
//! the leaves and from left to right. The cover of one leaf is its Merkle path.

use quorumpay_crypto::HashBatch;

use crate::{CertificateError, Domain, Hash};

/// The known nodes of one level with their indexes, ascending.
type Level = Vec<(usize, Hash)>;

#[derive(Clone, Debug)]
pub struct MerkleTree {
    leaf_count: usize,
    /// Every level below the root, with the cover's hashes filled in.
    levels: Vec<Level>,
    root: Hash,
}

impl MerkleTree {
    /// Builds the tree over all of its leaves, of which there is at least one.
    pub fn build(domain: Domain, leaves: impl ExactSizeIterator<Item = Hash>) -> Self {
        Self::build_partial(domain, leaves.len(), leaves.enumerate().collect(), &[])
            .expect("a complete, non-empty set of leaves needs no cover")
    }

    /// Builds the tree from ascending `(index, hash)` leaves and exactly their cover.
    pub fn build_partial(
        domain: Domain,
        leaf_count: usize,
        leaves: Level,
        cover: &[Hash],
    ) -> Result<Self, CertificateError> {
        if leaves.last().is_none_or(|(index, _)| *index >= leaf_count) {
            return Err(CertificateError::LeafOutOfRange { leaf_count });
        }
        let wrong_length = CertificateError::WrongPathLength { hash_count: cover.len() };
        let mut cover = cover.iter().copied();
        let mut levels = Vec::new();
        let (mut known, mut width) = (leaves, leaf_count);
        while width > 1 {
            let level = fill_siblings(known, width, &mut cover).ok_or(wrong_length.clone())?;
            known = hash_level(domain, &level);
            levels.push(level);
            width = width.div_ceil(2);
        }
        match cover.next() {
            None => Ok(Self { leaf_count, levels, root: known[0].1 }),
            Some(_) => Err(wrong_length),
        }
    }

    pub fn get_root(&self) -> Hash {
        self.root
    }

    pub fn get_leaf_count(&self) -> usize {
        self.leaf_count
    }

    /// Returns the node at `index` of the level `height` above the leaves, if the tree knows it.
    pub fn get_node(&self, height: usize, index: usize) -> Option<Hash> {
        find_node(self.levels.get(height)?, index)
    }

    /// Returns the cover of one leaf.
    pub fn get_path(&self, index: usize) -> Vec<Hash> {
        let mut path = Vec::with_capacity(self.levels.len());
        let levels = self.levels.iter().enumerate();
        path.extend(levels.filter_map(|(height, level)| find_node(level, (index >> height) ^ 1)));
        path
    }

    /// Returns the cover of ascending `indexes`, which are among the leaves that built the tree.
    pub fn get_cover(&self, indexes: impl Iterator<Item = usize>) -> Vec<Hash> {
        let mut indexes: Vec<usize> = indexes.collect();
        let mut cover = Vec::new();
        if indexes.len() == self.leaf_count {
            return cover;
        }
        for level in &self.levels {
            for siblings in indexes.chunk_by(|left, right| left / 2 == right / 2) {
                // Only an unpaired last node has no sibling.
                if let [index] = siblings {
                    cover.extend(find_node(level, index ^ 1));
                }
            }
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
        }
        cover
    }
}

/// Returns the root of [`MerkleTree::build`], and keeps no level.
pub fn compute_root(domain: Domain, mut level: Vec<Hash>) -> Hash {
    while level.len() > 1 {
        let (pairs, unpaired) = level.as_chunks::<2>();
        let mut hashes = HashBatch::with_capacity(level.len().div_ceil(2));
        for pair in pairs {
            hashes.push(&[&[domain as u8], pair.as_flattened()]);
        }
        let mut parents = hashes.finish();
        parents.extend(unpaired);
        level = parents;
    }
    level[0]
}

/// Returns the root of [`MerkleTree::build_partial`] for one leaf, without its allocations, or `None` if `path`
/// does not fit `index`.
pub fn compute_path_root(
    domain: Domain,
    leaf_count: usize,
    leaf: (usize, Hash),
    path: &[Hash],
) -> Option<Hash> {
    fold_path(leaf_count, leaf, path, |_, [left, right]| domain.hash(&[left, right]))
}

/// The last hash at each height. The paths of adjacent leaves join after two levels on average, and so repeat the others.
#[derive(Debug)]
pub struct PathCache {
    domain: Domain,
    /// Two children and their parent.
    entries: Vec<Option<[Hash; 3]>>,
}

impl PathCache {
    pub fn new(domain: Domain) -> Self {
        Self { domain, entries: Vec::new() }
    }

    /// Returns the same as [`compute_path_root`].
    pub fn compute_root(
        &mut self,
        leaf_count: usize,
        leaf: (usize, Hash),
        path: &[Hash],
    ) -> Option<Hash> {
        fold_path(leaf_count, leaf, path, |height, [left, right]| {
            self.entries.resize(self.entries.len().max(height + 1), None);
            let entry = &mut self.entries[height];
            entry.take_if(|[cached_left, cached_right, _]| {
                cached_left != left || cached_right != right
            });
            entry.get_or_insert_with(|| [*left, *right, self.domain.hash(&[left, right])])[2]
        })
    }
}

fn fold_path(
    leaf_count: usize,
    (mut index, mut node): (usize, Hash),
    path: &[Hash],
    mut hash_children: impl FnMut(usize, [&Hash; 2]) -> Hash,
) -> Option<Hash> {
    if index >= leaf_count {
        return None;
    }
    let (mut width, mut height, mut path) = (leaf_count, 0, path.iter());
    while width > 1 {
        if index % 2 == 1 {
            node = hash_children(height, [path.next()?, &node]);
        } else if index + 1 < width {
            node = hash_children(height, [&node, path.next()?]);
        }
        (index, width, height) = (index / 2, width.div_ceil(2), height + 1);
    }
    (path.len() == 0).then_some(node)
}

fn find_node(level: &Level, index: usize) -> Option<Hash> {
    match level.get(index) {
        // A complete level needs no search.
        Some(node) if node.0 == index => Some(node.1),
        _ => Some(level[level.binary_search_by_key(&index, |node| node.0).ok()?].1),
    }
}

/// Adds each missing sibling from `cover`. Returns `None` if the cover is too short.
fn fill_siblings(
    known: Level,
    width: usize,
    cover: &mut impl Iterator<Item = Hash>,
) -> Option<Level> {
    if known.len() == width {
        return Some(known);
    }
    let mut level = Vec::with_capacity(2 * known.len());
    for siblings in known.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
        match *siblings {
            [node] if node.0 % 2 == 1 => level.extend([(node.0 - 1, cover.next()?), node]),
            [node] if node.0 + 1 < width => level.extend([node, (node.0 + 1, cover.next()?)]),
            _ => level.extend_from_slice(siblings),
        }
    }
    Some(level)
}

/// Returns the parents of a level in which only the last node may lack its sibling.
fn hash_level(domain: Domain, level: &[(usize, Hash)]) -> Level {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let mut hashes = HashBatch::with_capacity(pairs.len());
    for [left, right] in pairs {
        hashes.push(&[&[domain as u8], &left.1, &right.1]);
    }
    let parents = pairs.iter().map(|[left, _]| left.0 / 2).zip(hashes.finish());
    parents.chain(unpaired.iter().map(|(index, hash)| (index / 2, *hash))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_leads_to_the_root_only_from_its_index() {
        for leaf_count in 1..=13 {
            let leaves = (0..leaf_count).map(|index| [index as u8; 32]);
            let tree = MerkleTree::build(Domain::BatchNode, leaves.clone());
            assert_eq!(compute_root(Domain::BatchNode, leaves.clone().collect()), tree.get_root());
            for (index, leaf) in leaves.enumerate() {
                let path = tree.get_path(index);
                assert_eq!(path, tree.get_cover([index].into_iter()));
                let is_valid = |index, path: &[Hash]| {
                    compute_path_root(Domain::BatchNode, leaf_count, (index, leaf), path)
                        == Some(tree.get_root())
                };
                assert!((0..32).all(|other| is_valid(other, &path) == (other == index)));
                assert!(!is_valid(index, &[&path[..], &[leaf]].concat()));
            }
        }
    }

    #[test]
    fn cached_root_equals_the_uncached_one_after_any_other_path() {
        let (domain, leaf_count) = (Domain::PreflightNode, 11);
        let leaves = Vec::from_iter((0..leaf_count).map(|index| [index as u8; 32]));
        let tree = MerkleTree::build(domain, leaves.iter().copied());
        let mut proofs = Vec::new();
        for (index, leaf) in leaves.into_iter().enumerate() {
            let path = tree.get_path(index);
            for height in 0..path.len() {
                let mut forged_path = path.clone();
                forged_path[height][31] ^= 1;
                proofs.push(((index, leaf), forged_path));
            }
            proofs.extend(
                [(index, leaf), (index ^ 1, leaf), (index, [99; 32])]
                    .map(|each| (each, path.clone())),
            );
        }
        let mut cache = PathCache::new(domain);
        for (leaf, path) in proofs.iter().flat_map(|a| proofs.iter().flat_map(move |b| [a, b])) {
            let expected = compute_path_root(domain, leaf_count, *leaf, path);
            assert_eq!(cache.compute_root(leaf_count, *leaf, path), expected);
        }
    }
}
