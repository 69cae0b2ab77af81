//! Remembers which headers of retired keys a reader has confirmed to be in the log.

use std::collections::{BTreeMap, VecDeque};

use morrow_crypto::Digest;

use crate::Height;

/// The digest of each multiple of this height stays, so a long hash chain is traversed only once.
pub const DIGEST_CHECKPOINT_INTERVAL: u64 = 1024;
/// The number of other digests, which take about 1 MiB.
const MAX_RECENT_DIGESTS: usize = 16_384;

/// Header digests by height.
#[derive(Default)]
pub(crate) struct ConfirmedDigests {
    digests: BTreeMap<Height, Digest>,
    insertion_order: VecDeque<Height>,
}

impl ConfirmedDigests {
    pub fn insert(&mut self, height: Height, digest: Digest) {
        if self.digests.insert(height, digest).is_none()
            && !height.0.is_multiple_of(DIGEST_CHECKPOINT_INTERVAL)
        {
            self.insertion_order.push_back(height);
        }
        if self.insertion_order.len() > MAX_RECENT_DIGESTS
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.digests.remove(&oldest);
        }
    }

    /// Returns the lowest entry at or above `height`.
    pub fn find_next(&self, height: Height) -> Option<(Height, Digest)> {
        let (height, digest) = self.digests.range(height..).next()?;
        Some((*height, *digest))
    }
}

#[test]
fn long_chain_leaves_its_checkpoints_and_its_latest_digests() {
    let mut digests = ConfirmedDigests::default();
    for height in (1..=100_000).rev() {
        digests.insert(Height(height), Digest::ZERO);
    }
    let find_height = |height| digests.find_next(Height(height)).unwrap().0;
    assert_eq!(find_height(5), Height(5));
    assert_eq!(find_height(50_000), Height(49 * DIGEST_CHECKPOINT_INTERVAL));
    assert_eq!(digests.digests.len(), MAX_RECENT_DIGESTS + 97);
}
