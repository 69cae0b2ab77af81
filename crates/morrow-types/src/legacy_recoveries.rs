//! The recoveries that releases up to 0.4.0 listed in each block. Later blocks repeat them unchanged.
//!
//! Such a recovery abandoned the blocks above one height, and started a *branch* with a new id.
//! Old segments can still hold those blocks.

use crate::Height;

const MAX_RECOVERY_COUNT: usize = 16;
pub(crate) const MAX_RECOVERY_WORDS: usize = 3 * MAX_RECOVERY_COUNT;
/// Stands for all branches before the last [`MAX_RECOVERY_COUNT`].
const EVICTED_BRANCH_ID: u64 = u64::MAX;

/// The last kept height and the new branch id of each recovery before a block, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LegacyRecoveries(Vec<(Height, u64)>);

impl FromIterator<(Height, u64)> for LegacyRecoveries {
    fn from_iter<T: IntoIterator<Item = (Height, u64)>>(recoveries: T) -> Self {
        Self(recoveries.into_iter().take(MAX_RECOVERY_COUNT).collect())
    }
}

impl LegacyRecoveries {
    /// `words` also holds the [`crate::EarlyRanges`], none of which starts at height 0.
    pub(crate) fn decode(words: &[u64]) -> Self {
        let triples = words.get(1..).unwrap_or_default().as_chunks().0.iter();
        (triples.filter_map(|&[tag, height, id]| (tag == 0).then_some((Height(height), id))))
            .collect()
    }

    pub(crate) fn encode(&self, words: &mut Vec<u64>) {
        words.extend(self.0.iter().flat_map(|&(height, id)| [0, height.0, id]));
    }

    /// Iterates over the heights from which the log has resumed, ascending.
    pub fn iter_heights(&self) -> impl Iterator<Item = Height> {
        self.0.iter().map(|(height, _)| *height)
    }

    /// Returns whether these recoveries have abandoned the block at `height` that lists `recoveries`.
    pub fn excludes_block(&self, height: Height, recoveries: &Self) -> bool {
        match self.find_branch_id(height) {
            // The height of the first recovery is never evicted.
            Some(EVICTED_BRANCH_ID) => {
                self.iter_heights().next() != recoveries.iter_heights().next()
            }
            id => id != recoveries.find_branch_id(height),
        }
    }

    fn find_branch_id(&self, height: Height) -> Option<u64> {
        let recovery = self
            .0
            .iter()
            .rfind(|(kept_height, _)| *kept_height < height);
        recovery.map(|(_, id)| *id)
    }
}
