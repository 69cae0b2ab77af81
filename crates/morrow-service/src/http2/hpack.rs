//! Rewrites header blocks (HPACK, RFC 7541) as uncompressed literals that are never indexed.

use std::borrow::Cow;

use super::header_table::{HeaderTable, count_field_bytes};
use super::huffman::decode_huffman;

/// The default of SETTINGS_HEADER_TABLE_SIZE, which no server here changes.
const MAX_TABLE_BYTES: u32 = 4096;
const NEVER_INDEXED: u8 = 0x10;
const HUFFMAN_FLAG: u8 = 0x80;
const LENGTH_MASK: u8 = 0x7f;

/// Holds the dynamic table of one connection.
pub struct HeaderDecoder {
    table: HeaderTable,
    max_header_bytes: usize,
}

impl HeaderDecoder {
    pub fn new(max_header_bytes: usize) -> Self {
        Self {
            table: HeaderTable::new(MAX_TABLE_BYTES),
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
                    let (name, value) = self.table.get_field(read_integer(&mut block, 0x7f)?)?;
                    (name.into(), value.into())
                }
                0x20..0x40 => {
                    let size = read_integer(&mut block, 0x1f);
                    (self.table).set_max_bytes(size.filter(|it| *it <= MAX_TABLE_BYTES)?);
                    continue;
                }
                _ => {
                    let prefix_mask = if first_byte < 0x40 { 0x0f } else { 0x3f };
                    let name = match read_integer(&mut block, prefix_mask)? {
                        0 => read_string(&mut block)?,
                        index => self.table.get_field(index)?.0.into(),
                    };
                    (name, read_string(&mut block)?)
                }
            };
            if list_bytes <= self.max_header_bytes {
                list_bytes += count_field_bytes(&name, &value);
                output.push(NEVER_INDEXED);
                write_string(&mut output, &name);
                write_string(&mut output, &value);
            }
            if matches!(first_byte, 0x40..0x80) {
                self.table
                    .insert_field(name.into_owned(), value.into_owned());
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
    decode_huffman(bytes).map(Cow::from)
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
    fn random_blocks_do_not_panic() {
        let (mut random, mut decoder) = (StdRng::seed_from_u64(1), create_decoder());
        for _ in 0..100_000 {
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
    fn insertion_evicts_the_oldest_entries() {
        let mut decoder = create_decoder();
        // The size update leaves 68 bytes, which exactly two of these fields fill.
        decoder.expand_block(b"\x3f\x25\x40\x01a\x011\x7e\x012\x7e\x013");
        assert_eq!(
            decoder.expand_block(b"\xbe\xbf").unwrap(),
            b"\x10\x01a\x013\x10\x01a\x012"
        );
        assert_eq!(decoder.expand_block(b"\xc0"), None);
        decoder.expand_block(&[b"\x7e\x24", &[b'x'; 36][..]].concat());
        assert_eq!(decoder.expand_block(b"\xbe"), None);
    }

    #[test]
    fn size_update_evicts_entries_and_cannot_enlarge_the_table() {
        let mut decoder = create_decoder();
        assert!(decoder.expand_block(b"\x3f\xe1\x1f\x44\x01/\xbe").is_some());
        assert_eq!(decoder.expand_block(b"\x20\xbe"), None);
        assert_eq!(decoder.expand_block(b"\x3f\xe2\x1f"), None);
    }
}
