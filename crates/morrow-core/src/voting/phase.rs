//! Whether a member may cast consensus votes. This state outlives each epoch's machine.

use morrow_types::{GenerationEnd, LogRecord, View};

use crate::boundary::BoundaryRules;
use crate::io::Context;

/// Views up to a `floor` may hold votes that the vote log lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum VotingPhase {
    /// The vote log looks intact, and peers have yet to confirm that it is current.
    Confirming { floor: View },
    /// The vote log may lack votes of any view. The answers of a quorum will give a floor.
    Recovering,
    /// The member votes above `floor`, since it was in view `resumed_in`.
    Active { floor: View, resumed_in: View },
    /// The member casts no further vote in this generation.
    Ended,
}

/// The part of the vote log that spans epochs. Each change of phase is logged here.
#[derive(Clone, Copy)]
pub(crate) struct VoteState {
    phase: VotingPhase,
    /// The log holds no record of a view below this one.
    prune_floor: View,
}

impl VoteState {
    pub fn restore(log: &[LogRecord]) -> Self {
        let (mut floor, mut prune_floor) = (None, View(0));
        for record in log {
            if let LogRecord::VoteFloor(view) = *record {
                floor = view;
            } else if let LogRecord::PruneFloor(view) = *record {
                prune_floor = prune_floor.max(view);
            }
        }
        let phase = match (GenerationEnd::find_latest(log), floor) {
            (Some(_), _) => VotingPhase::Ended,
            (None, Some(floor)) => VotingPhase::Confirming { floor },
            (None, None) => VotingPhase::Recovering,
        };
        Self { phase, prune_floor }
    }

    pub fn has_ended(&self) -> bool {
        self.phase == VotingPhase::Ended
    }

    pub(super) fn get_phase(&self) -> VotingPhase {
        self.phase
    }

    /// Returns the view above which the log holds every vote, unless the member cannot vote from it.
    pub fn get_vote_floor(&self) -> Option<View> {
        match self.phase {
            VotingPhase::Confirming { floor } | VotingPhase::Active { floor, .. } => Some(floor),
            VotingPhase::Recovering | VotingPhase::Ended => None,
        }
    }

    pub(super) fn get_prune_floor(&self) -> View {
        self.prune_floor
    }

    pub(super) fn raise_prune_floor(&mut self, io: &mut Context, floor: View) {
        self.prune_floor = floor;
        io.defer_prune_floor(floor);
    }

    /// Stops voting until [`Self::resume_voting`], also across a restart.
    pub fn mark_lost(&mut self, io: &mut Context) {
        if !self.has_ended() {
            self.phase = VotingPhase::Recovering;
            io.write_log(LogRecord::VoteFloor(None));
        }
    }

    /// Allows votes above `floor`. `view` is the current one.
    pub(super) fn resume_voting(&mut self, io: &mut Context, floor: View, view: View) {
        assert_ne!(
            self.phase,
            VotingPhase::Ended,
            "an ended generation gets no vote"
        );
        if self.get_vote_floor() != Some(floor) {
            io.write_log(LogRecord::VoteFloor(Some(floor)));
        }
        self.phase = VotingPhase::Active {
            floor,
            resumed_in: view,
        };
    }

    /// Returns whether the member may have voted in a later epoch, and forgotten it.
    pub fn is_loss_unresolved(&self, rules: &BoundaryRules) -> bool {
        self.get_vote_floor().is_none_or(|floor| {
            floor > View(0) && !(rules.is_loss_resolved)(floor, self.prune_floor)
        })
    }

    /// Continues in the epoch of `io`, whose members must confirm the vote log again.
    pub fn enter_epoch(&mut self, io: &mut Context, rules: &BoundaryRules) {
        let Some(mut floor) = self.get_vote_floor() else {
            return;
        };
        // A floor from an earlier epoch says nothing about this one, in which the member may have
        // voted before it lost its state.
        if floor > View(0) && floor.get_epoch() < io.network.get_epoch() {
            if self.is_loss_unresolved(rules) {
                return self.mark_lost(io);
            }
            floor = View(0);
            io.write_log(LogRecord::VoteFloor(Some(floor)));
        }
        self.phase = VotingPhase::Confirming { floor };
    }
}
