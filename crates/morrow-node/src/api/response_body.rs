//! Reserves memory for each response until it is written, and limits what a client leaves unread.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::call::Call;
use super::quota::attach_guard;
use crate::MIB;
use crate::lock::Mutex;

/// The bookkeeping of one frame in a queue.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// The receipts of about 400,000 transfers, which is a client's default quota of submissions.
const MAX_UNREAD_BYTES: usize = 32 * MIB;

/// Ends the call with `RESOURCE_EXHAUSTED` at the first frame that the client's budget refuses.
pub fn limit_response(body: Body, call: Arc<Call>) -> Body {
    let frames = stream::unfold(Some((body, call)), async |state| {
        let (mut body, call) = state?;
        let frame = body.frame().await?;
        let frame = frame.map_err(|error| Status::from_error(error.into()));
        Some(match frame.and_then(|frame| reserve_frame(frame, &call)) {
            Ok(frame) => (frame, Some((body, call))),
            Err(status) => (create_trailers(&status), None),
        })
    });
    Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)))
}

fn reserve_frame(frame: Frame<Bytes>, call: &Arc<Call>) -> Result<Frame<Bytes>, Status> {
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
