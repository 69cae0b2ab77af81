//! Converts between decimal amounts and minor units, by the exponents of ISO 4217.

use morrow_types::Currency;

/// A reason why text is no decimal amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DecimalError {
    #[error("ISO 4217 defines no minor unit for {0}")]
    UnknownExponent(Currency),
    #[error(
        "expected digits and at most one decimal separator, such as 1250.75, without a sign, a symbol or grouping"
    )]
    Malformed,
    #[error(
        "its separator may mark thousands or decimals; remove it, or write a point and the {1} decimals of {0}"
    )]
    AmbiguousSeparator(Currency, usize),
    #[error("it has more than the {1} decimals of {0}")]
    TooPrecise(Currency, usize),
    #[error("it is too large")]
    TooLarge,
}

pub(crate) fn find_iso_currency(currency: Currency) -> Option<iso_currency::Currency> {
    iso_currency::Currency::from_code(str::from_utf8(currency.as_bytes()).ok()?)
}

fn find_exponent(currency: Currency) -> Option<usize> {
    find_iso_currency(currency)?.exponent().map(usize::from)
}

/// Returns the minor units of `text`, which is in whole units of `currency`. Nothing is rounded.
pub fn parse_decimal_amount<T: TryFrom<u128>>(
    text: &str,
    currency: Currency,
) -> Result<T, DecimalError> {
    let exponent = find_exponent(currency).ok_or(DecimalError::UnknownExponent(currency))?;
    let (units, decimals) = text.split_once(['.', ',']).unwrap_or((text, "0"));
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
    if !is_number(units) || !is_number(decimals) {
        return Err(DecimalError::Malformed);
    }
    if decimals.len() == 3 && (exponent != 3 || text.contains(',')) {
        return Err(DecimalError::AmbiguousSeparator(currency, exponent));
    }
    let decimals = decimals.trim_end_matches('0');
    if decimals.len() > exponent {
        return Err(DecimalError::TooPrecise(currency, exponent));
    }
    let minor_units = format!("{units}{decimals:0<exponent$}").parse::<u128>();
    (minor_units.ok().and_then(|it| it.try_into().ok())).ok_or(DecimalError::TooLarge)
}

/// Returns text such as `12.50 EUR (1250 minor units)`.
pub fn format_amount(minor_units: u128, currency: Currency) -> String {
    let Some(exponent @ 1..) = find_exponent(currency) else {
        return format!("{minor_units} minor units of {currency}");
    };
    let scale = 10u128.pow(exponent as u32);
    let (units, decimals) = (minor_units / scale, minor_units % scale);
    format!("{units}.{decimals:0exponent$} {currency} ({minor_units} minor units)")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_amount(text: &str) -> Result<u64, DecimalError> {
        let (amount, currency) = text.rsplit_once(' ').unwrap();
        parse_decimal_amount(amount, currency.parse().unwrap())
    }

    #[test]
    fn exponent_of_the_currency_scales_the_amount() {
        for (text, expected) in [
            ("850 EUR", 85_000),
            ("12.5 EUR", 1250),
            ("12,05 eur", 1205),
            ("12.5000 EUR", 1250),
            ("850.00 JPY", 850),
            ("1.250 KWD", 1250),
            ("0.0001 CLF", 1),
            ("184467440737095516.15 USD", u64::MAX),
        ] {
            assert_eq!(parse_amount(text), Ok(expected), "{text}");
        }
        assert_eq!(
            format_amount(1205, "EUR".parse().unwrap()),
            "12.05 EUR (1205 minor units)"
        );
    }

    #[test]
    fn ambiguous_or_inexact_amount_names_the_cause() {
        for (texts, expected) in [
            (
                &["1.000 EUR", "1,250 EUR", "1,250 KWD", "1.000 JPY"][..],
                "may mark thousands",
            ),
            (&["12.5001 EUR", "0.5 JPY"], "more than the"),
            (
                &[
                    "1,250.00 EUR",
                    "1 250 EUR",
                    "-1 EUR",
                    "1e3 EUR",
                    ".5 EUR",
                    "5. EUR",
                    "€5 EUR",
                ],
                "expected digits",
            ),
            (&["184467440737095516.16 USD"], "too large"),
            (&["1 EUE", "1 XAU"], "no minor unit"),
        ] {
            for text in texts {
                let message = parse_amount(text).unwrap_err().to_string();
                assert!(message.contains(expected), "{text}: {message}");
            }
        }
    }
}
