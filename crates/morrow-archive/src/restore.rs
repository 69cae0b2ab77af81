//! Brings a data directory up to its archive, so that a recovery keeps every archived block.
//!
//! It reads the objects themselves, because the coverage and the catalogs can be lost with the key.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use morrow_storage::{ArchiveError, BlockReader, Opened};
use morrow_types::{ClockState, DataRecord, EpochRecord, Handover, Height, LogVerifier};
use rangemap::RangeSet;

use crate::Archive;
use crate::error::{Result, ignore_damage};
use crate::stored_objects::StoredObject;

/// The result of [`Archive::restore_latest_blocks`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restoration {
    /// The new height of the data directory, if it has grown.
    pub restored_height: Option<Height>,
    /// The last height that the store lists or has covered, if that is still above the directory's.
    /// Its block, or one of its duplicate window, is missing or damaged.
    pub unrestored_height: Option<Height>,
}

/// The verified part of the archive's latest objects.
#[derive(Default)]
struct VerifiedObjects {
    /// Each has only its valid heights.
    objects: Vec<StoredObject>,
    heights: RangeSet<u64>,
    /// By height, the timestamp and the heights with early ids.
    clocks: BTreeMap<u64, (u64, Vec<Range<u64>>)>,
    /// By epoch.
    handovers: BTreeMap<u64, Arc<Handover>>,
}

impl Archive {
    /// If the archive has later blocks than `storage`, stores the latest duplicate window that is intact,
    /// with its handovers. It can be interrupted.
    pub fn restore_latest_blocks(
        &self,
        storage: &mut Opened,
        verifier: &LogVerifier,
    ) -> Result<Restoration> {
        self.update_archived_heights(&storage.reader)?;
        let (verifier, stored_height) = (Arc::new(verifier.clone()), storage.reader.get_height());
        // A stored handover that does not follow the genesis file proves no object.
        let _ = verifier.add_later_links(
            (storage.reader.read_handovers()?.iter()).flat_map(|it| it.list_key_links()),
        );
        let first_height = (stored_height.0 + 1).max(self.options.first_height);
        let mut end_height = self.get_covered_heights()?.last().map_or(0, |it| it.end);
        let (mut verified, mut lowest_listed) = (VerifiedObjects::default(), first_height);
        let window = self.visit_objects(first_height..u64::MAX, |object| {
            end_height = end_height.max(object.heights.end);
            lowest_listed = object.heights.start;
            let lowest_unread = object.heights.end;
            self.verify_object(object, &verifier, &mut verified)?;
            let window = self.find_window(&verified, first_height, lowest_unread);
            Ok(window.map_or(ControlFlow::Continue(()), ControlFlow::Break))
        })?;
        // An archive that has begun after the stored blocks can be shorter than a window.
        let covered = self.get_covered_heights()?;
        let first_covered = covered.overlapping(first_height..u64::MAX).next();
        let archive_start = first_covered.map_or(lowest_listed, |it| it.start.min(lowest_listed));
        let window = window.or_else(|| self.find_window(&verified, archive_start, 0));
        let restored_height = window.as_ref().map(|it| Height(it.end - 1));
        if let Some(window) = window {
            self.write_window(window, verified, storage, &verifier)?;
        }
        let last_height = Height(end_height).minus(1);
        Ok(Restoration {
            restored_height,
            unrestored_height: (last_height > storage.reader.get_height()).then_some(last_height),
        })
    }

    /// Returns the covered heights that are not known to be damaged. It first verifies every byte of the
    /// objects at the heights that `blocks` lacks, down to the block time `start_ms`.
    pub fn find_present_heights(
        &self,
        blocks: &BlockReader,
        start_ms: u64,
    ) -> Result<RangeSet<u64>> {
        self.update_archived_heights(blocks)?;
        let mut unchecked = self.get_covered_heights()?;
        (blocks.list_held().iter()).for_each(|it| unchecked.remove(it.start().0..it.end().0 + 1));
        while let Some(height) = unchecked.last().map(|it| it.end - 1) {
            self.check_directory(height)?;
            let directory = self.get_directory_heights(height);
            let mut present =
                self.clip_heights(&(&unchecked & &self.get_intact_heights()?), &directory);
            unchecked.remove(directory);
            while let Some(height) = present.last().map(|it| it.end - 1) {
                present.remove(self.check_object(height)?.heights);
                if ignore_damage(self.find_object(height))?
                    .is_some_and(|it| it.entry.first_timestamp_ms < start_ms)
                {
                    return self.get_intact_heights();
                }
            }
        }
        self.get_intact_heights()
    }

    fn verify_object(
        &self,
        mut object: StoredObject,
        verifier: &Arc<LogVerifier>,
        verified: &mut VerifiedObjects,
    ) -> Result<()> {
        let mut end_height = object.heights.start;
        let handovers = self.read_object(&object, verifier, |block| {
            let header = block.certified.header;
            let clock = ClockState::decode(&self.network, &block.lane_indexes);
            let early = (clock.early_ranges.iter_heights(0)).map(|it| *it.start()..it.end() + 1);
            (verified.clocks).insert(header.height.0, (header.timestamp_ms, early.collect()));
            end_height = header.height.0 + 1;
            Ok(())
        })?;
        (verified.handovers).extend(handovers.into_iter().map(|it| (it.get_epoch(), it)));
        object.heights.end = end_height;
        if !object.heights.is_empty() {
            verified.heights.insert(object.heights.clone());
            verified.objects.push(object);
        }
        Ok(())
    }

    /// Returns the highest run of verified blocks that holds the duplicate window of its last one, or
    /// begins at `first_height`. Returns `None` if a higher run may still grow downward, because the
    /// unread objects can have heights below `unread_end`.
    fn find_window(
        &self,
        verified: &VerifiedObjects,
        first_height: u64,
        unread_end: u64,
    ) -> Option<Range<u64>> {
        for run in verified.heights.iter().rev() {
            let [first_ms, last_ms] = [run.start, run.end - 1].map(|it| verified.clocks[&it].0);
            if run.start <= first_height || first_ms < self.network.get_window_start_ms(last_ms) {
                return Some(run.clone());
            }
            if run.start <= unread_end {
                break;
            }
        }
        None
    }

    /// Adds the predecessor of each of `handovers`, which is in the object with the block before it.
    /// Every disk may have lost them, and an export or an import of their epochs needs them.
    fn add_earlier_handovers(
        &self,
        handovers: &mut BTreeMap<u64, Arc<Handover>>,
        verifier: &Arc<LogVerifier>,
    ) -> Result<()> {
        let mut end_epoch = u64::MAX;
        while let Some((&epoch, handover)) =
            handovers.range(2.min(end_epoch)..end_epoch).next_back()
        {
            let Height(height) = handover.certified.header.height;
            end_epoch = epoch;
            if handovers.contains_key(&(epoch - 1)) {
                continue;
            }
            self.visit_objects(height - 1..height, |mut object| {
                // With no height, only its handovers are read.
                object.heights.end = object.heights.start;
                for handover in self.read_object(&object, verifier, |_| Ok(()))? {
                    handovers.entry(handover.get_epoch()).or_insert(handover);
                }
                Ok(ControlFlow::<()>::Continue(()))
            })?;
        }
        Ok(())
    }

    /// Also stores the blocks with early ids, as far as they are intact.
    fn write_window(
        &self,
        window: Range<u64>,
        mut verified: VerifiedObjects,
        storage: &mut Opened,
        verifier: &Arc<LogVerifier>,
    ) -> Result<()> {
        let mut heights = RangeSet::from_iter(verified.clocks[&(window.end - 1)].1.clone());
        heights.insert(window.clone());
        let start_ms = (self.network).get_window_start_ms(verified.clocks[&(window.end - 1)].0);
        // The window can reach below the highest stored block, into a gap.
        if verified.clocks[&window.start].0 >= start_ms && !storage.reader.get_missing().is_empty()
        {
            self.visit_objects(1..window.start, |object| {
                let first_height = object.heights.start;
                heights.insert(object.heights.clone());
                self.verify_object(object, verifier, &mut verified)?;
                Ok(match verified.clocks.get(&first_height) {
                    Some((timestamp_ms, _)) if *timestamp_ms < start_ms => ControlFlow::Break(()),
                    _ => ControlFlow::Continue(()),
                })
            })?;
        }
        (storage.reader.list_held().iter())
            .for_each(|it| heights.remove(it.start().0..it.end().0 + 1));
        for gap in Vec::from_iter(heights.iter().flat_map(|it| verified.heights.gaps(it))) {
            self.visit_objects(gap, |object| {
                self.verify_object(object, verifier, &mut verified)
                    .map(ControlFlow::<()>::Continue)
            })?;
        }

        let stored_handovers = storage.reader.read_handovers()?;
        (verified.handovers).extend(
            stored_handovers
                .iter()
                .map(|it| (it.get_epoch(), it.clone())),
        );
        self.add_earlier_handovers(&mut verified.handovers, verifier)?;
        for stored in stored_handovers {
            verified.handovers.remove(&stored.get_epoch());
        }
        let handovers = (verified.handovers.into_values()).map(Handover::remove_extra_links);
        for handover in handovers.filter(|it| it.certified.header.height.0 < window.end) {
            (storage.data_log).append(&DataRecord::Epoch(EpochRecord::Handover(handover)))?;
        }
        storage.data_log.sync()?;
        verified.objects.retain(|it| heights.overlaps(&it.heights));
        verified.objects.sort_by_key(|it| it.heights.start);
        for object in &verified.objects {
            self.read_object(object, verifier, |block| {
                let height = block.certified.header.height.0;
                if heights.contains(&height) {
                    storage
                        .data_log
                        .append(&DataRecord::Block(Arc::new(block)))?;
                    storage.data_log.sync()?;
                    heights.remove(height..height + 1);
                }
                Ok(())
            })?;
            // A later block must not hide that the store has lost this one since its verification.
            if let Some(missing) = heights.overlapping(&object.heights).next() {
                let height = Height(missing.start.max(object.heights.start));
                return Err(ArchiveError::Unavailable(height).into());
            }
        }
        Ok(())
    }
}
