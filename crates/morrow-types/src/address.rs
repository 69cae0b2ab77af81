//! The text by which people exchange an account's public key.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use morrow_crypto::PublicKey;

const PREFIX: Hrp = Hrp::parse_unchecked("morrow");

/// A public key in Bech32m (BIP 350), whose checksum exposes any four wrong characters.
///
/// Parsing also accepts the hexadecimal key, which has no checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address(pub PublicKey);

/// A reason why text is no [`Address`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AddressError {
    #[error(
        "the address has a wrong checksum, so a character is wrong, missing or in another letter case"
    )]
    WrongChecksum,
    #[error(
        "expected an address of 65 characters that starts with morrow1, or a public key of 64 hexadecimal digits"
    )]
    Malformed,
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        if !text
            .get(..PREFIX.len())
            .is_some_and(|it| it.eq_ignore_ascii_case(PREFIX.as_str()))
        {
            return text.parse().map(Self).map_err(|_| AddressError::Malformed);
        }
        let checked =
            CheckedHrpstring::new::<Bech32m>(text).map_err(|_| AddressError::WrongChecksum)?;
        let bytes = Vec::from_iter(checked.byte_iter()).try_into().ok();
        // The comparison rules out a longer prefix and padding bits that are not zero.
        (bytes.map(|bytes| Self(PublicKey(bytes))))
            .filter(|address| address.to_string().eq_ignore_ascii_case(text))
            .ok_or(AddressError::Malformed)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(formatter, PREFIX, &self.0.0).map_err(|_| fmt::Error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "morrow1qqqsyqcyq5rqwzqfpg9scrgwpugpzysnzs23v9ccrydpk8qarc0syd7083";

    #[test]
    fn address_and_hexadecimal_key_name_one_account() {
        let address = Address(PublicKey(std::array::from_fn(|index| index as u8)));
        assert_eq!(address.to_string(), TEXT);
        for text in [TEXT, &TEXT.to_uppercase(), &address.0.to_string()] {
            assert_eq!(text.parse(), Ok(address));
        }
    }

    #[test]
    fn wrong_missing_added_or_swapped_character_is_refused() {
        for index in 0..TEXT.len() {
            let (start, character, end) =
                (&TEXT[..index], &TEXT[index..=index], &TEXT[index + 1..]);
            let (next, rest) = end.split_at(end.len().min(1));
            let mut texts = vec![
                start.to_owned(),
                format!("{start}{end}"),
                format!("{start}{next}{character}{rest}"),
            ];
            for other in ('!'..='~').chain(['é']) {
                texts.extend([
                    format!("{start}{other}{end}"),
                    format!("{start}{other}{character}{end}"),
                ]);
            }
            for text in texts.iter().filter(|text| *text != TEXT) {
                assert!(text.parse::<Address>().is_err(), "{text}");
            }
        }
    }
}
