//! Proposers whose turn was not finalized in time, and whose next turns this validator ends at once.
//!
//! A hostile proposer can therefore stall the chain only once in a long while. The list is local,
//! and only moves a nullify vote earlier or withholds a vote, so a wrong entry cannot affect safety.

use std::time::Duration;

use morrow_types::{ValidatorIndex, View};

use crate::io::{Event, Io, Timer};
use crate::policy::{GUARD_AGE, Timing};

/// A proposer's turn, which succeeds if its view or a later one is finalized by `deadline`.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub view: View,
    pub proposer: ValidatorIndex,
    pub deadline: Duration,
    pub is_guarded: bool,
}

impl Turn {
    /// A finalization that ends the guard excuses its committee, even if it arrives after the view.
    /// Validators that had it earlier may have voted nullify.
    fn is_settled(&self, finalized_view: View) -> bool {
        self.view <= finalized_view
            || (self.is_guarded && self.view < finalized_view.plus(GUARD_AGE))
    }
}

/// A proposer's latest failure. Terms are in views, so that all validators end them together.
#[derive(Clone, Copy)]
struct Listing {
    failed_in: View,
    term: u64,
    /// The first view in which the proposer is no longer skipped.
    end: View,
}

pub(super) struct SkipList {
    /// By proposer.
    listings: Vec<Option<Listing>>,
    turns: Vec<Turn>,
}

impl SkipList {
    pub fn new(validator_count: usize) -> Self {
        Self {
            listings: vec![None; validator_count],
            turns: Vec::new(),
        }
    }

    pub fn is_listed(&self, proposer: ValidatorIndex, view: View) -> bool {
        self.listings[proposer.as_usize()]
            .is_some_and(|listing| listing.failed_in < view && view < listing.end)
    }

    /// Starts to watch `turn`, or moves its deadline earlier.
    pub fn watch_turn(&mut self, turn: Turn) {
        let is_same =
            |other: &&mut Turn| (other.view, other.proposer) == (turn.view, turn.proposer);
        match self.turns.iter_mut().find(is_same) {
            Some(other) => other.deadline = other.deadline.min(turn.deadline),
            None => self.turns.push(turn),
        }
    }

    /// Excuses every proposer of `view`.
    pub fn cancel_turns(&mut self, view: View) {
        self.turns.retain(|turn| turn.view != view);
    }

    /// Call when a quorum has voted for the block of `proposer` in `view`. Most honest validators
    /// do not list it, so an entry here came from a local delay, and could only fail its views.
    pub fn end_listing(&mut self, proposer: ValidatorIndex, view: View) {
        if let Some(listing) = &mut self.listings[proposer.as_usize()] {
            listing.end = listing.end.min(view);
        }
    }

    /// Lists the proposers whose deadline has passed.
    pub fn update(&mut self, io: &mut Io, timing: &Timing, finalized_view: View) {
        self.turns.retain(|turn| !turn.is_settled(finalized_view));
        while let Some(index) = self
            .turns
            .iter()
            .position(|turn| io.poll_timer(Timer::ProposerDeadline, turn.deadline))
        {
            let turn = self.turns.swap_remove(index);
            self.add_listing(io, timing, turn);
        }
    }

    fn add_listing(&mut self, io: &mut Io, timing: &Timing, turn: Turn) {
        let Turn { view, proposer, .. } = turn;
        let term = match self.listings[proposer.as_usize()] {
            _ if proposer == io.index || timing.first_skip_views == 0 => return,
            Some(previous) if view < previous.end => return,
            Some(previous) if view < previous.end.plus(timing.max_skip_views) => previous
                .term
                .saturating_mul(timing.skip_growth_factor)
                .min(timing.max_skip_views),
            _ => timing.first_skip_views,
        };
        let end = view.plus(term);
        self.listings[proposer.as_usize()] = Some(Listing {
            failed_in: view,
            term,
            end,
        });
        io.emit(Event::ProposerListed {
            proposer,
            view,
            end,
        });
        // Half of the validators always keep their turns, however long the network was unstable.
        let max_count = self.listings.len() / 2;
        let mut active: Vec<_> = self
            .listings
            .iter_mut()
            .flatten()
            .filter(|listing| view < listing.end)
            .collect();
        if active.len() > max_count
            && let Some(oldest) = active.iter_mut().min_by_key(|listing| listing.failed_in)
        {
            oldest.end = view;
        }
    }
}
