//! Which validators vote for proposals in time, so that a quorum could rely on them.
//!
//! A validator with a wrong clock or a slow disk still sends votes, but none that helps to certify a
//! proposal. While a quorum forms without it, only this comparison with each certificate shows that.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Network, Subject, ValidatorIndex, ValidatorSet, View};

/// Votes count in this many views ahead, because this validator may be the slow one.
const MAX_VIEW_LEAD: u64 = 8;
/// A validator that was always in time stops being timely after it has missed this many proposals,
/// and the proposals of this period. A shorter delay of a busy machine then changes nothing.
const MIN_MISSED_COUNT: u64 = 4;
const MIN_MISSED_MS: u64 = 4000;

/// A view and, if it is guarded, a rank.
type RoundId = (View, Option<u8>);

/// The votes for the proposal of one turn.
#[derive(Default)]
struct Round {
    voters: ValidatorSet,
    /// The last time for a vote and the proposer, once the proposal is certified.
    deadline: Option<(Duration, ValidatorIndex)>,
}

pub(crate) struct TimelinessMonitor {
    rounds: BTreeMap<RoundId, Round>,
    /// By validator, its timely votes minus its missed ones, kept within `max_score` of 0.
    scores: Vec<i32>,
    max_score: i32,
    /// The validators with a positive score.
    timely: ValidatorSet,
}

/// Returns `None` unless a vote for `subject` supports a proposal.
fn get_round_id(subject: &Subject) -> Option<RoundId> {
    match *subject {
        Subject::Notarize { view, .. } => Some((view, None)),
        Subject::Endorse { view, rank, .. } => Some((view, Some(rank))),
        _ => None,
    }
}

impl TimelinessMonitor {
    pub fn new(network: &Network) -> Self {
        let max_score = MIN_MISSED_COUNT.max(MIN_MISSED_MS / network.parameters.block_interval_ms);
        Self {
            rounds: BTreeMap::new(),
            scores: vec![0; network.validator_count],
            max_score: max_score as i32,
            timely: ValidatorSet::default(),
        }
    }

    /// Returns the validators that have voted in time for most recent proposals of others.
    pub fn get_timely_voters(&self) -> ValidatorSet {
        self.timely
    }

    /// Forgets the missed votes of a validator whose absence explains them.
    pub fn clear_missed_votes(&mut self, validator: ValidatorIndex) {
        let score = &mut self.scores[validator.as_usize()];
        *score = 0.max(*score);
    }

    pub fn record_vote(
        &mut self,
        voter: ValidatorIndex,
        subject: &Subject,
        current_view: View,
        now: Duration,
    ) {
        let Some(id) = get_round_id(subject) else {
            return;
        };
        let round = if (current_view..=current_view.plus(MAX_VIEW_LEAD)).contains(&id.0) {
            Some(self.rounds.entry(id).or_default())
        } else {
            self.rounds.get_mut(&id)
        };
        if let Some(round) = round
            && round.deadline.is_none_or(|(time, _)| now <= time)
        {
            round.voters.insert(voter);
        }
    }

    /// Expects a vote for the certified `subject` from every validator by `deadline`.
    pub fn record_certificate(
        &mut self,
        subject: &Subject,
        proposer: ValidatorIndex,
        deadline: Duration,
    ) {
        // Without any vote, this validator is catching up on certificates.
        if let Some(round) = get_round_id(subject).and_then(|id| self.rounds.get_mut(&id)) {
            round.deadline = Some((deadline, proposer));
        }
    }

    /// Scores the rounds that have ended. A proposer accepts its own proposal whatever its clock
    /// reads, so that vote does not count.
    pub fn update_scores(&mut self, current_view: View, now: Duration) {
        let validator_count = self.scores.len();
        let has_ended = |id: &RoundId, round: &mut Round| match round.deadline {
            Some((time, _)) => now > time || round.voters.len() == validator_count,
            None => id.0 < current_view,
        };
        for (_, round) in self.rounds.extract_if(.., has_ended) {
            let Some((_, proposer)) = round.deadline else {
                continue;
            };
            let scores = (0..).map(ValidatorIndex).zip(&mut self.scores);
            for (validator, score) in scores.filter(|(validator, _)| *validator != proposer) {
                *score = if round.voters.contains(validator) {
                    self.max_score.min(*score + 1)
                } else {
                    (-self.max_score).max(*score - 1)
                };
                if *score > 0 {
                    self.timely.insert(validator);
                } else {
                    self.timely.remove(validator);
                }
            }
        }
    }
}
