//! Members with different message sets: equivocation, withheld votes and a channel that loses messages.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::fixture::*;
use crate::message::{Ballot, Body};
use crate::{BlockingCondition, Message, MessageSet, Offense, Round, StepOptions, TranscriptError};

fn skip_deadlines(round: Round) -> StepOptions {
    StepOptions {
        round,
        skip_late_reviews: true,
        skip_late_approvals: true,
    }
}

#[test]
fn dealer_that_shows_one_member_another_polynomial_is_named() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    ceremony.step_once(&mut message_set, 0..3, StepOptions::default());
    let mut victim_message_set = message_set.clone();
    victim_message_set.insert(ceremony.deal_honestly(3));
    let shown = ceremony.deal_honestly(3);
    message_set.insert(shown.clone());
    ceremony.step_until_idle(&mut victim_message_set, 2..3, StepOptions::default());
    for message in victim_message_set.iter_messages_of(to_index(2)) {
        message_set.insert(message.clone());
    }
    ceremony.step_once(&mut message_set, 3..4, StepOptions::default());
    ceremony.run_round(&mut message_set, 0..2, 0);

    for message in message_set
        .messages
        .values()
        .filter(|m| m.get_digest() != shown.get_digest())
    {
        victim_message_set.insert(message.clone());
    }
    let step = ceremony.members[2].step(&victim_message_set, &StepOptions::default());
    let expected = TranscriptError::MissingDealing(to_index(3));
    assert_eq!(
        step.blocking_condition,
        Some(BlockingCondition::Transcript(expected))
    );

    merge_message_sets(&mut message_set, &victim_message_set);
    ceremony.run_round(&mut message_set, 0..3, 0);
    ceremony.assert_working_key(&message_set, 0..3);
    assert_eq!(
        get_offense(&message_set, 3),
        Some(Offense::Equivocation("dealing"))
    );
}

#[test]
fn known_equivocator_is_left_out() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    message_set.insert(ceremony.deal_honestly(3));
    message_set.insert(ceremony.deal_honestly(3));
    ceremony.step_until_idle(&mut message_set, 0..3, StepOptions::default());
    ceremony.assert_working_key(&message_set, 0..3);
    assert_eq!(list_dealers(&message_set), [0, 1, 2]);
    assert_eq!(message_set.get_faults()[&to_index(3)].evidence.len(), 2);
}

/// Returns a message set with every member's dealing and review, and the dealings.
fn prepare_dealings(
    ceremony: &Ceremony,
    mut message_set: MessageSet,
) -> (MessageSet, Vec<Message>) {
    let members = 0..ceremony.members.len();
    let dealings: Vec<_> = members.clone().map(|m| ceremony.deal_honestly(m)).collect();
    dealings.iter().for_each(|m| message_set.insert(m.clone()));
    ceremony.step_once(&mut message_set, members, StepOptions::default());
    (message_set, dealings)
}

#[test]
fn coordinator_that_splits_the_approvals_costs_one_round() {
    let (ceremony, message_set) = Ceremony::new(4);
    let (mut message_set, dealings) = prepare_dealings(&ceremony, message_set);
    let mut other_message_set = message_set.clone();
    message_set.insert(ceremony.propose(&message_set, 0, &dealings).0);
    other_message_set.insert(ceremony.propose(&message_set, 0, &dealings[..3]).0);
    ceremony.run_round(&mut message_set, 1..3, 0);
    ceremony.run_round(&mut other_message_set, 3..4, 0);
    merge_message_sets(&mut message_set, &other_message_set);
    ceremony.run_round(&mut message_set, 1..4, 0);
    assert_eq!(
        (
            count_messages(&message_set, "approval"),
            message_set.get_decision()
        ),
        (3, None)
    );
    assert_eq!(
        get_offense(&message_set, 0),
        Some(Offense::Equivocation("proposal"))
    );
    ceremony.run_round(&mut message_set, 1..4, 2);
    ceremony.assert_working_key(&message_set, 1..4);
}

#[test]
fn withheld_signature_cannot_make_a_second_genesis() {
    let (ceremony, message_set) = Ceremony::new(4);
    let (mut message_set, dealings) = prepare_dealings(&ceremony, message_set);
    let (proposal, first) = ceremony.propose(&message_set, 0, &dealings);
    message_set.insert(proposal);
    message_set.insert(ceremony.sign(0, Body::Approval(first)));
    ceremony.run_round(&mut message_set, 1..3, 0);
    assert_eq!(count_messages(&message_set, "signature"), 2);
    assert_eq!(count_messages(&message_set, "seed-share"), 0);

    // Member 0 holds the third signature on the first transcript, and proposes a second one.
    let (proposal, second) = ceremony.propose(&message_set, 1, &dealings[..3]);
    message_set.insert(proposal);
    message_set.insert(ceremony.sign(0, Body::Approval(second)));
    ceremony.run_round(&mut message_set, 1..4, 1);
    let step = ceremony.members[1].step(&message_set, &skip_deadlines(1));
    assert_eq!(step.blocking_condition, Some(BlockingCondition::Locked(0)));

    // A fresh proposal would leave out the dealing of this now proven cheater.
    message_set.insert(ceremony.deal_honestly(0));
    ceremony.run_round(&mut message_set, 1..4, 2);
    assert_eq!(
        ceremony.assert_working_key(&message_set, 1..4).transcript,
        first.transcript
    );
}

#[test]
fn member_that_signed_alone_follows_a_later_quorum() {
    let (ceremony, message_set) = Ceremony::new(4);
    let (mut message_set, dealings) = prepare_dealings(&ceremony, message_set);
    let (proposal, first) = ceremony.propose(&message_set, 0, &dealings);
    message_set.insert(proposal);
    ceremony.run_round(&mut message_set, 1..3, 0);
    let mut locked_message_set = message_set.clone();
    locked_message_set.insert(ceremony.sign(0, Body::Approval(first)));
    ceremony.run_round(&mut locked_message_set, 1..2, 0);
    assert_eq!(count_messages(&locked_message_set, "signature"), 1);

    let (proposal, second) = ceremony.propose(&message_set, 1, &dealings[..3]);
    message_set.insert(proposal);
    message_set.insert(ceremony.sign(0, Body::Approval(second)));
    ceremony.run_round(&mut message_set, 2..4, 1);
    merge_message_sets(&mut message_set, &locked_message_set);
    ceremony.run_round(&mut message_set, 1..4, 2);
    assert_eq!(
        ceremony.assert_working_key(&message_set, 1..4).transcript,
        second.transcript
    );
}

#[test]
fn member_never_signs_in_a_round_that_it_has_left() {
    let (ceremony, message_set) = Ceremony::new(4);
    let (mut message_set, dealings) = prepare_dealings(&ceremony, message_set);
    let (proposal, first) = ceremony.propose(&message_set, 0, &dealings);
    message_set.insert(proposal);
    message_set.insert(ceremony.propose(&message_set, 1, &dealings[..3]).0);
    ceremony.step_until_idle(&mut message_set, 1..2, skip_deadlines(1));
    for member in [0, 2, 3] {
        message_set.insert(ceremony.sign(member, Body::Approval(first)));
    }
    assert!(!ceremony.step_once(&mut message_set, 1..2, skip_deadlines(0)));
}

/// One honest member, which has received only what the channel chose to deliver.
struct IsolatedMember {
    index: usize,
    message_set: MessageSet,
    round: Round,
}

/// Member 0 is hostile: it proposes two transcripts in each of its rounds and votes for everything.
fn run_random_schedule(ceremony: &Ceremony, start: &MessageSet, dealings: &[Message], seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut sent: Vec<Message> = Vec::new();
    let mut hostile: Vec<Message> = Vec::new();
    for round in [0, 1, 8, 9] {
        hostile.extend([dealings, &dealings[1..]].map(|d| ceremony.propose(start, round, d).0));
    }
    let mut members = [1, 2, 3].map(|index| IsolatedMember {
        index,
        message_set: start.clone(),
        round: 0,
    });
    let mut voted = BTreeSet::new();
    for _ in 0..150 {
        let member = &mut members[random.random_range(0..3)];
        for message in sent.iter().chain(&hostile) {
            let is_current = message
                .get_round()
                .is_none_or(|round| round == member.round);
            if random.random_bool(if is_current { 0.2 } else { 0.002 }) {
                member.message_set.insert(message.clone());
            }
        }
        if random.random_bool(0.1) {
            member.round = *[member.round + 1, member.round.max(8)]
                .choose(&mut random)
                .unwrap();
        }
        let step =
            ceremony.members[member.index].step(&member.message_set, &skip_deadlines(member.round));
        if let Some(message) = step.message {
            if let Body::Approval(ballot) = message.body
                && voted.insert(ballot)
            {
                hostile
                    .extend([Body::Approval, Body::Signature].map(|v| ceremony.sign(0, v(ballot))));
            }
            member.message_set.insert(message.clone());
            sent.extend(step.support.into_iter().chain([message]));
        }
    }

    let mut message_set = start.clone();
    sent.into_iter()
        .for_each(|message| message_set.insert(message));
    let mut full_message_set = message_set.clone();
    hostile.into_iter().for_each(|m| full_message_set.insert(m));
    // Only relayed messages of the hostile member reach the others, and it is silent from here on.
    ceremony.run_round(&mut message_set, 1..4, 202);
    let genesis = ceremony.assert_working_key(&message_set, 1..4);
    merge_message_sets(&mut full_message_set, &message_set);
    let decided: BTreeMap<_, Ballot> = (full_message_set
        .iter_ballots(&full_message_set.signatures, 3))
    .map(|ballot| (ballot.transcript, ballot))
    .collect();
    assert_eq!(
        Vec::from_iter(decided.into_keys()),
        [genesis.transcript],
        "seed {seed}"
    );
    assert!(
        list_cheaters(&full_message_set).iter().all(|&m| m == 0),
        "seed {seed}"
    );
}

#[test]
fn random_delivery_decides_one_transcript_and_blames_no_honest_member() {
    let (ceremony, message_set) = Ceremony::new(4);
    let (message_set, dealings) = prepare_dealings(&ceremony, message_set);
    (0..200)
        .into_par_iter()
        .for_each(|seed| run_random_schedule(&ceremony, &message_set, &dealings, seed));
}
