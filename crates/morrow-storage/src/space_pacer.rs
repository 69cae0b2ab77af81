//! Limits the rate of new transfers while they fill the volume faster than an operator can react.
//!
//! Half of the usable space may fill at any rate, so that bursts and the cycle of pruning meet no
//! limit. The other half is *withheld*, and is released slowly.

use std::time::Duration;

/// The withheld space halves in this time.
const RELEASE_HALF_LIFE: Duration = Duration::from_secs(24 * 3_600);
/// The rate would fill the released space in this time. It must exceed the delay of the feedback,
/// which is a few blocks.
const FILL_PERIOD_SECONDS: f64 = 10.0;
/// A limit applies once the released space is below this part of the withheld space.
const LIMIT_THRESHOLD: f64 = 1.0 / 16.0;

/// Derives a rate limit from successive measurements of the free space.
#[derive(Default)]
pub struct SpacePacer {
    withheld_bytes: f64,
    updated_at: Duration,
}

impl SpacePacer {
    /// Returns the limit in bytes per second, if there is one. `usable_bytes` is the free space above
    /// the level at which transfers are refused, and `now` is a monotonic time.
    pub fn update_rate_limit(&mut self, usable_bytes: u64, now: Duration) -> Option<u64> {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = 0.5_f64.powf(elapsed.div_duration_f64(RELEASE_HALF_LIFE));
        let usable_bytes = usable_bytes as f64;
        self.withheld_bytes = (self.withheld_bytes * decay).clamp(usable_bytes / 2.0, usable_bytes);
        let released_bytes = usable_bytes - self.withheld_bytes;
        (released_bytes <= self.withheld_bytes * LIMIT_THRESHOLD)
            .then_some((released_bytes / FILL_PERIOD_SECONDS) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERABYTE: u64 = 1_000_000_000_000;
    const DAY_SECONDS: u64 = 86_400;

    /// Returns the usable space after each second, and whether the limit has refused a part of the
    /// bytes that `get_demand` returns for that second. A negative demand frees space.
    fn simulate_volume(get_demand: impl Fn(u64) -> i64) -> impl Iterator<Item = (u64, bool)> {
        let (mut pacer, mut usable_bytes) = (SpacePacer::default(), TERABYTE);
        (0..).map(move |second| {
            let limit = pacer.update_rate_limit(usable_bytes, Duration::from_secs(second));
            let demand = get_demand(second);
            let byte_count = limit.map_or(demand, |it| demand.min(it as i64));
            usable_bytes = usable_bytes.saturating_add_signed(-byte_count);
            (usable_bytes, byte_count < demand)
        })
    }

    #[test]
    fn flood_takes_half_of_the_space_and_then_half_of_the_rest_each_day() {
        let mut volume = simulate_volume(|_| 64_000_000);
        let (usable_bytes, _) = volume.nth(3 * DAY_SECONDS as usize).unwrap();
        assert_eq!(usable_bytes * 100 / TERABYTE, 6);
    }

    #[test]
    fn daily_peak_that_retention_frees_meets_no_limit() {
        let get_demand = |second| match second % DAY_SECONDS < DAY_SECONDS / 3 {
            true => 16_000_000,
            false => -8_000_000,
        };
        let mut volume = simulate_volume(get_demand).take(5 * DAY_SECONDS as usize);
        assert!(volume.all(|(_, is_limited)| !is_limited));
    }

    #[test]
    fn steady_growth_is_limited_only_in_its_last_hours() {
        const RATE: u64 = 4_000_000;
        let (usable_bytes, _) = (simulate_volume(|_| RATE as i64).find(|it| it.1)).unwrap();
        assert_eq!(usable_bytes / RATE / 3_600, 8);
    }

    #[test]
    fn added_space_ends_the_limit() {
        let mut pacer = SpacePacer::default();
        let limits = [1_000, 400, 500].map(|it| pacer.update_rate_limit(it, Duration::ZERO));
        assert_eq!(limits, [None, Some(0), None]);
    }
}
