//! `rotate-skip-list`: every honest leader is listed as soon as it is elected.
//!
//! One slow honest validator accuses every leader. Later the members complete the accusation of each
//! new leader while it waits for its tick, with the lowest view that evicts another entry. The list
//! never exceeds f entries, and yet nearly every honest turn would be skipped.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{Accusation, Message, ValidatorIndex, View};

use super::Attack;
use crate::member::Member;

#[derive(Default)]
pub(super) struct RotateSkipList {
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
    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        match *event {
            Event::ProposerListed { proposer, view, .. } => {
                self.listed_views.insert(proposer, view);
            }
            Event::EnteredView { leader, .. }
                if !member.is_colluder(leader) && !member.listed.contains(leader) =>
            {
                self.accuse_leader(member)
            }
            _ => {}
        }
    }
}
