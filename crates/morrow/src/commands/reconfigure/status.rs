//! `morrow reconfigure status`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use super::change_file::{load_change, read_outcome};
use super::description::describe_change;
use super::network::{RunningNetwork, get_configuration};
use super::signatures::SignatureSet;
use super::submit::describe_pending_package;
use crate::client::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Say in plain words what a change does, how far it is, and who is missing
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (network, channel) = (
        RunningNetwork::open(&arguments.connection)?,
        &arguments.channel,
    );
    let proposed = load_change(channel, &network.genesis, &network.verifier)?;
    let latest = get_configuration(&network.genesis, network.fetch_handover()?.as_deref());
    let mut report = json!({ "digest": proposed.compute_digest(), "change": proposed.change });
    let mut lines = vec![describe_change(&proposed)];
    let mut report_signatures = |field: &str, set: SignatureSet, lines: &mut Vec<String>| {
        let (signatures, missing) = set.read_signatures();
        report[field] = missing.iter().map(|member| member.id.0).collect();
        lines.push(set.describe_progress(&missing));
        signatures.len() >= set.get_quorum()
    };

    let (mut stage, mut next, mut ceremony) = ("approvals", None, None);
    if report_signatures(
        "missing_approvals",
        SignatureSet::for_approvals(channel, &proposed),
        &mut lines,
    ) {
        stage = "resharing";
        (next, ceremony) = read_outcome(channel, &proposed)?;
        lines.extend(ceremony.iter().map(ToString::to_string));
    }
    if let Some(next) = &next {
        report_signatures(
            "missing_readiness",
            SignatureSet::for_readiness(channel, next),
            &mut lines,
        );
        let pending = describe_pending_package(&network, next)?;
        stage = if pending.is_some() {
            "submitted"
        } else {
            "readiness"
        };
        lines.extend(pending);
    }
    if latest.change.epoch >= proposed.change.epoch {
        stage = if latest.change == proposed.change {
            "active"
        } else {
            "superseded"
        };
    }
    (report["stage"], report["resharing"]) = (json!(stage), json!(ceremony));
    match arguments.json {
        true => print_json(&report),
        false => print_line(format_args!("{}\nStage: {stage}", lines.join("\n"))),
    }
}
