//! The parts of jobs that every validator computes alike, and that a simulator can compute once.

use std::sync::Arc;

use morrow_types::{Batch, Fragment, HashedBatch, Network};

use crate::body::{BodyInput, BodyOutput};

/// Lets the validators of one process share results, and the memory that holds them.
///
/// The defaults compute everything. An override must return an equal value, so a cache changes
/// neither a job's outcome nor its [`crate::Work`].
pub trait JobCache {
    /// Returns [`HashedBatch::from_batch`].
    fn hash_batch(&mut self, batch: &Batch) -> Option<HashedBatch> {
        HashedBatch::from_batch(batch)
    }

    /// Returns true only if every signature in `batch` is valid. False means unknown.
    fn is_known_valid(&mut self, _batch: &Batch) -> bool {
        false
    }

    /// Returns the result of `decode`, which restores a batch from `fragments`.
    fn decode_batch(
        &mut self,
        _fragments: &[Arc<Fragment>],
        decode: &dyn Fn() -> Option<Batch>,
    ) -> Option<Batch> {
        decode()
    }

    /// Returns [`BodyInput::build_body`].
    fn build_body(&mut self, network: &Network, input: BodyInput) -> BodyOutput {
        input.build_body(network)
    }
}

/// The cache of a process with one validator.
pub struct NoCache;

impl JobCache for NoCache {}
