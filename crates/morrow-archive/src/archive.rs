//! Which heights the archive has, and under which names.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use morrow_crypto::{Curve, Digest, KeyError, PublicKey};
use morrow_storage::ArchiveFrame;
use morrow_types::{LogVerifier, Network, TrustTable};
use quick_cache::sync::Cache;
use rangemap::{RangeMap, RangeSet};

use crate::ObjectStore;
use crate::catalog::{Catalog, ObjectTable};
use crate::error::{Result, StoreError};
use crate::retention::Task;
use crate::summary::SummaryId;

/// About 4 MiB each.
const MAX_CACHED_FRAMES: usize = 12;
/// The limit on cached catalogs, and on cached tables. Each has about 20 KB.
const MAX_CACHED_RECORDS: usize = 128;
const MAX_SUSPECT_HEIGHTS: usize = 1024;

/// The layout of an archive. Only `first_height` and `object_bytes` may change between runs.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveOptions {
    /// Lower heights are neither served nor repaired, so their objects may be deleted.
    pub first_height: u64,
    /// The heights of a directory, which has one catalog.
    pub directory_heights: u64,
    /// The number of directories or summaries that a sender summary of the next level covers.
    pub summary_fanout: u64,
    /// The compressed size at which an object ends.
    pub object_bytes: usize,
}

impl Default for ArchiveOptions {
    fn default() -> Self {
        Self {
            first_height: 1,
            directory_heights: 4096,
            summary_fanout: 32,
            object_bytes: 64 << 20,
        }
    }
}

/// Reads the archive that one key has signed.
pub struct Archive {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) network: Network,
    pub(crate) table: TrustTable,
    /// Prepares the keys of `table`.
    pub(crate) create_verifier: fn(TrustTable) -> std::result::Result<LogVerifier, KeyError>,
    pub(crate) signer: PublicKey,
    pub(crate) options: ArchiveOptions,
    /// A height selects its generation, so the blocks that a later one has abandoned are never read.
    pub(crate) generations: RangeMap<u64, Digest>,
    /// By name.
    pub(crate) catalogs: Cache<String, Arc<Catalog>>,
    pub(crate) tables: Cache<Digest, Arc<ObjectTable>>,
    pub(crate) frames: Cache<Digest, Arc<ArchiveFrame>>,
    state: Mutex<State>,
}

/// No request to the store runs under its lock.
#[derive(Default)]
pub(crate) struct State {
    is_loaded: bool,
    pub fork_height: Option<u64>,
    /// The heights that were ever seen in the store. It never shrinks, so that a lookup in lost
    /// objects answers `busy`, and not `pruned`.
    pub covered: RangeSet<u64>,
    /// The heights that an earlier run has seen in the store.
    earlier_covered: RangeSet<u64>,
    /// The heights in the latest read of the coverage. Only these can count as a copy.
    pub recorded: RangeSet<u64>,
    /// The heights that a scrub has found in the store, although the coverage lacks them.
    pub unrecorded: RangeSet<u64>,
    /// The covered heights whose damage a scrub has confirmed.
    pub damaged: RangeSet<u64>,
    /// The damaged heights that the store's own record lists.
    pub recorded_damage: RangeSet<u64>,
    /// See [`morrow_storage::ArchivedHeights::verified`].
    pub verified: RangeSet<u64>,
    /// The tasks whose latest attempt has failed.
    pub failed_tasks: BTreeSet<Task>,
    /// The heights at which a read has found damage, for the scrub to confirm.
    pub suspect_heights: BTreeSet<u64>,
    /// The sender summaries that may be missing or damaged.
    pub suspect_summaries: BTreeSet<SummaryId>,
}

pub(crate) fn intersect_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}

/// Returns the heights of `left` that are not in `right`.
pub(crate) fn subtract_heights(left: &RangeSet<u64>, right: &RangeSet<u64>) -> RangeSet<u64> {
    left.iter().flat_map(|it| right.gaps(it)).collect()
}

impl Archive {
    /// Sends no request. `table` is that of the genesis file.
    pub fn new(
        store: Arc<dyn ObjectStore>,
        network: Network,
        table: &TrustTable,
        signer: PublicKey,
        options: ArchiveOptions,
    ) -> Self {
        let rows = table.get_rows().iter();
        Self {
            store,
            network,
            table: table.clone(),
            create_verifier: LogVerifier::new,
            signer,
            options,
            generations: rows
                .map(|it| (it.first_height.0.max(1)..u64::MAX, it.generation))
                .collect(),
            catalogs: Cache::new(MAX_CACHED_RECORDS),
            tables: Cache::new(MAX_CACHED_RECORDS),
            frames: Cache::new(MAX_CACHED_FRAMES),
            state: Mutex::default(),
        }
    }

    /// Verifies handovers on the curve `C` instead of BLS12-381, as the simulator must.
    pub fn with_curve<C: Curve>(self) -> Self {
        Self {
            create_verifier: LogVerifier::for_curve::<C>,
            ..self
        }
    }

    /// Learns which heights the store has, with one read for each generation. A driver calls it
    /// periodically, because another process may upload too.
    pub fn load_coverage(&self) -> Result<()> {
        for (heights, _) in self.generations.iter() {
            self.set_recorded_heights(heights, &self.read_coverage(heights.start)?);
        }
        self.lock_state().is_loaded = true;
        Ok(())
    }

    /// Returns the heights that were uploaded and read back.
    pub fn get_covered_heights(&self) -> Result<RangeSet<u64>> {
        let state = self.lock_state();
        match state.fork_height {
            Some(height) => Err(StoreError::Forked(height)),
            None if state.is_loaded => Ok(state.covered.clone()),
            None => Err(StoreError::NotLoaded),
        }
    }

    /// Returns the covered heights, and those that an earlier run had covered. No answer may call
    /// them pruned, because a store that finds nothing may only be the wrong one.
    pub fn get_expected_heights(&self) -> Result<RangeSet<u64>> {
        Ok(&self.get_covered_heights()? | &self.lock_state().earlier_covered)
    }

    /// Returns the expected heights, each with its generation, for a later run.
    pub fn list_expected_heights(&self) -> Vec<(Digest, Range<u64>)> {
        let expected = self.get_expected_heights().unwrap_or_default();
        Vec::from_iter(self.generations.iter().flat_map(|(heights, id)| {
            (self.clip_heights(&expected, heights).into_iter()).map(|it| (*id, it))
        }))
    }

    /// Takes an earlier run's [`Self::list_expected_heights`], without the heights that were abandoned since.
    pub fn add_expected_heights(&self, earlier: &[(Digest, Range<u64>)]) {
        for (heights, id) in self.generations.iter() {
            let ranges = earlier.iter().filter(|it| it.0 == *id && !it.1.is_empty());
            let added = self.clip_heights(&ranges.map(|it| it.1.clone()).collect(), heights);
            self.lock_state().earlier_covered.extend(added);
        }
    }

    /// Returns whether the coverage lacks heights that an earlier run had covered.
    pub fn lacks_expected_heights(&self) -> Result<bool> {
        let covered = self.get_covered_heights()?;
        Ok(!subtract_heights(&self.lock_state().earlier_covered, &covered).is_empty())
    }

    /// Returns the covered heights that await a repair.
    pub fn get_damaged_heights(&self) -> RangeSet<u64> {
        self.lock_state().damaged.clone()
    }

    /// Returns the covered heights that are not known to be damaged.
    pub fn get_intact_heights(&self) -> Result<RangeSet<u64>> {
        let covered = self.get_covered_heights()?;
        Ok(subtract_heights(&covered, &self.get_damaged_heights()))
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the part of `heights` that is in `range` and is not below `first_height`.
    pub(crate) fn clip_heights(
        &self,
        heights: &RangeSet<u64>,
        range: &Range<u64>,
    ) -> RangeSet<u64> {
        let range = range.start.max(self.options.first_height)..range.end;
        let parts = heights.iter().map(|it| intersect_ranges(it, &range));
        parts.filter(|it| !it.is_empty()).collect()
    }

    /// `coverage` is the stored record of the generation with the heights `generation`.
    pub(crate) fn set_recorded_heights(&self, generation: &Range<u64>, coverage: &RangeSet<u64>) {
        let (heights, mut state) = (self.clip_heights(coverage, generation), self.lock_state());
        state.unrecorded = subtract_heights(&state.unrecorded, &heights);
        state.covered.extend(heights.iter().cloned());
        state.recorded.remove(generation.clone());
        state.recorded.extend(heights);
    }

    /// Ends all reads and uploads, because an index of another log would prove false absences.
    pub(crate) fn report_fork(&self, height: u64) -> StoreError {
        self.lock_state().fork_height = Some(height);
        StoreError::Forked(height)
    }

    /// Has the object at `height` scrubbed, if `result` shows damage. It also evicts the catalog,
    /// because another process may have replaced the object.
    pub(crate) fn report_damage<T>(&self, height: u64, result: Result<T>) -> Result<T> {
        if let Err(StoreError::Damaged(_)) = result {
            self.catalogs.remove(&self.get_catalog_name(height));
            let mut state = self.lock_state();
            if state.suspect_heights.len() < MAX_SUSPECT_HEIGHTS {
                state.suspect_heights.insert(height);
            }
        }
        result
    }

    /// Returns the stored coverage of the generation of `height`, including abandoned heights.
    pub(crate) fn read_coverage(&self, height: u64) -> Result<RangeSet<u64>> {
        let ranges: Option<Vec<Range<u64>>> =
            self.read_exclusive_record(&self.get_coverage_name(height))?;
        Ok(ranges.into_iter().flatten().collect())
    }

    /// Returns the aligned range of `height_count` heights around `height`, within its generation.
    pub(crate) fn get_span(&self, height: u64, height_count: u64) -> Range<u64> {
        let start = height - height % height_count;
        intersect_ranges(
            &(start..start + height_count),
            self.get_generation(height).0,
        )
    }

    pub(crate) fn get_directory_heights(&self, height: u64) -> Range<u64> {
        self.get_span(height, self.options.directory_heights)
    }

    pub(crate) fn get_generation_directory(&self, height: u64) -> String {
        self.get_generation(height).1.to_string()
    }

    pub(crate) fn get_coverage_name(&self, height: u64) -> String {
        self.get_generation_directory(height) + "/coverage"
    }

    pub(crate) fn get_damage_name(&self, height: u64) -> String {
        self.get_generation_directory(height) + "/damage"
    }

    pub(crate) fn get_directory(&self, height: u64) -> String {
        let start = height - height % self.options.directory_heights;
        format!("{}/{start:012}", self.get_generation_directory(height))
    }

    pub(crate) fn get_catalog_name(&self, height: u64) -> String {
        self.get_directory(height) + "/catalog"
    }

    pub(crate) fn get_generation(&self, height: u64) -> (&Range<u64>, &Digest) {
        (self.generations.get_key_value(&height)).expect("the first generation starts at height 1")
    }
}
