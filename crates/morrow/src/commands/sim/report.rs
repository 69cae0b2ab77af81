//! `morrow sim report`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;

use super::selection::{Selection, to_usage_error};
use crate::output::{UsageError, print_json, print_line};
use crate::output_file::OutputFormat;

const REPORT_FORMAT: OutputFormat = OutputFormat {
    name: "simulation report",
    marker: "<title>Morrow simulation",
    is_private: false,
};

/// Explains a run's attack, promises, longest stall and blame on one self-contained HTML page
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    selection: Selection,
    /// Shows the same seed without the weakening beside the weakened run
    #[arg(long)]
    compare: bool,
    /// The page
    #[arg(long, value_name = "FILE", default_value = "morrow-sim.html")]
    output: PathBuf,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let scenario = arguments.selection.to_scenario()?;
    let render_page = match (arguments.compare, scenario.weaken) {
        (false, _) => morrow_sim::render_html,
        (true, Some(_)) => morrow_sim::render_comparison_html,
        (true, None) => {
            let message = "--compare needs --weaken, or a scenario file that sets weaken";
            return Err(UsageError(message.to_owned()).into());
        }
    };
    let (report, page) = render_page(&scenario).map_err(to_usage_error)?;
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
