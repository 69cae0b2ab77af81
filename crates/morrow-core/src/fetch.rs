//! Requests for missing data: whom to ask, and when to ask again.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Message, ValidatorIndex, ValidatorSet};

use crate::context::Context;

/// The most peers that one attempt asks.
const MAX_FAN_OUT: usize = 8;
/// How many random peers compete for each request.
const SAMPLE_SIZE: usize = 3;

/// Picks `count` of `holders`, or of all peers. Each is the most responsive of a random sample,
/// which avoids silent peers without sending every request to the same one.
pub(crate) fn choose_peers(
    context: &mut Context,
    holders: Option<ValidatorSet>,
    count: usize,
) -> Vec<ValidatorIndex> {
    let mut candidates: Vec<ValidatorIndex> = context
        .network
        .iter_validators()
        .filter(|peer| *peer != context.index && holders.is_none_or(|set| set.contains(*peer)))
        .collect();
    if candidates.iter().any(|peer| !context.is_inactive(*peer)) {
        candidates.retain(|peer| !context.is_inactive(*peer));
    }
    let mut chosen = Vec::new();
    while chosen.len() < count && !candidates.is_empty() {
        let sample: [usize; SAMPLE_SIZE] =
            std::array::from_fn(|_| context.draw_index(candidates.len()));
        let best = sample
            .into_iter()
            .min_by_key(|i| context.peers.get_response_time(candidates[*i]));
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

    /// Schedules the first attempt for `key`, or moves it earlier.
    pub fn request(
        &mut self,
        context: &mut Context,
        key: K,
        holders: Option<ValidatorSet>,
        delay: Duration,
    ) {
        let retry_at = context.now + delay;
        let request = self.requests.entry(key).or_insert_with(|| Request {
            holders,
            asked: Vec::new(),
            asked_at: context.now,
            retry_at,
            attempt_count: 0,
        });
        request.holders = holders.or(request.holders);
        if request.attempt_count == 0 {
            request.retry_at = request.retry_at.min(retry_at);
        }
        context.deadline = context.deadline.min(request.retry_at);
    }

    pub fn contains(&self, key: &K) -> bool {
        self.requests.contains_key(key)
    }

    pub fn iter_keys(&self) -> impl ExactSizeIterator<Item = &K> {
        self.requests.keys()
    }

    /// Ends the request for `key`, which `source` has supplied.
    pub fn complete(&mut self, context: &mut Context, key: &K, source: ValidatorIndex) {
        if let Some(request) = self.requests.remove(key)
            && request.asked.contains(&source)
        {
            context
                .peers
                .record_response_time(source, context.now - request.asked_at);
        }
    }

    pub fn retain(&mut self, mut is_needed: impl FnMut(&K) -> bool) {
        self.requests.retain(|key, _| is_needed(key));
    }

    /// Sends the attempts that are due. Each asks more peers and waits longer than the last.
    pub fn poll(&mut self, context: &mut Context, to_message: impl Fn(K) -> Message) {
        self.poll_unless(context, |_| false, to_message);
    }

    /// Like `poll`, but postpones keys for which a copy has arrived and is being verified.
    pub fn poll_unless(
        &mut self,
        context: &mut Context,
        is_pending: impl Fn(&K) -> bool,
        to_message: impl Fn(K) -> Message,
    ) {
        for (key, request) in &mut self.requests {
            if context.now >= request.retry_at && is_pending(key) {
                request.retry_at = context.now + context.get_delay(50);
            }
            if !context.is_due(request.retry_at) {
                continue;
            }
            for peer in &request.asked {
                context
                    .peers
                    .record_response_time(*peer, context.get_delay(2000));
            }
            let fan_out = (2 << request.attempt_count.min(4)).min(MAX_FAN_OUT);
            // Whoever fetched the data also serves it, so later attempts go beyond known holders.
            let holders = request.holders.filter(|_| request.attempt_count % 3 != 2);
            request.asked = choose_peers(context, holders, fan_out);
            for peer in &request.asked {
                context.send(*peer, to_message(*key));
            }
            request.attempt_count = request.attempt_count.saturating_add(1);
            request.asked_at = context.now;
            request.retry_at =
                context.now + context.get_delay(100 + 50 * request.attempt_count.min(8));
            context.is_due(request.retry_at);
        }
    }
}
