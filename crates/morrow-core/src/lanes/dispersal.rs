//! How an owner sends a batch: whole to every validator, or erasure-coded.
//!
//! With erasure coding the owner sends shard i to validator i, who forwards it to all. Every link
//! then carries about 1.6 times the data, however uneven the lanes are.

use std::sync::Arc;

use morrow_types::{
    Batch, Fragment, MAX_BATCH_BYTES, MerkleTree, Message, Network, ValidatorIndex, ValidatorSet,
    encode, hash_leaf,
};

use super::congestion::Transmission;
use crate::io::Io;

/// The upload that one directly broadcast batch may cost: 50 ms at 1 Gbit/s.
const DIRECT_BURST_BYTES: usize = 6 << 20;
/// Below this size, the owner's upload with erasure coding is most of the direct one.
const MIN_DISPERSAL_VALIDATORS: usize = 7;
/// Room for a batch's fields beside its transfers, and for a message's framing.
pub(super) const BATCH_OVERHEAD_BYTES: usize = 128;
/// The same for a fragment, with its Merkle path.
pub(super) const FRAGMENT_OVERHEAD_BYTES: usize = 448;

/// Returns the most shards that a batch needs. It is a little below the quorum, so that with f silent
/// validators a few slow ones delay nothing, and two of three equal sites are enough.
pub fn get_shard_threshold(network: &Network) -> usize {
    network.quorum - network.validator_count / 30
}

/// The codec works on 16-bit symbols.
fn get_shard_length(threshold: usize, byte_count: usize) -> usize {
    byte_count.div_ceil(threshold).next_multiple_of(2)
}

pub(super) fn get_max_shard_length(network: &Network) -> usize {
    get_shard_length(
        get_shard_threshold(network),
        MAX_BATCH_BYTES + BATCH_OVERHEAD_BYTES,
    )
}

/// Returns the size of the largest batch that is sent whole.
pub(super) fn get_max_direct_bytes(network: &Network) -> usize {
    match network.validator_count {
        count if count < MIN_DISPERSAL_VALIDATORS => MAX_BATCH_BYTES,
        // A busy lane's batches must stay above the limit, also while its window is small.
        count => (DIRECT_BURST_BYTES / (count - 1)).min(MAX_BATCH_BYTES / 8),
    }
}

/// Splits `batch` into one fragment per validator. `None` if the codec refuses the network's size.
pub fn encode_fragments(network: &Network, batch: &Batch) -> Option<Vec<Fragment>> {
    encode_shards(network, batch, get_shard_threshold(network))
}

/// Like [`encode_fragments`], but any `threshold` of the fragments restore the batch.
pub fn encode_shards(network: &Network, batch: &Batch, threshold: usize) -> Option<Vec<Fragment>> {
    let mut bytes = encode(batch);
    let shard_length = get_shard_length(threshold, bytes.len());
    bytes.resize(shard_length * threshold, 0);
    let recovery_count = network.validator_count - threshold;
    let recovery =
        reed_solomon_simd::encode(threshold, recovery_count, bytes.chunks(shard_length)).ok()?;
    let shards: Vec<Vec<u8>> = bytes
        .chunks(shard_length)
        .map(<[u8]>::to_vec)
        .chain(recovery)
        .collect();
    let tree = MerkleTree::new(shards.iter().map(|shard| hash_leaf(shard)).collect());
    let to_fragment = |(index, data): (ValidatorIndex, Vec<u8>)| Fragment {
        batch: batch.id,
        root: tree.get_root(),
        threshold: threshold as u16,
        index,
        path: tree.get_path(index.as_usize()),
        data,
    };
    Some(
        network
            .iter_validators()
            .zip(shards)
            .map(to_fragment)
            .collect(),
    )
}

/// Returns the messages that give an own `batch` to every peer but `holders`. With
/// `has_idle_upload`, a small batch is coded so that the nearest third of the validators restore it.
pub(super) fn build_transmission(
    io: &Io,
    batch: &Arc<Batch>,
    holders: ValidatorSet,
    has_idle_upload: bool,
) -> Transmission {
    let (network, peer_count) = (&io.network, io.network.validator_count - 1);
    let recipients: Vec<_> = (network.iter_validators())
        .filter(|peer| *peer != io.index && !holders.contains(*peer))
        .collect();
    let is_large =
        batch.get_byte_count() * recipients.len() > get_max_direct_bytes(network) * peer_count;
    let threshold = match has_idle_upload && batch.get_byte_count() <= MAX_BATCH_BYTES / 3 {
        true => network.get_honest_threshold(),
        false => get_shard_threshold(network),
    };
    let (byte_count, messages);
    if let Some(fragments) = is_large
        .then(|| encode_shards(network, batch, threshold))
        .flatten()
    {
        byte_count = 2 * peer_count * (fragments[0].data.len() + FRAGMENT_OVERHEAD_BYTES);
        let to_message = |fragment: Fragment| {
            let recipient = Some(fragment.index).filter(|index| *index != io.index);
            (recipient, Message::Fragment(Arc::new(fragment)))
        };
        messages = fragments.into_iter().map(to_message).collect();
    } else {
        byte_count = recipients.len() * (batch.get_byte_count() + BATCH_OVERHEAD_BYTES);
        let to_message = |recipient| (recipient, Message::Batch(Arc::clone(batch)));
        messages = match recipients.len() == peer_count {
            true => vec![to_message(None)],
            false => recipients.into_iter().map(Some).map(to_message).collect(),
        };
    }
    Transmission {
        batch: Some(batch.id),
        messages,
        byte_count,
    }
}
