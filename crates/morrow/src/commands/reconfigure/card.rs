//! `morrow reconfigure card`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::format_json;
use morrow_ceremony::reconfigure::{
    AdminSigner, CardDraft, CardRequest, KeyStore, SigningOutcome, compute_confirmation_code,
};
use morrow_crypto::PublicKey;
use morrow_types::MemberId;

use super::admin_key::SignerArguments;
use super::{open_epoch_source, parse_member_id};
use crate::client::connection::ConnectionArguments;
use crate::output::print_line;
use crate::output_file::{OutputFormat, write_durably};

const CARD_FORMAT: OutputFormat = OutputFormat {
    name: "card",
    marker: "\n  \"admin_signature\"",
    is_private: false,
};

/// Write this member's card: the public keys with which it receives its next share
///
/// Each run writes a card with new secrets. A card serves any attempt until the group key changes.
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
    /// Take the current epoch from the data directory, for the fresh key of `morrow recover`
    #[arg(long, group = "addresses")]
    offline: bool,
    /// With --offline: the current epochs/DIGEST/configuration.json, if the data directories precede it
    #[arg(long, value_name = "FILE", requires = "offline")]
    configuration: Option<PathBuf>,
    /// Replace the identity key
    #[arg(long)]
    new_identity: bool,
    /// The id of a member that has lost its key files
    #[arg(long, value_name = "ID", requires = "new_identity", value_parser = parse_member_id)]
    member: Option<MemberId>,
    /// The next admin key [default: that of --admin-key, or else the current one]
    #[arg(long, value_name = "KEY", value_parser = crate::client::key_file::parse_public_key)]
    admin_public_key: Option<PublicKey>,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (store, source) = (
        KeyStore::open(&arguments.config)?,
        open_epoch_source(
            arguments.offline.then_some(&arguments.config),
            arguments.configuration.as_deref(),
            &arguments.connection,
        )?,
    );
    let request = CardRequest {
        name: arguments.name,
        address: arguments.address,
        has_new_identity: arguments.new_identity,
        member: arguments.member,
        admin_key: arguments.admin_public_key,
        nodes: (!arguments.offline)
            .then(|| arguments.connection.nodes.list_nodes())
            .transpose()?,
    };
    let signer = arguments.signer.load_signer()?;
    let draft = CardDraft::create(&store, &source, request, &signer)?;
    if let AdminSigner::External = signer {
        let card = draft.store_secrets()?;
        return arguments.signer.report_outcome(SigningOutcome::Unsigned {
            key: card.admin_key,
            message: card.get_signed_bytes(),
        });
    }
    let file = CARD_FORMAT.create_file(&arguments.output)?;
    let card = draft.store_secrets()?;
    write_durably(file, &arguments.output, format_json(&card)?.as_bytes())?;
    print_line(format_args!(
        "Wrote the card of {} to {}\nidentity key: {}\nadmin key: {}\nconfirmation code: {}",
        card.keys.name,
        arguments.output.display(),
        card.keys.identity,
        card.admin_key,
        compute_confirmation_code(&card)
    ))
}
