//! Adds objects to the archive. It deletes nothing.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use morrow_crypto::SigningKey;

use crate::Archive;
use crate::archive::intersect_ranges;
use crate::builder::EncodedObject;
use crate::catalog::{ARCHIVE_SUFFIX, CatalogEntry, INDEX_SUFFIX};
use crate::error::{Result, ignore_damage};
use crate::store::write_verified;

/// Writes to an archive. Uploads and repairs may use it concurrently.
pub struct Publisher {
    pub(crate) archive: Arc<Archive>,
    pub(crate) key: SigningKey,
    /// Held while a record is read, changed and written. An update that another process overwrites
    /// is damage, which the scrub repairs from the intact objects.
    record_lock: Mutex<()>,
}

impl Publisher {
    /// `key` must be the signer of `archive`.
    pub fn new(archive: Arc<Archive>, key: SigningKey) -> Self {
        assert_eq!(key.public_key(), archive.signer);
        Self {
            archive,
            key,
            record_lock: Mutex::default(),
        }
    }

    /// The heights count as covered only once the object, its index and both records were read back.
    pub fn publish_object(&self, object: &EncodedObject) -> Result<()> {
        let (archive, heights) = (&self.archive, &object.entry.heights);
        // This fails before any write if another node has taken the URL.
        archive.read_coverage(heights.start)?;
        self.check_links(&object.entry)?;
        for (suffix, bytes) in [
            (ARCHIVE_SUFFIX, &object.archive),
            (INDEX_SUFFIX, &object.index),
        ] {
            write_verified(
                &*archive.store,
                &archive.get_object_name(heights, suffix),
                bytes.clone(),
            )?;
        }
        let guard = self
            .record_lock
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let mut catalog = Arc::unwrap_or_clone(archive.read_catalog(heights.start)?);
        catalog.insert(heights.clone(), object.entry.clone());
        let name = archive.get_catalog_name(heights.start);
        self.write_record(&name, &Vec::from_iter(catalog.iter()))?;
        archive.catalogs.insert(name, Arc::new(catalog));
        drop(guard);
        self.record_coverage(heights.clone())?;
        let summaries = archive.list_summaries(heights.start);
        archive.lock_state().suspect_summaries.extend(summaries);
        Ok(())
    }

    /// Records that `heights`, which are in one generation, are intact. It also restores a lost record.
    pub(crate) fn record_coverage(&self, heights: Range<u64>) -> Result<()> {
        let archive = &self.archive;
        let _guard = self
            .record_lock
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let (stored, generation) = (
            archive.read_coverage(heights.start)?,
            archive.get_generation(heights.start).0,
        );
        let mut coverage = stored.clone();
        coverage.extend(
            archive
                .get_covered_heights()?
                .overlapping(generation)
                .map(|it| intersect_ranges(it, generation)),
        );
        coverage.insert(heights.clone());
        if coverage != stored {
            self.write_record(
                &archive.get_coverage_name(heights.start),
                &Vec::from_iter(coverage),
            )?;
        }
        archive.add_covered_heights(heights.clone());
        archive.lock_state().damaged.remove(heights);
        Ok(())
    }

    fn check_links(&self, entry: &CatalogEntry) -> Result<()> {
        let (archive, Range { start, end }) = (&self.archive, entry.heights.clone());
        let covered = archive.get_covered_heights()?;
        let find_entry = |height| match covered.contains(&height) {
            true => ignore_damage(archive.find_object(height).map(|it| it.entry)),
            false => Ok(None),
        };
        if find_entry(start - 1)?
            .is_some_and(|it| it.heights.end == start && it.last_digest != entry.previous_digest)
        {
            return Err(archive.report_fork(start - 1));
        }
        if find_entry(end)?
            .is_some_and(|it| it.heights.start == end && it.previous_digest != entry.last_digest)
        {
            return Err(archive.report_fork(end - 1));
        }
        Ok(())
    }
}
