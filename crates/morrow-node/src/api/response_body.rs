//! Reserves memory for each response until it is written, and limits what a client leaves unread.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue};
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use morrow_service::bodies::attach_guard;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::call::Call;
use crate::MIB;
use crate::lock::Mutex;

/// The bookkeeping of one frame in a queue.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// The receipts of about 400,000 transfers, which is a client's default quota of submissions.
pub const MAX_UNREAD_BYTES: usize = 32 * MIB;
/// An error may quote its request, and h2 queues headers without flow control or a reservation.
const MAX_MESSAGE_BYTES: usize = 512;

/// Ends the call with the status of the first frame that `admit_frame` refuses.
pub fn limit_response(
    body: Body,
    admit_frame: impl FnMut(Frame<Bytes>) -> Result<Frame<Bytes>, Status> + Send + 'static,
) -> Body {
    let frames = stream::unfold(Some((body, admit_frame)), async |state| {
        let (mut body, mut admit_frame) = state?;
        let frame = body.frame().await?;
        let frame = frame.map_err(|error| Status::from_error(error.into()));
        let (mut frame, state) = match frame.and_then(&mut admit_frame) {
            Ok(frame) => (frame, Some((body, admit_frame))),
            Err(status) => (create_trailers(&status), None),
        };
        if let Some(trailers) = frame.trailers_mut() {
            shorten_message(trailers);
        }
        Some((frame, state))
    });
    Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)))
}

/// Cuts the message of the status in `headers` to `MAX_MESSAGE_BYTES`.
pub fn shorten_message(headers: &mut HeaderMap) {
    if let Some(message) = headers.get_mut(Status::GRPC_MESSAGE)
        && message.len() > MAX_MESSAGE_BYTES
    {
        // Some clients refuse a message that ends within an escape or a character.
        let bytes = message.as_bytes();
        let is_boundary = |index: &usize| {
            !bytes[index - 2..*index].contains(&b'%')
                && !matches!(bytes[*index..], [b'%', b'8' | b'9' | b'A' | b'B', ..])
        };
        let length = (2..=MAX_MESSAGE_BYTES).rfind(is_boundary).unwrap_or(0);
        *message =
            HeaderValue::from_bytes(&bytes[..length]).expect("a prefix of a valid value is valid");
    }
}

/// Fails with `RESOURCE_EXHAUSTED` if the client's budget does not cover `frame`.
pub fn reserve_frame(frame: Frame<Bytes>, call: &Arc<Call>) -> Result<Frame<Bytes>, Status> {
    let Some(byte_count) = frame.data_ref().map(Bytes::len) else {
        return Ok(frame);
    };
    // tonic's buffer never shrinks, and a block stream prepares its next piece.
    call.encode_buffer.lock().grow_to(2 * byte_count)?;
    let reservation = (call.client.memory).reserve(byte_count + FRAME_OVERHEAD_BYTES)?;
    // A slice of tonic's buffer would keep all of it allocated.
    Ok(frame.map_data(|bytes| attach_guard(bytes.to_vec(), (reservation, call.clone()))))
}

fn create_trailers(status: &Status) -> Frame<Bytes> {
    let mut headers = HeaderMap::new();
    // The message is percent-encoded, so every status has valid headers.
    let _ = status.add_header(&mut headers);
    Frame::trailers(headers)
}

/// The frames that `read_ahead` has queued.
struct Backlog {
    byte_count: usize,
    /// When the client last took a frame or had none to take.
    progress_at: Instant,
}

fn get_length(frame: &Frame<Bytes>) -> usize {
    frame.data_ref().map_or(0, Bytes::len)
}

/// Polls `body` whether or not the client reads, so that only encoded responses wait for it. A
/// blocked handler would hold the blocks of its receipts, and leave requests in HTTP/2 buffers.
pub fn read_ahead(body: Body, timeout: Duration) -> Body {
    let backlog = Arc::new(Mutex::new(Backlog {
        byte_count: 0,
        progress_at: Instant::now(),
    }));
    let (sender, mut receiver) = unbounded_channel();
    let task = tokio::spawn(queue_frames(body, sender, backlog.clone(), timeout));
    let task = AbortOnDropHandle::new(task);
    let frames = stream::poll_fn(move |context| receiver.poll_recv(context)).map(move |frame| {
        let (_task, mut backlog) = (&task, backlog.lock());
        backlog.byte_count -= get_length(&frame);
        backlog.progress_at = Instant::now();
        Ok::<_, Infallible>(frame)
    });
    Body::new(StreamBody::new(frames))
}

async fn queue_frames(
    mut body: Body,
    frames: UnboundedSender<Frame<Bytes>>,
    backlog: Arc<Mutex<Backlog>>,
    timeout: Duration,
) {
    while let Some(Ok(frame)) = body.frame().await {
        let is_stalled = {
            let mut backlog = backlog.lock();
            if backlog.byte_count == 0 {
                backlog.progress_at = Instant::now();
            }
            backlog.byte_count += get_length(&frame);
            backlog.byte_count > MAX_UNREAD_BYTES || backlog.progress_at.elapsed() > timeout
        };
        // The receiver aborts this task when it is dropped.
        if is_stalled {
            let status = Status::unavailable("the client stopped reading results");
            let _ = frames.send(create_trailers(&status));
            return;
        }
        let _ = frames.send(frame);
        // A client that keeps the handler busy must not delay the other tasks of this thread.
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_error_message_is_cut_between_characters() {
        for prefix_length in 0..9 {
            let message = "a".repeat(prefix_length) + &"€".repeat(1000);
            let trailers = create_trailers(&Status::not_found(&message));
            let body = Body::new(StreamBody::new(stream::iter([Ok::<_, Infallible>(
                trailers,
            )])));
            let collected = limit_response(body, Ok).collect().await.unwrap();
            let trailers = collected.trailers().unwrap();
            assert!((500..=MAX_MESSAGE_BYTES).contains(&trailers[Status::GRPC_MESSAGE].len()));
            assert!(message.starts_with(Status::from_header_map(trailers).unwrap().message()));
        }
    }
}
