//! Limits how often a link changes its route, or a wrong address is dialed.

use std::time::Duration;

use tokio::time::Instant;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(64);

/// The time between changes doubles, until none has happened for twice the longest interval.
#[derive(Default)]
pub struct FlapBackoff {
    changed_at: Option<Instant>,
    interval: Duration,
}

impl FlapBackoff {
    pub fn record_change(&mut self) {
        let previous_time = self.changed_at.replace(Instant::now());
        self.interval = match previous_time.is_some_and(|time| time.elapsed() < MAX_INTERVAL * 2) {
            true => (self.interval * 2).min(MAX_INTERVAL),
            false => MIN_INTERVAL,
        };
    }

    /// Returns the time until the next change is allowed.
    pub fn get_delay(&self) -> Duration {
        let elapsed = self.changed_at.map(|time| time.elapsed());
        self.interval.saturating_sub(elapsed.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn interval_doubles_until_the_route_is_stable() {
        let mut backoff = FlapBackoff::default();
        for expected_seconds in [0, 1, 2, 4, 8, 16, 32, 64, 64] {
            assert_eq!(backoff.get_delay().as_secs(), expected_seconds);
            tokio::time::sleep(backoff.get_delay()).await;
            backoff.record_change();
        }
        tokio::time::sleep(MAX_INTERVAL * 2).await;
        backoff.record_change();
        assert_eq!(backoff.get_delay(), MIN_INTERVAL);
    }
}
