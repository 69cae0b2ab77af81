//! The file in which a change travels between members.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    Change, Configuration, EpochMember, Genesis, Handover, LogVerifier, MIN_VALIDATORS, MemberId,
};
use serde::{Deserialize, Serialize};

use crate::{Resharing, ResharingCard, ResharingError};

/// A change with everything that a holder of genesis needs to check it. Not yet validated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    /// Its `format_version` is also that of the file.
    pub change: Change,
    /// Proves the configuration that the change replaces. `None` in epoch 0.
    pub parent: Option<Arc<Handover>>,
    /// The cards of the next members, if the change reshares.
    pub cards: Vec<ResharingCard>,
}

/// A valid change, which may still lack approvals.
pub struct ProposedChange {
    /// The configuration that the change replaces.
    pub current: Arc<Configuration>,
    /// The change.
    pub change: Change,
    /// `None` if the change keeps the shares.
    pub resharing: Option<Resharing>,
}

impl ProposedChange {
    /// Computes the digest that members compare and approve.
    pub fn compute_digest(&self) -> Digest {
        self.change.compute_digest(self.compute_cards_digest())
    }

    /// Computes the package's `cards_digest`.
    pub fn compute_cards_digest(&self) -> Digest {
        (self.resharing.as_ref()).map_or(Digest::ZERO, Resharing::compute_cards_digest)
    }

    /// Iterates over the next members that have a card.
    pub fn iter_cards(&self) -> impl Iterator<Item = (MemberId, &ResharingCard)> {
        (self.resharing.iter().flat_map(Resharing::iter_cards))
            .filter_map(|(member, card)| Some((member.id, card?)))
    }

    /// Returns the card in the name of `member`.
    pub fn find_card(&self, member: MemberId) -> Option<&ResharingCard> {
        (self.iter_cards()).find_map(|(id, card)| (id == member).then_some(card))
    }

    /// Checks that each new key is in a fresh card whose identity key has signed it. A member whose
    /// identity key is in its card then knows that the admin key is its own too.
    ///
    /// It must precede approving and dealing. [`ChangeFile::verify`] omits it, because a late member
    /// still needs a channel whose cards have no `identity_signature`.
    pub fn check_new_keys(&self) -> Result<(), ResharingError> {
        let get_keys = |member: &EpochMember| (member.identity, member.admin_key);
        for member in &self.change.members {
            if self.current.change.find_member(member.id).map(get_keys) == Some(get_keys(member)) {
                continue;
            }
            let card = (self.find_card(member.id))
                .filter(|card| card.is_fresh(&self.current))
                .ok_or(ResharingError::KeysWithoutCard(member.id))?;
            if !card.is_signed_by_identity() {
                return Err(ResharingError::UnsignedKeys(member.id));
            }
        }
        Ok(())
    }

    /// Checks that each next member has a fresh card, and is not among the owners of `used_cards`.
    ///
    /// The threshold is n - f, so k members without a share leave a tolerance of only f - k. Their
    /// removal costs a third of that. A network of the minimum size can remove nobody, and is exempt.
    /// Like [`Self::check_new_keys`], it must precede dealing.
    pub fn check_absent_members(&self, used_cards: &[&EpochMember]) -> Result<(), ResharingError> {
        let absent = self.list_absent_members();
        let members = (self.change.members.iter())
            .filter(|it| absent.contains(it) || used_cards.contains(it));
        let ids = Vec::from_iter(members.map(|member| member.id));
        if ids.is_empty() || self.change.members.len() == MIN_VALIDATORS {
            Ok(())
        } else {
            Err(ResharingError::AbsentMembers(ids))
        }
    }

    /// Returns the next members that need a new share and have no fresh card.
    pub fn list_absent_members(&self) -> Vec<&EpochMember> {
        (self.resharing.as_ref()).map_or(Vec::new(), Resharing::list_absent_members)
    }
}

impl ChangeFile {
    /// Checks the parent's certificate, the change and the cards.
    pub fn verify(
        self,
        genesis: &Genesis,
        verifier: &LogVerifier,
    ) -> Result<ProposedChange, ResharingError> {
        let Self {
            change,
            parent,
            cards,
        } = self;
        let current = match parent {
            Some(handover) => {
                handover.verify(&genesis.to_network(), verifier)?;
                handover.configuration.clone()
            }
            None => Arc::new(Configuration::from_genesis(genesis)),
        };
        current.validate_change(&change)?;
        let resharing = (change.replaces_shares || !cards.is_empty())
            .then(|| Resharing::new(current.clone(), change.clone(), &cards))
            .transpose()?;
        Ok(ProposedChange {
            current,
            change,
            resharing,
        })
    }
}
