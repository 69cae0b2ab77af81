//! One of two processes that share a key.

use std::sync::Arc;

use morrow_core::{EpochMachine, Input, Now, Validator};
use morrow_types::Message;

/// The honest validator, except that it never hears of its twin's votes. An honest process stops
/// voting when it does, which would end the attack.
pub(crate) struct Twin(pub Validator);

impl EpochMachine for Twin {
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

    fn get_validator(&self) -> &Validator {
        &self.0
    }

    fn get_validator_mut(&mut self) -> &mut Validator {
        &mut self.0
    }

    fn into_validator(self: Box<Self>) -> Validator {
        self.0
    }
}
