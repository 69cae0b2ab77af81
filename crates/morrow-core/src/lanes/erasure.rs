//! Reed-Solomon decoding whose cost follows the shard count, not the size of the field.

use std::collections::BTreeMap;

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};
use reed_solomon_simd::rate::{DefaultRateDecoder, RateDecoder};

/// The library's engine, except that it evaluates the erasure locator at the shard positions only.
/// The library uses two transforms over all 65,536 field elements.
struct SmallCodeEngine(DefaultEngine);

impl Engine for SmallCodeEngine {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, length: usize, skew: usize) {
        self.0.fft(data, pos, size, length, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, length: usize, skew: usize) {
        self.0.ifft(data, pos, size, length, skew);
    }

    fn mul(&self, shard: &mut [[u8; 64]], factor_log: GfElement) {
        self.0.mul(shard, factor_log);
    }

    /// Replaces each of the first `length` erasure flags with the logarithm of the product of that
    /// position's differences to the other erased ones. The decoder reads no other entry.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], length: usize) {
        // A code with a low rate flags every unused position.
        if length == GF_ORDER {
            return DefaultEngine::eval_poly(erasures, length);
        }
        let logs = &tables::get_exp_log().log;
        let erased: Vec<usize> = (0..length).filter(|&index| erasures[index] != 0).collect();
        for (index, entry) in erasures[..length].iter_mut().enumerate() {
            // The table maps zero to the modulus, so a position's own term vanishes.
            let terms = erased.iter().map(|other| u32::from(logs[index ^ other]));
            *entry = (terms.sum::<u32>() % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}

/// Builds the library's 8 MiB of tables, which the first erasure-coded batch would otherwise wait for.
pub(super) fn build_tables() {
    DefaultEngine::new();
    tables::get_log_walsh();
}

/// Returns the `threshold` original shards, concatenated. `None` unless `shards` holds that many
/// distinct indexes below `shard_count`, all with one even, nonzero length.
pub(super) fn decode_shards(
    threshold: usize,
    shard_count: usize,
    shards: &BTreeMap<usize, &[u8]>,
) -> Option<Vec<u8>> {
    let shard_length = shards.values().next()?.len();
    let recovery_count = shard_count.checked_sub(threshold)?;
    let engine = SmallCodeEngine(DefaultEngine::new());
    let mut decoder =
        DefaultRateDecoder::new(threshold, recovery_count, shard_length, engine, None).ok()?;
    for (&index, shard) in shards {
        match index.checked_sub(threshold) {
            None => decoder.add_original_shard(index, shard).ok()?,
            Some(recovery_index) => decoder.add_recovery_shard(recovery_index, shard).ok()?,
        }
    }
    let restored = decoder.decode().ok()?;
    let mut bytes = Vec::with_capacity(threshold * shard_length);
    for index in 0..threshold {
        let received = shards.get(&index).copied();
        bytes.extend_from_slice(received.or_else(|| restored.restored_original(index))?);
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use morrow_crypto::hash_parts;

    use super::*;

    fn encode_shards(threshold: usize, shard_count: usize, shard_length: usize) -> Vec<Vec<u8>> {
        let create_shard = |index: usize| {
            let bytes = hash_parts(&[&index.to_be_bytes()]).0;
            Vec::from_iter(bytes.into_iter().cycle().take(shard_length))
        };
        let mut shards: Vec<_> = (0..threshold).map(create_shard).collect();
        shards.extend(
            reed_solomon_simd::encode(threshold, shard_count - threshold, &shards).unwrap(),
        );
        shards
    }

    #[test]
    fn any_threshold_of_shards_restores_the_bytes() {
        for shard_count in [2, 4, 7, 16, 33, 150, 300] {
            for threshold in 1..shard_count {
                let shards = encode_shards(threshold, shard_count, 2 + threshold % 40 * 2);
                let mut shuffled: Vec<_> = shards.iter().map(Vec::as_slice).enumerate().collect();
                shuffled
                    .sort_by_key(|(index, _)| hash_parts(&[&(index * threshold).to_be_bytes()]));
                let received = shuffled.into_iter().take(threshold).collect();
                assert_eq!(
                    decode_shards(threshold, shard_count, &received),
                    Some(shards[..threshold].concat()),
                    "{threshold} of {shard_count}"
                );
            }
        }
    }

    #[test]
    fn original_shards_of_unequal_lengths_are_refused() {
        let shards = encode_shards(5, 7, 64);
        let mut received: BTreeMap<_, _> =
            shards[..5].iter().map(Vec::as_slice).enumerate().collect();
        assert_eq!(decode_shards(5, 7, &received), Some(shards[..5].concat()));
        received.insert(3, &shards[3][..62]);
        assert_eq!(decode_shards(5, 7, &received), None);
        received.remove(&3);
        assert_eq!(decode_shards(5, 7, &received), None);
    }
}
