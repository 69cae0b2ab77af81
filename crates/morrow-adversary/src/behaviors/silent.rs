//! `silent`: the connections stay open and carry nothing.

use morrow_types::{Message, ValidatorIndex, ValidatorSet};

use super::Attack;
use crate::member::Member;

pub(super) struct Silent;

impl Attack for Silent {
    fn takes_submissions(&self) -> bool {
        false
    }

    /// The driver answers a block request by itself, so the request must not get that far.
    fn intercept_receive(&mut self, _: &mut Member, _: ValidatorIndex, _: &Message) -> bool {
        false
    }

    fn intercept_send(&mut self, member: &mut Member, _: ValidatorSet, _: Message) {
        member.count_action("dropped-message");
    }
}
