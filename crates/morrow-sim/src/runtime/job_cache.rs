//! One copy of the job results that validators compute alike.
//!
//! Every hit compares the whole input, never a digest that a peer claims. A validator whose input
//! differs therefore gets its own result, and its divergence reaches the checkers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use morrow_core::{BodyInput, BodyOutput, JobCache, encode_fragments};
use morrow_crypto::Digest;
use morrow_types::{Batch, BatchId, Fragment, HashedBatch, Network, ValidatorSet};

use crate::keys::Keys;
use crate::time::{Micros, SECOND};

/// How long after its last use an entry stays. Eviction costs only a repeated computation.
const ENTRY_LIFETIME: Micros = 3 * SECOND;
/// A validator that lags by more blocks than this builds its own.
const MAX_BODY_COUNT: usize = 16;

struct BatchEntry {
    hashed: HashedBatch,
    has_valid_signatures: Option<bool>,
    used_at: Micros,
}

/// A batch and all of its fragments, of which any `threshold` decode to it.
struct Codeword {
    batch: Batch,
    fragments: Vec<Fragment>,
    used_at: Micros,
}

pub(super) struct SharedJobCache<'a> {
    keys: &'a Keys,
    now: Micros,
    batches: BTreeMap<BatchId, BatchEntry>,
    /// By claimed Merkle root and threshold.
    codewords: BTreeMap<Digest, Codeword>,
    /// Newest first.
    bodies: VecDeque<(BodyInput, BodyOutput)>,
}

impl<'a> SharedJobCache<'a> {
    pub fn new(keys: &'a Keys) -> Self {
        Self {
            keys,
            now: 0,
            batches: BTreeMap::new(),
            codewords: BTreeMap::new(),
            bodies: VecDeque::new(),
        }
    }

    /// Drops the entries past [`ENTRY_LIFETIME`], except for batches that a validator holds.
    pub fn evict_entries(&mut self, now: Micros) {
        self.now = now;
        self.batches.retain(|_, entry| {
            now < entry.used_at + ENTRY_LIFETIME || Arc::strong_count(&entry.hashed.leaves) > 1
        });
        self.codewords
            .retain(|_, entry| now < entry.used_at + ENTRY_LIFETIME);
    }

    /// Returns `None` if the digest of `batch` is wrong.
    fn get_batch_entry(&mut self, batch: &Batch) -> Option<&mut BatchEntry> {
        let is_hit = |entry: &BatchEntry| {
            let cached = &entry.hashed.batch;
            let (left, right) = (
                &cached.transfers.as_bytes()[..],
                &batch.transfers.as_bytes()[..],
            );
            cached.parent == batch.parent && (std::ptr::eq(left, right) || left == right)
        };
        if !self.batches.get(&batch.id).is_some_and(is_hit) {
            let entry = BatchEntry {
                hashed: HashedBatch::from_batch(batch)?,
                has_valid_signatures: None,
                used_at: self.now,
            };
            self.batches.insert(batch.id, entry);
        }
        let entry = self.batches.get_mut(&batch.id)?;
        entry.used_at = self.now;
        Some(entry)
    }
}

impl Codeword {
    fn contains(&self, fragment: &Fragment) -> bool {
        let expected = self.fragments.get(fragment.index.as_usize());
        expected.is_some_and(|expected| expected.data == fragment.data)
    }
}

impl JobCache for SharedJobCache<'_> {
    fn hash_batch(&mut self, batch: &Batch) -> Option<HashedBatch> {
        Some(self.get_batch_entry(batch)?.hashed.clone())
    }

    fn is_known_valid(&mut self, batch: &Batch) -> bool {
        let keys = self.keys;
        let is_valid = |transfer| (keys.is_validly_signed)(transfer, &keys.network);
        let verify_signatures = || batch.transfers.iter().all(is_valid);
        self.get_batch_entry(batch).is_some_and(|entry| {
            *entry
                .has_valid_signatures
                .get_or_insert_with(verify_signatures)
        })
    }

    /// The shards under a hostile root need not be one codeword, and then each subset decodes to
    /// other bytes. Only shards of the cached batch's own encoding make a hit.
    fn decode_batch(
        &mut self,
        fragments: &[Arc<Fragment>],
        decode: &dyn Fn() -> Option<Batch>,
    ) -> Option<Batch> {
        let (root, threshold) = (
            fragments.first()?.root,
            self.keys.network.get_thresholds().get_shard_threshold(),
        );
        if let Some(codeword) = self.codewords.get_mut(&root) {
            codeword.used_at = self.now;
            let mut indexes = ValidatorSet::default();
            let is_hit = fragments.len() >= threshold
                && fragments
                    .iter()
                    .all(|fragment| codeword.contains(fragment) && indexes.insert(fragment.index));
            return if is_hit {
                Some(codeword.batch.clone())
            } else {
                decode()
            };
        }
        let batch = decode()?;
        let fragments = encode_fragments(&self.keys.network, &batch);
        let codeword = Codeword {
            batch: batch.clone(),
            fragments: fragments.unwrap_or_default(),
            used_at: self.now,
        };
        self.codewords.insert(root, codeword);
        Some(batch)
    }

    fn build_body(&mut self, network: &Network, input: BodyInput) -> BodyOutput {
        if let Some((_, output)) = self.bodies.iter().find(|(cached, _)| *cached == input) {
            return output.clone();
        }
        let output = input.clone().build_body(network);
        self.bodies.push_front((input, output.clone()));
        self.bodies.truncate(MAX_BODY_COUNT);
        output
    }
}

#[cfg(test)]
mod tests {
    use morrow_core::encode_fragments;
    use morrow_types::ValidatorIndex;

    use super::*;
    use crate::Scenario;
    use crate::workload::Workload;

    fn create_batch(workload: &mut Workload) -> Batch {
        let transfers = [workload.draw_transfer(0).0.to_ref()].into_iter().collect();
        Batch::clone(&HashedBatch::new(BatchId::create_root(ValidatorIndex(0)), 1, transfers).batch)
    }

    #[test]
    fn other_contents_under_a_cached_digest_or_root_are_a_miss() {
        let scenario = Scenario {
            validators: 7,
            ..Scenario::default()
        };
        let keys = Keys::new(&scenario);
        let (mut cache, mut workload) =
            (SharedJobCache::new(&keys), Workload::new(&scenario, &keys));
        let batch = create_batch(&mut workload);
        let forged = Batch {
            id: batch.id,
            ..create_batch(&mut workload)
        };
        assert!(cache.hash_batch(&batch).is_some() && cache.is_known_valid(&batch));
        assert!(cache.hash_batch(&forged).is_none() && !cache.is_known_valid(&forged));

        let fragments = encode_fragments(&keys.network, &batch).unwrap();
        let threshold = keys.network.get_thresholds().get_shard_threshold();
        let mut fragments: Vec<_> = fragments.into_iter().map(Arc::new).collect();
        cache.decode_batch(&fragments[..threshold], &|| Some(batch.clone()));
        assert_eq!(
            cache.decode_batch(&fragments[7 - threshold..], &|| None),
            Some(batch)
        );
        assert_eq!(
            cache.decode_batch(&fragments[8 - threshold..], &|| None),
            None
        );
        Arc::make_mut(&mut fragments[6]).data[0] ^= 1;
        assert_eq!(
            cache.decode_batch(&fragments[7 - threshold..], &|| None),
            None
        );
    }
}
