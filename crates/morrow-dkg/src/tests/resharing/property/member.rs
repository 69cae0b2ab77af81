//! One member's secrets, and what the commands and its validator do with them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use morrow_crypto::{Digest, SecretShare, SigningKey};
use morrow_types::{AdminSignature, Configuration, MemberId};

use super::Weakenings;
use super::channel::Channel;
use crate::message::{Ballot, Body};
use crate::message_set::get_voters;
use crate::tests::resharing::sign_card;
use crate::{
    CardState, LocalEpoch, MemberSecret, MessageSet, Participant, ProposedChange, ResharingCard,
    Round, SeenCards, ShareStatus, StepOptions,
};

#[derive(Clone)]
pub struct StoredCard {
    pub card: ResharingCard,
    pub secret: MemberSecret,
    state: CardState,
}

pub struct Member {
    pub id: MemberId,
    pub identity: SigningKey,
    pub shares: Vec<(Arc<Configuration>, SecretShare)>,
    pub cards: Vec<StoredCard>,
    /// The messages that the member has stored, by the digest of their change.
    pub stored_messages: BTreeMap<Digest, BTreeSet<Digest>>,
    pub weakenings: Weakenings,
    approved_digest: Option<Digest>,
    seen_cards: BTreeMap<Digest, SeenCards>,
    pub local_epoch: LocalEpoch,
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
            approved_digest: None,
            seen_cards: BTreeMap::new(),
            local_epoch: LocalEpoch {
                epoch: 0,
                is_confirmed: true,
            },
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

    pub fn write_card(&mut self, current: &Configuration) {
        let secret = MemberSecret::generate();
        self.cards.push(StoredCard {
            card: sign_card(current, self.id, &secret, &self.identity, &self.identity),
            secret,
            state: CardState::Unused {
                epoch: current.change.epoch,
            },
        });
    }

    /// Returns `None` if the change has a card of this member that has served another change.
    pub fn approve_change(&mut self, proposed: &ProposedChange) -> Option<AdminSignature> {
        self.approved_digest = None;
        if self
            .find_card(proposed)
            .is_some_and(|index| !self.can_use_card(index, proposed))
        {
            return None;
        }
        self.approved_digest = Some(proposed.compute_digest());
        self.seen_cards
            .insert(proposed.compute_digest(), SeenCards::new(proposed));
        Some(
            self.sign_message(
                &proposed
                    .change
                    .get_approval_message(proposed.compute_cards_digest()),
            ),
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
        let card_index = self.find_card(proposed);
        let has_reused_card = self.seen_cards.values().any(|seen| {
            let has_stepped = self.stored_messages.contains_key(&seen.change);
            !seen.list_reused_cards(proposed, has_stepped).is_empty()
        });
        let is_pending = self.local_epoch.epoch < proposed.change.epoch;
        if card_index.is_some_and(|index| !self.can_use_card(index, proposed))
            || (has_reused_card && is_pending && !self.weakenings.reuses_cards)
        {
            return message_set;
        }
        self.seen_cards.insert(digest, SeenCards::new(proposed));
        if let Some((_, share)) = self.find_share(&proposed.current)
            && (proposed
                .check_dealing(
                    self.local_epoch,
                    self.approved_digest,
                    card_index.is_none() && proposed.find_card(self.id).is_some(),
                )
                .is_ok()
                || self.weakenings.deals_for_any_change)
        {
            messages.extend(message_set.deal_share(&self.identity, share).unwrap());
            messages
                .iter()
                .for_each(|dealing| message_set.insert(dealing.clone()));
        }
        if let Some(index) = card_index {
            if let state @ CardState::Unused { .. } = &mut self.cards[index].state {
                *state = CardState::from_change(proposed);
            }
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
            if let state @ CardState::Bound { .. } = &mut self.cards[index].state {
                *state = CardState::Finished(next.clone());
            }
        }
    }

    /// Does what a validator does once `current` has a durable block.
    pub fn erase_retired_secrets(&mut self, current: &Configuration) {
        self.local_epoch = LocalEpoch {
            epoch: current.change.epoch,
            is_confirmed: true,
        };
        let status = match (
            current.change.find_member(self.id),
            self.find_share(current),
        ) {
            (Some(_), Some((first, _))) => ShareStatus::Held {
                first_epoch: first.change.epoch,
            },
            (Some(_), None) => ShareStatus::Missing,
            (None, _) => ShareStatus::NotMember,
        };
        self.cards
            .retain(|card| !card.state.is_retired(current, status));
        self.shares
            .retain(|(configuration, _)| !current.retires_sharing(configuration));
    }

    /// Returns whether the member keeps a card that it has used for an epoch before `epoch`.
    pub fn has_card_used_before(&self, epoch: u64) -> bool {
        self.cards.iter().any(|card| match &card.state {
            CardState::Unused { .. } => false,
            CardState::Bound { epoch: used, .. } => *used < epoch,
            CardState::Finished(configuration) => configuration.change.epoch < epoch,
        })
    }

    fn find_card(&self, proposed: &ProposedChange) -> Option<usize> {
        let card = proposed.find_card(self.id)?;
        self.cards.iter().position(|stored| stored.card == *card)
    }

    fn can_use_card(&self, index: usize, proposed: &ProposedChange) -> bool {
        let has_stepped = self
            .stored_messages
            .contains_key(&proposed.compute_digest());
        self.weakenings.reuses_cards || self.cards[index].state.can_serve(proposed, has_stepped)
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
