//! How an owner sends a batch: whole to every validator, or erasure-coded.
//!
//! With erasure coding the owner sends shard i to validator i, who forwards it to all. Every link
//! then carries about 1.6 times the data, however uneven the lanes are.

use std::sync::Arc;

use morrow_types::{
    Batch, Fragment, MerkleTree, Message, Network, ValidatorSet, encode, hash_leaf,
};

use crate::flow::cost::{get_max_direct_bytes, get_shard_length};
use crate::io::Context;

/// Splits `batch` into one fragment per validator. `None` if the codec refuses the network's size.
pub fn encode_fragments(network: &Network, batch: &Batch) -> Option<Vec<Fragment>> {
    let (mut bytes, threshold) = (
        encode(batch),
        network.get_thresholds().get_shard_threshold(),
    );
    let shard_length = get_shard_length(network, bytes.len());
    bytes.resize(shard_length * threshold, 0);
    let recovery_count = network.validator_count - threshold;
    let recovery =
        reed_solomon_simd::encode(threshold, recovery_count, bytes.chunks(shard_length)).ok()?;
    let shards = bytes.chunks(shard_length).map(<[u8]>::to_vec);
    let shards: Vec<Vec<u8>> = shards.chain(recovery).collect();
    let tree = MerkleTree::new(shards.iter().map(|shard| hash_leaf(shard)).collect());
    let fragments = (network.iter_validators().zip(shards)).map(|(index, data)| Fragment {
        batch: batch.id,
        root: tree.get_root(),
        index,
        path: tree.get_path(index.as_usize()),
        data,
    });
    Some(fragments.collect())
}

/// Sends an own `batch` to every peer but `holders`.
pub(super) fn send_batch(io: &mut Context, batch: &Arc<Batch>, holders: ValidatorSet) {
    let (network, peer_count) = (io.network, io.network.validator_count - 1);
    let recipients: Vec<_> = (network.iter_validators())
        .filter(|peer| *peer != io.index && !holders.contains(*peer))
        .collect();
    if batch.get_byte_count() * recipients.len() > get_max_direct_bytes(&network) * peer_count
        && let Some(mut fragments) = encode_fragments(&network, batch)
    {
        // The other shards have two hops to go, so they leave first.
        let own_fragment = fragments.swap_remove(io.index.as_usize());
        for fragment in fragments {
            io.send(fragment.index, Message::Fragment(Arc::new(fragment)));
        }
        io.broadcast_live_data(Message::Fragment(Arc::new(own_fragment)));
    } else if recipients.len() == peer_count {
        io.broadcast_live_data(Message::Batch(Arc::clone(batch)));
    } else {
        let paused = io.peers.list_paused(io.now);
        for peer in recipients.into_iter().filter(|peer| !paused.contains(peer)) {
            io.send(peer, Message::Batch(Arc::clone(batch)));
        }
    }
}
