//! Recognizes two references of which one may be a spreadsheet's rewriting of the other.
//!
//! Equal contents cannot decide that, because a recurring payment has them too, and because the
//! spreadsheet rewrites the memo as well.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use crate::displayed_values::list_displayed_values;
use crate::encoding::{list_decodings, list_encoding_keys};
use crate::notation::{Kind, Notation, iter_numbers};
use crate::reference::normalize_text;
use crate::{Reference, get_regex};

/// The stored key of a payment that is known only from the log. No normalized reference equals it.
pub const UNNAMED_KEY: &str = "UNNAMED";
/// Starts the key of a number's digits without its separators and outer zeros.
const DIGITS_PREFIX: &str = "DIGITS ";
const DATE_PREFIX: &str = "DATE ";
/// The precision of a spreadsheet's numbers.
const SIGNIFICANT_DIGIT_COUNT: usize = 15;
const UNIX_EPOCH_SERIAL_NUMBER: u64 = 25_569;
/// The prefixes of each month's name in English, German, French, Spanish, Italian and Dutch.
const MONTH_PREFIXES: [&[&str]; 12] = [
    &["jan", "ene", "gen"],
    &["feb", "fév"],
    &["mar", "mär", "mrz", "mrt"],
    &["apr", "avr", "abr"],
    &["may", "mai", "mag", "mei"],
    &["jun", "juin", "giu"],
    &["jul", "juil", "lug"],
    &["aug", "aoû", "ago"],
    &["sep", "set"],
    &["oct", "okt", "ott"],
    &["nov"],
    &["dec", "dez", "déc", "dic"],
];
/// The names and abbreviations in those languages that are longer than their prefix.
const LONG_MONTH_NAMES: &str = "january februari february march april june july august sept september \
    october november december januar februar märz juni juli oktober dezember janv janvier févr \
    février mars avril juillet août septembre octobre novembre décembre enero febrero marzo abril \
    mayo junio julio agosto septiembre octubre noviembre diciembre gennaio febbraio aprile maggio \
    giugno luglio settembre ottobre dicembre januari augustus";

/// Each truth value as a number, and its names in the locales of common spreadsheets.
const BOOLEAN_NAMES: [(&str, &str); 2] = [
    (
        "1",
        "TRUE WAHR VRAI VERDADERO VERDADEIRO VERO WAAR SAND SANT SANN TOSI PRAWDA PRAVDA IGAZ DOĞRU \
         ИСТИНА ІСТИНА ΑΛΗΘΕΣ ΑΛΗΘΗΣ CERT ADEVĂRAT TÕENE TIESA PATIESS EGIAZKOA BENAR ВЯРНО ТАЧНО",
    ),
    (
        "0",
        "FALSE FALSCH FAUX FALSO ONWAAR FALSK FALSKT USANN EPÄTOSI FAŁSZ NEPRAVDA HAMIS YANLIŞ ЛОЖЬ \
         ХИБНІСТЬ ΨΕΥΔΕΣ ΨΕΥΔΗΣ FALS VÄÄR NETIESA APLAMS FALTSUA SALAH НЕВЯРНО НЕТАЧНО",
    ),
];

/// How to find the references that resemble one reference, and how they find it.
pub struct Similarity {
    /// The normalized references that a spreadsheet may turn this one into, or made it from.
    /// Their tags find a payment that is known only from the log, and so has no stored key.
    pub rewritings: Vec<String>,
    /// The keys under which the record indexes this reference, besides those of its notation.
    pub stored_keys: Vec<String>,
    /// The stored keys of the references that may resemble this one.
    pub search_keys: Vec<String>,
    pub notation: Option<Notation>,
}

impl Similarity {
    pub fn new(reference: &Reference) -> Self {
        let text = reference.normalize();
        let mut rewritings = list_rewritings(reference.as_str(), &text);
        rewritings.retain(|rewriting| *rewriting != text);
        let (mut stored_keys, mut search_keys) = list_encoding_keys(reference.as_str());
        stored_keys.extend_from_slice(&rewritings);
        if let Some(date) = Date::parse(&text) {
            let fields = &date.fields[..];
            stored_keys.push(format_date_key(fields));
            search_keys.push(format_date_key(fields));
            rewritings.extend(date.list_spellings().filter(|spelling| *spelling != text));
            // A spreadsheet completes a date of two fields with a day or a year.
            if let [first, second, third] = *fields {
                let pairs = [[first, second], [second, third], [first, third]];
                search_keys.extend(pairs.map(|pair| format_date_key(&pair)));
            }
        }
        let notation = Notation::parse(&text);
        if let Some(kind @ (Kind::Integer | Kind::Serial | Kind::Numeric)) =
            notation.as_ref().map(|it| it.kind)
        {
            let digits = String::from_iter(iter_numbers(&text));
            let key = format!("{DIGITS_PREFIX}{}", digits.trim_matches('0'));
            stored_keys.extend((kind == Kind::Numeric).then(|| key.clone()));
            search_keys.push(key);
        }
        // A spreadsheet pads or trims each field of a duration such as `148:02:009`.
        if text.contains(':')
            && get_regex!(r"^[0-9:]+$").is_match(&text)
            && let Cow::Owned(unpadded) = get_regex!(r"\b0+([0-9])").replace_all(&text, "$1")
        {
            for keys in [&mut rewritings, &mut stored_keys, &mut search_keys] {
                keys.push(unpadded.clone());
            }
        }
        if text.contains(['.', ',']) && get_regex!(r"^[0-9]+[.,][0-9]*[1-9]$").is_match(&text) {
            rewritings.extend(["0", "00"].map(|zeros| format!("{text}{zeros}")));
        }
        if let Some(number) = find_boolean_number(&text) {
            for keys in [&mut rewritings, &mut stored_keys, &mut search_keys] {
                keys.push(number.to_owned());
            }
        }
        // 1.250 is stored under 1.25, but becomes 1250 in other locales.
        if let Ok(number @ 1000..1_000_000) = text.parse::<u32>() {
            let decimal = (f64::from(number) / 1000.0).to_string();
            search_keys.extend([decimal.replace('.', ","), decimal]);
        }
        search_keys.push(text);
        Self {
            rewritings,
            stored_keys,
            search_keys,
            notation,
        }
    }

    /// Returns whether a spreadsheet may change the reference, or may have made it from another.
    pub fn is_rewritable(&self) -> bool {
        self.notation.is_some() || !self.stored_keys.is_empty()
    }
}

/// Returns all keys under which the record indexes `reference`, one on each line.
pub fn format_similarity_key(reference: &Reference) -> Option<String> {
    let similarity = Similarity::new(reference);
    let mut keys = similarity.stored_keys;
    keys.extend(
        similarity
            .notation
            .iter()
            .flat_map(Notation::list_stored_keys),
    );
    keys.sort_unstable();
    keys.dedup();
    (!keys.is_empty()).then(|| keys.join("\n"))
}

/// Returns whether `earlier`, which is stored under the search key `key` of `new`, resembles it.
/// Different values in one notation do not.
pub fn confirm_match(key: &str, earlier: &Reference, new: &Reference) -> bool {
    let texts = [earlier, new].map(Reference::normalize);
    let texts = texts.each_ref().map(String::as_str);
    if key.starts_with(DIGITS_PREFIX) {
        let notations = texts.map(|text| Notation::parse(text).map(|it| it.key));
        let values = texts.map(parse_decimal);
        return notations[0] != notations[1] || (values[0].is_some() && values[0] == values[1]);
    }
    match texts.map(Date::parse) {
        [Some(first), Some(second)] if key.starts_with(DATE_PREFIX) => !first.is_distinct(&second),
        _ => true,
    }
}

/// Lists the normalized `text` with its day and month exchanged, with and without leading zeros, if
/// that is another date. A date that starts with its year has one reading in every locale.
pub fn swap_day_and_month(text: &str) -> Vec<String> {
    let date = get_regex!(r"^0?([1-9]|1[0-2])([-/]|\. ?)0?([1-9]|1[0-2])([^0-9].*|)$");
    let groups = date.is_match(text).then(|| date.captures(text)).flatten();
    match groups.map(|it| it.extract().1) {
        Some([first, separator, second, rest]) if first != second => {
            [(1, 1), (1, 2), (2, 1), (2, 2)]
                .map(|(left, right)| format!("{second:0>left$}{separator}{first:0>right$}{rest}"))
                .into()
        }
        _ => Vec::new(),
    }
}

/// Returns the stored key of the dates with the fields of `reference`, and a test for whether one of
/// them has its day and month exchanged, however its fields are padded.
pub fn create_swap_search(reference: &Reference) -> Option<(String, impl Fn(&Reference) -> bool)> {
    let date = Date::from_fields(&reference.normalize())?;
    let may_be_swapped =
        date.format.starts_with('N') && matches!(*date.written_fields, [1..=12, 1..=12, ..]);
    let key = may_be_swapped.then(|| format_date_key(&date.fields))?;
    Some((key, move |earlier: &Reference| {
        Date::from_fields(&earlier.normalize()).is_some_and(|it| date.has_swapped_fields(&it))
    }))
}

fn find_boolean_number(normalized: &str) -> Option<&'static str> {
    static NUMBERS: LazyLock<BTreeMap<String, &str>> = LazyLock::new(|| {
        let list_names = |(number, names): (_, &'static str)| {
            names.split(' ').map(move |it| (normalize_text(it), number))
        };
        BOOLEAN_NAMES.into_iter().flat_map(list_names).collect()
    });
    NUMBERS.get(normalized).copied()
}

/// Parses the only number in `text`, without its sign or unit.
fn parse_decimal(text: &str) -> Option<f64> {
    let number = text.trim_matches(|it: char| !it.is_ascii_digit());
    number.replace(',', ".").parse().ok()
}

fn list_rewritings(spelling: &str, normalized: &str) -> Vec<String> {
    let mut rewritings = list_decodings(spelling);
    rewritings.extend(list_displayed_values(normalized));
    let unquoted = normalized.trim_matches(['#', '=', '\'', '"', '+', ' ']);
    if unquoted != normalized {
        rewritings.push(normalize_text(unquoted));
    }
    if normalized.bytes().all(|byte| byte.is_ascii_digit()) {
        if let Some((kept, lost)) = normalized.split_at_checked(SIGNIFICANT_DIGIT_COUNT) {
            let zeros = "0".repeat(lost.len());
            rewritings.push(format!("{kept}{zeros}"));
            let rounded_up = kept.parse::<u64>().ok().filter(|_| lost >= "5");
            rewritings.extend(rounded_up.map(|kept| format!("{}{zeros}", kept + 1)));
        }
    } else if get_regex!(r"^-?[0-9][0-9.,]*(e-?[0-9]{1,2})?$").is_match(normalized)
        && let Ok(number) = normalized.replace(',', ".").parse::<f64>()
    {
        let separator = if normalized.contains(',') { "," } else { "." };
        rewritings.push(number.to_string().replace('.', separator));
    }
    // The number may have a currency before or after it.
    let grouped =
        get_regex!(r"^([^0-9]{0,4})([0-9]{1,3}(?:[.,' ][0-9]{3})+)(?:[.,]00)?([^0-9]{0,4})$");
    // A search for captures allocates even if nothing matches.
    if grouped.is_match(normalized)
        && let Some(groups) = grouped.captures(normalized)
    {
        let (_, [prefix, number, suffix]) = groups.extract();
        let digits = String::from_iter(iter_numbers(number));
        rewritings.push(normalize_text(&format!("{prefix}{digits}{suffix}")));
    }
    rewritings
}

/// Text that a spreadsheet may read as a date or a time.
struct Date {
    /// In the order of the text, without the centuries from 1900 to 2199.
    written_fields: Vec<u32>,
    /// The same without any century, zeros and seconds, and with the hour on a 12-hour clock.
    fields: Vec<u32>,
    /// The text with each field replaced by a letter for its kind.
    format: String,
}

impl Date {
    fn parse(text: &str) -> Option<Self> {
        Self::from_fields(text).or_else(|| Self::from_serial_number(text))
    }

    /// Lists each reading of the date in the common formats, except other dates in its own format.
    fn list_spellings(&self) -> impl Iterator<Item = String> {
        let mut spellings = BTreeSet::new();
        let is_year_first = self.format.starts_with('Y');
        match *self.fields {
            [first, second, third] => {
                let readings: &[_] = if is_year_first {
                    &[(first, second, third)]
                } else {
                    &[(third, first, second), (third, second, first)]
                };
                for (year, month, day) in readings
                    .iter()
                    .filter(|(_, month, day)| *month <= 12 && *day <= 31)
                {
                    spellings.extend([
                        format!("20{year:02}-{month:02}-{day:02}"),
                        format!("{month}/{day}/20{year:02}"),
                        format!("{month:02}/{day:02}/20{year:02}"),
                        format!("{day:02}/{month:02}/20{year:02}"),
                        format!("{day:02}.{month:02}.20{year:02}"),
                    ]);
                }
            }
            [month, year] if self.format.starts_with('M') => {
                spellings.insert(format!("20{year:02}-{month:02}"));
            }
            _ => {}
        }
        (spellings.into_iter())
            .filter(|spelling| Self::parse(spelling).is_some_and(|other| !self.is_distinct(&other)))
    }

    fn is_distinct(&self, other: &Self) -> bool {
        self.format == other.format
            && self.written_fields != other.written_fields
            && !self.is_same_in_other_order(other)
    }

    /// A field above 12 is the day wherever it stands, so `31/1/2027` and `1/31/2027` are one date.
    fn is_same_in_other_order(&self, other: &Self) -> bool {
        matches!(
            *self.written_fields,
            [13..=31, 1..=12, ..] | [1..=12, 13..=31, ..]
        ) && self.has_swapped_fields(other)
    }

    fn has_swapped_fields(&self, other: &Self) -> bool {
        match (&*self.written_fields, &*other.written_fields) {
            (&[first, second, ref rest @ ..], [other_first, other_second, other_rest @ ..]) => {
                (&second, &first, rest) == (other_first, other_second, other_rest)
                    && get_regex!(r"^N([-/]|\. ?)N").is_match(&self.format)
            }
            _ => false,
        }
    }

    /// Reads the number that a spreadsheet shows for a date from 2009 to 2064 in a plain cell.
    fn from_serial_number(text: &str) -> Option<Self> {
        let serial_number = text
            .parse()
            .ok()
            .filter(|number: &u64| (40_000..60_000).contains(number))?;
        let time = SystemTime::UNIX_EPOCH
            + Duration::from_hours(24 * (serial_number - UNIX_EPOCH_SERIAL_NUMBER));
        Self::from_fields(
            &humantime::format_rfc3339_seconds(time)
                .to_string()
                .to_lowercase(),
        )
    }

    fn from_fields(text: &str) -> Option<Self> {
        // Most references are words, and this spares them the tokenizer.
        if text.starts_with(char::is_alphabetic) {
            find_month(text)?;
        }
        let (mut fields, mut format) = (Vec::new(), String::new());
        for token in get_regex!(r"[0-9]+|\p{L}+|.").find_iter(text) {
            let token = token.as_str();
            let (field, kind) = match (token, token.parse::<u32>()) {
                ("-" | "/" | "." | "," | ":" | " " | "t" | "z" | "am" | "pm", _) => {
                    format.push_str(token);
                    continue;
                }
                (_, Ok(year @ 1900..=2199)) if token.len() == 4 => (year % 100, 'Y'),
                (_, Ok(number)) if token.len() <= 2 => (number, 'N'),
                (_, Ok(year)) if token.len() <= 4 && has_distant_year(text) => (year, 'Y'),
                _ => (find_month(token)?, 'M'),
            };
            fields.push(field);
            format.push(kind);
        }
        if !(2..=6).contains(&fields.len()) {
            return None;
        }
        let written_fields = fields.clone();
        fields.iter_mut().for_each(|field| *field %= 100);
        // The field before the first colon is the hour.
        if let Some((prefix, _)) = format.split_once(':') {
            fields[prefix.matches(char::is_uppercase).count().checked_sub(1)?] %= 12;
        }
        // Spreadsheets hide the seconds.
        fields.truncate(5);
        fields.retain(|field| *field != 0);
        Some(Self {
            written_fields,
            fields,
            format,
        })
    }
}

/// Spreadsheets accept years up to 9999. Most such numbers are running numbers, so they count only
/// beside a day and a month, or from 2200 on beside the name of a month.
fn has_distant_year(text: &str) -> bool {
    let numeric =
        get_regex!(r"^(([0-3]?[0-9][-/.]){2}[0-9]{3,4}|[0-9]{3,4}([-/.][0-3]?[0-9]){2})$");
    let named = get_regex!(r"^([0-3]?[0-9][-/. ]*)?\p{L}+[-/. ]*(2[2-9]|[3-9][0-9])[0-9]{2}$");
    numeric.is_match(text) || (named.is_match(text) && has_month_name(text))
}

/// Unlike [`find_month`], this accepts no other word that starts like a month, such as `sepa`.
pub fn has_month_name(text: &str) -> bool {
    let mut words = text.split(|it: char| !it.is_alphabetic());
    words.any(|word| {
        find_month(word).is_some_and(|month| {
            MONTH_PREFIXES[month as usize - 1].contains(&word)
                || LONG_MONTH_NAMES.split(' ').any(|name| name == word)
        })
    })
}

pub fn find_month(word: &str) -> Option<u32> {
    let is_month = |prefixes: &[&str]| prefixes.iter().any(|prefix| word.starts_with(prefix));
    let mut months = (1..).zip(MONTH_PREFIXES);
    months.find_map(|(month, prefixes)| is_month(prefixes).then_some(month))
}

/// The order of the fields depends on the locale. A normalized reference has no capital letter, so
/// it never equals such a key.
fn format_date_key(fields: &[u32]) -> String {
    let mut fields = fields.to_vec();
    fields.sort_unstable();
    format!("{DATE_PREFIX}{fields:?}")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repeats the search of the record for one earlier reference.
    fn is_similar(earlier: &str, new: &str) -> bool {
        let [earlier, new] = [earlier, new].map(|text| text.parse::<Reference>().unwrap());
        let (stored_keys, search) = (Similarity::new(&earlier).stored_keys, Similarity::new(&new));
        search.rewritings.contains(&earlier.normalize())
            || (stored_keys.iter())
                .any(|key| search.search_keys.contains(key) && confirm_match(key, &earlier, &new))
    }

    #[test]
    fn rewritten_references_are_similar() {
        for (original, rewritten) in [
            ("2027-01-05", "1/5/2027"),
            ("2027-01-05", "05-01-2027"),
            ("01/05/2027", "1/5/2027"),
            ("2027-01-05", "46392"),
            ("2027-01-05 14:30:15", "1/5/27 2:30 PM"),
            ("2027-01", "Jan-27"),
            ("1-2", "2-Jan"),
            ("MAR1", "1-Mar"),
            ("2027.10", "2027.1"),
            ("1.10", "1.1"),
            ("1234567", "1 234 567"),
            ("1234567", "1'234'567"),
            ("1234567", "1,234,567.00"),
            ("12E3", "12000"),
            ("1234567890123456789", "1234567890123450000"),
            ("+4930123", "4930123"),
            ("=\"007\"", "007"),
            ("Müller-1", "MÃ¼ller-1"),
            ("Łódź-1", "?ód?-1"),
        ] {
            assert!(is_similar(original, rewritten), "{original}");
            assert!(is_similar(rewritten, original), "{rewritten}");
        }
        assert!(is_similar("2027-03", "3/1/2027"));
        assert!(is_similar("1.250", "1250"));
    }

    #[test]
    fn references_of_a_recurring_payment_are_not_similar() {
        for (earlier, next) in [
            ("RENT-2027-01", "RENT-2027-02"),
            ("1001", "1002"),
            ("46389", "46419"),
            ("2027-01", "2027-02"),
            ("2027-01-02", "2027-02-01"),
            ("2027-01-05 02:00", "2027-01-05 14:00"),
            ("Jan-27", "Feb-27"),
            ("1234567890123456781", "1234567890123456782"),
            ("家賃一月", "家賃二月"),
        ] {
            assert!(!is_similar(earlier, next), "{next}");
        }
    }
}
