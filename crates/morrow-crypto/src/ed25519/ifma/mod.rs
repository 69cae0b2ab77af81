//! The ZIP-215 batch equation on AVX-512 IFMA. It handles public values and one-time weights only.
//!
//! With a secret weight `z` per signature `(R, s)` and its challenge `k`, the equation is
//! `8 (Σ z R + Σ z k A - (Σ z s) B) = 0`. Signatures with equal keys `A` share one term.

mod field;
mod point;
mod sha512;
mod sum;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::LazyLock;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand_chacha::{ChaCha20Rng, rand_core::Rng};

use self::sha512::{PaddedMessage, count_blocks, hash_messages};
use self::sum::{Term, check_sum};
use super::SignedMessage;
use crate::avx512::{Ifma, LANE_COUNT};

/// 2^448 modulo the group order.
static FOLDING_FACTOR: LazyLock<[u64; 4]> = LazyLock::new(|| {
    let mut bytes = [0; 64];
    bytes[56] = 1;
    split_words(Scalar::from_bytes_mod_order_wide(&bytes).as_bytes())
});

/// A sum of products of a weight and an unreduced hash. Each is below 2^638, so 2^66 of them fit.
#[derive(Clone, Copy, Default)]
struct ProductSum([u64; 11]);

impl ProductSum {
    fn add_product<const M: usize, const N: usize>(&mut self, left: [u64; M], right: [u64; N]) {
        for (shift, factor) in left.into_iter().enumerate() {
            let mut carry = 0;
            for (index, sum) in self.0[shift..].iter_mut().enumerate() {
                let word = right.get(index).copied().unwrap_or(0);
                (*sum, carry) = word.carrying_mul_add(factor, *sum, carry);
            }
        }
    }

    fn reduce(mut self) -> Scalar {
        // The folded sum is below 2^448 + 2^509.
        let upper_words = [7, 8, 9, 10].map(|index| std::mem::take(&mut self.0[index]));
        self.add_product(upper_words, *FOLDING_FACTOR);
        let mut bytes = [0; 64];
        bytes.copy_from_slice(self.0.map(u64::to_le_bytes)[..8].as_flattened());
        Scalar::from_bytes_mod_order_wide(&bytes)
    }
}

fn split_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

/// Returns `R` and `s`.
fn split_signature<'a>(item: &'a SignedMessage) -> (&'a [u8; 32], &'a [u8; 32]) {
    let halves = item.signature.0.as_chunks().0;
    (&halves[0], &halves[1])
}

/// Returns SHA-512 of `R || A || message` for each item.
#[target_feature(enable = "avx512f")]
fn compute_challenges(items: &[SignedMessage]) -> Vec<[u64; 8]> {
    // Messages of similar length share a vector, so that few lanes are idle.
    let mut indexes = Vec::from_iter(0..items.len());
    indexes.sort_by_key(|index| count_blocks(64 + items[*index].message.len()));
    let mut challenges = vec![[0; 8]; items.len()];
    let mut messages: [PaddedMessage; LANE_COUNT] = Default::default();
    for indexes in indexes.chunks(LANE_COUNT) {
        for (message, index) in messages.iter_mut().zip(indexes) {
            let item = &items[*index];
            message.set_parts(&[split_signature(item).0, &item.key.0, item.message]);
        }
        for (index, digest) in indexes
            .iter()
            .zip(hash_messages(&messages[..indexes.len()]))
        {
            challenges[*index] = split_words(&digest);
        }
    }
    challenges
}

/// Returns `None` if any `s` is not below the group order.
#[target_feature(enable = "avx512f")]
fn list_terms(items: &[SignedMessage], mut random: ChaCha20Rng) -> Option<Vec<Term>> {
    let max_response = (-Scalar::ONE).to_bytes();
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    // Keys stay in the order of first use, so that the arithmetic is the same in every run.
    let mut key_indexes = HashMap::with_capacity(items.len());
    let mut key_sums = Vec::with_capacity(items.len());
    let mut response_sum = ProductSum::default();
    for (item, challenge) in items.iter().zip(compute_challenges(items)) {
        let (commitment, response) = split_signature(item);
        if response.iter().rev().gt(max_response.iter().rev()) {
            return None;
        }
        // With 126 bits, the signed digits of a weight end below bit 128.
        let weight = [random.next_u64(), random.next_u64() >> 2];
        let key_index = *key_indexes.entry(&item.key.0).or_insert_with(|| {
            key_sums.push((item.key.0, ProductSum::default()));
            key_sums.len() - 1
        });
        key_sums[key_index].1.add_product(weight, challenge);
        response_sum.add_product(weight, split_words::<4>(response));
        terms.push(Term {
            point: *commitment,
            scalar: [weight[0], weight[1], 0, 0],
        });
    }
    let keys = key_sums.iter().map(|(key, sum)| (*key, sum.reduce()));
    let base = (ED25519_BASEPOINT_COMPRESSED.0, -response_sum.reduce());
    terms.extend(keys.chain([base]).map(|(point, scalar)| Term {
        point,
        scalar: split_words(scalar.as_bytes()),
    }));
    Some(terms)
}

/// Returns whether ZIP-215 accepts every item, except with probability 2^-126.
#[allow(unsafe_code)]
pub fn verify_batch(_: Ifma, items: &[SignedMessage], random: ChaCha20Rng) -> bool {
    // SAFETY: the `Ifma` value proves that the CPU has the features.
    unsafe { list_terms(items, random).is_some_and(|terms| check_sum(&terms)) }
}
