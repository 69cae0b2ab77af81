//! The Merkle tree of RFC 6962, over SHA-256.
//!
//! Built level by level: a node without a sibling moves up unchanged, which gives the same root as
//! the RFC's recursive split.

use std::sync::Arc;

use morrow_crypto::{Digest, hash_each, hash_parts};

const LEAF_PREFIX: &[u8] = &[0];
const NODE_PREFIX: &[u8] = &[1];

/// Returns [`hash_leaf`] of each transfer.
pub fn hash_leaves<'a>(transfers: impl Iterator<Item = crate::TransferRef<'a>>) -> Vec<Digest> {
    hash_each(transfers.map(|transfer| [LEAF_PREFIX, transfer.as_bytes()]))
}

/// Hashes one leaf.
pub fn hash_leaf(bytes: &[u8]) -> Digest {
    hash_parts(&[LEAF_PREFIX, bytes])
}

/// Hashes an inner node.
pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[NODE_PREFIX, &left.0, &right.0])
}

/// All levels of a tree, from the leaf hashes to the root. Cloning shares them.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Arc<[Vec<Digest>]>,
}

impl MerkleTree {
    /// Builds the tree over leaf hashes, or over one level of another tree.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, unpaired) = level.as_chunks();
            let mut parents = hash_each(
                pairs
                    .iter()
                    .map(|[left, right]| [NODE_PREFIX, &left.0, &right.0]),
            );
            parents.reserve_exact(unpaired.len());
            parents.extend(unpaired);
            levels.push(parents);
        }
        Self {
            levels: levels.into(),
        }
    }

    /// Returns the root, which is the hash of no bytes for an empty tree.
    pub fn get_root(&self) -> Digest {
        let root = self.levels.last().and_then(|level| level.first());
        root.copied().unwrap_or_else(|| hash_parts(&[]))
    }

    /// Returns the roots of the subtrees of `2^level` leaves.
    pub fn get_level(&self, level: usize) -> &[Digest] {
        &self.levels[level.min(self.levels.len() - 1)]
    }

    /// Returns the siblings from leaf `index` up to the root.
    pub fn get_path(&self, index: usize) -> Vec<Digest> {
        let mut path = Vec::with_capacity(self.levels.len());
        for (depth, level) in self.levels.iter().enumerate() {
            path.extend(level.get((index >> depth) ^ 1));
        }
        path
    }
}

/// Returns the root that `path` implies, or `None` if its length does not fit `index` of `count`.
pub fn compute_path_root(leaf: Digest, index: u32, count: u32, path: &[Digest]) -> Option<Digest> {
    fold_path(leaf, index, count, path, |_, left, right| {
        hash_node(left, right)
    })
}

/// Computes the roots of many paths. It remembers the last hash at each level, so the path of a
/// neighboring leaf costs one hash on average.
#[derive(Clone, Debug, Default)]
pub struct PathHasher {
    /// The children and the parent, by level.
    levels: [Option<[Digest; 3]>; u32::BITS as usize],
}

impl PathHasher {
    /// Returns the same value as [`compute_path_root`].
    pub fn compute_root(
        &mut self,
        leaf: Digest,
        index: u32,
        count: u32,
        path: &[Digest],
    ) -> Option<Digest> {
        fold_path(
            leaf,
            index,
            count,
            path,
            |level, left, right| match &mut self.levels[level] {
                Some([known_left, known_right, parent])
                    if known_left == left && known_right == right =>
                {
                    *parent
                }
                entry => entry.insert([*left, *right, hash_node(left, right)])[2],
            },
        )
    }
}

fn fold_path(
    leaf: Digest,
    index: u32,
    count: u32,
    path: &[Digest],
    mut hash: impl FnMut(usize, &Digest, &Digest) -> Digest,
) -> Option<Digest> {
    if index >= count {
        return None;
    }
    let (mut node, mut index, mut count) = (leaf, index, count);
    let mut siblings = path.iter();
    let mut level = 0;
    while count > 1 {
        if index % 2 == 1 {
            node = hash(level, siblings.next()?, &node);
        } else if index + 1 < count {
            node = hash(level, &node, siblings.next()?);
        }
        level += 1;
        index /= 2;
        count = count.div_ceil(2);
    }
    siblings.next().is_none().then_some(node)
}

/// Returns the number of last siblings that two paths of one tree have in common.
pub fn count_shared_siblings(left: &[Digest], right: &[Digest]) -> usize {
    let pairs = left.iter().rev().zip(right.iter().rev());
    pairs.take_while(|(left, right)| left == right).count()
}
