//! `morrow verify`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_client::ReceiptFile;
use morrow_types::read_text_file;

use crate::client::connection::load_network;
use crate::client::result::TransferResult;

/// Check offline that a receipt file proves its transfer final and durable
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
    let path = arguments.receipt.display();
    let file: ReceiptFile = serde_json::from_str(&read_text_file(&arguments.receipt)?)
        .with_context(|| format!("{path} is not a receipt file"))?;
    let receipt = file
        .verify(&network, &*verifier)
        .with_context(|| format!("{path} is not valid"))?;
    TransferResult::from_receipt("verified", &receipt).print(arguments.json)
}
