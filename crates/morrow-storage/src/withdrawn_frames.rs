//! Keeps abandoned blocks out of the catalog if the frame that voids them is lost.
//!
//! Their frames stay in the segments, so only their certificates tell them from the log's blocks.

use std::ops::RangeInclusive;

use morrow_types::{CertifiedHeader, EpochRecord, HeaderClass, LogHeader, LogVerifier};

use crate::error::{Result, ignore_damage};
use crate::index::erase_index_entries;
use crate::permanent_log::Contents;
use crate::store::Store;

impl Store {
    /// Makes the store check unlinked blocks with `verifier` and the keys of the stored handovers.
    pub fn with_verifier(mut self, verifier: Option<&LogVerifier>) -> Result<Self> {
        if let Some(verifier) = verifier.filter(|it| it.get_table().get_generation_number() > 0) {
            let verifier = verifier.clone();
            let epochs = Contents::<EpochRecord>::read(&self.directory.to_read_only())?;
            // An abandoned handover adds no key.
            let _ = verifier.add_stored_handovers(&epochs.records);
            self.verifier = Some(verifier);
        }
        Ok(self)
    }

    pub fn classify_header(&self, certified: &CertifiedHeader) -> HeaderClass {
        (self.verifier.as_ref()).map_or(HeaderClass::Kept, |it| it.classify_header(certified, &[]))
    }

    /// Removes the abandoned blocks below the highest other block from the catalog, and deletes no
    /// frame. The blocks above it are left to [`crate::UnopenedDirectory::abandon_blocks`].
    pub fn exclude_withdrawn_blocks(&self) -> Result<()> {
        let Some(verifier) = &self.verifier else {
            return Ok(());
        };
        let mut has_later_block = false;
        for run in self.list_linked_runs(verifier)?.into_iter().rev() {
            let first_abandoned = self.find_first_abandoned(&run)?;
            if let Some(height) = first_abandoned.filter(|_| has_later_block) {
                let heights = height..=*run.end();
                let mut catalog = self.get_catalog_mut();
                catalog.held.remove(heights.clone());
                catalog.entries.retain(|it, _| !heights.contains(it));
                drop(catalog);
                if self.directory.is_writable() {
                    erase_index_entries(&self.directory, heights)?;
                }
            }
            has_later_block |= first_abandoned != Some(*run.start());
        }
        Ok(())
    }

    /// Splits the held heights that a generation can have abandoned wherever a block does not extend
    /// the previous one.
    fn list_linked_runs(&self, verifier: &LogVerifier) -> Result<Vec<RangeInclusive<u64>>> {
        let table = verifier.get_table();
        let first_height = match table
            .get_rows()
            .iter()
            .all(|it| it.kept_segments.is_empty())
        {
            true => table.list_kept_heights().into_iter().map(|it| it.1.0).min(),
            false => None,
        };
        let held = self.get_catalog().held.clone();
        let heights = held.iter().cloned().flatten();
        let (mut runs, mut previous) = (Vec::<RangeInclusive<u64>>::new(), None::<LogHeader>);
        for height in heights.filter(|height| Some(*height) >= first_height) {
            let header = self.read_intact_header(height)?.map(|it| it.header);
            let parent = std::mem::replace(&mut previous, header);
            let Some(header) = header else {
                continue;
            };
            match runs.last_mut() {
                Some(run) if parent.is_some_and(|it| it.compute_digest() == header.previous) => {
                    *run = *run.start()..=height;
                }
                _ => runs.push(height..=height),
            }
        }
        Ok(runs)
    }

    /// The successors of an abandoned block are abandoned too, also those of an unknown key. So `run`
    /// has kept blocks, then abandoned ones, and then those of unknown keys.
    fn find_first_abandoned(&self, run: &RangeInclusive<u64>) -> Result<Option<u64>> {
        let (mut low, mut high, mut found) = (*run.start(), *run.end(), None);
        // Most runs are decided by their highest block.
        let mut height = high;
        while low <= high {
            // An unreadable block has left the catalog.
            match (self.read_intact_header(height)?).map(|it| self.classify_header(&it)) {
                Some(HeaderClass::Kept) => low = height + 1,
                Some(HeaderClass::Abandoned) => (found, high) = (Some(height), height - 1),
                Some(HeaderClass::UnknownKey) | None => high = height - 1,
            }
            height = low.midpoint(high);
        }
        Ok(found)
    }

    /// Returns `None` if the block is missing, pruned or damaged.
    fn read_intact_header(&self, height: u64) -> Result<Option<CertifiedHeader>> {
        let head = self.read_block(height, |entry| self.read_head(height, entry));
        Ok(ignore_damage(head)?.flatten().map(|it| it.certified))
    }
}
