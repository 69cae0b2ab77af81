//! What the checkers and the report know about one view.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{Certificate, Offense, Subject, ValidatorIndex, ValidatorSet, View};

use crate::time::Micros;

/// What was observed in one view.
#[derive(Default)]
pub(crate) struct ViewRecord {
    pub view: View,
    /// When the first honest validator entered.
    pub entered: Option<Micros>,
    pub proposed: Option<Micros>,
    pub leader: Option<ValidatorIndex>,
    pub is_guarded: bool,
    /// Whether the leader was honest and allowed to vote, and was not rightly skipped.
    pub(super) has_honest_leader: bool,
    /// Whether retransmissions delayed the leader, or left no timely quorum, while the view was open.
    pub(super) has_late_message: bool,
    /// The highest probability of a hostile block that the skip list's rules allow in this view.
    pub(super) max_hostile_share: f64,
    pub(super) honest_proposals: Vec<Digest>,
    /// When the first honest validator voted nullify.
    pub(super) abandoned: Option<Micros>,
    /// The honest validators that accepted the notarization before any later finalization.
    pub(super) notarization_holders: ValidatorSet,
    /// The distinct certificates that honest validators accepted.
    pub certificates: Vec<Arc<Certificate>>,
    /// The senders of each distinct vote.
    pub votes: Vec<(Subject, ValidatorSet)>,
    /// The validators that were blamed for the first time while this was the highest view.
    pub blamed: Vec<(ValidatorIndex, Offense)>,
    /// The senders of a vote with an invalid share.
    pub invalid_voters: ValidatorSet,
    /// The proposers that an honest validator put on its skip list for their turn in this view.
    pub listed: ValidatorSet,
}

impl ViewRecord {
    pub(super) fn has_skipped_finalize_vote(&self) -> bool {
        let has_voted = |holder| {
            self.votes.iter().any(|(subject, senders)| {
                matches!(subject, Subject::Finalize { .. }) && senders.contains(holder)
            })
        };
        !self.notarization_holders.iter().all(has_voted)
    }

    /// Returns the view's block if it is final, or if no later block can pass over it.
    pub(super) fn find_block(&self) -> Option<Digest> {
        self.certificates
            .iter()
            .find_map(|certificate| match certificate.subject {
                Subject::Finalize { proposal, .. } => Some(proposal),
                Subject::Notarize { proposal, .. } if self.abandoned.is_none() => Some(proposal),
                _ => None,
            })
    }

    pub fn is_finalized(&self) -> bool {
        let is_finalization = |c: &Arc<Certificate>| matches!(c.subject, Subject::Finalize { .. });
        self.certificates.iter().any(is_finalization)
    }
}
