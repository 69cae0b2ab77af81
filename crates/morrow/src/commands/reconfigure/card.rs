//! `morrow reconfigure card`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_crypto::PublicKey;
use morrow_dkg::{Card, MemberCard};
use morrow_types::MemberId;

use super::admin_key::SignerArguments;
use super::key_store::KeyStore;
use super::network::{RunningNetwork, get_configuration};
use crate::client::connection::ConnectionArguments;
use crate::commands::dkg::roster::format_json;
use crate::output::{UsageError, print_line};
use crate::output_file::OutputFormat;

const CARD_FORMAT: OutputFormat = OutputFormat {
    name: "card",
    marker: "\n  \"admin_signature\"",
    is_private: false,
};

/// Write this member's card: the public keys with which it receives its next share
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The card to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The member's name [default: the current one]
    #[arg(long)]
    name: Option<String>,
    /// Where other validators connect [default: the member's entry in peer.addresses]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Write a card that the other members keep, for a change in this member's absence
    #[arg(long, conflicts_with = "new_identity")]
    spare: bool,
    /// Replace the identity key
    #[arg(long)]
    new_identity: bool,
    /// The id of a member that has lost its key files
    #[arg(long, value_name = "ID", requires = "new_identity")]
    member: Option<u16>,
    /// The next admin key [default: that of --admin-key, or else the current one]
    #[arg(long, value_name = "KEY")]
    admin_public_key: Option<PublicKey>,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (store, network) = (
        KeyStore::open(&arguments.config)?,
        RunningNetwork::open(&arguments.connection)?,
    );
    anyhow::ensure!(
        store.genesis == network.genesis,
        "--config and the connection flags name different genesis files"
    );
    let current = get_configuration(&network.genesis, network.fetch_handover()?.as_deref());
    let (id, epoch) = (
        arguments.member.map(MemberId).or(store.get_member_id()),
        current.change.epoch,
    );
    if let Some(owner) = store.get_member_id().filter(|&owner| Some(owner) != id) {
        anyhow::bail!("--member differs from member {owner}, which owns the key files");
    }
    let find_member = |id| {
        current
            .change
            .find_member(id)
            .with_context(|| format!("member {id} is not in epoch {epoch}"))
    };
    let member = id.map(find_member).transpose()?;

    let name = (arguments.name.or(member.map(|member| member.name.clone())))
        .ok_or_else(|| UsageError("no key files exist: a joiner passes --name and --address, and a member that lost its keys --member and --new-identity".into()))?;
    let configured_address =
        id.and_then(|id| store.config.peer.addresses.get(usize::from(id.0)).cloned());
    let address = (arguments
        .address
        .or(configured_address)
        .filter(|address| !address.is_empty()))
    .ok_or_else(|| {
        UsageError("peer.addresses has no entry for this member; pass --address".into())
    })?;
    let identity = member.filter(|_| !arguments.new_identity).map(|member| {
        (store.find_identity(member.identity)).with_context(|| {
            format!(
                "no key file has identity key {}; pass --new-identity",
                member.identity
            )
        })
    });
    // A spare's secret is on disk for a whole epoch, so a thief of the old share would have it too.
    let label = match (arguments.spare, &identity) {
        (_, None) => format!("card-{epoch}-new"),
        (true, _) => format!("card-{epoch}-spare"),
        (false, _) => format!("card-{epoch}"),
    };
    let secret = store.load_or_create_card_secret(&label, identity.transpose()?)?;
    let keys = Card::create_with_identity(&secret.decryption, &secret.identity, &name, &address)
        .map_err(|error| UsageError(error.to_string()))?;

    // An identity key that stands in for the admin key passes that role to its replacement.
    let separate_key = member
        .filter(|member| member.admin_key != member.identity)
        .map(|member| member.admin_key);
    let admin_key = (arguments.admin_public_key)
        .or(arguments.signer.read_key()?.map(|key| key.public_key()))
        .or(separate_key)
        .unwrap_or(keys.identity);
    let default_signer = (admin_key == keys.identity).then_some(secret.identity);
    let mut card = MemberCard::new(&current, id, admin_key, keys);
    card.is_spare = arguments.spare;
    let Some(signature) =
        arguments
            .signer
            .sign_message(admin_key, default_signer, &card.get_signed_bytes())?
    else {
        return Ok(());
    };
    card.admin_signature = signature;
    CARD_FORMAT
        .create_file(&arguments.output)?
        .write_all(format_json(&card)?.as_bytes())?;
    print_line(format_args!(
        "Wrote the card of {name} to {}\nidentity key: {}\nadmin key: {admin_key}",
        arguments.output.display(),
        card.keys.identity
    ))
}
