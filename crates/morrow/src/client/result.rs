//! Prints what is known about one transfer.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use morrow_client::{ReceiptFile, ReceiptFileError};
use morrow_crypto::PublicKey;
use morrow_payments::{Conflict, Payment, Settlement};
use morrow_types::{
    Amount, Height, LogVerifier, Network, ProofError, Receipt, TransferId, read_text_file,
};
use serde::Serialize;

use crate::output::{print_json, print_line};

/// The last millisecond of the year 9999, after which RFC 3339 has no notation.
const MAX_PRINTABLE_MS: u64 = 253_402_300_799_999;

/// The result of a submission, a lookup or a verification.
#[derive(Serialize)]
pub struct TransferResult {
    status: &'static str,
    sender: PublicKey,
    /// A reference has none before it is first sent.
    id: Option<TransferId>,
    #[serde(flatten)]
    pub reference: Option<ReferenceResult>,
    #[serde(flatten)]
    pub conflict: Option<Conflict>,
    /// For a conflict of an id, this is the other transfer.
    #[serde(flatten)]
    ordered: Option<OrderedTransfer>,
    /// The block time, if the result comes from a receipt.
    #[serde(skip_serializing_if = "Option::is_none")]
    timestamp_ms: Option<u64>,
}

#[derive(Serialize)]
pub struct ReferenceResult {
    pub reference: String,
    /// Whether the reference was found to be paid without sending it.
    pub is_recorded: bool,
}

/// The proven position and contents of a transfer in the log.
#[derive(Serialize)]
struct OrderedTransfer {
    height: Height,
    sequence: u64,
    receiver: PublicKey,
    amount: Amount,
    currency: String,
    /// Hexadecimal. Without a receipt it is unknown, because an earlier request may have had another deadline.
    #[serde(skip_serializing_if = "Option::is_none")]
    memo: Option<String>,
}

impl TransferResult {
    /// Describes a transfer that is not known to be in the log.
    pub fn new(status: &'static str, sender: PublicKey, id: Option<TransferId>) -> Self {
        Self {
            status,
            sender,
            id,
            reference: None,
            conflict: None,
            ordered: None,
            timestamp_ms: None,
        }
    }

    /// Describes a payment that the record has as paid.
    pub fn from_settlement(
        status: &'static str,
        settlement: Settlement,
        payment: &Payment,
        receipt: Option<&Receipt>,
    ) -> Self {
        let ordered = OrderedTransfer {
            height: settlement.height,
            sequence: settlement.sequence,
            receiver: payment.receiver,
            amount: Amount(payment.amount),
            currency: payment.currency.to_string(),
            memo: receipt.map(|it| hex::encode(it.transfer.to_ref().get_memo())),
        };
        Self {
            ordered: Some(ordered),
            ..Self::new(status, settlement.sender, Some(settlement.id))
        }
    }

    /// Describes a verified receipt.
    pub fn from_receipt(status: &'static str, receipt: &Receipt) -> Self {
        let (transfer, header) = (receipt.transfer.to_ref(), &receipt.certified.header);
        Self {
            timestamp_ms: Some(header.timestamp_ms),
            ..Self::from_settlement(status, receipt.into(), &transfer.into(), Some(receipt))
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
        write!(formatter, "status    {}", self.status)?;
        if let Some(ReferenceResult {
            reference,
            is_recorded,
        }) = &self.reference
        {
            let note = if *is_recorded {
                " (paid in an earlier run)"
            } else {
                ""
            };
            write!(formatter, "\nreference {reference}{note}")?;
        }
        if let Some(id) = self.id {
            write!(formatter, "\nid        {id}")?;
        }
        write!(formatter, "\nsender    {}", self.sender)?;
        if let Some(ordered) = &self.ordered {
            write!(
                formatter,
                "\nreceiver  {}\namount    {} minor units of {}\nheight    {}\nsequence  {}",
                ordered.receiver,
                ordered.amount.0,
                ordered.currency,
                ordered.height,
                ordered.sequence
            )?;
        }
        if let Some(timestamp_ms) = self
            .timestamp_ms
            .filter(|time_ms| *time_ms <= MAX_PRINTABLE_MS)
        {
            let time = SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms);
            write!(
                formatter,
                "\ntime      {}",
                humantime::format_rfc3339_millis(time)
            )?;
        }
        Ok(())
    }
}

/// Reads and verifies a file from [`write_receipt_file`].
pub fn read_receipt_file(
    path: &Path,
    network: &Network,
    verifier: &LogVerifier,
) -> Result<Receipt> {
    let file: ReceiptFile = morrow_types::parse_strict_json(&read_text_file(path)?)
        .with_context(|| format!("{} is not a receipt file", path.display()))?;
    file.verify(network, verifier).map_err(|error| {
        let verdict = describe_refusal(&error, verifier);
        anyhow::Error::new(error).context(format!("{} {verdict}", path.display()))
    })
}

fn describe_refusal(error: &ReceiptFileError, verifier: &LogVerifier) -> &'static str {
    let table = verifier.get_table();
    match error {
        ReceiptFileError::Proof(ProofError::UnknownKey { .. }) => {
            "cannot be checked with this genesis file, so run `morrow genesis update`"
        }
        ReceiptFileError::Proof(ProofError::InvalidCertificate(height))
            if table.get_row(*height).generation != table.get_network_id() =>
        {
            "is not valid, as is the case for a receipt that a generation has withdrawn"
        }
        _ => "is not valid",
    }
}

/// Writes `receipt` for `morrow verify`. An existing file is kept, and must have the same contents.
pub fn write_receipt_file(path: &Path, network: &Network, receipt: &Receipt) -> Result<()> {
    let file = ReceiptFile::new(network, receipt);
    let text = serde_json::to_string_pretty(&file)? + "\n";
    let is_equal = |text: String| morrow_types::parse_strict_json(&text).ok() == Some(file);
    if read_text_file(path).is_ok_and(is_equal) {
        return Ok(());
    }
    morrow_keys::create_secret_file(path, text)
}
