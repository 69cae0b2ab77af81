//! Ties resources and a timeout to the bytes of a response until they are written.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use http_body::{Body, Frame, SizeHint};
use tokio::time::sleep;
use tokio_util::bytes::Bytes;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// Returns `data` as a buffer that drops `guard` with its last slice.
pub fn attach_guard(data: impl Into<Bytes>, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<G>(Bytes, G);

    impl<G> AsRef<[u8]> for GuardedBytes<G> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(GuardedBytes(data.into(), guard))
}

/// A response body that reports a client that does not read it. A timeout on the socket would miss
/// an HTTP/2 client that withholds its flow control window.
pub struct TimedBody<B> {
    body: B,
    timeout: Duration,
    write_timeout: CancellationToken,
    /// Runs while the connection asks for no further part, or has not written the latest one.
    timer: Option<Arc<AbortOnDropHandle<()>>>,
}

impl<B> TimedBody<B> {
    /// Cancels `write_timeout` once a part of `body` has waited for `timeout`.
    pub fn new(body: B, timeout: Duration, write_timeout: CancellationToken) -> Self {
        let timer = Some(start_timer(timeout, write_timeout.clone()));
        Self {
            body,
            timeout,
            write_timeout,
            timer,
        }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for TimedBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        self.timer = None;
        let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)) else {
            return Poll::Ready(None);
        };
        let timer = start_timer(self.timeout, self.write_timeout.clone());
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

fn start_timer(timeout: Duration, write_timeout: CancellationToken) -> Arc<AbortOnDropHandle<()>> {
    Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
        sleep(timeout).await;
        write_timeout.cancel();
    })))
}
