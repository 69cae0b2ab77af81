//! Compressed reports decode to exactly what was encoded.

use std::sync::Arc;

use morrow_crypto::hash_parts;
use morrow_types::*;
use proptest::collection::vec;
use proptest::prelude::*;

/// Consecutive values of `seed` give batches of one view in 150 lanes.
fn create_id(seed: u64) -> BatchId {
    BatchId {
        lane: ValidatorIndex((seed % 150) as u16),
        index: get_first_index(View(1000 + seed / 150)),
        digest: hash_parts(&[&seed.to_le_bytes()]),
    }
}

fn create_report(held: std::ops::Range<u64>, available: std::ops::Range<u64>) -> Report {
    Report {
        number: Some(1),
        held: held.map(create_id).collect(),
        available: available.map(create_id).collect(),
    }
}

/// Few distinct values make repeated ids and forks common.
fn generate_ids() -> impl Strategy<Value = Vec<BatchId>> {
    let lanes = prop::sample::select([0, 1, 200, u16::MAX].as_slice());
    let indexes = prop::sample::select([0, 1, 1 << 40, 1 << 63, u64::MAX].as_slice());
    let ids = (lanes, indexes, 0..40u64).prop_map(|(lane, index, fork)| BatchId {
        lane: ValidatorIndex(lane),
        index,
        ..create_id(fork)
    });
    vec(ids, 0..300)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn decoder_restores_each_report_whichever_others_it_misses(
        lists in vec((any::<Option<u64>>(), generate_ids(), generate_ids()), 1..12),
        missed_indexes in vec(0..12usize, 0..3),
    ) {
        let (mut encoder, mut decoder) = (ReportEncoder::default(), EnvelopeDecoder::default());
        let mut sent = SentIds::default();
        for (index, (number, held, available)) in lists.into_iter().enumerate() {
            let report = Report { number, held, available };
            if !missed_indexes.contains(&index) {
                let bytes = encoder.encode_report(300, &report, encoder.has_history(&sent));
                encoder.record_send(&mut sent, &report);
                let expected = Envelope::new(300, Message::Report(Arc::new(report.clone())));
                prop_assert_eq!(decoder.decode_envelope(&bytes).unwrap(), expected);
            }
            encoder.record_report(&report);
        }
    }
}

#[test]
fn report_and_echo_of_a_batch_take_under_37_bytes() {
    let mut encoder = ReportEncoder::default();
    encoder.record_report(&create_report(0..150, 0..0));
    let bytes = encoder.encode_report(0, &create_report(150..300, 0..150), true);
    assert!(bytes.len() < 150 * 37, "{} bytes", bytes.len());
}

#[test]
fn malformed_compressed_report_is_refused() {
    let (mut encoder, mut decoder) = (ReportEncoder::default(), EnvelopeDecoder::default());
    let first = create_report(0..1, 0..0);
    let first_bytes = encoder.encode_report(0, &first, true);
    encoder.record_report(&first);
    let encode_echoes = |count| {
        let report = Report {
            available: vec![create_id(0); count],
            ..Report::default()
        };
        encoder.encode_report(0, &report, true)
    };
    let error = decoder.decode_envelope(&encode_echoes(1)).unwrap_err();
    assert!(error.to_string().contains("reference is 1"), "{error}");
    for length in 0..first_bytes.len() {
        assert!(decoder.decode_envelope(&first_bytes[..length]).is_err());
    }
    let padded = [&first_bytes[..], &[0]].concat();
    assert!(decoder.decode_envelope(&padded).is_err());

    decoder.decode_envelope(&first_bytes).unwrap();
    let max_count = Channel::Control.get_max_message_bytes() / STATEMENT_BYTES;
    decoder.decode_envelope(&encode_echoes(max_count)).unwrap();
    let error = (decoder.decode_envelope(&encode_echoes(max_count + 1))).unwrap_err();
    assert!(error.to_string().contains("statement count"), "{error}");
}
