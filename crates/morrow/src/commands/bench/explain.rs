//! `morrow bench explain`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_bench::explain::Timelines;
use morrow_bench::load::SlowTransfer;
use morrow_types::read_text_file;
use serde::Deserialize;

use crate::output::{print_json, print_line};

/// Show where the time of each slow transfer went, from the validators' timelines
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `bench load --slowest N --json`, or of `bench merge --json`
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// The files that validators with `timeline_file` in their configuration wrote
    #[arg(value_name = "TIMELINE")]
    timelines: Vec<PathBuf>,
    /// Print one line of JSON for each transfer
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Report {
    slowest: Vec<SlowTransfer>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let report: Report =
        serde_json::from_str(&read_text_file(&arguments.report)?).with_context(|| {
            format!(
                "{} is not the output of `bench load --slowest N --json`",
                arguments.report.display()
            )
        })?;
    let timelines = Timelines::read_files(&arguments.timelines)?;
    for transfer in report.slowest {
        let explanation = timelines.explain_transfer(transfer);
        if arguments.json {
            print_json(&explanation)?
        } else {
            print_line(&explanation)?
        }
    }
    Ok(())
}
