//! `select-guards`: a view whose honest leader is listed is guarded only if a member then proposes.
//!
//! A muted validator votes nullify in hostile views, so only the coalition can finalize them. It holds
//! those finalizations until their deadlines, and releases one early to end a guard that an honest
//! committee member would win. It needs a fault that has put honest proposers on the skip list.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_core::{Event, GUARD_AGE, get_rank_count};
use morrow_types::{Message, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::withholding::Withholding;

#[derive(Default)]
pub(super) struct SelectGuards {
    withholding: Withholding,
    combiner: Combiner,
    finalizations: BTreeMap<View, Message>,
}

impl Attack for SelectGuards {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
            let (subject, mut time) = (certificate.subject, member.now.monotonic);
            let message = Message::Certificate(Arc::new(certificate));
            if let Subject::Finalize { view, .. } = subject {
                self.finalizations.insert(view, message.clone());
                time += member.get_delay(member.deadlines.view_timeout);
            }
            let audience = self.withholding.get_audience(member);
            member.send_at(time, audience, message);
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.mute_validators(member);
        match message {
            Message::Propose { .. } => member.send(self.withholding.exclude_muted(to), message),
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        let Event::EnteredView { view, leader, .. } = *event else {
            return;
        };
        if leader == member.index {
            member.force_proposal();
        }
        (self.finalizations).retain(|other, _| other.plus(GUARD_AGE) > view);
        let mut proposers =
            (0..get_rank_count(&member.network)).map(|rank| member.get_proposer(rank));
        if !member.is_guarded {
            return;
        }
        let winner = proposers.find(|proposer| !member.listed.contains(*proposer));
        if winner.is_some_and(|winner| winner == leader || !member.is_colluder(winner))
            && let Some((_, finalization)) = self.finalizations.pop_first()
        {
            member.count_action("guard-ending-finalization");
            let audience = self.withholding.get_audience(member);
            member.send(audience, finalization);
        }
    }
}
