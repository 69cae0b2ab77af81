//! Encodes receipts of one block as `header | positions | transfers | nodes`. It has only the Merkle
//! nodes that its transfers do not determine, from the lowest level up.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{CertifiedHeader, Receipt, encode, hash_leaf, hash_node};

use super::entries::{decode_transfer, encode_transfer};

/// `receipts` must be ascending. Returns `None` if a path is incomplete.
pub fn encode_group(mut sender: PublicKey, receipts: &[&Receipt]) -> Option<Vec<u8>> {
    let certified = receipts.first()?.certified;
    let mut bytes = encode(&(
        certified,
        Vec::from_iter(receipts.iter().map(|it| it.position)),
    ));
    for receipt in receipts {
        encode_transfer(&mut sender, &receipt.transfer, &mut bytes).ok()?;
    }
    // The index of each known node of a level, and the path above it.
    let mut nodes = Vec::from_iter(receipts.iter().map(|it| (it.position, &it.path[..])));
    for node_count in iter_level_sizes(&certified) {
        let mut parents = Vec::with_capacity(nodes.len());
        for children in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
            let (index, mut path) = children[0];
            if index ^ 1 < node_count {
                let sibling = path.split_off_first()?;
                if children.len() == 1 {
                    bytes.extend(sibling.0);
                }
            }
            parents.push((index / 2, path));
        }
        nodes = parents;
    }
    Some(bytes)
}

pub fn decode_positions(bytes: &mut &[u8]) -> Option<(CertifiedHeader, Vec<u32>)> {
    BorshDeserialize::deserialize(bytes).ok()
}

pub fn decode_group(mut sender: PublicKey, mut bytes: &[u8]) -> Option<Vec<Receipt>> {
    let (certified, positions) = decode_positions(&mut bytes)?;
    let (mut receipts, mut nodes) = (Vec::new(), BTreeMap::new());
    for position in positions {
        let transfer = decode_transfer(&mut sender, &mut bytes).ok()?;
        nodes.insert(position, hash_leaf(transfer.to_ref().as_bytes()));
        receipts.push(Receipt {
            certified,
            position,
            path: Vec::new(),
            transfer,
        });
    }
    for (level, node_count) in iter_level_sizes(&certified).enumerate() {
        for sibling in Vec::from_iter(nodes.keys().map(|index| index ^ 1)) {
            if sibling < node_count && !nodes.contains_key(&sibling) {
                nodes.insert(sibling, Digest::deserialize(&mut bytes).ok()?);
            }
        }
        for receipt in &mut receipts {
            (receipt.path).extend(nodes.get(&((receipt.position >> level) ^ 1)));
        }
        let compute_parent = |(index, left): (&u32, &Digest)| {
            let right = nodes.get(&(index + 1));
            (
                index / 2,
                right.map_or(*left, |right| hash_node(left, right)),
            )
        };
        nodes = (nodes.iter().filter(|(index, _)| *index % 2 == 0))
            .map(compute_parent)
            .collect();
    }
    Some(receipts)
}

/// Iterates over the node count of each level below the root.
fn iter_level_sizes(certified: &CertifiedHeader) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(certified.header.transfer_count), |it| {
        Some(it.div_ceil(2))
    })
    .take_while(|count| *count > 1)
}
