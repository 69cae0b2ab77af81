//! `morrow reconfigure approve`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_ceremony::reconfigure::{
    Approver, KeyStore, approve_change, describe_change, load_change, load_pending_change,
};
use morrow_crypto::Digest;
use morrow_types::MemberId;

use super::admin_key::SignerArguments;
use super::{open_network, parse_member_id};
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
    /// The confirmation code of each joiner, and of each member that replaces its admin key. Get it from that member, outside the channel
    #[arg(long, value_name = "CODE,...", value_delimiter = ',')]
    confirm: Vec<String>,
    /// The validator's configuration file
    #[arg(long, value_name = "FILE", required_unless_present = "member")]
    config: Option<PathBuf>,
    /// The member's id, on a machine without the validator's files
    #[arg(long, value_name = "ID", conflicts_with = "config", value_parser = parse_member_id)]
    member: Option<MemberId>,
    /// Ask no validator whether the change is pending, for the fresh key of `morrow recover`
    #[arg(long, group = "addresses")]
    offline: bool,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let proposed = if arguments.offline {
        let (genesis, verifier) = arguments.connection.load_genesis()?;
        load_change(&arguments.channel, &genesis, &verifier)?
    } else {
        load_pending_change(&arguments.channel, &open_network(&arguments.connection)?)?
    };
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
    let approver = (store
        .as_ref()
        .map(Approver::Validator)
        .or(arguments.member.map(Approver::Member)))
    .expect("the parser requires --config or --member");
    let outcome = approve_change(
        &arguments.channel,
        &proposed,
        &arguments.confirm,
        approver,
        &arguments.signer.load_signer()?,
    )?;
    arguments.signer.report_outcome(outcome)
}
