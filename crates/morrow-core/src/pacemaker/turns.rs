//! Decides whether each proposer's turn has succeeded.
//!
//! A *turn* is a leader's ordinary view, or a committee member's rank in a guarded view. It fails if
//! it ends with a nullification or a closure, or if no block is finalized by its deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Accusation, ValidatorIndex, View};

use super::mode::ModeSelector;
use super::timing::GUARD_AGE;
use crate::io::{Context, Timer};

/// Names a turn by its view and, in a guarded view, its rank.
pub(crate) type TurnId = (View, Option<u8>);

struct Turn {
    proposer: ValidatorIndex,
    deadline: Duration,
    has_failed: bool,
}

/// The turns whose outcome has not reached the skip list yet.
#[derive(Default)]
pub(super) struct PendingTurns(BTreeMap<TurnId, Turn>);

impl PendingTurns {
    /// Adds a turn without a deadline, unless it is pending already.
    pub fn open_turn(&mut self, id: TurnId, proposer: ValidatorIndex) {
        self.0.entry(id).or_insert(Turn {
            proposer,
            deadline: Duration::MAX,
            has_failed: false,
        });
    }

    pub fn contains_turn(&self, id: TurnId) -> bool {
        self.0.contains_key(&id)
    }

    /// Makes `deadline` the latest time at which a finalization saves the turn, if it is pending.
    pub fn limit_deadline(&mut self, id: TurnId, deadline: Duration) {
        if let Some(turn) = self.0.get_mut(&id) {
            turn.deadline = turn.deadline.min(deadline);
        }
    }

    /// Fails the turn, if it is pending. No later finalization saves it.
    pub fn fail_turn(&mut self, id: TurnId) {
        if let Some(turn) = self.0.get_mut(&id) {
            turn.has_failed = true;
        }
    }

    /// Removes the turns that have an outcome, and returns those that have failed.
    pub fn take_failed(
        &mut self,
        io: &mut Context,
        mode: &ModeSelector,
        finalized_view: View,
    ) -> Vec<Accusation> {
        let mut failed = Vec::new();
        self.0.retain(|&(view, rank), turn| {
            // A finalization that ends the guard interrupts the committee, which is not at fault.
            let is_interrupted = rank.is_some() && view < finalized_view.plus(GUARD_AGE);
            if !turn.has_failed && (view <= finalized_view || is_interrupted) {
                return false;
            }
            let has_failed =
                turn.has_failed || mode.poll_deadline(io, Timer::ProposerDeadline, turn.deadline);
            let proposer = turn.proposer;
            failed.extend(has_failed.then_some(Accusation { view, proposer }));
            !has_failed
        });
        failed
    }
}
