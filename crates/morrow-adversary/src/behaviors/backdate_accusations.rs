//! `backdate-accusations`: hostile proposers stall in every turn, and stay off the skip list.
//!
//! One honest accusation lets the members make every validator adopt any earlier view for the same
//! proposer. Before a stall they send the earliest view that has not expired. It covers the failed
//! turn, so nobody accuses the proposer, and it expires as early as the rules allow.
//!
//! A member obtains the honest accusation by sending to one validator only, which alone judges its
//! next turn. The stalls begin after the first term, because no earlier view is old enough.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{Accusation, Message, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::member::Member;
use crate::withholding::Withholding;

#[derive(Default)]
pub(super) struct BackdateAccusations {
    withholding: Withholding,
    /// By proposer, the highest view that an honest validator has accused.
    accused_views: BTreeMap<ValidatorIndex, View>,
}

impl BackdateAccusations {
    fn has_honest_accusation(&self, member: &Member, proposer: ValidatorIndex) -> bool {
        (self.accused_views.get(&proposer))
            .is_some_and(|view| member.view < view.plus(member.deadlines.skip_views))
    }

    fn cover_turn(&self, member: &mut Member, view: View, rank: u8) {
        let proposer = member.get_proposer(rank);
        if view == member.view
            && view.0 >= member.deadlines.skip_views
            && member.is_colluder(proposer)
            && self.has_honest_accusation(member, proposer)
        {
            let view = view.plus(1).minus(member.deadlines.skip_views);
            let accusations = Arc::new(vec![Accusation { view, proposer }]);
            member.count_action("backdated-accusation");
            member.send(member.coalition.honest, Message::Accusations(accusations));
        }
    }
}

impl Attack for BackdateAccusations {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Message::Accusations(accusations) = message
            && !member.is_colluder(from)
        {
            for accusation in accusations.iter() {
                let view = self.accused_views.entry(accusation.proposer).or_default();
                *view = accusation.view.max(*view);
            }
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        let is_stalling = matches!(message, Message::Propose { .. } | Message::Repropose { .. })
            && member.view.0 >= member.deadlines.skip_views
            && self.has_honest_accusation(member, member.index);
        if is_stalling {
            member.count_action("silent-leader")
        } else {
            self.withholding.intercept_send(member, to, message)
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        match event {
            Event::Certified(certificate) => {
                if let Subject::Close { view, rank } = certificate.subject {
                    self.cover_turn(member, view, rank + 1);
                }
            }
            Event::EnteredView { view, .. } => {
                if view.0 >= member.deadlines.skip_views * 3 / 4
                    && !self.has_honest_accusation(member, member.index)
                {
                    let accuser = member.draw_honest(0, 1);
                    member.excluded_recipients = member.coalition.honest.subtract(accuser);
                }
                self.cover_turn(member, *view, 0);
            }
            _ => {}
        }
    }
}
