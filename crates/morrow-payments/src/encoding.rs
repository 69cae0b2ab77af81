//! Relates a reference to its readings in other character encodings.
//!
//! A wrong encoding keeps the ASCII characters and replaces the others. So references that differ
//! only outside ASCII are doubtful, unless both are words of the same script other than Latin.

use encoding_rs::{
    BIG5, EUC_KR, Encoding, GBK, SHIFT_JIS, WINDOWS_874, WINDOWS_1251, WINDOWS_1252, WINDOWS_1253,
    WINDOWS_1256,
};
use unicode_normalization::UnicodeNormalization;

use crate::get_regex;
use crate::reference::normalize_text;

/// The default of Windows, and the encodings that can turn UTF-8 into letters of the same script or
/// consume an ASCII character.
const ENCODINGS: [&Encoding; 9] = [
    WINDOWS_1252,
    WINDOWS_1251,
    WINDOWS_1253,
    WINDOWS_1256,
    WINDOWS_874,
    GBK,
    BIG5,
    SHIFT_JIS,
    EUC_KR,
];
/// The number of groups in the pattern of [`find_script`].
const SCRIPT_COUNT: usize = 7;

/// Returns the normalized texts that `spelling` may be a wrong reading of, or may be reduced to.
pub fn list_decodings(spelling: &str) -> Vec<String> {
    if spelling.is_ascii() {
        return Vec::new();
    }
    let originals = ENCODINGS.iter().filter_map(|encoding| {
        let (bytes, _, has_errors) = encoding.encode(spelling);
        (str::from_utf8(&bytes).ok().filter(|_| !has_errors)).map(normalize_text)
    });
    let is_latin = find_script(spelling) == 0;
    originals
        .chain(is_latin.then(|| remove_diacritics(&normalize_text(spelling))))
        .collect()
}

/// Returns the stored keys and the search keys of `spelling`. Plain ASCII has none.
pub fn list_encoding_keys(spelling: &str) -> (Vec<String>, Vec<String>) {
    if !spelling.contains(depends_on_encoding) {
        return Default::default();
    }
    let ascii = spelling.replace(|it| depends_on_encoding(it) || it == ' ', "");
    let format_key = |script| format!("ENCODED {script} {}", ascii.to_ascii_lowercase());
    let own_script = find_script(spelling);
    let scripts = (0..=SCRIPT_COUNT).filter(|script| *script == 0 || *script != own_script);
    // An encoding that lacks a letter may write its base letter, and keep the others.
    let folded_key = (own_script == 0)
        .then(|| format!("FOLDED {}", remove_diacritics(&normalize_text(spelling))));
    (
        Vec::from_iter(
            folded_key
                .clone()
                .into_iter()
                .chain([format_key(own_script)]),
        ),
        scripts.map(format_key).chain(folded_key).collect(),
    )
}

/// An encoding that lacks a character writes a question mark.
fn depends_on_encoding(character: char) -> bool {
    !character.is_ascii() || character == '?'
}

/// Returns the number of the script that has all characters outside ASCII. Latin letters, symbols
/// and mixtures have the number 0. State files store these numbers.
fn find_script(spelling: &str) -> usize {
    let text = spelling.replace(|it| !depends_on_encoding(it), "");
    let scripts = get_regex!(
        r"^(?:([\p{Cyrillic}№]+)|(\p{Greek}+)|(\p{Hebrew}+)|(\p{scx=Arabic}+)|(\p{Thai}+)|(\p{Hangul}+)|([\p{scx=Han}\p{scx=Hiragana}\p{scx=Katakana}]+))$"
    );
    (scripts.captures(&text))
        .and_then(|groups| (1..=SCRIPT_COUNT).find(|index| groups.get(*index).is_some()))
        .unwrap_or(0)
}

pub fn remove_diacritics(normalized: &str) -> String {
    let fold = |character| match character {
        '\u{300}'..='\u{36f}' => None,
        'ł' => Some('l'),
        'đ' => Some('d'),
        'ı' => Some('i'),
        'ø' => Some('o'),
        _ => Some(character),
    };
    normalized.nfd().filter_map(fold).nfc().collect()
}
