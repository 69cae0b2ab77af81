//! `invalid-shares`: every vote has random shares under a valid identity signature. Everything
//! else is honest, so the votes arrive in time to spoil every batch check.

use std::sync::Arc;

use morrow_types::{Message, ValidatorSet};

use super::Attack;
use crate::member::Member;

pub(super) struct InvalidShares;

impl Attack for InvalidShares {
    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, mut message: Message) {
        if let Message::Vote(vote) = &mut message {
            let statement = vote.subject.to_vote_statement(&member.network);
            vote.shares = Arc::new(member.forger.sign_garbage(&statement, 0));
            member.count_action("invalid-share");
        }
        member.send(to, message);
    }
}
