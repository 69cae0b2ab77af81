//! The text and the JSON form of an amount.

use std::fmt;
use std::str::FromStr;

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Many JSON parsers read a number as a double, which rounds some larger integers.
pub const MAX_JSON_NUMBER: u64 = 1 << 53;

/// Minor units. In JSON it is a number up to [`MAX_JSON_NUMBER`], and a string of digits above that.
/// Either form is read for any value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amount(pub u64);

/// Text that is no [`Amount`]. A separator is refused, because 1.000 is a thousand or one, by locale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected a whole number of minor units from 0 to {}, such as 1250 for 12.50",
    u64::MAX
)]
pub struct InvalidAmount;

impl FromStr for Amount {
    type Err = InvalidAmount;

    fn from_str(text: &str) -> Result<Self, InvalidAmount> {
        text.parse().map(Self).map_err(|_| InvalidAmount)
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0 > MAX_JSON_NUMBER {
            serializer.collect_str(&self.0)
        } else {
            serializer.serialize_u64(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AmountVisitor {
            min_string_value: 0,
        })
    }
}

impl Amount {
    /// Refuses a string for a value up to [`MAX_JSON_NUMBER`], as the receipt format does.
    pub fn deserialize_strictly<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AmountVisitor {
            min_string_value: MAX_JSON_NUMBER + 1,
        })
    }
}

struct AmountVisitor {
    min_string_value: u64,
}

impl Visitor<'_> for AmountVisitor {
    type Value = Amount;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(
            "minor units of up to 64 bits, as an integer, or above 2^53 as a string of digits",
        )
    }

    fn visit_u64<E>(self, value: u64) -> Result<Amount, E> {
        Ok(Amount(value))
    }

    /// A sign or a leading zero is refused, because other parsers may read it differently.
    fn visit_str<E: de::Error>(self, text: &str) -> Result<Amount, E> {
        let amount = text
            .parse()
            .ok()
            .filter(|it: &Amount| it.0 >= self.min_string_value && it.0.to_string() == text);
        amount.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_amount_that_a_double_can_round_is_a_string() {
        for (value, expected) in [
            (0, "0"),
            (1 << 53, "9007199254740992"),
            ((1 << 53) + 1, "\"9007199254740993\""),
            (u64::MAX, "\"18446744073709551615\""),
        ] {
            assert_eq!(serde_json::to_string(&Amount(value)).unwrap(), expected);
            for text in [value.to_string(), format!("\"{value}\"")] {
                assert_eq!(serde_json::from_str(&text).ok(), Some(Amount(value)));
            }
        }
        for text in [
            "-1",
            "1.0",
            "1e3",
            "\"01\"",
            "\"+1\"",
            "\"\"",
            "\"1.0\"",
            "18446744073709551616",
        ] {
            assert!(serde_json::from_str::<Amount>(text).is_err(), "{text}");
        }
    }
}
