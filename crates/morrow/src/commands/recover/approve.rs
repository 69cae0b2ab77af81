//! `morrow recover approve`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::recover::RecoveringMember;

use super::ConsentArguments;
use crate::commands::reconfigure::SignerArguments;

/// Show the proposed generation and, given its id, approve it with this member's admin key
///
/// The validator must be stopped and must hold the kept block. The command refuses a generation that
/// lacks a block which this validator has stored or voted for.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    consent: ConsentArguments,
    #[command(flatten)]
    signer: SignerArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (channel, generation) = arguments.consent.confirm_generation()?;
    let member = RecoveringMember::open(&arguments.config)?;
    member.check_time_confirmation(&generation)?;
    let outcome = member.approve_generation(
        &channel,
        &generation,
        arguments.consent.get_abandoned_height(),
        &arguments.signer.load_signer()?,
    )?;
    arguments.signer.report_outcome(outcome)
}
