//! The typed fields that a memo can carry.
//!
//! `magic (4) | deadline (8) | end-to-end id | sender token | receiver token | body`. Each of the
//! three middle fields starts with its length in one byte. Any other memo is only a body.

use crate::{MAX_MEMO_BYTES, TransferError, TransferRef};

/// No UTF-8 text contains the first byte, so memo text cannot forge an envelope.
const MAGIC: [u8; 4] = *b"\xffME1";
/// The latest deadline. Like the time of an id, it has 48 bits.
pub const MAX_DEADLINE_MS: u64 = (1 << 48) - 1;

/// A reason why fields cannot be encoded as a memo.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum MemoError {
    #[error("expires_at_ms is {0}, expected 1 to {MAX_DEADLINE_MS}")]
    InvalidDeadline(u64),
    #[error("{field} has {byte_count} bytes, expected 1 to 255")]
    FieldLength {
        field: &'static str,
        byte_count: usize,
    },
    #[error("end_to_end_id contains a control character")]
    ControlCharacter,
    #[error(transparent)]
    Transfer(#[from] TransferError),
}

/// The contents of a memo. The sender signs them, and every member can read them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Memo<'a> {
    /// No block with a later timestamp orders the transfer.
    pub expires_at_ms: Option<u64>,
    /// The id by which the receiver matches the payment.
    pub end_to_end_id: Option<&'a str>,
    /// The paying customer's account, as an opaque token.
    pub sender_token: Option<&'a [u8]>,
    /// The receiving customer's account, as an opaque token.
    pub receiver_token: Option<&'a [u8]>,
    /// The free part.
    pub body: &'a [u8],
}

impl<'a> Memo<'a> {
    /// Reads `bytes`. Unless they are a well-formed envelope, they are the `body`.
    pub fn decode(bytes: &'a [u8]) -> Self {
        Self::decode_envelope(bytes).unwrap_or(Self {
            body: bytes,
            ..Self::default()
        })
    }

    fn decode_envelope(bytes: &'a [u8]) -> Option<Self> {
        let (deadline, mut body) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let mut read_field = || {
            let byte_count = usize::from(*body.split_off_first()?);
            body.split_off(..byte_count)
                .map(|field| (byte_count > 0).then_some(field))
        };
        let (id, sender_token, receiver_token) = (read_field()?, read_field()?, read_field()?);
        let memo = Self {
            expires_at_ms: Some(u64::from_le_bytes(*deadline)).filter(|time| *time > 0),
            end_to_end_id: id.map(str::from_utf8).transpose().ok()?,
            sender_token,
            receiver_token,
            body,
        };
        memo.check_values().is_ok().then_some(memo)
    }

    fn check_values(&self) -> Result<(), MemoError> {
        if let Some(time) = self
            .expires_at_ms
            .filter(|time| !(1..=MAX_DEADLINE_MS).contains(time))
        {
            return Err(MemoError::InvalidDeadline(time));
        }
        if self
            .end_to_end_id
            .is_some_and(|id| id.bytes().any(|byte| byte.is_ascii_control()))
        {
            return Err(MemoError::ControlCharacter);
        }
        Ok(())
    }

    /// Returns the bytes from which [`Self::decode`] restores these fields. A plain body stays as it is.
    pub fn encode(&self) -> Result<Vec<u8>, MemoError> {
        self.check_values()?;
        let mut bytes = Vec::new();
        if *self != Self::decode(self.body) {
            bytes.extend(MAGIC);
            bytes.extend(self.expires_at_ms.unwrap_or(0).to_le_bytes());
            for (field, value) in [
                ("end_to_end_id", self.end_to_end_id.map(str::as_bytes)),
                ("sender_token", self.sender_token),
                ("receiver_token", self.receiver_token),
            ] {
                let byte_count = value.map_or(0, <[u8]>::len);
                let length = u8::try_from(byte_count).ok().filter(|_| value != Some(&[]));
                bytes.push(length.ok_or(MemoError::FieldLength { field, byte_count })?);
                bytes.extend(value.unwrap_or_default());
            }
        }
        bytes.extend(self.body);
        if bytes.len() > MAX_MEMO_BYTES {
            return Err(TransferError::MemoTooLong(bytes.len()).into());
        }
        Ok(bytes)
    }
}

impl TransferRef<'_> {
    /// Returns whether the memo has a deadline before `timestamp_ms`.
    pub fn is_past_deadline(self, timestamp_ms: u64) -> bool {
        (Memo::decode(self.get_memo()).expires_at_ms).is_some_and(|time| time < timestamp_ms)
    }
}
