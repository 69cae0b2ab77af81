//! What a run costs its honest validators.

use std::collections::BTreeMap;

use morrow_core::{Mode, Status};
use serde::Serialize;

use crate::time::{Micros, SECOND, to_milliseconds};

/// A measured peak of 246 MiB at 150 validators, less its full duplicate window and its batches.
const BASE_MEMORY_BYTES: usize = 110 << 20;
/// A full window of 6 million keys takes 130 MB.
const WINDOW_KEY_BYTES: usize = 22;
/// A held transfer of 170 bytes also has a leaf, a key and an offset, which take 52.
const HELD_MEMORY_PERCENT: usize = 130;

/// The highest values at any honest validator. Statuses are sampled twice a second.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Resources {
    /// The bytes of batches that are held at once.
    pub peak_held_bytes: usize,
    /// An estimate from the held bytes and the size of the duplicate window.
    pub peak_memory_bytes: usize,
    /// The mean upload on the control channel.
    pub control_bytes_per_second: u64,
    /// The mean upload on the bulk channel.
    pub bulk_bytes_per_second: u64,
    /// The virtual time of all jobs.
    pub job_cpu_ms: f64,
    /// The time in each mode, as a mean over the honest validators.
    pub mode_ms: BTreeMap<&'static str, f64>,
}

impl Resources {
    /// Adds a sample that stands for `weight_ms` of the mean.
    pub(crate) fn record_status(&mut self, status: &Status, weight_ms: f64) {
        let held_bytes: usize = status
            .peers
            .iter()
            .map(|peer| peer.lane_pending_bytes)
            .sum();
        let memory_bytes = BASE_MEMORY_BYTES
            + status.window_key_count * WINDOW_KEY_BYTES
            + held_bytes * HELD_MEMORY_PERCENT / 100;
        self.peak_held_bytes = self.peak_held_bytes.max(held_bytes);
        self.peak_memory_bytes = self.peak_memory_bytes.max(memory_bytes);
        let mode = match status.mode {
            Mode::Normal => "normal",
            Mode::ShortInterval => "short-interval",
            Mode::Overloaded => "overloaded",
        };
        *self.mode_ms.entry(mode).or_default() += weight_ms;
    }

    /// Adds one validator's totals over a run of `duration`.
    pub(crate) fn record_totals(
        &mut self,
        duration: Micros,
        sent_bytes: [u64; 2],
        job_time: Micros,
    ) {
        let [control, bulk] =
            sent_bytes.map(|bytes| (bytes as f64 * SECOND as f64 / duration as f64) as u64);
        self.control_bytes_per_second = self.control_bytes_per_second.max(control);
        self.bulk_bytes_per_second = self.bulk_bytes_per_second.max(bulk);
        self.job_cpu_ms = self.job_cpu_ms.max(to_milliseconds(job_time));
    }
}
