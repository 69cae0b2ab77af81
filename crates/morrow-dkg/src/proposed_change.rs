//! A change with the cards of its members, and the key ceremony that it defines.
//!
//! The next members run the same ceremony as the founders did. No current share takes part, so a
//! dealing discloses nothing, and a key that no handover certifies is worthless.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    AdminSignature, Change, ChangeError, Configuration, EpochMember, MemberCards, MemberId,
    TrustError, get_fault_count,
};

use crate::roster::{Party, Purpose};
use crate::{ChangeCard, MessageSet, Roster, RosterError, hash_value};

/// A valid change, which may still lack approvals.
#[derive(Clone, Debug)]
pub struct ProposedChange {
    /// The configuration that the change replaces.
    pub current: Arc<Configuration>,
    /// The change.
    pub change: Change,
    /// By next validator index.
    cards: Vec<Option<ChangeCard>>,
}

/// A reason to refuse a change with its cards, or to start its ceremony.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ProposalError {
    #[error(transparent)]
    Change(#[from] ChangeError),
    #[error(transparent)]
    Card(#[from] RosterError),
    #[error(transparent)]
    Parent(#[from] TrustError),
    #[error("the change keeps the group key, so it has no ceremony")]
    KeepsKey,
    #[error(
        "the card of {0} is repeated, or its network, id or keys differ from those in the change"
    )]
    UnexpectedCard(String),
    #[error("the card of {0} was not written under the current group key; it must write a new one")]
    OutdatedCard(String),
    #[error("the change gives member {0} new keys without a fresh card of that member")]
    KeysWithoutCard(MemberId),
    #[error(
        "member {0} has sent no card, and the group key of genesis has no recorded cards; get its card, or remove it with `propose --remove` and add it again later"
    )]
    MissingCard(MemberId),
    #[error("{count} of the next members have no fresh card, above the limit of f = {limit}")]
    TooFewCards { count: usize, limit: usize },
}

impl ProposedChange {
    /// Checks `change` against `current`, and each key in it against `cards`.
    pub fn new(
        current: Arc<Configuration>,
        change: Change,
        cards: &[ChangeCard],
    ) -> Result<Self, ProposalError> {
        current.validate_change(&change)?;
        let mut proposed = Self {
            current,
            cards: vec![None; change.members.len()],
            change,
        };
        cards.iter().try_for_each(|card| proposed.add_card(card))?;
        for member in proposed.iter_members_without_card() {
            proposed.check_unchanged_keys(member)?;
        }
        let count = proposed.list_absent_members().len();
        let limit = get_fault_count(proposed.cards.len());
        if count > limit {
            return Err(ProposalError::TooFewCards { count, limit });
        }
        Ok(proposed)
    }

    fn add_card(&mut self, card: &ChangeCard) -> Result<(), ProposalError> {
        let change = &self.change;
        if !change.has_fresh_key() {
            return Err(ProposalError::KeepsKey);
        }
        card.validate(&self.current)?;
        let recorded_cards = Some(card.to_member_cards()?);
        let index = change.members.iter().position(|member| {
            (member.identity, member.admin_key) == (card.keys.identity, card.admin_key)
                && card.member.is_none_or(|id| id == member.id)
                && change.find_cards(member.id) == recorded_cards
        });
        let index = index
            .filter(|&index| self.cards[index].is_none() && card.network == change.network)
            .ok_or_else(|| ProposalError::UnexpectedCard(card.keys.name.clone()))?;
        if !card.is_fresh(&self.current) {
            return Err(ProposalError::OutdatedCard(card.keys.name.clone()));
        }
        self.cards[index] = Some(card.clone());
        Ok(())
    }

    /// A member without a card has signed nothing, so every key in its name must be a certified one.
    fn check_unchanged_keys(&self, member: &EpochMember) -> Result<(), ProposalError> {
        let (id, current) = (member.id, &self.current.change);
        let get_keys = |member: &EpochMember| (member.identity, member.admin_key);
        if current.find_member(id).map(get_keys) != Some(get_keys(member)) {
            return Err(ProposalError::KeysWithoutCard(id));
        }
        if !self.change.has_fresh_key() {
            return Ok(());
        }
        match current.find_cards(id).map(MemberCards::to_absent_successor) {
            None => Err(ProposalError::MissingCard(id)),
            expected if expected == self.change.find_cards(id) => Ok(()),
            Some(_) => Err(ProposalError::KeysWithoutCard(id)),
        }
    }

    /// Computes the digest that members compare and approve.
    pub fn compute_digest(&self) -> Digest {
        self.change.compute_digest(self.compute_cards_digest())
    }

    /// Computes the package's `cards_digest`, so that one approved change has exactly one roster.
    pub fn compute_cards_digest(&self) -> Digest {
        if !self.change.has_fresh_key() {
            return Digest::ZERO;
        }
        let cards = (self.cards.iter()).map(|card| card.as_ref().map(ChangeCard::get_signed_bytes));
        hash_value("morrow/v1/member-cards", &Vec::from_iter(cards))
    }

    /// Iterates over the next members that have sent a card.
    pub fn iter_cards(&self) -> impl Iterator<Item = (MemberId, &ChangeCard)> {
        (self.change.iter_member_ids().zip(&self.cards))
            .filter_map(|(id, card)| Some((id, card.as_ref()?)))
    }

    /// Returns the card in the name of `member`.
    pub fn find_card(&self, member: MemberId) -> Option<&ChangeCard> {
        self.cards[self.change.find_index(member)?.as_usize()].as_ref()
    }

    fn iter_members_without_card(&self) -> impl Iterator<Item = &EpochMember> {
        (self.change.members.iter()).filter(|member| self.find_card(member.id).is_none())
    }

    /// Returns the next members whose share goes to the card that the current configuration records.
    pub fn list_absent_members(&self) -> Vec<&EpochMember> {
        (self.iter_members_without_card())
            .filter(|_| self.change.has_fresh_key())
            .collect()
    }

    /// Returns the ceremony's roster. Fails unless `approvals` are those of a quorum.
    pub fn create_roster(&self, approvals: &[AdminSignature]) -> Result<Roster, ProposalError> {
        let (change, cards_digest) = (&self.change, self.compute_cards_digest());
        let record = (change.key.as_ref().filter(|_| change.has_fresh_key()))
            .ok_or(ProposalError::KeepsKey)?;
        (self.current).verify_approvals(change, cards_digest, approvals)?;
        let parties = (change.members.iter().zip(&record.cards)).map(|(member, cards)| Party {
            name: member.name.escape_debug().to_string(),
            identity: member.identity,
            encryption_keys: cards.current.0.to_vec(),
            is_absent: self.find_card(member.id).is_none(),
        });
        Ok(Roster {
            id: hash_value("morrow/v1/change-roster", &(change, cards_digest)),
            parties: parties.collect(),
            purpose: Purpose::Change(change.clone()),
        })
    }
}

impl MessageSet {
    /// Returns the configuration that a quorum has decided, even if its members still lack shares.
    pub fn get_decided_configuration(&self) -> Option<Configuration> {
        let Purpose::Change(change) = &self.roster.purpose else {
            return None;
        };
        let transcript = &self.transcripts[&self.get_decision()?.transcript].transcript;
        Some(Configuration {
            change: change.clone(),
            threshold: transcript.key.clone(),
        })
    }

    /// Returns the decided configuration once a quorum has signed with the new shares, and every
    /// complaint about its dealings is answered.
    pub fn build_configuration(&self) -> Option<Configuration> {
        self.get_decided_configuration()
            .filter(|_| self.is_complete())
    }
}
