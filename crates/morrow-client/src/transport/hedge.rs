//! Tries validators in order of preference, without waiting out each one's timeout.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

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
    // By default, the ticks that a pause has missed come at once, and would start every call.
    hedges.set_missed_tick_behavior(MissedTickBehavior::Delay);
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test]
    async fn pause_counts_as_one_hedge_interval() {
        let start_count = Arc::new(AtomicUsize::new(0));
        let call = async |start_count: Arc<AtomicUsize>| {
            start_count.fetch_add(1, Ordering::Relaxed);
            std::future::pending::<Result<(), ()>>().await
        };
        let calls = (0..16).map(|_| call(start_count.clone())).collect();
        let mut hedged = std::pin::pin!(run_hedged(calls, |_, ()| {}));
        assert!(futures::poll!(&mut hedged).is_pending());
        tokio::time::sleep(HEDGE_DELAY + 2 * HEDGE_INTERVAL).await;
        assert!(futures::poll!(&mut hedged).is_pending());
        tokio::time::sleep(HEDGE_INTERVAL).await;
        assert_eq!(start_count.load(Ordering::Relaxed), 2);
    }
}
