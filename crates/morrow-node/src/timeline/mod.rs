//! The timeline: when each view and each own batch reached each stage, on this machine's wall clock.
//!
//! A file has a [`Header`] and then one [`Record`] per line, as JSON. It names no transfer or account.

mod recorder;
mod writer;

use std::path::Path;

use anyhow::{Context, Result, ensure};
pub(crate) use recorder::Recorder;
use serde::{Deserialize, Serialize};
pub(crate) use writer::check_timeline_file;

/// The version of the timeline file format.
pub const FORMAT_VERSION: u32 = 1;

/// The first line of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Always [`FORMAT_VERSION`].
    pub timeline_version: u32,
    /// The genesis digest.
    pub network_id: String,
    /// The validator that wrote the file.
    pub validator: u16,
}

/// One step and its time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Record {
    pub unix_ms: u64,
    #[serde(flatten)]
    pub step: Step,
}

/// A step of a view, a block or a batch. `batch` is an index in the validator's own lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "step", rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Step {
    /// The validator entered the view, and so left the previous one.
    Entered {
        view: u64,
        leader: u16,
        is_guarded: bool,
    },
    /// It expects the proposal.
    Ready { view: u64 },
    /// A quorum expects the proposal.
    TimeoutStarted { view: u64 },
    /// A proposal arrived.
    Proposed { view: u64, proposer: u16 },
    /// It voted notarize.
    Voted { view: u64 },
    /// It voted to end the turn of `proposer`.
    Abandoned {
        view: u64,
        proposer: u16,
        cause: String,
    },
    /// It skips `proposer` until `end_view`.
    Listed {
        view: u64,
        proposer: u16,
        end_view: u64,
    },
    /// It has the view's notarization.
    Notarized { view: u64 },
    /// It has the view's nullification.
    Nullified { view: u64 },
    /// It has the view's finalization.
    Finalized { view: u64 },
    /// It has the block's transfers. `fetched_count` batches were fetched since the previous block.
    Sequenced { view: u64, fetched_count: u32 },
    /// A quorum has stored the block.
    Durable { view: u64, height: u64 },
    /// The batch exists, `queue_ms` after the submission queue was last empty.
    Created { batch: u64, queue_ms: u64 },
    /// The batch was sent again.
    Retransmitted { batch: u64 },
    /// A quorum holds the batch.
    Available { batch: u64 },
    /// A leader with the same reports would propose the batch.
    Proposable { batch: u64 },
    /// The batch's transfers are queued again.
    Requeued { batch: u64 },
    /// The batch fills `count` positions from `position` in a durable block.
    Ordered {
        batch: u64,
        height: u64,
        position: u32,
        count: u32,
    },
}

/// Reads a timeline file. An unterminated last line is still being written, and is left out.
pub fn read_file(path: &Path) -> Result<(Header, Vec<Record>)> {
    let text = morrow_types::read_text_file(path)?;
    parse_text(&text).with_context(|| format!("invalid timeline {}", path.display()))
}

fn parse_text(text: &str) -> Result<(Header, Vec<Record>)> {
    let mut lines = text.split_inclusive('\n');
    let header: Header = serde_json::from_str(lines.next().unwrap_or("")).context("line 1")?;
    let version = header.timeline_version;
    ensure!(
        version == FORMAT_VERSION,
        "timeline_version is {version}, expected {FORMAT_VERSION}"
    );
    let records = (2..)
        .zip(lines)
        .filter(|(_, line)| line.ends_with('\n') && !line.trim().is_empty())
        .map(|(number, line)| serde_json::from_str(line).with_context(|| format!("line {number}")));
    Ok((header, records.collect::<Result<_>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_1: &str = r#"{"timeline_version":1,"network_id":"ab","validator":2}
{"unix_ms":7,"step":"timeout-started","view":3}
{"unix_ms":8,"step":"vo"#;

    #[test]
    fn parse_accepts_only_the_last_line_truncated() {
        let (header, records) = parse_text(VERSION_1).unwrap();
        let step = Step::TimeoutStarted { view: 3 };
        assert_eq!(
            (header.validator, records),
            (2, vec![Record { unix_ms: 7, step }])
        );
        let get_error = |text: String| parse_text(&text).unwrap_err().to_string();
        assert_eq!(get_error(format!("{VERSION_1}\n")), "line 3");
        assert!(get_error(VERSION_1.replace(":1,", ":2,")).contains("timeline_version is 2"));
    }
}
