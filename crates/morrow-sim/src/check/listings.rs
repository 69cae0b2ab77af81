//! The skip list entries that may fail an honest leader's view: those that it earned while the
//! network was unstable, or while it was not allowed to vote.

use std::collections::BTreeMap;

use morrow_types::{ValidatorIndex, View};

pub(super) struct ExcusedListings {
    /// By proposer and observer, the first view that the entry does not cover.
    ends: Vec<BTreeMap<ValidatorIndex, View>>,
    /// By observer, its current view and that view's leader.
    current_turns: Vec<(View, ValidatorIndex)>,
}

impl ExcusedListings {
    pub fn new(validator_count: usize) -> Self {
        Self {
            ends: vec![BTreeMap::new(); validator_count],
            current_turns: vec![(View(0), ValidatorIndex(0)); validator_count],
        }
    }

    pub fn insert_listing(
        &mut self,
        observer: ValidatorIndex,
        proposer: ValidatorIndex,
        end: View,
    ) {
        self.ends[proposer.as_usize()].insert(observer, end);
    }

    pub fn is_listed(&self, proposer: ValidatorIndex, view: View) -> bool {
        self.ends[proposer.as_usize()]
            .values()
            .any(|end| view < *end)
    }

    pub fn observe_entry(&mut self, observer: ValidatorIndex, view: View, leader: ValidatorIndex) {
        self.current_turns[observer.as_usize()] = (view, leader);
    }

    /// The notarization of its current, unguarded view ends the observer's entry for that leader.
    /// The entry still covers that view, in which the observer has already voted nullify.
    pub fn observe_notarization(&mut self, observer: ValidatorIndex, view: View) {
        let (current_view, leader) = self.current_turns[observer.as_usize()];
        if view == current_view
            && let Some(end) = self.ends[leader.as_usize()].get_mut(&observer)
        {
            *end = (*end).min(view.plus(1));
        }
    }

    /// A skip list does not survive a restart.
    pub fn observe_stop(&mut self, observer: ValidatorIndex) {
        for ends in &mut self.ends {
            ends.remove(&observer);
        }
    }
}
