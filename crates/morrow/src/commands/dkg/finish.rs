//! `morrow dkg finish`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_node::{
    Config, GENESIS_FILE_NAME, NetworkLayout, ValidatorKeys, create_public_file,
    write_validator_directory,
};
use morrow_types::Genesis;

use super::card::parse_address;
use super::channel::Channel;
use super::member_directory::Member;
use crate::output::print_line;

/// Write this member's genesis, config, key file and data directory
///
/// Keep the member directory until every member has finished: a latecomer that a dealer cheated
/// needs one more `step` from a quorum.
#[derive(clap::Args)]
pub struct Arguments {
    /// The member's private directory
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The directory that holds every member's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The validator directory to create
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut member = Member::load(&arguments.directory)?;
    Channel::read(&arguments.channel, &mut member.board)?;
    let genesis = (member.board.build_genesis())
        .context("the ceremony is not complete; `morrow dkg step` says what it waits for")?;
    let output = std::path::absolute(&arguments.output)?;
    // The staged directory is complete before the marker exists, so a rerun can always resume.
    let staged = output.with_added_extension("partial");
    if !member.directory.is_finished() {
        ensure!(
            !output.exists(),
            "{} already exists, and nothing is overwritten",
            output.display()
        );
        stage_validator_directory(&member, &genesis, &output, &staged)?;
        member.directory.mark_finished()?;
    }
    if !output.exists() && staged.exists() {
        fs::rename(&staged, &output)?;
        sync_parent(&output)?;
    }
    let written = Genesis::load(&output.join(GENESIS_FILE_NAME));
    ensure!(
        written.is_ok_and(|(written, _)| written == genesis),
        "this member has already finished into a directory other than {}. A second, empty vote log \
         could make it vote twice; after a lost disk, use `morrow validator --recover`",
        output.display()
    );
    print_line(format_args!(
        "Wrote validator {} of network {} to {}",
        member.participant.get_index(),
        genesis.to_network().id,
        output.display()
    ))
}

fn stage_validator_directory(
    member: &Member,
    genesis: &Genesis,
    output: &Path,
    staged: &Path,
) -> Result<()> {
    let keys = ValidatorKeys {
        identity: member.participant.get_identity().clone(),
        share: (member.participant.compute_share(&member.board))
            .context("cannot compute the share; run `morrow dkg step` and exchange the files")?,
    };
    ensure!(
        !staged.exists(),
        "{} remains from an interrupted run; delete it and repeat this command",
        staged.display()
    );
    write_validator_directory(staged, genesis, &create_config(member)?, &keys)?;
    create_public_file(&staged.join(GENESIS_FILE_NAME), genesis.to_json())?;
    sync_parent(output)
}

fn create_config(member: &Member) -> Result<Config> {
    let cards = &(member.board.get_roster().get_file())
        .context("the roster is for a resharing")?
        .members;
    let mut config =
        create_member_config(&cards[member.participant.get_index().as_usize()].address)?;
    config.peer.addresses = cards.iter().map(|card| card.address.clone()).collect();
    Ok(config)
}

/// Returns a configuration with no peer addresses. Only the peer port listens beyond loopback.
pub fn create_member_config(address: &str) -> Result<Config> {
    let (host, port) = parse_address(address)?;
    let mut config = NetworkLayout::new(1, port, None)?.create_config(0);
    config.genesis = GENESIS_FILE_NAME.into();
    config.peer = (NetworkLayout::new(1, port, Some(vec![host]))?.create_config(0)).peer;
    config.peer.addresses.clear();
    Ok(config)
}

pub fn sync_parent(path: &Path) -> Result<()> {
    Ok(File::open(path.parent().context("--output has no parent")?)?.sync_all()?)
}
