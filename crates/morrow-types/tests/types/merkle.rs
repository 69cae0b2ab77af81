//! The level-by-level tree against the recursive definition of RFC 6962.

use morrow_crypto::{Digest, hash_parts};
use morrow_types::{MerkleTree, compute_path_root, hash_leaf};

/// Splits at the largest power of two below the length.
fn split_leaves(leaves: &[Digest]) -> (&[Digest], &[Digest]) {
    leaves.split_at(leaves.len().next_power_of_two() / 2)
}

fn compute_root(leaves: &[Digest]) -> Digest {
    match leaves {
        [] => hash_parts(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = split_leaves(leaves);
            hash_parts(&[&[1], &compute_root(left).0, &compute_root(right).0])
        }
    }
}

fn compute_path(leaves: &[Digest], index: usize) -> Vec<Digest> {
    if leaves.len() == 1 {
        return Vec::new();
    }
    let (left, right) = split_leaves(leaves);
    match index.checked_sub(left.len()) {
        None => [compute_path(left, index), vec![compute_root(right)]].concat(),
        Some(index) => [compute_path(right, index), vec![compute_root(left)]].concat(),
    }
}

fn create_leaves(count: u32) -> Vec<Digest> {
    (0..count).map(|n| hash_leaf(&n.to_le_bytes())).collect()
}

#[test]
fn hashes_have_the_prefixes_of_the_rfc() {
    let empty_root = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
    let empty_leaf = "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d";
    assert_eq!(
        MerkleTree::new(Vec::new()).get_root().to_string(),
        empty_root
    );
    assert_eq!(hash_leaf(b"").to_string(), empty_leaf);
}

#[test]
fn roots_and_paths_match_the_recursion() {
    for count in (0..70).chain([255, 256, 257]) {
        let leaves = create_leaves(count);
        let tree = MerkleTree::new(leaves.clone());
        assert_eq!(tree.get_root(), compute_root(&leaves));
        for (index, leaf) in leaves.iter().enumerate() {
            let path = tree.get_path(index);
            assert_eq!(path, compute_path(&leaves, index));
            let root = compute_path_root(*leaf, index as u32, count, &path);
            assert_eq!(root, Some(tree.get_root()));
        }
    }
}

#[test]
fn each_level_holds_the_roots_of_aligned_subtrees() {
    for count in 1..70 {
        let leaves = create_leaves(count);
        let tree = MerkleTree::new(leaves.clone());
        for level in 0..9 {
            let expected: Vec<_> = leaves.chunks(1 << level).map(compute_root).collect();
            assert_eq!(tree.get_level(level), expected);
        }
    }
}

#[test]
fn a_path_proves_only_its_own_index_and_length() {
    for count in 1..20 {
        let leaves = create_leaves(count);
        let tree = MerkleTree::new(leaves.clone());
        for (leaf, index) in leaves.iter().zip(0..) {
            let path = tree.get_path(index as usize);
            for other in (0..=count)
                .chain([u32::MAX])
                .filter(|other| *other != index)
            {
                assert_ne!(
                    compute_path_root(*leaf, other, count, &path),
                    Some(tree.get_root())
                );
            }
            let longer = [&path[..], &[Digest::ZERO]].concat();
            assert_eq!(compute_path_root(*leaf, index, count, &longer), None);
            if let Some((_, shorter)) = path.split_last() {
                assert_eq!(compute_path_root(*leaf, index, count, shorter), None);
            }
        }
    }
}
