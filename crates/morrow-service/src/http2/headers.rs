//! Rewrites the header frames of a client, so that h2 keeps nothing of them but a new request.
//!
//! Header frames have no flow control. Each entry in the dynamic table of h2 would keep a whole
//! read buffer allocated, and trailers would stay in memory until their stream ends.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, BufReader};
use tokio::task::coop::poll_proceed;

use super::hpack::HeaderDecoder;
use super::{FrameHeader, FramePart, FrameScanner, HEADERS_FRAME_TYPE};

const DATA_FRAME_TYPE: u8 = 0;
const PUSH_PROMISE_FRAME_TYPE: u8 = 5;
const CONTINUATION_FRAME_TYPE: u8 = 9;
const END_STREAM_FLAG: u8 = 0x01;
const END_HEADERS_FLAG: u8 = 0x04;
const PADDED_FLAG: u8 = 0x08;
const PRIORITY_FLAG: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;
/// Every server accepts a payload of this size.
const MAX_PAYLOAD_BYTES: usize = 16 * 1024;
/// A header block that exceeds the limit by up to this much fails only its own request.
const MAX_EXCESS_BYTES: usize = 48 * 1024;

/// A header block that has partly arrived.
struct PartialBlock {
    first_frame: FrameHeader,
    has_last_frame: bool,
    payloads: Vec<u8>,
}

/// Decompresses the headers of one connection, and removes its request trailers.
pub struct HeaderFilter {
    scanner: FrameScanner,
    decoder: HeaderDecoder,
    max_block_bytes: usize,
    block: Option<PartialBlock>,
    last_stream_id: u32,
    output: VecDeque<u8>,
}

impl HeaderFilter {
    /// `max_header_bytes` must be the server's limit on a header list.
    pub fn new(max_header_bytes: u32) -> Self {
        Self {
            scanner: FrameScanner::default(),
            decoder: HeaderDecoder::new(max_header_bytes as usize),
            max_block_bytes: max_header_bytes as usize + MAX_EXCESS_BYTES,
            block: None,
            last_stream_id: 0,
            output: VecDeque::new(),
        }
    }

    pub(super) fn poll_read(
        &mut self,
        mut input: Pin<&mut BufReader<impl AsyncRead>>,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let mut length = 0;
        while length < buffer.len() {
            if !self.output.is_empty() {
                length += self.output.read(&mut buffer[length..])?;
                continue;
            }
            self.output.shrink_to(MAX_PAYLOAD_BYTES);
            // The bytes before a socket error must still reach the server.
            if length > 0 && input.buffer().is_empty() {
                break;
            }
            match self.poll_next_part(input.as_mut(), context)? {
                Poll::Pending if length == 0 => return Poll::Pending,
                Poll::Pending | Poll::Ready(0) => break,
                Poll::Ready(byte_count) => input.as_mut().consume(byte_count),
            }
        }
        Poll::Ready(Ok(length))
    }

    /// Returns the number of processed bytes, which is 0 at the end of `input`.
    fn poll_next_part(
        &mut self,
        input: Pin<&mut impl AsyncBufRead>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        let bytes = ready!(input.poll_fill_buf(context))?;
        // h2 decodes all that it can read before the server admits or refuses the first request.
        if self.block.is_some() {
            ready!(poll_proceed(context)).made_progress();
        }
        let (byte_count, part) = self.scanner.scan_part(bytes);
        match (part, &mut self.block) {
            (FramePart::PartialHeader, _) => {}
            (FramePart::Header(frame), _) => self.start_frame(frame)?,
            (FramePart::Payload, Some(block)) => block.payloads.extend(&bytes[..byte_count]),
            (FramePart::Payload, None) => self.output.extend(&bytes[..byte_count]),
        }
        let is_frame_complete = self.scanner.remaining_payload_bytes == 0;
        if let Some(block) = (self.block).take_if(|it| it.has_last_frame && is_frame_complete) {
            (self.finish_block(block))
                .ok_or_else(|| io::Error::other("the client has sent a malformed header block"))?;
        }
        Poll::Ready(Ok(byte_count))
    }

    fn start_frame(&mut self, frame: FrameHeader) -> io::Result<()> {
        let block = match (frame.frame_type, &mut self.block) {
            (HEADERS_FRAME_TYPE, block @ None) => block.insert(PartialBlock {
                first_frame: frame,
                has_last_frame: false,
                payloads: Vec::new(),
            }),
            (CONTINUATION_FRAME_TYPE, Some(block))
                if block.first_frame.stream_id == frame.stream_id =>
            {
                block
            }
            (PUSH_PROMISE_FRAME_TYPE | CONTINUATION_FRAME_TYPE, None) | (_, Some(_)) => {
                return Err(io::Error::other(format!(
                    "the client has sent an unexpected frame of type {}",
                    frame.frame_type
                )));
            }
            (_, None) => {
                self.output.extend(frame.to_bytes());
                return Ok(());
            }
        };
        if block.payloads.len() + frame.payload_bytes > self.max_block_bytes {
            return Err(io::Error::other(format!(
                "the client has sent a header block of more than {} bytes",
                self.max_block_bytes
            )));
        }
        block.payloads.reserve_exact(frame.payload_bytes);
        block.has_last_frame = frame.flags & END_HEADERS_FLAG != 0;
        Ok(())
    }

    fn finish_block(&mut self, mut block: PartialBlock) -> Option<()> {
        let mut frame = block.first_frame;
        let is_padded = frame.flags & PADDED_FLAG != 0;
        let has_priority = frame.flags & PRIORITY_FLAG != 0;
        let start = usize::from(is_padded) + usize::from(has_priority) * PRIORITY_BYTES;
        let padding_bytes = if is_padded {
            usize::from(*block.payloads.first()?)
        } else {
            0
        };
        let end = (frame.payload_bytes.checked_sub(padding_bytes)).filter(|end| *end >= start)?;
        block.payloads.drain(end..frame.payload_bytes);
        let fields = self.decoder.expand_block(&block.payloads[start..])?;

        frame.flags &= END_STREAM_FLAG;
        // No service uses trailers. h2 itself refuses those that do not end their stream.
        if frame.stream_id <= self.last_stream_id && frame.flags == END_STREAM_FLAG {
            (frame.frame_type, frame.payload_bytes) = (DATA_FRAME_TYPE, 0);
            self.output.extend(frame.to_bytes());
        } else {
            self.last_stream_id = self.last_stream_id.max(frame.stream_id);
            self.write_fields(frame, &fields);
        }
        Some(())
    }

    fn write_fields(&mut self, mut frame: FrameHeader, mut fields: &[u8]) {
        loop {
            frame.payload_bytes = fields.len().min(MAX_PAYLOAD_BYTES);
            let (payload, rest) = fields.split_at(frame.payload_bytes);
            frame.flags |= END_HEADERS_FLAG * u8::from(rest.is_empty());
            self.output.extend(frame.to_bytes());
            self.output.extend(payload);
            if rest.is_empty() {
                return;
            }
            (frame.frame_type, frame.flags, fields) = (CONTINUATION_FRAME_TYPE, 0, rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::http2::{PREFACE, ResetCount};

    const PATH_FIELD: &[u8] = b"\x10\x05:path\x02/a";

    fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
        let length = &(payload.len() as u32).to_be_bytes()[1..];
        [
            length,
            &[frame_type, flags],
            &stream_id.to_be_bytes(),
            payload,
        ]
        .concat()
    }

    /// Returns what the server reads, which must not depend on where a read of the socket ends.
    async fn filter_frames(frames: &[Vec<u8>]) -> Option<Vec<u8>> {
        let (input, mut results) = ([PREFACE, &frames.concat()].concat(), Vec::new());
        for index in 0..input.len().min(200) {
            let reader = AsyncReadExt::chain(&input[..index], &input[index..]);
            let socket = tokio::io::join(reader, tokio::io::sink());
            let (mut transport, mut output) = (ResetCount::attach(socket, 1 << 16).0, Vec::new());
            let result = transport.read_to_end(&mut output).await;
            results.push(result.ok().map(|_| output.split_off(PREFACE.len())));
        }
        results.dedup();
        assert_eq!(results.len(), 1);
        results.remove(0)
    }

    #[tokio::test]
    async fn server_gets_neither_table_entries_nor_padding() {
        let input = [
            encode_frame(1, 0x29, 1, b"\x02\0\0\0\0\x10\x3f\xe1\x1f\x44\x02/\0\0"),
            encode_frame(9, 0, 1, b"a"),
            encode_frame(9, 4, 1, b""),
            encode_frame(1, 4, 3, b"\xbe"),
            encode_frame(0, 1, 3, b"\xbe"),
        ];
        let expected = [
            encode_frame(1, 5, 1, PATH_FIELD),
            encode_frame(1, 4, 3, PATH_FIELD),
            encode_frame(0, 1, 3, b"\xbe"),
        ];
        assert_eq!(filter_frames(&input).await, Some(expected.concat()));
    }

    #[tokio::test]
    async fn trailers_only_end_their_stream_and_update_the_table() {
        for reserved_bit in [0, 1 << 31] {
            let input = [
                encode_frame(1, 4, 1, b""),
                encode_frame(1, 5, 1 | reserved_bit, b"\x40\x01x\x01y"),
                encode_frame(1, 5, 3, b"\xbe"),
            ];
            let expected = [
                encode_frame(1, 4, 1, b""),
                encode_frame(0, 1, 1, b""),
                encode_frame(1, 5, 3, b"\x10\x01x\x01y"),
            ];
            assert_eq!(filter_frames(&input).await, Some(expected.concat()));
        }
    }

    #[tokio::test]
    async fn long_header_list_is_split_into_frames() {
        let fields = b"\x10\x0faccept-encoding\x0dgzip, deflate".repeat(600);
        let (first, second) = fields.split_at(MAX_PAYLOAD_BYTES);
        let expected = [encode_frame(1, 1, 1, first), encode_frame(9, 4, 1, second)];
        let input = [encode_frame(1, 5, 1, &[0x90; 600])];
        assert_eq!(filter_frames(&input).await, Some(expected.concat()));
    }

    #[tokio::test]
    async fn invalid_header_frames_fail_the_read() {
        let start = || encode_frame(1, 0, 1, b"\x82");
        for input in [
            vec![encode_frame(5, 4, 1, b"\0\0\0\x02\x44\x01/")],
            vec![encode_frame(9, 4, 1, b"\x82")],
            vec![encode_frame(1, 0x0c, 1, b"\x01")],
            vec![encode_frame(1, 0x24, 1, b"\0")],
            vec![encode_frame(1, 4, 1, b"\xbe")],
            vec![start(), encode_frame(9, 4, 3, b"")],
            vec![start(), encode_frame(0, 0, 1, b"")],
            vec![start(), encode_frame(9, 0, 1, &[0x82; 112 * 1024])],
        ] {
            assert_eq!(filter_frames(&input).await, None);
        }
    }

    #[tokio::test]
    async fn one_poll_reads_a_limited_number_of_requests() {
        let frames = (0..1000).flat_map(|index| encode_frame(1, 5, 2 * index + 1, PATH_FIELD));
        let input = [PREFACE, &Vec::from_iter(frames)].concat();
        let (mut transport, _) = ResetCount::attach(io::Cursor::new(input.clone()), 1024);
        let mut output = Vec::new();
        let poll_once = |context: &mut Context<'_>| {
            Poll::Ready(pin!(transport.read_to_end(&mut output)).poll(context))
        };
        assert!(std::future::poll_fn(poll_once).await.is_pending());
        assert!(output.len() < input.len() / 4);
        transport.read_to_end(&mut output).await.unwrap();
        assert_eq!(output, input);
    }
}
