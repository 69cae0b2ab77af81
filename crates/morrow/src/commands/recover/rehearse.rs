//! `morrow recover rehearse`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_ceremony::reconfigure::AdminSigner;
use morrow_ceremony::recover::{
    ApprovalOverrides, PrepareOptions, RecoveringMember, RecoveryChannel,
};
use morrow_crypto::Digest;
use morrow_node::{CONFIG_FILE_NAME, Config, GENESIS_FILE_NAME, get_validator_directory};
use morrow_recovery::{ProposalOptions, RecoveryError};
use morrow_storage::{FileDisk, StorageError, open_reader};
use morrow_types::{
    Configuration, Generation, Genesis, Height, MAX_MEMBER_IDS, MemberId, MemberReport, Network,
    get_fault_count,
};
use rayon::prelude::*;

use super::install::extend_genesis_file;
use crate::network::cluster::Cluster;
use crate::network::process::run_on_main_thread;
use crate::output::print_line;

/// The validators stop catching up once none of them has stored a block for this long.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Run every member's steps on a stopped development network
///
/// The new generation keeps every block that a validator holds. If their heights differ, the command
/// runs them until they agree. It updates DIR with its genesis.json.
#[derive(clap::Args)]
pub struct Arguments {
    /// The network directory, from `init` or `dkg rehearse`
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// As for `prepare`
    #[arg(long)]
    exclude_unlisted_recoveries: bool,
    /// As for `propose`
    #[arg(long)]
    allow_unbounded_segments: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let directory = arguments.directory;
    let create_options = |catch_up_height| PrepareOptions {
        catch_up_height,
        excludes_unlisted_recoveries: arguments.exclude_unlisted_recoveries,
        ..PrepareOptions::default()
    };
    let genesis_path = directory.join(GENESIS_FILE_NAME);
    let (genesis, verifier) = Genesis::load(&genesis_path)?;
    let channel_path = directory.join(format!("generations/{}", genesis.generations.len() + 1));
    let mut members = open_members(&directory)?;
    // The reports of an earlier attempt may describe data that a restore has replaced since.
    if channel_path.exists() {
        std::fs::remove_dir_all(&channel_path)?;
    }
    let channel = RecoveryChannel::new(&channel_path);

    let mut reports = prepare_members(&members, &channel, create_options(Height(0)))?;
    let height = reports
        .iter()
        .map(|it| it.voted_height)
        .max()
        .unwrap_or_default();
    if reports.iter().any(|it| it.durable_height < height) {
        prepare_members(&members, &channel, create_options(height))?;
        let ids = Vec::from_iter(members.drain(..).map(|member| member.get_id()));
        run_on_main_thread(catch_up(&directory, &genesis.to_network(), &ids, height))?;
        members = open_members(&directory)?;
        reports = prepare_members(&members, &channel, create_options(Height(0)))?;
    }

    // Finalized blocks stay uncertified if no quorum has the shares of their epoch.
    let durable_height = reports.iter().map(|it| it.durable_height).max();
    let mut options = ProposalOptions {
        kept_height: durable_height.filter(|durable| *durable < height),
        configuration: None,
        sender_indexes: export_scarce_indexes(&members, &channel)?,
        allows_unbounded_segments: arguments.allow_unbounded_segments,
    };
    let mut generation = channel.propose_generation(&genesis, &verifier, &options);
    if !(generation.as_ref()).is_ok_and(|it| has_quorum_of_shares(&members, &it.configuration)) {
        // The data may precede a change of members whose predecessors have erased their shares.
        options.configuration = find_usable_configuration(&members);
        generation = channel.propose_generation(&genesis, &verifier, &options);
    }
    let generation = generation?;
    print_line(channel.describe_generation(&generation))?;
    members.retain(|member| generation.find_report(member.get_id()).is_some());
    install_generation(&members, &channel, &generation)?;
    extend_genesis_file(
        &genesis_path,
        &channel,
        &generation,
        Some(&generation.configuration),
    )?;
    print_line("The generation is installed. Start the validators")
}

fn get_config_path(directory: &Path, index: usize) -> PathBuf {
    get_validator_directory(directory, index).join(CONFIG_FILE_NAME)
}

/// Skips the members that have no keys, such as departed ones. Fails if a validator is running.
fn open_members(directory: &Path) -> Result<Vec<RecoveringMember>> {
    let paths = (0..MAX_MEMBER_IDS).map(|index| get_config_path(directory, index));
    let mut members = Vec::new();
    for path in paths.filter(|path| path.exists()) {
        match RecoveringMember::open(&path) {
            Ok(member) => members.push(member),
            Err(error) if error.is::<StorageError>() => {
                return Err(error.context("every validator must be stopped"));
            }
            Err(error) => tracing::warn!("skipped {}: {error:#}", path.display()),
        }
    }
    ensure!(
        !members.is_empty(),
        "{} holds no validator",
        directory.display()
    );
    Ok(members)
}

fn prepare_members(
    members: &[RecoveringMember],
    channel: &RecoveryChannel,
    options: PrepareOptions,
) -> Result<Vec<MemberReport>> {
    let prepare = |member: &RecoveringMember| {
        let mut options = PrepareOptions {
            // A development network may not have uploaded an object yet.
            abandoned_archive_height: Some(Height(0)),
            ..options
        };
        member.prepare(channel, options).or_else(|error| {
            // The member has missed the previous generation, and its start would do the same.
            let Some(RecoveryError::UnacceptedGeneration { voted_height, .. }) =
                error.downcast_ref()
            else {
                return Err(error);
            };
            options.abandoned_height = Some(*voted_height);
            member.prepare(channel, options)
        })
    };
    members.par_iter().map(prepare).collect()
}

/// Runs the validators of `ids` until all have stored `height`, or until they make no progress.
async fn catch_up(
    directory: &Path,
    network: &Network,
    ids: &[MemberId],
    height: Height,
) -> Result<()> {
    let read_height = |id: &MemberId| {
        let config = Config::load(&get_config_path(directory, id.as_usize()))?;
        Ok(open_reader(FileDisk::open_read_only(&config.data_directory)?, network)?.get_height())
    };
    let commands = ids
        .iter()
        .map(|id| (id.as_usize(), vec!["validator".into()]));
    let cluster = Cluster::start(directory, commands)?;
    let (mut previous, mut progress_at) = (Vec::new(), Instant::now());
    while progress_at.elapsed() < CATCH_UP_TIMEOUT {
        let heights = ids.iter().map(read_height).collect::<Result<Vec<_>>>()?;
        if heights.iter().all(|stored| *stored >= height) {
            break;
        }
        if heights != previous {
            (previous, progress_at) = (heights, Instant::now());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    cluster.stop().await;
    Ok(())
}

/// Exports the complete sender indexes, if too few members have one for the others to fetch it.
fn export_scarce_indexes(
    members: &[RecoveringMember],
    channel: &RecoveryChannel,
) -> Result<Vec<Digest>> {
    let mut holders = Vec::new();
    for member in members {
        holders.extend(
            member
                .list_sender_index_gaps()?
                .is_empty()
                .then_some(member),
        );
    }
    if holders.len() > get_fault_count(members.len()) {
        return Ok(Vec::new());
    }
    let export = |member: &&RecoveringMember| {
        let result = member.export_sender_index(channel);
        result.inspect_err(|error| tracing::warn!("{error:#}")).ok()
    };
    let copies = holders.iter().filter_map(export).flatten();
    Ok(copies.map(|(digest, _)| digest).collect())
}

fn has_quorum_of_shares(members: &[RecoveringMember], configuration: &Configuration) -> bool {
    let threshold = &configuration.threshold;
    let holders = (members.iter()).filter(|member| {
        member
            .iter_share_configurations()
            .any(|it| it.threshold == *threshold)
    });
    holders.count() >= threshold.get_quorum()
}

/// Returns the oldest configuration whose shares a quorum still holds.
fn find_usable_configuration(members: &[RecoveringMember]) -> Option<Arc<Configuration>> {
    (members
        .iter()
        .flat_map(RecoveringMember::iter_share_configurations))
    .filter(|it| has_quorum_of_shares(members, it))
    .min_by_key(|it| it.change.epoch)
    .cloned()
}

/// A quorum is enough, so the failure of one member is only reported.
fn install_generation(
    members: &[RecoveringMember],
    channel: &RecoveryChannel,
    generation: &Generation,
) -> Result<()> {
    let get_abandoned_height = |member: &RecoveringMember| {
        let height = generation.find_report(member.get_id())?.voted_height;
        (height > generation.get_kept_height()).then_some(height)
    };
    let log_failure = |member: &RecoveringMember, error: &anyhow::Error| {
        tracing::warn!("member {}: {error:#}", member.get_id());
    };
    for member in members {
        // One operator has every data directory, and is the proposer.
        let overrides = ApprovalOverrides {
            abandoned_height: get_abandoned_height(member),
            allows_missing_blocks: true,
            allows_other_segments: true,
            allows_removed_members: true,
            sender_indexes: &generation.sender_indexes,
        };
        if let Err(error) =
            member.approve_generation(channel, generation, overrides, &AdminSigner::Identity)
        {
            log_failure(member, &error);
        }
    }
    let is_installed = |member: &&RecoveringMember| {
        let result = member.install_generation(
            channel,
            generation,
            get_abandoned_height(member),
            Some(&generation.configuration),
        );
        result
            .inspect_err(|error| log_failure(member, error))
            .is_ok()
    };
    let count = members.iter().filter(is_installed).count();
    let quorum = generation.configuration.threshold.get_quorum();
    ensure!(
        count >= quorum,
        "{count} members have installed the generation, expected at least {quorum}"
    );
    Ok(())
}
