//! The interface between the epoch manager and the validator of one epoch.

use std::time::Duration;

use morrow_types::Transfer;

use super::start::MemberState;
use super::state::Validator;
use crate::consensus::NextEpoch;
use crate::io::{Context, Input, Now, Output, Ticket};
use crate::log::Log;
use crate::voting::VoteState;

/// The honest validator of one epoch, or an adversary that wraps it. It sees only that epoch's
/// messages, and peers only by their index. See [`crate::Machine`] for the order of calls.
pub trait EpochMachine: Send {
    /// Returns the honest validator.
    fn get_validator(&self) -> &Validator;
    /// Returns the honest validator, to which the caller may add outputs.
    fn get_validator_mut(&mut self) -> &mut Validator;
    /// Ends the machine, whose jobs have all finished and whose writes are all synced.
    fn into_validator(self: Box<Self>) -> Validator;

    /// Applies one input.
    fn handle(&mut self, now: Now, input: Input) {
        self.get_validator_mut().handle_input(now, input);
    }

    /// Returns the next output.
    fn poll_output(&mut self) -> Option<Output> {
        self.get_validator_mut().io.pop_output()
    }

    /// Returns the monotonic time of the next [`Input::Tick`].
    fn get_deadline(&self) -> Duration {
        self.get_validator().io.get_next_timer().0
    }

    /// Sets the configurations that can end the epoch. A tick follows.
    fn set_next_epochs(&mut self, next_epochs: Vec<NextEpoch>) {
        self.get_validator_mut().consensus.next_epochs = next_epochs;
    }
}

impl EpochMachine for Validator {
    fn get_validator(&self) -> &Validator {
        self
    }

    fn get_validator_mut(&mut self) -> &mut Validator {
        self
    }

    fn into_validator(self: Box<Self>) -> Validator {
        *self
    }
}

impl Validator {
    pub(crate) fn get_io(&self) -> &Context {
        &self.io
    }

    pub(crate) fn get_io_mut(&mut self) -> &mut Context {
        &mut self.io
    }

    pub(crate) fn get_log(&self) -> &Log {
        &self.log
    }

    pub(crate) fn get_vote_state(&self) -> VoteState {
        self.consensus.voter.get_state()
    }

    /// Also returns the submissions that have no answer.
    pub(crate) fn into_state(self) -> (MemberState, Vec<(Ticket, Transfer)>) {
        let state = MemberState {
            votes: self.get_vote_state(),
            log_counts: self.io.get_log_counts(),
            log: self.log,
        };
        (state, self.lanes.into_submissions())
    }
}
