//! A Bloom filter in which a key has one bit in each of eight adjacent words, so a test reads one cache line.

use crate::engine::IndexKey;

/// With two bytes for each key, about one absent key in 800 passes.
const KEYS_PER_BLOCK: usize = 16;
const BLOCK_BYTES: usize = 32;
/// The keys of one filter share their highest bits, and this odd factor spreads the others.
const MIXING_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

pub fn build_filter(keys: impl ExactSizeIterator<Item = IndexKey>) -> Vec<u8> {
    let mut filter = vec![0; (keys.len() / KEYS_PER_BLOCK + 1) * BLOCK_BYTES];
    for key in keys {
        for bit in iter_bits(filter.len(), key) {
            filter[bit / 8] |= 1 << (bit % 8);
        }
    }
    filter
}

pub fn may_contain_key(filter: &[u8], key: IndexKey) -> bool {
    iter_bits(filter.len(), key)
        .all(|bit| (filter.get(bit / 8)).is_none_or(|byte| byte & (1 << (bit % 8)) != 0))
}

fn iter_bits(filter_bytes: usize, IndexKey(key): IndexKey) -> impl Iterator<Item = usize> {
    let block_count = (filter_bytes / BLOCK_BYTES) as u64;
    let block = (((key.wrapping_mul(MIXING_FACTOR) >> 32) * block_count) >> 32) as usize;
    (0..8).map(move |word| (8 * block + word) * 32 + (key >> (5 * word)) as usize % 32)
}
