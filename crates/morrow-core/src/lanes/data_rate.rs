//! How much data all lanes together may get ordered.
//!
//! Hostile validators can supply the reports of the slowest honest ones, and withhold the stored
//! votes that would replace theirs. The lanes' windows then follow the fast validators, while every
//! receipt waits for the slow ones. So the rate follows the time from finality to durability.

use std::time::Duration;

use super::rate::ByteRate;
use crate::io::Io;
use crate::policy::delays::MAX_STORAGE_DELAY;

/// In bytes per second. Hostile validators can also delay blocks that are small, so the least rate
/// still carries four times the reference load.
const MIN_RATE: usize = 16 << 20;
const DEFAULT_RATE: usize = 40 << 20;
const MAX_RATE: usize = 160 << 20;

pub(super) struct DataRate {
    pub bytes_per_second: usize,
    ordered: ByteRate,
    /// Blocks that were final before this say nothing about the current rate.
    changed_at: Duration,
}

impl DataRate {
    pub fn new() -> Self {
        Self {
            bytes_per_second: DEFAULT_RATE,
            ordered: ByteRate::default(),
            changed_at: Duration::ZERO,
        }
    }

    /// Call when a block with `byte_count` bytes of batches is durable `delay` after it was final.
    pub fn record_block(&mut self, io: &Io, byte_count: usize, delay: Duration) {
        self.ordered.count_bytes(io.now, byte_count);
        let (ordered_rate, max_delay) = (
            self.ordered.get_bytes_per_second(io.now),
            io.get_delay(MAX_STORAGE_DELAY),
        );
        if io.now < self.changed_at + delay.max(max_delay) {
            return;
        }
        self.changed_at = io.now;
        if delay > max_delay {
            self.bytes_per_second = (self.bytes_per_second / 4 * 3).max(MIN_RATE);
        } else {
            let max_rate = (ordered_rate / 2 * 3).clamp(DEFAULT_RATE, MAX_RATE);
            self.bytes_per_second = (self.bytes_per_second / 64 * 65).min(max_rate);
        }
    }
}
