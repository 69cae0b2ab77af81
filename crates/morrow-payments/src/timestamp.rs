//! A time that users read and type.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// Milliseconds since the Unix epoch, on the scale of block time. Its text is RFC 3339.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Timestamp(pub u64);

/// Text that is no [`Timestamp`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected an RFC 3339 time from 1970 on with its time zone, such as 2027-01-08T09:30:00Z or 2027-01-08T10:30:00+01:00"
)]
pub struct InvalidTimestamp;

impl FromStr for Timestamp {
    type Err = InvalidTimestamp;

    fn from_str(text: &str) -> Result<Self, InvalidTimestamp> {
        let time = text.parse::<jiff::Timestamp>().ok();
        let unix_ms = time.and_then(|time| time.as_millisecond().try_into().ok());
        unix_ms.map(Self).ok_or(InvalidTimestamp)
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.try_into().map(jiff::Timestamp::from_millisecond) {
            Ok(Ok(time)) => time.fmt(formatter),
            _ => write!(formatter, "Unix time {} ms", self.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_its_zone_and_survives_printing() {
        let expected = Timestamp(1_799_400_600_250);
        for text in [
            "2027-01-08T09:30:00.25Z",
            "2027-01-08t10:30:00.250999+01:00",
            "2027-01-08 04:30:00,250-05:00",
            &expected.to_string(),
        ] {
            assert_eq!(text.parse(), Ok(expected), "{text}");
        }
        for text in [
            "2027-01-08",
            "2027-01-08T09:30:00",
            "1969-12-31T00:00:00Z",
            "now",
        ] {
            assert_eq!(text.parse::<Timestamp>(), Err(InvalidTimestamp), "{text}");
        }
    }
}
