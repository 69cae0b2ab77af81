//! `morrow member`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::member_record::{RecordRequest, list_members, publish_record};
use morrow_ceremony::reconfigure::RemoteDocuments;
use morrow_crypto::Digest;
use serde_json::json;

use super::reconfigure::{MemberArguments, SignerArguments, open_network};
use crate::client::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Publish or list the members' addresses and certificates
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Publish(Box<PublishArguments>),
    List(Box<ListArguments>),
    Export(Box<super::member_export::Arguments>),
}

/// Sign this member's record with its admin key, and give it to every validator
///
/// An omitted flag keeps its published value. It succeeds once a quorum of the validators holds the
/// record, so put your own validator first in the node list, or name a quorum. A URL of --node has
/// no member id, and counts only for itself.
#[derive(clap::Args)]
struct PublishArguments {
    /// Where other validators connect
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where clients connect, such as https://validator.example:7001. An empty value removes it
    #[arg(long, value_name = "URL")]
    api_url: Option<String>,
    /// The authorities that may have issued the API's certificate, or that certificate if it is self-signed (PEM)
    #[arg(long, value_name = "FILE", num_args = 0..)]
    ca_certificate: Option<Vec<PathBuf>>,
    /// All client certificates of this bank (PEM). Each needs OU=morrow-member-ID in its subject
    #[arg(long, value_name = "FILE", num_args = 0..)]
    client: Option<Vec<PathBuf>>,
    /// Sign with the admin key that an approved change gives this member. Its first record keeps no value of the current one
    #[arg(long)]
    next_admin_key: bool,
    /// That change, if several give this member different admin keys
    #[arg(long, requires = "next_admin_key")]
    digest: Option<Digest>,
    #[command(flatten)]
    member: MemberArguments,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// List the current members with their verified records
#[derive(clap::Args)]
struct ListArguments {
    /// Print one JSON object for each member
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Publish(arguments) => run_publish(*arguments),
        Command::List(arguments) => run_list(&arguments),
        Command::Export(arguments) => super::member_export::run(&arguments),
    }
}

fn run_publish(arguments: PublishArguments) -> Result<()> {
    let request = RecordRequest {
        peer_address: arguments.address,
        api_url: arguments.api_url,
        ca_certificate_paths: arguments.ca_certificate,
        client_paths: arguments.client,
        is_for_next_admin_key: arguments.next_admin_key,
        change_digest: arguments.digest,
    };
    let (network, signer) = (
        open_network(&arguments.connection)?,
        arguments.signer.load_signer()?,
    );
    let documents = RemoteDocuments::fetch(&network)?;
    let outcome = arguments
        .member
        .act_as_member(|admin| publish_record(&documents, &request, admin, &signer))?;
    arguments.signer.report_outcome(outcome)
}

fn run_list(arguments: &ListArguments) -> Result<()> {
    let network = open_network(&arguments.connection)?;
    for (member, record) in list_members(&RemoteDocuments::fetch(&network)?) {
        let mut description = "no record".to_owned();
        let record = record.map(|(version, record)| {
            let (url, count) = (record.api.map(|api| api.url), record.client_certificates.len());
            description = format!(
                "version {version}, peers at {}, API at {}, {count} client certificates",
                record.peer_address,
                url.as_deref().unwrap_or("no URL")
            );
            if count > 0 && version < network.genesis.get_min_client_record_version() {
                description.push_str(", which are refused because the record precedes the latest generation");
            }
            json!({ "version": version, "address": record.peer_address, "api_url": url, "client_certificate_count": count })
        });
        if arguments.json {
            print_json(&json!({ "id": member.id, "name": member.name, "record": record }))?;
        } else {
            print_line(format_args!(
                "{} {}: {description}",
                member.id,
                member.name.escape_debug()
            ))?;
        }
    }
    Ok(())
}
