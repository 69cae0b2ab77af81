//! Reserves memory for each request message before tonic allocates it, and limits the time that
//! it may take to arrive.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use http_body_util::BodyExt;
use morrow_api::MAX_REQUEST_BYTES;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use super::call::Call;

/// A compression flag, then the message length as a big-endian `u32`.
const PREFIX_BYTES: usize = 5;

/// Follows the boundaries of the gRPC messages in a byte stream.
#[derive(Default)]
struct Framing {
    prefix: [u8; PREFIX_BYTES],
    prefix_length: usize,
    /// The bytes that the current message still lacks.
    missing_bytes: usize,
    started_count: u64,
    max_message_bytes: usize,
}

impl Framing {
    fn consume_bytes(&mut self, mut bytes: &[u8]) {
        while let Some(&byte) = bytes.first() {
            if self.missing_bytes > 0 {
                let byte_count = self.missing_bytes.min(bytes.len());
                self.missing_bytes -= byte_count;
                bytes = &bytes[byte_count..];
                continue;
            }
            self.started_count += u64::from(self.prefix_length == 0);
            self.prefix[self.prefix_length] = byte;
            self.prefix_length = (self.prefix_length + 1) % PREFIX_BYTES;
            bytes = &bytes[1..];
            if self.prefix_length == 0 {
                let [_, length @ ..] = self.prefix;
                self.missing_bytes = u32::from_be_bytes(length) as usize;
                self.max_message_bytes = self.max_message_bytes.max(self.missing_bytes);
            }
        }
    }

    fn is_inside_message(&self) -> bool {
        self.prefix_length > 0 || self.missing_bytes > 0
    }
}

struct RequestReader {
    body: Body,
    call: Arc<Call>,
    is_streaming: bool,
    framing: Framing,
    /// For a stream, the end of the current message. Otherwise, the end of the request.
    deadline: Instant,
}

impl RequestReader {
    async fn read_frame(&mut self) -> Result<Option<Bytes>, Status> {
        let timeout = self.call.client.timeout;
        let frame = if self.is_streaming && !self.framing.is_inside_message() {
            self.body.frame().await
        } else {
            let frame = timeout_at(self.deadline, self.body.frame()).await;
            frame.map_err(|_| {
                Status::deadline_exceeded(format!(
                    "the request did not arrive within limits.client_timeout_seconds ({timeout:?})"
                ))
            })?
        };
        let frame = frame.transpose();
        let frame = frame.map_err(|error| Status::from_error(error.into()))?;
        // No method uses request trailers.
        let Some(Ok(bytes)) = frame.map(|frame| frame.into_data()) else {
            return Ok(None);
        };
        let started_count = self.framing.started_count;
        self.framing.consume_bytes(&bytes);
        if self.is_streaming && self.framing.started_count > started_count {
            self.deadline = Instant::now() + timeout;
        }
        self.reserve_decode_buffer(bytes.len())?;
        Ok(Some(bytes))
    }

    /// tonic's buffer takes a message and one more frame, grows by doubling, and never shrinks.
    fn reserve_decode_buffer(&self, frame_bytes: usize) -> Result<(), Status> {
        let message_bytes = self.framing.max_message_bytes;
        if message_bytes > MAX_REQUEST_BYTES {
            return Err(Status::out_of_range(format!(
                "the request has {message_bytes} bytes, above the limit of {MAX_REQUEST_BYTES}"
            )));
        }
        let byte_count = 2 * (message_bytes + frame_bytes);
        Ok(self.call.decode_buffer.lock().grow_to(byte_count)?)
    }
}

/// With `is_streaming`, the client may stay idle between messages.
pub fn limit_request(body: Body, call: Arc<Call>, is_streaming: bool) -> Body {
    let reader = RequestReader {
        body,
        is_streaming,
        framing: Framing::default(),
        deadline: Instant::now() + call.client.timeout,
        call,
    };
    let frames = stream::try_unfold(reader, async |mut reader| {
        let frame = reader.read_frame().await?;
        Ok::<_, Status>(frame.map(|frame| (frame, reader)))
    });
    // tonic may poll a body again after its end.
    Body::from_stream(frames.fuse())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn framing_is_independent_of_frame_boundaries() {
        let bytes = [0, 0, 0, 0, 2, 9, 9, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 9];
        for frame_bytes in 1..=bytes.len() {
            let mut framing = Framing::default();
            (bytes[..12].chunks(frame_bytes)).for_each(|frame| framing.consume_bytes(frame));
            assert!(!framing.is_inside_message());
            (bytes[12..].chunks(frame_bytes)).for_each(|frame| framing.consume_bytes(frame));
            let state = (framing.started_count, framing.max_message_bytes);
            assert_eq!((state, framing.missing_bytes), ((3, 256), 255));
        }
    }
}
