//! Classifies the references that a spreadsheet may read as a value, in any locale.
//!
//! No list of rewritings is complete. But a spreadsheet writes a value in its own *notation*, which
//! is the text without its numbers. So a notation that equal payments have never had is doubtful,
//! whatever its numbers are.

use crate::get_regex;
use crate::similarity::{find_month, has_month_name};

/// The numbers that a plain cell shows for the dates from 2000 to 2099.
const SERIAL_NUMBERS: std::ops::Range<u64> = 36_526..73_051;
/// A plain cell shows a number of up to this many digits without rounding it.
const MAX_DISPLAYED_DIGITS: usize = 9;
/// As in `martes, 5 de enero de 2027`.
const MAX_DATE_WORDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Only digits.
    Integer,
    /// An integer that may stand for a date.
    Serial,
    /// Digits with separators, signs or an exponent.
    Numeric,
    /// The fields of a date, with the name of a month.
    Month,
    /// The fields of a date or a formatted number, with a word that may be a month or a currency.
    Word,
}

impl Kind {
    /// Returns the kinds that a spreadsheet converts this one to or from. The relation is symmetric.
    fn list_conversions(self) -> &'static [Self] {
        match self {
            Self::Integer => &[Self::Numeric, Self::Month],
            Self::Serial => &[Self::Numeric, Self::Month, Self::Word],
            Self::Numeric | Self::Month => &[
                Self::Integer,
                Self::Serial,
                Self::Numeric,
                Self::Month,
                Self::Word,
            ],
            Self::Word => &[Self::Serial, Self::Numeric, Self::Month],
        }
    }

    /// State files store this text.
    fn to_key(self) -> String {
        String::from(match self {
            Self::Integer => "I",
            Self::Serial => "SERIAL",
            Self::Numeric => "NUMERIC",
            Self::Month => "MONTH",
            Self::Word => "WORD",
        })
    }
}

pub struct Notation {
    pub kind: Kind,
    /// Equal for the references of one series.
    pub key: String,
    /// For [`Kind::Word`], the start of the word, which its abbreviations share.
    word_key: Option<String>,
}

impl Notation {
    /// Returns `None` if the normalized reference `text` cannot be a number, a date or a time.
    pub fn parse(text: &str) -> Option<Self> {
        let kind = classify_text(text)?;
        let key = match kind {
            Kind::Integer | Kind::Serial => Kind::Integer.to_key(),
            _ => format_notation_key(text),
        };
        let word = iter_words(text).next().filter(|_| kind == Kind::Word);
        Some(Self {
            kind,
            key,
            word_key: word.map(|word| format!("WORD {word:.3}")),
        })
    }

    pub fn list_stored_keys(&self) -> Vec<String> {
        let keys = [self.key.clone(), self.kind.to_key()].into_iter();
        keys.chain(self.word_key.clone()).collect()
    }

    /// Returns the stored keys of the notations in which the same value can be written.
    pub fn list_search_keys(&self) -> Vec<String> {
        let keys = self.kind.list_conversions().iter().map(|it| it.to_key());
        keys.chain(self.word_key.clone()).collect()
    }
}

fn classify_text(text: &str) -> Option<Kind> {
    let Some(first_number) = iter_numbers(text).next() else {
        // Some locales have digits of their own.
        let is_number = text.contains(char::is_numeric) && iter_words(text).next().is_none();
        return is_number.then_some(Kind::Numeric);
    };
    if first_number == text {
        // `1.23457E+11` becomes this when its cell is formatted as a number.
        let is_rounded = get_regex!(r"^[0-9]{6}0{6,}$").is_match(text);
        return Some(match text.parse() {
            Ok(number) if SERIAL_NUMBERS.contains(&number) => Kind::Serial,
            _ if is_rounded => Kind::Numeric,
            _ => Kind::Integer,
        });
    }
    let word_count = iter_words(text).count();
    if word_count == 0 || get_regex!(r"^[-+]?[0-9.,]+e[-+]?[0-9]{1,3}$").is_match(text) {
        return Some(Kind::Numeric);
    }
    let is_year = |number: &str| matches!(number.parse(), Ok(1900..=2199));
    let has_date_fields = word_count <= MAX_DATE_WORDS
        && iter_numbers(text).all(|number| number.len() <= 2 || is_year(number));
    if has_date_fields
        && (text.contains(['月', '월']) || iter_words(text).any(|it| find_month(it).is_some()))
    {
        return Some(Kind::Month);
    }
    // Beside only the name of a month, a spreadsheet takes numbers of any size and padding.
    if has_month_name(text)
        && iter_words(text)
            .filter(|it| !matches!(*it, "am" | "pm"))
            .count()
            == 1
    {
        return Some(Kind::Month);
    }
    // A day, several words and a year are a long date in any language.
    if has_date_fields
        && word_count > 1
        && get_regex!(r"(^|, )[0-9]{1,2}\.? [^0-9]+ [0-9]{4}( \p{L}\.)?$").is_match(text)
    {
        return Some(Kind::Word);
    }
    // A year follows the name of a month only at the end of a date, and after a space.
    let has_misplaced_year = !text.starts_with(first_number)
        && is_year(first_number)
        && !text
            .strip_suffix(first_number)
            .is_some_and(|it| it.ends_with(' '));
    let may_be_date = has_date_fields
        && !has_misplaced_year
        && (iter_numbers(text).count() <= 2 || text.contains(':'));
    // An amount with a currency and cents can stand for a plain integer.
    if word_count == 1
        && !may_be_date
        && get_regex!(r"^(\p{L}{1,3} )?[0-9.,' ]+[.,][0-9]{2}( \p{L}{1,3})?$").is_match(text)
    {
        return Some(Kind::Numeric);
    }
    let may_be_amount = || {
        get_regex!(
            r"^[^0-9]*[0-9]+([.,' ][0-9]{2,3})+[^0-9]*$|^\p{L}{1,3} [0-9]+$|^[0-9]+ \p{L}{1,3}$"
        )
        .is_match(text)
    };
    let may_be_time = || get_regex!(r"[0-9][^\p{L}]*[ap]m$").is_match(text);
    (word_count == 1 && (may_be_date || may_be_amount() || may_be_time())).then_some(Kind::Word)
}

fn format_notation_key(text: &str) -> String {
    let mut key = String::from("NOTATION ");
    for token in get_regex!(r"\d+|\p{L}+|.").find_iter(text) {
        key.push_str(match token.as_str() {
            token if token.starts_with(char::is_numeric) => "0",
            token if find_month(token).is_some() => "M",
            "pm" => "am",
            token => token,
        });
    }
    // Rounding changes only the length of a decimal.
    if text.len() > MAX_DISPLAYED_DIGITS + 1 && get_regex!(r"^-?[0-9]+[.,][0-9]+$").is_match(text) {
        key.push_str(&format!(" {}", text.len()));
    }
    // A year of this length can overflow, and then has no digit in common with the original.
    if get_regex!(r"^(([0-9]{1,2}[-/.]){2}[0-9]{5,6}|[0-9]{5,6}([-/.:][0-9]{1,2}){2})$")
        .is_match(text)
    {
        key.push_str(" LONG");
    }
    // Spreadsheets round a time to milliseconds.
    if text.contains(':') && get_regex!(r":[0-9]+[.,][0-9]{4}").is_match(text) {
        key.push_str(" PRECISE");
    }
    key
}

pub fn iter_numbers(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|it: char| !it.is_ascii_digit())).filter(|it| !it.is_empty())
}

/// A word includes its combining marks, and an abbreviation such as `a. m.` is one word. Omits the
/// letters that belong to a time.
fn iter_words(text: &str) -> impl Iterator<Item = &str> {
    let is_time = text.contains(':');
    let words = get_regex!(r"\p{L}[\p{L}\p{M}]*(\. ?\p{L}\b)*").find_iter(text);
    (words.map(|word| word.as_str()))
        .filter(move |it| !(is_time && matches!(*it, "t" | "z" | "am" | "pm")))
}
