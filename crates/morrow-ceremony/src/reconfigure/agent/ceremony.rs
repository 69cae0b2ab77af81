//! A member's key ceremony, with documents as its channel.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_crypto::{Digest, hash_parts};
use morrow_dkg::{Message, Participant, Roster, Round, StepOptions};
use morrow_node::PublishedChange;
use morrow_types::{Document, DocumentKey, Topic, ValidatorIndex};

use super::STEP_INTERVAL;
use super::round_timer::RoundTimer;
use crate::member_directory::MemberState;
use crate::reconfigure::card_secret::OwnCard;
use crate::reconfigure::{DocumentAccess, KeyStore};

/// Yields each published message of one ceremony once.
pub struct MessageReader {
    change: Digest,
    read_keys: BTreeSet<DocumentKey>,
}

impl MessageReader {
    pub fn new(change: Digest) -> Self {
        Self {
            change,
            read_keys: BTreeSet::new(),
        }
    }

    pub fn read_messages(
        &mut self,
        documents: &impl DocumentAccess,
        roster: &Roster,
    ) -> Vec<Message> {
        let is_unread = |it: &&Arc<Document>| {
            matches!(it.key.topic, Topic::Ceremony { change, .. } if change == self.change)
                && self.read_keys.insert(it.key)
        };
        let unread = documents
            .read_documents(|set| Vec::from_iter(set.iter_documents().filter(is_unread).cloned()));
        unread
            .iter()
            .filter_map(|it| Message::decode(roster, &it.body).ok())
            .collect()
    }
}

pub struct Ceremony {
    pub state: MemberState,
    pub card: OwnCard,
    pub participant: Participant,
    reader: MessageReader,
    timer: RoundTimer,
    logged_cheaters: BTreeSet<ValidatorIndex>,
}

impl Ceremony {
    pub fn open(
        store: &KeyStore,
        change: &PublishedChange,
        roster: Arc<Roster>,
        requested_round: Round,
    ) -> Result<Self> {
        let next = &change.proposal.change;
        let card = store.find_card(next)?.with_context(|| {
            store.describe_missing_card("these key files lack the secret of this member's card; unless you wrote it on another machine, it is forged or its secret is lost")
        })?;
        Ok(Self {
            participant: card.create_participant(&roster)?,
            timer: RoundTimer::new(roster.get_quorum(), requested_round),
            state: store.open_ceremony(change.digest, next.epoch, roster)?,
            reader: MessageReader::new(change.digest),
            logged_cheaters: BTreeSet::new(),
            card,
        })
    }

    pub fn get_requested_round(&self) -> Round {
        self.timer.get_requested_round()
    }

    /// Signs, stores and publishes what the member owes, and describes what the ceremony waits for.
    /// After an error, the ceremony must be opened again, because it may hold unstored messages.
    pub fn advance(
        &mut self,
        documents: &impl DocumentAccess,
        change: &PublishedChange,
        is_active: bool,
    ) -> Result<String> {
        self.receive_messages(documents)?;
        let (next, message_set) = (&change.proposal.change, &mut self.state.message_set);
        // Nobody deals after the decision.
        let options = if message_set.get_decided_configuration().is_some() {
            Some(StepOptions::default())
        } else if is_active {
            None
        } else {
            let progress = documents.read_documents(|set| set.list_progress(change.digest));
            let requests = Vec::from_iter(
                next.iter_member_ids()
                    .map(|id| progress.get(&id)?.requested_round),
            );
            (self.timer).choose_options(&requests, |round| {
                message_set.get_roster().get_coordinator(round).as_usize()
            })
        };
        let Some(options) = options else {
            return Ok("waiting for the messages of a quorum of the next members".into());
        };
        let batch = self.participant.step_until_idle(message_set, options);
        let round = self.participant.get_round(message_set, &options);
        let stage = message_set.get_progress(round).stage;
        self.timer.record_wait(STEP_INTERVAL, stage);
        self.log_new_faults();
        self.state.store_messages(batch.messages)?;
        self.publish_messages(documents, change)?;
        Ok(match batch.blocking_condition {
            Some(condition) => format!("in round {round} of the key ceremony: {condition}"),
            None => format!("in round {round} of the key ceremony"),
        })
    }

    fn log_new_faults(&mut self) {
        let message_set = &self.state.message_set;
        for (&index, fault) in message_set.get_faults() {
            if self.logged_cheaters.insert(index) {
                let name = message_set.get_roster().get_name(index);
                tracing::warn!(name, offense = %fault.offense, "a member has cheated in the key ceremony");
            }
        }
    }

    fn receive_messages(&mut self, documents: &impl DocumentAccess) -> Result<()> {
        let messages = self
            .reader
            .read_messages(documents, self.state.message_set.get_roster());
        self.state
            .adopt_messages(messages.iter(), self.participant.get_index())?;
        let message_set = &mut self.state.message_set;
        messages
            .into_iter()
            .for_each(|message| message_set.insert(message));
        for document in documents.read_documents(|set| set.list_excess_documents()) {
            if let Ok(message) = Message::decode(message_set.get_roster(), &document.body)
                && message_set.needs_message(&message)
            {
                message_set.insert(message);
            }
        }
        Ok(())
    }

    fn publish_messages(
        &self,
        documents: &impl DocumentAccess,
        change: &PublishedChange,
    ) -> Result<()> {
        let (next, identity) = (&change.proposal.change, self.participant.get_identity());
        for message in self
            .state
            .stored
            .values()
            .filter(|it| it.get_author() == self.participant.get_index())
        {
            let body = message.as_bytes();
            let topic = Topic::Ceremony {
                epoch: next.epoch,
                change: change.digest,
                body_digest: hash_parts(&[body]),
            };
            if documents
                .read_documents(|set| set.find_document(topic, identity.public_key()).is_none())
            {
                documents.publish_document(Document::sign(
                    next.network,
                    topic,
                    identity,
                    0,
                    body.to_vec(),
                ))?;
            }
        }
        Ok(())
    }
}
