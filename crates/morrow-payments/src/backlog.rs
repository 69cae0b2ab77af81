//! Measures how long orders wait for this process, so that a service can refuse further ones early.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MAX_DELAY: Duration = Duration::from_millis(200);
/// A pause of the process delays few orders, and is no overload.
const MAX_DELAYED_COUNT: usize = 2000;

/// The number of waiting orders, by the start of their wait.
#[derive(Default)]
pub struct Backlog(Mutex<BTreeMap<Instant, usize>>);

/// Its orders wait until it is dropped.
pub struct BacklogGuard<'a> {
    backlog: &'a Backlog,
    started_at: Instant,
    order_count: usize,
}

impl Backlog {
    pub fn add_orders(&self, order_count: usize) -> BacklogGuard<'_> {
        let started_at = Instant::now();
        *self.0.lock().entry(started_at).or_default() += order_count;
        BacklogGuard {
            backlog: self,
            started_at,
            order_count,
        }
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        let counts = self.0.lock();
        let delayed = counts
            .iter()
            .take_while(|(started_at, _)| **started_at + MAX_DELAY < now);
        delayed.map(|(_, count)| count).sum::<usize>() > MAX_DELAYED_COUNT
    }
}

impl Drop for BacklogGuard<'_> {
    fn drop(&mut self) {
        let mut counts = self.backlog.0.lock();
        let count = counts.remove(&self.started_at).unwrap_or(0) - self.order_count;
        counts.extend((count > 0).then_some((self.started_at, count)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_orders_that_wait_long_are_an_overload() {
        let (backlog, started_at) = (Backlog::default(), Instant::now());
        let _first = backlog.add_orders(MAX_DELAYED_COUNT);
        let second = backlog.add_orders(1);
        let later = Instant::now() + 2 * MAX_DELAY;
        assert!(!backlog.is_overloaded(started_at + MAX_DELAY) && backlog.is_overloaded(later));
        drop(second);
        assert!(!backlog.is_overloaded(later));
    }
}
