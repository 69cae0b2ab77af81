//! The messages that only hostile members write, and what the adversary can decrypt.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_crypto::{Digest, SecretShare};
use morrow_types::ValidatorIndex;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::channel::{Audience, Channel};
use super::member::{Member, StoredCard};
use crate::message::Body;
use crate::message_set::get_voters;
use crate::tests::changes::{create_hostile_dealing, interpolate_secret};
use crate::transcript::Transcript;
use crate::{Message, Round};

/// Lets the hostile `member` deviate from the protocol, at random.
pub fn publish_hostile_messages(channel: &mut Channel, member: &Member, round: Round) {
    publish_dealing(channel, member);
    let (roster, index) = (
        channel.archive.roster.clone(),
        channel.proposed.change.find_index(member.id).unwrap(),
    );
    let sign_body = |body| Message::sign(&roster, index, &member.identity, body);
    if roster.get_coordinator(round) == index
        && get_voters(&channel.archive.proposals, round).is_empty()
    {
        let audiences = match channel.rng.random_range(0..4) {
            0 => Vec::new(),
            1 => vec![Audience::Everyone],
            _ => vec![
                Audience::Only(channel.victim),
                Audience::Except(channel.victim),
            ],
        };
        for audience in audiences {
            if let Some(transcript) = draw_transcript(channel) {
                channel
                    .publish_to_audience(&sign_body(Body::Proposal(round, transcript)), audience);
            }
        }
    }
    if channel.rng.random_bool(0.5) {
        for ballot in Vec::from_iter(channel.archive.proposals.keys().copied()) {
            channel.publish_message(&sign_body(Body::Approval(ballot)));
            channel.publish_message(&sign_body(Body::Signature(ballot)));
        }
    }
}

/// Returns, by the dealer's validator index, each constant term of which `cards` and the published
/// messages give a quorum of evaluations.
pub fn recover_dealt_shares(channel: &Channel, cards: &[StoredCard]) -> Vec<(usize, SecretShare)> {
    let roster = &channel.archive.roster;
    let recover_share = |(digest, dealer): (Digest, ValidatorIndex)| {
        let evaluations = collect_evaluations(channel, digest, cards);
        let points = Vec::from_iter(
            evaluations
                .iter()
                .map(|(index, share)| (index.as_usize(), share)),
        );
        (points.len() >= roster.get_quorum()).then(|| {
            (
                dealer.as_usize(),
                SecretShare::from_scalar(interpolate_secret(&points)),
            )
        })
    };
    let dealers = channel
        .archive
        .dealings
        .iter()
        .map(|(digest, dealing)| (*digest, dealing.dealer));
    dealers.filter_map(recover_share).collect()
}

fn collect_evaluations(
    channel: &Channel,
    digest: Digest,
    cards: &[StoredCard],
) -> BTreeMap<ValidatorIndex, SecretShare> {
    let (roster, dealing) = (&channel.archive.roster, &channel.archive.dealings[&digest]);
    let (mut keys, mut evaluations) = (Vec::new(), BTreeMap::new());
    for index in roster.iter_members() {
        let public_key = &roster.parties[index.as_usize()].encryption_keys;
        if let Some(stored) = cards.iter().find(|stored| stored.key.0[..] == *public_key) {
            keys.push((index, dealing.derive_key(index, &stored.secret)));
        }
    }
    for message in channel.archive.messages.values() {
        let author = message.author;
        match &message.body {
            Body::Review(review) => {
                let complaints = review
                    .complaints
                    .iter()
                    .filter(|complaint| complaint.dealing == digest);
                keys.extend(
                    complaints.map(|complaint| {
                        (author, dealing.verify_disclosure(author, &complaint.key))
                    }),
                );
            }
            Body::Reveal(shares) => {
                let shares = shares.iter().filter(|revealed| revealed.dealing == digest);
                evaluations.extend(
                    shares.map(|revealed| (author, SecretShare::from_bytes(revealed.share))),
                );
            }
            _ => {}
        }
    }
    for (index, key) in keys {
        let share = key.and_then(|key| dealing.decrypt_share(index, &key));
        evaluations.extend(share.map(|share| (index, SecretShare::from_scalar(*share))));
    }
    evaluations
}

fn publish_dealing(channel: &mut Channel, member: &Member) {
    let (roster, proposed) = (&channel.archive.roster, &channel.proposed);
    let dealer = proposed.change.find_index(member.id).unwrap();
    let probability = if channel.archive.needs_dealing(dealer) {
        0.8
    } else {
        0.03
    };
    if !channel.rng.random_bool(probability) {
        return;
    }
    let victim = proposed
        .change
        .find_index(channel.victim)
        .unwrap()
        .as_usize();
    let victims = (0..roster.get_member_count()).filter(|&index| {
        channel
            .rng
            .random_bool(if index == victim { 0.8 } else { 0.05 })
    });
    let dealing = create_hostile_dealing(roster, dealer, victims);
    channel.publish_message(&Message::sign(roster, dealer, &member.identity, dealing));
}

/// Returns the sum of a random quorum of dealings, once that many dealers have dealt.
fn draw_transcript(channel: &mut Channel) -> Option<Arc<Transcript>> {
    let dealings = channel.archive.dealings.iter();
    let mut entries = Vec::from_iter(dealings.map(|(digest, dealing)| (dealing.dealer, *digest)));
    entries.shuffle(&mut channel.rng);
    let mut selected = BTreeMap::new();
    while selected.len() < channel.archive.roster.get_quorum() {
        selected.extend([entries.pop()?]);
    }
    Transcript::create(&channel.archive, selected.into_iter().collect())
        .ok()
        .map(Arc::new)
}
