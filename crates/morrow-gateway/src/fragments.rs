//! Finds request targets that contain `#`, in the bytes of a connection.
//!
//! hyper and h2 cut a target at that character before any handler runs, which would make `RENT#1`
//! and `RENT#2` one reference.

use std::sync::atomic::{AtomicBool, Ordering};

use morrow_service::http2::PREFACE;

const VERSION_PREFIX: &[u8] = b" HTTP/1.";

/// Turns the fragment in the `:path` of an HTTP/2 request into a query string, which handlers see
/// and refuse.
pub fn replace_fragment(target: &mut [u8]) {
    if let Some(byte) = target.iter_mut().find(|byte| **byte == b'#') {
        *byte = b'?';
    }
}

pub enum FragmentScanner {
    /// The connection has sent this many bytes, which start the preface of HTTP/2.
    Preface(usize),
    /// After a `#` and the rest of its word, the number of bytes that may end a request line.
    Http1(Option<usize>),
    /// Its targets are compressed, and go to [`replace_fragment`].
    Http2,
}

impl FragmentScanner {
    pub fn new() -> Self {
        Self::Preface(0)
    }

    /// Sets `has_fragment` once an HTTP/1 target may have one. Must get each received byte before
    /// the server does.
    pub fn scan_bytes(&mut self, mut bytes: &[u8], has_fragment: &AtomicBool) {
        while let (Self::Preface(length), [byte, rest @ ..]) = (&mut *self, bytes) {
            if *byte != PREFACE[*length] {
                *self = Self::Http1(None);
                break;
            }
            (*length, bytes) = (*length + 1, rest);
            if *length == PREFACE.len() {
                *self = Self::Http2;
            }
        }
        match self {
            Self::Preface(_) | Self::Http2 => {}
            Self::Http1(match_length) => scan_lines(match_length, bytes, has_fragment),
        }
    }
}

/// Searches for the end of a request line, as in `#1 HTTP/1.1\r\n`. No valid body has those bytes,
/// because JSON allows `#` only in a string, and a line break only outside one.
fn scan_lines(match_length: &mut Option<usize>, bytes: &[u8], has_fragment: &AtomicBool) {
    for byte in bytes {
        *match_length = match (*match_length, byte) {
            (_, b'#') => Some(0),
            (None, _) => None,
            (Some(length), _) if VERSION_PREFIX.get(length) == Some(byte) => Some(length + 1),
            (Some(length), b'0' | b'1') if length == VERSION_PREFIX.len() => Some(length + 1),
            (Some(length), b'\r' | b'\n') => {
                has_fragment.fetch_or(length > VERSION_PREFIX.len(), Ordering::Relaxed);
                None
            }
            (Some(0), _) => Some(0),
            _ => None,
        };
    }
}

#[cfg(test)]
mod tests {
    use morrow_service::http2::{HeaderFilter, ResetCount};
    use tokio::io::AsyncReadExt;

    use super::*;

    /// Returns whether `input` has a fragment, which must not depend on the size of the reads.
    fn scan_input(input: &[u8]) -> bool {
        let results = [1, 7, input.len()].map(|read_size| {
            let (mut scanner, has_fragment) = (FragmentScanner::new(), AtomicBool::default());
            input
                .chunks(read_size)
                .for_each(|bytes| scanner.scan_bytes(bytes, &has_fragment));
            has_fragment.into_inner()
        });
        assert_eq!(results, [results[0]; 3]);
        results[0]
    }

    #[test]
    fn request_line_is_told_from_a_body() {
        let valid = "PUT /a%231 HTTP/1.1\r\nX: #1\r\n\r\n{\"memo\":\"#1 HTTP/1.1\"\r\n}";
        assert!(!scan_input(valid.as_bytes()));
        for line in ["PUT /a#1 HTTP/1.1\r\n", "GET /a# HTTP/1.0\n"] {
            assert!(scan_input(format!("{valid}{line}").as_bytes()));
        }
    }

    #[tokio::test]
    async fn http2_path_is_found_after_a_malformed_request() {
        let encode_frame = |frame_type, flags, payload: &[u8]| {
            [
                &[0, 0, payload.len() as u8, frame_type, flags, 0, 0, 0, 1],
                payload,
            ]
            .concat()
        };
        let input = [
            PREFACE.to_vec(),
            encode_frame(1, 4, b"\x3f\xe1\x1f\x82\x86\x44\x02/b\x00\x01x\x02#1"),
            encode_frame(0, 0, b"\x44\x04/b#1"),
            encode_frame(1, 4, b"\x82\x82"),
            encode_frame(1, 0x28, b"\x02\0\0\0\0\x10\x82\x86\x44\x04/a\0\0"),
            encode_frame(9, 4, b"#1"),
        ];
        let filter = HeaderFilter::new(1024, replace_fragment);
        let socket = std::io::Cursor::new(input.concat());
        let (mut stream, _) = ResetCount::attach_with_access(socket, filter, async {}, || Ok(()));
        let mut output = Vec::new();
        stream.read_to_end(&mut output).await.unwrap();
        let output = String::from_utf8_lossy(&output);
        assert!(output.contains("/a?1"));
        assert_eq!(output.matches("?1").count(), 1);
    }
}
