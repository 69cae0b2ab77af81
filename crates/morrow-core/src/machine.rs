//! The interface between a validator and its driver, which is the node or the simulator.
//!
//! A driver passes each input to [`Machine::handle`], drains [`Machine::poll_output`], and passes
//! [`Input::Tick`] once [`Machine::get_deadline`] is reached. It may handle several inputs before it
//! drains the outputs. It may lose messages, but never a write or a job.

use std::time::Duration;

use crate::io::{Input, Now, Output};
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
