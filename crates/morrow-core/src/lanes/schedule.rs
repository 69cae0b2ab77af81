//! When the lanes' work must be prompt, and when it may wait for more of its kind.

use std::time::Duration;

use crate::io::Io;
use crate::policy::delays::PROMPT_LEAD;
use crate::policy::{Ticks, Timing};

/// What consensus expects next.
#[derive(Clone, Copy)]
pub(crate) struct LaneSchedule<'a> {
    /// The times at which blocks are due in the current mode.
    pub ticks: Ticks,
    pub timing: &'a Timing,
    pub is_block_due: bool,
    /// Whether consensus has just broadcast a message.
    pub is_broadcasting: bool,
}

impl LaneSchedule<'_> {
    /// Returns the time from which a wait could make a batch miss the next block.
    pub(super) fn get_prompt_time(&self, io: &Io) -> Duration {
        match self.is_block_due {
            true => Duration::ZERO,
            false => (self.ticks.get_next_tick(io.now)).saturating_sub(io.get_delay(PROMPT_LEAD)),
        }
    }
}
