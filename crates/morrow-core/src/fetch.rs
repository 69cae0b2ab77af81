//! Requests for missing data: whom to ask, and when to ask again.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Message, Offense, ValidatorIndex, ValidatorSet};

use crate::context::Context;

/// The budget for awaited answers. Without one, late data causes requests that make it later still.
const MAX_EXPECTED_BYTES: usize = 2 << 20;
/// One attempt asks several peers only while their answers fit in this.
const MAX_ATTEMPT_BYTES: usize = 512 << 10;
/// The least charge for an answer, which also bounds the number of open requests.
const MIN_ANSWER_BYTES: usize = 4 << 10;
/// How many random peers compete for each request.
const SAMPLE_SIZE: usize = 3;

/// Returns those of `holders`, or of all peers, that were heard recently and are not penalized for
/// a false block. If there is none, it returns all of them.
pub(crate) fn list_reachable_peers(
    context: &Context,
    holders: Option<ValidatorSet>,
) -> Vec<ValidatorIndex> {
    let mut candidates: Vec<ValidatorIndex> = context
        .network
        .iter_validators()
        .filter(|peer| *peer != context.index && holders.is_none_or(|set| set.contains(*peer)))
        .collect();
    // A false answer can be the quickest, so the response time does not keep its sender out.
    let is_preferred = |peer: &ValidatorIndex| {
        context.peers.get_silence(*peer, context.now).is_some()
            && !context.is_inactive(*peer)
            && !(context.peers).is_penalized(*peer, Offense::InvalidBlock, context.now)
    };
    if candidates.iter().any(is_preferred) {
        candidates.retain(is_preferred);
    }
    candidates
}

/// Picks `count` of `holders`, or of all peers. Each is the most responsive of a random sample,
/// which avoids silent peers without sending every request to the same one.
pub(crate) fn choose_peers(
    context: &mut Context,
    holders: Option<ValidatorSet>,
    count: usize,
) -> Vec<ValidatorIndex> {
    let mut candidates = list_reachable_peers(context, holders);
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
    created_at: Duration,
    asked_at: Duration,
    retry_at: Duration,
    expected_bytes: usize,
    attempt_count: u32,
    /// Whether receipts are waiting for it.
    is_urgent: bool,
    /// Whether the last poll skipped it. The next poll sets its tick, or the driver would spin.
    is_postponed: bool,
    /// A peer that has just supplied related data. The first attempt asks it alone.
    supplier: Option<ValidatorIndex>,
}

/// Outstanding requests by key. The caller bounds their number.
pub(crate) struct Fetcher<K> {
    requests: BTreeMap<K, Request>,
    /// A moving average, which stretches the timeout when the network is congested.
    response_time: Duration,
}

impl<K: Copy + Ord> Fetcher<K> {
    pub fn new() -> Self {
        Self {
            requests: BTreeMap::new(),
            response_time: Duration::ZERO,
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
            created_at: context.now,
            asked_at: context.now,
            retry_at,
            expected_bytes: 0,
            attempt_count: 0,
            is_urgent: false,
            is_postponed: false,
            supplier: None,
        });
        request.holders = holders.or(request.holders);
        if request.attempt_count == 0 {
            request.retry_at = request.retry_at.min(retry_at);
        }
        if !request.is_postponed {
            context.deadline = context.deadline.min(request.retry_at);
        }
    }

    /// Requests `key` at once, because a finalized block needs it.
    pub fn request_urgently(
        &mut self,
        context: &mut Context,
        key: K,
        holders: Option<ValidatorSet>,
        supplier: Option<ValidatorIndex>,
    ) {
        self.request(context, key, holders, Duration::ZERO);
        if let Some(request) = self.requests.get_mut(&key) {
            request.is_urgent = true;
            request.supplier = supplier.or(request.supplier);
        }
    }

    pub fn contains(&self, key: &K) -> bool {
        self.requests.contains_key(key)
    }

    pub fn iter_keys(&self) -> impl ExactSizeIterator<Item = &K> {
        self.requests.keys()
    }

    /// Ends the request for `key`, which `source` has supplied, and returns whether it was urgent.
    pub fn complete(&mut self, context: &mut Context, key: &K, source: ValidatorIndex) -> bool {
        let Some(request) = self.requests.remove(key) else {
            return false;
        };
        if request.asked.contains(&source) {
            let elapsed = context.now - request.asked_at;
            context.peers.record_response_time(source, elapsed);
            self.response_time = (self.response_time * 7 + elapsed) / 8;
        }
        request.is_urgent
    }

    pub fn retain(&mut self, mut is_needed: impl FnMut(&K) -> bool) {
        self.requests.retain(|key, _| is_needed(key));
    }

    /// Sends the attempts that are due, for small answers.
    pub fn poll(&mut self, context: &mut Context, to_message: impl Fn(K) -> Message) {
        self.poll_sized(context, |_, _| Some(0), |key, _| to_message(key));
    }

    /// Sends the attempts that are due and fit the budget. `estimate_bytes` takes a key and the
    /// request's age, and gives the answer's size, or `None` to postpone the request.
    /// `to_message` is also told whether the request has a supplier.
    pub fn poll_sized(
        &mut self,
        context: &mut Context,
        estimate_bytes: impl Fn(&K, Duration) -> Option<usize>,
        to_message: impl Fn(K, bool) -> Message,
    ) {
        // Peers can cause requests that nobody answers, so urgent ones have a budget of their own.
        let mut budgets = [0; 2];
        for request in self.requests.values() {
            budgets[usize::from(request.is_urgent)] += request.expected_bytes;
        }
        let timeout =
            (self.response_time * 3).clamp(context.get_delay(150), context.get_delay(1000));
        for (key, request) in &mut self.requests {
            if !context.is_due(request.retry_at) {
                continue;
            }
            let expected_bytes = &mut budgets[usize::from(request.is_urgent)];
            *expected_bytes -= std::mem::take(&mut request.expected_bytes);
            let estimate = estimate_bytes(key, context.now - request.created_at);
            let estimate = estimate.filter(|_| *expected_bytes < MAX_EXPECTED_BYTES);
            request.is_postponed = estimate.is_none();
            request.retry_at = match estimate {
                None => context.now + context.get_delay(25),
                Some(byte_count) => {
                    let message = to_message(*key, request.supplier.is_some());
                    request.send(context, byte_count.max(MIN_ANSWER_BYTES), &message);
                    context.now + timeout * (1 + request.attempt_count.min(5)) / 2
                }
            };
            *expected_bytes += request.expected_bytes;
            context.is_due(request.retry_at);
        }
    }
}

impl Request {
    /// Each attempt asks more peers than the last, as far as the size of the answer allows.
    fn send(&mut self, context: &mut Context, byte_count: usize, message: &Message) {
        for peer in &self.asked {
            context
                .peers
                .record_response_time(*peer, context.get_delay(2000));
        }
        let fan_out = (2 << self.attempt_count.min(2))
            .min(MAX_ATTEMPT_BYTES / byte_count)
            .max(1);
        // Whoever fetched the data also serves it, so later attempts go beyond known holders.
        let holders = self.holders.filter(|_| self.attempt_count % 3 != 2);
        self.asked = match self.supplier.filter(|_| self.attempt_count == 0) {
            Some(supplier) => vec![supplier],
            None => choose_peers(
                context,
                holders,
                fan_out.max(self.get_scarce_fan_out(context)),
            ),
        };
        for peer in &self.asked {
            context.send(*peer, message.clone());
        }
        self.attempt_count = self.attempt_count.saturating_add(1);
        self.asked_at = context.now;
        self.expected_bytes = byte_count * self.asked.len().min(fan_out);
    }

    /// An honest leader orders what a quorum holds. Of fewer holders nearly all may be lying, so
    /// an urgent retry asks enough of them to expect two honest ones, or else f + 1.
    fn get_scarce_fan_out(&self, context: &Context) -> usize {
        let holder_count = self.holders.map_or(0, |holders| holders.len());
        if !self.is_urgent
            || self.attempt_count % 3 == 2
            || self.attempt_count == 0
            || holder_count >= context.network.quorum
        {
            return 0;
        }
        let threshold = context.network.get_honest_threshold();
        let honest_count = holder_count.saturating_sub(threshold) + 1;
        (2 * holder_count).div_ceil(honest_count).min(threshold)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use morrow_crypto::{KeyError, Model, ShareSigner};
    use morrow_types::{Genesis, Parameters, View};

    use super::*;
    use crate::{Config, Now, Output};

    pub fn create_context() -> Result<Context, KeyError> {
        let (genesis, keys) = Genesis::deal::<Model>(4, 3, Parameters::default(), [0; 32]);
        let signer =
            ShareSigner::<Model>::new(&genesis.threshold, 0, &keys.shares[0], &keys.identities[0])?;
        let config = Config {
            network: genesis.to_network(),
            index: ValidatorIndex(0),
            seed: [0; 32],
            recover: false,
            retention_ms: None,
        };
        Ok(Context::new(&config, Arc::new(signer), Now::default()))
    }

    #[test]
    fn unanswered_requests_do_not_starve_an_urgent_one() -> Result<(), KeyError> {
        let mut context = create_context()?;
        let mut fetcher = Fetcher::new();
        for view in (1..6).map(View) {
            fetcher.request(&mut context, view, None, Duration::ZERO);
        }
        fetcher.request_urgently(&mut context, View(6), None, None);
        fetcher.poll_sized(
            &mut context,
            |_, _| Some(512 << 10),
            |view, _| Message::Ready(view),
        );
        let is_sent = |view| {
            context.outputs.iter().any(|output| matches!(output, Output::Send { message, .. } if *message == Message::Ready(view)))
        };
        assert_eq!([4, 5, 6].map(View).map(is_sent), [true, false, true]);
        Ok(())
    }

    #[test]
    fn repeating_a_postponed_request_leaves_the_deadline_in_the_future() -> Result<(), KeyError> {
        let mut context = create_context()?;
        let mut fetcher = Fetcher::new();
        for _ in 0..2 {
            context.deadline = Duration::MAX;
            fetcher.request(&mut context, View(1), None, Duration::ZERO);
            fetcher.poll_sized(&mut context, |_, _| None, |view, _| Message::Ready(view));
        }
        assert!(context.deadline > context.now);
        Ok(())
    }
}
