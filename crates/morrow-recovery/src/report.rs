//! What a prepared member publishes.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    Checkpoint, Handover, KeptSegment, LogHeader, LogVerifier, MemberReport, hash_lane_indexes,
};
use serde::{Deserialize, Serialize};

/// A member's report, with the proofs from which a generation is built.
///
/// The proofs verify by themselves. The summary does not, so the channel also holds its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    /// The generation in which the member has stopped voting.
    pub generation: Digest,
    /// The part that the next generation lists.
    pub summary: MemberReport,
    /// The highest stored block.
    pub last_block: Option<Checkpoint>,
    /// The latest handover at or below that block.
    pub handover: Option<Arc<Handover>>,
    /// See [`morrow_types::Generation::kept_segments`].
    pub segments: Vec<KeptSegment>,
}

impl Report {
    pub(crate) fn get_last_header(&self) -> Option<&LogHeader> {
        (self.last_block.as_ref()).map(|block| &block.certified.header)
    }

    /// Returns whether `verifier` accepts the handover and the block.
    pub(crate) fn has_valid_proofs(&self, verifier: &LogVerifier) -> bool {
        let verifier = verifier.clone();
        (self.handover.iter()).all(|handover| {
            verifier.add_handover(handover).is_ok() && verifier.has_complete_links(handover)
        }) && self.last_block.iter().all(|block| {
            hash_lane_indexes(&block.lane_indexes) == block.certified.header.lanes_digest
                && verifier.verify_certified(&block.certified).is_ok()
        })
    }
}
