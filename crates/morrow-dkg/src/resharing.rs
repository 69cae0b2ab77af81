//! Resharing after Desmedt and Jajodia: a new sharing of the same group key.
//!
//! Each current member deals a polynomial whose constant term is its share. The next members agree,
//! as in the first ceremony, on exactly a current quorum of dealings, and weight them with Lagrange
//! coefficients. The roster lists the next members and then the dealers, so a member that stays
//! has two indexes.

use std::sync::Arc;

use morrow_crypto::{Digest, G1, Group, PublicShare, Scalar, SecretShare, SigningKey};
use morrow_types::{
    AdminSignature, Change, ChangeError, Configuration, EpochMember, MemberId, ValidatorIndex,
    get_fault_count,
};
use zeroize::Zeroizing;

use crate::dealing::{Dealing, draw_polynomial_through};
use crate::message::Body;
use crate::roster::{Party, Purpose};
use crate::{Message, MessageSet, ResharingCard, Roster, RosterError, hash_value};

/// A valid change with the cards of the next members.
#[derive(Clone, Debug)]
pub struct Resharing {
    pub(crate) current: Arc<Configuration>,
    change: Change,
    /// By next validator index.
    cards: Vec<Option<ResharingCard>>,
}

/// A reason to refuse a resharing, or to deal in it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ResharingError {
    #[error(transparent)]
    Change(#[from] ChangeError),
    #[error(transparent)]
    Card(#[from] RosterError),
    #[error("the change keeps the current shares, so it has no ceremony")]
    KeepsShares,
    #[error(
        "the card of {0} is repeated, or its network, id or keys differ from those in the change"
    )]
    UnexpectedCard(String),
    #[error("the change gives member {0} new keys without a fresh card of that member")]
    KeysWithoutCard(MemberId),
    #[error(
        "the card of member {0} has a new key and no identity_signature, so it is altered or from a release before 0.4.0; that member must write a new card"
    )]
    UnsignedKeys(MemberId),
    #[error("{count} of the next members have no fresh card, above the limit of f = {limit}")]
    TooFewCards { count: usize, limit: usize },
    #[error(
        "members {} have no usable card and may get no share, which can cost the group key; get new cards from them, or remove them in this change with `propose --remove` and add them again later",
        Vec::from_iter(.0.iter().map(MemberId::to_string)).join(",")
    )]
    AbsentMembers(Vec<MemberId>),
    #[error("the identity key and the share are not those of a current member")]
    NotDealer,
}

/// Identifies the shares of `configuration`. A change that keeps the shares keeps this digest.
pub fn compute_sharing_digest(configuration: &Configuration) -> Digest {
    hash_value("morrow/v1/sharing", &configuration.threshold)
}

impl Resharing {
    /// Checks `change` against `current`, and each card against the admin key that `change` lists.
    pub fn new(
        current: Arc<Configuration>,
        change: Change,
        cards: &[ResharingCard],
    ) -> Result<Self, ResharingError> {
        current.validate_change(&change)?;
        if !change.replaces_shares {
            return Err(ResharingError::KeepsShares);
        }
        let mut slots = vec![None; change.members.len()];
        for card in cards {
            card.validate()?;
            let index = change.members.iter().position(|member| {
                (member.identity, member.admin_key) == (card.keys.identity, card.admin_key)
                    && card.member.is_none_or(|id| id == member.id)
            });
            match index.filter(|&index| slots[index].is_none() && card.network == change.network) {
                Some(index) => slots[index] = Some(card.clone()),
                None => return Err(ResharingError::UnexpectedCard(card.keys.name.clone())),
            }
        }
        let limit = get_fault_count(slots.len());
        let resharing = Self {
            current,
            change,
            cards: slots,
        };
        match resharing.list_absent_members().len() {
            count if count > limit => Err(ResharingError::TooFewCards { count, limit }),
            _ => Ok(resharing),
        }
    }

    /// Iterates over the next members and their cards.
    pub fn iter_cards(&self) -> impl Iterator<Item = (&EpochMember, Option<&ResharingCard>)> {
        self.change
            .members
            .iter()
            .zip(self.cards.iter().map(Option::as_ref))
    }

    /// Returns the next members that have no card, or one that is not fresh. Its
    /// secret may be erased or stolen, so each of them counts toward f.
    pub fn list_absent_members(&self) -> Vec<&EpochMember> {
        (self.iter_cards())
            .filter(|(_, card)| card.is_none_or(|card| !card.is_fresh(&self.current)))
            .map(|(member, _)| member)
            .collect()
    }

    /// Approvals cover this, so that one approved change has exactly one roster.
    pub fn compute_cards_digest(&self) -> Digest {
        let cards = self
            .iter_cards()
            .map(|(_, card)| card.map(ResharingCard::get_signed_bytes));
        hash_value("morrow/v1/member-cards", &Vec::from_iter(cards))
    }

    /// Returns the ceremony's roster. It takes a quorum of `approvals`, because a dealing gives the
    /// next members the group secret even if the change never activates.
    pub fn create_roster(&self, approvals: &[AdminSignature]) -> Result<Roster, ResharingError> {
        let cards_digest = self.compute_cards_digest();
        self.current
            .verify_approvals(&self.change, cards_digest, approvals)?;
        let dealers = self
            .current
            .change
            .members
            .iter()
            .map(|member| (member, None));
        let parties = self
            .iter_cards()
            .chain(dealers)
            .map(|(member, card)| Party {
                name: member.name.escape_debug().to_string(),
                identity: member.identity,
                encryption_keys: card.map_or(Vec::new(), |card| card.keys.encryption_keys.clone()),
            });
        Ok(Roster {
            id: hash_value("morrow/v1/resharing", &(&self.change, cards_digest)),
            parties: parties.collect(),
            member_count: self.cards.len(),
            purpose: Purpose::Resharing(self.clone()),
        })
    }
}

impl MessageSet {
    /// Returns the dealing of a current member, unless the message set has one or is decided. The caller
    /// may store it only after [`ProposedChange::check_dealing`](crate::ProposedChange::check_dealing).
    pub fn deal_share(
        &self,
        identity: &SigningKey,
        share: &SecretShare,
    ) -> Result<Option<Message>, ResharingError> {
        let roster = &self.roster;
        let share = Zeroizing::new(
            share
                .to_scalar::<Scalar>()
                .ok_or(ResharingError::NotDealer)?,
        );
        let public_share = PublicShare((G1::generator() * *share).to_bytes());
        let is_own_index = |&dealer: &ValidatorIndex| {
            roster.get_dealer_share(dealer) == Some(public_share)
                && roster.parties[dealer.as_usize()].identity == identity.public_key()
        };
        let dealer = roster
            .iter_dealers()
            .find(is_own_index)
            .ok_or(ResharingError::NotDealer)?;
        Ok(self.needs_dealing(dealer).then(|| {
            let polynomial = draw_polynomial_through(*share, roster.get_quorum());
            let dealing = Dealing::create(roster, dealer, &polynomial);
            Message::sign(roster, dealer, identity, Body::Dealing(Arc::new(dealing)))
        }))
    }

    /// Returns the configuration that a quorum has decided, even if its members still lack shares.
    pub fn get_decided_configuration(&self) -> Option<Configuration> {
        let transcript = &self.transcripts[&self.get_decision()?.transcript].transcript;
        Some(Configuration {
            change: self.roster.get_resharing()?.change.clone(),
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
