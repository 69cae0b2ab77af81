//! The encodings of `morrow-api`, on certified blocks.

use morrow_api::proto::submit_stream_response::Response;
use morrow_api::{
    Answer, BusyReason, MAX_RESPONSE_BYTES, OrderedSubmission, decode_block_receipts,
    encode_block_receipts, encode_results, proto,
};
use morrow_crypto::Signature;
use morrow_types::{BlockChunk, MAX_MEMO_BYTES, Parameters, Receipt, Transfer};
use prost::Message;

use crate::support::{START_UNIX_MS, TestLog, create_fields, split_block};

fn create_transfers(
    log: &TestLog,
    count: u64,
    memo_bytes: usize,
    signature_byte: u8,
) -> Vec<Transfer> {
    let create_transfer = |number| {
        let mut fields = create_fields(START_UNIX_MS, number);
        fields.memo = vec![0; memo_bytes];
        fields
            .sign_with(&log.network, |_| Signature([signature_byte; 64]))
            .unwrap()
    };
    (0..count).map(create_transfer).collect()
}

/// Returns the encoded length, after checking that each position decodes to its own receipt.
fn round_trip_receipts(
    log: &TestLog,
    submitted: &[Transfer],
    positions: impl Iterator<Item = u32>,
) -> usize {
    let block = &log.blocks[0];
    let to_submission = |position| OrderedSubmission {
        tag: u64::from(position),
        position,
        submitted: submitted[position as usize].clone(),
    };
    let submissions: Vec<_> = positions.map(to_submission).collect();
    let (mut remaining_count, mut byte_count) = (submissions.len(), 0);
    for message in encode_block_receipts(block, submissions) {
        assert!(message.encoded_len() <= MAX_RESPONSE_BYTES);
        byte_count += message.encoded_len();
        let Some(Response::Receipts(receipts)) = message.response else {
            panic!("expected receipts")
        };
        let (certified, inclusions) = decode_block_receipts(receipts).unwrap();
        for (tag, inclusion) in inclusions {
            let transfer = inclusion
                .transfer
                .unwrap_or_else(|| submitted[tag as usize].clone());
            let receipt = Receipt {
                certified,
                position: inclusion.position,
                path: inclusion.path,
                transfer,
            };
            assert_eq!(Some(receipt), block.get_receipt(tag as u32));
            remaining_count -= 1;
        }
    }
    assert_eq!(remaining_count, 0);
    byte_count
}

#[test]
fn neighboring_receipts_share_their_paths() {
    let mut log = TestLog::new(4, Parameters::default());
    let transfers = create_transfers(&log, 20_000, 13, 0);
    let block = log.append_block(START_UNIX_MS, &transfers);
    let consecutive = round_trip_receipts(&log, &transfers, (12_000..20_000).rev()) / 8000;
    let scattered = round_trip_receipts(&log, &transfers, (0..20_000).step_by(100)) / 200;
    let whole = proto::Receipt::from(block.get_receipt(0).unwrap()).encoded_len();
    println!("bytes per receipt: consecutive {consecutive}, scattered {scattered}, whole {whole}");
    assert!(consecutive < 90 && scattered < 300);
    round_trip_receipts(&log, &transfers, [5, 5, 19_999, 0].into_iter());
}

#[test]
fn largest_transfers_stay_within_the_response_limit() {
    let mut log = TestLog::new(4, Parameters::default());
    let block = log.append_block(
        START_UNIX_MS,
        &create_transfers(&log, 1000, MAX_MEMO_BYTES, 0),
    );
    round_trip_receipts(
        &log,
        &create_transfers(&log, 1000, MAX_MEMO_BYTES, 1),
        0..1000,
    );
    let messages = encode_results(
        (0..1000).map(|position| (0, Answer::Receipt(block.get_receipt(position).unwrap()))),
    );
    assert!(
        messages.len() > 2
            && messages
                .iter()
                .all(|message| message.encoded_len() <= MAX_RESPONSE_BYTES)
    );
    assert!(
        BlockChunk::try_from(proto::BlockChunk::from(split_block(&block, 246).remove(0))).is_ok()
    );
    assert!(
        BlockChunk::try_from(proto::BlockChunk::from(split_block(&block, 247).remove(0))).is_err()
    );
}

#[test]
fn every_answer_survives_encoding() {
    let mut log = TestLog::new(4, Parameters::default());
    let receipt = log
        .append_block(START_UNIX_MS, &create_transfers(&log, 3, 0, 0))
        .get_receipt(1)
        .unwrap();
    let reasons = [
        BusyReason::Overloaded,
        BusyReason::Behind,
        BusyReason::TooEarly,
        BusyReason::PastDeadline,
        BusyReason::RateLimited,
    ];
    let answers = [
        Answer::Receipt(receipt.clone()),
        Answer::Conflict(receipt),
        Answer::Expired,
        Answer::Invalid("reason".to_owned()),
        Answer::Pruned,
        Answer::NotYetKnown,
    ];
    for answer in answers.into_iter().chain(reasons.map(Answer::Busy)) {
        assert_eq!(
            proto::TransferResult::from(answer.clone()).try_into(),
            Ok(answer)
        );
    }
}

#[test]
fn malformed_receipt_entries_are_errors() {
    let mut log = TestLog::new(4, Parameters::default());
    let certified = Some((&log.append_block(START_UNIX_MS, &[]).certified).into());
    let create_entry = |prefix_bytes, shared_sibling_count| proto::ReceiptEntry {
        path_prefix: vec![0; prefix_bytes].into(),
        shared_sibling_count,
        ..Default::default()
    };
    for entries in [
        vec![create_entry(0, 1)],
        vec![create_entry(33, 0)],
        vec![create_entry(32 * 33, 0)],
        vec![create_entry(32 * 32, 0), create_entry(32, 32)],
        vec![create_entry(0, 0); 4097],
        vec![proto::ReceiptEntry {
            transfer: vec![1].into(),
            ..Default::default()
        }],
    ] {
        assert!(
            decode_block_receipts(proto::BlockReceipts {
                certified: Option::clone(&certified),
                entries
            })
            .is_err()
        );
    }
    assert!(decode_block_receipts(proto::BlockReceipts::default()).is_err());
}
