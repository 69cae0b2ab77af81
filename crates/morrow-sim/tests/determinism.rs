//! P6, and the part of P3 that spans runs.

mod common;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io::Cursor;

use common::generate;
use morrow_sim::{
    Crypto, Detail, RunOptions, Scenario, TraceSink, list_scenarios, replay_trace, run,
    run_with_options, write_trace,
};

const PINNED_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pinned_traces.txt");

fn collect_lines(scenario: &Scenario, detail: Detail) -> Vec<String> {
    let mut lines = Vec::new();
    let write_line = &mut |line: &str| lines.push(line.to_owned());
    run_with_options(
        scenario,
        RunOptions {
            sink: Some(TraceSink { detail, write_line }),
        },
    )
    .unwrap();
    lines
}

fn create_trace(scenario: &Scenario) -> String {
    let mut bytes = Vec::new();
    write_trace(scenario, &mut bytes).unwrap();
    String::from_utf8(bytes).unwrap()
}

/// The hashes were written by another process, and hold for debug and release builds.
#[test]
fn trace_hashes_match_the_pinned_ones() {
    let pinned = std::fs::read_to_string(PINNED_PATH).unwrap();
    let mut actual = String::new();
    for line in pinned.lines() {
        let [name, seed, validators, views, crypto, ..] = line.split(' ').collect::<Vec<_>>()[..]
        else {
            panic!("expected a scenario, seed, size, view count and curve in {line:?}");
        };
        let mut scenario = generate(
            name,
            seed.parse().unwrap(),
            validators.parse().unwrap(),
            views.parse().unwrap(),
        );
        scenario.crypto = crypto.parse().unwrap();
        let hash = run(&scenario).unwrap().trace_hash;
        writeln!(actual, "{name} {seed} {validators} {views} {crypto} {hash}").unwrap();
    }
    if std::env::var_os("UPDATE_TRACES").is_some() {
        return std::fs::write(PINNED_PATH, actual).unwrap();
    }
    assert!(
        actual == pinned,
        "the behavior changed:\n{actual}\nif that is intended, run: UPDATE_TRACES=1 cargo test -p morrow-sim --test determinism"
    );
}

#[test]
fn one_seed_yields_one_trace_on_each_curve() {
    for crypto in [Crypto::Model, Crypto::Bls] {
        let scenario = Scenario {
            crypto,
            ..generate("power-loss", 3, 4, 4)
        };
        assert!(create_trace(&scenario) == create_trace(&scenario));
    }
}

#[test]
fn writing_a_trace_does_not_change_the_run() {
    let scenario = generate("chaos", 5, 5, 20);
    let traced = write_trace(&scenario, std::io::sink()).unwrap();
    assert_eq!(traced.trace_hash, run(&scenario).unwrap().trace_hash);
}

#[test]
fn any_change_of_input_changes_the_hash() {
    let changes: [fn(&mut Scenario); 5] = [
        |_| {},
        |scenario| scenario.seed += 1,
        |scenario| scenario.network.jitter_us += 10,
        |scenario| scenario.machine.sync_us += 10,
        |scenario| scenario.load.memo_bytes += 1,
    ];
    let hashes = changes.map(|change| {
        let mut scenario = generate("honest", 1, 4, 5);
        change(&mut scenario);
        run(&scenario).unwrap().trace_hash
    });
    assert_eq!(
        std::collections::BTreeSet::from(hashes).len(),
        changes.len()
    );
}

/// Without jitter, and with delays that divide Δ, timers and messages are due in the same tick.
#[test]
fn a_timer_and_a_message_at_one_instant_keep_their_order() {
    let mut scenario = generate("partition", 2, 10, 20);
    (scenario.network.round_trip_ms, scenario.network.jitter_us) = (vec![vec![100]], 0);
    let lines = collect_lines(&scenario, Detail::All);
    let mut kinds_by_instant = BTreeMap::<_, Vec<_>>::new();
    for line in &lines {
        let fields: Vec<_> = line.split_whitespace().collect();
        kinds_by_instant
            .entry((fields[0], fields[1]))
            .or_default()
            .push(fields[2]);
    }
    let has_tie = |kinds: &Vec<&str>| kinds.contains(&"timer") && kinds.contains(&"receive");
    assert!(kinds_by_instant.values().any(has_tie));
    assert!(lines == collect_lines(&scenario, Detail::All));
}

#[test]
fn leaders_are_the_same_in_every_scenario_on_the_same_keys() {
    let mut leaders = BTreeMap::new();
    for entry in list_scenarios() {
        let scenario = generate(entry.name, 9, 7, 12);
        // With joiners, genesis has fewer validators and so other keys.
        if scenario.changes.iter().any(|change| change.join_count > 0) {
            continue;
        }
        for line in collect_lines(&scenario, Detail::Events) {
            let fields: Vec<_> = line.split_whitespace().collect();
            if let [_, process, "event", "entered", view, leader, ..] = fields[..]
                && !scenario.byzantine.contains(&process.parse().unwrap())
            {
                let expected = leaders.entry(view.to_owned()).or_insert(leader.to_owned());
                assert_eq!(leader, expected, "{view} in {}", entry.name);
            }
        }
    }
    assert!(leaders.len() >= 12);
}

#[test]
fn replay_accepts_a_trace_with_either_line_end() {
    let trace = create_trace(&generate("partition", 4, 4, 6));
    for text in [
        trace.clone(),
        format!("\u{feff}{}", trace.replace('\n', "\r\n")),
    ] {
        assert_eq!(replay_trace(Cursor::new(text)).unwrap().1, None);
    }
}

#[test]
fn replay_finds_the_first_changed_missing_or_added_line() {
    let trace = create_trace(&generate("honest", 4, 4, 3));
    let lines: Vec<&str> = trace.lines().collect();
    let find_difference = |lines: &[&str]| {
        replay_trace(Cursor::new(lines.join("\n")))
            .unwrap()
            .1
            .unwrap()
    };

    let changed = find_difference(&[&lines[..99], &["changed"], &lines[100..]].concat());
    assert_eq!(
        (changed.line_number, changed.replayed.as_deref()),
        (100, Some(lines[99]))
    );
    assert_eq!(changed.context, &lines[94..99]);

    let truncated = find_difference(&lines[..50]);
    assert_eq!((truncated.line_number, truncated.saved), (51, None));

    let extended = find_difference(&[&lines[..], &["added"]].concat());
    assert_eq!(
        (extended.line_number as usize, extended.replayed),
        (lines.len() + 1, None)
    );
}
