//! Newtypes for views, heights and validators.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The smallest network that tolerates one fault.
pub const MIN_VALIDATORS: usize = 4;
/// The largest supported network.
pub const MAX_VALIDATORS: usize = 640;
/// The limit on the members that a network ever has, departed ones included.
pub const MAX_MEMBER_IDS: usize = 2 * MAX_VALIDATORS;

macro_rules! define_number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl $name {
            /// Adds `count`, saturating, because peers choose these values.
            pub fn plus(self, count: $inner) -> Self {
                Self(self.0.saturating_add(count))
            }

            /// Subtracts `count`, saturating at zero.
            pub fn minus(self, count: $inner) -> Self {
                Self(self.0.saturating_sub(count))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_number! {
    /// One Simplex iteration. View 0 is genesis.
    View(u64)
}
define_number! {
    /// A position in the finalized chain. Height 0 is genesis.
    Height(u64)
}
define_number! {
    /// A validator's position in one epoch's list of members, from 0. It names its share and lane.
    ValidatorIndex(u16)
}
define_number! {
    /// A member's permanent name, which is never reused. A founder's is its index in genesis.
    MemberId(u16)
}

impl MemberId {
    /// Returns the id for use with slices.
    #[inline]
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }

    /// Returns the member that `address` names. See [`Self::to_address`].
    pub fn from_address(address: ValidatorIndex) -> Self {
        Self(address.0)
    }

    /// Returns the value by which the client API and data directories name the member in every epoch.
    pub fn to_address(self) -> ValidatorIndex {
        ValidatorIndex(self.0)
    }
}

impl ValidatorIndex {
    /// Returns the index for use with slices.
    #[inline]
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}

/// A set of validator indexes or member addresses below [`MAX_MEMBER_IDS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct ValidatorSet {
    /// It is first, so that it shares a cache line with the words in use.
    count: u16,
    words: [u64; MAX_MEMBER_IDS.div_ceil(64)],
}

impl ValidatorSet {
    /// Adds `index` and returns whether it was absent.
    #[inline]
    pub fn insert(&mut self, index: ValidatorIndex) -> bool {
        let is_new = !self.contains(index);
        self.words[index.as_usize() / 64] |= 1 << (index.0 % 64);
        self.count += u16::from(is_new);
        is_new
    }

    /// Removes `index`.
    pub fn remove(&mut self, index: ValidatorIndex) {
        self.count -= u16::from(self.contains(index));
        self.words[index.as_usize() / 64] &= !(1 << (index.0 % 64));
    }

    /// Returns the members that are not in `other`.
    pub fn subtract(self, other: Self) -> Self {
        Self::from_words(std::array::from_fn(|index| {
            self.words[index] & !other.words[index]
        }))
    }

    fn from_words(words: [u64; MAX_MEMBER_IDS.div_ceil(64)]) -> Self {
        let count = words.iter().map(|word| word.count_ones() as u16).sum();
        Self { words, count }
    }

    /// Returns the members of both sets.
    pub fn union(self, other: Self) -> Self {
        Self::from_words(std::array::from_fn(|index| {
            self.words[index] | other.words[index]
        }))
    }

    /// Returns the members that are also in `other`.
    pub fn intersect(self, other: Self) -> Self {
        self.subtract(self.subtract(other))
    }

    /// Returns whether `index` is in the set.
    #[inline]
    pub fn contains(&self, index: ValidatorIndex) -> bool {
        let word = self.words.get(index.as_usize() / 64);
        word.is_some_and(|word| word & (1 << (index.0 % 64)) != 0)
    }

    /// Returns the number of members.
    #[inline]
    pub fn len(&self) -> usize {
        usize::from(self.count)
    }

    /// Returns whether the set has no member.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Iterates over the members in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let (mut words, mut word_index) = (self.words, 0);
        std::iter::from_fn(move || {
            while *words.get(word_index)? == 0 {
                word_index += 1;
            }
            let bit_index = words[word_index].trailing_zeros() as usize;
            words[word_index] &= words[word_index] - 1;
            Some(ValidatorIndex((word_index * 64 + bit_index) as u16))
        })
    }
}

impl BorshSerialize for ValidatorSet {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let last_index = self.words.iter().rposition(|word| *word != 0);
        BorshSerialize::serialize(
            &self.words[..last_index.map_or(0, |index| index + 1)],
            writer,
        )
    }
}

impl BorshDeserialize for ValidatorSet {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut words = Self::default().words;
        let word_count = u32::deserialize_reader(reader)? as usize;
        let describe_excess = || format!("a validator set of {word_count} words is too long");
        for word in
            (words.get_mut(..word_count)).ok_or_else(|| std::io::Error::other(describe_excess()))?
        {
            *word = u64::deserialize_reader(reader)?;
        }
        if words[..word_count].last() == Some(&0) {
            return Err(std::io::Error::other(
                "a validator set ends with an empty word",
            ));
        }
        Ok(Self::from_words(words))
    }
}

impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indexes: I) -> Self {
        let mut set = Self::default();
        for index in indexes {
            set.insert(index);
        }
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validator_set_has_one_encoding() {
        for (words, expected) in [(&[][..], true), (&[0, 1], true), (&[1u64, 0], false)] {
            let result = borsh::from_slice::<ValidatorSet>(&borsh::to_vec(words).unwrap());
            assert_eq!(result.is_ok(), expected, "words={words:?}");
        }
    }
}
