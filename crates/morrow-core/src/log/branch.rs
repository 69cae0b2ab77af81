//! Keeps the log on one branch after a recovery.
//!
//! A recovery reuses heights but no views, so only a header shows whether a durability certificate
//! belongs to an abandoned block.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    Certificate, CertifiedHeader, LogHeader, Message, Network, Offense, Subject, ValidatorIndex,
    View,
};

use super::jobs::start_fork_check;
use super::state::Log;
use crate::io::Io;

impl Log {
    /// Returns the view and the proposal that the next block must name as its parent.
    pub fn get_tip_proposal(&self) -> (View, Digest) {
        (self.tip.view, self.tip.proposal)
    }

    /// Abandons all blocks above the tip, whose proposal a quorum has notarized again in `view`.
    pub fn apply_recovery(&mut self, io: &mut Io, view: View) {
        self.record_recovery(io);
        self.tip.view = view;
        self.recovery_height = Some(self.tip.height);
        self.certificates.split_off(&self.tip.height.plus(1));
        self.sync.network_height = self.sync.network_height.min(self.tip.height);
        self.sync.jump_height = None;
    }

    /// Returns whether a recovery resumes from the tip.
    pub fn is_tip_recovered(&self) -> bool {
        self.recovery_height == Some(self.tip.height)
    }

    /// Returns the message that proves the durable height to a peer.
    pub fn create_height_proof(&self) -> Option<Message> {
        let certified = self.get_durable_header()?;
        Some(match self.has_recovery {
            true => Message::DurableHeader(Arc::new(*certified)),
            false => Message::Certificate(Arc::new(certified.to_certificate())),
        })
    }

    /// Returns whether a peer's durability certificate for `subject` counts only with its header.
    pub fn requires_header(&self, subject: &Subject) -> bool {
        self.has_recovery && (self.pending.iter()).all(|pending| pending.vote.subject != *subject)
    }

    /// Returns whether the handover with `header` can belong to this log. After a recovery it must
    /// link to the tip, or `witness_count` must show that an honest member has left the epoch.
    pub fn accepts_handover(
        &self,
        network: &Network,
        header: &LogHeader,
        witness_count: usize,
    ) -> bool {
        let is_confirmed = !self.tip.view.has_recovery_since(network.get_root().0)
            || header.previous == self.tip.digest
            || witness_count >= network.get_honest_threshold();
        self.get_durable_header().is_none_or(|own| {
            header.view <= own.header.view
                || (header.height > own.header.height
                    && header.timestamp_ms >= own.header.timestamp_ms
                    && is_confirmed)
        })
    }

    /// Returns the unverified certificate of `certified`, unless its block is abandoned.
    pub fn receive_header(
        &mut self,
        io: &mut Io,
        from: ValidatorIndex,
        certified: &CertifiedHeader,
    ) -> Option<Arc<Certificate>> {
        self.header_senders.insert(from);
        if self.header_senders.len() >= io.network.get_honest_threshold() {
            self.record_recovery(io);
        }
        let header = &certified.header;
        let replaces_own_block = self.get_durable_header().is_some_and(|own| {
            // Clocks that were ahead can give an abandoned block the later timestamp.
            header.height <= own.header.height
                && header.timestamp_ms > own.header.timestamp_ms
                && !own.header.view.has_recovery_since(header.view)
        });
        if replaces_own_block
            && !self.has_fork_check
            && !io.peers.is_penalized(from, Offense::InvalidBlock, io.now)
        {
            self.has_fork_check = true;
            start_fork_check(io, from, *certified);
        }
        (!self.sync.downloads.filter.is_abandoned(header))
            .then(|| Arc::new(certified.to_certificate()))
    }
}
