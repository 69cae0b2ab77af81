//! Framing does not depend on read boundaries, and each peer message has one encoding.

#![no_main]

use morrow_fuzz::frame::{Frame, FrameDecoder};
use morrow_types::{Channel, Envelope, encode};

/// Returns the payloads before the first oversized frame, and whether there is one.
fn decode_frames(stream: &[u8], read_bytes: usize) -> (Vec<String>, bool) {
    let mut decoder = FrameDecoder::new(Channel::Bulk.get_max_message_bytes());
    let mut payloads = Vec::new();
    let mut deliver = |frame: Frame<'_>| payloads.push(format!("{frame:x?}"));
    let mut reads = stream.chunks(read_bytes);
    let is_refused = reads.any(|input| decoder.decode(input, &mut deliver).is_err());
    (payloads, is_refused)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = borsh::from_slice::<Envelope>(bytes) {
        assert_eq!(encode(&message), bytes);
    }
    if let Some((&read_bytes, stream)) = bytes.split_last() {
        let expected = decode_frames(stream, usize::MAX);
        assert_eq!(decode_frames(stream, usize::from(read_bytes) + 1), expected);
    }
});
