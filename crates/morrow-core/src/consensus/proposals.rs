//! Making, receiving and checking proposals.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{Message, Offense, Proposal, Subject, ValidatorIndex, View};

use super::Consensus;
use super::pace::BlockTiming;
use crate::context::Context;
use crate::lanes::Lanes;

/// A claim by the validator at `rank` that `digest` should be the block of `view`.
pub(crate) struct Offer {
    rank: u8,
    pub(super) view: View,
    content: OfferContent,
}

enum OfferContent {
    Proposal(Arc<Proposal>),
    /// The block of an earlier rank's candidate, whose endorsements stand in for its contents.
    Candidate(Digest),
}

impl Offer {
    pub fn from_proposal(rank: u8, proposal: Arc<Proposal>) -> Self {
        Self {
            rank,
            view: proposal.view,
            content: OfferContent::Proposal(proposal),
        }
    }

    pub fn from_candidate(view: View, rank: u8, digest: Digest) -> Self {
        Self {
            rank,
            view,
            content: OfferContent::Candidate(digest),
        }
    }
}

impl Consensus {
    /// Keeps the first offer of each rank, and returns whether this one was kept.
    pub fn receive_offer(
        &mut self,
        context: &mut Context,
        lanes: &Lanes,
        from: ValidatorIndex,
        offer: Offer,
    ) -> bool {
        if let OfferContent::Proposal(proposal) = &offer.content
            && !is_well_formed(context, proposal)
        {
            context.blame(from, Offense::MalformedMessage);
            return false;
        }
        if offer.view > self.current.view {
            self.early_offers.insert(from, offer);
            return false;
        }
        if offer.view < self.current.view {
            // The certificate overtook the proposal.
            return match offer.content {
                OfferContent::Proposal(proposal) => {
                    self.receive_fetched_proposal(context, lanes, from, proposal)
                }
                OfferContent::Candidate(_) => false,
            };
        }
        let rank = offer.rank;
        if self.current.committee.get(usize::from(rank)) != Some(&from)
            || self.current.offers.contains_key(&rank)
        {
            return false;
        }
        let digest = match offer.content {
            OfferContent::Candidate(digest) => digest,
            OfferContent::Proposal(proposal) => {
                lanes.repeat_old_reports(context, &proposal.cut);
                let digest = proposal.compute_digest();
                let timing = self.store_proposal(context, lanes, digest, proposal);
                self.pace.observe_proposal(timing);
                digest
            }
        };
        self.current.offers.insert(rank, digest);
        true
    }

    pub(super) fn store_proposal(
        &mut self,
        context: &Context,
        lanes: &Lanes,
        digest: Digest,
        proposal: Arc<Proposal>,
    ) -> BlockTiming {
        let timing = BlockTiming::new(
            context,
            &proposal,
            self.pace.get_interval_ms(context),
            !lanes.omits_overdue_tip(context, &proposal.cut),
        );
        self.store.insert_proposal(digest, proposal, timing);
        timing
    }

    /// Proposes a new block as the member at `rank`, once.
    pub(super) fn propose(&mut self, context: &mut Context, lanes: &Lanes, rank: u8) {
        if self.current.offers.contains_key(&rank) {
            return;
        }
        let Some(proposal) = self
            .find_own_proposal(rank)
            .or_else(|| self.build_proposal(context, lanes))
        else {
            return;
        };
        context.broadcast_after_sync(Message::Propose {
            rank,
            proposal: Arc::clone(&proposal),
        });
        self.receive_offer(
            context,
            lanes,
            context.index,
            Offer::from_proposal(rank, proposal),
        );
    }

    /// Returns what this validator proposed at `rank` before a restart, which it also voted for.
    fn find_own_proposal(&self, rank: u8) -> Option<Arc<Proposal>> {
        let view = self.current.view;
        let digest = self
            .voter
            .iter_votes(view)
            .find_map(|vote| match vote.subject {
                Subject::Notarize { proposal, .. } if rank == 0 => Some(proposal),
                Subject::Endorse {
                    rank: other,
                    proposal,
                    ..
                } if other == rank => Some(proposal),
                _ => None,
            })?;
        self.store.get_proposal(view, &digest).cloned()
    }

    fn build_proposal(&mut self, context: &mut Context, lanes: &Lanes) -> Option<Arc<Proposal>> {
        let (view, seed) = self.store.get_next_view();
        let mut parent_view = view.minus(1);
        let parent = loop {
            if let Some(parent) = self.store.get_notarized(parent_view) {
                break parent;
            }
            if !self
                .store
                .is_certified(Subject::Nullify { view: parent_view })
            {
                self.fetch_certificates(context, parent_view, None);
                return None;
            }
            parent_view = parent_view.minus(1);
        };
        let (timestamp_ms, cut) = (context.unix_ms, lanes.build_cut());
        Some(Arc::new(Proposal {
            view,
            parent_view,
            parent,
            timestamp_ms,
            seed,
            cut,
        }))
    }

    /// Returns whether the proposal of the current view deserves a vote now, and if so logs it, so
    /// that every certified proposal survives a power loss. A `false` can later become `true`.
    pub(super) fn check_proposal(
        &mut self,
        context: &mut Context,
        lanes: &Lanes,
        digest: &Digest,
    ) -> bool {
        let (view, seed) = self.store.get_next_view();
        let Some(proposal) = self.store.get_proposal(view, digest).cloned() else {
            return false;
        };
        let is_valid = proposal.seed == seed
            && context
                .network
                .accepts_timestamp(&proposal, context.unix_ms)
            && self.check_ancestry(context, &proposal)
            && proposal
                .cut
                .iter()
                .all(|tip| lanes.accepts_tip(context, tip));
        if is_valid {
            self.store.log_proposal(context, view, digest);
        }
        is_valid
    }

    /// The parent must be notarized, and every view between it and the proposal nullified.
    fn check_ancestry(&mut self, context: &mut Context, proposal: &Proposal) -> bool {
        if proposal.parent_view < self.store.get_finalized_view() {
            return false;
        }
        let parent = self.store.get_notarized(proposal.parent_view);
        let mut skipped_views = (proposal.parent_view.0 + 1..proposal.view.0)
            .rev()
            .map(View);
        let missing = skipped_views
            .find(|view| !self.store.is_certified(Subject::Nullify { view: *view }))
            .or(parent.is_none().then_some(proposal.parent_view));
        if let Some(view) = missing {
            self.fetch_certificates(context, view, Some(self.get_leader()));
        }
        missing.is_none() && parent == Some(proposal.parent)
    }
}

fn is_well_formed(context: &Context, proposal: &Proposal) -> bool {
    proposal.parent_view < proposal.view
        && proposal
            .cut
            .is_sorted_by(|left, right| left.lane < right.lane)
        && proposal
            .cut
            .last()
            .is_none_or(|tip| context.network.contains(tip.lane))
}
