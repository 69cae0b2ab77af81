//! The interface between a validator and its driver, which is the node or the simulator.
//!
//! A driver passes each input to [`Machine::handle`], drains [`Machine::poll_output`], and passes
//! [`Input::Tick`] once [`Machine::get_deadline`] is reached. It may handle several inputs before it
//! drains the outputs. It may lose messages, but never a write or a job.

use std::time::Duration;

use morrow_types::{Configuration, Handover, Transfer};

use crate::consensus::NextEpoch;
use crate::io::{Input, Io, Now, Output, Ticket};
use crate::log::Log;
use crate::policy::BoundaryRules;
use crate::status::Status;

/// An honest validator, or an adversary in its place.
pub trait Machine: Send {
    /// Applies one input.
    fn handle(&mut self, now: Now, input: Input);
    /// Returns the next output.
    fn poll_output(&mut self) -> Option<Output>;
    /// Returns the monotonic time of the next [`Input::Tick`]. It is cheap, and may be in the past.
    fn get_deadline(&self) -> Duration;
    /// Returns a snapshot for operators. Its cost is linear in the number of validators.
    fn get_status(&self, now: Now) -> Status;
}

/// What outlives an epoch: the log with its duplicate window, and the submissions without an answer.
pub struct Inheritance {
    pub(crate) log: Log,
    pub(crate) submissions: Vec<(Ticket, Transfer)>,
}

/// The first thing that an [`EpochMachine`] is told.
pub struct EpochStart<'a> {
    pub(crate) configuration: &'a Configuration,
    pub(crate) handover: Option<&'a Handover>,
    pub(crate) rules: BoundaryRules,
    /// The previous machine's log. The first machine of a run restores its own.
    pub(crate) log: Option<Log>,
}

impl EpochStart<'_> {
    pub(crate) fn resume_log(self, io: &Io, log: &mut Log) {
        if let Some(inherited) = self.log {
            *log = inherited;
            log.enter_epoch(io);
        }
        log.rules = self.rules;
        if let Some(handover) = self.handover {
            log.add_handover(io, handover);
        }
    }
}

/// A machine for one epoch, which a [`crate::EpochManager`] runs and replaces.
pub trait EpochMachine: Machine {
    /// Called once, before any input.
    fn start_epoch(&mut self, start: EpochStart);
    /// Sets the configurations that can end the epoch. A tick follows.
    fn set_next_epochs(&mut self, next_epochs: Vec<NextEpoch>);
    /// Ends the machine, whose jobs have all finished and whose writes are all synced.
    fn into_inheritance(self: Box<Self>) -> Inheritance;
}
