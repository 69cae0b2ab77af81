//! Adapts the number of running downloads to this validator's link.
//!
//! Peers drop requests while their answers queue, so too many downloads lose data. A timeout does
//! not lower the limit, or silent peers could slow a catch-up down.
//!
//! Blocks are applied in order, and each further download takes a part of a full link from the next
//! one. So the limit starts low, and only quick answers or slow paths raise it.

use std::time::Duration;

use crate::io::Context;
use crate::pacemaker::delays::{MAX_FETCH_TIMEOUT, ROUND_TRIP};
use crate::pacemaker::flow::MAX_ANSWER_BACKLOG;

/// One download uses the link while the other waits for its answer.
const MIN_COUNT: f64 = 2.0;
/// The path to one peer may carry only a small part of the link's rate. So only a chunk that takes
/// over [`MAX_FETCH_TIMEOUT`] lowers the limit below this.
const USUAL_COUNT: f64 = 6.0;
const MAX_COUNT: f64 = 18.0;
/// A smaller chunk fills no link, so its delay has another cause.
pub(super) const MIN_LARGE_CHUNK_BYTES: usize = 32 << 10;
/// The factor by which a chunk may exceed the base time, and by which one slow peer can raise it.
const BASE_TOLERANCE: f64 = 1.2;

pub(super) struct DownloadLimit {
    count: f64,
    /// The seconds per byte of a slow chunk while `MIN_COUNT` downloads run, and while `USUAL_COUNT` do.
    base_byte_times: [Option<f64>; 2],
}

impl Default for DownloadLimit {
    fn default() -> Self {
        Self {
            count: MIN_COUNT,
            base_byte_times: [None; 2],
        }
    }
}

impl DownloadLimit {
    pub fn get_count(&self) -> usize {
        self.count as usize
    }

    /// Large chunks add one download for each round of answers, because faster growth overshoots.
    pub fn record_chunk(&mut self, io: &Context, byte_count: usize, elapsed: Duration) {
        if byte_count < MIN_LARGE_CHUNK_BYTES {
            self.count = (self.count + 1.0).min(MAX_COUNT);
            return;
        }
        let is_path_limited = self.record_byte_time(elapsed.as_secs_f64() / byte_count as f64);
        let is_low = self.count < USUAL_COUNT;
        let is_queued = elapsed > io.get_delay(MAX_ANSWER_BACKLOG);
        let change = match is_low {
            true if !is_queued => 1.0,
            true if is_path_limited => 1.0 / self.count,
            false if elapsed <= io.get_delay(ROUND_TRIP) => 1.0 / self.count,
            false if is_path_limited => 0.5 / self.count,
            _ if is_queued => -1.0,
            _ => 0.0,
        };
        let min_count = if elapsed > io.get_delay(MAX_FETCH_TIMEOUT) {
            MIN_COUNT
        } else {
            self.count.min(USUAL_COUNT)
        };
        self.count = (self.count + change).clamp(min_count, MAX_COUNT);
    }

    /// Returns whether a chunk with `byte_time` seconds per byte is slow because of its own path.
    ///
    /// On a shared link that time is proportional to the number of downloads, and on separate paths
    /// it is constant. The threshold is the geometric mean of the two.
    fn record_byte_time(&mut self, byte_time: f64) -> bool {
        let index = usize::from(self.count >= USUAL_COUNT);
        let base_count = [MIN_COUNT, USUAL_COUNT][index];
        let base_time = &mut self.base_byte_times[index];
        if self.count < base_count + 1.0 {
            *base_time = Some(byte_time.min(base_time.unwrap_or(byte_time) * BASE_TOLERANCE));
        }
        let factor = (self.count.floor() / base_count).sqrt().max(BASE_TOLERANCE);
        base_time.is_some_and(|base_time| byte_time <= base_time * factor)
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{Genesis, Parameters, ValidatorIndex};

    use super::*;
    use crate::io::Now;

    /// Returns the limit after each chunk of 1 MiB. `get_time_ms` gets the number of downloads.
    fn list_limits(get_time_ms: impl Fn(u64) -> u64) -> Vec<usize> {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let (network, index) = (genesis.to_network(), ValidatorIndex(0));
        let io = Context::new(network, index, [0; 32], Duration::ZERO, Now::default());
        let mut limit = DownloadLimit::default();
        Vec::from_iter((0..100).map(|_| {
            let elapsed = Duration::from_millis(get_time_ms(limit.get_count() as u64));
            limit.record_chunk(&io, 1 << 20, elapsed);
            limit.get_count()
        }))
    }

    #[test]
    fn slow_link_runs_few_downloads_and_slow_paths_or_a_fast_link_many() {
        assert_eq!(list_limits(|count| count * 1000).iter().max(), Some(&3));
        assert_eq!(list_limits(|_| 2000)[15], 6);
        assert_eq!(list_limits(|count| count * 10)[3], 6);
    }
}
