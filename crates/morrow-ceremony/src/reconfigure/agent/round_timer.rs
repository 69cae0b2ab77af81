//! The timeouts of a key ceremony, and the rule that keeps its members in one round.
//!
//! Each member requests a round. It joins a request of f + 1 members, and enters a round that a
//! quorum requests. So f members can neither force nor prevent a later round.

use std::time::Duration;

use morrow_dkg::{Round, Stage, StepOptions};
use morrow_types::get_fault_count;

const BASE_TIMEOUT: Duration = Duration::from_secs(8);
/// Each member's dealing must be fetched and verified.
const TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(500);
/// The length of the first round, in timeouts. Each failed round adds one.
const FIRST_ROUND_TIMEOUTS: u32 = 3;
const MAX_ROUND_TIMEOUTS: u32 = 12;

pub struct RoundTimer {
    quorum: usize,
    requested_round: Round,
    /// `None` until a quorum takes part.
    round: Option<Round>,
    round_timeout_count: u32,
    ceremony_wait: Duration,
    round_wait: Duration,
    approval_wait: Duration,
}

impl RoundTimer {
    pub fn new(quorum: usize, requested_round: Round) -> Self {
        Self {
            quorum,
            requested_round,
            round: None,
            round_timeout_count: FIRST_ROUND_TIMEOUTS,
            ceremony_wait: Duration::ZERO,
            round_wait: Duration::ZERO,
            approval_wait: Duration::ZERO,
        }
    }

    pub fn get_requested_round(&self) -> Round {
        self.requested_round
    }

    /// Adds `wait`, which excludes the member's own computing time, to the timers of `stage`.
    pub fn record_wait(&mut self, wait: Duration, stage: Stage) {
        if self.round.is_some() {
            self.ceremony_wait += wait;
            self.round_wait += wait;
            if !matches!(stage, Stage::Dealings | Stage::Reviews | Stage::Proposal) {
                self.approval_wait += wait;
            }
        }
    }

    /// `requests` is by validator index, and `get_coordinator` returns such an index. The result is
    /// `None` until a quorum takes part.
    pub fn choose_options(
        &mut self,
        requests: &[Option<Round>],
        get_coordinator: impl Fn(Round) -> usize,
    ) -> Option<StepOptions> {
        let mut rounds = Vec::from_iter(requests.iter().flatten().copied());
        rounds.sort_unstable_by(|a, b| b.cmp(a));
        let quorum_round = rounds.get(self.quorum - 1).copied();
        if quorum_round > self.round {
            (self.round, self.round_wait, self.approval_wait) =
                (quorum_round, Duration::ZERO, Duration::ZERO);
        }
        let round = self.round?;
        let honest_round = rounds.get(get_fault_count(requests.len())).copied();
        self.requested_round = self.requested_round.max(honest_round.unwrap_or(0));
        let timeout = BASE_TIMEOUT + TIMEOUT_PER_MEMBER * requests.len() as u32;
        let is_expired = self.round_wait >= timeout * self.round_timeout_count;
        let has_coordinator = |round: &Round| requests[get_coordinator(*round)].is_some();
        if self.requested_round == round && (is_expired || !has_coordinator(&round)) {
            let mut later_rounds = (round..=Round::MAX).skip(1).take(2 * requests.len());
            self.requested_round = later_rounds.find(has_coordinator).unwrap_or(round);
            self.round_timeout_count =
                MAX_ROUND_TIMEOUTS.min(self.round_timeout_count + u32::from(is_expired));
        }
        Some(StepOptions {
            round,
            skip_late_reviews: self.ceremony_wait >= timeout,
            skip_late_approvals: self.approval_wait >= timeout / 2,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_round(timer: &mut RoundTimer, requests: [Option<Round>; 4]) -> Option<Round> {
        let options = timer.choose_options(&requests, |round| usize::from(round) / 2 % 4);
        options.map(|options| options.round)
    }

    #[test]
    fn no_timer_runs_until_a_quorum_takes_part() {
        let mut timer = RoundTimer::new(3, 0);
        assert_eq!(
            choose_round(&mut timer, [Some(0), Some(0), None, None]),
            None
        );
        timer.record_wait(Duration::from_secs(86_400), Stage::Dealings);
        let options = timer
            .choose_options(&[Some(0), Some(0), Some(0), None], |_| 0)
            .unwrap();
        assert!(!options.skip_late_reviews);
        assert_eq!(timer.get_requested_round(), 0);
    }

    #[test]
    fn later_round_needs_more_than_f_requests() {
        let mut timer = RoundTimer::new(3, 0);
        choose_round(&mut timer, [Some(0), Some(0), Some(0), Some(Round::MAX)]);
        assert_eq!(timer.get_requested_round(), 0);
        assert_eq!(
            choose_round(&mut timer, [Some(0), Some(0), Some(5), Some(Round::MAX)]),
            Some(0)
        );
        assert_eq!(timer.get_requested_round(), 5);
        assert_eq!(
            choose_round(&mut timer, [Some(5), Some(0), Some(5), Some(Round::MAX)]),
            Some(5)
        );
        assert_eq!(
            choose_round(&mut timer, [Some(5), Some(0), Some(5), None]),
            Some(5)
        );
    }

    #[test]
    fn absent_coordinator_is_passed_at_once_and_a_silent_one_after_the_timeout() {
        let mut timer = RoundTimer::new(3, 0);
        choose_round(&mut timer, [None, Some(0), Some(0), Some(0)]);
        for (seconds, expected) in [(0, 2), (29, 2), (1, 3)] {
            timer.record_wait(Duration::from_secs(seconds), Stage::Proposal);
            choose_round(&mut timer, [None, Some(2), Some(2), Some(2)]);
            assert_eq!(timer.get_requested_round(), expected);
        }
    }
}
