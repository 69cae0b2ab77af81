//! Shows where the time of a slow transfer went, from the validators' timelines.

mod index;
mod stages;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use index::TimelineIndex;
use morrow_node::timeline;
use serde::Serialize;
use stages::{Stage, split_latency};

use crate::load::SlowTransfer;

/// The timelines of some validators, by index.
pub struct Timelines(BTreeMap<u16, TimelineIndex>);

/// A transfer and its stages, whose durations add up to its latency.
#[derive(Serialize)]
pub struct Explanation {
    #[serde(flatten)]
    transfer: SlowTransfer,
    stages: Vec<Stage>,
}

impl Timelines {
    /// Reads the timeline files of one network. A validator may have several.
    pub fn read_files(paths: &[PathBuf]) -> Result<Self> {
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
        Ok(Self(timelines))
    }

    /// Time that no timeline accounts for becomes a stage named `unrecorded`.
    pub fn explain_transfer(&self, transfer: SlowTransfer) -> Explanation {
        let stages = split_latency(&transfer, &self.0);
        Explanation { transfer, stages }
    }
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
