//! `morrow bench shares`.

#![cfg(feature = "simulation")]

use std::process::{Command, Output};

fn run_benchmark(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_morrow"));
    command
        .args(["bench", "shares", "--repetitions", "1"])
        .args(arguments.split(' '));
    command.output().unwrap()
}

#[test]
fn every_design_attributes_each_invalid_vote_in_every_placement() {
    for (validator_count, invalid_count, row_count) in [(4, 0, 5), (4, 1, 13), (16, 5, 21)] {
        for flags in ["--json", "--json --portable"] {
            let output = run_benchmark(&format!(
                "--validators {validator_count} --invalid {invalid_count} --baselines {flags}"
            ));
            assert!(output.status.success(), "{output:?}");
            let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            assert_eq!(report["attributed_count"], invalid_count);
            assert!(report["median_ms"].is_f64() && report["individual_ms"].is_f64());
            let rows = report["designs"].as_array().unwrap();
            assert_eq!(rows.len(), row_count);
            assert!(
                rows.iter()
                    .all(|row| row["attributed_count"] == invalid_count)
            );
        }
    }
}

#[test]
fn counts_out_of_range_are_usage_errors() {
    for (arguments, expected) in [
        ("--validators 150 --invalid 50", "tolerate at most 49"),
        ("--validators 3", "4..=640"),
    ] {
        let output = run_benchmark(arguments);
        assert_eq!(output.status.code(), Some(2));
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
}
