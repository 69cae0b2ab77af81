//! `morrow bench explain`.

mod index;
mod stages;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use index::TimelineIndex;
use morrow_node::timeline;
use morrow_types::read_text_file;
use serde::{Deserialize, Serialize};
use stages::{Stage, split_latency};

use super::load::slowest::SlowTransfer;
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

#[derive(Serialize)]
struct Explanation {
    #[serde(flatten)]
    transfer: SlowTransfer,
    /// Their durations add up to the latency.
    stages: Vec<Stage>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let report: Report =
        serde_json::from_str(&read_text_file(&arguments.report)?).with_context(|| {
            format!(
                "{} is not the output of `bench load --slowest N --json`",
                arguments.report.display()
            )
        })?;
    let timelines = read_timelines(&arguments.timelines)?;
    for transfer in report.slowest {
        let stages = split_latency(&transfer, &timelines);
        let explanation = Explanation { transfer, stages };
        match arguments.json {
            true => print_json(&explanation)?,
            false => print_line(&explanation)?,
        }
    }
    Ok(())
}

fn read_timelines(paths: &[PathBuf]) -> Result<BTreeMap<u16, TimelineIndex>> {
    let (mut timelines, mut network_id) = (BTreeMap::<u16, TimelineIndex>::new(), None);
    for path in paths {
        let (header, records) = timeline::read_file(path)?;
        let expected_id = network_id.get_or_insert_with(|| header.network_id.clone());
        ensure!(
            header.network_id == *expected_id,
            "{} is from network {}, expected {expected_id}",
            path.display(),
            header.network_id
        );
        let index = timelines.entry(header.validator).or_default();
        records
            .into_iter()
            .for_each(|record| index.add_record(record));
    }
    Ok(timelines)
}

impl fmt::Display for Explanation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.transfer)?;
        for Stage {
            name,
            duration_ms,
            detail,
            ..
        } in &self.stages
        {
            let line = format!("{duration_ms:9.0} ms    {name:18} {detail}");
            writeln!(formatter, "{}", line.trim_end())?;
        }
        Ok(())
    }
}
