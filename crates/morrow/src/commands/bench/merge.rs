//! `morrow bench merge`.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use morrow_bench::load::Measurement;

use super::load::print_report;

/// Combine the histogram files of all shards of one `bench load` run into one report
#[derive(clap::Args)]
pub struct Arguments {
    /// The files that `bench load --histogram` wrote
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut total: Option<Measurement> = None;
    for path in &arguments.files {
        let result = read_measurement(path).and_then(|measurement| match &mut total {
            Some(total) => total.merge(measurement),
            None => {
                total = Some(measurement);
                Ok(())
            }
        });
        result.with_context(|| format!("cannot merge {}", path.display()))?;
    }
    let total = total.context("no file was given")?;
    total.check_completeness()?;
    print_report(&total.into(), arguments.json)
}

fn read_measurement(path: &Path) -> Result<Measurement> {
    let measurement: Measurement = serde_json::from_reader(BufReader::new(File::open(path)?))?;
    measurement.upgrade_format()
}
