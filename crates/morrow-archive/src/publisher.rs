//! Adds objects to the archive. It deletes nothing.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use morrow_crypto::SigningKey;
use morrow_storage::BlockReader;
use rangemap::RangeSet;

use crate::Archive;
use crate::archive::subtract_heights;
use crate::builder::EncodedObject;
use crate::catalog::{ARCHIVE_SUFFIX, CatalogEntry, INDEX_SUFFIX};
use crate::error::{Result, StoreError, ignore_damage};
use crate::retention::Task;
use crate::store::write_verified;

/// Writes to an archive. Uploads and repairs may use it concurrently.
pub struct Publisher {
    pub(crate) archive: Arc<Archive>,
    pub(crate) key: SigningKey,
    /// Held while a record is read, changed and written. An update that another process overwrites
    /// is damage, which the scrub repairs from the intact objects.
    record_lock: Mutex<()>,
    pub(crate) awaited_epochs: Mutex<RangeSet<u64>>,
    /// The argument of [`Self::defer_first_object`], for as long as it applies.
    deferral: Mutex<Option<Box<dyn Fn() -> bool + Send>>>,
}

impl Publisher {
    /// `key` must be the signer of `archive`.
    pub fn new(archive: Arc<Archive>, key: SigningKey) -> Self {
        assert_eq!(key.public_key(), archive.signer);
        Self {
            archive,
            key,
            record_lock: Mutex::default(),
            awaited_epochs: Mutex::default(),
            deferral: Mutex::default(),
        }
    }

    /// Keeps an empty store empty until `is_network_running` returns true.
    ///
    /// After a disaster, an unmounted volume or a wrong URL can hide later blocks than any disk has.
    /// A recovery notices that only while the store is empty.
    pub fn defer_first_object(&self, is_network_running: impl Fn() -> bool + Send + 'static) {
        *self.deferral.lock().unwrap_or_else(PoisonError::into_inner) =
            Some(Box::new(is_network_running));
    }

    fn check_deferral(&self) -> Result<()> {
        let mut deferral = self.deferral.lock().unwrap_or_else(PoisonError::into_inner);
        if (deferral.as_ref()).is_some_and(|is_network_running| !is_network_running())
            && !self.archive.has_any_generation()?
        {
            return Err(StoreError::EmptyStore);
        }
        *deferral = None;
        Ok(())
    }

    /// Publishes `object`, which has blocks of `blocks`. After a failure, the archive counts as no copy
    /// until a later call succeeds.
    pub fn upload_object(&self, object: &EncodedObject, blocks: &BlockReader) -> Result<()> {
        (self.archive).finish_task(Task::Upload, blocks, self.publish_object(object))
    }

    /// The heights count as covered only once the object, its index and both records were read back.
    pub(crate) fn publish_object(&self, object: &EncodedObject) -> Result<()> {
        let (archive, heights) = (&self.archive, &object.entry.heights);
        // This fails before any write if another node has taken the URL.
        archive.read_coverage(heights.start)?;
        self.check_deferral()?;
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
        self.record_coverage(&RangeSet::from([heights.clone()]))?;
        archive.lock_state().damaged.remove(heights.clone());
        let summaries = archive.list_summaries(heights.start);
        archive.lock_state().suspect_summaries.extend(summaries);
        Ok(())
    }

    /// Adds `heights`, which the store has just shown, to the coverage.
    pub(crate) fn record_coverage(&self, heights: &RangeSet<u64>) -> Result<()> {
        let archive = &self.archive;
        let _guard = self
            .record_lock
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        for (generation, _) in archive.generations.iter() {
            let added = archive.clip_heights(heights, generation);
            if added.is_empty() {
                continue;
            }
            let stored = archive.read_coverage(generation.start)?;
            let coverage = &stored | &added;
            if coverage != stored {
                let name = archive.get_coverage_name(generation.start);
                self.write_record(&name, &Vec::from_iter(coverage.iter()))?;
            }
            archive.set_recorded_heights(generation, &coverage);
        }
        Ok(())
    }

    /// Stores what the scrub has found: the heights that the coverage has lost, and the damage, which a
    /// later run and the nodes that only read must know too.
    pub(crate) fn record_scrub_results(&self) -> Result<()> {
        let archive = &self.archive;
        let mut state = archive.lock_state();
        let unrecorded = subtract_heights(&std::mem::take(&mut state.unrecorded), &state.damaged);
        let sets = [state.damaged.clone(), state.recorded_damage.clone()];
        drop(state);
        self.record_coverage(&unrecorded)?;
        for (generation, _) in archive.generations.iter() {
            let [damaged, recorded] = sets
                .each_ref()
                .map(|it| archive.clip_heights(it, generation));
            if damaged != recorded {
                let name = archive.get_damage_name(generation.start);
                self.write_record(&name, &Vec::from_iter(damaged.iter()))?;
                let mut state = archive.lock_state();
                state.recorded_damage.remove(generation.clone());
                state.recorded_damage.extend(damaged);
            }
        }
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
