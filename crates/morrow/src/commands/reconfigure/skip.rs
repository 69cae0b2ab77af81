//! `morrow reconfigure skip`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::{
    Approver, PendingChange, Readiness, RemoteDocuments, describe_change,
};
use morrow_crypto::Digest;
use morrow_types::MemberId;

use super::admin_key::{MemberArguments, SignerArguments};
use super::{open_network, parse_member_id};
use crate::client::connection::ConnectionArguments;
use crate::output::{UsageError, print_line};

/// Agree with a next member's admin key that the change may activate without some members
///
/// Validators wait for every next member, unless a quorum has signed the same list. Each skipped
/// member counts toward f. The signature cannot be withdrawn.
#[derive(clap::Args)]
#[command(mut_arg("genesis", |argument| argument.required_unless_present("channel")))]
pub struct Arguments {
    #[command(flatten)]
    member: MemberArguments,
    /// The ids of the next members to skip
    #[arg(long, required = true, value_name = "I,J,...", value_delimiter = ',', value_parser = parse_member_id)]
    members: Vec<MemberId>,
    /// The digest of the change
    #[arg(long, required_unless_present = "channel", conflicts_with = "channel")]
    digest: Option<Digest>,
    /// The directory of a change that travels in files
    #[arg(long, value_name = "DIR", group = "addresses")]
    channel: Option<PathBuf>,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (signer, members) = (arguments.signer.load_signer()?, &arguments.members);
    let outcome = arguments.member.act_as_member(|admin| {
        match (arguments.digest, &arguments.channel, admin) {
            (Some(digest), ..) => {
                let network = open_network(&arguments.connection)?;
                let documents = RemoteDocuments::fetch(&network)?;
                let change = PendingChange::find(&documents, digest)?;
                print_line(change.describe())?;
                print_line(change.describe_skip_list(members)?)?;
                change.sign_skip_list(members, admin, &signer)
            }
            (_, Some(channel), Approver::Validator(store)) => {
                let readiness = Readiness::verify(store, channel)?;
                print_line(describe_change(&readiness.proposed))?;
                print_line(readiness.describe_skip_list(members)?)?;
                readiness.sign_skip_list(members, &signer)
            }
            _ => Err(UsageError("--channel requires --config".into()).into()),
        }
    })?;
    arguments.signer.report_outcome(outcome)
}
