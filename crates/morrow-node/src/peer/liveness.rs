//! Decides when a link needs a heartbeat, and when it is dead.
//!
//! Each end writes something soon after it has read data, and at a longer interval in any case. The
//! other end closes the link when either is overdue. Any byte counts in both directions, so a busy
//! link carries no heartbeats, and a slow one is not judged by how long its queue takes to drain.

use std::time::{Duration, Instant};

use morrow_types::Channel;

/// The time between evaluations of every link.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The time from reading data to a heartbeat, unless a message is sent first.
const REPLY_DELAY: Duration = Duration::from_secs(1);
/// TCP has retransmitted three times by then. Its later attempts are so far apart that a new
/// connection is faster.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// Above the usual block interval, so that votes make heartbeats unnecessary.
pub const CONTROL_IDLE_INTERVAL: Duration = Duration::from_millis(1_500);
/// Below the idle timeouts of firewalls and proxies.
pub const BULK_IDLE_INTERVAL: Duration = Duration::from_secs(20);

/// Returns `timeout`, or a few message delays if that is longer.
pub fn scale_timeout(timeout: Duration, delay_bound: Duration) -> Duration {
    timeout.max(delay_bound * 8)
}

#[derive(Clone, Copy)]
pub struct LivenessLimits {
    idle_interval: Duration,
    reply_timeout: Duration,
    pub delay_bound: Duration,
}

impl LivenessLimits {
    pub fn new(channel: Channel, delay_bound: Duration) -> Self {
        Self {
            idle_interval: match channel {
                Channel::Control => CONTROL_IDLE_INTERVAL,
                Channel::Bulk => BULK_IDLE_INTERVAL,
            },
            reply_timeout: scale_timeout(REPLY_TIMEOUT, delay_bound),
            delay_bound,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Alive,
    HeartbeatDue,
    Dead,
}

pub struct Liveness {
    read_at: Instant,
    sent_at: Instant,
    /// When data was first sent after the latest read.
    awaits_reply_since: Option<Instant>,
    /// When data was first read after the latest send.
    owes_reply_since: Option<Instant>,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            read_at: now,
            sent_at: now,
            awaits_reply_since: None,
            owes_reply_since: None,
        }
    }

    /// `is_data` is false for a heartbeat, which is not answered.
    pub fn record_read(&mut self, now: Instant, is_data: bool) {
        (self.read_at, self.awaits_reply_since) = (now, None);
        if is_data {
            self.owes_reply_since.get_or_insert(now);
        }
    }

    /// `is_data` is false for a heartbeat, which is not answered.
    pub fn record_send(&mut self, now: Instant, is_data: bool) {
        (self.sent_at, self.owes_reply_since) = (now, None);
        if is_data {
            self.awaits_reply_since.get_or_insert(now);
        }
    }

    /// Returns when the oldest data was queued after which nothing was read.
    pub fn get_silence_start(&self) -> Option<Instant> {
        self.awaits_reply_since
    }

    pub fn get_state(&self, now: Instant, limits: LivenessLimits) -> LinkState {
        let has_passed = |start: Instant, duration| now >= start + duration;
        if has_passed(self.read_at, limits.idle_interval + limits.reply_timeout)
            || (self.awaits_reply_since).is_some_and(|at| has_passed(at, limits.reply_timeout))
        {
            LinkState::Dead
        } else if has_passed(self.sent_at, limits.idle_interval)
            || (self.owes_reply_since).is_some_and(|at| has_passed(at, REPLY_DELAY))
        {
            LinkState::HeartbeatDue
        } else {
            LinkState::Alive
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs both ends of a bulk link for a minute. End 0 sends data in every step if `has_data`.
    /// What `lossy_end` sends is lost. Returns the heartbeat count and when an end closed the link.
    fn simulate_link(has_data: bool, lossy_end: Option<usize>) -> (usize, Option<Duration>) {
        let limits = LivenessLimits::new(Channel::Bulk, Duration::from_millis(100));
        let start = Instant::now();
        let (mut ends, mut heartbeat_count) = ([(); 2].map(|()| Liveness::new(start)), 0);
        for now in (0..=120).map(|step| start + CHECK_INTERVAL * step) {
            for index in 0..2 {
                let is_data = has_data && index == 0;
                match ends[index].get_state(now, limits) {
                    LinkState::Dead => return (heartbeat_count, Some(now - start)),
                    LinkState::HeartbeatDue => heartbeat_count += 1,
                    LinkState::Alive if is_data => {}
                    LinkState::Alive => continue,
                }
                ends[index].record_send(now, is_data);
                if lossy_end != Some(index) {
                    ends[1 - index].record_read(now, is_data);
                }
            }
        }
        (heartbeat_count, None)
    }

    #[test]
    fn live_link_stays_open_with_few_heartbeats() {
        assert_eq!(simulate_link(false, None), (6, None));
        assert_eq!(simulate_link(true, None), (40, None));
    }

    #[test]
    fn loss_in_either_direction_closes_the_link() {
        for lossy_end in [Some(0), Some(1)] {
            assert_eq!(simulate_link(true, lossy_end).1, Some(REPLY_TIMEOUT));
            let idle_timeout = BULK_IDLE_INTERVAL + REPLY_TIMEOUT;
            assert_eq!(simulate_link(false, lossy_end).1, Some(idle_timeout));
        }
    }
}
