//! `morrow recover approve`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::recover::{ApprovalOverrides, RecoveringMember};
use morrow_crypto::Digest;

use super::ConsentArguments;
use crate::commands::reconfigure::SignerArguments;

/// Show the proposed generation and, given its id, approve it with this member's admin key
///
/// The validator must be stopped and must hold the kept blocks. The command refuses a generation that
/// lacks a block which this validator has stored or voted for.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    consent: ConsentArguments,
    /// Approve although this validator lacks blocks below the kept one. No reader can pass a block that
    /// every member lacks
    #[arg(long)]
    allow_missing_blocks: bool,
    /// Approve other kept_segments than those in this member's report, if members have pruned different
    /// blocks. Wrong ones void kept receipts, or accept abandoned ones
    #[arg(long)]
    allow_other_segments: bool,
    /// Approve although a certified change may have removed some of the members, or replaced their keys
    #[arg(long)]
    allow_removed_members: bool,
    /// Approve this copy of the sender index, whose digest its holder has confirmed. Repeat it for each
    #[arg(long, value_name = "DIGEST")]
    sender_index: Vec<Digest>,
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
        ApprovalOverrides {
            abandoned_height: arguments.consent.get_abandoned_height(),
            allows_missing_blocks: arguments.allow_missing_blocks,
            allows_other_segments: arguments.allow_other_segments,
            allows_removed_members: arguments.allow_removed_members,
            sender_indexes: &arguments.sender_index,
        },
        &arguments.signer.load_signer()?,
    )?;
    arguments.signer.report_outcome(outcome)
}
