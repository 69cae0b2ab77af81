//! `morrow reconfigure ready`.

use std::path::PathBuf;

use anyhow::{Context, Result};

use super::admin_key::SignerArguments;
use super::change_file::{INCOMPLETE_MESSAGE, check_protocol_version, read_outcome};
use super::description::describe_change;
use super::key_store::KeyStore;
use super::signatures::SignatureSet;
use crate::output::print_line;

/// State with a next member's admin key that it has its share and the protocol version
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    #[command(flatten)]
    signer: SignerArguments,
}

pub fn run(
    Arguments {
        config,
        channel,
        signer,
    }: Arguments,
) -> Result<()> {
    let store = KeyStore::open(&config)?;
    let proposed = store.load_change(&channel)?;
    SignatureSet::for_approvals(&channel, &proposed).read_quorum()?;
    check_protocol_version(proposed.change.protocol_version)?;
    let next = read_outcome(&channel, &proposed)?
        .0
        .context(INCOMPLETE_MESSAGE)?;
    let sharing = (store.find_sharing(&next)).with_context(|| {
        format!(
            "this member has no share for epoch {}; run `morrow reconfigure finish`",
            next.change.epoch
        )
    })?;
    print_line(describe_change(&proposed))?;
    SignatureSet::for_readiness(&channel, &next).add_signature(
        sharing.member,
        &signer,
        Some(&store),
    )
}
