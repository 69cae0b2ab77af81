//! Frames: a little-endian `u32` length, then one Borsh message. An empty frame is a heartbeat.

use borsh::BorshSerialize;
use bytes::Bytes;
use morrow_types::Message;

pub const HEADER_BYTES: usize = 4;
pub static HEARTBEAT_FRAME: Bytes = Bytes::from_static(&[0; HEADER_BYTES]);

/// A length prefix above the channel's limit. The rest of the stream cannot be framed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("frame length is {length} bytes, above the limit of {limit}")]
pub struct FrameTooLong {
    length: usize,
    limit: usize,
}

pub fn encode_frame(message: &Message) -> Bytes {
    let length = borsh::object_length(message).expect("a message has under 2^32 elements");
    let mut frame = Vec::with_capacity(HEADER_BYTES + length);
    frame.extend((length as u32).to_le_bytes());
    (message.serialize(&mut frame)).expect("a message has under 2^32 elements");
    frame.into()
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

    /// Calls `deliver` with the payload of each frame that `input` completes.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), FrameTooLong> {
        while !input.is_empty() {
            if self.partial.is_empty()
                && let Some((frame, rest)) = input.split_at_checked(self.get_frame_bytes(input)?)
            {
                deliver(&frame[HEADER_BYTES..]);
                input = rest;
                continue;
            }
            let missing_bytes = self.get_frame_bytes(&self.partial)? - self.partial.len();
            let (part, rest) = input.split_at(missing_bytes.min(input.len()));
            self.partial.reserve_exact(missing_bytes);
            self.partial.extend_from_slice(part);
            input = rest;
            if self.partial.len() == self.get_frame_bytes(&self.partial)? {
                deliver(&std::mem::take(&mut self.partial)[HEADER_BYTES..]);
            }
        }
        Ok(())
    }

    /// Returns the size of the frame that starts with `prefix`, or of a header if it is shorter.
    fn get_frame_bytes(&self, prefix: &[u8]) -> Result<usize, FrameTooLong> {
        let header = prefix.first_chunk().copied().unwrap_or_default();
        let (length, limit) = (u32::from_le_bytes(header) as usize, self.limit);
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
        let stream: Vec<u8> = (payloads.iter())
            .flat_map(|payload| borsh::to_vec(payload).unwrap())
            .collect();
        for input_bytes in 1..=stream.len() {
            let (mut decoder, mut decoded) = (FrameDecoder::new(16), Vec::new());
            for input in stream.chunks(input_bytes) {
                let mut deliver = |payload: &[u8]| decoded.push(payload.to_vec());
                decoder.decode(input, &mut deliver).unwrap();
            }
            assert_eq!(decoded, payloads, "inputs of {input_bytes} bytes");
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
