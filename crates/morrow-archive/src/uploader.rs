//! Uploads the stored blocks.

use std::ops::Range;
use std::sync::{Arc, Weak};

use morrow_storage::BlockReader;
use morrow_types::Height;
use rangemap::RangeSet;

use crate::Publisher;
use crate::builder::{EncodedObject, ObjectBuilder};
use crate::error::Result;

/// Uploads the blocks of one data directory, the lowest first.
pub struct Uploader {
    publisher: Arc<Publisher>,
    blocks: BlockReader,
    builder: Option<ObjectBuilder>,
    /// Whether `builder` takes no further block, and only awaits a handover.
    is_complete: bool,
    /// The objects whose upload may be in progress.
    pending: Vec<Weak<EncodedObject>>,
}

impl Uploader {
    /// Sends no request.
    pub fn new(publisher: Arc<Publisher>, blocks: BlockReader) -> Self {
        Self {
            publisher,
            blocks,
            builder: None,
            is_complete: false,
            pending: Vec::new(),
        }
    }

    /// Calls [`Self::encode_object`], and publishes its result. Returns whether there was one.
    pub fn upload_object(&mut self, is_final: bool) -> Result<bool> {
        let Some(object) = self.encode_object(is_final)? else {
            return Ok(false);
        };
        self.publisher.upload_object(&object, &self.blocks)?;
        Ok(true)
    }

    /// Compresses the new blocks, and returns an object if it is complete or `is_final` is set. It sends a
    /// request only for a handover that the disk lacks. If the object is dropped before it is published,
    /// its blocks are compressed again.
    pub fn encode_object(&mut self, is_final: bool) -> Result<Option<Arc<EncodedObject>>> {
        self.is_complete = self.is_complete || self.add_new_blocks(is_final)? || is_final;
        let handovers = match self.builder.as_ref().filter(|_| self.is_complete) {
            Some(builder) => {
                (self.publisher).collect_handovers(builder, &self.blocks.read_handovers()?)?
            }
            None => Vec::new(),
        };
        let is_complete = std::mem::take(&mut self.is_complete);
        let Some(builder) = self.builder.take_if(|_| is_complete) else {
            return Ok(None);
        };
        let object = Arc::new(builder.encode_object(&self.publisher.archive.network, &handovers)?);
        self.pending.retain(|it| it.strong_count() > 0);
        self.pending.push(Arc::downgrade(&object));
        Ok(Some(object))
    }

    /// Returns whether the object is complete.
    fn add_new_blocks(&mut self, is_final: bool) -> Result<bool> {
        let archive = &self.publisher.archive;
        // Half of the duplicate window, so a wiped validator needs nothing older from its peers.
        let parameters = archive.network.parameters;
        let max_block_count = parameters.transfer_lifetime_ms / parameters.block_interval_ms / 2;
        // An object leaves `pending` only after it has become intact, so this order misses none.
        let mut encoded = RangeSet::from_iter(
            (self.pending.iter().filter_map(Weak::upgrade)).map(|it| it.entry.heights.clone()),
        );
        encoded.extend(archive.get_intact_heights()?);
        encoded.insert(0..archive.options.first_height);
        let last_height = self.blocks.get_height().0;
        // A validator fetches blocks downward, which must not give each an object of its own.
        let can_start = |heights: &Range<u64>| {
            is_final
                || heights.start <= self.blocks.get_first_height().0
                || encoded.contains(&(heights.start - 1))
                || heights.end - heights.start >= max_block_count
        };
        let unarchived = self.blocks.list_unarchived_heights();
        let mut unarchived = unarchived.iter().flat_map(|it| encoded.gaps(it));
        let heights = match self.builder.as_ref().map(|it| it.get_heights().end) {
            Some(next) => {
                next..unarchived
                    .find(|it| it.contains(&next))
                    .map_or(next, |it| it.end)
            }
            None => unarchived.find(can_start).unwrap_or_default(),
        };
        for height in heights.clone() {
            let Some(chunks) = self.blocks.read_chunks(Height(height))? else {
                return Ok(true);
            };
            let builder = ObjectBuilder::add_block(&mut self.builder, &chunks)?;
            if builder.is_full(archive)
                || height + 1 - builder.get_heights().start >= max_block_count
            {
                return Ok(true);
            }
        }
        Ok(heights.end <= last_height)
    }
}
