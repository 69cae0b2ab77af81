//! Conversions of the messages of `ListTransfers`.

use std::ops::Range;

use bytes::Bytes;
use morrow_crypto::PublicKey;
use morrow_types::{Height, LogPosition, Receipt, TransferPage};

use crate::block_receipts::encode_entry;
use crate::convert::decode_array;
use crate::{DecodeError, decode_block_receipts, proto};

impl From<LogPosition> for proto::LogPosition {
    fn from(LogPosition { height, position }: LogPosition) -> Self {
        let height = height.0;
        Self { height, position }
    }
}

impl From<proto::LogPosition> for LogPosition {
    fn from(proto::LogPosition { height, position }: proto::LogPosition) -> Self {
        let height = Height(height);
        Self { height, position }
    }
}

impl proto::ListTransfersRequest {
    /// Builds the request for the first page of `range`.
    pub fn new(sender: &PublicKey, range: Range<LogPosition>, is_count_only: bool) -> Self {
        Self {
            sender: Bytes::copy_from_slice(&sender.0),
            start: Some(range.start.into()),
            end: Some(range.end.into()),
            is_count_only,
            waits_for_block: true,
            is_timestamp_only: false,
        }
    }

    /// Returns the sender and the range.
    pub fn parse(&self) -> Result<(PublicKey, Range<LogPosition>), DecodeError> {
        let start = (self.start).map_or(LogPosition::from_height(Height(1)), LogPosition::from);
        let end = self.end.map_or(LogPosition::END, LogPosition::from);
        Ok((PublicKey(decode_array("sender", &self.sender)?), start..end))
    }
}

/// The fields that name the validator stay empty.
impl From<TransferPage> for proto::ListTransfersResponse {
    fn from(page: TransferPage) -> Self {
        let encode_block = |receipts: &[Receipt]| {
            let previous_paths = [&[][..]]
                .into_iter()
                .chain(receipts.iter().map(|it| &it.path[..]));
            let encode = |(receipt, previous_path): (&Receipt, _)| proto::ReceiptEntry {
                transfer: receipt.transfer.to_bytes(),
                ..encode_entry(receipt.position, &receipt.path, previous_path)
            };
            proto::BlockReceipts {
                certified: Some((&receipts[0].certified).into()),
                entries: receipts.iter().zip(previous_paths).map(encode).collect(),
            }
        };
        let blocks = (page.receipts).chunk_by(|left, right| left.certified == right.certified);
        Self {
            blocks: blocks.map(encode_block).collect(),
            transfer_count: page.transfer_count,
            end: Some(page.end.into()),
            certified: page.certified.as_ref().map(Into::into),
            is_last: page.is_last,
            ..Self::default()
        }
    }
}

impl TryFrom<proto::ListTransfersResponse> for TransferPage {
    type Error = DecodeError;

    fn try_from(message: proto::ListTransfersResponse) -> Result<Self, DecodeError> {
        let mut receipts = Vec::new();
        for block in message.blocks {
            let (certified, inclusions) = decode_block_receipts(block)?;
            for (_, inclusion) in inclusions {
                receipts.push(Receipt {
                    certified,
                    position: inclusion.position,
                    path: inclusion.path,
                    transfer: (inclusion.transfer).ok_or(DecodeError::MissingField("transfer"))?,
                });
            }
        }
        Ok(Self {
            transfer_count: message.transfer_count,
            receipts,
            end: message.end.ok_or(DecodeError::MissingField("end"))?.into(),
            certified: message.certified.map(TryInto::try_into).transpose()?,
            is_last: message.is_last,
        })
    }
}
