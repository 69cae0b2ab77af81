//! Adapts the number of running downloads to this validator's link.
//!
//! Peers drop requests while their answers queue, so too many downloads lose data. A timeout does
//! not lower the limit, or silent peers could slow a catch-up down.

use std::time::Duration;

use crate::io::Context;
use crate::pacemaker::delays::ROUND_TRIP;
use crate::pacemaker::flow::MAX_ANSWER_BACKLOG;

/// The path to one peer may carry only a small part of the link's rate.
const MIN_COUNT: f64 = 6.0;
const MAX_COUNT: f64 = 18.0;
/// A smaller chunk fills no link, so its delay has another cause.
pub(super) const MIN_LARGE_CHUNK_BYTES: usize = 32 << 10;
/// The factor by which a chunk may exceed the base time, and by which one slow peer can raise it.
const BASE_TOLERANCE: f64 = 1.2;

pub(super) struct DownloadLimit {
    count: f64,
    /// The seconds per byte of a slow chunk while only `MIN_COUNT` downloads run.
    base_byte_time: Option<f64>,
}

impl Default for DownloadLimit {
    fn default() -> Self {
        Self {
            count: MIN_COUNT,
            base_byte_time: None,
        }
    }
}

impl DownloadLimit {
    pub fn get_count(&self) -> usize {
        self.count as usize
    }

    /// Large chunks add one download for each round of answers, because faster growth overshoots.
    pub fn record_chunk(&mut self, io: &Context, byte_count: usize, elapsed: Duration) {
        let byte_time = elapsed.as_secs_f64() / byte_count as f64;
        if byte_count >= MIN_LARGE_CHUNK_BYTES && self.count < MIN_COUNT + 1.0 {
            let max_time = self.base_byte_time.unwrap_or(byte_time) * BASE_TOLERANCE;
            self.base_byte_time = Some(byte_time.min(max_time));
        }
        let change = if byte_count < MIN_LARGE_CHUNK_BYTES {
            1.0
        } else if elapsed <= io.get_delay(ROUND_TRIP) {
            1.0 / self.count
        } else if self.is_path_limited(byte_time) {
            0.5 / self.count
        } else if elapsed <= io.get_delay(MAX_ANSWER_BACKLOG) {
            0.0
        } else {
            -1.0
        };
        self.count = (self.count + change).clamp(MIN_COUNT, MAX_COUNT);
    }

    /// Returns whether a chunk with `byte_time` seconds per byte is slow because of its own path.
    ///
    /// On a shared link that time is proportional to the number of downloads, and on separate paths
    /// it is constant. The threshold is the geometric mean of the two.
    fn is_path_limited(&self, byte_time: f64) -> bool {
        let factor = (self.count.floor() / MIN_COUNT).sqrt().max(BASE_TOLERANCE);
        (self.base_byte_time).is_some_and(|base| byte_time <= base * factor)
    }
}
