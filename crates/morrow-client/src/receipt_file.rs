//! The JSON form of a receipt. Every field that a reader sees is covered by its verification.

use morrow_crypto::{Digest, PublicKey, Signature};
use morrow_types::{
    Amount, CertifiedHeader, LogHeader, LogVerifier, Network, ProofError, Receipt, TransferError,
    TransferFields, TransferId,
};
use serde::{Deserialize, Serialize};

/// The version of the receipt file format.
pub const RECEIPT_FORMAT_VERSION: u32 = 1;

/// A reason to refuse a receipt file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReceiptFileError {
    #[error("receipt format_version is {0}, expected {RECEIPT_FORMAT_VERSION}")]
    Version(u32),
    #[error("the receipt is for network {actual}, but genesis defines network {expected}")]
    WrongNetwork { actual: Digest, expected: Digest },
    #[error("receipt sequence is {actual}, but its header and position give {expected}")]
    WrongSequence { actual: u64, expected: u64 },
    #[error("receipt currency is {0:?}, expected letters from A to Z")]
    LowerCaseCurrency(String),
    #[error(transparent)]
    Transfer(#[from] TransferError),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

/// An unverified receipt, as stored in a file. Read it with [`morrow_types::parse_strict_json`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptFile {
    format_version: u32,
    network_id: Digest,
    sequence: u64,
    transfer: TransferRecord,
    header: LogHeader,
    certificate: morrow_crypto::ThresholdSignature,
    position: u32,
    path: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TransferRecord {
    id: TransferId,
    sender: PublicKey,
    receiver: PublicKey,
    #[serde(deserialize_with = "Amount::deserialize_strictly")]
    amount: Amount,
    currency: String,
    #[serde(with = "hex")]
    memo: Vec<u8>,
    signature: Signature,
}

impl ReceiptFile {
    /// Describes `receipt`, which belongs to `network`.
    pub fn new(network: &Network, receipt: &Receipt) -> Self {
        let transfer = receipt.transfer.to_ref();
        Self {
            format_version: RECEIPT_FORMAT_VERSION,
            network_id: network.id,
            sequence: receipt.get_sequence(),
            transfer: TransferRecord {
                id: transfer.get_id(),
                sender: transfer.get_sender(),
                receiver: transfer.get_receiver(),
                amount: Amount(transfer.get_amount()),
                currency: transfer.get_currency().to_string(),
                memo: transfer.get_memo().to_vec(),
                signature: transfer.get_signature(),
            },
            header: receipt.certified.header,
            certificate: receipt.certified.certificate,
            position: receipt.position,
            path: receipt.path.clone(),
        }
    }

    /// Verifies the file offline and returns the receipt that it proves.
    pub fn verify(
        self,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<Receipt, ReceiptFileError> {
        if self.format_version != RECEIPT_FORMAT_VERSION {
            return Err(ReceiptFileError::Version(self.format_version));
        }
        if self.network_id != network.id {
            return Err(ReceiptFileError::WrongNetwork {
                actual: self.network_id,
                expected: network.id,
            });
        }
        let TransferRecord {
            id,
            sender,
            receiver,
            amount,
            currency,
            memo,
            signature,
        } = self.transfer;
        let fields = TransferFields {
            id,
            sender,
            receiver,
            amount: amount.0,
            currency: currency.parse()?,
            memo,
        };
        if fields.currency.as_bytes()[..] != *currency.as_bytes() {
            return Err(ReceiptFileError::LowerCaseCurrency(currency));
        }
        let receipt = Receipt {
            certified: CertifiedHeader {
                header: self.header,
                certificate: self.certificate,
            },
            position: self.position,
            path: self.path,
            transfer: fields.sign_with(network, |_| signature)?,
        };
        receipt.verify(network, verifier)?;
        if self.sequence != receipt.get_sequence() {
            return Err(ReceiptFileError::WrongSequence {
                actual: self.sequence,
                expected: receipt.get_sequence(),
            });
        }
        Ok(receipt)
    }
}
