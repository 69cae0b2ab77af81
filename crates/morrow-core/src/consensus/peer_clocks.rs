//! Asks peers for their witnessed times when a proposal's time disagrees with this validator's.
//!
//! One leader's word moves no bound, because it may be hostile. The answers of f + 1 peers do.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Message, PeerTimes, Proposal, ValidatorIndex, View};

use crate::io::{Context, DeltaPercent};

/// The least time between two queries.
const QUERY_INTERVAL: DeltaPercent = DeltaPercent(2000);
/// An answer counts for this long after its query, so a corrected clock is soon forgotten.
const ANSWER_LIFETIME: DeltaPercent = DeltaPercent(5000);

/// For this many views after a vote that needed answers, the validator counts as relying on them.
const RELIANCE_VIEWS: u64 = 16;

#[derive(Default)]
pub(crate) struct PeerClocks {
    /// The nonce and the send time of the latest query.
    query: Option<([u8; 16], Duration)>,
    /// Each peer's latest witnessed time, with the send time of the query that it answered.
    answers: BTreeMap<ValidatorIndex, (u64, Duration)>,
    /// The latest view whose proposal needed answers, and how many more than f + 1 supported it.
    reliance: Option<(View, usize)>,
}

impl PeerClocks {
    /// Returns whether the times of `proposal` deserve a vote. Answers can turn `false` into `true`.
    pub fn check_times(&mut self, io: &mut Context, proposal: &Proposal) -> bool {
        if io.clock.accepts_proposal(&io.network, proposal, None) {
            return true;
        }
        self.query_peers(io);
        let is_supported = |answer_count: &usize| {
            let peer_times = self.get_peer_times(io, *answer_count);
            (io.clock).accepts_proposal(&io.network, proposal, peer_times)
        };
        let answer_counts = Vec::from_iter(io.network.get_honest_threshold()..=self.answers.len());
        let spare_count = answer_counts.partition_point(is_supported).checked_sub(1);
        self.reliance = (spare_count.map(|count| (proposal.view, count))).or(self.reliance);
        spare_count.is_some()
    }

    /// Asks all peers for their witnessed times, unless a query is recent.
    pub fn query_peers(&mut self, io: &mut Context) {
        if (self.query).is_none_or(|(_, sent_at)| io.now >= sent_at + io.get_delay(QUERY_INTERVAL))
        {
            let nonce = io.draw_bytes();
            self.query = Some((nonce, io.now));
            io.broadcast(Message::ClockQuery { nonce });
        }
    }

    /// Returns a time that a quorum can accept, if f + 1 peers would refuse this validator's own.
    pub fn find_earlier_time(&self, io: &Context) -> Option<u64> {
        let low_ms = self
            .get_peer_times(io, io.network.get_honest_threshold())?
            .low_ms;
        let skew_ms = io.network.parameters.clock_skew_ms;
        // `low_ms` overestimates a peer's time by the delay of the query.
        (low_ms < io.clock.witnessed_ms.saturating_sub(skew_ms))
            .then_some(low_ms.saturating_sub(skew_ms))
    }

    /// See [`morrow_types::HealthClaim::spare_clock_count`].
    pub fn get_spare_count(&self, current_view: View) -> Option<u16> {
        let (view, count) = self.reliance?;
        (current_view <= view.plus(RELIANCE_VIEWS)).then_some(count as u16)
    }

    /// Returns whether the answer is the first of its sender to the latest query.
    pub fn receive_answer(
        &mut self,
        from: ValidatorIndex,
        nonce: [u8; 16],
        witnessed_ms: u64,
    ) -> bool {
        let Some((_, sent_at)) = self.query.filter(|(expected, _)| *expected == nonce) else {
            return false;
        };
        let previous = self.answers.insert(from, (witnessed_ms, sent_at));
        previous.is_none_or(|(_, previous_sent_at)| previous_sent_at != sent_at)
    }

    /// Returns the bounds that `answer_count` answers support.
    fn get_peer_times(&self, io: &Context, answer_count: usize) -> Option<PeerTimes> {
        // A peer read its clock at some time since the query, however long its answer took.
        let (mut minimums, mut maximums): (Vec<_>, Vec<_>) = (self.answers.values())
            .map(|(time_ms, sent_at)| (*time_ms, io.now - *sent_at))
            .filter(|(_, age)| *age < io.get_delay(ANSWER_LIFETIME))
            .map(|(time_ms, age)| (time_ms, time_ms.saturating_add(age.as_millis() as u64)))
            .unzip();
        minimums.sort_unstable();
        maximums.sort_unstable();
        Some(PeerTimes {
            low_ms: *maximums.get(answer_count - 1)?,
            high_ms: *minimums.iter().nth_back(answer_count - 1)?,
        })
    }
}
