//! A quorum read of the log's height, which needs no clock.
//!
//! A receipt at height h needs the stored votes of a quorum, and an honest validator reports a
//! `finalized_height` of at least h before it sends that vote. Two quorums share an honest
//! validator. So if a quorum reports at most H, no receipt above H existed when it was asked.

use std::sync::Arc;

use futures::stream::{FuturesUnordered, Stream, StreamExt};
use morrow_types::Height;

use super::Client;
use super::target::Target;

impl Client {
    /// Asks every validator for its height. Each item is a height above which no receipt existed
    /// at the time of this call. The first comes once a quorum of members is known to be ready. A
    /// hostile one can make it too high, and further answers then lower it.
    pub fn stream_height_bounds(&self) -> impl Stream<Item = Height> + use<> {
        let epochs = self.shared.epochs.clone();
        let request_height = |target: &Arc<Target>| {
            let (target, epochs) = (target.clone(), epochs.clone());
            tokio::spawn(async move {
                // A validator that is not ready may have lost blocks for which it has voted.
                let status = target
                    .request_status()
                    .await
                    .ok()
                    .filter(|it| it.is_ready)?;
                epochs
                    .prove_epoch(&target.connector, status.epoch)
                    .await
                    .ok()?;
                Some((target.index, Height(status.finalized_height)))
            })
        };
        let answers: FuturesUnordered<_> = self.get_targets().iter().map(request_height).collect();
        let mut heights = Vec::new();
        answers.filter_map(move |answer| {
            heights.extend(answer.ok().flatten());
            std::future::ready(epochs.create_rule(None).find_quorum_height(&heights))
        })
    }
}
