//! The gRPC codec. It counts a message's entries before it allocates them.
//!
//! An empty entry takes 2 bytes on the wire and up to hundreds in memory, so the limit on a
//! message's length alone would let one response allocate hundreds of MiB.

use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use prost::Message;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::convert::check_limit;
use crate::{MAX_MESSAGE_ENTRIES, proto};

/// A request or response of the service.
pub trait BoundedMessage: Message + Default + 'static {
    /// Returns the number of entries in the encoded message, without allocating them.
    fn count_entries(_bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        Ok(0)
    }

    /// Decodes `bytes`, unless they hold more than [`MAX_MESSAGE_ENTRIES`] entries.
    fn decode_bounded(bytes: Bytes) -> Result<Self, Status> {
        let to_status = |error: prost::DecodeError| Status::internal(error.to_string());
        let entry_count = Self::count_entries(&bytes).map_err(to_status)?;
        check_limit("entries", entry_count, MAX_MESSAGE_ENTRIES)?;
        Self::decode(bytes).map_err(to_status)
    }
}

/// `SubmitStreamRequest` or `TaggedResults`, with entries that take no memory.
#[derive(Message)]
struct ListOutline {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<()>,
}

#[derive(Message)]
struct BlockReceiptsOutline {
    #[prost(message, repeated, tag = "2")]
    entries: Vec<()>,
}

#[derive(Message)]
struct StreamResponseOutline {
    #[prost(message, required, tag = "2")]
    receipts: BlockReceiptsOutline,
    #[prost(message, required, tag = "3")]
    results: ListOutline,
}

/// `ListTransfersResponse`, whose blocks decode as one, because the field is not repeated here.
#[derive(Message)]
struct ListingOutline {
    #[prost(message, required, tag = "1")]
    blocks: BlockReceiptsOutline,
}

#[derive(Message)]
struct MembershipOutline {
    #[prost(message, repeated, tag = "2")]
    members: Vec<()>,
    #[prost(message, repeated, tag = "5")]
    packages: Vec<()>,
}

impl BoundedMessage for proto::GetMembershipResponse {
    fn count_entries(bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        let outline = MembershipOutline::decode(bytes)?;
        Ok(outline.members.len() + outline.packages.len())
    }
}

impl BoundedMessage for proto::ListTransfersResponse {
    fn count_entries(bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        let block_count = ListOutline::decode(bytes)?.entries.len();
        Ok(block_count.max(ListingOutline::decode(bytes)?.blocks.entries.len()))
    }
}

impl BoundedMessage for proto::SubmitStreamRequest {
    fn count_entries(bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        Ok(ListOutline::decode(bytes)?.entries.len())
    }
}

impl BoundedMessage for proto::SubmitStreamResponse {
    fn count_entries(bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        let outline = StreamResponseOutline::decode(bytes)?;
        Ok(outline.receipts.entries.len() + outline.results.entries.len())
    }
}

#[derive(Message)]
struct BatchResponseOutline {
    #[prost(message, repeated, tag = "1")]
    blocks: Vec<()>,
    #[prost(message, repeated, tag = "2")]
    results: Vec<()>,
}

/// `SubmitBatchResponse`, whose groups decode as one of each kind.
#[derive(Message)]
struct BatchEntriesOutline {
    #[prost(message, required, tag = "1")]
    blocks: BlockReceiptsOutline,
    #[prost(message, required, tag = "2")]
    results: ListOutline,
}

impl BoundedMessage for proto::SubmitBatchResponse {
    fn count_entries(bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        let groups = BatchResponseOutline::decode(bytes)?;
        let BatchEntriesOutline { blocks, results } = BatchEntriesOutline::decode(bytes)?;
        Ok((groups.blocks.len() + groups.results.len())
            .max(blocks.entries.len() + results.entries.len()))
    }
}

fn count_fields(mut bytes: &[u8]) -> Result<usize, prost::DecodeError> {
    let mut field_count = 0;
    while !bytes.is_empty() {
        let (tag, wire_type) = prost::encoding::decode_key(&mut bytes)?;
        prost::encoding::skip_field(wire_type, tag, &mut bytes, Default::default())?;
        field_count += 1;
    }
    Ok(field_count)
}

impl BoundedMessage for proto::SubmitBatchRequest {
    fn count_entries(bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        count_fields(bytes)
    }
}

impl BoundedMessage for proto::ListMemberRecordsResponse {
    fn count_entries(bytes: &[u8]) -> Result<usize, prost::DecodeError> {
        count_fields(bytes)
    }
}

impl BoundedMessage for proto::ListMemberRecordsRequest {}
impl BoundedMessage for proto::PublishDocumentRequest {}
impl BoundedMessage for proto::PublishDocumentResponse {}
impl BoundedMessage for proto::ListRecordHoldersRequest {}
impl BoundedMessage for proto::ListRecordHoldersResponse {}
impl BoundedMessage for proto::FetchDocumentsRequest {}
impl BoundedMessage for proto::FetchDocumentsResponse {}
impl BoundedMessage for proto::SubmitRequest {}
impl BoundedMessage for proto::TransferResult {}
impl BoundedMessage for proto::GetReceiptRequest {}
impl BoundedMessage for proto::ListTransfersRequest {}
impl BoundedMessage for proto::StreamBlocksRequest {}
impl BoundedMessage for proto::BlockChunk {}
impl BoundedMessage for proto::GetStatusRequest {}
impl BoundedMessage for proto::GetStatusResponse {}
impl BoundedMessage for proto::GetGenerationRequest {}
impl BoundedMessage for proto::GetHandoverRequest {}
impl BoundedMessage for proto::GetGenerationResponse {}
impl BoundedMessage for proto::GetHandoverResponse {}
impl BoundedMessage for proto::SubmitPackageRequest {}
impl BoundedMessage for proto::SubmitPackageResponse {}
impl BoundedMessage for proto::GetMembershipRequest {}

/// Encodes `T` and decodes `U`.
#[derive(Default)]
pub(crate) struct BoundedCodec<T, U>(PhantomData<(T, U)>);

impl<T: BoundedMessage, U: BoundedMessage> Codec for BoundedCodec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<T, U: BoundedMessage> Decoder for BoundedCodec<T, U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        U::decode_bounded(buffer.copy_to_bytes(buffer.remaining())).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::submit_stream_response::Response;

    fn is_accepted<M: BoundedMessage>(message: M) -> bool {
        M::decode_bounded(message.encode_to_vec().into()).is_ok()
    }

    #[test]
    fn one_entry_above_the_limit_is_refused_in_each_list() {
        for count in [MAX_MESSAGE_ENTRIES, MAX_MESSAGE_ENTRIES + 1] {
            let submissions = vec![proto::Submission::default(); count];
            let results = vec![proto::TaggedResult::default(); count];
            let receipts = proto::BlockReceipts {
                certified: None,
                entries: vec![proto::ReceiptEntry::default(); count],
            };
            for blocks in [
                vec![Default::default(), receipts.clone()],
                vec![Default::default(); count],
            ] {
                let listing = proto::ListTransfersResponse {
                    blocks,
                    ..Default::default()
                };
                assert_eq!(is_accepted(listing), count == MAX_MESSAGE_ENTRIES);
            }
            let responses = [
                Response::Results(proto::TaggedResults {
                    results,
                    expiries: None,
                }),
                Response::Receipts(receipts),
            ];
            let expected = count == MAX_MESSAGE_ENTRIES;
            let request = proto::SubmitStreamRequest { submissions };
            assert_eq!(is_accepted(request), expected);
            for response in responses.map(proto::SubmitStreamResponse::from) {
                assert_eq!(is_accepted(response), expected);
            }
        }
    }
}
