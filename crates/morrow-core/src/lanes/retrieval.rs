//! Fetches available batches that their owner did not deliver.
//!
//! Nothing else is fetched, so junk causes no request. An available batch has n - 2f honest holders,
//! but f others may report it and never answer, so holders are ranked by their earlier answers.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{BatchId, Message, ValidatorIndex, ValidatorSet};

use super::congestion::MAX_QUEUED_ANSWERS;
use super::table::LaneTable;
use crate::io::{Io, Timer};
use crate::policy::delays::{FETCH_DELAY, FETCH_TIMEOUT, MAX_FETCH_TIMEOUT};

struct Request {
    /// Validators that have reported the batch.
    holders: ValidatorSet,
    /// Every peer that was asked. A late answer still counts.
    asked: ValidatorSet,
    /// The peers of the latest attempt, and its time.
    awaited: Vec<ValidatorIndex>,
    asked_at: Duration,
    due_at: Duration,
    attempt_count: u32,
    /// Whether the next block to sequence needs the batch.
    is_finalized: bool,
}

#[derive(Clone, Copy)]
struct Holder {
    /// A moving average, which each timeout raises.
    response_time: Duration,
    open_request_count: usize,
}

pub(super) struct Retrieval {
    requests: BTreeMap<BatchId, Request>,
    holders: Vec<Holder>,
    /// No request is due before this.
    due_at: Duration,
}

impl Retrieval {
    pub fn new(io: &Io) -> Self {
        // An untried peer ranks below every one that has answered, and above every one that has not.
        let holder = Holder {
            response_time: io.get_delay(FETCH_TIMEOUT),
            open_request_count: 0,
        };
        Self {
            requests: BTreeMap::new(),
            holders: vec![holder; io.network.validator_count],
            due_at: Duration::MAX,
        }
    }

    /// Schedules the first attempt for `id` at `time`, or moves it there if that is earlier.
    pub fn request_batch(&mut self, id: BatchId, holders: ValidatorSet, time: Duration) {
        let request = self.requests.entry(id).or_insert(Request {
            holders,
            asked: ValidatorSet::default(),
            awaited: Vec::new(),
            asked_at: time,
            due_at: time,
            attempt_count: 0,
            is_finalized: false,
        });
        if holders.len() > request.holders.len() {
            request.holders = holders;
        }
        if request.attempt_count == 0 {
            request.due_at = request.due_at.min(time);
        }
        self.due_at = self.due_at.min(request.due_at);
    }

    /// Requests `id` at once, however full the memory is.
    pub fn request_finalized_batch(&mut self, io: &Io, id: BatchId, holders: ValidatorSet) {
        self.request_batch(id, holders, io.now);
        self.requests
            .entry(id)
            .and_modify(|request| request.is_finalized = true);
    }

    /// Returns whether an answer of `peer` is taken. Many can arrive after the memory has filled.
    pub fn accepts_answer(&self, table: &LaneTable, id: &BatchId, peer: ValidatorIndex) -> bool {
        self.requests.get(id).is_some_and(|request| {
            request.asked.contains(peer) && (request.is_finalized || !table.is_full())
        })
    }

    /// Ends the request for `id`, which `source` has supplied.
    pub fn complete_request(&mut self, io: &Io, id: &BatchId, source: Option<ValidatorIndex>) {
        let Some(request) = self.requests.remove(id) else {
            return;
        };
        for peer in request.awaited {
            let holder = &mut self.holders[peer.as_usize()];
            holder.open_request_count -= 1;
            if Some(peer) == source {
                holder.response_time = (holder.response_time * 3 + (io.now - request.asked_at)) / 4;
            }
        }
    }

    pub fn retain_requests(&mut self, io: &Io, is_needed: impl Fn(&BatchId) -> bool) {
        let obsolete: Vec<BatchId> = self
            .requests
            .keys()
            .copied()
            .filter(|id| !is_needed(id))
            .collect();
        for id in obsolete {
            self.complete_request(io, &id, None);
        }
    }

    /// Sends the attempts that are due. One for which `is_arriving` is true is postponed.
    pub fn poll(&mut self, io: &mut Io, table: &LaneTable, is_arriving: impl Fn(&BatchId) -> bool) {
        if self.requests.is_empty() || !io.poll_timer(Timer::Fetch, self.due_at) {
            return;
        }
        self.due_at = Duration::MAX;
        let is_full = table.is_full();
        for (id, request) in &mut self.requests {
            if request.due_at <= io.now {
                request.due_at = io.now + io.get_delay(FETCH_DELAY) / 2;
                if !is_arriving(id) && (request.is_finalized || !is_full) {
                    request.send_attempt(io, *id, &mut self.holders);
                }
            }
            self.due_at = self.due_at.min(request.due_at);
        }
        io.set_timer(Timer::Fetch, self.due_at);
    }
}

impl Request {
    /// The first attempt asks one holder, and each later one asks two and waits longer.
    fn send_attempt(&mut self, io: &mut Io, id: BatchId, holders: &mut [Holder]) {
        let (timeout, max_timeout) = (io.get_delay(FETCH_TIMEOUT), io.get_delay(MAX_FETCH_TIMEOUT));
        for peer in self.awaited.drain(..) {
            let holder = &mut holders[peer.as_usize()];
            holder.open_request_count -= 1;
            holder.response_time = (holder.response_time + max_timeout).min(max_timeout * 4);
        }
        // Whoever fetched the batch also serves it, so some attempts go beyond the known holders.
        let asks_anyone =
            self.holders.len() < io.network.get_honest_threshold() || self.attempt_count % 3 == 2;
        let first_peer = io.draw_index(holders.len());
        for _ in 0..=self.attempt_count.min(1) {
            let peers = (0..holders.len())
                .map(|offset| ValidatorIndex(((first_peer + offset) % holders.len()) as u16));
            let candidates = peers.filter(|peer| {
                *peer != io.index
                    && (asks_anyone || self.holders.contains(*peer))
                    && !self.awaited.contains(peer)
                    && !io.is_inactive(*peer)
                    && holders[peer.as_usize()].open_request_count < MAX_QUEUED_ANSWERS / 2
            });
            let get_rank = |peer: &ValidatorIndex| {
                let holder = holders[peer.as_usize()];
                (
                    self.asked.contains(*peer),
                    holder.response_time * (8 + holder.open_request_count as u32),
                )
            };
            let Some(peer) = candidates.min_by_key(get_rank) else {
                break;
            };
            holders[peer.as_usize()].open_request_count += 1;
            self.asked.insert(peer);
            self.awaited.push(peer);
            io.send(peer, Message::GetBatch(id));
        }
        if !self.awaited.is_empty() {
            self.asked_at = io.now;
            self.attempt_count = self.attempt_count.saturating_add(1);
            self.due_at = io.now + timeout.saturating_mul(self.attempt_count).min(max_timeout);
        }
    }
}
