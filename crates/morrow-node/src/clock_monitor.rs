//! Tells the operator when this machine's wall clock, or block time, disagrees with the network clock.

use std::collections::VecDeque;

use morrow_types::{ClockState, DurableBlock, Network};

use crate::metrics::Metrics;

/// A slow block or a leader's low timestamp only raises an offset, so the least of these is used.
const SAMPLE_COUNT: usize = 8;
/// The time that a proposal may take to become durable, in percent of Δ.
const DURABLE_DELAY: u32 = 1000;

pub struct ClockMonitor {
    /// Its parameters are those of the current epoch.
    pub network: Network,
    /// The wall clock minus the network clock, when each recent block became durable.
    offsets_ms: VecDeque<i64>,
}

impl ClockMonitor {
    pub fn new(network: Network) -> Self {
        Self {
            network,
            offsets_ms: VecDeque::new(),
        }
    }

    /// `block` must be at the end of the log: an older one says nothing about the present.
    pub fn observe_block(&mut self, metrics: &Metrics, unix_ms: u64, block: &DurableBlock) {
        let clock = ClockState::decode(&self.network, &block.lane_indexes);
        // A hostile leader can cause this much lag under correct clocks.
        let max_lag_ms =
            self.network.get_clock_tolerance_ms() + self.network.parameters.clock_skew_ms;
        let is_tolerated = (0..=max_lag_ms.cast_signed()).contains(&clock.lag_ms);
        report_lag(metrics, if is_tolerated { 0 } else { clock.lag_ms / 1000 });
        let clock_ms = clock.get_network_clock_ms(block.certified.header.timestamp_ms);
        self.offsets_ms
            .push_front(unix_ms.wrapping_sub(clock_ms).cast_signed());
        self.offsets_ms.truncate(SAMPLE_COUNT);
        if self.offsets_ms.len() == SAMPLE_COUNT
            && let Some(offset_ms) = self.offsets_ms.iter().min()
        {
            self.report_offset(metrics, *offset_ms);
        }
    }

    fn report_offset(&self, metrics: &Metrics, offset_ms: i64) {
        let skew_ms = self.network.parameters.clock_skew_ms.cast_signed();
        let delay_ms = self.network.get_delay(DURABLE_DELAY).as_millis() as i64;
        let is_skewed = !(-skew_ms..=skew_ms + delay_ms).contains(&offset_ms);
        match (metrics.clock_skewed.get() != 0, is_skewed) {
            (false, true) => tracing::warn!(
                offset_ms,
                "this machine's clock disagrees with the network clock; check its time source"
            ),
            (true, false) => tracing::info!("this machine's clock agrees with the network clock"),
            _ => {}
        }
        metrics.clock_offset_seconds.set(offset_ms / 1000);
        metrics.clock_skewed.set(is_skewed.into());
    }
}

fn report_lag(metrics: &Metrics, lag_seconds: i64) {
    match lag_seconds.signum() {
        sign if sign == metrics.block_time_lag_seconds.get().signum() => {}
        1 => tracing::warn!(
            lag_seconds,
            "the network clock stepped forward, and block time follows only once the step is \
             confirmed; if the new time is wrong, correct the clocks before any validator restarts"
        ),
        -1 => tracing::warn!(
            lead_seconds = -lag_seconds,
            "the network clock is behind block time, so ids that are created by it expire early; \
             check the validators' time sources"
        ),
        _ => tracing::info!("block time agrees with the network clock"),
    }
    metrics.block_time_lag_seconds.set(lag_seconds);
}
