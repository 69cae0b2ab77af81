//! The restart protocol. A validator cannot tell a restored backup from its own disk, so at every
//! start it asks its peers what it may have forgotten, and casts no consensus vote until they answer.

use std::time::Duration;

use morrow_types::{Message, Offense, RestartAnswer, Subject, ValidatorIndex, ValidatorSet, View};
use serde::Serialize;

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
    /// Following the log. [`crate::Participation`] gives the reason.
    Following,
    /// Voting.
    Voting,
}

/// How the consensus state relates to the last sequenced block.
#[derive(Clone, Copy)]
pub(crate) enum TipRelation {
    /// Consensus has not passed the block's view.
    Unresolved,
    /// This validator has voted to resume from the block, and sequences no successor from an earlier view.
    RecoveryPending,
    /// Consensus has passed the block's view.
    Passed,
    /// A quorum has certified in this recovery view that the log resumes from the block.
    Recovered(View),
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
    has_copied_log: bool,
}

pub(crate) struct Restart {
    nonce: [u8; 16],
    answers: Vec<Option<Answer>>,
    /// The lowest certified view of each validator, including this one, since `nonce` was drawn.
    min_certified_views: Vec<View>,
    /// Whether the vote in a peer's answer is being verified.
    is_checking: Vec<bool>,
    /// The view in which voting resumed.
    resumed_in: Option<View>,
    /// Whether the validator has replaced another machine of this run.
    is_successor: bool,
    /// The peers that have shown a vote of this validator that its log lacks.
    reporters: ValidatorSet,
    duplicate_instance_seen_at: Option<Duration>,
    /// The operator accepts that a forgotten vote may be contradicted.
    pub accepts_lost_votes: bool,
    query_at: Duration,
}

impl Restart {
    pub fn new(io: &mut Context, voter: &mut Voter, is_successor: bool) -> Self {
        let count = io.network.validator_count;
        let mut restart = Self {
            nonce: io.draw_bytes(),
            answers: vec![None; count],
            min_certified_views: vec![View(u64::MAX); count],
            is_checking: vec![false; count],
            resumed_in: None,
            is_successor,
            reporters: ValidatorSet::default(),
            duplicate_instance_seen_at: None,
            accepts_lost_votes: false,
            query_at: io.now,
        };
        if voter.get_vote_floor().is_none() {
            restart.begin_recovery(io, voter);
        }
        restart
    }

    fn begin_recovery(&mut self, io: &mut Context, voter: &mut Voter) {
        if self.resumed_in.take().is_some() {
            // Earlier answers predate this run's votes.
            self.nonce = io.draw_bytes();
            self.answers.fill(None);
            self.min_certified_views.fill(View(u64::MAX));
            self.query_at = io.now;
        }
        voter.mark_lost(io);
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
        self.record_certified_view(from, certified_view);
        self.answers[from.as_usize()] = Some(Answer {
            certified_view,
            is_recovering: answer.is_recovering,
            has_copied_log: answer.has_copied_log,
        });
        true
    }

    fn record_certified_view(&mut self, validator: ValidatorIndex, view: View) {
        let min_view = &mut self.min_certified_views[validator.as_usize()];
        *min_view = view.min(*min_view);
    }

    /// Returns whether every validator was below `recovery_view` after this one had lost its state.
    /// An older recovery, as in a backup, can precede the forgotten votes.
    fn is_recovery_new(&self, recovery_view: View) -> bool {
        (self.min_certified_views.iter()).all(|view| *view < recovery_view)
    }

    /// If the network `has_recovery`, the vote may be from an abandoned branch. One peer that replays
    /// such votes could stop all validators at once, so it is believed only at the start of a run.
    pub fn complete_vote_check(
        &mut self,
        io: &mut Context,
        voter: &mut Voter,
        outcome: OwnVoteOutcome,
        has_recovery: bool,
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
            self.reporters.insert(reporter);
            if has_recovery
                && (self.is_successor || self.resumed_in.is_some())
                && self.reporters.len() < io.network.get_honest_threshold()
            {
                return;
            }
            self.reporters = ValidatorSet::default();
            // An earlier run can have voted at most two views past what a quorum has certified.
            if let Some(view) = subject
                .get_view()
                .filter(|view| self.resumed_in.is_some_and(|first| *view > first.plus(2)))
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
                !is_lost
                    || (answer.certified_view < view
                        && (!answer.is_recovering || self.accepts_lost_votes))
            })
    }

    fn is_recovering(&self, peer: ValidatorIndex) -> bool {
        self.answers[peer.as_usize()].is_some_and(|answer| answer.is_recovering)
    }

    pub fn get_state(&self, io: &Context, voter: &Voter, view: View) -> VotingState {
        let count_answers = |is_lost| {
            io.network
                .iter_validators()
                .filter(|peer| self.is_counted(*peer, is_lost, view))
                .count()
        };
        let quorum = io.network.quorum;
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

    pub fn has_required_answers(&self, io: &Context, voter: &Voter, view: View) -> bool {
        match self.get_state(io, voter, view) {
            VotingState::Starting {
                answer_count,
                required_count,
            }
            | VotingState::Recovering {
                answer_count,
                required_count,
            } => answer_count >= required_count,
            _ => true,
        }
    }

    /// Returns whether more than f vote logs are copies, as after a move, and no other state is lost.
    /// Every validator has then answered, so a recovery abandons no block that an honest one holds.
    pub fn is_network_copied(&self, io: &Context, voter: &Voter, view: View) -> bool {
        let has_vote_log = |peer: ValidatorIndex| {
            self.answers[peer.as_usize()].is_some_and(|answer| {
                answer.certified_view < view && (!answer.is_recovering || answer.has_copied_log)
            })
        };
        voter.get_floors().is_log_copied
            && !self.has_required_answers(io, voter, view)
            && (io.network.iter_validators()).all(|peer| peer == io.index || has_vote_log(peer))
    }

    /// Returns whether a validator that has lost state may vote in the network's current views.
    /// Every quorum includes one of f + 1 intact peers. Fewer may all have missed a finalization.
    fn can_continue_views(&self, io: &Context, view: View, tip: TipRelation) -> bool {
        let intact_peers = io
            .network
            .iter_validators()
            .filter(|peer| self.is_counted(*peer, true, view) && !self.is_recovering(*peer));
        match tip {
            _ if !self.accepts_lost_votes => true,
            TipRelation::Unresolved | TipRelation::RecoveryPending => false,
            TipRelation::Passed => intact_peers.count() >= io.network.get_honest_threshold(),
            TipRelation::Recovered(_) => true,
        }
    }

    /// Enables the voter once enough peers have answered, and queries the others.
    pub fn advance(&mut self, io: &mut Context, voter: &mut Voter, view: View, tip: TipRelation) {
        self.record_certified_view(io.index, view.minus(1));
        let is_copy_recovered = matches!(tip, TipRelation::Recovered(recovery_view) if self.is_recovery_new(recovery_view))
            && self.is_network_copied(io, voter, view);
        if is_copy_recovered
            || (self.resumed_in.is_none()
                && self.has_required_answers(io, voter, view)
                && (voter.get_vote_floor().is_some() || self.can_continue_views(io, view, tip)))
        {
            // A vote in view v needs a certificate for v - 1, whose signers had synced one for
            // v - 2. One of them has answered, so no forgotten vote lies above `view + 1`.
            let floor = voter.get_vote_floor().unwrap_or(view.plus(1));
            // If more than f abstained, no quorum could ever pass the floor.
            let floor = match tip {
                _ if !self.accepts_lost_votes && !is_copy_recovered => floor,
                // A finalization in the old views would keep the others from joining the recovery.
                TipRelation::RecoveryPending => floor,
                // The recovery view still needs its finalize votes.
                TipRelation::Recovered(_) => floor.min(view.minus(2)),
                _ => floor.min(view.minus(1)),
            };
            voter.enable(io, floor);
            self.resumed_in = Some(view);
            self.query_at = io.now + get_heartbeat_period(&io.network) * POLL_HEARTBEATS;
            io.emit(Event::VotingResumed { floor });
        }
        if io.poll_timer(Timer::RestartQuery, self.query_at) {
            if self.is_floor_unreachable(io, voter, view) {
                voter.mark_copied();
                self.begin_recovery(io, voter);
            }
            self.send_queries(io, voter, view);
        }
    }

    fn is_abstaining(&self, voter: &Voter, view: View) -> bool {
        self.resumed_in.is_some() && voter.get_vote_floor() >= Some(view)
    }

    /// Returns whether this validator abstains while so many peers have lost state that no quorum can
    /// pass its floor. A validator that is only behind them passes it on their certificates.
    fn is_floor_unreachable(&self, io: &Context, voter: &Voter, view: View) -> bool {
        let mut answers = self.answers.iter().flatten();
        let recovering_count = answers.clone().filter(|it| it.is_recovering).count();
        self.is_abstaining(voter, view)
            && recovering_count >= io.network.validator_count - io.network.quorum
            && answers.all(|answer| answer.certified_view < view)
    }

    fn send_queries(&mut self, io: &mut Context, voter: &Voter, view: View) {
        let is_lost = voter.get_vote_floor().is_none();
        let (peers, period) = if self.is_abstaining(voter, view) {
            let peers = io
                .network
                .iter_validators()
                .filter(|peer| *peer != io.index);
            (peers.collect(), get_heartbeat_period(&io.network))
        } else if self.resumed_in.is_some() {
            let peers = list_reachable_peers(io, None);
            (
                vec![peers[io.draw_index(peers.len())]],
                get_heartbeat_period(&io.network) * POLL_HEARTBEATS,
            )
        } else {
            let peers = io.network.iter_validators();
            // A peer that was recovering may have resumed since.
            let is_settled = |peer: ValidatorIndex| {
                self.is_counted(peer, is_lost, view) && !(is_lost && self.is_recovering(peer))
            };
            let silent = peers.filter(|peer| *peer != io.index && !is_settled(*peer));
            (silent.collect(), io.get_delay(ROUND_TRIP))
        };
        for peer in peers {
            io.send(peer, Message::RestartQuery { nonce: self.nonce });
        }
        self.query_at = io.now + period;
        io.set_timer(Timer::RestartQuery, self.query_at);
    }
}
