//! Tries validators in order of preference, without waiting out each one's timeout.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at};

/// The time for which the first validator is asked alone.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
/// After that, the number of calls that start together doubles at this interval.
const HEDGE_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the index and value of the first of `calls` to succeed, if any does. Each earlier
/// failure goes to `handle_failure` with its index, and starts the next call at once.
pub async fn run_hedged<T: Send + 'static, E: Send + 'static>(
    calls: Vec<impl Future<Output = Result<T, E>> + Send + 'static>,
    mut handle_failure: impl FnMut(usize, E),
) -> Option<(usize, T)> {
    let (mut unstarted, mut running) = (calls.into_iter().enumerate(), JoinSet::new());
    let mut hedges = interval_at(Instant::now() + HEDGE_DELAY, HEDGE_INTERVAL);
    let mut start_count = 1;
    loop {
        for (index, call) in unstarted.by_ref().take(start_count) {
            running.spawn(async move { (index, call.await) });
        }
        start_count = tokio::select! {
            biased;
            joined = running.join_next() => match joined?.ok()? {
                (index, Ok(value)) => return Some((index, value)),
                (index, Err(error)) => {
                    handle_failure(index, error);
                    1
                }
            },
            _ = hedges.tick() => running.len(),
        };
    }
}
