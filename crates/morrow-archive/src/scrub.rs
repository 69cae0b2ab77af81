//! Finds missing and altered objects, and objects that are intact again.

use std::ops::Range;

use rangemap::RangeSet;

use crate::archive::intersect_ranges;
use crate::catalog::{ARCHIVE_SUFFIX, INDEX_SUFFIX};
use crate::error::{Result, ignore_damage};
use crate::{Archive, Publisher};

/// Where a scrub continues. It runs upward and wraps around.
pub struct ScrubCursor(u64);

impl ScrubCursor {
    /// With a random `seed`, a node that restarts often still reaches every height.
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    fn find_height(&self, covered: &RangeSet<u64>) -> Option<u64> {
        let height = self.0 % covered.last()?.end;
        Some(
            covered
                .overlapping(height..u64::MAX)
                .next()?
                .start
                .max(height),
        )
    }
}

impl Publisher {
    /// Compares the listing of the next directory with its catalog. Returns whether that found new damage.
    pub fn scrub_directory(&self, cursor: &mut ScrubCursor) -> Result<bool> {
        let Some(height) = cursor.find_height(&self.archive.get_covered_heights()?) else {
            return Ok(false);
        };
        let has_damage = self.archive.check_directory(height)?;
        cursor.0 = self.archive.get_directory_heights(height).end.min(
            self.archive
                .get_covered_heights()?
                .last()
                .map_or(0, |it| it.end),
        );
        Ok(has_damage)
    }

    /// Verifies every byte of the next object, and returns their number.
    pub fn scrub_object(&self, cursor: &mut ScrubCursor) -> Result<u64> {
        let Some(height) = cursor.find_height(&self.archive.get_covered_heights()?) else {
            return Ok(0);
        };
        let (end_height, byte_count) = self.check_object(height)?;
        cursor.0 = end_height;
        Ok(byte_count)
    }

    /// Verifies the objects in which reads have found damage, because one failed read proves none.
    pub fn scrub_suspects(&self) -> Result<()> {
        let archive = &self.archive;
        let (heights, mut end_height) =
            (std::mem::take(&mut archive.lock_state().suspect_heights), 0);
        for height in heights {
            if height >= end_height && !archive.get_damaged_heights().contains(&height) {
                archive.check_directory(height)?;
                (end_height, _) = self.check_object(height)?;
            }
        }
        Ok(())
    }

    /// Marks the object at `height` as intact or damaged. Returns the height after it, and its size.
    fn check_object(&self, height: u64) -> Result<(u64, u64)> {
        let archive = &self.archive;
        if !archive.read_catalog(height)?.contains_key(&height) {
            archive.check_directory(height)?;
            let end_height = archive
                .get_damaged_heights()
                .get(&height)
                .map_or(height + 1, |it| it.end);
            return Ok((end_height.min(archive.get_directory_heights(height).end), 0));
        }
        let object = archive.find_object(height)?;
        let verify_bytes = || {
            let table = object.read_table()?;
            for index in [&table.keys, &table.senders] {
                index.read_entries(&*archive.store, &object.get_name(INDEX_SUFFIX))?;
            }
            let mut extents = table
                .frames
                .iter()
                .map(|(_, extent)| extent)
                .chain(&table.other_extents);
            extents.try_for_each(|it| object.read_value(*it, ARCHIVE_SUFFIX, |_| Some(())))
        };
        match ignore_damage(verify_bytes())? {
            Some(()) => self.record_coverage(object.heights.clone())?,
            None => archive.lock_state().damaged.insert(object.heights.clone()),
        }
        Ok((
            object.heights.end,
            object.entry.archive_bytes + object.entry.table.get_end(),
        ))
    }
}

impl Archive {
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

    fn check_directory(&self, height: u64) -> Result<bool> {
        let (covered, directory) = (
            self.get_covered_heights()?,
            self.get_directory_heights(height),
        );
        let absent: Vec<Range<u64>> = self
            .list_present_heights(height)?
            .gaps(&directory)
            .collect();
        let mut state = self.lock_state();
        let damaged = &state.damaged | &(&RangeSet::from_iter(absent) & &covered);
        Ok(std::mem::replace(&mut state.damaged, damaged) != state.damaged)
    }
}
