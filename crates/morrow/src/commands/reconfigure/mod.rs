//! `morrow reconfigure`.

mod admin_key;
mod approve;
mod card;
mod finish;
mod join;
mod propose;
mod ready;
mod receive;
mod rehearse;
mod seal;
mod skip;
mod status;
mod step;
mod submit;
mod wait;

use std::path::Path;

use anyhow::Result;
use morrow_ceremony::reconfigure::{EpochSource, KeyStore, RunningNetwork};
use morrow_types::MemberId;

pub(super) use self::admin_key::{MemberArguments, SignerArguments};
use crate::client::connection::ConnectionArguments;

/// Change the members, keys or parameters of a running network
///
/// One member runs `propose`, each admin runs `approve`, and the validators do the rest. A joiner
/// also runs `join`, `card` and `receive`. With --channel, a change travels in files instead, for a
/// stopped network or one of an earlier release. Only then are `step`, `finish`, `ready` and `submit` needed.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Join(join::Arguments),
    Card(card::Arguments),
    Propose(propose::Arguments),
    Status(status::Arguments),
    Approve(approve::Arguments),
    Receive(receive::Arguments),
    Wait(wait::Arguments),
    Step(step::Arguments),
    Finish(finish::Arguments),
    Ready(ready::Arguments),
    Skip(skip::Arguments),
    Submit(submit::Arguments),
    Seal(seal::Arguments),
    Rehearse(rehearse::Arguments),
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Join(arguments) => join::run(arguments),
        Command::Card(arguments) => card::run(arguments),
        Command::Propose(arguments) => propose::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Approve(arguments) => approve::run(arguments),
        Command::Receive(arguments) => receive::run(arguments),
        Command::Wait(arguments) => wait::run(arguments),
        Command::Step(arguments) => step::run(arguments),
        Command::Finish(arguments) => finish::run(arguments),
        Command::Ready(arguments) => ready::run(arguments),
        Command::Skip(arguments) => skip::run(arguments),
        Command::Submit(arguments) => submit::run(arguments),
        Command::Seal(arguments) => seal::run(arguments),
        Command::Rehearse(arguments) => rehearse::run(arguments),
    }
}

pub(super) fn open_network(connection: &ConnectionArguments) -> Result<RunningNetwork> {
    let (genesis, verifier) = connection.load_genesis()?;
    Ok(RunningNetwork {
        genesis,
        verifier,
        connectors: connection.nodes.get_connectors()?,
    })
}

/// `offline_config` is the value of `--config`, if `--offline` is set.
fn open_epoch_source(
    offline_config: Option<&Path>,
    configuration_path: Option<&Path>,
    connection: &ConnectionArguments,
) -> Result<EpochSource> {
    Ok(match offline_config {
        Some(path) => EpochSource::from_member_files(KeyStore::open(path)?, configuration_path)?,
        None => EpochSource::Network(open_network(connection)?.into()),
    })
}

fn parse_member_id(text: &str) -> Result<MemberId> {
    Ok(MemberId(text.parse()?))
}
