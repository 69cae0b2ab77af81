//! The one congestion controller. Own batches, echoed shards and answers all leave through it.
//!
//! It keeps the upload below what the links carry, so data waits in a fair queue here and not in the
//! network's buffers, where honest lanes and votes would wait behind it. A timeout cannot tell lost
//! data from queued data, so a *probe* follows the data on the bulk channel, and each peer
//! acknowledges it on the control channel. See `journal/congestion.md`.

use std::time::Duration;

use morrow_types::{BatchId, Message, ValidatorIndex};

use super::data_rate::DataRate;
use super::rate::ByteRate;
use super::upload_queue::UploadQueue;
use crate::io::{Io, Timer, TokenBucket};
use crate::policy::delays::{MAX_QUEUE_DELAY, OUTAGE_ROUND_TRIP, PROBE_PERIOD, TRANSMISSION_BURST};

/// The rates of upload, in bytes per second. The default is 80% of 1 Gbit/s.
const MIN_RATE: usize = 384 << 10;
const DEFAULT_RATE: usize = 100_000_000;
const MAX_RATE: usize = 256 << 20;
/// A probe follows this many bytes per peer, so a validator that sends little pays for none.
const PROBE_BYTES: usize = 64 << 10;
/// The most answers that wait for one peer. An honest peer has half as many requests open.
pub(super) const MAX_QUEUED_ANSWERS: usize = 32;

/// Whose share of the upload a transmission uses.
#[derive(Clone, Copy)]
pub(super) enum Flow {
    /// The lane's share grows with its window, so lanes whose data gets ordered outweigh junk.
    Lane {
        lane: ValidatorIndex,
        window_bytes: usize,
    },
    /// The peer that requested the data.
    Requester(ValidatorIndex),
}

/// Messages that leave together. A recipient of `None` is every peer.
pub(super) struct Transmission {
    /// The batch that the messages carry.
    pub batch: Option<BatchId>,
    pub messages: Vec<(Option<ValidatorIndex>, Message)>,
    /// The bytes of all copies.
    pub byte_count: usize,
}

/// The bulk channel to one peer.
#[derive(Clone, Copy, Default)]
struct Link {
    /// The send time of the latest acknowledged probe.
    acknowledged: Option<Duration>,
    /// The send time of the probe that follows an answer, until it is acknowledged.
    awaited: Option<Duration>,
}

/// A probe that awaits the acknowledgements of a majority.
#[derive(Clone, Copy)]
struct Probe {
    sent_at: Duration,
    /// The upload at that time, in bytes per second.
    rate: usize,
}

pub(super) struct CongestionController {
    queue: UploadQueue<Transmission>,
    /// In bytes per second.
    rate_limit: usize,
    budget: TokenBucket,
    pub data_rate: DataRate,
    sent: ByteRate,
    unprobed_bytes: usize,
    links: Vec<Link>,
    probe: Option<Probe>,
    next_probe_at: Duration,
    /// The round trip without queues: a minimum that rises slowly, in case the network is slow.
    base_round_trip: Duration,
    /// The number of consecutive probes that met no queue.
    clear_probe_count: u32,
}

impl CongestionController {
    pub fn new(io: &Io) -> Self {
        Self {
            queue: UploadQueue::new(io.network.validator_count),
            rate_limit: DEFAULT_RATE,
            budget: TokenBucket::default(),
            data_rate: DataRate::new(),
            sent: ByteRate::default(),
            unprobed_bytes: 0,
            links: vec![Link::default(); io.network.validator_count],
            probe: None,
            next_probe_at: Duration::ZERO,
            base_round_trip: io.get_delay(MAX_QUEUE_DELAY) / 2,
            clear_probe_count: 0,
        }
    }

    pub fn get_rate_limit(&self) -> usize {
        self.rate_limit
    }

    /// Returns whether bandwidth can be spent to save latency.
    pub fn is_idle(&self, io: &Io) -> bool {
        self.sent.get_bytes_per_second(io.now) < self.rate_limit / 8
    }

    pub fn is_congested(&self, io: &Io) -> bool {
        self.rate_limit < DEFAULT_RATE / 2 || self.is_probe_overdue(io)
    }

    pub fn has_queued_batches(&self, lane: ValidatorIndex) -> bool {
        self.queue.lanes.count_items(lane.as_usize()) > 0
    }

    pub fn enqueue(&mut self, flow: Flow, transmission: Transmission) {
        let byte_count = transmission.byte_count as u64;
        match flow {
            Flow::Lane { lane, window_bytes } => {
                let cost = (byte_count << 20) / window_bytes as u64;
                self.queue.lanes.push(lane.as_usize(), cost, transmission);
            }
            Flow::Requester(peer) => {
                self.queue
                    .answers
                    .push(peer.as_usize(), byte_count, transmission)
            }
        }
    }

    /// Drops the queued transmissions of the batches that `is_needed` rejects.
    pub fn retain_batches(&mut self, is_needed: impl Fn(&BatchId) -> bool) {
        (self.queue.lanes)
            .retain(|transmission| transmission.batch.as_ref().is_none_or(&is_needed));
    }

    /// Sends what the rate allows, and the next probe when it is due.
    pub fn poll(&mut self, io: &mut Io) {
        let burst = io.get_delay(TRANSMISSION_BURST);
        while !self.queue.is_empty()
            && !self.is_probe_overdue(io)
            && io.poll_timer(Timer::Transmission, self.budget.get_ready_time(burst))
            && let Some((requester, transmission)) = self.queue.pop(|item| item.byte_count)
        {
            self.budget
                .charge(io.now, transmission.byte_count, self.rate_limit);
            self.sent.count_bytes(io.now, transmission.byte_count);
            self.unprobed_bytes += transmission.byte_count;
            for (recipient, message) in transmission.messages {
                match recipient {
                    Some(peer) => io.send(peer, message),
                    None => io.broadcast(message),
                }
            }
            if let Some(requester) = requester {
                self.probe_after_answer(io, ValidatorIndex(requester as u16));
            }
        }
        if self.unprobed_bytes >= PROBE_BYTES * self.links.len()
            || self.rate_limit < DEFAULT_RATE
            || self.probe.is_some()
        {
            self.request_probe(io);
        }
    }

    /// Probes every link, unless the previous probe is recent.
    pub fn request_probe(&mut self, io: &mut Io) {
        if !io.poll_timer(Timer::Probe, self.next_probe_at) {
            return;
        }
        // An unacknowledged probe may be lost, and the acknowledgement of a later one stands for it.
        self.probe.get_or_insert(Probe {
            sent_at: io.now,
            rate: self.sent.get_bytes_per_second(io.now),
        });
        self.unprobed_bytes = 0;
        self.next_probe_at = io.now + io.get_delay(PROBE_PERIOD);
        io.set_timer(Timer::Probe, self.next_probe_at);
        io.broadcast(Message::Probe(io.now.as_nanos() as u64));
    }

    fn is_probe_overdue(&self, io: &Io) -> bool {
        let timeout = self.base_round_trip + io.get_delay(MAX_QUEUE_DELAY) * 2;
        self.probe
            .is_some_and(|probe| io.now > probe.sent_at + timeout)
    }

    /// Returns whether the acknowledgement completed a probe. A false one only makes this validator
    /// send its sender data that it could have requested.
    pub fn receive_acknowledgement(
        &mut self,
        io: &Io,
        from: ValidatorIndex,
        sent_at_ns: u64,
    ) -> bool {
        let link = &mut self.links[from.as_usize()];
        let sent_at = Duration::from_nanos(sent_at_ns).min(io.now);
        link.acknowledged = link.acknowledged.max(Some(sent_at));
        link.awaited.take_if(|awaited| *awaited <= sent_at);
        let Some(probe) = self.probe.filter(|probe| self.is_drained(probe.sent_at)) else {
            return false;
        };
        self.probe = None;
        self.adjust_rate(io, probe);
        true
    }

    /// Returns whether a majority has received or lost all that was sent before a probe at `time`.
    /// A majority includes honest validators, but not the slowest ones even if f stay silent.
    pub fn is_drained(&self, time: Duration) -> bool {
        let links = self
            .links
            .iter()
            .filter(|link| link.acknowledged >= Some(time));
        links.count() >= self.links.len() / 2
    }

    fn adjust_rate(&mut self, io: &Io, probe: Probe) {
        let (round_trip, max_delay) = (io.now - probe.sent_at, io.get_delay(MAX_QUEUE_DELAY));
        self.base_round_trip = round_trip.min(self.base_round_trip + max_delay / 16);
        let queue_delay = round_trip - self.base_round_trip;
        let clear_probe_count = std::mem::take(&mut self.clear_probe_count);
        if queue_delay <= max_delay / 4 {
            // The step doubles from an eighth, so a wrong reduction is soon undone.
            self.clear_probe_count = (clear_probe_count + 1).min(3);
            let max_rate = (2 * probe.rate).clamp(DEFAULT_RATE, MAX_RATE);
            self.rate_limit =
                max_rate.min(self.rate_limit + (self.rate_limit >> (3 - clear_probe_count)));
        } else if queue_delay > max_delay && round_trip < OUTAGE_ROUND_TRIP.max(max_delay * 4) {
            // One second's bytes were ahead of the probe, and may have taken longer than that.
            let rate = probe.rate * 1000 / (round_trip.as_millis() as usize).max(1000);
            self.rate_limit = (rate.min(self.rate_limit) / 4 * 3).max(MIN_RATE);
        }
    }

    /// Returns whether `peer` may get another answer: its earlier ones are not stuck in a queue.
    pub fn check_requester(&mut self, io: &mut Io, peer: ValidatorIndex) -> bool {
        let timeout = self.base_round_trip + io.get_delay(MAX_QUEUE_DELAY);
        let awaited = self.links[peer.as_usize()].awaited;
        if awaited.is_some_and(|sent_at| io.now > sent_at + timeout) {
            // The awaited probe may have been lost with its connection.
            io.send(peer, Message::Probe(io.now.as_nanos() as u64));
            return false;
        }
        self.queue.answers.count_items(peer.as_usize()) < MAX_QUEUED_ANSWERS
    }

    pub fn probe_after_answer(&mut self, io: &mut Io, peer: ValidatorIndex) {
        let awaited = &mut self.links[peer.as_usize()].awaited;
        if awaited.is_none() {
            *awaited = Some(io.now);
            io.send(peer, Message::Probe(io.now.as_nanos() as u64));
        }
    }
}
