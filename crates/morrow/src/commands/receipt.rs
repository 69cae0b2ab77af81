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
    #[arg(long, value_name = "KEY", value_parser = crate::client::key_file::parse_public_key)]
    sender: PublicKey,
    /// The transfer's id
    #[arg(long)]
    id: TransferId,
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
        Ok((*client.get_network(), client.get_receipt(sender, id).await?))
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
    TransferResult::new(status, sender, Some(id)).print(json)?;
    bail!(message)
}
