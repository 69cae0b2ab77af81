//! `morrow verify`.

use std::path::PathBuf;

use anyhow::Result;

use crate::client::connection::load_network;
use crate::client::result::{TransferResult, read_receipt_file};

/// Check offline that a receipt file proves its transfer final and durable
///
/// Use a current genesis file. An earlier one accepts receipts that a new generation has withdrawn.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file from `morrow submit --receipt` or `morrow receipt --output`
    #[arg(value_name = "RECEIPT")]
    receipt: PathBuf,
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (network, verifier) = load_network(&arguments.genesis)?;
    let receipt = read_receipt_file(&arguments.receipt, &network, &verifier)?;
    TransferResult::from_receipt("verified", &receipt).print(arguments.json)
}
