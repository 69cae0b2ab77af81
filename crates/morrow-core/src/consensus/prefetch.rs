//! Finds the proposals that may be finalized although their leader left this validator out.
//!
//! While f validators withhold their votes, a receipt needs the stored vote of every honest one. So
//! the proposal and its batches are fetched during the rounds of votes, instead of after them.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{Proposal, Subject, View};

use super::state::Consensus;
use crate::io::Context;
use crate::pacemaker::delays::FETCH_DELAY;

impl Consensus {
    /// Call once an honest validator is known to have voted for `proposal`. Returns false if this
    /// validator has too, and so has checked the cut.
    pub(super) fn start_prefetch(&mut self, io: &Context, view: View, proposal: Digest) -> bool {
        let subject = Subject::Notarize { view, proposal };
        let has_voted = (self.voter.iter_votes(view)).any(|vote| vote.subject == subject);
        if !has_voted {
            // An honest leader's copy is usually on its way.
            self.fetch_proposal(io, view, proposal, io.now + io.get_delay(FETCH_DELAY));
            self.prefetches.insert((view, proposal));
        }
        !has_voted
    }

    /// Returns each such proposal once, when it is held.
    pub fn poll_prefetched_proposal(&mut self) -> Option<Arc<Proposal>> {
        let finalized_view = self.store.get_finalized_view();
        self.prefetches.retain(|(view, _)| *view > finalized_view);
        let (key, proposal) = (self.prefetches.iter())
            .find_map(|key| Some((*key, self.store.get_proposal(key.0, &key.1)?)))?;
        self.prefetches.remove(&key);
        Some(Arc::clone(proposal))
    }
}
