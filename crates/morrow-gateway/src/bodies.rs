//! The timeouts of request and response bodies.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use http_body_util::BodyExt;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// The time in which a client must send a body, or read one part of a response.
pub const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// A client that pauses for this long has read the error response and stopped sending.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

type FrameResult = Option<Result<Frame<Bytes>, axum::Error>>;

/// Returns `data` in a buffer that keeps `guard` until all of it is written or discarded.
pub fn attach_guard(data: impl Into<Bytes>, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<G>(Bytes, G);

    impl<G> AsRef<[u8]> for GuardedBytes<G> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(GuardedBytes(data.into(), guard))
}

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

/// A response body that reports a client that does not read it. A timeout on the socket would miss
/// an HTTP/2 client that withholds its flow control window.
pub struct TimedBody {
    body: Body,
    write_timeout: CancellationToken,
    /// Runs while the connection asks for no further part, or has not written the latest one.
    timer: Option<Arc<AbortOnDropHandle<()>>>,
}

impl TimedBody {
    /// Cancels `write_timeout` once a part of `body` has waited for [`BODY_TIMEOUT`].
    pub fn new(body: Body, write_timeout: CancellationToken) -> Self {
        let timer = Some(start_timer(write_timeout.clone()));
        Self {
            body,
            write_timeout,
            timer,
        }
    }
}

impl HttpBody for TimedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<FrameResult> {
        self.timer = None;
        let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)) else {
            return Poll::Ready(None);
        };
        let timer = start_timer(self.write_timeout.clone());
        self.timer = Some(timer.clone());
        Poll::Ready(Some(
            frame.map(|frame| frame.map_data(|data| attach_guard(data, timer))),
        ))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

fn start_timer(write_timeout: CancellationToken) -> Arc<AbortOnDropHandle<()>> {
    Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
        sleep(BODY_TIMEOUT).await;
        write_timeout.cancel();
    })))
}
