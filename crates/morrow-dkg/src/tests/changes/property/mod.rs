//! Seeded histories of changes, in which the group key must be neither lost nor disclosed.
//!
//! Honest members run the real protocol and the real rules of erasure. Hostile members, among
//! them the first coordinator, deal invalid shares, equivocate, reuse cards and submit early. The
//! channel drops messages, shows them to some members only, and replays earlier changes.

mod adversary;
mod channel;
mod history;
mod member;

use std::ops::Range;

use rayon::prelude::*;

use self::history::{Summary, run_history};

/// The defenses that a run replaces with the naive rule.
#[derive(Clone, Copy, Default)]
struct Weakenings {
    /// An approval of any transcript, or any complaint, counts as a member's answer.
    accepts_any_answer: bool,
    /// A handover erases every earlier card, also those that the configuration records.
    erases_recorded_cards: bool,
    /// No card is ever erased.
    keeps_retired_cards: bool,
    /// The readiness of any quorum activates a change. Waiting for every member hides the first.
    activates_with_any_quorum: bool,
    /// Each change skips an honest member, even if f members are hostile.
    always_skips: bool,
}

#[derive(Debug, PartialEq)]
enum Violation {
    KeyLost,
    HonestDealingDisclosed,
    RetiredSecretRemains,
}

/// Odd seeds activate with any quorum, so that the other defenses must hold by themselves.
fn check_seeds(seeds: Range<u64>) {
    let run_seed = |seed| {
        let weakenings = Weakenings {
            activates_with_any_quorum: seed % 2 == 1,
            ..Weakenings::default()
        };
        run_history(seed, weakenings)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"))
    };
    let summaries: Vec<Summary> = seeds.into_par_iter().map(run_seed).collect();
    let check_total = |name: &str, get_count: fn(&Summary) -> usize| {
        let total: usize = summaries.iter().map(get_count).sum();
        println!("{name}: {total}");
        assert!(total > 0, "no history has {name}");
    };
    check_total("approved changes", |summary| summary.attempt_count);
    check_total("activated changes", |summary| summary.activation_count);
    check_total("shares computed after activation", |summary| {
        summary.late_share_count
    });
    check_total("exposed dealings", |summary| summary.exposure_count);
    check_total("steps on a replayed change", |summary| summary.replay_count);
    check_total("absent members", |summary| summary.absence_count);
}

/// Finds a seed that fails with `weakenings`, and checks that it passes with `baseline`.
fn assert_violation_is_found(weakenings: Weakenings, baseline: Weakenings, expected: Violation) {
    let has_violation =
        |&seed: &u64| run_history(seed, weakenings).err().as_ref() == Some(&expected);
    let seed = (0..1000)
        .find(has_violation)
        .expect("some seed shows the violation");
    println!("seed {seed}: {expected:?}");
    assert_eq!(run_history(seed, baseline).err(), None, "seed {seed}");
}

#[test]
fn key_is_neither_lost_nor_disclosed() {
    check_seeds(0..64);
}

#[test]
#[ignore = "takes over two hours of CPU time"]
fn key_is_neither_lost_nor_disclosed_in_20000_seeds() {
    check_seeds(0..20_000);
}

#[test]
fn skipping_an_honest_member_beside_f_hostile_ones_loses_no_key() {
    let weakenings = Weakenings {
        always_skips: true,
        ..Weakenings::default()
    };
    let count_late_shares = |seed| run_history(seed, weakenings).unwrap().late_share_count;
    assert!(
        (0..32)
            .into_par_iter()
            .map(count_late_shares)
            .sum::<usize>()
            > 0
    );
}

#[test]
fn seed_determines_every_message() {
    assert_eq!(
        run_history(1, Weakenings::default()),
        run_history(1, Weakenings::default())
    );
}

#[test]
fn accepting_any_answer_loses_the_key() {
    let baseline = Weakenings {
        activates_with_any_quorum: true,
        ..Weakenings::default()
    };
    assert_violation_is_found(
        Weakenings {
            accepts_any_answer: true,
            ..baseline
        },
        baseline,
        Violation::KeyLost,
    );
}

#[test]
fn erasing_recorded_cards_loses_the_key() {
    let baseline = Weakenings::default();
    let weakenings = Weakenings {
        erases_recorded_cards: true,
        ..baseline
    };
    assert_violation_is_found(weakenings, baseline, Violation::KeyLost);
}

#[test]
fn keeping_retired_cards_keeps_retired_shares() {
    let baseline = Weakenings::default();
    let weakenings = Weakenings {
        keeps_retired_cards: true,
        ..baseline
    };
    assert_violation_is_found(weakenings, baseline, Violation::RetiredSecretRemains);
}
