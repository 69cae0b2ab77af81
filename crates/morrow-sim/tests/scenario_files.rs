//! Scenario files: their errors, their round trip, and the examples.

mod common;

use common::{generate, run_without_violation};
use morrow_sim::{Scenario, list_scenarios};

#[test]
fn every_generated_scenario_survives_its_file_form() {
    for entry in list_scenarios() {
        for seed in [0, 1, 2, 3, u64::MAX] {
            let scenario = generate(entry.name, seed, 10, 30);
            assert_eq!(Scenario::from_toml(&scenario.to_toml()).unwrap(), scenario);
        }
    }
}

#[test]
fn invalid_files_get_an_error_that_names_the_cause() {
    let fault = "validators = 4\n[[faults]]\nat_ms = 100\nduration_ms = 50\n";
    let cases = [
        (
            "validators = 3".to_owned(),
            "validators is 3, expected 4 to 640",
        ),
        ("validator = 4".to_owned(), "unknown field `validator`"),
        (
            "byzantine = [1]".to_owned(),
            "behavior and byzantine must be set together",
        ),
        (
            "byzantine = [1]\nbehavior = 'kind'".to_owned(),
            "behavior is \"kind\"",
        ),
        (
            "twins = [1]\ncrashed = [1]".to_owned(),
            "validator 1 is listed more than once",
        ),
        (
            "validators = 4\ncrashed = [0, 1, 2, 3]".to_owned(),
            "faulty validators is 4",
        ),
        (
            "[network]\nround_trip_ms = [[1, 2]]".to_owned(),
            "row of round_trip_ms is 2",
        ),
        (
            "[protocol]\ndelay_bound_ms = 0".to_owned(),
            "delay_bound_ms is 0",
        ),
        (
            format!("{fault}validators = [4]\nkind = 'wipe'"),
            "faults[0]: a validator index is 4",
        ),
        (
            format!("{fault}validators = []\nkind = 'wipe'"),
            "length of validators is 0",
        ),
        (
            format!("{fault}validators = [0]\nkind = 'flood'"),
            "unknown variant `flood`",
        ),
        (
            format!("{fault}validators = [0]\nkind = 'pause'\nloss = 1"),
            "unknown field `loss`",
        ),
        (
            format!("{fault}validators = [0]\nkind = 'link'\nloss = 1"),
            "unknown field `loss`",
        ),
        (
            format!("{fault}validators = [0]\nkind = 'link'\nmessages = ['x']"),
            "messages is \"x\"",
        ),
        (
            format!("{fault}validators = [0]\nkind = 'rollback'\nbackup_age_ms = 101"),
            "backup_age_ms is 101",
        ),
    ];
    for (text, expected) in cases {
        let error = Scenario::from_toml(&text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

/// The directory also holds a shrunk schedule for each bug that a sweep has found.
#[test]
fn committed_scenarios_keep_every_promise() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios");
    let paths: Vec<_> = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!paths.is_empty());
    for path in paths {
        run_without_violation(
            &Scenario::from_toml(&std::fs::read_to_string(path).unwrap()).unwrap(),
        );
    }
}
