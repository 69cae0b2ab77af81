//! Trace files. The first line holds the scenario, the last the trace hash, and each line between
//! them one entry.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read, Write};

use serde::{Deserialize, Serialize};

use crate::{Detail, Report, RunOptions, Scenario, ScenarioError, TraceSink, run_with_options};

const TRACE_FORMAT_VERSION: u32 = 1;
/// Holds the header of a scenario with the largest fault schedule.
const MAX_LINE_BYTES: u64 = 256 << 20;
/// How many equal lines a difference shows before it.
const CONTEXT_LINE_COUNT: usize = 5;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    morrow_trace: u32,
    scenario: Scenario,
}

/// A reason why a trace cannot be written or replayed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum TraceError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error("the first line is not a trace header: {0}")]
    Header(#[from] serde_json::Error),
    #[error("the trace has format version {0}; this build reads version {TRACE_FORMAT_VERSION}")]
    Version(u32),
}

/// The first line at which a replay departs from a saved trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    /// From 1.
    pub line_number: u64,
    /// The equal lines before it.
    pub context: VecDeque<String>,
    /// The line in the file, or `None` at its end.
    pub saved: Option<String>,
    /// The line of the replay, or `None` at its end.
    pub replayed: Option<String>,
}

/// Runs `scenario` and writes its full trace.
pub fn write_trace(scenario: &Scenario, mut writer: impl Write) -> Result<Report, TraceError> {
    let header = Header {
        morrow_trace: TRACE_FORMAT_VERSION,
        scenario: scenario.clone(),
    };
    let mut result = writeln!(writer, "{}", serde_json::to_string(&header)?);
    let report = run_with_lines(scenario, &mut |line| {
        if result.is_ok() {
            result = writeln!(writer, "{line}");
        }
    })?;
    result?;
    writer.flush()?;
    Ok(report)
}

/// Reads the first line of a trace.
pub fn read_trace_scenario(reader: &mut impl BufRead) -> Result<Scenario, TraceError> {
    let line = read_line(reader)?.unwrap_or_default();
    let header: Header = serde_json::from_str(line.trim_start_matches('\u{feff}'))?;
    match header.morrow_trace {
        TRACE_FORMAT_VERSION => Ok(header.scenario),
        version => Err(TraceError::Version(version)),
    }
}

/// Runs the scenario of a saved trace again, and compares the two line by line.
pub fn replay_trace(mut reader: impl BufRead) -> Result<(Report, Option<Difference>), TraceError> {
    let scenario = read_trace_scenario(&mut reader)?;
    let (mut line_number, mut context) = (1, VecDeque::new());
    let mut result = Ok(None);
    let mut compare_line = |replayed: Option<&str>| {
        if !matches!(result, Ok(None)) {
            return;
        }
        line_number += 1;
        result = read_line(&mut reader).map(|saved| {
            if saved.as_deref() != replayed {
                let (context, replayed) = (context.clone(), replayed.map(str::to_owned));
                return Some(Difference {
                    line_number,
                    context,
                    saved,
                    replayed,
                });
            }
            context.extend(saved);
            context.drain(..context.len().saturating_sub(CONTEXT_LINE_COUNT));
            None
        });
    };
    let report = run_with_lines(&scenario, &mut |line| compare_line(Some(line)))?;
    compare_line(None);
    Ok((report, result?))
}

fn run_with_lines(
    scenario: &Scenario,
    write_line: &mut dyn FnMut(&str),
) -> Result<Report, ScenarioError> {
    let sink = Some(TraceSink {
        detail: Detail::All,
        write_line: &mut *write_line,
    });
    let report = run_with_options(scenario, RunOptions { sink })?;
    write_line(&format!("trace_hash {}", report.trace_hash));
    Ok(report)
}

fn read_line(reader: &mut impl BufRead) -> io::Result<Option<String>> {
    reader.take(MAX_LINE_BYTES).lines().next().transpose()
}
