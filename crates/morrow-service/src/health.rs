//! When a service counts as following the log, and the log lines of its health signals.

use std::time::{Duration, Instant, UNIX_EPOCH};

use morrow_types::{BlockGaps, Height, Parameters};

/// How often a service evaluates its health for the log.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Every signal is false for a moment after the start.
const STARTUP_DELAY: Duration = Duration::from_secs(10);

/// Logs a health signal when it becomes false, periodically while it is, and when it is true again.
pub struct SignalLog {
    name: &'static str,
    repeat_interval: Duration,
    next_warning_at: Instant,
    has_warned: bool,
}

impl SignalLog {
    /// `name` completes the messages "not ..." and "now ...".
    pub fn new(name: &'static str, repeat_seconds: u64) -> Self {
        Self {
            name,
            repeat_interval: Duration::from_secs(repeat_seconds),
            next_warning_at: Instant::now() + STARTUP_DELAY,
            has_warned: false,
        }
    }

    /// `reason` says why the signal is false, if it is.
    pub fn record_state(&mut self, reason: Option<impl AsRef<str>>) {
        let now = Instant::now();
        match reason {
            Some(reason) if now >= self.next_warning_at => {
                tracing::warn!(reason = reason.as_ref(), "not {}", self.name);
                self.next_warning_at = now + self.repeat_interval;
                self.has_warned = true;
            }
            Some(_) => {}
            None => {
                self.next_warning_at = now;
                if std::mem::take(&mut self.has_warned) {
                    tracing::info!("now {}", self.name);
                }
            }
        }
    }
}

/// Returns the age up to which a block or a vote is recent. It is longer than three failed views
/// and a guarded one with an honest leader.
pub fn get_max_recent_age(parameters: Parameters) -> Duration {
    let max_age_ms = 2 * parameters.block_interval_ms + 30 * parameters.delay_bound_ms;
    Duration::from_millis(max_age_ms.max(2_000))
}

/// The latest block of a service that follows the log. A source can claim any height, so only a
/// certified time shows that the service has caught up.
#[derive(Clone, Copy, Default)]
pub struct LogProgress {
    /// The height of that block, or 0 before the first.
    pub height: Height,
    timestamp: Duration,
    received_at: Option<Instant>,
    gaps: BlockGaps,
}

impl LogProgress {
    /// Records a verified block, unless a block of at least that `height` is recorded.
    pub fn record_block(&mut self, height: Height, timestamp_ms: u64) {
        if height > self.height {
            self.gaps.record_block(height, timestamp_ms);
            *self = Self {
                height,
                timestamp: Duration::from_millis(timestamp_ms),
                received_at: Some(Instant::now()),
                gaps: self.gaps,
            };
        }
    }

    /// Returns why the service is not at the end of the log. `parameters` are the current epoch's.
    pub fn get_problem(&self, parameters: Parameters) -> Option<&'static str> {
        let max_age = get_max_recent_age(parameters) + self.gaps.get_stall_allowance(parameters);
        // A run of hostile leaders can hold block time back while blocks keep arriving.
        let max_lag = 3 * max_age + Duration::from_millis(parameters.clock_skew_ms);
        if self.received_at.is_none_or(|time| time.elapsed() > max_age) {
            Some(
                "no recent block has arrived: the network has stopped, or no listed node serves it",
            )
        } else if UNIX_EPOCH.elapsed().unwrap_or_default() > self.timestamp + max_lag {
            Some("the latest block is old: this process is catching up, or its clock is ahead")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_allows_for_a_failed_turn_on_a_slow_network() {
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let is_ready = |(gap_ms, age_seconds): (u64, u64)| {
            let mut progress = LogProgress::default();
            for height in 1..=5 {
                progress.record_block(Height(height), now_ms - (5 - height) * gap_ms);
            }
            progress.received_at = Instant::now().checked_sub(Duration::from_secs(age_seconds));
            progress.get_problem(Parameters::default()).is_none()
        };
        let cases = [(1_000, 9), (2_000, 9), (2_000, 15)];
        assert_eq!(cases.map(is_ready), [false, true, false]);
    }

    #[test]
    fn progress_needs_a_block_that_is_new_and_arrived_recently() {
        let (mut progress, parameters) = (LogProgress::default(), Parameters::default());
        let slow_parameters = Parameters {
            block_interval_ms: 10_000,
            ..parameters
        };
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        assert!(progress.get_problem(parameters).is_some());
        progress.record_block(Height(1), now_ms - 20_000);
        assert!(progress.get_problem(parameters).unwrap().contains("is old"));
        progress.record_block(Height(2), now_ms);
        assert_eq!(progress.get_problem(parameters), None);

        progress.received_at = Instant::now().checked_sub(Duration::from_secs(9));
        progress.record_block(Height(2), now_ms);
        assert!(
            progress
                .get_problem(parameters)
                .unwrap()
                .contains("no recent")
        );
        assert_eq!(progress.get_problem(slow_parameters), None);
    }
}
