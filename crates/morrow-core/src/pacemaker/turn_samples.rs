//! The timeout unit that the turns of the latest 2f + 1 proposers have called for.
//!
//! Each proposer has one sample, so the median lies between two samples of honest proposers, however
//! quickly or slowly hostile ones end their own turns.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_types::{Network, ValidatorIndex};

pub(super) struct TurnSamples {
    fault_count: usize,
    /// The latest first.
    samples: VecDeque<(ValidatorIndex, Duration)>,
    median: Duration,
}

impl TurnSamples {
    pub fn new(network: &Network) -> Self {
        Self {
            fault_count: network.get_honest_threshold() - 1,
            samples: VecDeque::new(),
            median: Duration::ZERO,
        }
    }

    /// Missing samples count as zero.
    pub fn get_median(&self) -> Duration {
        self.median
    }

    pub fn record_sample(&mut self, proposer: ValidatorIndex, delay: Duration) {
        self.samples.retain(|(other, _)| *other != proposer);
        self.samples.truncate(2 * self.fault_count);
        self.samples.push_front((proposer, delay));
        let delays = self.samples.iter().map(|(_, delay)| *delay);
        self.median = select_highest(delays, self.fault_count);
    }

    pub fn limit_samples(&mut self, max_delay: Duration) {
        for (_, delay) in &mut self.samples {
            *delay = max_delay.min(*delay);
        }
        self.median = self.median.min(max_delay);
    }
}

/// Returns the highest of `delays` after `ignored_count` higher ones, or zero if there is none.
pub(super) fn select_highest(
    delays: impl Iterator<Item = Duration>,
    ignored_count: usize,
) -> Duration {
    let mut delays = Vec::from_iter(delays);
    (delays.len().checked_sub(ignored_count + 1))
        .map_or(Duration::ZERO, |index| *delays.select_nth_unstable(index).1)
}
