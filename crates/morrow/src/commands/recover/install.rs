//! `morrow recover install`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use morrow_ceremony::reconfigure::load_configuration;
use morrow_ceremony::recover::{RecoveringMember, RecoveryChannel};
use morrow_ceremony::replace_genesis_file;
use morrow_types::{Configuration, Generation, Genesis};

use super::ConsentArguments;
use crate::output::print_line;

/// Add an approved generation to a genesis file, and archive a validator's abandoned blocks
#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of a stopped validator
    #[arg(long, value_name = "FILE", required_unless_present = "genesis")]
    config: Option<PathBuf>,
    /// The genesis file of a ledger, an observer or a payer
    #[arg(long, value_name = "FILE", conflicts_with_all = ["config", "abandon_up_to"])]
    genesis: Option<PathBuf>,
    /// If a change after the kept block has replaced the admin keys: its configuration.json, from a
    /// member that you trust. A member with a share of that change needs none
    #[arg(long, value_name = "FILE")]
    configuration: Option<PathBuf>,
    #[command(flatten)]
    consent: ConsentArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (channel, generation) = arguments.consent.confirm_generation()?;
    let trusted =
        (arguments.configuration.as_deref()).map(|it| load_configuration(it, generation.network));
    let trusted = trusted.transpose()?;
    if let Some(path) = &arguments.genesis {
        extend_genesis_file(path, &channel, &generation, trusted.as_deref())?;
    }
    if let Some(path) = &arguments.config {
        let height = arguments.consent.get_abandoned_height();
        let abandoned = RecoveringMember::open(path)?.install_generation(
            &channel,
            &generation,
            height,
            trusted.as_deref(),
        )?;
        for name in abandoned.iter().flat_map(|it| &it.archive_names) {
            print_line(format_args!(
                "The data directory keeps abandoned blocks in {name}"
            ))?;
        }
        print_line(
            "Validators refuse the clients of each member record until it is published again. Once they run, repeat `morrow member publish` with every field",
        )?;
        print_line(
            "The generation cancels every approved or scheduled change that its members and parameters lack. Propose each again",
        )?;
    }
    print_line(
        "Stop every gateway, observer and ledger of a release before 0.5.0, because it goes on returning withdrawn receipts",
    )?;
    print_line("The generation is installed")
}

pub(super) fn extend_genesis_file(
    path: &Path,
    channel: &RecoveryChannel,
    generation: &Generation,
    trusted: Option<&Configuration>,
) -> Result<()> {
    let (genesis, verifier) = Genesis::load(path)?;
    let genesis = channel.extend_genesis(&genesis, &verifier, generation, trusted)?;
    replace_genesis_file(path, &genesis)
}
