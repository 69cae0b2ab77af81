//! Keeps what a starting validator sends to peers that it has not reached yet.
//!
//! After a power cut every validator starts without links. Its first proposal, votes and batches
//! would be lost, so the first view would fail, and each lane would wait for a retransmission.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use morrow_types::{MemberId, Message};

/// For how long after the mesh's start messages are kept.
const HOLD_PERIOD: Duration = Duration::from_secs(10);
/// If both ends dial, a second link can replace the first. Further ones must not multiply the upload.
const MAX_REPLAY_COUNT: usize = 2;
/// Bounds the search for a repeat.
const MAX_MESSAGE_COUNT: usize = 2048;

struct EarlyMessage {
    message: Message,
    frame: Bytes,
    /// The recipients that had no link.
    peers: Vec<MemberId>,
}

pub struct EarlyMessages {
    expires_at: Instant,
    messages: Vec<EarlyMessage>,
    byte_count: usize,
    replay_counts: BTreeMap<MemberId, usize>,
}

/// A late health query would be measured as a slow round trip, and the other kinds are soon repeated.
fn is_replayed(message: &Message) -> bool {
    matches!(
        message,
        Message::Propose { .. }
            | Message::Repropose { .. }
            | Message::Ready(_)
            | Message::Vote(_)
            | Message::CandidateHeld { .. }
            | Message::RestartQuery { .. }
            | Message::Batch(_)
            | Message::Fragment(_)
    )
}

impl EarlyMessages {
    pub fn new(now: Instant) -> Self {
        Self {
            expires_at: now + HOLD_PERIOD,
            messages: Vec::new(),
            byte_count: 0,
            replay_counts: BTreeMap::new(),
        }
    }

    /// Frees the messages once their period has ended, and returns whether it has.
    fn expire_messages(&mut self, now: Instant) -> bool {
        if now >= self.expires_at {
            self.messages = Vec::new();
        }
        now >= self.expires_at
    }

    /// Keeps `frame` for `peers`, unless it is a repeat, or all frames would exceed `max_bytes`.
    pub fn hold_message(
        &mut self,
        now: Instant,
        (message, frame): (&Message, &Bytes),
        peers: impl Iterator<Item = MemberId>,
        max_bytes: usize,
    ) {
        if self.expire_messages(now)
            || !is_replayed(message)
            || self.messages.len() == MAX_MESSAGE_COUNT
        {
            return;
        }
        let peers = Vec::from_iter(peers);
        let byte_count = self.byte_count + frame.len() + size_of_val(&peers[..]);
        let is_repeat = |other: &EarlyMessage| other.peers == peers && other.frame == *frame;
        if !peers.is_empty() && byte_count <= max_bytes && !self.messages.iter().any(is_repeat) {
            self.byte_count = byte_count;
            self.messages.push(EarlyMessage {
                message: message.clone(),
                frame: frame.clone(),
                peers,
            });
        }
    }

    /// Returns what a new link to `peer` must send first, in the original order.
    pub fn list_replays(&mut self, now: Instant, peer: MemberId) -> Vec<(Message, Bytes)> {
        self.expire_messages(now);
        let replay_count = self.replay_counts.entry(peer).or_default();
        *replay_count += 1;
        let messages = (self.messages.iter())
            .filter(|it| *replay_count <= MAX_REPLAY_COUNT && it.peers.contains(&peer));
        Vec::from_iter(messages.map(|it| (it.message.clone(), it.frame.clone())))
    }
}

#[cfg(test)]
mod tests {
    use morrow_types::View;

    use super::*;

    #[test]
    fn replays_are_limited_by_kind_size_count_and_time() {
        let now = Instant::now();
        let mut early = EarlyMessages::new(now);
        let create_entry = |view: u8| {
            (
                Message::Ready(View(view.into())),
                Bytes::from(vec![view; 100]),
            )
        };
        let query = (Message::GetReports, Bytes::from(vec![0; 100]));
        for (message, frame) in [query].into_iter().chain([1, 1, 2, 3].map(create_entry)) {
            early.hold_message(now, (&message, &frame), (0..2).map(MemberId), 250);
        }
        let expected = [1, 2].map(create_entry);
        for expected_count in [2, 2, 0] {
            let replays = early.list_replays(now, MemberId(0));
            assert_eq!(replays, expected[..expected_count]);
        }
        assert_eq!(early.list_replays(now, MemberId(2)), []);
        assert_eq!(early.list_replays(now + HOLD_PERIOD, MemberId(1)), []);
    }
}
