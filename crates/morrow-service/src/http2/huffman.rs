//! Decodes the Huffman code of HPACK (RFC 7541, section 5.2 and appendix B).

/// The symbols whose codes have 1 to 30 bits. The code is canonical, so this order defines it.
const SYMBOLS_BY_CODE_LENGTH: [&[u8]; 30] = [
    b"",
    b"",
    b"",
    b"",
    b"012aceiost",
    b" %-./3456789=A_bdfghlmnpru",
    b":BCDEFGHIJKLMNOPQRSTUVWYjkqvwxyz",
    b"&*,;XZ",
    b"",
    b"!\"()?",
    b"'+|",
    b"#>",
    b"\x00$@[]~",
    b"^}",
    b"<`{",
    b"",
    b"",
    b"",
    b"\\\xc3\xd0",
    b"\x80\x82\x83\xa2\xb8\xc2\xe0\xe2",
    b"\x99\xa1\xa7\xac\xb0\xb1\xb3\xd1\xd8\xd9\xe3\xe5\xe6",
    b"\x81\x84\x85\x86\x88\x92\x9a\x9c\xa0\xa3\xa4\xa9\xaa\xad\xb2\xb5\xb9\xba\xbb\xbd\xbe\xc4\
      \xc6\xe4\xe8\xe9",
    b"\x01\x87\x89\x8a\x8b\x8c\x8d\x8f\x93\x95\x96\x97\x98\x9b\x9d\x9e\xa5\xa6\xa8\xae\xaf\xb4\
      \xb6\xb7\xbc\xbf\xc5\xe7\xef",
    b"\x09\x8e\x90\x91\x94\x9f\xab\xce\xd7\xe1\xec\xed",
    b"\xc7\xcf\xea\xeb",
    b"\xc0\xc1\xc8\xc9\xca\xcd\xd2\xd5\xda\xdb\xee\xf0\xf2\xf3\xff",
    b"\xcb\xcc\xd3\xd4\xd6\xdd\xde\xdf\xf1\xf4\xf5\xf6\xf7\xf8\xfa\xfb\xfc\xfd\xfe",
    b"\x02\x03\x04\x05\x06\x07\x08\x0b\x0c\x0e\x0f\x10\x11\x12\x13\x14\x15\x17\x18\x19\x1a\x1b\
      \x1c\x1d\x1e\x1f\x7f\xdc\xf9",
    b"",
    b"\x0a\x0d\x16",
];

/// Returns `None` if `bytes` contain the end-of-string code, or end with invalid padding.
pub fn decode_huffman(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut text = Vec::with_capacity(bytes.len() * 8 / 5);
    // `rank` is the current prefix minus the first code of `bit_count` bits.
    let (mut rank, mut bit_count) = (0, 0);
    for byte in bytes {
        for shift in (0..8).rev() {
            let symbols = SYMBOLS_BY_CODE_LENGTH.get(bit_count)?;
            rank = 2 * rank + usize::from(byte >> shift & 1);
            (rank, bit_count) = match symbols.get(rank) {
                Some(symbol) => {
                    text.push(*symbol);
                    (0, 0)
                }
                None => (rank - symbols.len(), bit_count + 1),
            };
        }
    }
    let max_padding_bits = bytes.last().map_or(0, |it| it.trailing_ones().min(7));
    (bit_count <= max_padding_bits as usize).then_some(text)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns the bits of each symbol's code. `every_symbol_decodes` checks the table itself.
    fn list_codes() -> Vec<Vec<u8>> {
        let (mut codes, mut code) = (vec![Vec::new(); 256], 0_u32);
        for (high_bit, symbols) in SYMBOLS_BY_CODE_LENGTH.iter().enumerate() {
            code *= 2;
            for &symbol in *symbols {
                let bits = (0..=high_bit).rev().map(|shift| (code >> shift & 1) as u8);
                codes[usize::from(symbol)] = bits.collect();
                code += 1;
            }
        }
        codes
    }

    fn encode_text(codes: &[Vec<u8>], text: &[u8]) -> Vec<u8> {
        let mut bits = Vec::from_iter(text.iter().flat_map(|&it| &codes[usize::from(it)]).copied());
        bits.resize(bits.len().next_multiple_of(8), 1);
        let pack_byte = |bits: &[u8]| bits.iter().fold(0, |byte, bit| byte << 1 | bit);
        bits.chunks(8).map(pack_byte).collect()
    }

    fn decode_hex(text: &str) -> Option<Vec<u8>> {
        decode_huffman(&hex::decode(text).unwrap())
    }

    /// The Python package `hpack` has encoded this string.
    #[test]
    fn every_symbol_decodes() {
        let text = decode_hex(
            "ffc7fffd8fffffe2fffffe3fffffe4fffffe5fffffe6fffffe7fffffe8ffffeafffffff3fffffa7fffff\
             abffffffdfffffebfffffecfffffedfffffeefffffefffffff0ffffff1ffffff2fffffffbfffffcfffff\
             fd3fffffd7fffffdbfffffdffffffe3fffffe7fffffebfffffed4fe3f9ffaffcabf1febfafefe7fdfd2c\
             bb00089969b71d79fb9f7fff20ffbff3ff50ddbd7f061c58f265cd9f469d5af66dddbf871e5f9cff7ff7\
             fffc3ff9ffe45fff4719242cb34e6e9d68a6a3d7dac426defe3cfaf7fffbfe7ffbffdffffffcfffe6fff\
             f4bfff9ffffa3fffd3ffff53fffd5ffffb3fffeb7fffdaffffb7ffff73fffeeffffdeffffebffffbffff\
             fd9ffffdbfffebffffe0ffffeeffffc3ffff8bffff1ffffe4fffee7fffb1ffff97fffd9ffffcdffff9ff\
             fffbffffdafffeeffff4ffffb7fffee7fffe8ffffd3fffdeffffd5fffeeffffbdffffe1fffdfffff7fff\
             ff5ffffecffff07fff87fffe0ffff17fffedffff87ffff77fffeffffeaffff8bfffe3ffff93ffff87fff\
             cbffff37ffff1fffff83ffffe1fffebfffe3ffff3fffff2ffffa3ffffd9fffff17ffffc7fffff27ffffd\
             efffffbffffff2fffff8fffffb7fff97fff8fffffe6fffffc1fffff87ffffe7fffffc5ffffe5fffe4fff\
             f2fffffd1fffff4ffffffefffffe3fffffc9fffff97fffb3ffffcffffb7fffcdffff4ffff9ffffd1ffff\
             cffffeaffffafffffddffffeffffff4fffff5fffffabffffa7ffffd7fffff9bffffecfffffb7fffff3ff\
             fffe8fffffd3fffffabfffff5fffffff7ffffecfffffdbfffffbbfffff7ffffff0fffffbbf",
        );
        assert_eq!(text, Some(Vec::from_iter(0..=u8::MAX)));
    }

    #[test]
    fn random_strings_decode() {
        let (mut random, codes) = (StdRng::seed_from_u64(1), list_codes());
        for index in 0..100_000 {
            let length = random.random_range(0..30);
            let alphabet = &[b' '..=b'~', 0..=u8::MAX][index % 2];
            let text = Vec::from_iter((0..length).map(|_| random.random_range(alphabet.clone())));
            assert_eq!(decode_huffman(&encode_text(&codes, &text)), Some(text));
        }
    }

    #[test]
    fn padding_is_at_most_seven_ones() {
        assert_eq!(decode_hex("").unwrap(), b"");
        assert_eq!(decode_hex("1f").unwrap(), b"a");
        for text in ["1e", "1b", "ff", "1fff", "fffffffc1f"] {
            assert_eq!(decode_hex(text), None, "{text}");
        }
    }
}
