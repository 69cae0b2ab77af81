//! Fills gaps and replaces damaged objects, from blocks whose certificates it verifies.

use std::io::Cursor;
use std::ops::Range;
use std::sync::Arc;

use morrow_client::ChainVerifier;
use morrow_storage::{ArchiveReader, BlockReader};
use morrow_types::{BlockChunk, Handover, HeaderVerifier, Height, LogHeader, LogVerifier};
use rangemap::RangeSet;

use crate::archive::{intersect_ranges, subtract_heights};
use crate::builder::ObjectBuilder;
use crate::catalog::ARCHIVE_SUFFIX;
use crate::error::{Result, StoreError};
use crate::store::MAX_READ_BYTES;
use crate::{Archive, Publisher};

/// Beyond this many covered ranges, no source can add another by sending isolated blocks.
const MAX_RANGE_COUNT: usize = 256;
/// A larger object is repaired from peers, because its size is unverified.
const MAX_LOADED_OBJECT_BYTES: u64 = 1 << 30;

impl Archive {
    /// Returns the heights that both the archive and `blocks` lack: the damaged ones, and then the absent
    /// ones, the highest first. The latest blocks are left to the disk, which always fetches them.
    pub fn list_gaps(&self, blocks: &BlockReader) -> Result<Vec<Range<u64>>> {
        let first_height = blocks.get_first_height().0;
        let held = (blocks.list_held().into_iter())
            .map(|it| it.start().0.max(first_height)..it.end().0 + 1);
        let held = RangeSet::from_iter(held.filter(|it| !it.is_empty()));
        let parameters = self.network.parameters;
        let recent_count = parameters.transfer_lifetime_ms / parameters.block_interval_ms;
        let end_height = first_height.max(blocks.get_height().minus(recent_count).0);
        let heights = self.options.first_height.min(end_height)..end_height;
        let absent = Vec::from_iter((&self.get_covered_heights()? | &held).gaps(&heights));
        let damaged = subtract_heights(&self.get_damaged_heights(), &held);
        Ok(damaged
            .into_iter()
            .chain(absent.into_iter().rev())
            .collect())
    }

    /// Returns the parts of `heights` that are absent or damaged.
    pub fn list_incomplete_heights(&self, heights: &Range<u64>) -> Result<Vec<Range<u64>>> {
        let heights = heights.start.max(self.options.first_height)..heights.end;
        Ok(self.get_intact_heights()?.gaps(&heights).collect())
    }
}

impl Publisher {
    /// Verifies and uploads the consecutive blocks of `chunks`, which may begin anywhere in `heights`.
    /// The blocks before an invalid or incomplete one are kept. `handovers` must be verified.
    ///
    /// A certificate suffices even if its key is retired, so `chunks` must come from the operator.
    pub fn import_blocks(
        &self,
        heights: Range<u64>,
        chunks: impl Iterator<Item = BlockChunk>,
        verifier: Arc<dyn HeaderVerifier>,
        handovers: &[Arc<Handover>],
    ) -> Result<()> {
        self.import_confirmed_blocks(heights, chunks, verifier, handovers, &|_| true)
    }

    /// Like [`Self::import_blocks`], but writes an object only if its last header passes `is_confirmed`.
    /// The hash chain extends that to its other blocks.
    pub(crate) fn import_confirmed_blocks(
        &self,
        heights: Range<u64>,
        chunks: impl Iterator<Item = BlockChunk>,
        verifier: Arc<dyn HeaderVerifier>,
        handovers: &[Arc<Handover>],
        is_confirmed: &dyn Fn(&LogHeader) -> bool,
    ) -> Result<()> {
        let (network, mut chunks) = (self.archive.network, chunks.peekable());
        let first_height = chunks.peek().map(|it| it.certified.header.height);
        let may_split = self.archive.get_covered_heights()?.len() < MAX_RANGE_COUNT;
        let is_accepted =
            |it: &Height| it.0 == heights.start || (may_split && heights.contains(&it.0));
        let Some(first_height) = first_height.filter(is_accepted) else {
            return Ok(());
        };
        let mut chain = ChainVerifier::new(network, verifier, first_height);
        chain.require_lane_indexes();
        let publish = |builder: Option<ObjectBuilder>| match builder {
            Some(builder) if !is_confirmed(builder.get_last_header()) => {
                Err(StoreError::Unconfirmed(builder.get_heights().end - 1))
            }
            Some(builder) => {
                let handovers = self.collect_handovers(&builder, handovers)?;
                self.publish_object(&builder.encode_object(&network, &handovers)?)
            }
            None => Ok(()),
        };
        let (mut builder, mut block) = (None, Vec::new());
        while chain.get_next_height().0 < heights.end
            && let Some(chunk) = chunks.next()
        {
            // Only the first chunk's lane indexes are verified, or bounded by the header.
            let lane_indexes = if block.is_empty() {
                chunk.lane_indexes.clone()
            } else {
                Vec::new()
            };
            block.push(BlockChunk {
                lane_indexes,
                transfers: chunk.transfers.clone(),
                ..chunk
            });
            match chain.handle_chunk(chunk) {
                Ok(None) => {}
                Ok(Some(_)) => {
                    if ObjectBuilder::add_block(&mut builder, &std::mem::take(&mut block))?
                        .is_full(&self.archive)
                    {
                        publish(builder.take())?;
                    }
                }
                Err(error) => return publish(builder).and(Err(error.into())),
            }
        }
        publish(builder)
    }

    /// Restores `heights` as far as the store's own objects allow: after the loss of a record or an
    /// index, or after an operator has copied another node's objects. An object that fails does not
    /// keep the others from being restored.
    pub fn restore_from_store(
        &self,
        heights: &Range<u64>,
        verifier: &Arc<LogVerifier>,
        handovers: &[Arc<Handover>],
    ) -> Result<()> {
        let (archive, mut result) = (&self.archive, Ok(()));
        for (generation, _) in archive.generations.overlapping(heights) {
            let heights = intersect_ranges(generation, heights);
            let generation_directory = archive.get_generation_directory(heights.start);
            let names = archive.store.list_directory(&generation_directory)?;
            for start in names.keys().filter_map(|name| name.parse::<u64>().ok()) {
                let end = start.saturating_add(archive.options.directory_heights);
                let heights = intersect_ranges(&(start..end), &heights);
                if heights.is_empty() {
                    continue;
                }
                let directory = archive.get_directory(heights.start);
                let objects = archive.store.list_directory(&directory)?;
                result = result.and(self.restore_cataloged_objects(&heights));
                for (name, size) in objects {
                    let claimed =
                        parse_object_name(&name).map(|it| intersect_ranges(&it, &heights));
                    if let Some(claimed) = claimed.filter(|it| !it.is_empty())
                        && size <= MAX_LOADED_OBJECT_BYTES
                    {
                        let object = (format!("{directory}/{name}"), size);
                        result =
                            result.and(self.restore_object(object, &claimed, verifier, handovers));
                    }
                }
            }
        }
        result
    }

    /// Takes back the objects at `heights`, which are in one directory, that need no new index.
    fn restore_cataloged_objects(&self, heights: &Range<u64>) -> Result<()> {
        let archive = &self.archive;
        let present = archive.list_present_heights(heights.start)?;
        self.record_coverage(&subtract_heights(&present, &archive.get_covered_heights()?))?;
        let damaged = archive.clip_heights(&(&present & &archive.get_damaged_heights()), heights);
        damaged.iter().try_for_each(|it| archive.verify_heights(it))
    }

    /// Publishes again the incomplete part of `heights`, which the object `name` of `size` bytes claims.
    fn restore_object(
        &self,
        (name, size): (String, u64),
        heights: &Range<u64>,
        verifier: &Arc<LogVerifier>,
        handovers: &[Arc<Handover>],
    ) -> Result<()> {
        let archive = &self.archive;
        for gap in archive.list_incomplete_heights(heights)? {
            let mut bytes = Vec::new();
            for offset in (0..size).step_by(MAX_READ_BYTES as usize) {
                let range = offset..offset + MAX_READ_BYTES;
                bytes.extend_from_slice(&archive.store.read_range(&name, range)?);
            }
            let Ok(mut reader) = ArchiveReader::new(Cursor::new(bytes), &archive.network) else {
                continue;
            };
            // This only adds their group keys. Without a needed one, the import fails.
            reader.verify_handovers(&archive.network, verifier).ok();
            let mut height = gap.start;
            // The blocks after a damaged frame may have no other copy.
            while height < gap.end {
                let heights = height..gap.end;
                if reader.seek_to_height(Height(height)).is_ok() {
                    let chunks = std::iter::from_fn(|| reader.read_chunk().ok()?)
                        .inspect(|it| height = it.certified.header.height.0);
                    match self.import_blocks(heights, chunks, verifier.clone(), handovers) {
                        Err(StoreError::Chain(_)) => {}
                        result => result?,
                    }
                }
                height += 1;
            }
        }
        Ok(())
    }
}

pub(crate) fn parse_object_name(name: &str) -> Option<Range<u64>> {
    let (first, last) = name.strip_suffix(ARCHIVE_SUFFIX)?.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?)
}
