//! A signed transfer and its fixed layout.
//!
//! `id (16) | sender (32) | receiver (32) | amount (8) | currency (3) | memo length (2) | memo |
//! signature (64)`. Integers are little-endian. The signature covers the network's transfer domain
//! followed by all bytes before the signature.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use morrow_crypto::{
    Digest, PublicKey, Signature, SignedMessage, SigningKey, hash_each, hash_parts,
    verify_signature,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Network;

const SENDER_OFFSET: usize = 16;
const RECEIVER_OFFSET: usize = 48;
const AMOUNT_OFFSET: usize = 80;
const CURRENCY_OFFSET: usize = 88;
const MEMO_LENGTH_OFFSET: usize = 91;
const MEMO_OFFSET: usize = 93;
const SIGNATURE_BYTES: usize = 64;

/// The longest memo.
pub const MAX_MEMO_BYTES: usize = 4096;
/// The longest encoded transfer.
pub const MAX_TRANSFER_BYTES: usize = MEMO_OFFSET + MAX_MEMO_BYTES + SIGNATURE_BYTES;

/// A reason why a transfer can never be ordered.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TransferError {
    #[error("transfer has {actual} bytes, expected {expected}")]
    Length { actual: usize, expected: usize },
    #[error("memo has {0} bytes, above the limit of {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
    #[error("id {0:?} is not a version 7 UUID")]
    InvalidId(String),
    #[error("currency {0:?} is not three letters from A to Z")]
    InvalidCurrency(String),
    #[error("signature is not the sender's signature of this transfer for this network")]
    InvalidSignature,
}

/// A version 7 UUID, which carries its creation time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Uuid")]
pub struct TransferId(Uuid);

impl TransferId {
    /// Builds an id from its creation time and random bytes.
    pub fn new(created_ms: u64, random: &[u8; 10]) -> Self {
        Self(uuid::Builder::from_unix_timestamp_millis(created_ms, random).into_uuid())
    }

    /// Parses the 16 bytes of a version 7 UUID.
    pub fn from_bytes(bytes: [u8; 16]) -> Result<Self, TransferError> {
        Uuid::from_bytes(bytes).try_into()
    }

    /// Returns the UUID's bytes.
    pub fn as_bytes(&self) -> &[u8; 16] {
        self.0.as_bytes()
    }

    /// Returns the creation time in Unix milliseconds.
    pub fn get_created_ms(&self) -> u64 {
        (self.0.as_u128() >> 80) as u64
    }
}

impl TryFrom<Uuid> for TransferId {
    type Error = TransferError;

    fn try_from(uuid: Uuid) -> Result<Self, TransferError> {
        if uuid.get_version_num() == 7 && uuid.get_variant() == uuid::Variant::RFC4122 {
            return Ok(Self(uuid));
        }
        Err(TransferError::InvalidId(uuid.to_string()))
    }
}

impl FromStr for TransferId {
    type Err = TransferError;

    fn from_str(text: &str) -> Result<Self, TransferError> {
        Uuid::parse_str(text)
            .map_err(|_| TransferError::InvalidId(text.to_owned()))?
            .try_into()
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An ISO 4217 style code: three letters from A to Z.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Currency([u8; 3]);

impl Currency {
    /// Returns the three letters.
    pub fn as_bytes(&self) -> &[u8; 3] {
        &self.0
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, TransferError> {
        match <[u8; 3]>::try_from(bytes) {
            Ok(code) if code.iter().all(u8::is_ascii_uppercase) => Ok(Self(code)),
            _ => Err(TransferError::InvalidCurrency(
                String::from_utf8_lossy(bytes).into_owned(),
            )),
        }
    }
}

impl FromStr for Currency {
    type Err = TransferError;

    /// Accepts either letter case.
    fn from_str(text: &str) -> Result<Self, TransferError> {
        Self::from_bytes(text.to_ascii_uppercase().as_bytes())
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(formatter)
    }
}

/// The compact identity of `(sender, id)`: the id's second, then 96 bits of a hash of both.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct TransferKey {
    /// The id's creation time in Unix seconds, saturating in the year 2106.
    pub second: u32,
    /// The first bytes of SHA-256 over the id and the sender.
    pub hash: [u8; 12],
}

impl TransferKey {
    /// Computes the key of `(sender, id)`.
    pub fn new(sender: &PublicKey, id: &TransferId) -> Self {
        Self::from_digest(id, hash_parts(&[id.as_bytes(), &sender.0]))
    }

    /// Computes the key of each transfer.
    pub fn from_transfers(transfers: &crate::TransferList) -> impl Iterator<Item = Self> {
        let digests = hash_each(transfers.iter().map(|it| [&it.0[..RECEIVER_OFFSET]]));
        (transfers.iter().zip(digests)).map(|(it, digest)| Self::from_digest(&it.get_id(), digest))
    }

    fn from_digest(id: &TransferId, digest: Digest) -> Self {
        Self {
            second: Self::to_second(id.get_created_ms()),
            hash: read_array(&digest.0, 0),
        }
    }

    /// Converts Unix milliseconds to the unit of [`TransferKey::second`].
    pub fn to_second(unix_ms: u64) -> u32 {
        u32::try_from(unix_ms / 1000).unwrap_or(u32::MAX)
    }
}

/// The contents of a transfer before it is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferFields {
    /// Unique for this sender.
    pub id: TransferId,
    /// The paying account, whose key signs the transfer.
    pub sender: PublicKey,
    /// The receiving account.
    pub receiver: PublicKey,
    /// In minor units.
    pub amount: u64,
    /// The unit of `amount`.
    pub currency: Currency,
    /// Opaque, at most [`MAX_MEMO_BYTES`].
    pub memo: Vec<u8>,
}

impl TransferFields {
    /// Signs with `key`, which must belong to `sender`.
    pub fn sign(&self, network: &Network, key: &SigningKey) -> Result<Transfer, TransferError> {
        self.sign_with(network, |message| key.sign(message))
    }

    /// Signs with an external signer, which receives the exact signed bytes.
    pub fn sign_with(
        &self,
        network: &Network,
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Result<Transfer, TransferError> {
        if self.memo.len() > MAX_MEMO_BYTES {
            return Err(TransferError::MemoTooLong(self.memo.len()));
        }
        let domain = network.get_transfer_domain();
        let message = [
            &domain[..],
            self.id.as_bytes(),
            &self.sender.0,
            &self.receiver.0,
            &self.amount.to_le_bytes(),
            &self.currency.0,
            &(self.memo.len() as u16).to_le_bytes(),
            &self.memo,
        ]
        .concat();
        let signature = sign(&message);
        Ok(Transfer(
            [&message[domain.len()..], &signature.0].concat().into(),
        ))
    }
}

/// The bytes of a well-formed transfer. The signature may still be invalid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Transfer(Bytes);

impl Transfer {
    /// Checks the layout of exactly one transfer.
    pub fn decode(bytes: Bytes) -> Result<Self, TransferError> {
        let expected = TransferRef::decode_prefix(&bytes)?.0.len();
        if expected != bytes.len() {
            return Err(TransferError::Length {
                actual: bytes.len(),
                expected,
            });
        }
        Ok(Self(bytes))
    }

    /// Borrows the transfer, to read its fields.
    pub fn to_ref(&self) -> TransferRef<'_> {
        TransferRef(&self.0)
    }

    /// Returns the encoded transfer.
    pub fn to_bytes(&self) -> Bytes {
        self.0.clone()
    }
}

impl BorshDeserialize for Transfer {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::decode(Vec::<u8>::deserialize_reader(reader)?.into()).map_err(std::io::Error::other)
    }
}

/// A borrowed well-formed transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferRef<'a>(pub(crate) &'a [u8]);

impl<'a> TransferRef<'a> {
    /// Checks the layout of the transfer at the start of `bytes`.
    pub fn decode_prefix(bytes: &'a [u8]) -> Result<Self, TransferError> {
        let length_error = |expected| TransferError::Length {
            actual: bytes.len(),
            expected,
        };
        if bytes.len() < MEMO_OFFSET {
            return Err(length_error(MEMO_OFFSET + SIGNATURE_BYTES));
        }
        let memo_length = usize::from(u16::from_le_bytes(read_array(bytes, MEMO_LENGTH_OFFSET)));
        if memo_length > MAX_MEMO_BYTES {
            return Err(TransferError::MemoTooLong(memo_length));
        }
        TransferId::from_bytes(read_array(bytes, 0))?;
        Currency::from_bytes(&bytes[CURRENCY_OFFSET..MEMO_LENGTH_OFFSET])?;
        let length = MEMO_OFFSET + memo_length + SIGNATURE_BYTES;
        bytes
            .get(..length)
            .map(Self)
            .ok_or_else(|| length_error(length))
    }

    /// Returns the encoded transfer.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Returns everything but the signature. Transfers with equal contents are the same payment.
    pub fn get_contents(self) -> &'a [u8] {
        &self.0[..self.0.len() - SIGNATURE_BYTES]
    }

    /// Returns the id.
    pub fn get_id(self) -> TransferId {
        TransferId(Uuid::from_bytes(read_array(self.0, 0)))
    }

    /// Returns the paying account.
    pub fn get_sender(self) -> PublicKey {
        PublicKey(read_array(self.0, SENDER_OFFSET))
    }

    /// Returns the receiving account.
    pub fn get_receiver(self) -> PublicKey {
        PublicKey(read_array(self.0, RECEIVER_OFFSET))
    }

    /// Returns the amount in minor units.
    pub fn get_amount(self) -> u64 {
        u64::from_le_bytes(read_array(self.0, AMOUNT_OFFSET))
    }

    /// Returns the currency.
    pub fn get_currency(self) -> Currency {
        Currency(read_array(self.0, CURRENCY_OFFSET))
    }

    /// Returns the memo.
    pub fn get_memo(self) -> &'a [u8] {
        &self.get_contents()[MEMO_OFFSET..]
    }

    /// Returns the sender's signature.
    pub fn get_signature(self) -> Signature {
        Signature(read_array(self.0, self.0.len() - SIGNATURE_BYTES))
    }

    /// Computes the key under which the transfer is ordered at most once.
    pub fn compute_key(self) -> TransferKey {
        TransferKey::new(&self.get_sender(), &self.get_id())
    }

    /// Verifies the Ed25519 signature alone.
    pub fn verify(self, network: &Network) -> Result<(), TransferError> {
        let message = [&network.get_transfer_domain(), self.get_contents()].concat();
        let (key, signature) = (self.get_sender(), self.get_signature());
        if verify_signature(&SignedMessage {
            key,
            signature,
            message: &message,
        }) {
            return Ok(());
        }
        Err(TransferError::InvalidSignature)
    }

    /// Copies the transfer.
    pub fn to_transfer(self) -> Transfer {
        Transfer(Bytes::copy_from_slice(self.0))
    }
}

/// The caller has checked that `bytes` holds `offset + N` bytes.
fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    let mut array = [0; N];
    array.copy_from_slice(&bytes[offset..offset + N]);
    array
}
