//! Fills gaps and replaces damaged objects, from blocks whose certificates it verifies.

use std::io::Cursor;
use std::ops::Range;
use std::sync::Arc;

use morrow_client::ChainVerifier;
use morrow_storage::{ArchiveReader, BlockReader};
use morrow_types::{BlockChunk, Handover, HeaderVerifier, Height};

use crate::archive::intersect_ranges;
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
    /// Returns the heights that the archive lacks and that `blocks` will not supply: the damaged ones,
    /// and then the pruned ones, the highest first.
    pub fn list_gaps(&self, blocks: &BlockReader) -> Result<Vec<Range<u64>>> {
        let mut damaged = self.get_damaged_heights();
        let first_height = blocks.get_first_height().0;
        (blocks
            .list_held()
            .iter()
            .map(|it| it.start().0.max(first_height)..it.end().0 + 1))
        .filter(|it| !it.is_empty())
        .for_each(|it| damaged.remove(it));
        let pruned = self.options.first_height.min(first_height)..first_height;
        let absent = Vec::from_iter(self.get_covered_heights()?.gaps(&pruned));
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
    pub fn import_blocks(
        &self,
        heights: Range<u64>,
        chunks: impl Iterator<Item = BlockChunk>,
        verifier: Arc<dyn HeaderVerifier>,
        handovers: &[Arc<Handover>],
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
            Some(builder) => self.publish_object(&builder.encode_object(&network, handovers)?),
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
    /// index, or after an operator has copied another node's objects.
    pub fn restore_from_store(
        &self,
        heights: &Range<u64>,
        verifier: &Arc<dyn HeaderVerifier>,
        handovers: &[Arc<Handover>],
    ) -> Result<()> {
        let archive = &self.archive;
        for (generation, _) in archive.generations.overlapping(heights) {
            let heights = intersect_ranges(generation, heights);
            let names = archive
                .store
                .list_directory(&archive.get_generation_directory(heights.start))?;
            for start in names.keys().filter_map(|name| name.parse::<u64>().ok()) {
                let heights = intersect_ranges(
                    &(start..start.saturating_add(archive.options.directory_heights)),
                    &heights,
                );
                if !heights.is_empty() {
                    self.restore_directory(&heights, verifier, handovers)?;
                }
            }
        }
        Ok(())
    }

    fn restore_directory(
        &self,
        heights: &Range<u64>,
        verifier: &Arc<dyn HeaderVerifier>,
        handovers: &[Arc<Handover>],
    ) -> Result<()> {
        let (archive, directory) = (&self.archive, self.archive.get_directory(heights.start));
        let mut cataloged = archive.list_present_heights(heights.start)?;
        (archive.get_covered_heights()?.into_iter()).for_each(|it| cataloged.remove(it));
        cataloged
            .into_iter()
            .try_for_each(|it| self.record_coverage(it))?;
        for (name, size) in archive.store.list_directory(&directory)? {
            let claimed = parse_object_name(&name).filter(|_| size <= MAX_LOADED_OBJECT_BYTES);
            let claimed = claimed
                .map(|it| intersect_ranges(&it, heights))
                .filter(|it| !it.is_empty());
            for gap in archive.list_incomplete_heights(&claimed.unwrap_or_default())? {
                let (name, mut bytes) = (format!("{directory}/{name}"), Vec::new());
                for offset in (0..size).step_by(MAX_READ_BYTES as usize) {
                    bytes.extend_from_slice(
                        &archive
                            .store
                            .read_range(&name, offset..offset + MAX_READ_BYTES)?,
                    );
                }
                if let Ok(mut reader) = ArchiveReader::new(Cursor::new(bytes), &archive.network)
                    && reader.seek_to_height(Height(gap.start)).is_ok()
                {
                    let chunks = std::iter::from_fn(|| reader.read_chunk().ok()?);
                    match self.import_blocks(gap, chunks, verifier.clone(), handovers) {
                        Err(StoreError::Chain(_)) => {}
                        result => result?,
                    }
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn parse_object_name(name: &str) -> Option<Range<u64>> {
    let (first, last) = name.strip_suffix(ARCHIVE_SUFFIX)?.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?)
}
