//! Changes whose secrets the test holds.

mod property;
mod risks;
mod rules;
mod unverified_shares;

use std::ops::Range;
use std::sync::Arc;

use morrow_crypto::{
    Bls, Element, Field, G2, Group, Interpolator, Scalar, SecretShare, SigningKey,
};
use morrow_types::{
    AdminSignature, Change, Configuration, EpochMember, Genesis, LanePolicy, MemberId, Parameters,
    ValidatorIndex, get_default_quorum,
};

use super::fixture::*;
use crate::dealing::{Dealing, draw_polynomial};
use crate::key_exchange::EphemeralSecret;
use crate::message::Body;
use crate::verifiable_encryption::VerifiableShares;
use crate::{
    Card, ChangeCard, MemberSecret, Message, MessageSet, Participant, ProposalError,
    ProposedChange, Roster,
};

/// A configuration and its secrets, by validator index. Identity keys are also the admin keys.
#[derive(Clone)]
struct Epoch {
    configuration: Arc<Configuration>,
    identities: Vec<SigningKey>,
    shares: Vec<SecretShare>,
}

struct Draft {
    current: Epoch,
    change: Change,
    cards: Vec<ChangeCard>,
    secrets: Vec<(MemberSecret, SigningKey)>,
}

struct Attempt {
    current: Epoch,
    ceremony: Ceremony,
    message_set: MessageSet,
}

/// Returns the secret of the next card that [`sign_card`] names beside `secret`.
fn derive_next_secret(secret: &MemberSecret) -> MemberSecret {
    MemberSecret::from_bytes(morrow_crypto::hash_parts(&[secret.as_bytes()]).0.into())
}

fn sign_card(
    current: &Configuration,
    id: MemberId,
    secret: &MemberSecret,
    identity: &SigningKey,
    admin_key: &SigningKey,
) -> ChangeCard {
    let keys = Card::create_with_identity(secret, identity, "bank", "bank.example:7000").unwrap();
    let next_key = derive_next_secret(secret).derive_encryption_key();
    let mut card = ChangeCard::new(current, Some(id), admin_key.public_key(), keys, next_key);
    card.sign_with_identity(identity);
    card.admin_signature = admin_key.sign(&card.get_signed_bytes());
    card
}

/// Returns the constant term of the polynomial through `shares`, each with its validator index.
fn interpolate_secret(shares: &[(usize, &SecretShare)]) -> Scalar {
    let indexes = Vec::from_iter(shares.iter().map(|(index, _)| *index as u16));
    let weights = Interpolator::<Scalar>::new(300)
        .compute_coefficients(&indexes)
        .unwrap();
    let terms = shares
        .iter()
        .zip(weights)
        .map(|((_, share), weight)| share.to_scalar::<Scalar>().unwrap() * weight);
    terms.fold(Scalar::zero(), |sum, term| sum + term)
}

fn is_group_secret(configuration: &Configuration, secret: Scalar) -> bool {
    (G2::generator() * secret).to_bytes() == configuration.threshold.get_group_key().0
}

/// Returns a dealing in which the share of each victim does not decrypt.
fn create_hostile_dealing(
    roster: &Roster,
    dealer: ValidatorIndex,
    victims: impl Iterator<Item = usize>,
) -> Body {
    let polynomial = draw_polynomial(roster.get_quorum());
    let key = EphemeralSecret::generate();
    let mut shares = Dealing::create_with_key(roster, dealer, &polynomial, &key).shares;
    let victims = Vec::from_iter(victims);
    victims
        .iter()
        .for_each(|&victim| shares[victim].ciphertext[0] ^= 1);
    let verifiable = VerifiableShares::encrypt(roster, dealer, |member| {
        polynomial.evaluate_share(member.0)
            + Scalar::from_u64(victims.contains(&member.as_usize()).into())
    });
    Body::Dealing(
        Dealing::create_with_shares(roster, dealer, &polynomial, &key, shares, Some(verifiable))
            .into(),
    )
}

impl Epoch {
    fn create(member_count: usize) -> Self {
        let (genesis, keys) = Genesis::deal::<Bls>(
            member_count,
            get_default_quorum(member_count),
            Parameters::default(),
            [3; 32],
        );
        Self {
            configuration: Arc::new(Configuration::from_genesis(&genesis)),
            identities: keys.identities,
            shares: keys.shares,
        }
    }

    /// Removes the first `removed_count` members, so that every index shifts.
    fn draft_change(&self, added_count: usize, removed_count: usize) -> Draft {
        let mut change = self.configuration.create_change();
        let mut identities = self.identities[removed_count..].to_vec();
        change.members.drain(..removed_count);
        for _ in 0..added_count {
            let (id, key) = (
                change.next_member_id,
                MemberSecret::generate().derive_identity(),
            );
            change.members.push(EpochMember {
                id,
                name: format!("bank-{id}"),
                identity: key.public_key(),
                admin_key: key.public_key(),
                lane: LanePolicy::default(),
            });
            change.next_member_id = id.plus(1);
            identities.push(key);
        }
        let secrets = Vec::from_iter(
            identities
                .into_iter()
                .map(|key| (MemberSecret::generate(), key)),
        );
        let cards = secrets
            .iter()
            .zip(&change.members)
            .map(|((secret, key), member)| {
                sign_card(&self.configuration, member.id, secret, key, key)
            });
        let cards = Vec::from_iter(cards);
        change.set_fresh_key(cards.iter().flat_map(ChangeCard::to_member_cards).collect());
        Draft {
            current: self.clone(),
            cards,
            change,
            secrets,
        }
    }

    /// Returns whether `shares`, each with its validator index, interpolate to the group secret.
    fn yields_group_secret(&self, shares: &[(usize, &SecretShare)]) -> bool {
        is_group_secret(&self.configuration, interpolate_secret(shares))
    }

    fn list_shares(&self, indexes: impl IntoIterator<Item = usize>) -> Vec<(usize, &SecretShare)> {
        indexes
            .into_iter()
            .map(|index| (index, &self.shares[index]))
            .collect()
    }
}

impl Draft {
    fn create_proposal(&self) -> Result<ProposedChange, ProposalError> {
        ProposedChange::new(
            self.current.configuration.clone(),
            self.change.clone(),
            &self.cards,
        )
    }

    fn sign_approvals(&self) -> Vec<AdminSignature> {
        let cards_digest = self.create_proposal().unwrap().compute_cards_digest();
        let signers = self
            .current
            .configuration
            .change
            .members
            .iter()
            .zip(&self.current.identities);
        signers
            .map(|(member, key)| AdminSignature {
                member: member.id,
                signature: key.sign(&self.change.get_approval_message(cards_digest)),
            })
            .collect()
    }

    /// Makes the last member absent. `secret` is that of its card in the previous change.
    fn omit_last_card(&mut self, secret: &MemberSecret) {
        let id = self.cards.pop().unwrap().member.unwrap();
        let recorded = self.current.configuration.change.find_cards(id).unwrap();
        self.change.key.as_mut().unwrap().cards[self.cards.len()] = recorded.to_absent_successor();
        self.secrets[self.cards.len()].0 = derive_next_secret(secret);
    }

    fn start_attempt(self) -> Attempt {
        let roster = Arc::new(
            self.create_proposal()
                .unwrap()
                .create_roster(&self.sign_approvals())
                .unwrap(),
        );
        let members = self
            .secrets
            .into_iter()
            .map(|(secret, key)| Participant::with_identity(&roster, secret, key).unwrap())
            .collect();
        Attempt {
            current: self.current,
            message_set: MessageSet::new(roster.clone()),
            ceremony: Ceremony { roster, members },
        }
    }
}

impl Attempt {
    fn insert_message(&mut self, message: &Message) {
        self.message_set
            .insert(Message::decode(&self.ceremony.roster, message.as_bytes()).unwrap());
    }

    fn deal_honestly(&mut self, dealers: Range<usize>) {
        for dealer in dealers {
            self.insert_message(&self.ceremony.deal_honestly(dealer));
        }
    }

    /// Deals an undecryptable share to each victim.
    fn deal_dishonestly(&mut self, dealer: usize, victims: Range<usize>) {
        let dealing = create_hostile_dealing(&self.ceremony.roster, to_index(dealer), victims);
        self.insert_message(&self.ceremony.sign(dealer, dealing));
    }

    fn run_round(&mut self, members: Range<usize>) {
        self.ceremony.run_round(&mut self.message_set, members, 0);
    }

    /// Returns the next epoch, after checking that each quorum at an end of the list has the same key.
    fn finish_attempt(&self) -> Epoch {
        let members = self.ceremony.members.iter();
        let next = Epoch {
            configuration: Arc::new(self.message_set.build_configuration().unwrap()),
            identities: members
                .clone()
                .map(|member| member.get_identity().clone())
                .collect(),
            shares: members
                .map(|member| member.compute_share(&self.message_set).unwrap())
                .collect(),
        };
        let (count, quorum) = (next.shares.len(), self.ceremony.roster.get_quorum());
        assert_ne!(
            next.configuration.threshold.get_group_key(),
            self.current.configuration.threshold.get_group_key()
        );
        assert!(next.yields_group_secret(&next.list_shares(0..quorum)));
        assert!(next.yields_group_secret(&next.list_shares(count - quorum..count)));
        assert!(!next.yields_group_secret(&next.list_shares(1..quorum)));
        next
    }
}

fn change_key_honestly(current: &Epoch, added_count: usize, removed_count: usize) -> Epoch {
    let mut attempt = current
        .draft_change(added_count, removed_count)
        .start_attempt();
    let members = 0..attempt.ceremony.members.len();
    attempt
        .ceremony
        .step_until_idle(&mut attempt.message_set, members, Default::default());
    attempt.finish_attempt()
}

/// Returns an epoch that records cards, and the secret of the card that its last member has used.
fn create_epoch_with_cards(member_count: usize) -> (Epoch, MemberSecret) {
    let mut attempt = Epoch::create(member_count)
        .draft_change(0, 0)
        .start_attempt();
    attempt.run_round(0..member_count);
    let secret = attempt.ceremony.members[member_count - 1].secret.clone();
    (attempt.finish_attempt(), secret)
}
