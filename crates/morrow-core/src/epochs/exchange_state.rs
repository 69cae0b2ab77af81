//! What one epoch's exchange of packages and handovers tracks about each peer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Envelope, EpochStatus, MemberId};

use crate::io::Sender;

#[derive(Default)]
pub(super) struct Exchange {
    /// The peers that may have something new, and whether each claims a later epoch.
    pub sources: BTreeMap<Sender, bool>,
    pub next_round_at: Duration,
    /// The number of requests in the previous round.
    round_size: usize,
    asked_at: BTreeMap<Sender, Duration>,
    /// The peers with an open request. Other peers' answers are dropped unverified, which bounds the work.
    pub asked: BTreeSet<Sender>,
    /// The earliest time of another answer, by peer and message kind.
    pub next_answer_at: BTreeMap<(MemberId, &'static str), Duration>,
    /// The earliest time at which each peer's next upgrade notice is verified.
    pub next_notice_at: BTreeMap<MemberId, Duration>,
    pub announced: Option<Arc<EpochStatus>>,
    pub announced_at: Duration,
    pub early_messages: Vec<(Sender, Envelope)>,
    pub early_bytes: BTreeMap<Sender, usize>,
}

impl Exchange {
    pub fn has_sources(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Removes and returns the sources to ask now, least recently asked first.
    ///
    /// One honest source is enough, so the first round asks one. Each further round asks twice as
    /// many, so k false sources delay an honest one by log2(k) rounds. No peer is asked twice within
    /// `peer_interval`, which bounds the work of verifying false answers.
    pub fn take_round(&mut self, now: Duration, peer_interval: Duration) -> Vec<(Sender, bool)> {
        let mut round = Vec::from_iter(
            self.sources
                .iter()
                .map(|(source, is_ahead)| (*source, *is_ahead)),
        );
        round.retain(|(source, _)| {
            self.asked_at
                .get(source)
                .is_none_or(|time| now >= *time + peer_interval)
        });
        round.sort_by_key(|(source, _)| self.asked_at.get(source).copied());
        round.truncate((2 * self.round_size).max(1));
        for (source, _) in &round {
            self.sources.remove(source);
            self.asked_at.insert(*source, now);
        }
        self.round_size = if self.has_sources() { round.len() } else { 0 };
        round
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::PublicKey;

    use super::*;

    #[test]
    fn every_source_is_asked_within_logarithmic_rounds_and_at_a_bounded_rate() {
        let (mut exchange, interval) = (Exchange::default(), Duration::from_secs(1));
        let create_source = |id| {
            (
                Sender {
                    member: MemberId(id),
                    identity: PublicKey([0; 32]),
                },
                true,
            )
        };
        let round_sizes = [0, 25, 50, 75, 100, 125, 150, 175].map(|time_ms| {
            exchange.sources.extend((0..99).map(create_source));
            exchange
                .take_round(Duration::from_millis(time_ms), interval)
                .len()
        });
        assert_eq!(round_sizes, [1, 2, 4, 8, 16, 32, 36, 0]);
    }
}
