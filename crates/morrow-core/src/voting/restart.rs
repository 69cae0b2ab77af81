//! The restart protocol. A validator cannot tell a restored backup from its own disk, so at every
//! start it asks its peers what it may have forgotten, and casts no consensus vote until they answer.

use std::time::Duration;

use morrow_types::{Message, Offense, RestartAnswer, Subject, ValidatorIndex, View};
use serde::Serialize;

use super::phase::VotingPhase;
use super::voter::Voter;
use crate::fetch::list_reachable_peers;
use crate::io::{Context, Event, Priority, Timer};
use crate::pacemaker::delays::{POLL_HEARTBEATS, ROUND_TRIP, get_heartbeat_period};

/// Whether the validator casts consensus votes, and if not, what it is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum VotingState {
    /// Waiting for peers to confirm that the vote log is current.
    Starting {
        answer_count: usize,
        required_count: usize,
    },
    /// State was lost. Waiting for answers from validators that have not lost theirs.
    Recovering {
        answer_count: usize,
        required_count: usize,
    },
    /// Waiting for the network to pass `floor`, up to which an earlier run may have voted.
    Abstaining { floor: View },
    /// This generation has ended here, and only `morrow recover` can start the next.
    Ended,
    /// Following the log. [`crate::Participation`] gives the reason.
    Following,
    /// Voting.
    Voting,
}

/// The check of a vote that `reporter` says this validator has cast.
pub(crate) struct OwnVoteOutcome {
    reporter: ValidatorIndex,
    subject: Subject,
    is_valid: bool,
}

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

    duplicate_instance_seen_at: Option<Duration>,
    query_at: Duration,
}

impl Restart {
    pub fn new(io: &mut Context, voter: &mut Voter) -> Self {
        let count = io.network.validator_count;
        let mut restart = Self {
            nonce: io.draw_bytes(),
            answers: vec![None; count],
            is_checking: vec![false; count],
            duplicate_instance_seen_at: None,
            query_at: io.now,
        };
        if voter.state.get_phase() == VotingPhase::Recovering {
            restart.begin_recovery(io, voter);
        }
        restart
    }

    fn begin_recovery(&mut self, io: &mut Context, voter: &mut Voter) {
        if let VotingPhase::Active { .. } = voter.state.get_phase() {
            // Earlier answers predate this run's votes.
            self.nonce = io.draw_bytes();
            self.answers.fill(None);
            self.query_at = io.now;
        }
        voter.state.mark_lost(io);
        io.emit(Event::StateLost);
    }

    pub fn get_duplicate_instance_time(&self) -> Option<Duration> {
        self.duplicate_instance_seen_at
    }

    /// Returns whether the answer was recorded.
    pub fn receive_answer(
        &mut self,
        io: &mut Context,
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
            if io
                .peers
                .is_penalized(from, Offense::InvalidIdentity, io.now)
            {
                return false;
            }
            self.is_checking[from.as_usize()] = true;
            let signer = io.index;
            io.start_job(Priority::Block, move |worker| {
                worker.work.shares.single_identities = 1;
                let statement = vote.subject.to_vote_statement(worker.network);
                let is_valid = worker
                    .verifier
                    .verify_identity(signer.0, &statement, &vote.shares);
                OwnVoteOutcome {
                    reporter: from,
                    subject: vote.subject,
                    is_valid,
                }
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
        io: &mut Context,
        voter: &mut Voter,
        outcome: OwnVoteOutcome,
    ) {
        let OwnVoteOutcome {
            reporter,
            subject,
            is_valid,
        } = outcome;
        self.is_checking[reporter.as_usize()] = false;
        if !is_valid {
            io.blame(reporter, Offense::InvalidIdentity);
        } else if voter.is_unknown_vote(&subject) {
            // An earlier run can have voted at most two views past what a quorum has certified.
            if let VotingPhase::Active { resumed_in, .. } = voter.state.get_phase()
                && let Some(view) = subject.get_view().filter(|view| *view > resumed_in.plus(2))
            {
                self.duplicate_instance_seen_at = Some(io.now);
                io.emit(Event::DuplicateInstanceDetected { view });
            }
            self.begin_recovery(io, voter);
        }
    }

    fn is_counted(&self, peer: ValidatorIndex, is_lost: bool, view: View) -> bool {
        !self.is_checking[peer.as_usize()]
            && self.answers[peer.as_usize()].is_some_and(|answer| {
                !is_lost || (answer.certified_view < view && !answer.is_recovering)
            })
    }

    pub fn get_state(&self, io: &Context, voter: &Voter, view: View) -> VotingState {
        let count_answers = |is_lost| {
            io.network
                .iter_validators()
                .filter(|peer| self.is_counted(*peer, is_lost, view))
                .count()
        };
        let quorum = io.network.quorum;
        match voter.state.get_phase() {
            VotingPhase::Recovering => VotingState::Recovering {
                answer_count: count_answers(true),
                required_count: quorum,
            },
            VotingPhase::Confirming { .. } => VotingState::Starting {
                answer_count: count_answers(false),
                required_count: quorum - 1,
            },
            VotingPhase::Active { floor, .. } if view <= floor => VotingState::Abstaining { floor },
            VotingPhase::Active { .. } => VotingState::Voting,
            VotingPhase::Ended => VotingState::Ended,
        }
    }

    /// Enables the voter once enough peers have answered, and queries the others.
    pub fn advance(&mut self, io: &mut Context, voter: &mut Voter, view: View) {
        match self.get_state(io, voter, view) {
            VotingState::Ended => return,
            VotingState::Starting {
                answer_count,
                required_count,
            }
            | VotingState::Recovering {
                answer_count,
                required_count,
            } if answer_count >= required_count => {
                // A vote in view v needs a certificate for v - 1, whose signers had synced one for
                // v - 2. One of them has answered, so no forgotten vote lies above `view + 1`.
                let floor = voter.get_vote_floor().unwrap_or(view.plus(1));
                voter.state.resume_voting(io, floor, view);
                self.query_at = io.now + get_heartbeat_period(&io.network) * POLL_HEARTBEATS;
                io.emit(Event::VotingResumed { floor });
            }
            _ => {}
        }
        if io.poll_timer(Timer::RestartQuery, self.query_at) {
            self.send_queries(io, voter, view);
        }
    }

    fn send_queries(&mut self, io: &mut Context, voter: &Voter, view: View) {
        let is_lost = voter.get_vote_floor().is_none();
        let (peers, period) = if let VotingPhase::Active { .. } = voter.state.get_phase() {
            let peers = list_reachable_peers(io, None);
            (
                vec![peers[io.draw_index(peers.len())]],
                get_heartbeat_period(&io.network) * POLL_HEARTBEATS,
            )
        } else {
            let peers = io.network.iter_validators();
            let silent =
                peers.filter(|peer| *peer != io.index && !self.is_counted(*peer, is_lost, view));
            (silent.collect(), io.get_delay(ROUND_TRIP))
        };
        for peer in peers {
            io.send(peer, Message::RestartQuery { nonce: self.nonce });
        }
        self.query_at = io.now + period;
        io.set_timer(Timer::RestartQuery, self.query_at);
    }
}
