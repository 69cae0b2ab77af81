//! Finds request targets that contain `#`, in the bytes of a connection.
//!
//! hyper and h2 cut a target at that character before any handler runs, which would make `RENT#1`
//! and `RENT#2` one reference.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::{Buf, BytesMut};
use httlib_huffman::DecoderSpeed;
use morrow_crypto::{Digest, hash_parts};

use crate::connection::MAX_HEADER_BYTES;

const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const VERSION_PREFIX: &[u8] = b" HTTP/1.";
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS_TYPE: u8 = 1;
const CONTINUATION_TYPE: u8 = 9;
const END_HEADERS_FLAG: u8 = 0x04;
const PADDED_FLAG: u8 = 0x08;
const PRIORITY_FLAG: u8 = 0x20;
/// The server closes a connection whose frame or header block is nearly this large.
const MAX_BUFFERED_BYTES: usize = 2 * MAX_HEADER_BYTES as usize;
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
    Http2 {
        /// The start of an incomplete frame.
        input: BytesMut,
        /// The start of an incomplete header block.
        block: Vec<u8>,
    },
}

impl FragmentScanner {
    pub fn new() -> Self {
        Self::Preface(0)
    }

    /// Must get each received byte before the server does.
    pub fn scan_bytes(&mut self, mut bytes: &[u8], paths: &TruncatedPaths) {
        while let (Self::Preface(length), [byte, rest @ ..]) = (&mut *self, bytes) {
            if *byte != HTTP2_PREFACE[*length] {
                *self = Self::Http1(None);
                break;
            }
            (*length, bytes) = (*length + 1, rest);
            if *length == HTTP2_PREFACE.len() {
                *self = Self::Http2 {
                    input: BytesMut::new(),
                    block: Vec::new(),
                };
            }
        }
        match self {
            Self::Preface(_) => {}
            Self::Http1(match_length) => scan_lines(match_length, bytes, paths),
            Self::Http2 { input, block } => {
                input.extend_from_slice(bytes);
                if scan_frames(input, block, paths).is_none() {
                    paths.lock_paths().contains_all = true;
                    *self = Self::Http1(None);
                }
            }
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

/// Consumes the complete frames of `input`. Returns `None` for an error that ends the connection.
fn scan_frames(input: &mut BytesMut, block: &mut Vec<u8>, paths: &TruncatedPaths) -> Option<()> {
    while let Some(&[high, middle, low, frame_type, flags, ..]) =
        input.first_chunk::<FRAME_HEADER_BYTES>()
    {
        let end = FRAME_HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize;
        if end + block.len() > MAX_BUFFERED_BYTES {
            return None;
        }
        let Some(mut payload) = input.get(FRAME_HEADER_BYTES..end) else {
            break;
        };
        if frame_type == HEADERS_TYPE {
            let padding_bytes = if flags & PADDED_FLAG == 0 {
                0
            } else {
                *payload.split_off_first()?
            };
            let priority_bytes = if flags & PRIORITY_FLAG == 0 { 0 } else { 5 };
            payload =
                payload.get(priority_bytes..payload.len().checked_sub(padding_bytes.into())?)?;
        }
        if matches!(frame_type, HEADERS_TYPE | CONTINUATION_TYPE) {
            block.extend_from_slice(payload);
            if flags & END_HEADERS_FLAG != 0 {
                scan_header_block(&std::mem::take(block), paths)?;
            }
        }
        input.advance(end);
    }
    Some(())
}

/// Reads the strings of a header block (HPACK). It needs no table, because each target is sent as a
/// string before an index can stand for it.
fn scan_header_block(mut block: &[u8], paths: &TruncatedPaths) -> Option<()> {
    while let Some(first_byte) = block.first() {
        let (prefix_mask, has_value) = match first_byte {
            0x80.. => (0x7f, false),
            0x40.. => (0x3f, true),
            0x20.. => (0x1f, false),
            _ => (0x0f, true),
        };
        let has_name = read_integer(&mut block, prefix_mask)? == 0 && has_value;
        for _ in 0..usize::from(has_name) + usize::from(has_value) {
            let text = read_string(&mut block)?;
            if let Some(length) = text.iter().position(|byte| *byte == b'#')
                && text.starts_with(b"/")
            {
                paths.insert_path(&text[..length]);
            }
        }
    }
    Some(())
}

fn read_integer(block: &mut &[u8], prefix_mask: u8) -> Option<usize> {
    let mut value = usize::from(block.split_off_first()? & prefix_mask);
    if value < prefix_mask.into() {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(value);
        }
    }
    None
}

fn read_string(block: &mut &[u8]) -> Option<Vec<u8>> {
    let is_compressed = block.first()? & 0x80 != 0;
    let length = read_integer(block, 0x7f)?;
    let (bytes, mut text) = (block.split_off(..length)?, Vec::new());
    match is_compressed {
        true => httlib_huffman::decode(bytes, &mut text, DecoderSpeed::FourBits).ok()?,
        false => text.extend_from_slice(bytes),
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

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

    #[test]
    fn http2_path_is_found_after_a_malformed_request() {
        let encode_frame = |frame_type, flags, payload: &[u8]| {
            [
                &[0, 0, payload.len() as u8, frame_type, flags, 0, 0, 0, 1],
                payload,
            ]
            .concat()
        };
        let input = [
            HTTP2_PREFACE.to_vec(),
            encode_frame(1, 4, b"\x3f\xe1\x1f\x82\x86\x44\x02/b\x00\x01x\x02#1"),
            encode_frame(0, 0, b"\x44\x04/b#1"),
            encode_frame(1, 4, b"\x82\x82"),
            encode_frame(1, 0x28, b"\x02\0\0\0\0\x10\x82\x86\x44\x04/a\0\0"),
            encode_frame(9, 4, b"#1"),
        ];
        assert_eq!(scan_input(&input.concat()), [true, false]);
    }

    #[test]
    fn compressed_strings_decode_and_random_blocks_do_not_panic() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..50_000 {
            let length = random.random_range(0..30);
            let text = Vec::from_iter((0..length).map(|_| random.random_range(b' '..=b'~')));
            let mut encoded = vec![0];
            httlib_huffman::encode(&text, &mut encoded).unwrap();
            encoded[0] = 0x7f + encoded.len() as u8;
            assert_eq!(read_string(&mut &encoded[..]), Some(text));
            let mut block: [u8; 20] = random.random();
            (block[0], block[1]) = (0x44, random.random_range(0x80..0x90));
            scan_header_block(&block, &TruncatedPaths::default());
        }
    }
}
