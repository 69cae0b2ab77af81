//! What the metrics and the status page say about an approved change that has no package yet.

use morrow_crypto::Digest;
use morrow_types::MemberId;
use serde::Serialize;

use super::{DocumentSet, PublishedChange};

#[derive(Clone, Serialize)]
pub struct ChangeSummary {
    /// The digest that admins approve.
    pub digest: Digest,
    /// The digest of the next configuration, once more than f members are ready for it.
    pub configuration: Option<Digest>,
    pub activation_ms: u64,
    pub unready: Vec<MemberId>,
}

impl ChangeSummary {
    /// Describes each approved change that can end the current epoch.
    pub(super) fn list_approved(set: &DocumentSet) -> Vec<Self> {
        let summarize_change = |PublishedChange {
                                    digest, proposal, ..
                                }: &PublishedChange| Self {
            digest: *digest,
            configuration: set.find_next_configuration(proposal.change.epoch, *digest),
            activation_ms: proposal.change.activation_ms,
            unready: set.list_unready_members(*digest),
        };
        let changes = set.iter_pending_changes().filter(|it| it.is_approved());
        changes.map(summarize_change).collect()
    }
}
