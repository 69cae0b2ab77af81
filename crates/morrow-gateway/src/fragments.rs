//! Finds request targets that contain `#`, in the bytes of a connection.
//!
//! hyper and h2 cut a target at that character before any handler runs, which would make `RENT#1`
//! and `RENT#2` one reference.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use morrow_crypto::{Digest, hash_parts};
use morrow_service::http2::PREFACE;

const VERSION_PREFIX: &[u8] = b" HTTP/1.";
/// With more paths than this, all requests of the connection are refused.
const MAX_PATH_COUNT: usize = 256;

/// The requests of one connection that may have lost a fragment.
#[derive(Clone, Default)]
pub struct TruncatedPaths(Arc<Mutex<PathSet>>);

#[derive(Default)]
struct PathSet {
    digests: HashSet<Digest>,
    contains_all: bool,
}

impl TruncatedPaths {
    pub fn contains_path(&self, path: &str) -> bool {
        let paths = self.lock_paths();
        paths.contains_all || paths.digests.contains(&hash_parts(&[path.as_bytes()]))
    }

    /// Records the `:path` of an HTTP/2 request, if it has a fragment.
    pub fn record_target(&self, target: &[u8]) {
        if let Some(length) = target.iter().position(|byte| *byte == b'#') {
            self.insert_path(&target[..length]);
        }
    }

    fn insert_path(&self, path: &[u8]) {
        let mut paths = self.lock_paths();
        match paths.digests.len() < MAX_PATH_COUNT {
            true => drop(paths.digests.insert(hash_parts(&[path]))),
            false => paths.contains_all = true,
        }
    }

    fn lock_paths(&self) -> MutexGuard<'_, PathSet> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub enum FragmentScanner {
    /// The connection has sent this many bytes, which start the preface of HTTP/2.
    Preface(usize),
    /// After a `#` and the rest of its word, the number of bytes that may end a request line.
    Http1(Option<usize>),
    /// Its targets are compressed, and go to [`TruncatedPaths::record_target`].
    Http2,
}

impl FragmentScanner {
    pub fn new() -> Self {
        Self::Preface(0)
    }

    /// Must get each received byte before the server does.
    pub fn scan_bytes(&mut self, mut bytes: &[u8], paths: &TruncatedPaths) {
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
            Self::Http1(match_length) => scan_lines(match_length, bytes, paths),
        }
    }
}

/// Searches for the end of a request line, as in `#1 HTTP/1.1\r\n`. No valid body has those bytes,
/// because JSON allows `#` only in a string, and a line break only outside one.
fn scan_lines(match_length: &mut Option<usize>, bytes: &[u8], paths: &TruncatedPaths) {
    for byte in bytes {
        *match_length = match (*match_length, byte) {
            (_, b'#') => Some(0),
            (None, _) => None,
            (Some(length), _) if VERSION_PREFIX.get(length) == Some(byte) => Some(length + 1),
            (Some(length), b'0' | b'1') if length == VERSION_PREFIX.len() => Some(length + 1),
            (Some(length), b'\r' | b'\n') => {
                paths.lock_paths().contains_all |= length > VERSION_PREFIX.len();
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

    /// Returns whether `/a` and `/b` are refused, which must not depend on the size of the reads.
    fn scan_input(input: &[u8]) -> [bool; 2] {
        let results = [1, 7, input.len()].map(|read_size| {
            let (mut scanner, paths) = (FragmentScanner::new(), TruncatedPaths::default());
            input
                .chunks(read_size)
                .for_each(|bytes| scanner.scan_bytes(bytes, &paths));
            ["/a", "/b"].map(|path| paths.contains_path(path))
        });
        assert_eq!(results, [results[0]; 3]);
        results[0]
    }

    #[test]
    fn request_line_is_told_from_a_body() {
        let valid = "PUT /a%231 HTTP/1.1\r\nX: #1\r\n\r\n{\"memo\":\"#1 HTTP/1.1\"\r\n}";
        assert_eq!(scan_input(valid.as_bytes()), [false; 2]);
        for line in ["PUT /a#1 HTTP/1.1\r\n", "GET /a# HTTP/1.0\n"] {
            assert_eq!(scan_input(format!("{valid}{line}").as_bytes()), [true; 2]);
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
        let paths = TruncatedPaths::default();
        let recorder = paths.clone();
        let filter = HeaderFilter::new(1024, move |target| recorder.record_target(target));
        let socket = std::io::Cursor::new(input.concat());
        let (mut stream, _) = ResetCount::attach_with_access(socket, filter, async {}, || Ok(()));
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        assert_eq!(
            ["/a", "/b"].map(|path| paths.contains_path(path)),
            [true, false]
        );
    }
}
