//! `morrow reconfigure submit`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use morrow_types::{Configuration, Package};

use super::change_file::{INCOMPLETE_MESSAGE, load_pending_change, read_outcome};
use super::description::{describe_tolerance, format_members};
use super::network::RunningNetwork;
use super::signatures::SignatureSet;
use crate::client::connection::ConnectionArguments;
use crate::output::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Give the approved and ready change to the validators, which activate it
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// Proceed with the readiness of a quorum, because the agreed deadline has passed
    #[arg(long)]
    skip_late: bool,
    /// Wait up to this long until the new epoch has a durable block
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (network, channel) = (
        RunningNetwork::open(&arguments.connection)?,
        &arguments.channel,
    );
    let proposed = load_pending_change(channel, &network)?;
    let approvals = SignatureSet::for_approvals(channel, &proposed).read_quorum()?;
    let next = Arc::new(
        read_outcome(channel, &proposed)?
            .0
            .context(INCOMPLETE_MESSAGE)?,
    );
    let set = SignatureSet::for_readiness(channel, &next);
    let (readiness, missing) = set.read_signatures();
    if !missing.is_empty() {
        let (progress, tolerance) = (
            set.describe_progress(&missing),
            describe_tolerance(&next.change, missing.len()),
        );
        ensure!(readiness.len() >= set.get_quorum(), progress);
        ensure!(
            arguments.skip_late,
            "{progress}. --skip-late proceeds, but {tolerance}"
        );
        tracing::warn!("{tolerance}");
    }
    let package = Package {
        skip_list: Default::default(),
        configuration: next.clone(),
        cards_digest: proposed.compute_cards_digest(),
        approvals,
        readiness,
    };
    package.verify(&proposed.current)?;
    network.call_validators(async |connector| connector.submit_package(&package).await)?;
    print_line(format_args!(
        "Submitted the change to epoch {}.",
        next.change.epoch
    ))?;
    let Some(seconds) = arguments.wait else {
        return Ok(());
    };
    let deadline = Instant::now() + Duration::from_secs(seconds.into());
    while !has_durable_block(&network, &next)? {
        if Instant::now() > deadline {
            let pending = describe_pending_package(&network, &next)?.unwrap_or_default();
            bail!(
                "epoch {} has no durable block after {seconds} s. {pending}",
                next.change.epoch
            );
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    print_line(format_args!(
        "Epoch {} has a durable block.",
        next.change.epoch
    ))
}

/// Says whom the handover waits for, or returns `None` if no validator holds the package.
pub fn describe_pending_package(
    network: &RunningNetwork,
    next: &Configuration,
) -> Result<Option<String>> {
    let answers = network.call_validators(async |connector| connector.get_membership().await)?;
    let digest = next.compute_digest();
    let package = answers
        .into_iter()
        .flat_map(|answer| answer.packages)
        .find(|package| package.digest[..] == digest.0);
    Ok(package.map(|package| {
        let unprepared = next
            .change
            .members
            .iter()
            .filter(|member| package.unprepared.contains(&member.id.0.into()));
        format!(
            "The change is submitted. Validators that are not prepared: {}",
            format_members(&Vec::from_iter(unprepared))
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
