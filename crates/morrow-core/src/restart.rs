//! The restart protocol. A validator cannot tell a restored backup from its own disk, so at every
//! start it asks its peers what it may have forgotten, and casts no consensus vote until they answer.

use std::time::Duration;

use morrow_types::{Message, Offense, RestartAnswer, Subject, ValidatorIndex, View};

use crate::consensus::Voter;
use crate::context::Context;
use crate::fetch::choose_peers;
use crate::job::Task;
use crate::{Event, VotingState};

/// How often a running validator asks one peer for its latest vote, to notice a second process.
const TWIN_PROBE_PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Answer {
    /// The answer counts once a certificate proves this view.
    certified_view: View,
    is_recovering: bool,
}

pub(crate) struct Restart {
    nonce: [u8; 16],
    answers: Vec<Option<Answer>>,
    /// Whether the vote in a peer's answer is being verified.
    is_checking: Vec<bool>,
    /// The view in which voting resumed.
    resumed_in: Option<View>,
    has_twin: bool,
    /// The operator accepts that a forgotten vote may be contradicted.
    pub accepts_lost_votes: bool,
    query_at: Duration,
}

impl Restart {
    pub fn new(context: &mut Context, voter: &mut Voter, is_forced: bool) -> Self {
        let count = context.network.validator_count;
        let mut restart = Self {
            nonce: context.draw_bytes(),
            answers: vec![None; count],
            is_checking: vec![false; count],
            resumed_in: None,
            has_twin: false,
            accepts_lost_votes: false,
            query_at: context.now,
        };
        if is_forced || voter.get_vote_floor().is_none() {
            restart.begin_recovery(context, voter);
        }
        restart
    }

    fn begin_recovery(&mut self, context: &mut Context, voter: &mut Voter) {
        if self.resumed_in.take().is_some() {
            // Earlier answers predate this run's votes.
            self.nonce = context.draw_bytes();
            self.answers.fill(None);
            self.query_at = context.now;
        }
        voter.mark_lost(context);
        context.emit(Event::StateLost);
    }

    pub fn has_twin(&self) -> bool {
        self.has_twin
    }

    /// Returns whether the answer was recorded.
    pub fn receive_answer(
        &mut self,
        context: &mut Context,
        voter: &Voter,
        from: ValidatorIndex,
        answer: &RestartAnswer,
    ) -> bool {
        if answer.nonce != self.nonce || self.is_checking[from.as_usize()] {
            return false;
        }
        // Only the identity signature proves a vote: a quorum of shares yields any other share.
        if let Some(vote) = answer
            .vote
            .clone()
            .filter(|vote| voter.is_unknown_vote(&vote.subject))
        {
            if context
                .peers
                .is_penalized(from, Offense::InvalidIdentity, context.now)
            {
                return false;
            }
            self.is_checking[from.as_usize()] = true;
            context.start_job(Task::OwnVote {
                reporter: from,
                signer: context.index,
                vote,
            });
        }
        let certified_view = answer
            .certificate
            .as_ref()
            .and_then(|c| c.subject.get_view())
            .unwrap_or_default();
        self.answers[from.as_usize()] = Some(Answer {
            certified_view,
            is_recovering: answer.is_recovering,
        });
        true
    }

    pub fn complete_vote_check(
        &mut self,
        context: &mut Context,
        voter: &mut Voter,
        reporter: ValidatorIndex,
        subject: Subject,
        is_valid: bool,
    ) {
        self.is_checking[reporter.as_usize()] = false;
        if !is_valid {
            context.blame(reporter, Offense::InvalidIdentity);
        } else if voter.is_unknown_vote(&subject) {
            // An earlier run can have voted at most two views past what a quorum has certified.
            if let Some(view) = subject
                .get_view()
                .filter(|view| self.resumed_in.is_some_and(|first| *view > first.plus(2)))
            {
                self.has_twin = true;
                context.emit(Event::TwinDetected { view });
            }
            self.begin_recovery(context, voter);
        }
    }

    fn is_counted(&self, peer: ValidatorIndex, is_lost: bool, view: View) -> bool {
        !self.is_checking[peer.as_usize()]
            && self.answers[peer.as_usize()].is_some_and(|answer| {
                !is_lost
                    || (answer.certified_view < view
                        && (!answer.is_recovering || self.accepts_lost_votes))
            })
    }

    pub fn get_state(&self, context: &Context, voter: &Voter, view: View) -> VotingState {
        let count_answers = |is_lost| {
            context
                .network
                .iter_validators()
                .filter(|peer| self.is_counted(*peer, is_lost, view))
                .count()
        };
        let quorum = context.network.quorum;
        match voter.get_vote_floor() {
            None => VotingState::Recovering {
                answer_count: count_answers(true),
                required_count: quorum - usize::from(self.accepts_lost_votes),
            },
            Some(_) if self.resumed_in.is_none() => VotingState::Starting {
                answer_count: count_answers(false),
                required_count: quorum - 1,
            },
            Some(floor) if view <= floor => VotingState::Abstaining { floor },
            Some(_) => VotingState::Voting,
        }
    }

    /// Enables the voter once enough peers have answered, and queries the others.
    pub fn advance(&mut self, context: &mut Context, voter: &mut Voter, view: View) {
        if self.resumed_in.is_none()
            && let VotingState::Starting {
                answer_count,
                required_count,
            }
            | VotingState::Recovering {
                answer_count,
                required_count,
            } = self.get_state(context, voter, view)
            && answer_count >= required_count
        {
            // A vote in view v needs a certificate for v - 1, whose signers had synced one for
            // v - 2. One of them has answered, so no forgotten vote lies above `view + 1`.
            let floor = voter.get_vote_floor().unwrap_or(view.plus(1));
            // If more than f abstained, no quorum could ever pass the floor.
            let floor = if self.accepts_lost_votes {
                floor.min(view.minus(1))
            } else {
                floor
            };
            voter.enable(context, floor);
            self.resumed_in = Some(view);
            self.query_at = context.now + TWIN_PROBE_PERIOD;
            context.emit(Event::VotingResumed { floor });
        }
        if context.is_due(self.query_at) {
            self.send_queries(context, voter.get_vote_floor().is_none(), view);
        }
    }

    fn send_queries(&mut self, context: &mut Context, is_lost: bool, view: View) {
        let (peers, period) = if self.resumed_in.is_some() {
            (choose_peers(context, None, 1), TWIN_PROBE_PERIOD)
        } else {
            let peers = context.network.iter_validators();
            let silent = peers
                .filter(|peer| *peer != context.index && !self.is_counted(*peer, is_lost, view));
            (silent.collect(), context.get_delay(200))
        };
        for peer in peers {
            context.send(peer, Message::RestartQuery { nonce: self.nonce });
        }
        self.query_at = context.now + period;
        context.is_due(self.query_at);
    }
}
