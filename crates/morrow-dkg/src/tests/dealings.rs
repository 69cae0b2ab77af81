//! Dealings and proposals whose defect anyone can see.

use morrow_crypto::{
    Element, Field, G1, G2, Group, GroupKey, KeyError, Polynomial, PublicShare, Scalar,
    ThresholdPublic,
};

use super::fixture::*;
use crate::dealing::{Dealing, ReceivedDealing, draw_polynomial, encrypt_share};
use crate::key_exchange::EphemeralSecret;
use crate::message::Body;
use crate::transcript::Transcript;
use crate::{
    AuditError, BlockingCondition, DealingError, Message, Offense, Stage, StepOptions,
    TranscriptError,
};

/// Runs a ceremony of 4 in which member 3 publishes `create_dealing`, and returns its offense.
fn run_with_dealing(create_dealing: impl Fn(&Ceremony) -> Dealing) -> Offense {
    let (ceremony, mut message_set) = Ceremony::new(4);
    message_set.insert(ceremony.sign_dealing(3, create_dealing(&ceremony)));
    // A proven cheater is not waited for, so no deadline is needed.
    ceremony.step_until_idle(&mut message_set, 0..3, StepOptions::default());
    let genesis = ceremony.assert_working_key(&message_set, 0..3);
    assert_eq!(genesis.threshold.get_quorum(), 3);
    assert_eq!(
        (list_dealers(&message_set), list_cheaters(&message_set)),
        (vec![0, 1, 2], vec![3])
    );
    get_offense(&message_set, 3).unwrap()
}

fn run_with_change(change: impl Fn(&mut Dealing)) -> Offense {
    run_with_dealing(|ceremony| {
        let mut dealing = Dealing::generate(&ceremony.roster, to_index(3));
        change(&mut dealing);
        dealing
    })
}

#[test]
fn honest_members_finish_without_any_deadline() {
    for member_count in [4, 5, 6, 7] {
        let (ceremony, mut message_set) = Ceremony::new(member_count);
        ceremony.step_until_idle(&mut message_set, 0..member_count, StepOptions::default());
        ceremony.assert_working_key(&message_set, 0..member_count);
        assert_eq!(message_set.get_progress(0).stage, Stage::Complete);
        assert_eq!(list_dealers(&message_set).len(), member_count);
        assert!(message_set.get_faults().is_empty());
        assert_eq!(count_messages(&message_set, "reveal"), 0);
    }
}

#[test]
fn dealer_with_another_degree_is_dropped() {
    for count in [0, 2, 4] {
        let offense =
            run_with_dealing(|c| Dealing::create(&c.roster, to_index(3), &draw_polynomial(count)));
        let expected = DealingError::Length {
            name: "G1 commitments",
            count,
            expected: 3,
        };
        assert_eq!(offense, Offense::MalformedDealing(expected));
    }
}

#[test]
fn each_length_is_checked() {
    let is_length_error = |offense, expected: &str| matches!(offense, Offense::MalformedDealing(DealingError::Length { name, .. }) if name == expected);
    assert!(is_length_error(
        run_with_change(|d| d.g2_commitments.truncate(2)),
        "G2 commitments"
    ));
    assert!(is_length_error(
        run_with_change(|d| d.shares.truncate(3)),
        "shares"
    ));
}

#[test]
fn zero_leading_coefficient_and_invalid_points_are_refused() {
    let expected = Offense::MalformedDealing(DealingError::InvalidPoint);
    let secret = Polynomial::new([5, 7, 0].map(Scalar::from_u64).to_vec());
    assert_eq!(
        run_with_dealing(|c| Dealing::create(&c.roster, to_index(3), &secret)),
        expected
    );
    assert_eq!(
        run_with_change(|d| d.g2_commitments[1] = GroupKey([0xff; 96])),
        expected
    );
}

#[test]
fn commitments_that_differ_between_the_groups_are_refused() {
    let expected = Offense::MalformedDealing(DealingError::InvalidProof);
    assert_eq!(run_with_change(|d| d.g2_commitments.swap(1, 2)), expected);
    assert_eq!(run_with_change(|d| d.g1_commitments.swap(1, 2)), expected);
}

#[test]
fn copy_of_another_dealing_is_refused() {
    let offense = run_with_dealing(|c| Dealing::generate(&c.roster, to_index(0)));
    assert_eq!(
        offense,
        Offense::MalformedDealing(DealingError::InvalidProof)
    );
}

/// Adds `-point * (x - 1)(x - 2) / 2`, which is `-point` at 0 and zero for members 0 and 1.
fn cancel_constant_term<G: Group<Scalar>>(own: &Polynomial<G>, point: G) -> Vec<G> {
    let half = Scalar::from_u64(2).invert();
    let factors = [2, -3, 1].map(|factor| Scalar::from_i64(factor) * half);
    let terms = own.get_coefficients().iter().zip(factors);
    terms.map(|(&own, factor)| own - point * factor).collect()
}

#[test]
fn rogue_key_with_valid_shares_for_every_present_member_is_refused() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let (roster, attacker) = (&ceremony.roster, to_index(3));
    ceremony.step_once(&mut message_set, 0..3, StepOptions::default());
    let (mut g1_sum, mut g2_sum) = (G1::zero(), G2::zero());
    for dealing in message_set.dealings.values() {
        g1_sum = g1_sum + dealing.get_g1_polynomial().unwrap().get_coefficients()[0];
        g2_sum = g2_sum + dealing.get_g2_polynomial().unwrap().get_coefficients()[0];
    }
    let secret = draw_polynomial(3);
    let g1_points = cancel_constant_term(&secret.commit(), g1_sum);
    let g2_points = cancel_constant_term(&secret.commit(), g2_sum);
    let known_key = G2::generator() * secret.get_coefficients()[0];
    assert_eq!(
        g2_points[0] + g2_sum,
        known_key,
        "the attacker would know the group secret"
    );
    let dealing = Dealing {
        g1_commitments: g1_points
            .iter()
            .map(|p| PublicShare(p.to_bytes()))
            .collect(),
        g2_commitments: g2_points.iter().map(|p| GroupKey(p.to_bytes())).collect(),
        ..Dealing::create(roster, attacker, &secret)
    };
    let received = ReceivedDealing::new(roster.clone(), attacker, dealing.clone().into());
    for member in &ceremony.members[..2] {
        let key = received.derive_key(member.index, &member.secret).unwrap();
        assert!(received.has_valid_share(member.index, &key));
    }

    message_set.insert(ceremony.sign_dealing(3, dealing));
    ceremony.run_round(&mut message_set, 0..3, 0);
    let genesis = ceremony.assert_working_key(&message_set, 0..3);
    assert_eq!(
        get_offense(&message_set, 3),
        Some(Offense::MalformedDealing(DealingError::InvalidProof))
    );
    assert_eq!(genesis.threshold.get_group_key().0, g2_sum.to_bytes());
}

#[test]
fn member_with_invalid_encryption_key_stops_nobody() {
    let secrets = generate_secrets(4);
    let mut file = create_roster_file(&secrets);
    let card = &mut file.members[3];
    card.encryption_keys.fill(0);
    card.signature = secrets[3].derive_identity().sign(&card.get_signed_bytes());
    let (ceremony, mut message_set) = Ceremony::from_roster(file, secrets);
    let share = encrypt_share(
        &ceremony.roster,
        to_index(0),
        to_index(3),
        &EphemeralSecret::generate(),
        &Scalar::from_u64(1),
    );
    assert_eq!(share.ciphertext, [0; 48]);
    ceremony.run_round(&mut message_set, 0..4, 0);
    ceremony.assert_working_key(&message_set, 0..3);
    assert_eq!(list_cheaters(&message_set), [3]);
}

/// Lets the hostile coordinator 0 change a correct transcript, and returns why nobody approves.
fn refuse_transcript(change: impl Fn(&mut Transcript)) -> TranscriptError {
    let (ceremony, mut message_set) = Ceremony::new(4);
    ceremony.step_once(&mut message_set, 0..4, StepOptions::default());
    let entries = message_set.get_usable_dealings().into_iter().collect();
    let mut transcript = Transcript::create(&message_set, entries).unwrap();
    change(&mut transcript);
    message_set.insert(ceremony.propose_transcript(0, transcript).0);
    ceremony.run_round(&mut message_set, 1..4, 0);
    assert_eq!(count_messages(&message_set, "approval"), 0);
    let step = ceremony.members[1].step(&message_set, &StepOptions::default());
    let Some(BlockingCondition::Transcript(error)) = step.blocking_condition else {
        panic!("the blocking condition is {:?}", step.blocking_condition);
    };
    assert_eq!(
        get_offense(&message_set, 0),
        Some(Offense::InvalidProposal(error.clone()))
    );

    ceremony.run_round(&mut message_set, 1..4, 2);
    ceremony.assert_working_key(&message_set, 1..4);
    error
}

#[test]
fn proposal_with_another_key_is_refused() {
    type KeyChange = fn(&mut Vec<GroupKey>, &mut Vec<PublicShare>);
    let changes: [KeyChange; 4] = [
        |polynomial, _| polynomial.truncate(2),
        |polynomial, _| polynomial.push(polynomial[0]),
        |polynomial, _| polynomial[0] = GroupKey(G2::generator().to_bytes()),
        |_, shares| shares[3] = PublicShare(G1::generator().to_bytes()),
    ];
    for change in changes {
        let error = refuse_transcript(|transcript| {
            let mut polynomial = transcript.key.get_polynomial().to_vec();
            let mut shares = transcript.key.get_public_shares().to_vec();
            change(&mut polynomial, &mut shares);
            transcript.key = ThresholdPublic::new(polynomial, shares);
        });
        assert_eq!(error, TranscriptError::WrongSum);
    }
}

#[test]
fn proposal_that_may_have_no_honest_dealer_is_refused() {
    let error = refuse_transcript(|t| t.dealings.truncate(1));
    assert_eq!(
        error,
        TranscriptError::TooFewDealers {
            count: 1,
            minimum: 2
        }
    );
    let changes: [fn(&mut Transcript); 3] = [
        |t| t.dealings = vec![t.dealings[0]; 2],
        |t| t.dealings[1].1 = t.dealings[0].1,
        |t| t.dealings[3].0 = to_index(4),
    ];
    for change in changes {
        assert_eq!(
            refuse_transcript(change),
            TranscriptError::InvalidDealerList
        );
    }
}

#[test]
fn sum_whose_leading_coefficient_cancels_is_refused() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let deal = |dealer, leading| -> Message {
        let secret = Polynomial::new([5, 7, leading].map(Scalar::from_i64).to_vec());
        ceremony.sign_dealing(
            dealer,
            Dealing::create(&ceremony.roster, to_index(dealer), &secret),
        )
    };
    let dealings = [deal(0, 9), deal(1, -9)];
    dealings.iter().for_each(|m| message_set.insert(m.clone()));
    message_set.insert(ceremony.propose(&message_set, 0, &dealings).0);
    let error = TranscriptError::InvalidKey(KeyError::InvalidCoefficient { index: 2 });
    assert_eq!(
        get_offense(&message_set, 0),
        Some(Offense::InvalidProposal(error))
    );
}

#[test]
fn proposal_of_another_member_than_the_coordinator_is_ignored() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    ceremony.step_once(&mut message_set, 0..4, StepOptions::default());
    let entries = message_set.get_usable_dealings().into_iter().collect();
    let transcript = Transcript::create(&message_set, entries).unwrap();
    message_set.insert(ceremony.sign(3, Body::Proposal(0, transcript.into())));
    ceremony.run_round(&mut message_set, 1..4, 0);
    assert_eq!(count_messages(&message_set, "approval"), 0);
}

#[test]
fn audit_refuses_a_changed_genesis() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let empty_message_set = message_set.clone();
    ceremony.run_round(&mut message_set, 0..4, 0);
    let mut genesis = ceremony.assert_working_key(&message_set, 0..4);
    assert_eq!(
        empty_message_set.audit_genesis(&genesis),
        Err(AuditError::Incomplete)
    );
    genesis.parameters.delay_bound_ms += 1;
    assert!(matches!(
        message_set.audit_genesis(&genesis),
        Err(AuditError::Mismatch { .. })
    ));
}

#[test]
fn repeated_dealings_and_proposals_cause_a_bounded_number_of_reviews() {
    // Member 0 coordinates the first round.
    let (ceremony, mut message_set) = Ceremony::new(4);
    let honest_dealing = ceremony.deal_honestly(1);
    message_set.insert(honest_dealing.clone());
    for _ in 0..20 {
        let dealing = ceremony.deal_with_offset(0, &[1], 1);
        message_set.insert(dealing.clone());
        ceremony.step_until_idle(&mut message_set, 1..2, StepOptions::default());
        let (proposal, _) = ceremony.propose(&message_set, 0, &[dealing, honest_dealing.clone()]);
        message_set.insert(proposal);
        ceremony.step_until_idle(&mut message_set, 1..2, StepOptions::default());
    }
    assert_eq!(count_messages(&message_set, "review"), 1);
    for round in 0..4 {
        ceremony.run_round(&mut message_set, 1..4, round);
    }
    ceremony.assert_working_key(&message_set, 1..4);
}
