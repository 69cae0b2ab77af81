//! Recognizes the headers of an abandoned branch, whose certificates are still valid.

use std::collections::BTreeMap;

use morrow_crypto::Digest;
use morrow_types::{Height, LogHeader, View};

#[derive(Default)]
pub(super) struct HeaderFilter {
    /// The height, the view and the timestamp of the last sequenced block.
    pub tip: (Height, View, u64),
    /// The digests that the log requires at lower heights, next to its gaps.
    pub digests: BTreeMap<Height, Digest>,
}

impl HeaderFilter {
    pub fn is_abandoned(&self, header: &LogHeader) -> bool {
        let (tip_height, tip_view, tip_ms) = self.tip;
        // Two branches can share their views, but the abandoned one has ended earlier.
        let precedes_tip = header.timestamp_ms < tip_ms
            || tip_view.has_recovery_since(header.view)
            || header.view.get_epoch() < tip_view.get_epoch();
        (header.height > tip_height && precedes_tip)
            || (self.digests.get(&header.height))
                .is_some_and(|digest| *digest != header.compute_digest())
    }
}
