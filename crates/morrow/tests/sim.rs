//! The `morrow sim` commands.

#![cfg(feature = "simulation")]

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const FORK: &str = "--scenario twins --seed 1 --validators 6 --weaken quorum-2f-plus-1";

/// Runs `morrow sim` in `directory` and asserts its exit code.
fn run_sim(directory: &Path, arguments: &str, expected_code: i32) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_morrow"));
    command
        .current_dir(directory)
        .arg("sim")
        .args(arguments.split(' '));
    let output = command.output().unwrap();
    assert_eq!(
        output.status.code(),
        Some(expected_code),
        "{arguments}: {output:?}"
    );
    output
}

fn run_json(directory: &Path, arguments: &str, expected_code: i32) -> Value {
    let output = run_sim(directory, &format!("{arguments} --json"), expected_code);
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn run_prints_the_documented_fields() {
    let report = run_json(
        Path::new("."),
        "run --scenario honest --seed 1 --validators 4 --views 10",
        0,
    );
    assert!(report["views"].as_u64() >= Some(10) && report["finalized_height"].as_u64() >= Some(9));
    assert_eq!(report["max_views_to_finalize"], 1);
    for field in ["byzantine", "attributed", "violations"] {
        assert_eq!(report[field], serde_json::json!([]), "{field}");
    }
    for field in ["latency_ms", "view_ms"] {
        let percentiles =
            ["p50", "p99", "p999", "max"].map(|name| report[field][name].as_f64().unwrap());
        assert!(percentiles[0] > 0.0 && percentiles.is_sorted(), "{field}");
    }
}

#[test]
fn separate_processes_write_identical_traces_that_replay() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let traces = ["first", "second"].map(|name| {
        run_sim(
            path,
            &format!("run --scenario chaos --seed 8 --validators 5 --trace {name}"),
            0,
        );
        std::fs::read_to_string(path.join(name)).unwrap()
    });
    assert!(traces[0] == traces[1]);
    assert_eq!(
        run_json(path, "replay --trace first", 0)["is_identical"],
        true
    );

    std::fs::write(
        path.join("edited"),
        traces[0].replacen(" timer ", " timer!", 1),
    )
    .unwrap();
    let difference = &run_json(path, "replay --trace edited", 1)["difference"];
    assert!(difference["saved"].as_str().unwrap().contains("timer!"));
}

#[test]
fn sweep_totals_do_not_depend_on_the_thread_count() {
    let [single, parallel] = [1, 8].map(|count| {
        let arguments = format!("sweep --seeds 24 --validators 4,5 --views 10 --threads {count}");
        let mut summary = run_json(Path::new("."), &arguments, 0);
        summary["elapsed_seconds"].take();
        summary
    });
    assert_eq!(single["runs"], 24);
    assert_eq!(single, parallel);
}

#[test]
fn sweep_prints_a_command_that_repeats_the_failure() {
    let arguments =
        "sweep --scenario twins --validators 6 --weaken quorum-2f-plus-1 --max-failures 1";
    let failure = &run_json(Path::new("."), arguments, 1)["failures"][0];
    let command = failure["command"]
        .as_str()
        .unwrap()
        .strip_prefix("morrow sim ")
        .unwrap();
    assert_eq!(
        run_json(Path::new("."), command, 1)["violations"],
        failure["violations"]
    );
}

#[test]
fn shrink_writes_a_smaller_scenario_that_fails_the_same_check() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let check = run_json(path, &format!("run {FORK}"), 1)["violations"][0]["check"].clone();
    let shrunk = run_json(path, &format!("shrink {FORK} --output small.toml"), 0);
    assert_eq!(shrunk["scenario"]["faults"].as_array().unwrap().len(), 1);
    let report = run_json(path, "run --scenario small.toml", 1);
    assert!(
        report["violations"]
            .as_array()
            .unwrap()
            .iter()
            .any(|v| v["check"] == check)
    );
    run_sim(path, "shrink --scenario honest --validators 4", 1);
}

#[test]
fn report_is_self_contained_and_keeps_scenario_text_inert() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let text = "\u{feff}name = '</script><b>/*DATA*/'\r\nvalidators = 4\r\nviews = 5\r\n";
    std::fs::write(path.join("named.toml"), text).unwrap();
    run_sim(path, "report --scenario named.toml --output page.html", 0);
    let page = std::fs::read_to_string(path.join("page.html")).unwrap();
    assert_eq!(page.matches("</script>").count(), 2);
    assert!(!page.contains("http://") && !page.contains("https://"));
    let (_, data) = page.split_once(r#"type="application/json">"#).unwrap();
    let data: Value = serde_json::from_str(data.split_once("</script>").unwrap().0).unwrap();
    assert_eq!(data["report"]["scenario"], "</script><b>/*DATA*/");
    assert_eq!(data["views"][2]["votes"], "3333");
}

#[test]
fn bad_usage_exits_with_2_and_names_the_cause() {
    for (arguments, expected) in [
        ("run --scenario nothing", "expected one of: honest"),
        ("run --scenario honest --validators 3", "validators is 3"),
        ("run --scenario honest --weaken all", "summed-batch"),
        (
            "run --scenario honest --committee-size 0",
            "guard_committee_size is 0",
        ),
        ("report --scenario honest --compare", "needs --weaken"),
        ("sweep --validators 4,641", "validators is 641"),
    ] {
        let error = String::from_utf8(run_sim(Path::new("."), arguments, 2).stderr).unwrap();
        assert!(error.contains(expected), "{arguments}: {error}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn trace_does_not_depend_on_the_core_count() {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let allowed = sched_getaffinity(None).unwrap();
    let [single, parallel] = [1, 8].map(|core_count| {
        let mut cores = CpuSet::new();
        let indexes = (0..CpuSet::MAX_CPU).filter(|index| allowed.is_set(*index));
        indexes.take(core_count).for_each(|index| cores.set(index));
        // A child process inherits the affinity of this thread.
        sched_setaffinity(None, &cores).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let arguments = "run --scenario chaos --seed 9 --validators 7 --trace trace";
        run_sim(directory.path(), arguments, 0);
        std::fs::read(directory.path().join("trace")).unwrap()
    });
    assert!(single == parallel);
}
