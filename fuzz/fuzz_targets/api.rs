//! Decoding a gRPC request or response never panics, and a decoded value survives encoding.

#![no_main]

use std::fmt::Debug;
use std::sync::LazyLock;

use bytes::Bytes;
use morrow_api::proto::submit_stream_response::Response;
use morrow_api::{
    Answer, BoundedMessage, MAX_REQUEST_BYTES, OrderedSubmission, decode_block_receipts,
    encode_block_receipts, encode_results, proto,
};
use morrow_fuzz::{apply_edits, create_chain};
use morrow_types::{BlockChunk, Transfer};
use prost::Message;

const FIRST_REPEATING_SELECTOR: u8 = 249;
const MAX_REPEATED_BYTES: usize = 8;

type Check = fn(Bytes);

/// A valid encoding of each message that has a conversion, and the check of that conversion.
static CASES: LazyLock<Vec<(Vec<u8>, Check)>> = LazyLock::new(|| {
    let block = create_chain().0.get_block(3).clone();
    let receipt = block.get_receipt(9).unwrap();
    let transfer = receipt.transfer.clone();
    let submit = proto::SubmitRequest {
        transfer: transfer.to_bytes(),
    };
    let submissions = vec![proto::Submission {
        tag: 1,
        transfer: transfer.to_bytes(),
    }];
    let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
    let ordered = [2, 9, 10].map(|position| OrderedSubmission {
        tag: position.into(),
        position,
        submitted: transfer.clone(),
    });
    let answers = [Answer::Receipt(receipt.clone()), Answer::Expired];
    let chunk = BlockChunk {
        certified: block.certified,
        lane_indexes: block.lane_indexes.clone(),
        first_position: 0,
        transfers: block.body.iter().take(2).collect(),
    };
    vec![
        (submit.encode_to_vec(), check_submit_request),
        (
            proto::SubmitStreamRequest { submissions }.encode_to_vec(),
            check_stream_request,
        ),
        (
            proto::GetReceiptRequest::new(&sender, &id).encode_to_vec(),
            check_lookup_request,
        ),
        (
            proto::TransferResult::from(Answer::Conflict(receipt)).encode_to_vec(),
            check_response::<proto::TransferResult, Answer>,
        ),
        (
            proto::BlockChunk::from(chunk).encode_to_vec(),
            check_response::<proto::BlockChunk, BlockChunk>,
        ),
        (
            encode_block_receipts(&block, ordered.into())[0].encode_to_vec(),
            check_stream_response,
        ),
        (
            encode_results((0..).zip(answers))[0].encode_to_vec(),
            check_stream_response,
        ),
    ]
});

fn check_transfer(bytes: Bytes) {
    if let Ok(transfer) = Transfer::decode(bytes.clone()) {
        assert_eq!(transfer.to_bytes(), bytes);
        let transfer = transfer.to_ref();
        assert!(bytes.starts_with(transfer.get_contents()));
        assert_eq!(transfer.get_currency().to_string().len(), 3);
    }
}

fn check_submit_request(bytes: Bytes) {
    if let Ok(request) = proto::SubmitRequest::decode_bounded(bytes) {
        check_transfer(request.transfer);
    }
}

fn check_stream_request(bytes: Bytes) {
    let request = proto::SubmitStreamRequest::decode_bounded(bytes).unwrap_or_default();
    for submission in request.submissions {
        check_transfer(submission.transfer);
    }
}

fn check_lookup_request(bytes: Bytes) {
    if let Ok(request) = proto::GetReceiptRequest::decode_bounded(bytes)
        && let Ok((sender, id)) = request.parse()
    {
        assert_eq!(proto::GetReceiptRequest::new(&sender, &id), request);
    }
}

fn check_conversion<M: From<T>, T: TryFrom<M> + Clone + PartialEq + Debug>(message: M) {
    if let Ok(value) = T::try_from(message) {
        assert_eq!(T::try_from(M::from(value.clone())).ok(), Some(value));
    }
}

fn check_response<M, T>(bytes: Bytes)
where
    M: BoundedMessage + From<T>,
    T: TryFrom<M> + Clone + PartialEq + Debug,
{
    if let Ok(message) = M::decode_bounded(bytes) {
        check_conversion::<M, T>(message);
    }
}

fn check_stream_response(bytes: Bytes) {
    let message = proto::SubmitStreamResponse::decode_bounded(bytes).unwrap_or_default();
    match message.response {
        Some(Response::Receipts(receipts)) => {
            let entry_count = receipts.entries.len();
            if let Ok((_, inclusions)) = decode_block_receipts(receipts) {
                assert_eq!(inclusions.len(), entry_count);
            }
        }
        Some(Response::Results(tagged)) => {
            let results = tagged.results.into_iter().filter_map(|entry| entry.result);
            results.for_each(check_conversion::<_, Answer>);
        }
        _ => {}
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&selector, input)) = bytes.split_first() else {
        return;
    };
    let (valid, check) = &CASES[usize::from(selector) % CASES.len()];
    check(input.to_vec().into());
    check(apply_edits(valid, input).into());
    // Protobuf merges concatenated messages, so a short input can stand for one of the full length.
    if selector >= FIRST_REPEATING_SELECTOR && (1..=MAX_REPEATED_BYTES).contains(&input.len()) {
        check(input.repeat(MAX_REQUEST_BYTES / input.len()).into());
    }
});
