//! The start and the end of a validator's epoch.

use super::state::Validator;
use crate::consensus::NextEpoch;
use crate::machine::{EpochMachine, EpochStart, Inheritance};

impl EpochMachine for Validator {
    fn start_epoch(&mut self, start: EpochStart) {
        self.lanes.apply_policies(&self.io, start.configuration);
        if start.log.is_some() {
            self.policy.record_handover(&self.io);
        }
        start.resume_log(&self.io, &mut self.log);
        self.update_position();
    }

    fn set_next_epochs(&mut self, next_epochs: Vec<NextEpoch>) {
        self.consensus.next_epochs = next_epochs;
    }

    fn into_inheritance(self: Box<Self>) -> Inheritance {
        Inheritance {
            log: self.log,
            submissions: self.lanes.into_submissions(),
        }
    }
}
