//! The interface that each behavior implements.

use std::time::Duration;

use morrow_core::{Event, Ticket};
use morrow_types::{DurableBlock, Message, Transfer, ValidatorIndex, ValidatorSet};

use crate::member::Member;
use crate::withholding::Withholding;

/// The hooks of one member's behavior. The defaults act as an honest validator.
pub(crate) trait Attack: Send {
    /// Returns whether the behavior builds on [`Withholding`]. The wrapped validator then gets no
    /// consensus vote and no submission.
    fn is_withholding(&self) -> bool {
        false
    }

    fn observe_message(&mut self, _: &mut Member, _from: ValidatorIndex, _: &Message) {}

    /// Sees a peer's message, and returns whether the wrapped validator gets it.
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        self.observe_message(member, from, message);
        !self.is_withholding() || Withholding::is_passed(member, from, message)
    }

    /// Takes a message that the wrapped validator is sending.
    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        member.send(to, message);
    }

    /// Returns whether a message of the wrapped validator must leave, whatever other behaviors run.
    fn requires_message(&self, _: &Member, _: &Message) -> bool {
        false
    }

    /// Returns whether clients' transfers reach the wrapped validator. If not, they get no answer.
    fn takes_submissions(&self) -> bool {
        !self.is_withholding()
    }

    /// Removes the submissions that the wrapped validator does not get now.
    fn intercept_submissions(&mut self, _: &mut Member, _: &mut Vec<(Ticket, Transfer)>) {}

    fn observe_event(&mut self, _: &mut Member, _: &Event) {}

    /// Is called while the behavior is inactive too, so it must send nothing.
    fn observe_block(&mut self, _: &mut Member, _: &DurableBlock) {}

    /// Returns when [`Self::handle_deadline`] is next called.
    fn get_deadline(&self) -> Duration {
        Duration::MAX
    }

    fn handle_deadline(&mut self, _: &mut Member) {}
}
