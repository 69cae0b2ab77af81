//! `morrow sim shrink`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;

use super::selection::Selection;
use crate::output::{print_json, print_line};
use crate::output_file::OutputFormat;

const SHRUNK_FORMAT: OutputFormat = OutputFormat {
    name: "scenario from `sim shrink`",
    marker: " faults remain after ",
    is_private: false,
};

/// Reduces a failing run to a minimal scenario file that fails the same check
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    selection: Selection,
    /// Writes the scenario to FILE instead of standard output
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The limit on the number of runs
    #[arg(long, value_name = "COUNT", default_value_t = 1_000)]
    max_runs: usize,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let original = arguments.selection.to_scenario()?;
    let shrunk = morrow_sim::shrink(&original, arguments.max_runs)?
        .context("the run breaks no promise, so there is nothing to shrink")?;
    let (scenario, violations) = (&shrunk.scenario, &shrunk.report.violations);
    let mut comment = format!(
        "# {} of {} faults remain after {} runs.\n",
        scenario.faults.len(),
        original.faults.len(),
        shrunk.run_count,
    );
    comment.extend(
        violations
            .iter()
            .map(|violation| format!("# {violation}\n")),
    );
    let text = format!("{comment}\n{}", scenario.to_toml());
    if let Some(path) = &arguments.output {
        let mut file = SHRUNK_FORMAT.create_file(path)?;
        file.write_all(text.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if arguments.json {
        let runs = shrunk.run_count;
        return print_json(&json!({"runs": runs, "scenario": scenario, "violations": violations}));
    }
    print_line(
        if arguments.output.is_some() {
            comment
        } else {
            text
        }
        .trim_end(),
    )
}
