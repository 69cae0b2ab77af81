//! Limits the memory and the work that a client can cause in the HTTP/2 library.

mod header_table;
mod headers;
mod hpack;
mod huffman;
mod transport;

use std::io;
use std::pin::Pin;

use http::Request;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio_util::bytes::{Buf, BufMut};

use self::headers::HeaderFilter;
use self::transport::GuardedTransport;
pub use self::transport::{MAX_ANONYMOUS_STREAMS, MAX_SETTINGS_PER_SECOND};

/// The fixed text that opens an HTTP/2 connection.
pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS_FRAME_TYPE: u8 = 1;
const RESET_FRAME_TYPE: u8 = 3;
const SETTINGS_FRAME_TYPE: u8 = 4;
/// A client that is asked to reconnect may still reset its open streams, and those on their way.
const RESET_LIMIT_FACTOR: usize = 3;

/// The client went on resetting streams after it was asked to reconnect.
#[derive(Debug, thiserror::Error)]
#[error("the client has reset too many streams on one connection")]
pub struct TooManyResets;

/// The number of streams that the client of one connection has reset.
///
/// h2 keeps a reset stream for as long as it waits in a send queue, and no longer counts it as
/// open. Only the end of the connection is certain to free it.
pub struct ResetCount(watch::Sender<usize>);

impl ResetCount {
    /// Returns `transport` with a count of its resets. A client of HTTP/1 has none. A read fails
    /// after a flood of SETTINGS frames. `max_header_bytes` must be the server's limit on a header list.
    pub fn attach(
        transport: impl AsyncRead + AsyncWrite + Send + Unpin,
        max_header_bytes: u32,
    ) -> (impl AsyncRead + AsyncWrite + Send + Unpin, Self) {
        Self::attach_with_access(transport, max_header_bytes, async {}, || Ok(()))
    }

    /// As [`Self::attach`], but reading pauses at [`MAX_ANONYMOUS_STREAMS`] until `authentication`
    /// completes, and each read and write fails if `check_access` does.
    pub fn attach_with_access(
        transport: impl AsyncRead + AsyncWrite + Send + Unpin,
        max_header_bytes: u32,
        authentication: impl Future<Output = ()> + Send + 'static,
        check_access: impl Fn() -> io::Result<()> + Send + Unpin,
    ) -> (impl AsyncRead + AsyncWrite + Send + Unpin, Self) {
        let count = watch::Sender::new(0);
        let guarded = GuardedTransport::new(
            transport,
            HeaderFilter::new(max_header_bytes),
            count.clone(),
            authentication,
            check_access,
        );
        (guarded, Self(count))
    }

    /// Runs `connection`, which allows `max_stream_count` open streams. After that many resets it
    /// calls `request_reconnection`, which must let the open streams finish.
    pub async fn run_connection<C: Future>(
        &self,
        mut connection: Pin<&mut C>,
        max_stream_count: u32,
        request_reconnection: impl FnOnce(Pin<&mut C>),
    ) -> Result<C::Output, TooManyResets> {
        tokio::select! {
            biased;
            () = self.wait_for_count(max_stream_count as usize) => request_reconnection(connection.as_mut()),
            output = &mut connection => return Ok(output),
        }
        tokio::select! {
            biased;
            () = self.wait_for_count(RESET_LIMIT_FACTOR * max_stream_count as usize) => Err(TooManyResets),
            output = connection => Ok(output),
        }
    }

    async fn wait_for_count(&self, max_count: usize) {
        let mut counts = self.0.subscribe();
        (counts.wait_for(|count| *count > max_count).await).expect("this holds a sender");
    }
}

/// Follows the boundaries of the frames that a client sends.
#[derive(Default)]
struct FrameScanner {
    /// `None` until the length of a preface has arrived.
    is_http2: Option<bool>,
    /// The part of the preface, or of a frame's header, that has arrived.
    header: Vec<u8>,
    remaining_payload_bytes: usize,
}

#[derive(Default)]
struct FrameCounts {
    headers: usize,
    resets: usize,
    settings: usize,
}

#[derive(Clone, Copy)]
struct FrameHeader {
    payload_bytes: usize,
    frame_type: u8,
    flags: u8,
    stream_id: u32,
}

impl FrameHeader {
    fn from_bytes(mut bytes: &[u8]) -> Self {
        Self {
            payload_bytes: bytes.get_uint(3) as usize,
            frame_type: bytes.get_u8(),
            flags: bytes.get_u8(),
            // The highest bit is reserved.
            stream_id: bytes.get_u32() & (u32::MAX >> 1),
        }
    }

    fn to_bytes(self) -> [u8; FRAME_HEADER_BYTES] {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        let mut writer = &mut bytes[..];
        writer.put_uint(self.payload_bytes as u64, 3);
        writer.put_slice(&[self.frame_type, self.flags]);
        writer.put_u32(self.stream_id);
        bytes
    }
}

enum FramePart {
    PartialHeader,
    /// The last bytes of this header.
    Header(FrameHeader),
    /// Also the preface, and all bytes of HTTP/1.
    Payload,
}

impl FrameScanner {
    fn count_missing_header_bytes(&self) -> usize {
        self.is_http2.map_or(PREFACE.len(), |_| FRAME_HEADER_BYTES) - self.header.len()
    }

    /// Advances over the first part of `bytes`, and returns its length and its kind.
    fn scan_part(&mut self, bytes: &[u8]) -> (usize, FramePart) {
        if self.is_http2 == Some(false) {
            return (bytes.len(), FramePart::Payload);
        }
        if self.remaining_payload_bytes > 0 {
            let length = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= length;
            return (length, FramePart::Payload);
        }
        let missing_bytes = self.count_missing_header_bytes();
        let length = missing_bytes.min(bytes.len());
        self.header.extend(&bytes[..length]);
        let part = match self.is_http2 {
            None if length < missing_bytes => return (length, FramePart::Payload),
            Some(_) if length < missing_bytes => return (length, FramePart::PartialHeader),
            None => {
                self.is_http2 = Some(self.header == PREFACE);
                FramePart::Payload
            }
            Some(_) => {
                let frame = FrameHeader::from_bytes(&self.header);
                self.remaining_payload_bytes = frame.payload_bytes;
                FramePart::Header(frame)
            }
        };
        self.header.clear();
        (length, part)
    }

    fn count_frames(&mut self, mut bytes: &[u8]) -> FrameCounts {
        let mut counts = FrameCounts::default();
        while !bytes.is_empty() {
            let (length, part) = self.scan_part(bytes);
            bytes = &bytes[length..];
            if let FramePart::Header(FrameHeader { frame_type, .. }) = part {
                counts.headers += usize::from(frame_type == HEADERS_FRAME_TYPE);
                counts.resets += usize::from(frame_type == RESET_FRAME_TYPE);
                counts.settings += usize::from(frame_type == SETTINGS_FRAME_TYPE);
            }
        }
        counts
    }
}

/// Replaces the URI of `request` with a copy. The original keeps its whole frame allocated, which
/// a client can pad far beyond the limit on headers.
pub fn copy_uri<B>(request: &mut Request<B>) {
    *request.uri_mut() = request.uri().to_string().parse().unwrap_or_default();
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;
    use std::task::{Context, Waker};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const RESET: &[u8] = &[0, 0, 4, 3, 0, 0, 0, 0, 1, 0, 0, 0, 8];
    /// The header of a data frame whose payload is as long as `RESET`.
    const DATA_HEADER: &[u8] = &[0, 0, 13, 0, 0, 0, 0, 0, 1];

    #[test]
    fn resets_are_counted_wherever_the_reads_end() {
        for (preface, expected) in [(PREFACE, 2), (b"GET /readyz HTTP/1.1\r\n\r\n", 0)] {
            let bytes = [preface, RESET, DATA_HEADER, RESET, RESET].concat();
            for length in 1..=bytes.len() {
                let mut scanner = FrameScanner::default();
                let counts = bytes
                    .chunks(length)
                    .map(|chunk| scanner.count_frames(chunk).resets);
                assert_eq!(counts.sum::<usize>(), expected, "length={length}");
            }
        }
    }

    #[tokio::test]
    async fn many_resets_first_request_a_reconnection_and_then_end_the_connection() {
        let (mut client, server) = tokio::io::duplex(1024);
        let (mut server, resets) = ResetCount::attach(server, 1024);
        let (connection, is_requested) = (pin!(std::future::pending::<()>()), Cell::new(false));
        let mut serving = pin!(resets.run_connection(connection, 2, |_| is_requested.set(true)));
        for reset_count in 0..=7 {
            let bytes = if reset_count == 0 { PREFACE } else { RESET };
            client.write_all(bytes).await.unwrap();
            server.read_exact(&mut bytes.to_vec()).await.unwrap();
            let result = (serving.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
            assert_eq!(
                (is_requested.get(), result.is_ready()),
                (reset_count > 2, reset_count > 6)
            );
        }
    }

    #[test]
    fn copied_uri_releases_its_frame() {
        let frame = tokio_util::bytes::Bytes::from(b"/a?b padding".to_vec());
        let uri = http::Uri::from_maybe_shared(frame.slice(..4)).unwrap();
        let mut request = Request::get(uri).body(()).unwrap();
        assert!(!frame.is_unique());
        copy_uri(&mut request);
        assert!(frame.is_unique());
        assert_eq!(request.uri(), "/a?b");
    }
}
