//! A set of validators that allocates only for its second member, which few transfers need.

use morrow_types::{ValidatorIndex, ValidatorSet};

#[derive(Clone, Default)]
pub enum SparseSet {
    #[default]
    Empty,
    One(ValidatorIndex),
    Many(Box<ValidatorSet>),
}

impl SparseSet {
    pub fn contains(&self, index: ValidatorIndex) -> bool {
        match self {
            Self::Empty => false,
            Self::One(member) => *member == index,
            Self::Many(set) => set.contains(index),
        }
    }

    /// Returns whether `index` is new.
    pub fn insert(&mut self, index: ValidatorIndex) -> bool {
        match self {
            Self::Empty => *self = Self::One(index),
            Self::One(member) if *member == index => return false,
            Self::One(member) => {
                *self = Self::Many(ValidatorSet::from_iter([*member, index]).into())
            }
            Self::Many(set) => return set.insert(index),
        }
        true
    }

    pub fn remove(&mut self, index: ValidatorIndex) {
        if let Self::Many(set) = self {
            set.remove(index);
        } else if self.contains(index) {
            *self = Self::Empty;
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::One(_) => 1,
            Self::Many(set) => set.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn to_vec(&self) -> Vec<ValidatorIndex> {
        match self {
            Self::Empty => Vec::new(),
            Self::One(member) => vec![*member],
            Self::Many(set) => set.iter().collect(),
        }
    }
}
