//! Gives a change to the validators, and waits for its activation.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use morrow_types::{Configuration, EpochMember, MemberId, Package, SkipList};

use super::change_file::{INCOMPLETE_MESSAGE, load_pending_change, read_outcome};
use super::description::format_members;
use super::network::RunningNetwork;
use super::ready::{describe_skip_list, sort_members};
use super::signatures::SignatureSet;
use crate::report::describe_tolerance;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The next members that validators do not wait for. A quorum must have signed exactly this list.
pub enum SkippedMembers {
    /// These members, or nobody.
    Listed(Vec<MemberId>),
    /// The members whose readiness is not in the channel.
    NotReady,
}

/// Sends the package of the change in `channel` to the validators, and returns its configuration.
pub fn submit_change(
    network: &RunningNetwork,
    channel: &Path,
    skipped: &SkippedMembers,
) -> Result<Arc<Configuration>> {
    let proposed = load_pending_change(channel, network)?;
    let approvals = SignatureSet::for_approvals(channel, &proposed).read_quorum()?;
    let next = Arc::new(
        read_outcome(channel, &proposed)?
            .0
            .context(INCOMPLETE_MESSAGE)?,
    );
    let readiness_set = SignatureSet::for_readiness(channel, &next);
    let (readiness, missing) = readiness_set.read_signatures();
    let progress = readiness_set.describe_progress(&missing);
    ensure!(readiness.len() >= readiness_set.get_quorum(), progress);
    let members = match skipped {
        SkippedMembers::Listed(members) => sort_members(members),
        SkippedMembers::NotReady => missing.iter().map(|member| member.id).collect(),
    };
    ensure!(
        missing.iter().all(|member| members.contains(&member.id)),
        "{progress}. After a quorum has run `morrow reconfigure skip`, --skip-late proceeds, but {}",
        describe_tolerance(next.change.members.len(), missing.len())
    );
    let mut signatures = Vec::new();
    if !members.is_empty() {
        let description = describe_skip_list(&proposed, &members)?;
        let ids = Vec::from_iter(members.iter().map(ToString::to_string)).join(",");
        signatures = (SignatureSet::for_skip_list(channel, &next, &members).read_quorum())
            .with_context(|| format!("a quorum of the next members must first run `morrow reconfigure skip --members {ids}`"))?;
        tracing::warn!("{description}");
    }
    let package = Package {
        configuration: next,
        cards_digest: proposed.compute_cards_digest(),
        approvals,
        readiness,
        skip_list: SkipList {
            members,
            signatures,
        },
    };
    package.verify(&proposed.current)?;
    network.call_validators(async |connector| connector.submit_package(&package).await)?;
    Ok(package.configuration)
}

/// Returns whether the epoch of `next` has a durable block within `timeout`.
pub fn poll_activation(
    network: &RunningNetwork,
    next: &Configuration,
    timeout: Duration,
) -> Result<bool> {
    let start = Instant::now();
    while !has_durable_block(network, next)? {
        if start.elapsed() > timeout {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

/// Returns the error for an epoch that has no durable block after `timeout`.
pub fn create_timeout_error(
    network: &RunningNetwork,
    next: &Configuration,
    timeout: Duration,
) -> anyhow::Error {
    let pending = describe_pending_package(network, next)
        .ok()
        .flatten()
        .unwrap_or_default();
    anyhow!(
        "epoch {} has no durable block after {} s. {pending}",
        next.change.epoch,
        timeout.as_secs()
    )
}

/// Returns the members that the handover waits for, or `None` if no validator holds a package.
pub fn list_unprepared_members<'a>(
    network: &RunningNetwork,
    next: &'a Configuration,
) -> Result<Option<Vec<&'a EpochMember>>> {
    let answers = network.call_validators(async |connector| connector.get_membership().await)?;
    let digest = next.compute_digest();
    let packages = answers.into_iter().flat_map(|answer| answer.packages);
    let packages = packages.filter(|package| package.digest[..] == digest.0);
    let mut lists = Vec::from_iter(packages.map(|package| package.unprepared));
    // The median ignores a validator that is disconnected from the others.
    lists.sort_by_key(Vec::len);
    Ok(lists.get(lists.len() / 2).map(|ids| {
        let members = next.change.members.iter();
        members
            .filter(|member| ids.contains(&member.id.0.into()))
            .collect()
    }))
}

pub(super) fn describe_pending_package(
    network: &RunningNetwork,
    next: &Configuration,
) -> Result<Option<String>> {
    Ok(list_unprepared_members(network, next)?.map(|members| {
        format!(
            "The change is submitted. Validators that are not prepared: {}",
            format_members(&members)
        )
    }))
}

fn has_durable_block(network: &RunningNetwork, next: &Configuration) -> Result<bool> {
    let Some(handover) = network
        .fetch_handover()?
        .filter(|handover| handover.get_epoch() >= next.change.epoch)
    else {
        return Ok(false);
    };
    ensure!(
        *handover.configuration == *next,
        "another change has started epoch {}",
        handover.get_epoch()
    );
    let statuses = network.call_validators(async |connector| connector.get_status().await)?;
    Ok(statuses
        .iter()
        .any(|status| status.durable_height > handover.certified.header.height.0))
}
