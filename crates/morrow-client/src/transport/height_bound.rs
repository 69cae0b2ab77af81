//! A quorum read of the log's height, which needs no clock.
//!
//! A receipt at height h needs the stored votes of a quorum, and an honest validator reports a
//! `finalized_height` of at least h before it sends that vote. Two quorums share an honest
//! validator. So if a quorum reports at most H, no receipt above H existed when it was asked.
//! That holds within one epoch, so the bound is never below the latest handover.

use std::time::Duration;

use futures::stream::{Stream, StreamExt};
use morrow_types::Height;

use super::Client;

impl Client {
    /// Asks every validator for its height. Each item is a height above which no receipt existed
    /// at the time of this call. The first comes once a quorum of members is known to be ready. A
    /// hostile one can make it too high, and further answers then lower it.
    pub fn stream_height_bounds(&self) -> impl Stream<Item = Height> + use<> {
        let results = self.shared.epochs.stream_quorum_heights(Duration::ZERO);
        results.filter_map(|result| std::future::ready(result.ok()))
    }
}
