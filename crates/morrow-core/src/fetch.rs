//! Requests for missing proposals and certificates: whom to ask, and when to ask again.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Message, Offense, ValidatorIndex, ValidatorSet};

use crate::io::{Io, Timer};
use crate::policy::delays::{FETCH_TIMEOUT, MAX_FETCH_TIMEOUT};

/// How many random peers compete for each request.
const SAMPLE_SIZE: usize = 3;

/// Returns those of `holders`, or of all peers, that were heard recently and are not penalized for
/// a false block. If there is none, it returns all of them.
pub(crate) fn list_reachable_peers(io: &Io, holders: Option<ValidatorSet>) -> Vec<ValidatorIndex> {
    let mut candidates: Vec<ValidatorIndex> = io
        .network
        .iter_validators()
        .filter(|peer| *peer != io.index && holders.is_none_or(|set| set.contains(*peer)))
        .collect();
    // A false answer can be the quickest, so the response time does not keep its sender out.
    let is_preferred = |peer: &ValidatorIndex| {
        io.peers.get_silence(*peer, io.now).is_some()
            && !io.is_inactive(*peer)
            && !(io.peers).is_penalized(*peer, Offense::InvalidBlock, io.now)
    };
    if candidates.iter().any(is_preferred) {
        candidates.retain(is_preferred);
    }
    candidates
}

/// Picks `count` of `holders`, or of all peers. Each is the most responsive of a random sample,
/// which avoids silent peers without sending every request to the same one.
pub(crate) fn choose_peers(
    io: &mut Io,
    holders: Option<ValidatorSet>,
    count: usize,
) -> Vec<ValidatorIndex> {
    let mut candidates = list_reachable_peers(io, holders);
    let mut chosen = Vec::new();
    while chosen.len() < count && !candidates.is_empty() {
        let sample: [usize; SAMPLE_SIZE] = std::array::from_fn(|_| io.draw_index(candidates.len()));
        let best = sample
            .into_iter()
            .min_by_key(|i| io.peers.get_response_time(candidates[*i]));
        chosen.extend(best.map(|index| candidates.swap_remove(index)));
    }
    chosen
}

struct Request {
    /// `None` asks any peer.
    holders: Option<ValidatorSet>,
    asked: Vec<ValidatorIndex>,
    asked_at: Duration,
    retry_at: Duration,
    attempt_count: u32,
}

/// Outstanding requests by key. The caller bounds their number.
pub(crate) struct Fetcher<K> {
    requests: BTreeMap<K, Request>,
}

impl<K: Copy + Ord> Fetcher<K> {
    pub fn new() -> Self {
        Self {
            requests: BTreeMap::new(),
        }
    }

    /// Schedules the first attempt for `key` at `time`, unless it is already requested.
    pub fn request(&mut self, key: K, holders: Option<ValidatorSet>, time: Duration) {
        let request = self.requests.entry(key).or_insert(Request {
            holders,
            asked: Vec::new(),
            asked_at: time,
            retry_at: time,
            attempt_count: 0,
        });
        request.holders = holders.or(request.holders);
    }

    pub fn contains(&self, key: &K) -> bool {
        self.requests.contains_key(key)
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &K> {
        self.requests.keys()
    }

    /// Ends the request for `key`, which `source` has supplied.
    pub fn complete(&mut self, io: &mut Io, key: &K, source: ValidatorIndex) {
        if let Some(request) = self.requests.remove(key)
            && request.asked.contains(&source)
        {
            io.peers
                .record_response_time(source, io.now - request.asked_at);
        }
    }

    pub fn retain(&mut self, mut is_needed: impl FnMut(&K) -> bool) {
        self.requests.retain(|key, _| is_needed(key));
    }

    /// Sends the attempts that are due. Each asks more peers than the last, and waits longer.
    pub fn poll(&mut self, io: &mut Io, to_message: impl Fn(K) -> Message) {
        for (key, request) in &mut self.requests {
            if !io.poll_timer(Timer::Fetch, request.retry_at) {
                continue;
            }
            for peer in &request.asked {
                io.peers
                    .record_response_time(*peer, io.get_delay(MAX_FETCH_TIMEOUT) * 2);
            }
            // Whoever fetched the data also serves it, so later attempts go beyond known holders.
            let holders = request.holders.filter(|_| request.attempt_count % 3 != 2);
            request.asked = choose_peers(io, holders, 2 << request.attempt_count.min(2));
            for peer in &request.asked {
                io.send(*peer, to_message(*key));
            }
            request.attempt_count = request.attempt_count.saturating_add(1);
            request.asked_at = io.now;
            request.retry_at =
                io.now + io.get_delay(FETCH_TIMEOUT) * (1 + request.attempt_count.min(5)) / 2;
            io.set_timer(Timer::Fetch, request.retry_at);
        }
    }
}
