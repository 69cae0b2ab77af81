//! Guarded views: a committee picks the block for the view's one notarize vote.
//!
//! The members take turns by rank, and the view succeeds at the first honest one.
//!
//! 1. On entering its rank, a member proposes the block of the latest candidate, or a new block if
//!    every earlier rank has only a closure.
//! 2. A validator endorses the member's first proposal if it follows that rule. A quorum of
//!    endorsements is the rank's candidate.
//! 3. A validator that holds the candidate within 3Δ of entering the rank votes notarize for it.
//! 4. A validator without a candidate closes the rank after 5Δ. If it has not endorsed, it closes
//!    after 3Δ, or at once for an inactive member, and then never endorses. A quorum is a closure.
//! 5. A candidate or a closure is forwarded, and opens the next rank.
//! 6. A validator votes nullify only 3Δ after the last rank.
//! 7. From age 5, rank 0 starts 2Δ after the view, so that views cannot outrun a finalization.
//!
//! If one honest validator votes at 3Δ, all others hold the candidate by their own 5Δ, so the rank
//! gets no closure and every later candidate names the same block. Honest votes never split.

use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Message, Subject};

use super::{Consensus, Offer};
use crate::context::Context;
use crate::lanes::Lanes;
use crate::timing::GUARD_AGE;

/// What a rank can take beyond its close timeout, in percent of Δ: entry skew and one delay.
const RANK_SLACK: u32 = 200;

#[derive(Clone, Copy, Default)]
pub(super) struct Guard {
    is_started: bool,
    rank: u8,
    entered_at: Duration,
}

impl Consensus {
    pub(super) fn advance_guarded(&mut self, context: &mut Context, lanes: &Lanes) {
        let rank_count = Self::get_rank_count(context);
        let Some(mut guard) = self.current.guard else {
            return;
        };
        let latest_start =
            self.current.entered_at + context.get_delay(context.timing.guard_start_delay);
        if !guard.is_started {
            if self.get_age() > GUARD_AGE && !context.is_due(latest_start) {
                return;
            }
            (guard.is_started, guard.entered_at) = (true, context.now);
        }
        while guard.rank < rank_count && self.finish_rank(context, guard) {
            (guard.rank, guard.entered_at) = (guard.rank + 1, context.now);
        }
        self.current.guard = Some(guard);
        let final_timeout =
            self.scale_delay(context, context.timing.guard_final_timeout, rank_count - 1);
        let nullify_at = if guard.rank < rank_count {
            self.run_rank(context, lanes, guard);
            // Bounds the view even if lost messages keep a rank from ending.
            let rank_timeout = context.timing.guard_close_timeout + RANK_SLACK;
            let total: Duration = (0..rank_count)
                .map(|rank| self.scale_delay(context, rank_timeout, rank))
                .sum();
            latest_start + total + final_timeout
        } else {
            guard.entered_at + final_timeout
        };
        if context.is_due(nullify_at) {
            self.nullify(context);
        }
    }

    /// Votes for a timely candidate, and returns whether the rank has ended.
    fn finish_rank(&mut self, context: &mut Context, guard: Guard) -> bool {
        let (view, rank) = (self.current.view, guard.rank);
        let Some(proposal) = self.store.get_candidate(view, rank) else {
            return self.store.is_certified(Subject::Close { view, rank });
        };
        let vote_window = self.scale_delay(context, context.timing.guard_vote_window, rank);
        if context.now <= guard.entered_at + vote_window {
            self.voter
                .cast(context, Subject::Notarize { view, proposal });
        }
        true
    }

    fn run_rank(&mut self, context: &mut Context, lanes: &Lanes, guard: Guard) {
        let (view, rank) = (self.current.view, guard.rank);
        let member = self.current.committee[usize::from(rank)];
        if member == context.index {
            self.propose_in_rank(context, lanes, rank);
        }
        let close = Subject::Close { view, rank };
        if let Some(&proposal) = self.current.offers.get(&rank)
            && self.voter.can_cast(&close)
            && self.voter.can_cast(&Subject::Endorse {
                view,
                rank,
                proposal,
            })
            && self.is_justified(context, lanes, rank, &proposal)
        {
            self.voter.cast(
                context,
                Subject::Endorse {
                    view,
                    rank,
                    proposal,
                },
            );
        }
        let has_endorsed = self.voter.iter_votes(view).any(
            |vote| matches!(vote.subject, Subject::Endorse { rank: other, .. } if other == rank),
        );
        let timeout = match has_endorsed {
            true => context.timing.guard_close_timeout,
            false if context.is_inactive(member) => 0,
            false => context.timing.guard_vote_window,
        };
        if context.is_due(guard.entered_at + self.scale_delay(context, timeout, rank)) {
            self.voter.cast(context, close);
        }
    }

    fn propose_in_rank(&mut self, context: &mut Context, lanes: &Lanes, rank: u8) {
        let view = self.current.view;
        match (0..rank)
            .rev()
            .find_map(|earlier| self.store.get_candidate(view, earlier))
        {
            None => self.propose(context, lanes, rank),
            Some(digest) => {
                if self.receive_offer(
                    context,
                    lanes,
                    context.index,
                    Offer::from_candidate(view, rank, digest),
                ) {
                    context.broadcast_after_sync(Message::Repropose { view, rank, digest });
                }
            }
        }
    }

    /// A proposal may pass over an earlier rank only if that rank has a closure.
    fn is_justified(
        &mut self,
        context: &mut Context,
        lanes: &Lanes,
        rank: u8,
        digest: &Digest,
    ) -> bool {
        let view = self.current.view;
        for earlier in (0..rank).rev() {
            if self.store.get_candidate(view, earlier) == Some(*digest) {
                return true;
            }
            if !self.store.is_certified(Subject::Close {
                view,
                rank: earlier,
            }) && context.timing.requires_closures
            {
                return false;
            }
        }
        self.check_proposal(context, lanes, digest)
    }
}
