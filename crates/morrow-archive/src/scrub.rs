//! Finds missing and altered objects, and objects that are intact again. It writes nothing.

use std::io::ErrorKind;
use std::ops::Range;

use rangemap::RangeSet;

use crate::Archive;
use crate::archive::{intersect_ranges, subtract_heights};
use crate::catalog::{ARCHIVE_SUFFIX, INDEX_SUFFIX, Object};
use crate::error::{Result, StoreError};

/// The limit on the directories that one call compares with an incomplete coverage.
const MAX_UNRECORDED_DIRECTORIES: usize = 64;

/// Where a scrub continues. It runs upward and wraps around.
pub(crate) struct ScrubCursor {
    height: u64,
    /// The end of the heights when the pass began. They can grow faster than the scrub reads.
    end_height: Option<u64>,
}

impl ScrubCursor {
    /// With a random `seed`, a node that restarts often still reaches every height.
    pub fn new(seed: u64) -> Self {
        Self {
            height: seed,
            end_height: None,
        }
    }

    /// Returns the next of `heights`, and moves beyond it, so that a failure does not stop the scrub.
    fn take_height(&mut self, heights: &RangeSet<u64>) -> Option<u64> {
        let (first_height, current_end) = (heights.first()?.start, heights.last()?.end);
        if self.end_height.is_none() {
            (self.height, self.end_height) = (self.height % current_end, Some(current_end));
        }
        let next = heights.overlapping(self.height..u64::MAX).next();
        let next = next.map(|it| it.start.max(self.height));
        let height = next
            .filter(|it| Some(*it) < self.end_height)
            .unwrap_or_else(|| {
                self.end_height = Some(current_end);
                first_height
            });
        self.height = height + 1;
        Some(height)
    }
}

/// The result of reading one object.
pub(crate) struct ObjectCheck {
    pub heights: Range<u64>,
    pub byte_count: u64,
    pub is_intact: bool,
}

impl Archive {
    /// Compares the listing of the next directory with its catalog. Returns whether that found new damage.
    pub(crate) fn scrub_directory(&self, cursor: &mut ScrubCursor) -> Result<bool> {
        let Some(height) = cursor.take_height(&self.get_covered_heights()?) else {
            return Ok(false);
        };
        cursor.height = self.get_directory_heights(height).end;
        self.check_directory(height)
    }

    /// Verifies every byte of the next object at `heights`.
    pub(crate) fn scrub_object(
        &self,
        cursor: &mut ScrubCursor,
        heights: &RangeSet<u64>,
    ) -> Result<Option<ObjectCheck>> {
        let Some(height) = cursor.take_height(heights) else {
            return Ok(None);
        };
        let check = self.check_object(height)?;
        cursor.height = check.heights.end;
        Ok(Some(check))
    }

    /// Verifies the objects in which reads have found damage, because one failed read proves none.
    pub fn scrub_suspects(&self) -> Result<()> {
        let (heights, mut end_height) = (std::mem::take(&mut self.lock_state().suspect_heights), 0);
        for height in heights {
            if height >= end_height && !self.get_damaged_heights().contains(&height) {
                self.check_directory(height)?;
                end_height = self.check_object(height)?.heights.end;
            }
        }
        Ok(())
    }

    /// Checks the directories of the heights that have disappeared from the coverage.
    pub(crate) fn scrub_unrecorded_heights(&self) -> Result<()> {
        let state = self.lock_state();
        let known = &(&state.recorded | &state.unrecorded) | &state.damaged;
        let mut heights = subtract_heights(&state.covered, &known);
        drop(state);
        for _ in 0..MAX_UNRECORDED_DIRECTORIES {
            let Some(height) = heights.first().map(|it| it.start) else {
                break;
            };
            heights.remove(self.get_directory_heights(height));
            self.check_directory(height)?;
        }
        Ok(())
    }

    /// Verifies every byte of the covered objects at `heights`, so that [`Self::get_intact_heights`]
    /// is current there.
    pub fn verify_heights(&self, heights: &Range<u64>) -> Result<()> {
        let mut remaining = self.clip_heights(&self.get_covered_heights()?, heights);
        while let Some(height) = remaining.first().map(|it| it.start) {
            remaining.remove(self.check_object(height)?.heights);
        }
        Ok(())
    }

    /// Marks the object at `height`, which must be covered, as intact or damaged.
    pub(crate) fn check_object(&self, height: u64) -> Result<ObjectCheck> {
        let (catalog, directory) = (
            self.read_catalog(height)?,
            self.get_directory_heights(height),
        );
        let gap = (catalog.gaps(&(height..directory.end)).next()).filter(|it| it.start == height);
        if let Some(heights) = gap {
            self.check_directory(height)?;
            return Ok(ObjectCheck {
                heights,
                byte_count: 0,
                is_intact: false,
            });
        }
        let object = self.find_object(height)?;
        let is_intact = self.is_object_intact(&object)?;
        let heights = self.clip_heights(&RangeSet::from([object.heights.clone()]), &directory);
        let mut state = self.lock_state();
        state.damaged = match is_intact {
            true => subtract_heights(&state.damaged, &heights),
            false => &state.damaged | &(&heights & &state.covered),
        };
        Ok(ObjectCheck {
            byte_count: object.entry.archive_bytes + object.entry.table.get_end(),
            heights: object.heights,
            is_intact,
        })
    }

    /// An object is also damaged if the store refuses it twice, and serves its catalog after each
    /// refusal. A timeout does not count, because a slow store still serves small objects.
    fn is_object_intact(&self, object: &Object) -> Result<bool> {
        for _ in 0..2 {
            match self.read_whole_object(object) {
                Ok(()) => return Ok(true),
                Err(StoreError::Damaged(_)) => break,
                Err(StoreError::Unavailable(error)) if error.kind() != ErrorKind::TimedOut => {
                    self.read_catalog(object.heights.start)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    fn read_whole_object(&self, object: &Object) -> Result<()> {
        let table = object.read_table()?;
        for index in [&table.keys, &table.senders] {
            index.read_entries(&*self.store, &object.get_name(INDEX_SUFFIX))?;
        }
        let frames = table.frames.iter().map(|(_, extent)| extent);
        (frames.chain(&table.other_extents))
            .try_for_each(|it| object.read_value(*it, ARCHIVE_SUFFIX, |_| Some(())))
    }

    /// Returns the heights of the directory of `height` whose objects are cataloged and have the right size.
    pub(crate) fn list_present_heights(&self, height: u64) -> Result<RangeSet<u64>> {
        // An upload writes its objects before the catalog, so the listing must come second.
        let catalog = self.read_catalog(height)?;
        let sizes = self.store.list_directory(&self.get_directory(height))?;
        let get_size = |name: &str| sizes.get(name.rsplit('/').next()?).copied();
        let mut summaries = self.list_summaries(height);
        summaries.retain(|id| {
            let names = self.get_summary_names(*id);
            names
                .iter()
                .any(|it| it.starts_with(&self.get_directory(height)) && get_size(it).is_none())
        });
        self.lock_state().suspect_summaries.extend(summaries);
        let present = catalog.iter().filter(|(_, entry)| {
            [ARCHIVE_SUFFIX, INDEX_SUFFIX]
                .map(|suffix| get_size(&self.get_object_name(&entry.heights, suffix)))
                == [entry.archive_bytes, entry.table.get_end()].map(Some)
        });
        let directory = self.get_directory_heights(height);
        Ok(present
            .map(|(heights, _)| intersect_ranges(heights, &directory))
            .filter(|it| !it.is_empty())
            .collect())
    }

    /// Marks the covered heights that the directory of `height` lacks as damaged, and notes the heights
    /// that only the coverage lacks. Returns whether it has found new damage.
    pub(crate) fn check_directory(&self, height: u64) -> Result<bool> {
        let directory = self.get_directory_heights(height);
        let covered = self.clip_heights(&self.get_covered_heights()?, &directory);
        let present = self.clip_heights(&self.list_present_heights(height)?, &directory);
        let mut state = self.lock_state();
        let unrecorded = subtract_heights(&present, &state.recorded);
        state.unrecorded.remove(directory);
        state.unrecorded.extend(unrecorded);
        let damaged = &state.damaged | &subtract_heights(&covered, &present);
        Ok(std::mem::replace(&mut state.damaged, damaged) != state.damaged)
    }
}
