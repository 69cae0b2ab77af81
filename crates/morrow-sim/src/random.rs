//! Random streams derived from the run's seed.
//!
//! Each component has its own stream, so that a change in one leaves the others' draws unchanged.

use fastrand::Rng;
use morrow_crypto::hash_parts;

/// Returns 32 bytes that depend only on the arguments.
pub(crate) fn derive_seed(seed: u64, label: &str, index: u64) -> [u8; 32] {
    hash_parts(&[&seed.to_le_bytes(), &index.to_le_bytes(), label.as_bytes()]).0
}

/// Returns the stream named `label`.
pub(crate) fn create_stream(seed: u64, label: &str) -> Rng {
    let [a, b, c, d, e, f, g, h, ..] = derive_seed(seed, label, 0);
    Rng::with_seed(u64::from_le_bytes([a, b, c, d, e, f, g, h]))
}

/// Returns true in `percent` of 100 draws.
pub(crate) fn draw_chance(random: &mut Rng, percent: u8) -> bool {
    percent > 0 && random.u8(..100) < percent
}

/// Returns `count` distinct elements of `candidates`, ascending.
pub(crate) fn draw_subset(random: &mut Rng, candidates: &[u16], count: usize) -> Vec<u16> {
    let mut subset = candidates.to_vec();
    random.shuffle(&mut subset);
    subset.truncate(count);
    subset.sort_unstable();
    subset
}
