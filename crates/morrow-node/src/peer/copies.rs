//! Copies of control messages, which hide the loss of a packet.
//!
//! A vote is usually the last packet on its connection for a while, so TCP repairs its loss only
//! after a timeout of over 200 ms. While a control connection loses packets, each of its messages is
//! therefore also sent on the peer's bulk connection. The receiver takes whichever arrives first,
//! and still delivers each message once and in order. Measurements are in `journal/packet-loss.md`.
//!
//! Under heavy load the validators' own traffic causes the losses, and copies would add to it. So
//! there are none while the peer's bulk connection is *loaded*.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use morrow_types::{Channel, MAX_MEMBER_IDS, encode};

use super::Wakeup;
use crate::lock::Mutex;

/// How long messages are copied after any loss. At 1% loss, a link in the short interval loses a packet every 5 s.
const TRIAL_DURATION: Duration = Duration::from_secs(8);
/// How long they are copied if a copy has arrived first within this time. An idle link loses a packet every 20 s.
const COPY_DURATION: Duration = Duration::from_secs(60);
/// More reports than a validator sends in the time that TCP needs to repair a loss.
const MAX_HELD_COPIES: usize = 16;

/// Identifies one message of one control connection.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct MessageId {
    link_id: u64,
    /// From 1, without heartbeats.
    number: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct MessageCopy {
    pub id: MessageId,
    pub payload: Bytes,
}

/// Numbers the messages of one link in both directions.
#[derive(Default)]
pub struct MessageSequence {
    /// Equal at both ends. It keeps a late copy from replacing a message of the next connection.
    link_id: u64,
    sent_count: u64,
    original_count: u64,
    delivered_count: u64,
}

impl MessageSequence {
    pub fn new(link_id: u64) -> Self {
        Self {
            link_id,
            ..Self::default()
        }
    }

    pub fn assign_id(&mut self) -> MessageId {
        self.sent_count += 1;
        MessageId {
            link_id: self.link_id,
            number: self.sent_count,
        }
    }

    /// Counts a message from the link itself, and returns whether to deliver it.
    pub fn accept_original(&mut self) -> bool {
        self.original_count += 1;
        self.accept_number(self.original_count)
    }

    /// Returns whether to deliver the copy of message `id`.
    pub fn accept_copy(&mut self, id: MessageId) -> bool {
        id.link_id == self.link_id && self.accept_number(id.number)
    }

    fn accept_number(&mut self, number: u64) -> bool {
        let is_next = number == self.delivered_count + 1;
        self.delivered_count += u64::from(is_next);
        is_next
    }
}

/// Decides for one link alone, so that a hostile peer cannot add packets to another peer's.
#[derive(Default)]
pub struct LossDetector {
    lost_segment_count: u32,
    lost_at: Option<Instant>,
    /// When the peer last said that a copy has arrived first.
    confirmed_at: Option<Instant>,
}

impl LossDetector {
    /// `lost_segment_count` is the kernel's total for the connection.
    pub fn record_count(&mut self, now: Instant, lost_segment_count: u32) {
        if lost_segment_count > std::mem::replace(&mut self.lost_segment_count, lost_segment_count)
        {
            self.lost_at = Some(now);
        }
    }

    pub fn record_useful_copy(&mut self, now: Instant) {
        self.confirmed_at = Some(now);
    }

    /// Discards the losses so far.
    pub fn clear_losses(&mut self) {
        self.lost_at = None;
    }

    pub fn is_lossy(&self, now: Instant) -> bool {
        let is_recent =
            |time: Option<Instant>, duration| time.is_some_and(|time| now < time + duration);
        is_recent(self.lost_at, TRIAL_DURATION)
            || is_recent(self.lost_at.min(self.confirmed_at), COPY_DURATION)
    }
}

/// Counts the bytes of one link since its last check.
#[derive(Default)]
pub struct LoadMeter {
    pub sent_bytes: usize,
    pub received_bytes: usize,
}

impl LoadMeter {
    /// Returns the smaller count and resets both. One busy lane raises only one direction, while a
    /// load on the whole network raises both.
    pub fn take_byte_count(&mut self) -> usize {
        let counts = std::mem::take(self);
        counts.sent_bytes.min(counts.received_bytes)
    }
}

/// Copies that wait for the next one that is worth a packet. Most control messages are reports,
/// which are not. They are still copied, because a lost one would block the vote behind it.
#[derive(Default)]
pub struct HeldCopies(VecDeque<MessageCopy>);

impl HeldCopies {
    pub fn push_copy(&mut self, copy: MessageCopy) {
        if self.0.len() == MAX_HELD_COPIES {
            self.0.pop_front();
        }
        self.0.push_back(copy);
    }

    /// Moves all copies to `queue`, and returns their number.
    pub fn release_copies(&mut self, peer: usize, queue: &CopyQueue) -> usize {
        let count = self.0.len();
        for copy in self.0.drain(..) {
            queue.push_copies(peer, &encode(&copy));
        }
        count
    }
}

/// Passes encoded [`MessageCopy`] values to the mesh of the other channel.
pub struct CopyQueue {
    by_peer: Mutex<BTreeMap<usize, Vec<u8>>>,
    /// By peer, whether its link in the reading mesh is loaded.
    is_loaded: Vec<AtomicBool>,
    wakeup: Arc<Wakeup>,
}

impl CopyQueue {
    pub fn new(wakeup: Arc<Wakeup>) -> Self {
        Self {
            by_peer: Mutex::default(),
            is_loaded: (0..MAX_MEMBER_IDS)
                .map(|_| AtomicBool::new(false))
                .collect(),
            wakeup,
        }
    }

    pub fn set_loaded(&self, peer: usize, is_loaded: bool) {
        self.is_loaded[peer].store(is_loaded, Ordering::Relaxed);
    }

    pub fn is_loaded(&self, peer: usize) -> bool {
        self.is_loaded[peer].load(Ordering::Relaxed)
    }

    /// The limit for one peer. It also keeps a copy within the size of a control message.
    pub fn get_max_bytes() -> usize {
        Channel::Control.get_max_message_bytes()
    }

    /// Drops `copies` if they do not fit, because their originals still arrive.
    pub fn push_copies(&self, peer: usize, copies: &[u8]) {
        let mut by_peer = self.by_peer.lock();
        if by_peer.get(&peer).map_or(0, Vec::len) + copies.len() <= Self::get_max_bytes() {
            by_peer.entry(peer).or_default().extend_from_slice(copies);
        }
    }

    /// Wakes the reading mesh if a copy is queued.
    pub fn flush(&self) {
        if !self.by_peer.lock().is_empty() {
            self.wakeup.notify();
        }
    }

    pub fn take_copies(&self) -> BTreeMap<usize, Vec<u8>> {
        std::mem::take(&mut self.by_peer.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_interleaving_delivers_each_message_once_and_in_order() {
        let mut sender = MessageSequence::new(7);
        let ids = [(); 4].map(|()| sender.assign_id());
        for (order_bits, copied_bits) in (0..1 << 12).map(|bits| (bits >> 4, bits & 15)) {
            let (mut receiver, mut delivered) = (MessageSequence::new(7), Vec::new());
            let mut originals = 0..4;
            let mut copies = (0..4).filter(|index| copied_bits >> index & 1 == 1);
            for step in 0..12 {
                delivered.extend(match order_bits >> step & 1 {
                    0 => originals.next().filter(|_| receiver.accept_original()),
                    _ => copies
                        .next()
                        .filter(|index| receiver.accept_copy(ids[*index])),
                });
            }
            assert_eq!(delivered, [0, 1, 2, 3]);
        }
        assert!(MessageSequence::new(7).accept_copy(ids[0]));
        assert!(!MessageSequence::new(8).accept_copy(ids[0]));
    }

    #[test]
    fn link_is_lossy_only_for_a_while_after_a_new_loss() {
        let (mut detector, start) = (LossDetector::default(), Instant::now());
        detector.record_count(start, 0);
        assert!(!detector.is_lossy(start));
        detector.record_count(start, 1);
        assert!(detector.is_lossy(start + TRIAL_DURATION / 2));
        assert!(!detector.is_lossy(start + TRIAL_DURATION));
        detector.record_useful_copy(start + TRIAL_DURATION);
        assert!(detector.is_lossy(start + COPY_DURATION / 2));
        detector.record_count(start + COPY_DURATION, 1);
        assert!(!detector.is_lossy(start + COPY_DURATION));
    }
}
