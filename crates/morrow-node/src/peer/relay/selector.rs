//! Chooses the next relay to try for one peer.
//!
//! No relay is tried twice before all others were, and the first order is random. So hostile relays
//! cost half an attempt on average, whatever they do. Failures are not shared between peers, because a
//! hostile peer could then discredit the honest relays by refusing their tunnels.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::MemberId;
use tokio::time::Instant;

/// The time between two attempts through one relay doubles within these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

struct RelayHistory {
    tried_at: Instant,
    retry_delay: Duration,
}

#[derive(Default)]
pub struct RelaySelector(BTreeMap<MemberId, RelayHistory>);

impl RelaySelector {
    /// Returns when [`Self::select_relay`] can return one of `relays`.
    pub fn get_ready_time(&self, now: Instant, relays: &[MemberId]) -> Option<Instant> {
        let histories = relays.iter().map(|relay| self.0.get(relay));
        (histories.map(|history| history.map_or(now, |it| it.tried_at + it.retry_delay))).min()
    }

    /// Records an attempt through one of `relays`. `preferred` goes first if it was never tried.
    pub fn select_relay(
        &mut self,
        now: Instant,
        relays: &[MemberId],
        preferred: Option<MemberId>,
    ) -> Option<MemberId> {
        let is_ready = |relay: &MemberId| self.get_ready_time(now, &[*relay]) <= Some(now);
        let relay = relays
            .iter()
            .copied()
            .filter(is_ready)
            .min_by_key(|relay| {
                let tried_at = self.0.get(relay).map(|history| history.tried_at);
                (tried_at, Some(*relay) != preferred, rand::random::<u32>())
            })?;
        let previous_delay = self.0.get(&relay).map(|history| history.retry_delay);
        let history = RelayHistory {
            tried_at: now,
            retry_delay: (previous_delay.unwrap_or_default() * 2)
                .clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        self.0.insert(relay, history);
        Some(relay)
    }

    /// Ends the backoff of a `relay` that has reached the peer. It keeps its position in the order.
    pub fn record_success(&mut self, relay: MemberId) {
        if let Some(history) = self.0.get_mut(&relay) {
            history.retry_delay = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn relay_that_completes_handshakes_gets_no_second_turn_before_the_others() {
        let (relays, start) = (Vec::from_iter((0..50).map(MemberId)), Instant::now());
        let mut selector = RelaySelector::default();
        let selected = BTreeSet::from_iter((0..50).map(|index| {
            let now = start + MAX_RETRY_DELAY * index;
            let relay = selector
                .select_relay(now, &relays, Some(MemberId(7)))
                .unwrap();
            assert_eq!(relay == MemberId(7), index == 0);
            selector.record_success(relay);
            relay
        }));
        assert_eq!(selected.len(), 50);
    }

    #[test]
    fn false_claim_to_reach_a_peer_costs_one_attempt_a_minute() {
        let (mut selector, start) = (RelaySelector::default(), Instant::now());
        let seconds = (0..200).filter(|second| {
            let now = start + Duration::from_secs(*second);
            selector.select_relay(now, &[MemberId(1)], None).is_some()
        });
        assert_eq!(Vec::from_iter(seconds), [0, 1, 3, 7, 15, 31, 63, 123, 183]);
    }
}
