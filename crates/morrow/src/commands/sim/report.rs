//! `morrow sim report`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;

use super::selection::{Selection, to_usage_error};
use crate::output::{print_json, print_line};
use crate::output_file::OutputFormat;

const REPORT_FORMAT: OutputFormat = OutputFormat {
    name: "simulation report",
    marker: "<title>Morrow simulation",
    is_private: false,
};

/// Writes a run's views, leaders, votes, faults and blame as one self-contained HTML page
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    selection: Selection,
    /// The page
    #[arg(long, value_name = "FILE", default_value = "morrow-sim.html")]
    output: PathBuf,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let scenario = arguments.selection.to_scenario()?;
    let (report, page) = morrow_sim::render_html(&scenario).map_err(to_usage_error)?;
    let path = arguments.output.display();
    let mut file = REPORT_FORMAT.create_file(&arguments.output)?;
    file.write_all(page.as_bytes())
        .with_context(|| format!("cannot write {path}"))?;
    if arguments.json {
        return print_json(&json!({"output": path.to_string(), "report": report}));
    }
    let (view_count, violation_count) = (report.views, report.violations.len());
    print_line(format_args!(
        "wrote {path}: {view_count} views, {violation_count} violations"
    ))
}
