//! The source of secrets in tests. Messages are ordered by digest, so a replay needs equal secrets.

use std::cell::RefCell;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

thread_local! {
    static GENERATOR: RefCell<ChaCha20Rng> = RefCell::new(ChaCha20Rng::from_seed(rand::random()));
}

/// Makes every later secret of this thread a function of `seed`.
pub fn set_seed(seed: u64) {
    GENERATOR.set(ChaCha20Rng::seed_from_u64(seed));
}

pub fn create_generator() -> ChaCha20Rng {
    GENERATOR.with_borrow_mut(ChaCha20Rng::from_rng)
}
