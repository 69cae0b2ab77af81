//! The timeouts of request bodies.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use http_body_util::BodyExt;
pub use morrow_service::bodies::attach_guard;
use tokio::time::timeout;

/// The time in which a client must send a body, or read one part of a response.
pub const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// A client that pauses for this long has read the error response and stopped sending.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

type FrameResult = Option<Result<Frame<Bytes>, axum::Error>>;

/// A request body whose unread rest is discarded. Closing a socket with unread data resets it, and
/// a client that is still sending would then never see the error response.
pub struct DrainedBody(pub Body);

impl HttpBody for DrainedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<FrameResult> {
        Pin::new(&mut self.0).poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for DrainedBody {
    fn drop(&mut self) {
        let mut body = std::mem::take(&mut self.0);
        if !body.is_end_stream() {
            let drain = async move {
                while let Ok(Some(Ok(_))) = timeout(DRAIN_IDLE_TIMEOUT, body.frame()).await {}
            };
            tokio::spawn(async { timeout(BODY_TIMEOUT, drain).await });
        }
    }
}
