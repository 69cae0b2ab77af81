//! `delay-accusations`: attacks the agreement on the skip list.
//!
//! One honest accusation and the members' f make an accusation supported. The members add theirs for
//! a random earlier view, during a turn and at some validators only, and withdraw it in the next
//! view. Lists then differ while the turn is in progress, which must not get its leader accused.

use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{Accusation, Message, ValidatorSet, View};

use super::Attack;
use crate::member::Member;

pub(super) struct DelayAccusations;

impl Attack for DelayAccusations {
    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        let Event::EnteredView { view, leader, .. } = *event else {
            return;
        };
        let mut random = member.create_shared_random("delay-accusations", view.0);
        let honest = member.coalition.honest;
        // With f targets, exactly f + 1 honest validators can hold the accusation.
        let target_count = if random.bool() {
            member.coalition.members.len()
        } else {
            random.usize(1..=honest.len())
        };
        // Another proposer's listing can evict the leader.
        let proposers = match random.u8(..4) {
            0 => member.draw_honest(!view.0, 1),
            _ => ValidatorSet::from_iter([leader]),
        };
        let first_view = member.network.get_root().0.plus(1);
        let accused_view = View(random.u64(first_view.0..=view.0));
        let accusations = proposers.iter().map(|proposer| Accusation {
            view: accused_view,
            proposer,
        });
        let send_at = member.get_next_tick().saturating_sub(member.get_delay(100))
            + member.get_delay(random.u32(..300));
        member.count_action("delayed-accusation");
        member.send(honest, Message::Accusations(Arc::default()));
        let targets = member.draw_honest(view.0, target_count);
        member.send_at(
            send_at,
            targets,
            Message::Accusations(Arc::new(accusations.collect())),
        );
    }
}
