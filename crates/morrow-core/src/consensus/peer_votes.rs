//! Which peers have voted notarize, nullify or close in the views around the current one.
//!
//! The link authenticates the sender, so these counts need not wait for the check of a vote's shares.
//! They move this validator's votes and requests, and never stand in for a certificate.

use std::collections::BTreeMap;

use morrow_crypto::Digest;
use morrow_types::{Network, Subject, ValidatorIndex, ValidatorSet, View};

use crate::pacemaker::get_rank_count;

/// Votes are remembered for this many views ahead. A validator that is further behind advances on
/// forwarded certificates.
const MAX_VIEW_LEAD: u64 = 8;

#[derive(Default)]
pub(super) struct ViewVotes {
    /// The senders of a notarize or a nullify vote.
    voters: ValidatorSet,
    pub nullify_voters: ValidatorSet,
    /// A peer is listed only if its first vote was for that proposal, which bounds the entries.
    pub notarize_voters: BTreeMap<Digest, ValidatorSet>,
    /// The senders of close votes, by rank.
    pub close_voters: BTreeMap<u8, ValidatorSet>,
    /// The senders of `CandidateHeld`, including this validator, by rank.
    pub candidate_holders: BTreeMap<u8, ValidatorSet>,
}

#[derive(Default)]
pub(super) struct PeerVotes {
    view: View,
    votes: BTreeMap<View, ViewVotes>,
}

impl PeerVotes {
    /// Keeps the previous view, whose proposal may still be missing.
    pub fn enter_view(&mut self, view: View) {
        self.view = view;
        self.votes = self.votes.split_off(&view.minus(1));
    }

    pub fn get_votes(&self, view: View) -> Option<&ViewVotes> {
        self.votes.get(&view)
    }

    /// Returns `None` if `view` is too far from the current one.
    pub fn get_votes_mut(&mut self, view: View) -> Option<&mut ViewVotes> {
        let views = self.view.minus(1)..=self.view.plus(MAX_VIEW_LEAD);
        (views.contains(&view)).then(|| self.votes.entry(view).or_default())
    }

    /// Returns whether this vote is the (f + 1)-th for its subject.
    pub fn record_vote(
        &mut self,
        network: &Network,
        from: ValidatorIndex,
        subject: &Subject,
    ) -> bool {
        let Some(votes) = subject.get_view().and_then(|view| self.get_votes_mut(view)) else {
            return false;
        };
        let is_first_vote = matches!(subject, Subject::Notarize { .. } | Subject::Nullify { .. })
            && votes.voters.insert(from);
        let subject_voters = match *subject {
            Subject::Notarize { .. } if !is_first_vote => return false,
            Subject::Notarize { proposal, .. } => {
                votes.notarize_voters.entry(proposal).or_default()
            }
            Subject::Nullify { .. } => &mut votes.nullify_voters,
            Subject::Close { rank, .. } if rank < get_rank_count(network) => {
                votes.close_voters.entry(rank).or_default()
            }
            _ => return false,
        };
        subject_voters.insert(from) && subject_voters.len() == network.get_honest_threshold()
    }
}
