//! One member's secrets, and what the commands and its validator do with them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use morrow_crypto::{Digest, PublicShare, SecretShare, SigningKey};
use morrow_types::{AdminSignature, Configuration, MemberId};

use super::Weakenings;
use super::channel::Channel;
use crate::message::{Ballot, Body};
use crate::message_set::get_voters;
use crate::tests::changes::{derive_next_secret, sign_card};
use crate::{
    ChangeCard, MemberSecret, MessageSet, Participant, ProposedChange, Round, StepOptions,
};

#[derive(Clone)]
pub struct StoredCard {
    pub key: PublicShare,
    pub secret: MemberSecret,
    written_epoch: u64,
}

pub struct Member {
    pub id: MemberId,
    pub identity: SigningKey,
    pub shares: Vec<(Arc<Configuration>, SecretShare)>,
    pub cards: Vec<StoredCard>,
    /// The messages that the member has stored, by the digest of their change.
    pub stored_messages: BTreeMap<Digest, BTreeSet<Digest>>,
    pub weakenings: Weakenings,
    /// The card that the member wrote most recently.
    pub latest_card: Option<ChangeCard>,
}

impl Member {
    pub fn new(id: MemberId, identity: SigningKey, weakenings: Weakenings) -> Self {
        Self {
            id,
            identity,
            shares: Vec::new(),
            cards: Vec::new(),
            stored_messages: BTreeMap::new(),
            weakenings,
            latest_card: None,
        }
    }

    pub fn sign_message(&self, message: &[u8]) -> AdminSignature {
        AdminSignature {
            member: self.id,
            signature: self.identity.sign(message),
        }
    }

    pub fn find_share(
        &self,
        configuration: &Configuration,
    ) -> Option<&(Arc<Configuration>, SecretShare)> {
        (self.shares.iter()).find(|(stored, _)| stored.threshold == configuration.threshold)
    }

    pub fn write_card(&mut self, current: &Configuration) -> ChangeCard {
        let secret = MemberSecret::generate();
        let card = sign_card(current, self.id, &secret, &self.identity, &self.identity);
        self.cards.extend(
            [derive_next_secret(&secret), secret].map(|secret| StoredCard {
                key: secret.derive_encryption_key(),
                secret,
                written_epoch: current.change.epoch,
            }),
        );
        self.latest_card.insert(card).clone()
    }

    pub fn approve_change(&self, proposed: &ProposedChange) -> AdminSignature {
        self.sign_message(
            &proposed
                .change
                .get_approval_message(proposed.compute_cards_digest()),
        )
    }

    /// Runs one step on the `visible` messages, and returns everything that the member then has.
    pub fn run_step(
        &mut self,
        channel: &mut Channel,
        mut visible: BTreeSet<Digest>,
        options: StepOptions,
    ) -> MessageSet {
        let (proposed, digest) = (&channel.proposed, channel.proposed.compute_digest());
        visible.extend(self.stored_messages.get(&digest).into_iter().flatten());
        let (mut message_set, mut messages) = (channel.build_message_set(&visible), Vec::new());
        if let Some(index) = self.find_card(proposed) {
            let participant = self.create_participant(index, &message_set);
            messages.extend(
                participant
                    .step_until_idle(&mut message_set, options)
                    .messages,
            );
            if self.weakenings.accepts_any_answer
                && !get_voters(&message_set.signatures, options.round).contains(participant.index)
                && let Some(ballot) = find_ballot_with_any_answers(&message_set, options.round)
            {
                messages
                    .push(participant.sign_message(&message_set.roster, Body::Signature(ballot)));
            }
        }
        let stored = self.stored_messages.entry(digest).or_default();
        for message in &messages {
            stored.insert(message.get_digest());
            channel.publish_message(message);
        }
        message_set
    }

    /// Stores the member's share of `next`, if `message_set` yields it.
    pub fn store_share(
        &mut self,
        proposed: &ProposedChange,
        message_set: &MessageSet,
        next: &Arc<Configuration>,
    ) {
        if self.find_share(next).is_none()
            && let Some(index) = self.find_card(proposed)
            && let Ok(share) = self
                .create_participant(index, message_set)
                .compute_share(message_set)
        {
            self.shares.push((next.clone(), share));
        }
    }

    /// Does what a validator does once `current` has a durable block.
    pub fn erase_retired_secrets(&mut self, current: &Configuration) {
        let (id, change, weakenings) = (self.id, &current.change, self.weakenings);
        self.cards.retain(|card| {
            let is_retired = change.retires_card(id, card.key, card.written_epoch)
                || (weakenings.erases_recorded_cards && card.written_epoch < change.epoch);
            !is_retired || weakenings.keeps_retired_cards
        });
        self.shares
            .retain(|(configuration, _)| !current.retires_sharing(configuration));
    }

    fn find_card(&self, proposed: &ProposedChange) -> Option<usize> {
        let key = proposed.change.find_cards(self.id)?.current;
        self.cards.iter().position(|stored| stored.key == key)
    }

    fn create_participant(&self, card_index: usize, message_set: &MessageSet) -> Participant {
        let secret = self.cards[card_index].secret.clone();
        Participant::with_identity(&message_set.roster, secret, self.identity.clone()).unwrap()
    }
}

/// The naive condition for signing, which `Weakenings::accepts_any_answer` selects.
fn find_ballot_with_any_answers(message_set: &MessageSet, round: Round) -> Option<Ballot> {
    let ballot = message_set
        .iter_approved()
        .find(|ballot| ballot.round == round)?;
    let transcript = &message_set.transcripts[&ballot.transcript].transcript;
    message_set
        .list_unanswered(ballot)
        .into_iter()
        .all(|member| {
            let mut exposures = message_set.get_validation().iter_exposures(transcript);
            get_voters(&message_set.approvals, round).contains(member)
                || exposures.any(|exposure| exposure.complainers.contains(member))
        })
        .then_some(ballot)
        .filter(|_| {
            message_set
                .get_validation()
                .find_unrepaired(transcript)
                .is_none()
        })
}
