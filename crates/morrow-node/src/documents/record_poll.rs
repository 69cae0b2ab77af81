//! Asks every peer which records of this validator's member it holds.
//!
//! An admin may be able to reach only its own validator, which can lack the latest record. A record
//! that a quorum holds is not older than any that a quorum has held before.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use morrow_crypto::Digest;
use morrow_types::MemberId;

/// Bounds the messages that any number of clients can cause.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(250);

pub struct RecordPoll {
    /// Random, so that no answer to an earlier process counts.
    initial_round: u64,
    next_round: u64,
    is_requested: bool,
    next_round_at: Instant,
    /// Each peer's latest answer, with the round that it answers.
    answers: BTreeMap<MemberId, (u64, Digest)>,
}

impl RecordPoll {
    pub fn new() -> Self {
        let initial_round = rand::random_range(1..u64::MAX / 2);
        Self {
            initial_round,
            next_round: initial_round,
            is_requested: false,
            next_round_at: Instant::now(),
            answers: BTreeMap::new(),
        }
    }

    /// Requests a round, and returns the first one whose answers count for the caller. That is
    /// `first_round` if an earlier call has returned it, and otherwise one that has not started.
    pub fn request_round(&mut self, first_round: u64) -> u64 {
        self.is_requested = true;
        if (self.initial_round..self.next_round).contains(&first_round) {
            return first_round;
        }
        self.next_round
    }

    /// Returns the number of a round that is due now.
    pub fn start_round(&mut self, now: Instant) -> Option<u64> {
        (self.is_requested && now >= self.next_round_at).then(|| {
            (self.is_requested, self.next_round_at) = (false, now + MIN_ROUND_INTERVAL);
            self.next_round += 1;
            self.next_round - 1
        })
    }

    pub fn record_answer(&mut self, peer: MemberId, round: u64, digest: Digest) {
        if (self.initial_round..self.next_round).contains(&round) {
            self.answers.insert(peer, (round, digest));
        }
    }

    /// Returns the peers that have answered `first_round` or a later one with `digest`.
    pub fn list_holders(&self, first_round: u64, digest: Digest) -> Vec<MemberId> {
        (self.answers.iter())
            .filter(|(_, answer)| answer.0 >= first_round && answer.1 == digest)
            .map(|(peer, _)| *peer)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_equal_answer_to_a_round_after_the_request_counts() {
        let (mut poll, now) = (RecordPoll::new(), Instant::now());
        assert_eq!(poll.start_round(now), None);
        let round = poll.request_round(0);
        assert_eq!(poll.start_round(now), Some(round));
        poll.record_answer(MemberId(1), round, Digest::ZERO);
        poll.record_answer(MemberId(2), round, Digest([1; 32]));
        poll.record_answer(MemberId(3), round + 1, Digest::ZERO);
        assert_eq!(poll.request_round(round), round);
        assert_eq!(poll.list_holders(round, Digest::ZERO), [MemberId(1)]);

        let later_round = poll.request_round(0);
        assert_eq!(poll.list_holders(later_round, Digest::ZERO), []);
        assert_eq!(poll.start_round(now), None);
        assert_eq!(
            poll.start_round(now + MIN_ROUND_INTERVAL),
            Some(later_round)
        );
    }
}
