//! Adapts the number of running downloads to this validator's link.
//!
//! Peers drop requests while their answers queue, so too many downloads lose data. A timeout does
//! not lower the limit, or silent peers could slow a catch-up down.

use std::time::Duration;

use crate::io::Io;
use crate::policy::delays::ROUND_TRIP;
use crate::policy::flow::MAX_ANSWER_BACKLOG;

const MIN_COUNT: f64 = 2.0;
const INITIAL_COUNT: f64 = 4.0;
const MAX_COUNT: f64 = 18.0;
/// A smaller chunk fills no link, so its delay has another cause.
const MIN_LARGE_CHUNK_BYTES: usize = 32 << 10;

pub(super) struct DownloadLimit(f64);

impl Default for DownloadLimit {
    fn default() -> Self {
        Self(INITIAL_COUNT)
    }
}

impl DownloadLimit {
    pub fn get_count(&self) -> usize {
        self.0 as usize
    }

    /// Large chunks add one download for each round of answers, because faster growth overshoots.
    pub fn record_chunk(&mut self, io: &Io, byte_count: usize, elapsed: Duration) {
        let change = if byte_count < MIN_LARGE_CHUNK_BYTES {
            1.0
        } else if elapsed <= io.get_delay(ROUND_TRIP) {
            1.0 / self.0
        } else if elapsed <= io.get_delay(MAX_ANSWER_BACKLOG) {
            0.0
        } else {
            -1.0
        };
        self.0 = (self.0 + change).clamp(MIN_COUNT, MAX_COUNT);
    }
}
