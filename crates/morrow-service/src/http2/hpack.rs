//! Rewrites header blocks (HPACK, RFC 7541) as uncompressed literals that are never indexed.

use std::borrow::Cow;

use httlib_hpack::table::Table;
use httlib_huffman::DecoderSpeed;

/// The default of SETTINGS_HEADER_TABLE_SIZE, which no server here changes.
const MAX_TABLE_BYTES: u32 = 4096;
/// What each field adds to the size of a header list, besides its name and value.
const FIELD_OVERHEAD_BYTES: usize = 32;
const NEVER_INDEXED: u8 = 0x10;
const HUFFMAN_FLAG: u8 = 0x80;
const LENGTH_MASK: u8 = 0x7f;

/// Holds the dynamic table of one connection.
pub struct HeaderDecoder {
    table: Table<'static>,
    max_header_bytes: usize,
}

impl HeaderDecoder {
    pub fn new(max_header_bytes: usize) -> Self {
        Self {
            table: Table::with_dynamic_size(MAX_TABLE_BYTES),
            max_header_bytes,
        }
    }

    /// Returns `None` if `block` is malformed. The result ends with the field that exceeds
    /// `max_header_bytes`, which is enough for the server to refuse the request.
    pub fn expand_block(&mut self, mut block: &[u8]) -> Option<Vec<u8>> {
        let (mut output, mut list_bytes) = (Vec::new(), 0);
        while let Some(&first_byte) = block.first() {
            let (name, value) = match first_byte {
                0x80.. => {
                    let (name, value) = self.table.get(read_integer(&mut block, 0x7f)?)?;
                    (name.into(), value.into())
                }
                0x20..0x40 => {
                    let size = read_integer(&mut block, 0x1f);
                    (self.table).update_max_dynamic_size(size.filter(|it| *it <= MAX_TABLE_BYTES)?);
                    continue;
                }
                _ => {
                    let prefix_mask = if first_byte < 0x40 { 0x0f } else { 0x3f };
                    let name = match read_integer(&mut block, prefix_mask)? {
                        0 => read_string(&mut block)?,
                        index => self.table.get(index)?.0.into(),
                    };
                    (name, read_string(&mut block)?)
                }
            };
            if list_bytes <= self.max_header_bytes {
                list_bytes += name.len() + value.len() + FIELD_OVERHEAD_BYTES;
                output.push(NEVER_INDEXED);
                write_string(&mut output, &name);
                write_string(&mut output, &value);
            }
            if matches!(first_byte, 0x40..0x80) {
                self.table.insert(name.into_owned(), value.into_owned());
            }
        }
        Some(output)
    }
}

fn read_integer(block: &mut &[u8], prefix_mask: u8) -> Option<u32> {
    let mut value = u32::from(block.split_off_first()? & prefix_mask);
    if value < prefix_mask.into() {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = block.split_off_first()?;
        value += u32::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(value);
        }
    }
    None
}

fn read_string<'a>(block: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
    let is_compressed = block.first()? & HUFFMAN_FLAG != 0;
    let length = read_integer(block, LENGTH_MASK)?;
    let bytes = block.split_off(..length as usize)?;
    if !is_compressed {
        return Some(bytes.into());
    }
    let mut text = Vec::new();
    httlib_huffman::decode(bytes, &mut text, DecoderSpeed::FourBits).ok()?;
    Some(text.into())
}

fn write_string(output: &mut Vec<u8>, text: &[u8]) {
    output.push(text.len().min(LENGTH_MASK.into()) as u8);
    if let Some(mut remainder) = text.len().checked_sub(LENGTH_MASK.into()) {
        while remainder >= 0x80 {
            output.push(remainder as u8 | 0x80);
            remainder >>= 7;
        }
        output.push(remainder as u8);
    }
    output.extend_from_slice(text);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_decoder() -> HeaderDecoder {
        HeaderDecoder::new(100)
    }

    #[test]
    fn compressed_strings_decode_and_random_blocks_do_not_panic() {
        let (mut random, mut decoder) = (StdRng::seed_from_u64(1), create_decoder());
        for index in 0..100_000 {
            let length = random.random_range(0..30);
            let alphabet = &[b' '..=b'~', 0..=u8::MAX][index % 2];
            let text = Vec::from_iter((0..length).map(|_| random.random_range(alphabet.clone())));
            let mut encoded = vec![0];
            httlib_huffman::encode(&text, &mut encoded).unwrap();
            encoded[0] = 0x7f + encoded.len() as u8;
            assert_eq!(read_string(&mut &encoded[..]), Some(text.into()));
            let mut block: [u8; 20] = random.random();
            decoder.expand_block(&block);
            (block[0], block[1]) = (0x44, random.random_range(0x80..0x90));
            decoder.expand_block(&block);
        }
    }

    #[test]
    fn written_strings_decode_at_every_length_boundary() {
        for length in [0, 126, 127, 128, 254, 255, 16_510, 16_511] {
            let (text, mut encoded) = (vec![b'a'; length], Vec::new());
            write_string(&mut encoded, &text);
            assert_eq!(read_string(&mut &encoded[..]), Some(text.into()));
        }
    }

    #[test]
    fn oversized_list_is_truncated_and_still_updates_the_table() {
        let mut decoder = create_decoder();
        let block = [b"\x40\x01a\x01b", &[0xbe; 1000][..], b"\x7e\x01c"].concat();
        let expected = b"\x10\x01a\x01b".repeat(3);
        assert_eq!(decoder.expand_block(&block), Some(expected));
        assert_eq!(decoder.expand_block(b"\xbe").unwrap(), b"\x10\x01a\x01c");
    }

    #[test]
    fn size_update_evicts_entries_and_cannot_enlarge_the_table() {
        let mut decoder = create_decoder();
        assert!(decoder.expand_block(b"\x3f\xe1\x1f\x44\x01/\xbe").is_some());
        assert_eq!(decoder.expand_block(b"\x20\xbe"), None);
        assert_eq!(decoder.expand_block(b"\x3f\xe2\x1f"), None);
    }
}
