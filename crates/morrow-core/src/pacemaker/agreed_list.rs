//! The skip list that all validators agree on: the f most recent effective accusations.
//!
//! 1. A validator accuses the proposer of a failed turn.
//! 2. The turn may be *covered*: the validator holds an earlier accusation of that proposer for which
//!    some honest validator may have skipped it. The validator then only raises that accusation as far
//!    as it can without changing its expiry. Otherwise a listing would renew itself.
//! 3. It adopts supported accusations, and broadcasts all that it holds. See `accusations`.
//! 4. An effective accusation lists its proposer until it expires, or until f more recent ones
//!    evict it.
//! 5. A listed proposer is skipped only for an accusation that was effective `ACCUSATION_SPREAD`
//!    before the view opened, and that every honest validator therefore has.
//!
//! At most f honest proposers are listed, so f hostile ones remain a minority of the others. Without
//! rule 5, hostile validators could change the list after each election, or show each validator another.
//!
//! Given one honest accusation, hostile validators can make every validator adopt any earlier view,
//! and so cover a turn with an accusation that is about to expire or to be evicted. Accusations
//! therefore expire together, twice per term, and rule 2 leaves no lower view to cover the next turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use morrow_types::{Accusation, Network, ValidatorIndex, View};

use super::accusations::{AccusationTable, EffectiveAccusations, NO_VIEW, iter_accusations};
use super::delays::{ACCUSATION_GAP, ACCUSATION_RESEND_PERIOD, ACCUSATION_SPREAD};
use super::skip_list::{SkipOutput, SkipPolicy};
use crate::io::DeltaPercent;

/// A turn is judged within this many views, at this validator and at its peers.
const MAX_TURN_AGE_VIEWS: u64 = 32;
/// How many of a peer's messages may arrive together, as they do after a stalled connection.
const MESSAGE_BURST_COUNT: u32 = 8;

pub(super) struct AgreedList {
    network: Network,
    index: ValidatorIndex,
    /// The most views from an accused view to the expiry of its accusation.
    term: u64,
    view: View,
    /// This validator's own entries are those that it has broadcast.
    table: AccusationTable,
    /// By proposer, the highest view that this validator has accused or adopted.
    held_views: Vec<View>,
    /// A recent copy of the effective accusations, and the time at which it was taken.
    sample: (EffectiveAccusations, Duration),
    /// An earlier copy, which every honest validator had reached when the current view opened.
    common: EffectiveAccusations,
    /// By recent view, a cutoff that every honest validator had reached when the view opened.
    common_cutoffs: BTreeMap<View, Accusation>,
    /// By peer, the time at which its token bucket is full again.
    refilled_at: Vec<Duration>,
    has_unsent_views: bool,
    broadcast_allowed_at: Duration,
    resend_at: Duration,
    outputs: VecDeque<SkipOutput>,
}

impl AgreedList {
    pub fn new(network: Network, index: ValidatorIndex, term: u64) -> Self {
        let table = AccusationTable::new(network.validator_count);
        let effective = table.get_effective().clone();
        Self {
            network,
            index,
            term,
            view: NO_VIEW,
            table,
            held_views: vec![NO_VIEW; network.validator_count],
            sample: (effective.clone(), Duration::ZERO),
            common: effective,
            common_cutoffs: BTreeMap::new(),
            refilled_at: vec![Duration::ZERO; network.validator_count],
            has_unsent_views: false,
            broadcast_allowed_at: Duration::ZERO,
            resend_at: Duration::ZERO,
            outputs: VecDeque::new(),
        }
    }

    fn get_delay(&self, delay: DeltaPercent) -> Duration {
        self.network.get_delay(delay.0)
    }

    /// Returns the views whose accusations expire together with one of `accused_view`.
    fn get_half_term(&self, accused_view: View) -> RangeInclusive<View> {
        let view_count = (self.term / 2).max(1);
        let first_view = accused_view.minus(accused_view.0 % view_count);
        first_view..=first_view.plus(view_count - 1)
    }

    fn get_expiry(&self, accused_view: View) -> View {
        self.get_half_term(accused_view).start().plus(self.term)
    }

    fn is_unexpired(&self, accused_view: View, view: View) -> bool {
        accused_view != NO_VIEW && view < self.get_expiry(accused_view)
    }

    /// An accusation that has just expired still covers turns that a peer has yet to judge.
    fn is_relevant(&self, accused_view: View) -> bool {
        self.is_unexpired(accused_view, self.view.minus(MAX_TURN_AGE_VIEWS))
    }

    fn is_covered(&self, turn: Accusation) -> bool {
        let held = Accusation {
            view: self.held_views[turn.proposer.as_usize()],
            ..turn
        };
        let cutoff = self.common_cutoffs.get(&turn.view);
        self.is_unexpired(held.view, turn.view) && Some(&held) > cutoff
    }

    /// Returns whether `accusation` is higher than the one that was held.
    fn hold_accusation(&mut self, accusation: Accusation) -> bool {
        let held_view = &mut self.held_views[accusation.proposer.as_usize()];
        let is_higher = accusation.view > *held_view;
        *held_view = accusation.view.max(*held_view);
        self.has_unsent_views |= is_higher;
        is_higher
    }

    fn is_in_list(&self, accusation: Accusation) -> bool {
        self.is_unexpired(accusation.view, self.view)
            && accusation > self.table.get_effective().cutoff
    }

    /// Returns whether this validator has adopted an accusation, or an effective one has changed.
    fn update_table(
        &mut self,
        now: Duration,
        sender: ValidatorIndex,
        accusations: &[Accusation],
    ) -> bool {
        let update = self.table.replace_accusations(sender, accusations);
        let mut has_changed = !update.effective.is_empty();
        // A sample with a change is never replaced, so further changes cannot postpone that one.
        if has_changed && self.sample.0 == self.common {
            self.sample = (self.table.get_effective().clone(), now);
        }
        for accusation in update.supported {
            has_changed |= self.is_relevant(accusation.view) && self.hold_accusation(accusation);
        }
        for accusation in update.effective {
            if self.is_listed(accusation.proposer) {
                let end = self.get_expiry(accusation.view);
                self.outputs.push_back(SkipOutput::Listed(accusation, end));
            }
        }
        has_changed
    }

    fn broadcast_accusations(&mut self, now: Duration) {
        self.has_unsent_views = false;
        self.resend_at = now + self.get_delay(ACCUSATION_RESEND_PERIOD);
        let held = iter_accusations(self.held_views.iter().copied());
        let held = Vec::from_iter(held.filter(|accusation| self.is_relevant(accusation.view)));
        // An empty message withdraws the accusations of an earlier run. Those matter only to a peer
        // that has adopted them, and such a peer sends accusations itself.
        if held.is_empty() && !self.is_relevant(self.table.get_highest_view()) {
            return;
        }
        self.broadcast_allowed_at = now + self.get_delay(ACCUSATION_GAP);
        self.update_table(now, self.index, &held);
        self.outputs.push_back(SkipOutput::Broadcast(held));
    }

    /// Allows `peer` twice the highest message rate of an honest validator.
    fn charge_message(&mut self, now: Duration, peer: ValidatorIndex) -> bool {
        let cost = self.get_delay(ACCUSATION_GAP) / 2;
        let refilled_at = &mut self.refilled_at[peer.as_usize()];
        let is_allowed = *refilled_at < now + cost * MESSAGE_BURST_COUNT;
        if is_allowed {
            *refilled_at = now.max(*refilled_at) + cost;
        }
        is_allowed
    }
}

impl SkipPolicy for AgreedList {
    fn enter_view(&mut self, now: Duration, view: View) {
        self.view = view;
        if now >= self.sample.1 + self.get_delay(ACCUSATION_SPREAD) {
            let sample = (self.table.get_effective().clone(), now);
            (self.common, _) = std::mem::replace(&mut self.sample, sample);
        }
        self.common_cutoffs = self
            .common_cutoffs
            .split_off(&view.minus(MAX_TURN_AGE_VIEWS));
        self.common_cutoffs.insert(view, self.common.cutoff);
    }

    fn is_listed(&self, proposer: ValidatorIndex) -> bool {
        self.is_in_list(self.table.get_effective().get_accusation(proposer))
    }

    fn is_skipped(&self, proposer: ValidatorIndex) -> bool {
        self.is_listed(proposer) && self.is_in_list(self.common.get_accusation(proposer))
    }

    fn record_failure(&mut self, _: Duration, turn: Accusation) {
        if self.is_covered(turn) {
            let half_term = self.get_half_term(self.held_views[turn.proposer.as_usize()]);
            let view = turn.view.min(*half_term.end());
            self.hold_accusation(Accusation { view, ..turn });
        } else if self.is_unexpired(turn.view, self.view) && self.hold_accusation(turn) {
            self.outputs.push_back(SkipOutput::Accused(turn));
        }
    }

    fn receive_accusations(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        accusations: &[Accusation],
    ) -> bool {
        self.charge_message(now, from) && self.update_table(now, from, accusations)
    }

    fn list_sent_accusations(&self) -> Vec<Accusation> {
        let sent = self.table.iter_sent(self.index);
        sent.filter(|accusation| self.is_relevant(accusation.view))
            .collect()
    }

    fn list_listings(&self) -> Vec<Accusation> {
        let effective = self.table.get_effective();
        let accusations = (self.network.iter_validators()).map(|it| effective.get_accusation(it));
        accusations.filter(|it| self.is_in_list(*it)).collect()
    }

    fn restore_listings(&mut self, listings: &[Accusation]) {
        // A backdated view can make a record look like one of the previous epoch.
        let network = self.network;
        for accusation in listings.iter().filter(|it| network.contains(it.proposer)) {
            self.hold_accusation(*accusation);
        }
    }

    fn poll_output(&mut self, now: Duration) -> Option<SkipOutput> {
        if now >= self.get_deadline() {
            self.broadcast_accusations(now);
        }
        self.outputs.pop_front()
    }

    /// Hostile validators can raise a supported view in thousands of small steps. The gap between
    /// broadcasts keeps that from multiplying this validator's traffic.
    fn get_deadline(&self) -> Duration {
        if self.has_unsent_views {
            self.broadcast_allowed_at
        } else {
            self.resend_at
        }
    }
}
