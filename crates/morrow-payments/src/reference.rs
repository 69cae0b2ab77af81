//! The payer's name for a payment.

use std::fmt;
use std::str::FromStr;

use caseless::Caseless;
use unicode_normalization::UnicodeNormalization;

use crate::{AccountName, get_regex};

/// The longest reference.
pub const MAX_REFERENCE_BYTES: usize = 140;

/// A reason why text cannot name a payment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReferenceError {
    #[error("it has no visible character")]
    Empty,
    #[error("it has {0} bytes, above the limit of {MAX_REFERENCE_BYTES}")]
    TooLong(usize),
    #[error("it has a control character, or the replacement character of a wrong encoding")]
    InvalidCharacter,
    #[error("it is a number that a spreadsheet has rounded; format the column as text")]
    RoundedNumber,
    #[error("it is what a spreadsheet or a program writes for an error or a missing value")]
    Placeholder,
}

/// No reference has a control character.
const ACCOUNT_SEPARATOR: char = '\u{1f}';

/// A reference, exactly as the user spelled it. For a master key it also names its account.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reference(pub(crate) Box<str>);

impl Reference {
    /// Returns the text as it was spelled.
    pub fn as_str(&self) -> &str {
        self.split_account().map_or(&self.0, |(_, text)| text)
    }

    /// Returns the reference with the same text in `account`.
    pub fn with_account(self, account: Option<&AccountName>) -> Self {
        match account {
            Some(name) => Self(
                format!(
                    "{ACCOUNT_SEPARATOR}{name}{ACCOUNT_SEPARATOR}{}",
                    self.as_str()
                )
                .into(),
            ),
            None => self,
        }
    }

    /// Returns the name of its derived account.
    pub fn get_account(&self) -> Option<&str> {
        self.split_account().map(|(name, _)| name)
    }

    fn split_account(&self) -> Option<(&str, &str)> {
        (self.0.strip_prefix(ACCOUNT_SEPARATOR)?).split_once(ACCOUNT_SEPARATOR)
    }

    /// Returns the form that all spellings of one reference share. It ignores letter case, Unicode
    /// normalization, typographic punctuation, invisible characters, repeated spaces and an
    /// integer's leading zeros.
    ///
    /// Ids are derived from it, so a change of this function can pay a reference again.
    pub fn normalize(&self) -> String {
        normalize_text(self.as_str())
    }

    /// Like [`Self::normalize`], but fails for what a spreadsheet writes in place of a cell's value.
    pub fn normalize_cell(&self) -> Result<String, ReferenceError> {
        let normalized = self.normalize();
        if get_regex!(r"^[-+]?[0-9]+([.,][0-9]*)?e\+[0-9]+$|^-?[0-9][.,][0-9]+e[0-9]+$")
            .is_match(&normalized)
        {
            return Err(ReferenceError::RoundedNumber);
        }
        if get_regex!(r"^(#[^0-9]*|#.*/0!|err:[0-9]+|n/a)$").is_match(&normalized) {
            return Err(ReferenceError::Placeholder);
        }
        Ok(normalized)
    }
}

pub(crate) fn normalize_text(text: &str) -> String {
    let mut text = if text.is_ascii() {
        text.to_ascii_lowercase()
    } else {
        let visible = get_regex!(r"\p{Default_Ignorable_Code_Point}").replace_all(text, "");
        let folded = visible.nfkd().default_case_fold().nfkc();
        folded.map(fold_punctuation).collect()
    };
    if text.contains(char::is_whitespace) {
        text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    }
    if text.starts_with('0') && text.bytes().all(|byte| byte.is_ascii_digit()) {
        let digit_count = text.trim_start_matches('0').len().max(1);
        text.drain(..text.len() - digit_count);
    }
    text
}

/// Reverses the typographic dashes and quotation marks that word processors substitute.
fn fold_punctuation(character: char) -> char {
    match character {
        '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
        '\u{2018}'..='\u{201b}' | '\u{2bc}' => '\'',
        '\u{201c}'..='\u{201f}' => '"',
        _ => character,
    }
}

impl FromStr for Reference {
    type Err = ReferenceError;

    fn from_str(text: &str) -> Result<Self, ReferenceError> {
        if text.len() > MAX_REFERENCE_BYTES {
            return Err(ReferenceError::TooLong(text.len()));
        }
        if text.contains(|character: char| character.is_control() || character == '\u{fffd}') {
            return Err(ReferenceError::InvalidCharacter);
        }
        let normalized = normalize_text(text);
        if normalized.is_empty() {
            return Err(ReferenceError::Empty);
        }
        let placeholder = get_regex!(r"^(nan|none|null|undefined|<na>|<nil>|\(null\)|\\n)$");
        if placeholder.is_match(&normalized) {
            return Err(ReferenceError::Placeholder);
        }
        Ok(Self(text.into()))
    }
}

/// Quoted, with invisible characters escaped.
impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.as_str())?;
        (self.get_account()).map_or(Ok(()), |name| write!(formatter, " of account {name}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_reference_have_one_normalized_form() {
        for (expected, spellings) in [
            ("inv-1", ["INV-1", "INV-\u{200b}1", "ＩＮＶ-1"]),
            (
                "müller 1",
                ["Mu\u{308}ller 1", "MÜLLER  1", "Müller\u{a0}1"],
            ),
            ("o'b-1", ["O\u{2019}B-1", "O'B\u{2013}1", "O'B\u{2011}1"]),
            ("7", ["007", "\u{feff}07", "7"]),
            ("0", ["000", "00", "0"]),
        ] {
            assert_eq!(spellings.map(normalize_text), [expected; 3]);
        }
        assert_eq!(normalize_text("007-A"), "007-a");
    }

    /// Unicode promises stability only for assigned characters, so an update of `caseless`, `regex` or
    /// `unicode-normalization` can give a paid reference another id.
    #[test]
    fn every_character_keeps_its_released_normalized_form() {
        let forms = ('\0'..=char::MAX).map(|it| normalize_text(&it.to_string()) + "\n");
        let digest = morrow_crypto::hash_parts(&[String::from_iter(forms).as_bytes()]);
        assert_eq!(
            digest.to_string(),
            "28efcc40aac72290b3e5cbf412033fbe9681f7ca7c1493cddce0f40ae7ae5378"
        );
    }

    #[test]
    fn error_values_are_not_references() {
        let parse_cell = |text: &str| text.parse::<Reference>()?.normalize_cell();
        for text in [
            "#N/A",
            "#REF!",
            "#DIV/0!",
            "#NAME?",
            "#¡VALOR!",
            "####",
            "Err:502",
            "NULL",
            "<NA>",
            "\\N",
            "2.1E+26",
            "1.2345678901234568E18",
            "\u{200b}",
            "a\u{1b}b",
            "M\u{fffd}ller",
        ] {
            assert!(parse_cell(text).is_err(), "{text}");
        }
        assert!(parse_cell("#1001").is_ok());
        for text in ["#abc", "2.1E+26", " a "] {
            assert_eq!(text.parse::<Reference>().unwrap().as_str(), text);
        }
    }
}
