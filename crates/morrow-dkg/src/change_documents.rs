//! The bodies of the documents in which a change travels between running validators.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, Signature};
use morrow_types::{Change, Configuration, MemberId};

use crate::{ChangeCard, ProposalError, ProposedChange, Round};

/// A change with the cards of the next members that are present.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChangeProposal {
    /// The change.
    pub change: Change,
    /// Empty unless the change has a fresh key.
    pub cards: Vec<ChangeCard>,
}

impl ChangeProposal {
    /// Checks the change against `parent`, and each key in it against the cards.
    pub fn verify(&self, parent: Arc<Configuration>) -> Result<ProposedChange, ProposalError> {
        ProposedChange::new(parent, self.change.clone(), &self.cards)
    }

    /// Iterates over the peer addresses in the cards.
    pub fn iter_addresses(&self) -> impl Iterator<Item = (MemberId, &str)> {
        self.cards.iter().filter_map(|card| {
            let member =
                (self.change.members.iter()).find(|it| it.identity == card.keys.identity)?;
            Some((member.id, card.keys.address.as_str()))
        })
    }
}

/// What a next member reports about its part in an approved change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberProgress {
    /// The round that the member asks for. `None` unless it takes part in the key ceremony.
    pub requested_round: Option<Round>,
    /// Present once the member holds its share, and has backed it up.
    pub readiness: Option<SignedReadiness>,
    /// What the member waits for, or why it has failed. It is for operators only.
    pub description: String,
}

/// A member's entry in the `readiness` of a package.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedReadiness {
    /// The digest of the next configuration.
    pub configuration: Digest,
    /// From the member's next identity key.
    pub signature: Signature,
}
