//! Conversions between the generated messages and `morrow-types`.

use bytes::Bytes;
use morrow_crypto::{Digest, PublicKey, ThresholdSignature};
use morrow_types::{
    BlockChunk, CertifiedHeader, Height, LogHeader, MAX_CHUNK_BYTES, MAX_CLOCK_STATE_WORDS,
    MAX_VALIDATORS, Receipt, Transfer, TransferError, TransferId, TransferList, View,
};
use prost::Message;

use crate::proto::submit_stream_response::Response;
use crate::proto::transfer_result::Result as ProtoResult;
use crate::{Answer, BusyReason, MAX_MESSAGE_ENTRIES, MAX_PATH_LENGTH, MAX_RESPONSE_BYTES, proto};

const DIGEST_BYTES: usize = 32;

/// A reason why a message does not describe a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DecodeError {
    #[error("field {0} is missing")]
    MissingField(&'static str),
    #[error("field {field} has length {actual}, expected {expected}")]
    WrongLength {
        field: &'static str,
        actual: usize,
        expected: usize,
    },
    #[error("field {field} is {actual} long, above the limit of {limit}")]
    TooLong {
        field: &'static str,
        actual: usize,
        limit: usize,
    },
    #[error(transparent)]
    Transfer(#[from] TransferError),
}

impl From<DecodeError> for tonic::Status {
    fn from(error: DecodeError) -> Self {
        Self::invalid_argument(error.to_string())
    }
}

pub(crate) fn check_limit(
    field: &'static str,
    actual: usize,
    limit: usize,
) -> Result<(), DecodeError> {
    if actual > limit {
        return Err(DecodeError::TooLong {
            field,
            actual,
            limit,
        });
    }
    Ok(())
}

pub(crate) fn decode_array<const N: usize>(
    field: &'static str,
    bytes: &[u8],
) -> Result<[u8; N], DecodeError> {
    bytes.try_into().map_err(|_| DecodeError::WrongLength {
        field,
        actual: bytes.len(),
        expected: N,
    })
}

/// A decoded field is a slice of its message, and would keep all of the sender's padding allocated.
pub(crate) fn copy_field(field: &[u8]) -> Bytes {
    Bytes::copy_from_slice(field)
}

pub(crate) fn encode_path(path: &[Digest]) -> Bytes {
    path.iter()
        .map(|digest| digest.0)
        .collect::<Vec<_>>()
        .into_flattened()
        .into()
}

pub(crate) fn decode_path(bytes: &[u8]) -> Result<impl Iterator<Item = Digest>, DecodeError> {
    check_limit("path", bytes.len(), MAX_PATH_LENGTH * DIGEST_BYTES)?;
    let (siblings, remainder) = bytes.as_chunks::<DIGEST_BYTES>();
    if !remainder.is_empty() {
        return Err(DecodeError::WrongLength {
            field: "path",
            actual: bytes.len(),
            expected: bytes.len() - remainder.len(),
        });
    }
    Ok(siblings.iter().copied().map(Digest))
}

pub(crate) fn decode_certified(
    certified: Option<proto::CertifiedHeader>,
) -> Result<CertifiedHeader, DecodeError> {
    certified
        .ok_or(DecodeError::MissingField("certified"))?
        .try_into()
}

impl From<&CertifiedHeader> for proto::CertifiedHeader {
    fn from(
        CertifiedHeader {
            header,
            certificate,
        }: &CertifiedHeader,
    ) -> Self {
        Self {
            height: header.height.0,
            view: header.view.0,
            timestamp_ms: header.timestamp_ms,
            proposal: Bytes::copy_from_slice(&header.proposal.0),
            previous: Bytes::copy_from_slice(&header.previous.0),
            first_sequence: header.first_sequence,
            transfer_count: header.transfer_count,
            transfer_bytes: header.transfer_bytes,
            transfers_root: Bytes::copy_from_slice(&header.transfers_root.0),
            lanes_digest: Bytes::copy_from_slice(&header.lanes_digest.0),
            certificate: Bytes::copy_from_slice(&certificate.0),
        }
    }
}

impl TryFrom<proto::CertifiedHeader> for CertifiedHeader {
    type Error = DecodeError;

    fn try_from(message: proto::CertifiedHeader) -> Result<Self, DecodeError> {
        let header = LogHeader {
            height: Height(message.height),
            view: View(message.view),
            timestamp_ms: message.timestamp_ms,
            proposal: Digest(decode_array("proposal", &message.proposal)?),
            previous: Digest(decode_array("previous", &message.previous)?),
            first_sequence: message.first_sequence,
            transfer_count: message.transfer_count,
            transfer_bytes: message.transfer_bytes,
            transfers_root: Digest(decode_array("transfers_root", &message.transfers_root)?),
            lanes_digest: Digest(decode_array("lanes_digest", &message.lanes_digest)?),
        };
        let certificate = ThresholdSignature(decode_array("certificate", &message.certificate)?);
        Ok(Self {
            header,
            certificate,
        })
    }
}

impl From<Receipt> for proto::Receipt {
    fn from(receipt: Receipt) -> Self {
        Self {
            certified: Some((&receipt.certified).into()),
            position: receipt.position,
            path: encode_path(&receipt.path),
            transfer: receipt.transfer.to_bytes(),
        }
    }
}

impl TryFrom<proto::Receipt> for Receipt {
    type Error = DecodeError;

    fn try_from(message: proto::Receipt) -> Result<Self, DecodeError> {
        Ok(Self {
            certified: decode_certified(message.certified)?,
            position: message.position,
            path: decode_path(&message.path)?.collect(),
            transfer: Transfer::decode(copy_field(&message.transfer))?,
        })
    }
}

impl From<BusyReason> for proto::BusyReason {
    fn from(reason: BusyReason) -> Self {
        match reason {
            BusyReason::Overloaded => Self::Overloaded,
            BusyReason::Behind => Self::Behind,
            BusyReason::TooEarly => Self::TooEarly,
            BusyReason::PastDeadline => Self::PastDeadline,
            BusyReason::RateLimited => Self::RateLimited,
        }
    }
}

impl From<proto::BusyReason> for BusyReason {
    /// A reason from a newer version counts as overload, which every client handles.
    fn from(reason: proto::BusyReason) -> Self {
        match reason {
            proto::BusyReason::Overloaded | proto::BusyReason::Unspecified => Self::Overloaded,
            proto::BusyReason::Behind => Self::Behind,
            proto::BusyReason::TooEarly => Self::TooEarly,
            proto::BusyReason::PastDeadline => Self::PastDeadline,
            proto::BusyReason::RateLimited => Self::RateLimited,
        }
    }
}

impl From<Answer> for proto::TransferResult {
    fn from(answer: Answer) -> Self {
        let result = match answer {
            Answer::Receipt(receipt) => ProtoResult::Receipt(receipt.into()),
            Answer::Conflict(receipt) => ProtoResult::Conflict(receipt.into()),
            Answer::Expired => ProtoResult::Expired(proto::Expired {}),
            Answer::Invalid(reason) => ProtoResult::Invalid(proto::Invalid { reason }),
            Answer::Busy(reason) => ProtoResult::Busy(proto::Busy {
                reason: proto::BusyReason::from(reason).into(),
            }),
            Answer::Pruned => ProtoResult::Pruned(proto::Pruned {}),
            Answer::NotYetKnown => ProtoResult::NotYetKnown(proto::NotYetKnown {}),
        };
        Self {
            result: Some(result),
            ..Self::default()
        }
    }
}

impl TryFrom<proto::TransferResult> for Answer {
    type Error = DecodeError;

    fn try_from(message: proto::TransferResult) -> Result<Self, DecodeError> {
        Ok(
            match message.result.ok_or(DecodeError::MissingField("result"))? {
                ProtoResult::Receipt(receipt) => Self::Receipt(receipt.try_into()?),
                ProtoResult::Conflict(receipt) => Self::Conflict(receipt.try_into()?),
                ProtoResult::Expired(_) => Self::Expired,
                ProtoResult::Invalid(invalid) => Self::Invalid(invalid.reason),
                ProtoResult::Busy(busy) => Self::Busy(busy.reason().into()),
                ProtoResult::Pruned(_) => Self::Pruned,
                ProtoResult::NotYetKnown(_) => Self::NotYetKnown,
            },
        )
    }
}

impl From<BlockChunk> for proto::BlockChunk {
    fn from(chunk: BlockChunk) -> Self {
        Self {
            certified: Some((&chunk.certified).into()),
            lane_indexes: chunk.lane_indexes,
            first_position: chunk.first_position,
            transfers: chunk.transfers.as_bytes().clone(),
        }
    }
}

impl TryFrom<proto::BlockChunk> for BlockChunk {
    type Error = DecodeError;

    fn try_from(message: proto::BlockChunk) -> Result<Self, DecodeError> {
        check_limit("transfers", message.transfers.len(), MAX_CHUNK_BYTES)?;
        check_limit(
            "lane_indexes",
            message.lane_indexes.len(),
            MAX_VALIDATORS + MAX_CLOCK_STATE_WORDS,
        )?;
        Ok(Self {
            certified: decode_certified(message.certified)?,
            lane_indexes: message.lane_indexes,
            first_position: message.first_position,
            transfers: TransferList::decode(copy_field(&message.transfers))?,
        })
    }
}

impl proto::GetReceiptRequest {
    /// Builds the lookup of `(sender, id)`.
    pub fn new(sender: &PublicKey, id: &TransferId) -> Self {
        Self {
            sender: Bytes::copy_from_slice(&sender.0),
            id: Bytes::copy_from_slice(id.as_bytes()),
        }
    }

    /// Returns the sender and the id.
    pub fn parse(&self) -> Result<(PublicKey, TransferId), DecodeError> {
        let sender = PublicKey(decode_array("sender", &self.sender)?);
        Ok((
            sender,
            TransferId::from_bytes(decode_array("id", &self.id)?)?,
        ))
    }
}

impl From<Response> for proto::SubmitStreamResponse {
    fn from(response: Response) -> Self {
        Self {
            response: Some(response),
        }
    }
}

impl From<proto::Heartbeat> for proto::SubmitStreamResponse {
    fn from(heartbeat: proto::Heartbeat) -> Self {
        Response::Heartbeat(heartbeat).into()
    }
}

/// A message is closed once its entries reach this size. The rest of the limit is enough for one
/// more entry, the framing and a header.
pub const FULL_MESSAGE_BYTES: usize = MAX_RESPONSE_BYTES / 2;

/// Encodes tagged answers as stream messages within the limits.
pub fn encode_results(
    answers: impl IntoIterator<Item = (u64, Answer)>,
) -> Vec<proto::SubmitStreamResponse> {
    let mut answers = answers.into_iter().peekable();
    let mut messages = Vec::new();
    while answers.peek().is_some() {
        let (mut results, mut byte_count) = (Vec::new(), 0);
        for (tag, answer) in answers.by_ref().take(MAX_MESSAGE_ENTRIES) {
            let result = proto::TaggedResult {
                tag,
                result: Some(answer.into()),
            };
            byte_count += result.encoded_len();
            results.push(result);
            if byte_count >= FULL_MESSAGE_BYTES {
                break;
            }
        }
        messages.push(
            Response::Results(proto::TaggedResults {
                results,
                expiries: None,
            })
            .into(),
        );
    }
    messages
}
