//! Frames: a little-endian `u32` length, then one message. An empty frame is a heartbeat.
//! If the highest bit of the length is set, the frame holds copies of control messages instead.
//! If the next bit is set, it holds a signal for the link itself.

use borsh::BorshSerialize;
use bytes::Bytes;
use morrow_types::{Envelope, encode};

pub const HEADER_BYTES: usize = 4;
pub static HEARTBEAT_FRAME: Bytes = Bytes::from_static(&[0; HEADER_BYTES]);
const COPIES_FLAG: u32 = 1 << 31;
const SIGNAL_FLAG: u32 = 1 << 30;

/// The payload of a frame.
#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Heartbeat,
    Message(&'a [u8]),
    Copies(&'a [u8]),
    Signal(&'a [u8]),
}

impl<'a> Frame<'a> {
    fn from_bytes(frame: &'a [u8]) -> Self {
        match read_header(frame) {
            0 => Self::Heartbeat,
            1..SIGNAL_FLAG => Self::Message(&frame[HEADER_BYTES..]),
            SIGNAL_FLAG..COPIES_FLAG => Self::Signal(&frame[HEADER_BYTES..]),
            COPIES_FLAG.. => Self::Copies(&frame[HEADER_BYTES..]),
        }
    }
}

/// Returns 0 if `prefix` is shorter than a header.
fn read_header(prefix: &[u8]) -> u32 {
    u32::from_le_bytes(prefix.first_chunk().copied().unwrap_or_default())
}

/// A length prefix above the channel's limit. The rest of the stream cannot be framed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("frame length is {length} bytes, above the limit of {limit}")]
pub struct FrameTooLong {
    length: usize,
    limit: usize,
}

pub fn encode_frame(message: &Envelope) -> Bytes {
    let length = borsh::object_length(message).expect("a message has under 2^32 elements");
    let mut frame = Vec::with_capacity(HEADER_BYTES + length);
    frame.extend((length as u32).to_le_bytes());
    (message.serialize(&mut frame)).expect("a message has under 2^32 elements");
    frame.into()
}

pub fn encode_copies_frame(copies: &[u8]) -> Bytes {
    add_header(COPIES_FLAG, copies)
}

pub fn encode_signal_frame(signal: &impl BorshSerialize) -> Bytes {
    add_header(SIGNAL_FLAG, &encode(signal))
}

fn add_header(flags: u32, payload: &[u8]) -> Bytes {
    let header = (flags | payload.len() as u32).to_le_bytes();
    [&header, payload].concat().into()
}

/// Splits a byte stream into frames. It buffers only a frame that spans several inputs.
pub struct FrameDecoder {
    limit: usize,
    /// The received part of an incomplete frame, with its header.
    partial: Vec<u8>,
}

impl FrameDecoder {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            partial: Vec::new(),
        }
    }

    /// Calls `deliver` with each frame that `input` completes.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        deliver: &mut impl FnMut(Frame<'_>),
    ) -> Result<(), FrameTooLong> {
        while !input.is_empty() {
            if self.partial.is_empty()
                && let Some((frame, rest)) = input.split_at_checked(self.get_frame_bytes(input)?)
            {
                deliver(Frame::from_bytes(frame));
                input = rest;
                continue;
            }
            let missing_bytes = self.get_frame_bytes(&self.partial)? - self.partial.len();
            let (part, rest) = input.split_at(missing_bytes.min(input.len()));
            self.partial.reserve_exact(missing_bytes);
            self.partial.extend_from_slice(part);
            input = rest;
            if self.partial.len() == self.get_frame_bytes(&self.partial)? {
                deliver(Frame::from_bytes(&std::mem::take(&mut self.partial)));
            }
        }
        Ok(())
    }

    /// Returns the size of the frame that starts with `prefix`, or of a header if it is shorter.
    fn get_frame_bytes(&self, prefix: &[u8]) -> Result<usize, FrameTooLong> {
        let (length, limit) = (
            (read_header(prefix) & !(COPIES_FLAG | SIGNAL_FLAG)) as usize,
            self.limit,
        );
        if length > limit {
            return Err(FrameTooLong { length, limit });
        }
        Ok(HEADER_BYTES + length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_is_independent_of_input_boundaries() {
        let payloads = [vec![1; 16], vec![], vec![2], vec![3; 7]];
        let mut stream: Vec<u8> = (payloads.iter())
            .flat_map(|payload| borsh::to_vec(payload).unwrap())
            .collect();
        stream.extend(encode_copies_frame(&[4; 16]));
        let frames = [
            Frame::Message(&payloads[0]),
            Frame::Heartbeat,
            Frame::Message(&payloads[2]),
            Frame::Message(&payloads[3]),
            Frame::Copies(&[4; 16]),
        ];
        for input_bytes in 1..=stream.len() {
            let (mut decoder, mut expected) = (FrameDecoder::new(16), frames.iter());
            for input in stream.chunks(input_bytes) {
                let mut deliver = |frame: Frame<'_>| assert_eq!(Some(&frame), expected.next());
                decoder.decode(input, &mut deliver).unwrap();
            }
            assert_eq!(expected.next(), None, "inputs of {input_bytes} bytes");
        }
    }

    #[test]
    fn oversized_length_is_refused_before_allocation() {
        for length in [17, u32::MAX] {
            let mut decoder = FrameDecoder::new(16);
            let header = length.to_le_bytes();
            decoder.decode(&header[..3], &mut |_| {}).unwrap();
            assert!(decoder.decode(&header[3..], &mut |_| {}).is_err());
            assert!(decoder.partial.capacity() <= HEADER_BYTES);
        }
    }
}
