//! `offset-shares`: every share is wrong by a multiple of one point, and the multiples add up to
//! zero. A batch check without random weights accepts them.

use std::sync::Arc;

use morrow_types::{Message, ValidatorSet};

use super::Attack;
use crate::member::Member;

pub(super) struct OffsetShares;

impl Attack for OffsetShares {
    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, mut message: Message) {
        if let Message::Vote(vote) = &mut message {
            let statement = vote.subject.to_vote_statement(&member.network);
            let members = member.coalition.members;
            let position = members.iter().take_while(|i| *i < member.index).count();
            let offset = get_pair_offset(position, members.len());
            let is_odd_view = vote.subject.get_view().is_some_and(|view| view.0 % 2 == 1);
            let seed_offset = if statement.seed.is_some() && (is_odd_view || members.len() == 1) {
                member.count_action("offset-within-vote");
                -offset
            } else {
                member.count_action("offset-across-signers");
                offset
            };
            let forger = &member.forger;
            vote.shares = Arc::new(forger.sign_with_offsets(&statement, offset, seed_offset));
        }
        member.send(to, message);
    }
}

/// Neighbors cancel each other, so that a batch need not hold every member. If `member_count` is
/// odd, the last three do.
fn get_pair_offset(position: usize, member_count: usize) -> i64 {
    match position % 2 {
        0 => 1,
        _ if position + 2 == member_count => -2,
        _ => -1,
    }
}

#[test]
fn offsets_of_all_members_cancel() {
    for member_count in 2..100 {
        let offsets = (0..member_count).map(|position| get_pair_offset(position, member_count));
        assert_eq!(offsets.sum::<i64>(), 0, "member_count = {member_count}");
    }
}
