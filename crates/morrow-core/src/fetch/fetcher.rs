//! The open requests for one kind of data: proposals, certificates or batches.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Message, Network, ValidatorIndex, ValidatorSet};

use super::sources::{Sources, list_reachable_peers};
use crate::flow::MAX_QUEUED_ANSWERS;
use crate::io::{Context, Timer};
use crate::pacemaker::delays::{FETCH_DELAY, MAX_FETCH_TIMEOUT, ROUND_TRIP};

struct Request {
    /// The peers that claim to hold the data. With `None`, any peer may be asked.
    holders: Option<ValidatorSet>,
    /// When each peer was last asked. A late answer still counts.
    asked: BTreeMap<ValidatorIndex, Duration>,
    /// The peers of the latest attempt.
    awaited: Vec<ValidatorIndex>,
    /// Whether that attempt counts toward its peers' limits. It stops when the next one is due, even
    /// if that is postponed.
    is_open: bool,
    first_due_at: Duration,
    due_at: Duration,
    attempt_count: u32,
}

/// Outstanding requests by key. The caller bounds their number.
pub(crate) struct Fetcher<K> {
    requests: BTreeMap<K, Request>,
    sources: Sources,
    /// The number of peers in a first attempt. It doubles in each of the next two.
    first_peer_count: usize,
    /// No request is due before this.
    due_at: Duration,
}

impl<K: Copy + Ord> Fetcher<K> {
    pub fn new(network: &Network, first_peer_count: usize) -> Self {
        Self {
            requests: BTreeMap::new(),
            sources: Sources::new(network),
            first_peer_count,
            due_at: Duration::MAX,
        }
    }

    /// Schedules the first attempt for `key` at `time`, or moves it there if that is earlier.
    pub fn request(&mut self, key: K, holders: Option<ValidatorSet>, time: Duration) {
        let request = self.requests.entry(key).or_insert(Request {
            holders,
            asked: BTreeMap::new(),
            awaited: Vec::new(),
            is_open: false,
            first_due_at: time,
            due_at: time,
            attempt_count: 0,
        });
        request.holders = holders.or(request.holders);
        if time < request.first_due_at {
            (request.first_due_at, request.due_at) = (time, time);
        }
        self.due_at = self.due_at.min(request.due_at);
    }

    /// Returns whether most recent answers took longer than a round trip, as they do on a full link.
    pub fn is_link_full(&self, io: &Context) -> bool {
        self.sources.is_slower_than(io.get_delay(ROUND_TRIP))
    }

    /// Returns the median of the recent response times, or zero before the first answer.
    pub fn get_median_answer_time(&self) -> Duration {
        self.sources.get_median()
    }

    pub fn contains(&self, key: &K) -> bool {
        self.requests.contains_key(key)
    }

    pub fn has_asked(&self, key: &K, peer: ValidatorIndex) -> bool {
        (self.requests.get(key)).is_some_and(|request| request.asked.contains_key(&peer))
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &K> {
        self.requests.keys()
    }

    /// Returns whether the first attempt for `key` has been due.
    pub fn is_overdue(&self, io: &Context, key: &K) -> bool {
        (self.requests.get(key)).is_some_and(|request| request.first_due_at < io.now)
    }

    /// Ends the request for `key`, which `source` has supplied.
    pub fn complete(&mut self, io: &Context, key: &K, source: ValidatorIndex) {
        let Some(request) = self.requests.remove(key) else {
            return;
        };
        if let Some(asked_at) = request.asked.get(&source) {
            self.sources.record_answer(source, io.now - *asked_at);
        } else if let Some(asked_at) = request.asked.values().min()
            && io.now > *asked_at + io.get_delay(ROUND_TRIP) * 2
        {
            // Neither the first peer nor a hedge has answered. Only fast answers would count otherwise.
            self.sources.record_sample(io.now - *asked_at);
        }
    }

    /// Ranks `peer` as if it had left a request unanswered.
    pub fn record_failure(&mut self, peer: ValidatorIndex) {
        self.sources.record_failure(peer);
    }

    pub fn retain(&mut self, mut is_needed: impl FnMut(&K) -> bool) {
        self.requests.retain(|key, _| is_needed(key));
    }

    /// Returns whether an attempt may be due, and otherwise sets the timer.
    pub fn is_due(&self, io: &mut Context) -> bool {
        !self.requests.is_empty() && io.poll_timer(Timer::Fetch, self.due_at)
    }

    /// Sends the attempts that are due.
    pub fn poll(&mut self, io: &mut Context, to_message: impl Fn(K) -> Message) {
        self.poll_selected(io, |key, _| Some(to_message(key)));
    }

    /// Like [`Self::poll`]. `to_message` also gets the time for which the key has been due, and
    /// postpones the attempt by returning `None`.
    pub fn poll_selected(
        &mut self,
        io: &mut Context,
        to_message: impl Fn(K, Duration) -> Option<Message>,
    ) {
        if !self.is_due(io) {
            return;
        }
        let mut open_counts = vec![0; io.network.validator_count];
        let open = self.requests.values().filter(|request| request.is_open);
        for peer in open.flat_map(|request| &request.awaited) {
            open_counts[peer.as_usize()] += 1;
        }
        let max_doubling_count = if self.is_link_full(io) { 0 } else { 2 };
        self.due_at = Duration::MAX;
        for (key, request) in &mut self.requests {
            if request.due_at <= io.now {
                if std::mem::take(&mut request.is_open) {
                    (request.awaited.iter()).for_each(|peer| open_counts[peer.as_usize()] -= 1);
                }
                request.due_at = io.now + io.get_delay(FETCH_DELAY) / 2;
                if let Some(message) = to_message(*key, io.now - request.first_due_at) {
                    let count =
                        self.first_peer_count << request.attempt_count.min(max_doubling_count);
                    request.choose_peers(io, &mut self.sources, &mut open_counts, count);
                    for peer in &request.awaited {
                        io.send(*peer, message.clone());
                    }
                }
            }
            self.due_at = self.due_at.min(request.due_at);
        }
        io.set_timer(Timer::Fetch, self.due_at);
    }
}

impl Request {
    /// Starts an attempt with up to `count` peers. Each attempt waits longer than the previous one.
    fn choose_peers(
        &mut self,
        io: &mut Context,
        sources: &mut Sources,
        open_counts: &mut [u32],
        count: usize,
    ) {
        for peer in self.awaited.drain(..) {
            sources.record_failure(peer);
        }
        // Whoever fetched the data also serves it, so some attempts go beyond the known holders.
        let holders = self.holders.filter(|_| self.attempt_count % 4 != 3);
        let mut candidates = list_reachable_peers(io, holders);
        candidates.retain(|peer| (open_counts[peer.as_usize()] as usize) < MAX_QUEUED_ANSWERS / 2);
        if candidates.iter().any(|peer| !self.asked.contains_key(peer)) {
            candidates.retain(|peer| !self.asked.contains_key(peer));
        }
        while self.awaited.len() < count
            && let Some(peer) = sources.take_best_peer(io, &mut candidates, open_counts)
        {
            open_counts[peer.as_usize()] += 1;
            self.asked.insert(peer, io.now);
            self.awaited.push(peer);
        }
        if !self.awaited.is_empty() {
            self.is_open = true;
            self.attempt_count = self.attempt_count.saturating_add(1);
            let timeout = sources
                .get_hedge_delay()
                .saturating_mul(self.attempt_count + 1)
                / 2;
            self.due_at = io.now + timeout.min(io.get_delay(MAX_FETCH_TIMEOUT));
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{Genesis, Parameters};

    use super::*;
    use crate::io::Now;

    #[test]
    fn postponed_requests_do_not_block_another_request() {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let (network, timeout) = (genesis.to_network(), Duration::from_secs(10));
        let now = Now {
            monotonic: Duration::ZERO,
            unix_ms: 0,
        };
        let mut io = Context::new(network, ValidatorIndex(0), [0; 32], timeout, now);
        let (mut fetcher, urgent_key) = (Fetcher::new(&network, 1), 3 * MAX_QUEUED_ANSWERS);
        (0..urgent_key).for_each(|key| fetcher.request(key, None, io.now));
        fetcher.poll(&mut io, |_| Message::GetReports);
        io.now += timeout;
        fetcher.request(urgent_key, None, io.now);
        fetcher.poll_selected(&mut io, |key, _| {
            (key == urgent_key).then_some(Message::GetReports)
        });
        assert!((network.iter_validators()).any(|peer| fetcher.has_asked(&urgent_key, peer)));
    }
}
