//! Unbiased shuffles from a view's seed. Nothing but the seed enters them.

use morrow_crypto::{ThresholdSignature, hash_parts};
use morrow_types::ValidatorIndex;

/// Returns ranks `0..size` of the view after the one whose seed is `seed`. Rank 0 is the leader.
pub fn elect_committee(
    seed: &ThresholdSignature,
    validator_count: usize,
    size: usize,
) -> Vec<ValidatorIndex> {
    shuffle(b"morrow/v1/election", seed, validator_count, size)
}

/// Returns the order in which a block with `seed` takes the lanes.
pub fn shuffle_lanes(seed: &ThresholdSignature, validator_count: usize) -> Vec<ValidatorIndex> {
    shuffle(
        b"morrow/v1/lane-order",
        seed,
        validator_count,
        validator_count,
    )
}

/// The first `size` steps of a Fisher-Yates shuffle, on SHA-256 in counter mode.
fn shuffle(
    domain: &[u8],
    seed: &ThresholdSignature,
    count: usize,
    size: usize,
) -> Vec<ValidatorIndex> {
    let key = hash_parts(&[domain, &seed.0]);
    let mut words = (0u64..).flat_map(|counter| {
        let block = hash_parts(&[&key.0, &counter.to_le_bytes()]).0;
        (0..16).map(move |index| {
            usize::from(u16::from_le_bytes([block[2 * index], block[2 * index + 1]]))
        })
    });
    let mut indexes: Vec<ValidatorIndex> = (0..count as u16).map(ValidatorIndex).collect();
    for rank in 0..size.min(count) {
        let bound = count - rank;
        // Rejecting the incomplete last cycle of remainders removes the modulo bias.
        let limit = (1 << 16) / bound * bound;
        let offset = words
            .find(|word| *word < limit)
            .map_or(0, |word| word % bound);
        indexes.swap(rank, rank + offset);
    }
    indexes.truncate(size);
    indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_seed(number: u32) -> ThresholdSignature {
        let mut bytes = [0; 48];
        bytes[..4].copy_from_slice(&number.to_le_bytes());
        ThresholdSignature(bytes)
    }

    #[test]
    fn leaders_are_uniform() {
        let mut counts = [0.0_f64; 150];
        for number in 0..150_000 {
            counts[elect_committee(&make_seed(number), 150, 1)[0].as_usize()] += 1.0;
        }
        let chi_squared: f64 = counts
            .iter()
            .map(|count| (count - 1000.0).powi(2) / 1000.0)
            .sum();
        // 149 degrees of freedom exceed 220 with probability 1e-4. One byte modulo 150 gives 10,000.
        assert!(chi_squared < 220.0, "chi-squared is {chi_squared}");
    }

    #[test]
    fn committee_is_a_prefix_of_one_permutation() {
        let mut all = elect_committee(&make_seed(7), 150, 150);
        assert_eq!(elect_committee(&make_seed(7), 150, 8), all[..8]);
        assert_ne!(shuffle_lanes(&make_seed(7), 150), all);
        all.sort();
        assert!(
            all.iter()
                .enumerate()
                .all(|(index, member)| member.as_usize() == index)
        );
    }
}
