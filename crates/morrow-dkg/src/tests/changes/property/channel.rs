//! The channel of one approved change, under the adversary's control.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{AdminSignature, MemberId};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::message::Body;
use crate::tests::random::create_generator;
use crate::{Message, MessageSet, ProposedChange};

/// The members that can ever receive a message, even if others relay it.
#[derive(Clone, Copy)]
pub enum Audience {
    Everyone,
    Only(MemberId),
    Except(MemberId),
}

pub struct Channel {
    pub proposed: ProposedChange,
    pub approvals: Vec<AdminSignature>,
    /// Every message that was ever published.
    pub archive: MessageSet,
    /// The honest next member on which the adversary concentrates.
    pub victim: MemberId,
    pub rng: ChaCha20Rng,
    audiences: BTreeMap<Digest, Audience>,
    /// The probability that one read misses a message.
    drop_probability: f64,
    censors_complaints: bool,
}

impl Channel {
    pub fn create(
        proposed: ProposedChange,
        approvals: Vec<AdminSignature>,
        victim: MemberId,
    ) -> Self {
        let roster = proposed.create_roster(&approvals).unwrap();
        let mut rng = create_generator();
        Self {
            proposed,
            approvals,
            archive: MessageSet::new(Arc::new(roster)),
            victim,
            audiences: BTreeMap::new(),
            drop_probability: [0.0, 0.0, 0.02, 0.1][rng.random_range(0..4)],
            censors_complaints: rng.random_bool(0.5),
            rng,
        }
    }

    pub fn publish_message(&mut self, message: &Message) {
        let is_complaint =
            matches!(&message.body, Body::Review(review) if !review.complaints.is_empty());
        let audience = match self.rng.random_range(0..200) {
            _ if is_complaint && self.censors_complaints => Audience::Only(self.victim),
            0 => Audience::Only(self.victim),
            1 => Audience::Except(self.victim),
            _ => Audience::Everyone,
        };
        self.publish_to_audience(message, audience);
    }

    pub fn publish_to_audience(&mut self, message: &Message, audience: Audience) {
        self.audiences
            .entry(message.get_digest())
            .or_insert_with(|| {
                let decoded = Message::decode(&self.archive.roster, message.as_bytes());
                self.archive.insert(decoded.unwrap());
                audience
            });
    }

    /// Returns the messages that one read by `member` finds.
    pub fn draw_visible_messages(&mut self, member: MemberId) -> BTreeSet<Digest> {
        let entries = self
            .audiences
            .iter()
            .filter(|(_, audience)| match **audience {
                Audience::Everyone => true,
                Audience::Only(id) => id == member,
                Audience::Except(id) => id != member,
            });
        let delivered = entries.filter(|_| !self.rng.random_bool(self.drop_probability));
        delivered.map(|(digest, _)| *digest).collect()
    }

    /// The result shares the archive's cached verdicts, each of which depends on one message only.
    pub fn build_message_set(&self, digests: &BTreeSet<Digest>) -> MessageSet {
        let mut message_set = MessageSet::new(self.archive.roster.clone());
        for digest in digests {
            message_set.insert(self.archive.messages[digest].clone());
        }
        for (digest, dealing) in &mut message_set.dealings {
            *dealing = self.archive.dealings[digest].clone();
        }
        for (digest, transcript) in &mut message_set.transcripts {
            let received = &self.archive.transcripts[digest];
            if received.proposal == transcript.proposal {
                *transcript = received.clone();
            }
        }
        message_set
    }
}
