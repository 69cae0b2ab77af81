//! Evaluates a reference as a spreadsheet does, and writes the value in the same notation.
//!
//! Padding, rounding, a carry or an overflow changes only the numbers, so the result would pass for
//! the next reference of a series.

use std::collections::BTreeSet;

use crate::get_regex;

/// LibreOffice holds each field of a date or a time in 16 bits.
const FIELD_MODULUS: u64 = 1 << 16;

/// Returns the normalized texts that spreadsheets display for the normalized reference `text`.
pub fn list_displayed_values(text: &str) -> BTreeSet<String> {
    let values = [
        format_date(text),
        format_fraction(text, 9),
        format_fraction(text, 99),
        format_quantity(text),
        // Parentheses are the accounting notation of a negative amount.
        (text.strip_prefix('(').and_then(|it| it.strip_suffix(')')))
            .and_then(|amount| format_quantity(&format!("-{amount}"))),
        format_grouped_quantity(text),
        format_exponential(text),
        format_negative_decimal(text),
    ];
    // A time is a binary fraction of a day, so a tie can round either way.
    let times = [
        (2, f64::next_up as fn(_) -> _),
        (2, f64::next_down),
        (3, f64::next_up),
        (3, f64::next_down),
    ]
    .map(|(precision, bias)| {
        [FIELD_MODULUS, 1 << 32].map(|modulus| format_time(text, modulus, precision, bias))
    });
    values
        .into_iter()
        .chain(times.into_iter().flatten())
        .flatten()
        .chain(list_rounded_exponentials(text).into_iter().flatten())
        .collect()
}

/// Gnumeric rounds a negative decimal to seven digits, which fill a cell.
fn format_negative_decimal(text: &str) -> Option<String> {
    let [number, separator] = capture_groups(get_regex!(r"^-([0-9]+([.,])[0-9]+)$"), text)?;
    let rounded: f64 = format!("{:.6e}", parse_for_rounding(number)?)
        .parse()
        .ok()?;
    Some(format!("-{rounded}").replace('.', separator))
}

/// Gnumeric rounds a mantissa to the width that its exponent leaves, which can exceed an `f64`.
fn list_rounded_exponentials(text: &str) -> Option<Vec<String>> {
    let pattern = get_regex!(r"^(-?)([0-9]+([.,])[0-9]+)e-([0-9]{1,4})$");
    let [sign, mantissa, separator, exponent] = capture_groups(pattern, text)?;
    let mut values = Vec::new();
    for precision in 1..=5 {
        let rounded = format!("{:.precision$e}", parse_for_rounding(mantissa)?);
        let (padded, shift) = rounded.split_once('e')?;
        let exponent = exponent.parse::<i32>().ok()? - shift.parse::<i32>().ok()?;
        for digits in [padded, padded.trim_end_matches('0').trim_end_matches('.')] {
            values.push(format!("{sign}{digits}e-{exponent:02}").replace('.', separator));
        }
    }
    Some(values)
}

fn capture_groups<'a, const N: usize>(regex: &regex::Regex, text: &'a str) -> Option<[&'a str; N]> {
    // A search for captures allocates even if nothing matches.
    let groups = regex.is_match(text).then(|| regex.captures(text))??;
    Some(groups.extract().1)
}

/// Spreadsheets round a tie away from zero, so the result is slightly larger than `number`.
fn parse_for_rounding(number: &str) -> Option<f64> {
    Some(number.replace(',', ".").parse::<f64>().ok()?.next_up())
}

fn format_date(text: &str) -> Option<String> {
    let pattern = get_regex!(r"^(-?)([0-9]{3,})-0*([1-9]|1[0-2])-0*([12]?[0-9]|3[01])([ t].*|)$");
    let [sign, year, month, day, time] = capture_groups(pattern, text)?;
    let year = year.parse::<u64>().ok()? % FIELD_MODULUS;
    Some(format!("{sign}{year:04}-{month:0>2}-{day:0>2}{time}"))
}

/// `precision` is the number of decimals, if `text` has any. `bias` decides a tie.
fn format_time(text: &str, modulus: u64, precision: usize, bias: fn(f64) -> f64) -> Option<String> {
    text.find(':')?;
    let parse_field = |digits: &str| Some(digits.parse::<u64>().ok()? % modulus);
    let pattern = get_regex!(r"^(-?)([0-9]+:|)([0-9]+):([0-9]+)([.,][0-9]+|)( ?[ap]m|)$");
    let [sign, hours, minutes, seconds, decimals, suffix] = capture_groups(pattern, text)?;
    let mut total_seconds = parse_field(minutes)? * 60 + parse_field(seconds)?;
    let decimals = match decimals.get(..1) {
        Some(separator) => {
            let rounded = format!(
                "{:.precision$}",
                bias(decimals.replace(',', ".").parse().ok()?).abs()
            );
            total_seconds += u64::from(rounded.starts_with('1'));
            [separator, &rounded[2..]].concat()
        }
        // Hours and minutes get seconds, and so another notation.
        None if hours.is_empty() => return None,
        None => String::new(),
    };
    let hours = match hours.strip_suffix(':') {
        Some(digits) => match parse_field(digits)? + total_seconds / 3600 {
            hours if suffix.is_empty() => format!("{hours:02}:"),
            hours => format!("{:02}:", (hours + 11) % 12 + 1),
        },
        None => String::new(),
    };
    let (minutes, seconds) = (total_seconds / 60 % 60, total_seconds % 60);
    Some(format!(
        "{sign}{hours}{minutes:02}:{seconds:02}{decimals}{suffix}"
    ))
}

/// Rounds a mixed number such as `4 12/23` to the nearest one with at most `max_denominator`.
fn format_fraction(text: &str, max_denominator: u8) -> Option<String> {
    let pattern = get_regex!(r"^(-?)([0-9]+) ([0-9]+)/(0*[1-9][0-9]*)$");
    let [sign, numbers @ ..] = capture_groups::<4>(pattern, text)?;
    let [whole, numerator, denominator] = numbers.map(|it| it.parse::<f64>().ok());
    let value = whole? + numerator? / denominator?;
    let compute_error =
        |[numerator, denominator]: &[f64; 2]| (numerator / denominator - value.fract()).abs();
    let [numerator, denominator] = (1..=max_denominator)
        .map(|it| [(value.fract() * f64::from(it)).round(), f64::from(it)])
        .min_by(|left, right| compute_error(left).total_cmp(&compute_error(right)))?;
    (denominator > 1.0).then(|| format!("{sign}{} {numerator}/{denominator}", value.trunc()))
}

/// Rounds a percentage or an amount with a currency symbol to two decimals.
fn format_quantity(text: &str) -> Option<String> {
    get_regex!(r"[%\p{Sc}]").find(text)?;
    let pattern = get_regex!(r"^(.*?)([0-9]+([.,])[0-9]+)([^0-9]*)$");
    let [prefix, number, separator, suffix] = capture_groups(pattern, text)?;
    // No currency symbol before a number has that many letters, so a spreadsheet keeps the text.
    if get_regex!(r"\p{L}{5}").is_match(prefix) {
        return None;
    }
    let value = parse_for_rounding(number)?;
    let number = if prefix.contains(|it: char| it.is_ascii_digit()) {
        format!("{value:06.2}")
    } else {
        format!("{value:.2}")
    };
    Some([prefix, &number.replace('.', separator), suffix].concat())
}

/// The same for a locale in which the separator groups thousands.
fn format_grouped_quantity(text: &str) -> Option<String> {
    let pattern = get_regex!(r"^([^0-9]*[0-9]+)([.,])([0-9]{3})(e-[0-9]+|[^0-9]*)$");
    let [thousands, separator, units, suffix] = capture_groups(pattern, text)?;
    let ungrouped = format!("{thousands}{units}{separator}0{suffix}");
    format_quantity(&ungrouped).or_else(|| format_exponential(&ungrouped))
}

/// A positive exponent is displayed with its sign, and no file accepts such a reference.
fn format_exponential(text: &str) -> Option<String> {
    let pattern = get_regex!(r"^(-?)([0-9]+([.,])[0-9]+e-[0-9]+)$");
    let [sign, number, separator] = capture_groups(pattern, text)?;
    let number = format!("{:.2e}", parse_for_rounding(number)?).replace('.', separator);
    let (mantissa, exponent) = number.split_once("e-")?;
    Some(format!("{sign}{mantissa}e-{exponent:0>2}"))
}
