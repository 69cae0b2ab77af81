//! `flood-votes`: in every view, each member casts one valid endorsement per rank, each for a random
//! digest. No two votes conflict, so nobody is blamed, and no two can share a batch verification.

use morrow_core::{Event, get_rank_count};
use morrow_types::{Message, Subject};

use super::Attack;
use crate::member::Member;

pub(super) struct FloodVotes;

impl Attack for FloodVotes {
    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        let Event::EnteredView { view, leader, .. } = *event else {
            return;
        };
        // An early proposal serves no tick, so hostile turns add views.
        if leader == member.index {
            member.force_proposal();
        }
        for rank in 0..get_rank_count(&member.network) {
            let proposal = member.draw_digest();
            let vote = member.sign_vote(Subject::Endorse {
                view,
                rank,
                proposal,
            });
            member.count_action("distinct-endorsement");
            member.send(member.coalition.honest, Message::Vote(vote));
        }
    }
}
