//! Gives a change to the validators, and waits for its activation.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use morrow_crypto::Digest;
use morrow_types::{Change, Configuration, EpochMember, Handover, MemberId, Package, SkipList};

use super::change_file::{
    INCOMPLETE_MESSAGE, check_parent, fetch_activated_configuration, has_activated, load_change,
    read_outcome,
};
use super::description::format_members;
use super::history::check_sender_index;
use super::network::RunningNetwork;
use super::ready::{describe_skip_list, sort_members};
use super::signatures::SignatureSet;
use crate::report::describe_skip_cost;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
#[error("another change has started epoch {0}")]
struct SupersededChange(u64);

/// The next members that validators do not wait for. A quorum must have signed exactly this list.
pub enum SkippedMembers {
    /// These members, or nobody.
    Listed(Vec<MemberId>),
    /// The members whose readiness is not in the channel.
    NotReady,
}

/// Sends the package of the change in `channel` to the validators, and returns its configuration.
/// It also succeeds if the change is already active, so that a script can repeat it.
pub fn submit_change(
    network: &RunningNetwork,
    channel: &Path,
    skipped: &SkippedMembers,
    allows_history_loss: bool,
) -> Result<Arc<Configuration>> {
    let proposed = load_change(channel, &network.genesis, &network.verifier)?;
    let latest = network.fetch_configuration()?;
    if let Some(activated) = fetch_activated_configuration(network, channel, &proposed, &latest)? {
        return Ok(Arc::new(activated));
    }
    check_parent(&proposed, &latest)?;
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
        describe_skip_cost(next.change.members.len(), missing.len())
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
    // Holders can have been wiped since `propose`. A refusal cannot stop a change that is already submitted.
    if !allows_history_loss && list_unprepared_members(network, &package.configuration)?.is_none() {
        check_sender_index(network, &proposed.current.change, &proposed.change)?;
    }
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
    loop {
        match has_durable_block(network, next) {
            Err(error) if error.is::<SupersededChange>() => return Err(error),
            // No validator answers while all of them switch to another binary.
            Ok(false) | Err(_) if start.elapsed() <= timeout => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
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
    query_unprepared_members(network, &next.change, next.compute_digest())
}

/// Like [`list_unprepared_members`], for the configuration of `next` that has `digest`.
pub(super) fn query_unprepared_members<'a>(
    network: &RunningNetwork,
    next: &'a Change,
    digest: Digest,
) -> Result<Option<Vec<&'a EpochMember>>> {
    let answers = network.call_validators(async |connector| connector.get_membership().await)?;
    // A validator counts once, however often it lists the package.
    let packages = answers.into_iter().filter_map(|answer| {
        (answer.packages.into_iter()).find(|package| package.digest[..] == digest.0)
    });
    let lists = Vec::from_iter(packages.map(|package| package.unprepared));
    let members = next.members.iter();
    let unprepared = members.filter(|member| is_listed_by_half(&lists, member.id));
    Ok((!lists.is_empty()).then(|| unprepared.collect()))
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
        has_activated(network, next, &handover.configuration)?,
        SupersededChange(next.change.epoch)
    );
    has_block_after(network, &handover)
}

/// Fails unless `epoch`, or a later one, has a durable block within `timeout`.
pub fn wait_for_epoch(network: &RunningNetwork, epoch: u64, timeout: Duration) -> Result<()> {
    let start = Instant::now();
    loop {
        // No validator answers while all of them switch to another binary.
        let handover = network
            .fetch_handover()
            .ok()
            .flatten()
            .filter(|it| it.get_epoch() >= epoch);
        if handover.is_some_and(|it| has_block_after(network, &it).unwrap_or(false)) {
            return Ok(());
        }
        ensure!(
            start.elapsed() < timeout,
            "epoch {epoch} has no durable block after {} s; `morrow reconfigure status` says what is missing",
            timeout.as_secs()
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Operators destroy their backups after this answer, so a claimed height is not enough.
fn has_block_after(network: &RunningNetwork, handover: &Handover) -> Result<bool> {
    let genesis = network.genesis.to_network();
    let headers = network.call_validators(async |connector| {
        connector
            .fetch_header(None, &genesis, &network.verifier)
            .await
    })?;
    Ok(headers
        .iter()
        .any(|header| header.height > handover.certified.header.height))
}

/// Returns whether at least half of the validators' `lists` contain `member`. Operators skip the
/// members that are reported, so neither a hostile nor a disconnected minority may choose them.
fn is_listed_by_half(lists: &[Vec<u32>], member: MemberId) -> bool {
    let count = lists
        .iter()
        .filter(|ids| ids.contains(&member.0.into()))
        .count();
    2 * count >= lists.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_validator_cannot_choose_the_unprepared_members() {
        for hostile_index in 0..3 {
            let mut lists = vec![vec![3]; 3];
            lists[hostile_index] = vec![2];
            let ids = (0..4).filter(|&id| is_listed_by_half(&lists, MemberId(id)));
            assert_eq!(Vec::from_iter(ids), [3]);
        }
    }
}
