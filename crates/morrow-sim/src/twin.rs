//! One of two processes that share a key.

use std::sync::Arc;
use std::time::Duration;

use morrow_core::{
    EpochMachine, EpochStart, Inheritance, Input, Machine, NextEpoch, Now, Output, Status,
    Validator,
};
use morrow_types::Message;

/// The honest validator, except that it never hears of its twin's votes. An honest process stops
/// voting when it does, which would end the attack.
pub(crate) struct Twin(pub Validator);

impl Machine for Twin {
    fn handle(&mut self, now: Now, mut input: Input) {
        if let Input::Message {
            message: Message::RestartAnswer(answer),
            ..
        } = &mut input
        {
            Arc::make_mut(answer).vote = None;
        }
        self.0.handle(now, input);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output()
    }

    fn get_deadline(&self) -> Duration {
        self.0.get_deadline()
    }

    fn get_status(&self, now: Now) -> Status {
        self.0.get_status(now)
    }
}

impl EpochMachine for Twin {
    fn start_epoch(&mut self, start: EpochStart) {
        self.0.start_epoch(start);
    }

    fn set_next_epochs(&mut self, next_epochs: Vec<NextEpoch>) {
        self.0.set_next_epochs(next_epochs);
    }

    fn into_inheritance(self: Box<Self>) -> Inheritance {
        Box::new(self.0).into_inheritance()
    }
}
