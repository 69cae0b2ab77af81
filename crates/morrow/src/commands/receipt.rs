//! `morrow receipt`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use morrow_client::{ClientConfig, Lookup};
use morrow_crypto::PublicKey;
use morrow_types::TransferId;

use crate::client::connection::ConnectionArguments;
use crate::client::result::{TransferResult, write_receipt_file};
use crate::client::run_async;

/// Fetch and verify the receipt of a transfer, without submitting anything
///
/// Exits 0 only if the transfer is in the log.
#[derive(clap::Args)]
pub struct Arguments {
    /// The sender's public key
    #[arg(long, value_name = "KEY", value_parser = crate::client::key_file::parse_public_key, required_unless_present = "sequence")]
    sender: Option<PublicKey>,
    /// The transfer's id
    #[arg(long, required_unless_present = "sequence")]
    id: Option<TransferId>,
    /// The transfer's sequence number, in place of --sender and --id
    #[arg(long, value_name = "N", conflicts_with_all = ["sender", "id"], value_parser = clap::value_parser!(u64).range(1..))]
    sequence: Option<u64>,
    /// Write the receipt, for `morrow verify`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Believe `expired` from the first validator alone. Use it only for your own validator
    #[arg(long)]
    trust_validator: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        sender, id, json, ..
    } = arguments;
    let config = ClientConfig {
        is_preferred_trusted: arguments.trust_validator,
        ..ClientConfig::default()
    };
    let (network, lookup) = run_async(1, async {
        let client = arguments.connection.connect(config).await?;
        let lookup = match (arguments.sequence, sender.zip(id)) {
            (Some(sequence), _) => Lookup::Found(client.find_receipt_by_sequence(sequence).await?),
            (_, Some((sender, id))) => client.get_receipt(sender, id).await?,
            _ => unreachable!("the argument parser requires one of them"),
        };
        Ok((*client.get_network(), lookup))
    })?;
    let (status, message) = match lookup {
        Lookup::Found(receipt) => {
            TransferResult::from_receipt("acknowledged", &receipt).print(json)?;
            return arguments
                .output
                .map_or(Ok(()), |path| write_receipt_file(&path, &network, &receipt));
        }
        Lookup::Expired => (
            "expired",
            "the transfer is not in the log and never will be".to_owned(),
        ),
        Lookup::NotYetKnown => (
            "unknown",
            "no receipt was found, but the transfer may still be ordered".to_owned(),
        ),
        Lookup::Unknown(cause) => ("unknown", format!("the result is unknown: {cause}")),
    };
    let sender = sender.expect("only a lookup by id ends without a receipt");
    TransferResult::new(status, sender, id).print(json)?;
    bail!(message)
}
