//! Brings a data directory up to its archive, so that a recovery keeps every archived block.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_client::ChainVerifier;
use morrow_storage::{ArchiveError, ArchiveReader, Opened};
use morrow_types::{
    ClockState, DataRecord, DurableBlock, EpochRecord, Height, LogPosition, LogVerifier,
};
use rangemap::RangeSet;

use crate::Archive;
use crate::catalog::ARCHIVE_SUFFIX;
use crate::error::Result;

impl Archive {
    /// If the archive has later blocks than `storage`, stores their duplicate window with its handovers,
    /// and returns the new height. It can be interrupted, and writes nothing if a block is unreadable.
    pub fn restore_latest_blocks(
        &self,
        storage: &mut Opened,
        verifier: &LogVerifier,
    ) -> Result<Option<Height>> {
        self.update_archived_heights(&storage.reader)?;
        let (covered, last_height) = (
            self.get_covered_heights()?,
            storage.reader.get_archived_height(),
        );
        if last_height <= storage.reader.get_height() {
            return Ok(None);
        }
        let last = self.read_chunk(LogPosition::from_height(last_height))?;
        let last = last.ok_or(ArchiveError::Unavailable(last_height))?;
        let start_ms = (self.network).get_window_start_ms(last.certified.header.timestamp_ms);
        let (verifier, mut handovers) = (Arc::new(verifier.clone()), BTreeMap::new());
        let mut first_height = last_height.0 + 1;
        while covered.contains(&(first_height - 1)) {
            let object = self.find_object(first_height - 1)?;
            let prefix = object.read_value(
                object.load_table()?.other_extents[0],
                ARCHIVE_SUFFIX,
                |it| Some(it.to_vec()),
            )?;
            let listed = ArchiveReader::new(&prefix[..], &self.network)?
                .verify_handovers(&self.network, &verifier)?;
            handovers.extend(listed.into_iter().map(|it| (it.get_epoch(), it)));
            first_height = object.heights.start;
            if object.entry.first_timestamp_ms < start_ms
                && first_height == object.entry.heights.start
            {
                break;
            }
        }
        let clock = ClockState::decode(&self.network, &last.lane_indexes);
        let mut heights = RangeSet::from_iter(
            (clock.early_ranges.iter_heights(0)).map(|it| *it.start()..it.end() + 1),
        );
        heights.insert(first_height..last_height.0 + 1);
        (storage.reader.list_held().iter())
            .for_each(|it| heights.remove(it.start().0..it.end().0 + 1));
        let iter_blocks = || {
            (&heights & &covered)
                .into_iter()
                .flatten()
                .map(|it| self.read_block(Height(it), &verifier))
        };
        iter_blocks().try_for_each(|block| block.map(drop))?;

        for stored in storage.reader.read_handovers()? {
            handovers.remove(&stored.get_epoch());
        }
        for handover in handovers.into_values() {
            storage
                .data_log
                .append(&DataRecord::Epoch(EpochRecord::Handover(handover)))?;
        }
        storage.data_log.sync()?;
        for block in iter_blocks() {
            storage
                .data_log
                .append(&DataRecord::Block(Arc::new(block?)))?;
            storage.data_log.sync()?;
        }
        Ok(Some(last_height))
    }

    fn read_block(&self, height: Height, verifier: &Arc<LogVerifier>) -> Result<DurableBlock> {
        let mut chain = ChainVerifier::new(self.network, verifier.clone(), height);
        let mut next = LogPosition::from_height(height);
        loop {
            let chunk = self
                .read_chunk(next)?
                .ok_or(ArchiveError::Unavailable(height))?;
            next = chunk.get_end();
            if let Some(block) = chain.handle_chunk(chunk)? {
                return Ok(block.into_durable_block()?);
            }
        }
    }
}
