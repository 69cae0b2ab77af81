//! `morrow reconfigure approve`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use morrow_ceremony::reconfigure::{
    PendingChange, RemoteDocuments, approve_change, describe_change, load_configuration,
    load_offline_change, load_pending_change,
};
use morrow_crypto::Digest;

use super::admin_key::{MemberArguments, SignerArguments};
use super::open_network;
use crate::client::connection::ConnectionArguments;
use crate::output::{UsageError, print_line};

/// Show the proposed changes and, given a digest, approve one with this member's admin key
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a change that travels in files
    #[arg(long, value_name = "DIR")]
    channel: Option<PathBuf>,
    /// The digest of the change that you have read. Without it, nothing is signed
    #[arg(long)]
    digest: Option<Digest>,
    /// The confirmation code of each joiner, and of each member that replaces its admin key. Get it from that member, outside the channel
    #[arg(long, value_name = "CODE,...", value_delimiter = ',')]
    confirm: Vec<String>,
    #[command(flatten)]
    member: MemberArguments,
    /// Sign with the next admin key, if the current one is lost. That only lets this member take part
    #[arg(long, conflicts_with = "channel")]
    next_admin_key: bool,
    /// Ask no validator whether the change is pending, for the fresh key of `morrow recover`
    #[arg(long, group = "addresses", requires = "channel")]
    offline: bool,
    /// With --offline: the current epochs/DIGEST/configuration.json, if the data directories precede it
    #[arg(long, value_name = "FILE", requires = "offline")]
    configuration: Option<PathBuf>,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(channel) = &arguments.channel {
        return approve_in_channel(&arguments, channel);
    }
    let network = open_network(&arguments.connection)?;
    let documents = RemoteDocuments::fetch(&network)?;
    if arguments.digest.is_none() {
        let changes = PendingChange::list(&documents)?;
        ensure!(!changes.is_empty(), "no change is pending");
        changes
            .iter()
            .try_for_each(|it| print_line(it.describe()))?;
    }
    let change = PendingChange::find(&documents, arguments.get_digest()?)?;
    print_line(change.describe())?;
    let signer = arguments.signer.load_signer()?;
    let outcome = (arguments.member).act_as_member(|it| {
        change.approve(&arguments.confirm, it, arguments.next_admin_key, &signer)
    })?;
    arguments.signer.report_outcome(outcome)
}

fn approve_in_channel(arguments: &Arguments, channel: &Path) -> Result<()> {
    let proposed = if arguments.offline {
        let (genesis, verifier) = arguments.connection.load_genesis()?;
        let parent = (arguments.configuration.as_ref())
            .map(|it| load_configuration(it, genesis.to_network().id));
        load_offline_change(channel, &genesis, &verifier, parent.transpose()?.as_ref())?
    } else {
        load_pending_change(channel, &open_network(&arguments.connection)?)?
    };
    print_line(describe_change(&proposed))?;
    let (digest, expected) = (proposed.compute_digest(), arguments.get_digest()?);
    ensure!(
        digest == expected,
        "the channel holds change {digest}, but --digest is {expected}; nothing was signed"
    );
    let signer = arguments.signer.load_signer()?;
    let outcome = (arguments.member)
        .act_as_member(|it| approve_change(channel, &proposed, &arguments.confirm, it, &signer))?;
    arguments.signer.report_outcome(outcome)
}

impl Arguments {
    fn get_digest(&self) -> Result<Digest, UsageError> {
        (self.digest).ok_or_else(|| {
            UsageError(
                "nothing was signed; to approve this change, pass its digest with --digest".into(),
            )
        })
    }
}
