//! Which peer to ask for a block, and how long to wait before asking another as well.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_types::{Network, ValidatorIndex};

use crate::policy::delays::{FETCH_TIMEOUT, MAX_FETCH_TIMEOUT};

/// How many recent chunks the median response time covers.
const SAMPLE_COUNT: usize = 15;

/// Response times for chunks alone: a peer can answer small requests at once and withhold blocks.
pub(super) struct Sources {
    /// A moving average by peer. `None` for a peer that was never asked.
    response_times: Vec<Option<Duration>>,
    samples: VecDeque<Duration>,
    median: Option<Duration>,
    min_hedge_delay: Duration,
    max_hedge_delay: Duration,
}

impl Sources {
    pub fn new(network: &Network) -> Self {
        Self {
            response_times: vec![None; network.validator_count],
            samples: VecDeque::new(),
            median: None,
            min_hedge_delay: network.get_delay(FETCH_TIMEOUT.0),
            max_hedge_delay: network.get_delay(MAX_FETCH_TIMEOUT.0),
        }
    }

    pub fn has_samples(&self) -> bool {
        self.median.is_some()
    }

    /// The delay follows the median, so that a slow link of this validator causes few duplicates.
    pub fn get_hedge_delay(&self) -> Duration {
        (self.median.unwrap_or_default() * 2).clamp(self.min_hedge_delay, self.max_hedge_delay)
    }

    pub fn record_chunk(&mut self, peer: ValidatorIndex, elapsed: Duration) {
        let average = &mut self.response_times[peer.as_usize()];
        *average = Some((average.unwrap_or(elapsed) + elapsed) / 2);
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(elapsed);
        let mut samples = Vec::from(self.samples.clone());
        self.median = Some(*samples.select_nth_unstable(self.samples.len() / 2).1);
    }

    /// Records a request that is overdue, was refused or got a false answer.
    pub fn record_failure(&mut self, peer: ValidatorIndex) {
        let penalty = self.get_hedge_delay() * 4;
        let average = self.response_times[peer.as_usize()].get_or_insert_default();
        *average = (*average + penalty).min(self.max_hedge_delay * 8);
    }

    /// Returns the expected wait for `peer` behind `open_count` other requests. An unknown peer
    /// counts as slower than a typical one, so it is tried only when the known ones are busy.
    pub fn estimate_wait(&self, peer: ValidatorIndex, open_count: u32) -> Duration {
        let unknown_time = self.median.map_or(self.min_hedge_delay, |time| time * 2);
        let time = self.response_times[peer.as_usize()].unwrap_or(unknown_time);
        time.max(Duration::from_micros(1)) * (open_count + 1)
    }
}
