//! Proposals that end the epoch.

use morrow_crypto::Digest;

use super::state::{Consensus, NextEpoch};

impl Consensus {
    pub fn find_next_epoch(&self, digest: &Digest) -> Option<&NextEpoch> {
        self.next_epochs.iter().find(|next| next.digest == *digest)
    }

    /// Returns the configuration that a leader proposes at once, in place of a cut. A handover's
    /// descendants are never sequenced, so they keep the pace of ordinary blocks.
    pub(super) fn find_due_handover(&self) -> Option<Digest> {
        let next = self.next_epochs.iter().find(|next| next.is_proposable)?;
        let (view, digest) = self.store.find_parent().ok()?;
        let mut ancestors =
            std::iter::successors(self.store.get_proposal(view, &digest), |child| {
                self.store.get_proposal(child.parent_view, &child.parent)
            });
        ancestors
            .all(|proposal| proposal.get_handover().is_none())
            .then_some(next.digest)
    }
}
