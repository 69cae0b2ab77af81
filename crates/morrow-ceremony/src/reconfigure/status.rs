//! How far a change is, from public files and the network.

use std::path::Path;

use anyhow::Result;
use serde_json::json;

use super::change_file::{fetch_activated_configuration, load_change, read_outcome};
use super::description::describe_change;
use super::network::RunningNetwork;
use super::signatures::SignatureSet;
use super::submit::describe_pending_package;

/// The result of [`read_change_status`].
pub struct ChangeStatus {
    /// For operators.
    pub text: String,
    /// For programs.
    pub json: serde_json::Value,
}

/// Says what the change in `channel` does, how far it is, and who is missing.
pub fn read_change_status(network: &RunningNetwork, channel: &Path) -> Result<ChangeStatus> {
    let proposed = load_change(channel, &network.genesis, &network.verifier)?;
    let latest = network.fetch_configuration()?;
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
        let pending = describe_pending_package(network, next)?;
        stage = if pending.is_some() {
            "submitted"
        } else {
            "readiness"
        };
        lines.extend(pending);
    }
    if latest.change.epoch >= proposed.change.epoch {
        stage = if fetch_activated_configuration(network, channel, &proposed, &latest)?.is_some() {
            "active"
        } else {
            "superseded"
        };
        lines.push(format!("The network is in epoch {}.", latest.change.epoch));
    }
    (report["stage"], report["resharing"]) = (json!(stage), json!(ceremony));
    Ok(ChangeStatus {
        text: format!("{}\nStage: {stage}", lines.join("\n")),
        json: report,
    })
}
