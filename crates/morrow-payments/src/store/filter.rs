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
        let blocks = filter.as_chunks_mut::<BLOCK_BYTES>().0;
        let words = blocks[select_block(blocks.len(), key)].as_chunks_mut().0;
        for (word, bit) in words.iter_mut().zip(select_bits(key)) {
            *word = (u32::from_le_bytes(*word) | bit).to_le_bytes();
        }
    }
    filter
}

/// It has no branch on a bit, so that the cache misses of several filters overlap.
pub fn may_contain_key(filter: &[u8], key: IndexKey) -> bool {
    let blocks = filter.as_chunks::<BLOCK_BYTES>().0;
    blocks
        .get(select_block(blocks.len(), key))
        .is_none_or(|block| {
            let words = block.as_chunks().0.iter().zip(select_bits(key));
            words.fold(0, |missing, (word, bit)| {
                missing | bit & !u32::from_le_bytes(*word)
            }) == 0
        })
}

fn select_block(block_count: usize, IndexKey(key): IndexKey) -> usize {
    (((key.wrapping_mul(MIXING_FACTOR) >> 32) * block_count as u64) >> 32) as usize
}

fn select_bits(IndexKey(key): IndexKey) -> [u32; 8] {
    std::array::from_fn(|word| 1 << ((key >> (5 * word)) % 32))
}
