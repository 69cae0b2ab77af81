//! A self-contained HTML timeline of one run.

use morrow_types::{Subject, ValidatorIndex};
use serde::Serialize;
use serde_json::json;

use crate::check::ViewRecord;
use crate::runtime::run_world;
use crate::time::to_milliseconds;
use crate::trace::get_certificate_label;
use crate::{Report, RunOptions, Scenario, ScenarioError};

/// Keeps the page of 300 validators under 10 MB.
const MAX_VIEW_COUNT: u64 = 20_000;

/// The bits of one validator's digit in [`ViewRow::votes`].
const NOTARIZE: u32 = 1;
const FINALIZE: u32 = 2;
const NULLIFY: u32 = 4;
const CONFLICT: u32 = 8;

#[derive(Serialize)]
struct ViewRow {
    view: u64,
    entered_ms: f64,
    proposed_ms: Option<f64>,
    leader: Option<ValidatorIndex>,
    is_guarded: bool,
    certificates: Vec<&'static str>,
    /// One hexadecimal digit per validator.
    votes: String,
    blamed: Vec<(ValidatorIndex, &'static str)>,
}

/// Runs `scenario`, and returns its report and its page.
pub fn render_html(scenario: &Scenario) -> Result<(Report, String), ScenarioError> {
    if scenario.views > MAX_VIEW_COUNT {
        let (name, range) = ("views in a report", 1..=MAX_VIEW_COUNT);
        return Err(ScenarioError::OutOfRange {
            name,
            value: scenario.views,
            range,
        });
    }
    let (report, records) = run_world(scenario, RunOptions::default(), true)?;
    let views: Vec<_> = records
        .iter()
        .filter_map(|r| to_row(r, scenario.validators))
        .collect();
    let roles: Vec<_> = (0..scenario.validators as u16)
        .map(|i| scenario.get_role(i))
        .collect();
    // A JavaScript number cannot hold every seed.
    let seed = scenario.seed.to_string();
    let data = json!({"seed": seed, "report": report, "scenario": scenario, "roles": roles, "views": views});
    // Without `<`, no text from a scenario file can close the script element.
    let data = data.to_string().replace('<', "\\u003c");
    let page = include_str!("page.html")
        .replace("/*STYLE*/", include_str!("page.css"))
        .replace(
            "/*SCRIPT*/",
            concat!(include_str!("chart.js"), include_str!("page.js")),
        )
        .replace("/*DATA*/", &data);
    Ok((report, page))
}

fn to_row(record: &ViewRecord, validator_count: usize) -> Option<ViewRow> {
    let validators = (0..validator_count as u16).map(ValidatorIndex);
    let certificates = record.certificates.iter();
    Some(ViewRow {
        view: record.view.0,
        entered_ms: to_milliseconds(record.entered?),
        proposed_ms: record.proposed.map(to_milliseconds),
        leader: record.leader,
        is_guarded: record.is_guarded,
        certificates: certificates
            .map(|c| get_certificate_label(&c.subject))
            .collect(),
        votes: validators
            .filter_map(|v| char::from_digit(encode_votes(record, v), 16))
            .collect(),
        blamed: record
            .blamed
            .iter()
            .map(|(index, offense)| (*index, offense.get_name()))
            .collect(),
    })
}

fn encode_votes(record: &ViewRecord, validator: ValidatorIndex) -> u32 {
    let votes = record
        .votes
        .iter()
        .filter(|(_, senders)| senders.contains(validator));
    let subjects = votes.map(|(subject, _)| subject);
    let encode_subject = |subject: &Subject| {
        let has_conflict = subjects.clone().any(|other| other.conflicts_with(subject));
        let kind = match subject {
            Subject::Notarize { .. } => NOTARIZE,
            Subject::Finalize { .. } => FINALIZE,
            Subject::Nullify { .. } => NULLIFY,
            _ => 0,
        };
        kind | if has_conflict { CONFLICT } else { 0 }
    };
    subjects
        .clone()
        .map(encode_subject)
        .fold(0, |bits, bit| bits | bit)
}
