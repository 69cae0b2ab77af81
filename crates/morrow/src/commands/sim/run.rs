//! `morrow sim run`.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::Context;
use morrow_sim::{Detail, Report, RunOptions, Scenario, TraceSink, run_with_options, write_trace};

use super::selection::{Selection, parse_variant};
use super::summary::finish_run;
use crate::output::print_line;
use crate::output_file::OutputFormat;

const TRACE_FORMAT: OutputFormat = OutputFormat {
    name: "simulation trace",
    marker: "\"morrow_trace\":",
    is_private: false,
};

/// Runs one scenario and checks every promise. Exits with 1 on a violation
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    selection: Selection,
    /// Writes every message, write, job and timer to FILE, for `sim replay`
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Prints the run to standard error: events only, also sent messages, or all
    #[arg(long, value_name = "DETAIL", conflicts_with = "trace", value_parser = parse_variant::<Detail>())]
    show: Option<Detail>,
    /// Prints the scenario as a TOML file instead of running it
    #[arg(long, conflicts_with_all = ["trace", "show", "json"])]
    print_scenario: bool,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let scenario = arguments.selection.to_scenario()?;
    if arguments.print_scenario {
        return print_line(scenario.to_toml().trim_end());
    }
    let report = match &arguments.trace {
        Some(path) => {
            let describe = || format!("cannot write trace {}", path.display());
            let file = TRACE_FORMAT.create_file(path)?;
            write_trace(&scenario, BufWriter::new(file)).with_context(describe)?
        }
        None => run_and_show(&scenario, arguments.show)?,
    };
    finish_run(&report, arguments.json)
}

fn run_and_show(scenario: &Scenario, detail: Option<Detail>) -> anyhow::Result<Report> {
    // Unbuffered, so that the lines before a panic are not lost. A closed pipe ends only the text.
    let write_line = &mut |line: &str| drop(io::stderr().write_all(format!("{line}\n").as_bytes()));
    let sink = detail.map(|detail| TraceSink { detail, write_line });
    Ok(run_with_options(scenario, RunOptions { sink })?)
}
