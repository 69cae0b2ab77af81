//! Prints what is known about one transfer.

use std::fmt;
use std::path::Path;

use anyhow::Result;
use morrow_client::ReceiptFile;
use morrow_crypto::PublicKey;
use morrow_types::{Height, Network, Receipt, TransferId};
use serde::Serialize;

use crate::output::{print_json, print_line};

/// The result of a submission, a lookup or a verification.
#[derive(Serialize)]
pub struct TransferResult {
    pub status: &'static str,
    pub sender: PublicKey,
    pub id: TransferId,
    /// For a conflict, this is the other transfer.
    #[serde(flatten)]
    pub ordered: Option<OrderedTransfer>,
}

/// The proven position and contents of a transfer in the log.
#[derive(Serialize)]
pub struct OrderedTransfer {
    height: Height,
    sequence: u64,
    receiver: PublicKey,
    amount: u64,
    currency: String,
    /// Hexadecimal.
    memo: String,
}

impl TransferResult {
    /// Describes a verified receipt.
    pub fn from_receipt(status: &'static str, receipt: &Receipt) -> Self {
        let transfer = receipt.transfer.to_ref();
        let ordered = OrderedTransfer {
            height: receipt.certified.header.height,
            sequence: receipt.get_sequence(),
            receiver: transfer.get_receiver(),
            amount: transfer.get_amount(),
            currency: transfer.get_currency().to_string(),
            memo: hex::encode(transfer.get_memo()),
        };
        Self {
            status,
            sender: transfer.get_sender(),
            id: transfer.get_id(),
            ordered: Some(ordered),
        }
    }

    pub fn print(&self, is_json: bool) -> Result<()> {
        if is_json {
            print_json(self)
        } else {
            print_line(self)
        }
    }
}

impl fmt::Display for TransferResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "status    {}\nid        {}\nsender    {}",
            self.status, self.id, self.sender
        )?;
        let Some(OrderedTransfer {
            height,
            sequence,
            receiver,
            amount,
            currency,
            ..
        }) = &self.ordered
        else {
            return Ok(());
        };
        write!(
            formatter,
            "\nreceiver  {receiver}\namount    {amount} minor units of {currency}\nheight    {height}\nsequence  {sequence}"
        )
    }
}

/// Writes `receipt` for `morrow verify`. An existing file is kept, and must have the same bytes.
pub fn write_receipt_file(path: &Path, network: &Network, receipt: &Receipt) -> Result<()> {
    let text = serde_json::to_string_pretty(&ReceiptFile::new(network, receipt))? + "\n";
    if morrow_types::read_text_file(path).is_ok_and(|existing| existing == text) {
        return Ok(());
    }
    morrow_node::create_public_file(path, text)
}
