//! Enforces limits at each read and write, because one poll of h2 can process any number of frames.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::sync::watch;

use super::{FrameScanner, HeaderFilter};

/// The number of HEADERS frames at which a connection waits for its client to be authenticated.
pub const MAX_ANONYMOUS_STREAMS: usize = 16;
/// h2 visits every stream for each SETTINGS frame. A client that tunes its window sends a few.
pub const MAX_SETTINGS_PER_SECOND: usize = 100;
const READ_BUFFER_BYTES: usize = 8 * 1024;

pub struct GuardedTransport<T, F> {
    inner: BufReader<T>,
    filter: HeaderFilter,
    check_access: F,
    /// `None` once it has completed.
    authentication: Option<Pin<Box<dyn Future<Output = ()> + Send>>>,
    scanner: FrameScanner,
    reset_count: watch::Sender<usize>,
    stream_count: usize,
    settings_count: usize,
    settings_counted_since: Instant,
}

impl<T: AsyncRead, F: Fn() -> io::Result<()>> GuardedTransport<T, F> {
    pub fn new(
        inner: T,
        filter: HeaderFilter,
        reset_count: watch::Sender<usize>,
        authentication: impl Future<Output = ()> + Send + 'static,
        check_access: F,
    ) -> Self {
        Self {
            inner: BufReader::with_capacity(READ_BUFFER_BYTES, inner),
            filter,
            check_access,
            authentication: Some(Box::pin(authentication)),
            scanner: FrameScanner::default(),
            reset_count,
            stream_count: 0,
            settings_count: 0,
            settings_counted_since: Instant::now(),
        }
    }

    /// Returns the most bytes to read: one frame at a time while the client is anonymous.
    fn poll_read_limit(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        (self.authentication).take_if(|future| future.as_mut().poll(context).is_ready());
        let scanner = &self.scanner;
        if self.authentication.is_none() || scanner.is_http2 == Some(false) {
            Poll::Ready(usize::MAX)
        } else if self.stream_count < MAX_ANONYMOUS_STREAMS {
            Poll::Ready(scanner.remaining_payload_bytes + scanner.count_missing_header_bytes())
        } else {
            Poll::Pending
        }
    }

    fn check_input(&mut self, bytes: &[u8]) -> io::Result<()> {
        let counts = self.scanner.count_frames(bytes);
        self.stream_count += counts.headers;
        if counts.resets > 0 {
            self.reset_count
                .send_modify(|count| *count += counts.resets);
        }
        if counts.settings > 0 && self.settings_counted_since.elapsed() >= Duration::from_secs(1) {
            (self.settings_count, self.settings_counted_since) = (0, Instant::now());
        }
        self.settings_count += counts.settings;
        if self.settings_count > MAX_SETTINGS_PER_SECOND {
            return Err(io::Error::other(format!(
                "the client has sent more than {MAX_SETTINGS_PER_SECOND} SETTINGS frames in 1 s"
            )));
        }
        (self.check_access)()
    }
}

impl<T: AsyncRead + Unpin, F: Fn() -> io::Result<()> + Unpin> AsyncRead for GuardedTransport<T, F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let max_bytes = ready!(self.poll_read_limit(context)).min(READ_BUFFER_BYTES);
        let bytes = buffer.initialize_unfilled_to(max_bytes.min(buffer.remaining()));
        let Self { inner, filter, .. } = &mut *self;
        let byte_count = ready!(filter.poll_read(Pin::new(inner), context, bytes))?;
        self.check_input(&bytes[..byte_count])?;
        buffer.advance(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin, F: Fn() -> io::Result<()> + Unpin> AsyncWrite
    for GuardedTransport<T, F>
{
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        (self.check_access)()?;
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::task::Waker;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::http2::{
        FRAME_HEADER_BYTES, HEADERS_FRAME_TYPE, PREFACE, ResetCount, SETTINGS_FRAME_TYPE,
    };

    fn create_input(frame_type: u8, count: usize) -> io::Cursor<Vec<u8>> {
        io::Cursor::new([PREFACE, &[0, 0, 0, frame_type, 4, 0, 0, 0, 0].repeat(count)].concat())
    }

    #[tokio::test]
    async fn settings_flood_fails_the_read_that_contains_it() {
        for (count, is_accepted) in [(100, true), (101, false)] {
            let (mut transport, _) =
                ResetCount::attach(create_input(SETTINGS_FRAME_TYPE, count), 1024);
            assert_eq!(transport.read(&mut [0; 4096]).await.is_ok(), is_accepted);
        }
    }

    #[test]
    fn further_streams_are_read_only_after_authentication() {
        let (token, mut bytes) = (CancellationToken::new(), Vec::new());
        let input = create_input(HEADERS_FRAME_TYPE, 1000);
        let (mut transport, _) =
            ResetCount::attach_with_access(input, 1024, token.clone().cancelled_owned(), || Ok(()));
        for expected_count in [MAX_ANONYMOUS_STREAMS, 1000] {
            let _ = pin!(transport.read_to_end(&mut bytes))
                .poll(&mut Context::from_waker(Waker::noop()));
            assert_eq!(
                bytes.len(),
                PREFACE.len() + expected_count * FRAME_HEADER_BYTES
            );
            token.cancel();
        }
    }

    #[tokio::test]
    async fn revocation_fails_the_next_read_and_write() {
        let is_admitted = AtomicBool::new(true);
        let check_access = || {
            if is_admitted.load(Ordering::Relaxed) {
                Ok(())
            } else {
                Err(io::Error::other("revoked"))
            }
        };
        let (mut transport, _) =
            ResetCount::attach_with_access(create_input(0, 1), 1024, async {}, check_access);
        for expected in [true, false] {
            is_admitted.store(expected, Ordering::Relaxed);
            assert_eq!(transport.read_u8().await.is_ok(), expected);
            assert_eq!(transport.write_u8(0).await.is_ok(), expected);
        }
    }
}
