//! Asks peers for no live data while this validator downloads blocks.
//!
//! It could not use that data in time, and would download it again in a block. Without a pause, a
//! link or a core that barely carries the live traffic has no capacity left for a catch-up.

use std::time::Duration;

use morrow_types::Message;

use crate::io::{Context, DeltaPercent};
use crate::log::DownloadLag;
use crate::pacemaker::flow::{
    PAUSE_DELAY, PAUSE_TIMEOUT, SHORT_LAG_PAUSE_DELAY, SHORT_LAG_RETRY_DELAY, SHORT_LAG_TIMEOUT,
};

#[derive(Default)]
pub(crate) struct LiveDataPause {
    /// Since when the validator has had a lag.
    lagging_since: Option<Duration>,
    /// The same for a backlog. Each new block is one for a moment, until its download starts.
    backlog_since: Option<Duration>,
    /// When the pause is renewed.
    request_at: Duration,
    /// The lowest lag of this pause since its latest backlog, and when that was reached.
    min_lag: Option<(DownloadLag, Duration)>,
    is_active: bool,
    ended_at: Option<Duration>,
}

impl LiveDataPause {
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Starts, renews or ends the pause. If live data `is_draining` at a validator with a `lag`, its
    /// link cannot carry that data, and the pause starts at once.
    pub fn update_state(&mut self, io: &mut Context, lag: Option<DownloadLag>, is_draining: bool) {
        self.lagging_since = lag.map(|_| self.lagging_since.unwrap_or(io.now));
        self.backlog_since =
            (lag == Some(DownloadLag::Backlog)).then(|| self.backlog_since.unwrap_or(io.now));
        let has_lasted = |since: Option<Duration>, delay| {
            since.is_some_and(|time| io.now >= time + io.get_delay(delay))
        };
        let has_backlog = has_lasted(self.backlog_since, PAUSE_DELAY);
        if !self.is_active {
            let has_short_lag = (has_lasted(self.lagging_since, SHORT_LAG_PAUSE_DELAY)
                || (is_draining && lag.is_some()))
                && !self.has_ended_within(io, SHORT_LAG_RETRY_DELAY);
            if !has_backlog && !has_short_lag {
                return;
            }
            (self.is_active, self.request_at, self.min_lag) = (true, io.now, None);
        }
        self.min_lag = lag.map(|lag| match self.min_lag {
            Some(min) if min.0 <= lag && !has_backlog => min,
            _ => (lag, io.now),
        });
        // On slow paths each download outlasts several blocks, and only live data ends that lag.
        let is_gaining =
            (self.min_lag).is_some_and(|(_, time)| io.now < time + io.get_delay(SHORT_LAG_TIMEOUT));
        if !is_gaining {
            (self.is_active, self.ended_at) = (false, Some(io.now));
            self.lagging_since = None;
            return io.broadcast(Message::PauseLiveData(false));
        }
        if io.now >= self.request_at {
            self.request_at = io.now + io.get_delay(PAUSE_TIMEOUT) / 3;
            io.broadcast(Message::PauseLiveData(true));
        }
    }

    fn has_ended_within(&self, io: &Context, period: DeltaPercent) -> bool {
        (self.ended_at).is_some_and(|time| io.now < time + io.get_delay(period))
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{Genesis, Parameters, ValidatorIndex};

    use super::*;
    use crate::io::Now;

    fn create_context() -> Context {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let now = Now {
            monotonic: Duration::ZERO,
            unix_ms: 0,
        };
        Context::new(
            genesis.to_network(),
            ValidatorIndex(0),
            [0; 32],
            Duration::ZERO,
            now,
        )
    }

    /// Returns the seconds in which a pause is active. One block arrives in each.
    fn list_paused_seconds(block_counts: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut io = create_context();
        let (mut pause, mut paused_seconds) = (LiveDataPause::default(), Vec::new());
        for (second, block_count) in (0..).zip(block_counts) {
            io.now = Duration::from_secs(second);
            pause.update_state(&mut io, Some(DownloadLag::Backlog), false);
            pause.update_state(&mut io, Some(DownloadLag::Blocks(block_count)), false);
            paused_seconds.extend(pause.is_active().then_some(second));
        }
        paused_seconds
    }

    #[test]
    fn pause_lasts_while_a_short_lag_falls_and_ends_if_it_stays() {
        let falling = (0..60).map(|second| 20 - second / 5);
        assert_eq!(list_paused_seconds(falling), Vec::from_iter(3..60));
        let constant = std::iter::repeat_n(4, 26);
        assert_eq!(list_paused_seconds(constant), Vec::from_iter(3..18));
    }
}
