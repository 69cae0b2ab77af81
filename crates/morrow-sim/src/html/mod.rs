//! A self-contained HTML report of one run, or of a weakened and a defended run.

use std::collections::BTreeMap;

use morrow_adversary::{ActionLog, Behavior};
use morrow_types::{Subject, ValidatorIndex};
use serde::Serialize;
use serde_json::{Value, json};
use strum::EnumMessage;

use crate::check::ViewRecord;
use crate::runtime::run_world;
use crate::time::to_milliseconds;
use crate::trace::get_certificate_label;
use crate::{Report, RunOptions, Scenario, ScenarioError};

/// Keeps the page of 300 validators near 15 MB per run.
const MAX_VIEW_COUNT: u64 = 20_000;

/// The bits of one validator's digit in [`ViewRow::votes`].
const NOTARIZE: u32 = 1;
const FINALIZE: u32 = 2;
const NULLIFY: u32 = 4;
const CONFLICT: u32 = 8;
const INVALID: u32 = 16;

#[derive(Serialize)]
struct ViewRow {
    view: u64,
    entered_ms: f64,
    proposed_ms: Option<f64>,
    leader: Option<ValidatorIndex>,
    is_guarded: bool,
    certificates: Vec<&'static str>,
    /// One base-32 digit per validator.
    votes: String,
    blamed: Vec<(ValidatorIndex, &'static str)>,
    listed: Vec<ValidatorIndex>,
    /// By hostile action, the number of validators that took it.
    actions: BTreeMap<&'static str, usize>,
}

/// Runs `scenario`, and returns its report and its page.
pub fn render_html(scenario: &Scenario) -> Result<(Report, String), ScenarioError> {
    let (report, data) = collect_run(scenario)?;
    Ok((report, create_page(&data)))
}

/// Runs `scenario` with and without its weakening. Returns the report of the weakened run, and a
/// page that shows both.
pub fn render_comparison_html(scenario: &Scenario) -> Result<(Report, String), ScenarioError> {
    let (report, mut data) = collect_run(scenario)?;
    let defended = Scenario {
        weaken: None,
        ..scenario.clone()
    };
    data["defended"] = collect_run(&defended)?.1;
    Ok((report, create_page(&data)))
}

fn create_page(data: &Value) -> String {
    let script = concat!(
        include_str!("format.js"),
        include_str!("story.js"),
        include_str!("chart.js"),
        include_str!("page.js")
    );
    // Without `<`, no text from a scenario file can close the script element.
    let data = data.to_string().replace('<', "\\u003c");
    include_str!("page.html")
        .replace("/*STYLE*/", include_str!("page.css"))
        .replace("/*SCRIPT*/", script)
        .replace("/*DATA*/", &data)
}

fn collect_run(scenario: &Scenario) -> Result<(Report, Value), ScenarioError> {
    if scenario.views > MAX_VIEW_COUNT {
        let (name, range) = ("views in a report", 1..=MAX_VIEW_COUNT);
        return Err(ScenarioError::OutOfRange {
            name,
            value: scenario.views,
            range,
        });
    }
    let (report, timeline) = run_world(scenario, RunOptions::default(), true)?;
    let views: Vec<_> = (timeline.views.iter())
        .filter_map(|record| to_row(record, &timeline.actions, scenario.validators))
        .collect();
    let blocks = timeline.blocks.iter().map(|block| {
        let durable_ms = to_milliseconds(block.durable_at);
        json!({"view": block.view, "durable_ms": durable_ms, "transfer_count": block.transfer_count})
    });
    let roles: Vec<_> = (0..scenario.validators as u16)
        .map(|i| scenario.get_role(i))
        .collect();
    let behavior = (scenario.behavior.as_ref()).and_then(|name| name.parse().ok());
    let data = json!({
        // A JavaScript number cannot hold every seed.
        "seed": scenario.seed.to_string(),
        "report": report,
        "scenario": scenario,
        "behavior_description": behavior.map(Behavior::get_description),
        "weakening_description": scenario.weaken.and_then(|weakening| weakening.get_documentation()),
        "quorum": scenario.get_quorum(),
        "roles": roles,
        "views": views,
        "blocks": blocks.collect::<Vec<_>>(),
    });
    Ok((report, data))
}

fn to_row(record: &ViewRecord, actions: &ActionLog, validator_count: usize) -> Option<ViewRow> {
    let validators = (0..validator_count as u16).map(ValidatorIndex);
    let certificates = record.certificates.iter();
    let actions = actions.get(&record.view).into_iter().flatten();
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
            .filter_map(|v| char::from_digit(encode_votes(record, v), 32))
            .collect(),
        blamed: record
            .blamed
            .iter()
            .map(|(index, offense)| (*index, offense.get_name()))
            .collect(),
        listed: record.listed.iter().collect(),
        actions: actions
            .map(|(name, members)| (*name, members.len()))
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
    let is_invalid = record.invalid_voters.contains(validator);
    subjects
        .clone()
        .map(encode_subject)
        .fold(if is_invalid { INVALID } else { 0 }, |bits, bit| bits | bit)
}
