//! `rotate-skip-list`: an honest leader is listed after its election, and before its view opens.
//!
//! One slow honest validator has accused every leader. A hostile leader's proposal goes to a minimal
//! quorum, so the members learn the next leader first. They complete its accusation with the lowest view
//! that evicts another entry, and then release the notarization. The list never exceeds f entries, and
//! yet it would hold every honest leader that follows a hostile one.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{Accusation, Message, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::withholding::Withholding;

/// The time in which an accusation becomes effective, in percent of Δ.
const RELEASE_DELAY: u32 = 150;

#[derive(Default)]
pub(super) struct RotateSkipList {
    withholding: Withholding,
    combiner: Combiner,
    /// The latest ordinary view with a hostile leader.
    hostile_view: View,
    /// By proposer, the accused view of its latest listing.
    listed_views: BTreeMap<ValidatorIndex, View>,
}

impl RotateSkipList {
    fn accuse_leader(&self, member: &mut Member) {
        let mut views = Vec::from_iter(self.listed_views.values().copied());
        views.sort_unstable();
        let oldest_entry = views
            .into_iter()
            .nth_back(member.coalition.members.len() - 1);
        let accusation = Accusation {
            view: oldest_entry.unwrap_or(member.network.get_root().0).plus(1),
            proposer: member.leader,
        };
        member.count_action("accused-leader");
        member.broadcast(Message::Accusations(Arc::new(vec![accusation])));
    }
}

impl Attack for RotateSkipList {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Message::Vote(vote) = message
            && matches!(vote.subject, Subject::Notarize { view, .. } if view == self.hostile_view)
            && let Some(certificate) = self.combiner.mirror_vote(member, from, message)
        {
            let message = Message::Certificate(Arc::new(certificate));
            let time = member.now.monotonic + member.get_delay(RELEASE_DELAY);
            member.send_at(time, member.coalition.honest, message.clone());
            member.send(member.coalition.members, message);
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { .. } if !member.is_guarded => {
                member.send(member.draw_minimal_quorum(member.view), message)
            }
            // The coordinator's own validator learns the notarization from the other members.
            Message::Certificate(_) => member.send_privately(to, message),
            _ => self.withholding.intercept_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        match *event {
            Event::ProposerListed { proposer, view, .. } => {
                self.listed_views.insert(proposer, view);
            }
            Event::EnteredView {
                view,
                leader,
                is_guarded: false,
            } => {
                if member.is_colluder(leader) {
                    self.hostile_view = view;
                } else if view == self.hostile_view.plus(1) && !member.listed.contains(leader) {
                    self.accuse_leader(member);
                }
            }
            _ => {}
        }
    }
}
