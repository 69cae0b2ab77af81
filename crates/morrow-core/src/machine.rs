//! The interface between a validator and its driver, which is the node or the simulator.
//!
//! A driver passes each input to [`Machine::handle`], drains [`Machine::poll_output`], and passes
//! [`crate::Input::Tick`] once [`Machine::get_deadline`] is reached. It may handle several inputs before it
//! drains the outputs. It may lose messages, but never a write or a job.

use std::time::Duration;

use crate::io::{MemberInput, MemberOutput, Now};
use crate::status::Status;

/// One member for the whole run of its process, in every epoch.
pub trait Machine: Send {
    /// Applies one input.
    fn handle(&mut self, now: Now, input: MemberInput);
    /// Returns the next output.
    fn poll_output(&mut self) -> Option<MemberOutput>;
    /// Returns the monotonic time of the next [`crate::Input::Tick`]. It is cheap, and may be in the past.
    fn get_deadline(&self) -> Duration;
    /// Returns a snapshot for operators. Its cost is linear in the number of validators.
    fn get_status(&self, now: Now) -> Status;
}
