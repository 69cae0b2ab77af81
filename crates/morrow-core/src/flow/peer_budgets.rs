//! The budget of each peer, which pays for every message that it sends and every answer that it gets.
//!
//! Bulk answers also share one rate, so that f requesters cannot fill the upload that lanes need.
//! A *probe* follows them on the bulk channel, and a peer gets no more until it has acknowledged that.
//! Repeated requests would otherwise collapse a slow link. See `journal/congestion.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Envelope, MAX_CHUNK_BYTES, MAX_MEMBER_IDS, MemberId, Message, Network};

use super::cost::{MessageCost, get_answer_bytes, get_control_answer_cost};

use crate::io::{FairQueue, MemberOutput, Output, TokenBucket};
use crate::pacemaker::delays::get_max_request_wait;
use crate::pacemaker::flow::{ANSWER_BURST, MAX_ANSWER_BACKLOG};

/// The cost per second that one peer may cause, unless half of the data budget is more.
const MIN_PEER_RATE: usize = 32 << 20;
/// Requests may use this much of a peer's bucket, so answers never cause the loss of its votes.
const REQUEST_BURST: Duration = Duration::from_secs(1);
/// The size of a peer's bucket. It holds the requests' part, the largest snapshot and a backlog.
const MESSAGE_BURST: Duration = Duration::from_secs(3);
/// The most answers that wait for one peer. An honest peer has half as many requests open.
pub(crate) const MAX_QUEUED_ANSWERS: usize = 64;
/// The disk time for reading an empty block, in bytes.
const MIN_CHUNK_COST: usize = 8 << 10;
/// A request for a chunk is held for this multiple of `max_backlog`. Its sender has a full link, so it
/// takes seconds to acknowledge the probe, and longer still to ask another peer.
const HELD_REQUEST_FACTOR: u32 = 8;

#[derive(Clone, Copy, Default)]
struct AnswerState {
    /// The send time of the probe that follows an answer, until it is acknowledged.
    probed_at: Option<Duration>,
    /// The answers that are queued or deferred.
    answer_count: usize,
}

/// Indexed by member id, so that it covers joiners and departed members, and outlives epochs.
pub(crate) struct PeerBudgets {
    /// Every message reads its sender's bucket, so the buckets are packed apart from `peers`.
    buckets: Vec<TokenBucket>,
    peers: Vec<AnswerState>,
    /// Each with the time at which it entered this queue.
    answers: FairQueue<(Duration, MemberOutput)>,
    /// Answers that wait for their recipient's budget, by the time at which it allows one.
    deferred_answers: BTreeMap<Duration, Vec<(MemberId, usize, MemberOutput)>>,
    /// Each peer's latest request for a chunk that met an unacknowledged probe, with its deadline. A
    /// peer asks for the next chunk just before it acknowledges the probe behind the previous one.
    held_requests: BTreeMap<MemberId, (Duration, MemberOutput)>,
    answer_bucket: TokenBucket,
    /// In bytes per second.
    answer_rate: usize,
    /// The cost per second that one peer may cause.
    peer_rate: usize,
    answer_burst: Duration,
    max_backlog: Duration,
    max_request_wait: Duration,
    epoch: u16,
}

/// Returns the recipient and the size of `output` if it is a bulk answer. A chunk counts as full
/// until the driver has reported its size.
pub(crate) fn measure_answer(output: &MemberOutput) -> Option<(MemberId, usize)> {
    match output {
        Output::ServeBlock { to, .. } => Some((*to, MAX_CHUNK_BYTES)),
        Output::Send { to, message } => Some((*to, get_answer_bytes(&message.message)?)),
        _ => None,
    }
}

impl PeerBudgets {
    pub fn new(network: &Network, data_budget: u64) -> Self {
        let mut budgets = Self {
            buckets: vec![TokenBucket::default(); MAX_MEMBER_IDS],
            peers: vec![AnswerState::default(); MAX_MEMBER_IDS],
            answers: FairQueue::new(MAX_MEMBER_IDS),
            deferred_answers: BTreeMap::new(),
            held_requests: BTreeMap::new(),
            answer_bucket: TokenBucket::default(),
            answer_rate: 0,
            peer_rate: 0,
            answer_burst: Duration::ZERO,
            max_backlog: Duration::ZERO,
            max_request_wait: Duration::ZERO,
            epoch: 0,
        };
        budgets.enter_epoch(network, data_budget);
        budgets
    }

    /// The data budget assumes links of twice its rate, so answers may take as much as lanes do.
    pub fn enter_epoch(&mut self, network: &Network, data_budget: u64) {
        self.answer_rate = data_budget as usize;
        self.peer_rate = (self.answer_rate / 2).max(MIN_PEER_RATE);
        self.answer_burst = network.get_delay(ANSWER_BURST.0);
        self.max_backlog = network.get_delay(MAX_ANSWER_BACKLOG.0);
        self.max_request_wait = get_max_request_wait(network);
        self.epoch = network.get_epoch() as u16;
    }

    /// Notes a probe's acknowledgement. A false one only gets its sender data that it has requested.
    #[inline]
    pub fn observe_message(&mut self, now: Duration, from: MemberId, message: &Message) {
        if let Message::ProbeAcknowledgement(sent_at_ns) = message
            && (self.peers[from.as_usize()].probed_at)
                .take_if(|time| *time <= Duration::from_nanos(*sent_at_ns))
                .is_some()
            && let Some((deadline, request)) = self.held_requests.remove(&from)
            && now <= deadline
        {
            self.queue_answer(now, request);
        }
    }

    #[inline]
    fn try_charge(&mut self, now: Duration, peer: MemberId, cost: usize, burst: Duration) -> bool {
        let bucket = &mut self.buckets[peer.as_usize()];
        let is_allowed = bucket.get_ready_time(burst) <= now;
        if is_allowed {
            bucket.charge(now, cost, self.peer_rate);
        }
        is_allowed
    }

    /// Charges a message to `from`, and returns whether its budget allows handling it.
    #[inline]
    pub fn charge_message(&mut self, now: Duration, from: MemberId, cost: MessageCost) -> bool {
        match cost {
            MessageCost::Request(cost) => {
                self.peers[from.as_usize()].answer_count < MAX_QUEUED_ANSWERS
                    && self.try_charge(now, from, cost, REQUEST_BURST)
            }
            MessageCost::Other(cost) => self.try_charge(now, from, cost, MESSAGE_BURST),
        }
    }

    pub fn charge_control_answer(&mut self, now: Duration, to: MemberId, answer: &Message) {
        self.buckets[to.as_usize()].charge(now, get_control_answer_cost(answer), self.peer_rate);
    }

    fn create_probe(&self, now: Duration, to: MemberId) -> MemberOutput {
        let message = Envelope {
            epoch: self.epoch,
            message: Message::Probe(now.as_nanos() as u64),
        };
        Output::Send { to, message }
    }

    /// Queues a bulk `answer`, unless earlier ones to its recipient still wait here or in the network.
    /// In the second case it returns another probe, because the first may have been lost.
    pub fn queue_answer(&mut self, now: Duration, answer: MemberOutput) -> Option<MemberOutput> {
        let (to, byte_count) = measure_answer(&answer)?;
        if (self.peers[to.as_usize()].probed_at).is_some_and(|time| now > time + self.max_backlog) {
            if matches!(answer, Output::ServeBlock { .. }) {
                self.held_requests
                    .insert(to, (now + self.max_backlog * HELD_REQUEST_FACTOR, answer));
            }
            return Some(self.create_probe(now, to));
        }
        let answer_count = &mut self.peers[to.as_usize()].answer_count;
        if *answer_count < MAX_QUEUED_ANSWERS {
            *answer_count += 1;
            self.answers
                .push(to.as_usize(), byte_count as u64, (now, answer));
        }
        None
    }

    /// Returns when the next queued answer may leave.
    #[inline]
    pub fn get_deadline(&self) -> Duration {
        if self.answers.is_empty() {
            self.deferred_answers
                .keys()
                .next()
                .copied()
                .unwrap_or(Duration::MAX)
        } else {
            self.answer_bucket.get_ready_time(self.answer_burst)
        }
    }

    /// Returns the next answer that the rates allow, and the probe that must follow it.
    pub fn pop_answer(&mut self, now: Duration) -> Option<(MemberOutput, Option<MemberOutput>)> {
        while let Some(entry) = self
            .deferred_answers
            .first_entry()
            .filter(|entry| *entry.key() <= now)
        {
            for (to, byte_count, answer) in entry.remove() {
                self.answers
                    .push(to.as_usize(), byte_count as u64, (now, answer));
            }
        }
        while self.get_deadline() <= now {
            let (_, (queued_at, answer)) = self.answers.pop()?;
            let (to, byte_count) = measure_answer(&answer)?;
            // The requester of a late block has asked others by now, and its newer requests would
            // become late too. Its last one is always answered, so that no peer starves.
            let answer_count = &mut self.peers[to.as_usize()].answer_count;
            if matches!(answer, Output::ServeBlock { .. })
                && now > queued_at + self.max_request_wait
                && *answer_count > 1
            {
                *answer_count -= 1;
                continue;
            }
            // The other half stays free, so that no answer causes the loss of the next request.
            if self.try_charge(now, to, byte_count, REQUEST_BURST / 2) {
                self.peers[to.as_usize()].answer_count -= 1;
                self.answer_bucket.charge(now, byte_count, self.answer_rate);
                let is_sent_now = matches!(answer, Output::Send { .. });
                return Some((
                    answer,
                    is_sent_now.then(|| self.start_probe(now, to)).flatten(),
                ));
            }
            let ready_at = self.buckets[to.as_usize()].get_ready_time(REQUEST_BURST / 2);
            (self.deferred_answers.entry(ready_at).or_default()).push((to, byte_count, answer));
        }
        None
    }

    fn start_probe(&mut self, now: Duration, to: MemberId) -> Option<MemberOutput> {
        let probed_at = &mut self.peers[to.as_usize()].probed_at;
        let is_new = probed_at.is_none();
        probed_at.get_or_insert(now);
        is_new.then(|| self.create_probe(now, to))
    }

    /// Refunds the part of a full chunk that the driver did not send. Returns the chunk's probe.
    pub fn record_served_chunk(
        &mut self,
        now: Duration,
        to: MemberId,
        byte_count: usize,
    ) -> Option<MemberOutput> {
        let refund = MAX_CHUNK_BYTES.saturating_sub(byte_count.max(MIN_CHUNK_COST));
        self.buckets[to.as_usize()].refund(refund, self.peer_rate);
        self.answer_bucket.refund(refund, self.answer_rate);
        self.start_probe(now, to)
    }
}
