//! When a member may use its share or a card's secret, and when it erases that secret.
//!
//! A dealing cannot be taken back, and a card's secret decrypts every dealing that was ever made
//! for the card. So both uses are tied to one change, by state that the channel cannot alter.

use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_crypto::{Digest, hash_parts};
use morrow_types::{Configuration, EpochMember};
use serde::{Deserialize, Serialize};

use crate::ProposedChange;

/// A reason why a current member does not deal its share.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DealingRefusal {
    /// Holds the network's epoch.
    #[error("the network is already in epoch {0}")]
    NotCurrent(u64),
    /// Holds the digest of the change.
    #[error("change {0} is not the one that this member approved most recently")]
    NotApproved(Digest),
    /// Somebody else may have written the member's card.
    #[error(
        "the change has a card for this member whose secret these key files lack or have used before"
    )]
    ForeignCard,
    /// The member cannot tell whether another change has cancelled this one.
    #[error(
        "this member's validator has stored no new block, or reports no new answers of a quorum at http.listen, so it may have missed a handover"
    )]
    StaleValidator,
}

/// What a member's own validator has stored.
#[derive(Clone, Copy, Debug)]
pub struct LocalEpoch {
    /// The epoch of the last handover.
    pub epoch: u64,
    /// Whether a quorum has voted for a block of that epoch since the member's step began.
    pub is_confirmed: bool,
}

/// How far a card's secret has been used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CardState {
    /// The member has taken no step with it.
    Unused {
        /// The epoch in which the card was written.
        epoch: u64,
    },
    /// The member has taken a step with it.
    Bound {
        /// The epoch that the change starts.
        epoch: u64,
        /// The digest of the change.
        change: Digest,
    },
    /// It has yielded the member's share of this configuration.
    Finished(Arc<Configuration>),
}

/// Whether a member holds its share of the current configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShareStatus {
    /// The share is stored and matches its public share.
    Held {
        /// The first epoch that used the share.
        first_epoch: u64,
    },
    /// The member was skipped, or its key file does not load.
    Missing,
    /// The configuration does not list the member.
    NotMember,
}

/// The cards of a change that a member has approved or stepped in.
///
/// A card does not show that its secret was erased with another change. If its owner is then
/// skipped, it gets no share, so the other members must remember the card.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeenCards {
    /// The digest of the change.
    pub change: Digest,
    /// The epoch that the change starts.
    epoch: u64,
    key_digests: BTreeSet<Digest>,
}

impl SeenCards {
    /// Returns the cards of `proposed`.
    pub fn new(proposed: &ProposedChange) -> Self {
        Self {
            change: proposed.compute_digest(),
            epoch: proposed.change.epoch,
            key_digests: (proposed.iter_cards())
                .map(|(_, card)| hash_parts(&[&card.keys.encryption_keys]))
                .collect(),
        }
    }

    /// Returns the next members of `proposed` whose secrets may be erased with this change: by its
    /// cancellation, or with its shares, which exist only if a quorum `has_stepped` in it.
    pub fn list_reused_cards<'a>(
        &self,
        proposed: &'a ProposedChange,
        has_stepped: bool,
    ) -> Vec<&'a EpochMember> {
        let may_erase = (has_stepped || self.epoch < proposed.change.epoch)
            && self.change != proposed.compute_digest();
        (proposed.iter_cards())
            .filter(|(_, card)| {
                may_erase
                    && self
                        .key_digests
                        .contains(&hash_parts(&[&card.keys.encryption_keys]))
            })
            .filter_map(|(id, _)| proposed.change.find_member(id))
            .collect()
    }
}

impl ProposedChange {
    /// Checks that a member may deal for this change. `approved_digest` comes from its operator.
    ///
    /// Up to f honest validators can miss a cancellation. That is less than a quorum, but it can be
    /// another f for each cancellation while the shares stay the same, so none of them may deal.
    ///
    /// `has_foreign_card` says that the change has a card in the member's name that it cannot use.
    /// To receive a quorum of shares, f hostile members must forge the cards of quorum - f others.
    /// Without those, only 2f dealers are left, which is less than a quorum.
    pub fn check_dealing(
        &self,
        local: LocalEpoch,
        approved_digest: Option<Digest>,
        has_foreign_card: bool,
    ) -> Result<(), DealingRefusal> {
        let digest = self.compute_digest();
        if local.epoch >= self.change.epoch {
            Err(DealingRefusal::NotCurrent(local.epoch))
        } else if approved_digest != Some(digest) {
            Err(DealingRefusal::NotApproved(digest))
        } else if has_foreign_card {
            Err(DealingRefusal::ForeignCard)
        } else if !local.is_confirmed {
            Err(DealingRefusal::StaleValidator)
        } else {
            Ok(())
        }
    }
}

impl CardState {
    /// Returns the state of a card after the first step in `proposed`.
    pub fn from_change(proposed: &ProposedChange) -> Self {
        Self::Bound {
            epoch: proposed.change.epoch,
            change: proposed.compute_digest(),
        }
    }

    /// Returns whether the card has served no other change than `proposed`.
    ///
    /// `has_stepped` says whether the member has taken a step under the digest of `proposed`. A
    /// configuration alone does not identify a change, because it omits the cards.
    pub fn can_serve(&self, proposed: &ProposedChange, has_stepped: bool) -> bool {
        match self {
            Self::Unused { .. } => true,
            Self::Bound { .. } => *self == Self::from_change(proposed),
            Self::Finished(configuration) => has_stepped && configuration.change == proposed.change,
        }
    }

    /// Returns whether the secret must be erased once `current` has a durable block.
    pub fn is_retired(&self, current: &Configuration, status: ShareStatus) -> bool {
        match (self, status) {
            // The resharing that this member missed may have used any card that it has not used itself.
            (Self::Unused { .. }, ShareStatus::Missing) => false,
            // A configuration does not name its cards, so only the epoch can rule a change out.
            (Self::Bound { epoch, .. }, ShareStatus::Missing) => {
                if current.change.replaces_shares {
                    *epoch < current.change.epoch
                } else {
                    *epoch == current.change.epoch
                }
            }
            // A card stays fresh for as long as the shares stay the same.
            (Self::Unused { epoch }, ShareStatus::Held { first_epoch }) => *epoch < first_epoch,
            (Self::Unused { epoch }, ShareStatus::NotMember) => *epoch < current.change.epoch,
            (Self::Bound { epoch, .. }, _) => *epoch <= current.change.epoch,
            // The current sharing's card stays, to answer the complaints of late members.
            (Self::Finished(configuration), _) => current.retires_sharing(configuration),
        }
    }
}
