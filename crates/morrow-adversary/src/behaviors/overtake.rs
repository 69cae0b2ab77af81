//! `overtake`: hostile leaders run their views at full speed with a minimal quorum, so that the
//! other validators get a later view's certificate before an earlier one.
//!
//! A validator that votes finalize only in the view that it has just left then skips some views,
//! and they never finalize. That includes the honest view before them, and guarded views.
//! Of a run of hostile views, only the last finalization is released, ahead of all the others.

use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{Message, Subject, ValidatorIndex, ValidatorSet, get_fault_count};

use super::Attack;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::withholding::Withholding;

#[derive(Default)]
pub(super) struct Overtake {
    withholding: Withholding,
    combiner: Combiner,
}

/// Leaves out the last of three sites, because a validator forwards a certificate within its own
/// site at once.
fn select_fast_validators(member: &Member) -> ValidatorSet {
    let fault_count = get_fault_count(member.network.validator_count);
    let remote = member
        .coalition
        .honest
        .iter()
        .filter(|index| index.0 % 3 == 2);
    member
        .coalition
        .everyone
        .subtract(remote.take(fault_count).collect())
}

impl Attack for Overtake {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Message::Vote(vote) = message
            && let Subject::Endorse { view, rank, .. } = vote.subject
        {
            member.send_to(from, Message::CandidateHeld { view, rank });
        }
        if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
            let recipients = if member.is_colluder_elected(&certificate) == Some(false) {
                member.coalition.everyone
            } else if matches!(certificate.subject, Subject::Finalize { .. }) {
                ValidatorSet::default()
            } else {
                member.count_action("overtaking-certificate");
                select_fast_validators(member)
            };
            member.send(recipients, Message::Certificate(Arc::new(certificate)));
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { .. } => member.send(select_fast_validators(member), message),
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if matches!(event, Event::EnteredView { leader, .. } if *leader == member.index) {
            member.force_proposal();
        }
    }
}
