//! `morrow reconfigure skip`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::{KeyStore, Readiness, describe_change};
use morrow_types::MemberId;

use super::admin_key::SignerArguments;
use super::parse_member_id;
use crate::output::print_line;

/// Agree with a next member's admin key that the change may activate without some members
///
/// Validators wait for every next member, unless a quorum has signed the same list. Each skipped
/// member counts toward f. The signature cannot be withdrawn.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The ids of the next members to skip
    #[arg(long, required = true, value_name = "I,J,...", value_delimiter = ',', value_parser = parse_member_id)]
    members: Vec<MemberId>,
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    #[command(flatten)]
    signer: SignerArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (store, signer) = (KeyStore::open(&arguments.config)?, &arguments.signer);
    let readiness = Readiness::verify(&store, &arguments.channel)?;
    print_line(describe_change(&readiness.proposed))?;
    print_line(readiness.describe_skip_list(&arguments.members)?)?;
    signer.report_outcome(readiness.sign_skip_list(&arguments.members, &signer.load_signer()?)?)
}
