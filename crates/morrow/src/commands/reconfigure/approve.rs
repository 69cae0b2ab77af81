//! `morrow reconfigure approve`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_types::MemberId;

use super::admin_key::SignerArguments;
use super::change_file::load_pending_change;
use super::description::describe_change;
use super::key_store::KeyStore;
use super::network::RunningNetwork;
use super::signatures::SignatureSet;
use crate::client::connection::ConnectionArguments;
use crate::output::{UsageError, print_line};

/// Show a change and, given its digest, approve it with a current member's admin key
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The digest of the change that you have read. Without it, nothing is signed
    #[arg(long)]
    digest: Option<Digest>,
    /// The validator's configuration file
    #[arg(long, value_name = "FILE", required_unless_present = "member")]
    config: Option<PathBuf>,
    /// The member's id, on a machine without the validator's files
    #[arg(long, value_name = "ID", conflicts_with = "config")]
    member: Option<u16>,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let proposed = load_pending_change(
        &arguments.channel,
        &RunningNetwork::open(&arguments.connection)?,
    )?;
    print_line(describe_change(&proposed))?;
    let expected = (arguments.digest).ok_or_else(|| {
        UsageError(
            "nothing was signed; to approve this change, pass its digest with --digest".into(),
        )
    })?;
    let digest = proposed.compute_digest();
    ensure!(
        digest == expected,
        "the channel holds change {digest}, but --digest is {expected}; nothing was signed"
    );
    let store = arguments
        .config
        .as_deref()
        .map(KeyStore::open)
        .transpose()?;
    let member = (arguments
        .member
        .map(MemberId)
        .or(store.as_ref().and_then(KeyStore::get_member_id)))
    .context("--config has no key files; pass --member instead")?;
    SignatureSet::for_approvals(&arguments.channel, &proposed).add_signature(
        member,
        &arguments.signer,
        store.as_ref(),
    )
}
