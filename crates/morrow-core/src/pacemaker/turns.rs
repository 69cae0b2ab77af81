//! Decides whether each proposer's turn has succeeded.
//!
//! A *turn* is a leader's ordinary view, or a committee member's rank in a guarded view. It fails if
//! it ends with a nullification or a closure, or if no block is finalized by its deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Accusation, ValidatorIndex, View};

use super::timing::GUARD_AGE;

/// Names a turn by its view and, in a guarded view, its rank.
pub(crate) type TurnId = (View, Option<u8>);

struct Turn {
    proposer: ValidatorIndex,
    /// False if a failure would say nothing about the proposer.
    is_accusable: bool,
    /// The deadline runs from here.
    started_at: Option<Duration>,
    has_failed: bool,
}

pub(super) enum TurnOutcome {
    /// A block was finalized before the deadline, which ran from `started_at`.
    Finalized {
        rank: Option<u8>,
        started_at: Option<Duration>,
    },
    Failed(Option<Accusation>),
}

/// The turns that have no outcome yet.
#[derive(Default)]
pub(super) struct PendingTurns {
    turns: BTreeMap<TurnId, Turn>,
    latest_id: Option<TurnId>,
}

impl PendingTurns {
    /// Adds a turn without a deadline, unless it is the latest one, which may have ended already. While
    /// its proposer cannot be accused, `is_accusable` is asked again.
    pub fn open_turn(
        &mut self,
        id: TurnId,
        proposer: ValidatorIndex,
        is_accusable: impl FnOnce() -> bool,
    ) {
        if self.latest_id.replace(id) != Some(id) {
            let turn = Turn {
                proposer,
                is_accusable: false,
                started_at: None,
                has_failed: false,
            };
            self.turns.insert(id, turn);
        }
        if let Some(turn) = self.turns.get_mut(&id) {
            turn.is_accusable = turn.is_accusable || is_accusable();
        }
    }

    /// Starts the deadline of the turn, if it is pending and has none.
    pub fn start_deadline(&mut self, id: TurnId, started_at: Duration) {
        if let Some(turn) = self.turns.get_mut(&id) {
            turn.started_at.get_or_insert(started_at);
        }
    }

    /// Fails the turn, if it is pending. No later finalization saves it.
    pub fn fail_turn(&mut self, id: TurnId) {
        if let Some(turn) = self.turns.get_mut(&id) {
            turn.has_failed = true;
        }
    }

    /// Removes the turns that have ended, and returns their proposers and outcomes, the oldest first.
    /// `poll_deadline` takes a turn's rank and start, and returns whether its deadline has passed.
    pub fn take_outcomes(
        &mut self,
        finalized_view: View,
        mut poll_deadline: impl FnMut(Option<u8>, Duration) -> bool,
    ) -> Vec<(ValidatorIndex, TurnOutcome)> {
        let (mut outcomes, mut successful_view) = (Vec::new(), None);
        self.turns.retain(|&(view, rank), turn| {
            let (proposer, started_at) = (turn.proposer, turn.started_at);
            if !turn.has_failed && view <= finalized_view {
                // Later ranks start while the successful one is still being confirmed.
                if successful_view.replace(view) != Some(view) {
                    outcomes.push((proposer, TurnOutcome::Finalized { rank, started_at }));
                }
                return false;
            }
            // A finalization that ends the guard interrupts the committee, which is not at fault.
            if !turn.has_failed && rank.is_some() && view < finalized_view.plus(GUARD_AGE) {
                return false;
            }
            let has_failed =
                turn.has_failed || started_at.is_some_and(|time| poll_deadline(rank, time));
            let accusation = turn.is_accusable.then_some(Accusation { view, proposer });
            outcomes.extend(has_failed.then_some((proposer, TurnOutcome::Failed(accusation))));
            !has_failed
        });
        outcomes
    }
}
