//! `morrow sim replay`.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;

use anyhow::Context;
use morrow_sim::{Difference, replay_trace};
use serde_json::json;

use crate::output::{print_json, print_line};

/// Runs a saved trace again and shows the first difference. Exits with 1 if there is one
#[derive(clap::Args)]
pub struct Arguments {
    /// A file that `sim run --trace` wrote
    #[arg(long, value_name = "FILE")]
    trace: PathBuf,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let describe = || format!("cannot replay trace {}", arguments.trace.display());
    let file = File::open(&arguments.trace).with_context(describe)?;
    let (report, difference) = replay_trace(BufReader::new(file)).with_context(describe)?;
    if arguments.json {
        print_json(&json!({
            "is_identical": difference.is_none(),
            "trace_hash": report.trace_hash,
            "difference": difference,
            "violations": report.violations,
        }))?;
    } else if let Some(difference) = &difference {
        print_difference(difference)?;
    } else {
        print_line(format_args!(
            "identical, with trace hash {}",
            report.trace_hash
        ))?;
        report.violations.iter().try_for_each(print_line)?;
    }
    match difference {
        Some(difference) => anyhow::bail!("the replay differs at line {}", difference.line_number),
        None => Ok(()),
    }
}

fn print_difference(difference: &Difference) -> anyhow::Result<()> {
    let format_line = |line: &Option<String>| match line {
        Some(line) => line.replace(char::is_control, "\u{fffd}"),
        None => "(end)".to_owned(),
    };
    for line in &difference.context {
        print_line(format_args!("         {line}"))?;
    }
    print_line(format_args!("saved    {}", format_line(&difference.saved)))?;
    print_line(format_args!(
        "replayed {}",
        format_line(&difference.replayed)
    ))
}
