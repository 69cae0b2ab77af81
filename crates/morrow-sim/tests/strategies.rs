//! Strategies in scenario files, and the search for them.

mod common;

use std::num::NonZero;

use common::{generate, run_without_violation, sweep_without_violation};
use morrow_adversary::{Behavior, Parameter, Strategy};
use morrow_sim::{
    Check, Objective, Report, Scenario, SearchOptions, Weakening, run, search_strategies,
};

const HEADER: &str =
    "validators = 7\nviews = 40\nbyzantine = [1, 2]\n[strategy]\nformat_version = 1\n";

fn run_strategy(text: &str) -> Report {
    run_without_violation(&Scenario::from_toml(&format!("{HEADER}{text}")).unwrap())
}

fn count_actions(report: &Report, action: &str) -> u64 {
    report.counters.attacks.get(action).copied().unwrap_or(0)
}

fn create_options(
    behaviors: &[Behavior],
    generation_count: u16,
    thread_count: usize,
) -> SearchOptions {
    SearchOptions {
        objective: Objective::Latency,
        max_fault_count: 0,
        behaviors: behaviors.to_vec(),
        generation_count,
        population_size: NonZero::new(12).unwrap(),
        seed_count: NonZero::new(2).unwrap(),
        thread_count: NonZero::new(thread_count).unwrap(),
    }
}

#[test]
fn named_behavior_equals_its_strategy_with_every_default_written_out() {
    for behavior in Behavior::ALL {
        let named = generate(behavior.get_name(), 1, 4, 12);
        let mut strategy = named.get_strategy().unwrap();
        for parameter in Parameter::ALL {
            strategy
                .parameters
                .insert(*parameter, strategy.get_parameter(*parameter));
        }
        let text = Scenario {
            behavior: None,
            strategy: Some(strategy.clone()),
            ..named.clone()
        }
        .to_toml();
        assert_eq!(Strategy::from_toml(&text).unwrap(), strategy);
        let from_file = run(&Scenario::from_toml(&text).unwrap()).unwrap();
        assert_eq!(
            from_file.trace_hash,
            run(&named).unwrap().trace_hash,
            "{behavior}"
        );
    }
}

#[test]
fn behavior_runs_only_in_its_phase_from_the_start_view() {
    // Both members send one batch in each of the views 10, 11, 12, 30, 31 and 32.
    let report = run_strategy(
        "start_view = 10
        parameters = { scarce_view_period = 1, scarce_batch_kib = 0 }
        phases = [{ view_count = 3, leaders = ['scarce-all-lanes'] }, { view_count = 17 }]",
    );
    assert_eq!(count_actions(&report, "scarce-batch"), 12);
}

#[test]
fn leader_behaviors_alternate_while_a_lane_behavior_runs() {
    let report = run_strategy(
        "[[strategy.phases]]
        view_count = 1
        leaders = ['censor-empty', 'censor-bank']
        lanes = ['withhold-partial']",
    );
    for action in ["empty-cut", "censored-bank", "partial-chain"] {
        assert!(count_actions(&report, action) > 0, "{action}");
    }
}

#[test]
fn muting_phase_keeps_hostile_views_from_finalizing() {
    let get_max_views = |is_muting: bool| {
        let phase =
            format!("view_count = 1, leaders = ['withhold-votes'], is_muting = {is_muting}");
        run_strategy(&format!("phases = [{{ {phase} }}]")).max_views_to_finalize
    };
    assert_eq!(get_max_views(false), 1);
    assert!(get_max_views(true) > 1);
}

#[test]
fn fallback_runs_while_the_conditions_of_a_phase_are_not_met() {
    let count_cuts = |condition: &str| {
        let report = run_strategy(&format!(
            "[[strategy.phases]]
            view_count = 1
            leaders = ['deadline-cut']
            fallback = 'censor-stale'
            {condition}"
        ));
        ["proposal-to-minimal-quorum", "stale-cut"].map(|action| count_actions(&report, action))
    };
    assert!(matches!(count_cuts(""), [(1..), 0]));
    assert!(matches!(
        count_cuts("min_hostile_leader_count = 100"),
        [0, (1..)]
    ));
    assert!(matches!(
        count_cuts("waits_for_full_interval = true"),
        [(1..), (1..)]
    ));
}

/// The wrapped validators then broadcast reports, which their colluders must not relay in a loop.
#[test]
fn withheld_batches_run_beside_members_that_follow_the_protocol() {
    let report = run_strategy("phases = [{ view_count = 1, lanes = ['withhold-partial'] }]");
    assert!(count_actions(&report, "false-report") > 0);
}

/// A window of one transfer per member is refilled only after an answer.
#[test]
fn saturating_lanes_get_receipts_beside_a_withholding_behavior() {
    let report = run_strategy(
        "parameters = { saturation_window_kib = 1 }
        phases = [{ view_count = 1, leaders = ['withhold-votes'], lanes = ['saturate-lanes'] }]",
    );
    let count_per_member = count_actions(&report, "saturating-submission") / 2;
    let expected = report.finalized_height / 2..report.finalized_height * 2;
    assert!(expected.contains(&count_per_member), "{count_per_member}");
    assert!(report.attributed.is_empty());
}

#[test]
fn invalid_strategies_get_an_error_that_names_the_cause() {
    let valid = format!("{HEADER}phases = [{{ view_count = 1, leaders = ['censor'] }}]\n");
    let cases = [
        (
            valid.replace("version = 1", "version = 2"),
            "format_version is 2",
        ),
        (valid.replace("count = 1", "count = 0"), "view_count is 0"),
        (
            valid.replace("'censor'", "'kind'"),
            "unknown variant `kind`",
        ),
        (
            valid.replace("'censor'", "'censor', 'silent'"),
            "must be the only behavior",
        ),
        (valid.replace("[1, 2]", "[]"), "strategy requires byzantine"),
        (
            format!("behavior = 'flood'\n{valid}"),
            "behavior to be unset",
        ),
        (format!("{HEADER}phases = []"), "number of phases is 0"),
        (
            format!("{valid}parameters.chain_length = 0"),
            "chain_length is 0, expected 1 to 64",
        ),
        (
            format!("{valid}parameters.length = 1"),
            "unknown variant `length`",
        ),
    ];
    for (text, expected) in cases {
        let error = Scenario::from_toml(&text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

#[test]
fn every_behavior_runs_with_its_parameters_at_either_limit() {
    for behavior in Behavior::ALL {
        for is_maximum in [false, true] {
            let mut scenario = generate(behavior.get_name(), 0, 4, 20);
            let mut strategy = scenario.get_strategy().unwrap();
            for parameter in Parameter::ALL {
                let (minimum, maximum) = parameter.get_range().into_inner();
                let limit = if is_maximum { maximum } else { minimum };
                strategy.parameters.entry(*parameter).or_insert(limit);
            }
            (scenario.behavior, scenario.strategy) = (None, Some(strategy));
            run_without_violation(&scenario);
        }
    }
}

#[test]
fn search_result_replays_and_does_not_depend_on_the_thread_count() {
    let base = generate("withhold-votes", 5, 4, 20);
    let behaviors = [Behavior::CensorLate, Behavior::WithholdPartial];
    let [serial, parallel] = [1, 4].map(|thread_count| {
        let mut next_seed = base.seed;
        let options = SearchOptions {
            max_fault_count: 2,
            ..create_options(&behaviors, 2, thread_count)
        };
        let best = search_strategies(&base, &options, |_, ranking| {
            assert!(ranking[0].seeds.start >= next_seed);
            next_seed = ranking[0].seeds.end;
        })
        .unwrap();
        assert!(best.seeds.start >= next_seed);
        best
    });
    assert_eq!(
        serial.merge_latencies().get_percentiles(),
        parallel.merge_latencies().get_percentiles()
    );
    let text = serial.to_scenario(&base, Objective::Latency).to_toml();
    assert_eq!(
        text,
        parallel.to_scenario(&base, Objective::Latency).to_toml()
    );
    let replay = run_without_violation(&Scenario::from_toml(&text).unwrap());
    assert_eq!(
        replay.trace_hash,
        serial.get_worst_run(Objective::Latency).trace_hash
    );
}

#[test]
fn first_minute_keeps_only_a_duration_that_ends_within_it() {
    for (seconds, expected_seconds) in [(0, 63), (3, 63), (11, 11), (300, 63)] {
        let mut scenario = generate("withhold-votes", 0, 4, 500);
        scenario.duration_seconds = seconds;
        scenario.limit_to_first_minute();
        assert_eq!(scenario.duration_seconds, expected_seconds);
    }
}

#[test]
fn search_of_the_first_minute_pairs_leaders_with_floods_and_ranks_by_the_median_run() {
    let mut base = generate("withhold-votes", 0, 4, 500);
    base.limit_to_first_minute();
    let behaviors = [
        Behavior::HideBlocks,
        Behavior::FloodVotes,
        Behavior::DeadlineCut,
    ];
    let options = SearchOptions {
        objective: Objective::FirstMinute,
        population_size: 12.try_into().unwrap(),
        ..create_options(&behaviors, 1, 4)
    };
    let mut names = Vec::new();
    let best = search_strategies(&base, &options, |generation, ranking| {
        let better_half = ranking[..ranking.len() / 2].iter();
        assert!(
            better_half
                .map(|entry| -entry.compute_scores().median_p99_ms)
                .is_sorted()
        );
        for candidate in ranking.iter().map(|entry| &entry.candidate) {
            assert!(generation > 0 || candidate.strategy.start_view == 5);
            names.push(candidate.to_string());
        }
    })
    .unwrap();
    for pair in ["hide-blocks+flood-votes", "deadline-cut+flood-votes"] {
        assert!(names.iter().any(|name| name.starts_with(pair)), "{names:?}");
    }
    let worst_run = best.get_worst_run(Objective::FirstMinute);
    assert!((63_000.0..70_000.0).contains(&worst_run.duration_ms));
    assert!(best.compute_scores().median_p99_ms < worst_run.latency_ms.get_percentiles().p99);
}

/// The search has no other behavior to switch to, so only a mutation can raise the p99.
#[test]
fn search_advances_an_attack_that_starts_after_the_run() {
    let text = format!(
        "{HEADER}start_view = 1000
        phases = [{{ view_count = 1, leaders = ['split-vote-silent'] }}]"
    );
    let base = Scenario::from_toml(&text).unwrap();
    let best = search_strategies(&base, &create_options(&[], 5, 4), |_, _| {}).unwrap();
    let seeds = &best.seeds;
    let initial = sweep_without_violation(seeds.end - seeds.start, |index| Scenario {
        seed: seeds.start + index,
        ..base.clone()
    });
    let [initial, found] =
        [initial.latency_ms, best.merge_latencies()].map(|latency| latency.get_percentiles().p99);
    assert!(found > initial + 50.0, "p99 went from {initial} to {found}");
}

#[test]
fn search_returns_the_first_strategy_that_breaks_a_promise() {
    let mut base = generate("withhold-votes", 0, 7, 400);
    base.weaken = Some(Weakening::NoGuard);
    let options = create_options(&[Behavior::SplitVoteSilent], 3, 4);
    let best = search_strategies(&base, &options, |_, _| {}).unwrap();
    let violations = run(&best.to_scenario(&base, Objective::Latency))
        .unwrap()
        .violations;
    assert_eq!(violations[0].check, Check::FiveViews);
}
