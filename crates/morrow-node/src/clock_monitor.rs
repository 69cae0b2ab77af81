//! Tells the operator when this machine's wall clock, or block time, disagrees with the network clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use morrow_core::Now;
use morrow_types::{ClockState, DurableBlock, Network, View};

use crate::metrics::Metrics;

/// Views that never reach a durable block are dropped once this many are newer.
pub const MAX_TRACKED_VIEWS: usize = 64;
/// A slow block or a leader's low timestamp only raises an offset, so the least of these is used.
const SAMPLE_COUNT: usize = 8;
/// The time that a proposal may take to arrive, in percent of Δ.
const ARRIVAL_DELAY: u32 = 1000;

/// The wall clock minus the network clock of one block.
struct Offsets {
    /// When its proposal arrived. Slow votes and disks do not raise this one.
    arrival_ms: i64,
    /// When it became durable. A proposal that was sent early does not lower this one.
    durable_ms: i64,
}

pub struct ClockMonitor {
    /// Its parameters are those of the current epoch.
    pub network: Network,
    /// The monotonic time of each recent view's latest proposal.
    arrival_times: BTreeMap<View, Duration>,
    samples: VecDeque<Offsets>,
}

impl ClockMonitor {
    pub fn new(network: Network) -> Self {
        Self {
            network,
            arrival_times: BTreeMap::new(),
            samples: VecDeque::new(),
        }
    }

    pub fn observe_proposal(&mut self, now: Now, view: View) {
        self.arrival_times.insert(view, now.monotonic);
        if self.arrival_times.len() > MAX_TRACKED_VIEWS {
            self.arrival_times.pop_first();
        }
    }

    /// `block` must be at the end of the log: an older one says nothing about the present.
    pub fn observe_block(&mut self, metrics: &Metrics, now: Now, block: &DurableBlock) {
        let clock = ClockState::decode(&self.network, &block.lane_indexes);
        let max_lag_ms = self.network.get_max_ordinary_lag_ms();
        let is_tolerated = (0..=max_lag_ms.cast_signed()).contains(&clock.lag_ms);
        report_lag(metrics, if is_tolerated { 0 } else { clock.lag_ms / 1000 });
        let header = &block.certified.header;
        let clock_ms = clock.get_network_clock_ms(header.timestamp_ms);
        self.record_sample(metrics, now, header.view, clock_ms);
    }

    fn record_sample(&mut self, metrics: &Metrics, now: Now, view: View, clock_ms: u64) {
        let arrival_time = self.arrival_times.remove(&view).unwrap_or(now.monotonic);
        let elapsed_ms = now.monotonic.saturating_sub(arrival_time).as_millis() as i64;
        let durable_ms = now.unix_ms.wrapping_sub(clock_ms).cast_signed();
        self.samples.push_front(Offsets {
            arrival_ms: durable_ms.saturating_sub(elapsed_ms),
            durable_ms,
        });
        self.samples.truncate(SAMPLE_COUNT);
        if self.samples.len() == SAMPLE_COUNT
            && let Some(arrival_ms) = self.samples.iter().map(|it| it.arrival_ms).min()
            && let Some(durable_ms) = self.samples.iter().map(|it| it.durable_ms).min()
        {
            // The offset nearest to 0 that the two measurements allow.
            self.report_offset(metrics, arrival_ms.max(0).min(durable_ms));
        }
    }

    fn report_offset(&self, metrics: &Metrics, offset_ms: i64) {
        let skew_ms = self.network.parameters.clock_skew_ms.cast_signed();
        let delay_ms = self.network.get_delay(ARRIVAL_DELAY).as_millis() as i64;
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
            "the network clock stepped forward, and block time follows only after \
             `morrow confirm-time`; if the new time is wrong, correct the clocks"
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

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    /// Each proposal arrives `arrival_ms` after its timestamp, and is durable 10 s after that.
    fn is_skew_reported(clock_error_ms: i64, arrival_ms: i64) -> bool {
        let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [0; 32]);
        let mut monitor = ClockMonitor::new(genesis.to_network());
        let metrics = Metrics::new().unwrap();
        for view in 1..=SAMPLE_COUNT as u64 {
            let timestamp_ms = 100_000 * view;
            let get_time = |delay_ms| Now {
                monotonic: Duration::from_millis(timestamp_ms.strict_add_signed(delay_ms)),
                unix_ms: timestamp_ms.strict_add_signed(delay_ms + clock_error_ms),
            };
            monitor.observe_proposal(get_time(arrival_ms), View(view));
            let now = get_time(arrival_ms + 10_000);
            monitor.record_sample(&metrics, now, View(view), timestamp_ms);
        }
        metrics.clock_skewed.get() == 1
    }

    #[test]
    fn slow_blocks_are_not_reported_as_skew() {
        assert!(!is_skew_reported(0, 50));
        assert!(!is_skew_reported(0, -9_000));
        assert!(is_skew_reported(5_000, 50));
        assert!(is_skew_reported(-15_000, 50));
    }
}
