//! The list of a directory's objects, and verified reads from those objects.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use morrow_storage::ArchiveFrame;
use morrow_types::{BlockChunk, Height, LogPosition};
use rangemap::RangeMap;

use crate::Archive;
use crate::archive::intersect_ranges;
use crate::error::{Result, StoreError};
use crate::index::Index;
use crate::store::Extent;

pub(crate) const ARCHIVE_SUFFIX: &str = ".archive";
pub(crate) const INDEX_SUFFIX: &str = ".index";

/// A repair can replace a part of an entry's heights.
pub(crate) type Catalog = RangeMap<u64, CatalogEntry>;

/// Describes one archive object and its index object.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CatalogEntry {
    pub heights: Range<u64>,
    pub first_timestamp_ms: u64,
    pub last_timestamp_ms: u64,
    /// Every id was created in these Unix seconds.
    pub id_seconds: Range<u64>,
    /// The digest of the header below the first.
    pub previous_digest: Digest,
    pub last_digest: Digest,
    pub archive_bytes: u64,
    /// The [`ObjectTable`], which ends the index object.
    pub table: Extent,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ObjectTable {
    /// The start of each frame, and its extent in the archive object.
    pub frames: Vec<((Height, u32), Extent)>,
    /// The rest of the archive object. The first has the handovers.
    pub other_extents: Vec<Extent>,
    /// By the hash in a [`morrow_types::TransferKey`].
    pub keys: Index,
    pub senders: Index,
    /// Those of the first block, which list the earlier blocks with early ids.
    pub lane_indexes: Vec<u64>,
}

impl ObjectTable {
    /// `start` must not precede the object.
    pub fn find_frame(&self, start: LogPosition) -> usize {
        self.frames
            .partition_point(|(it, _)| *it <= (start.height, start.position))
            - 1
    }
}

/// A cataloged object.
pub(crate) struct Object<'a> {
    archive: &'a Archive,
    /// The part of the entry's heights that is neither replaced nor abandoned.
    pub heights: Range<u64>,
    pub entry: CatalogEntry,
}

impl Archive {
    /// Returns the chunk that begins at `start`, or `None` if the archive does not cover that position.
    pub fn read_chunk(&self, start: LogPosition) -> Result<Option<BlockChunk>> {
        if !self.get_covered_heights()?.contains(&start.height.0) {
            return Ok(None);
        }
        let object = self.find_object(start.height.0)?;
        Ok(object
            .load_frame(object.load_table()?.find_frame(start))?
            .get_chunk(start))
    }

    /// Returns the timestamp of the block at `height`, or `None` if the archive does not cover it.
    pub fn read_timestamp_ms(&self, height: Height) -> Result<Option<u64>> {
        let chunk = self.read_chunk(LogPosition::from_height(height))?;
        Ok(chunk.map(|it| it.certified.header.timestamp_ms))
    }

    pub(crate) fn get_object_name(&self, heights: &Range<u64>, suffix: &str) -> String {
        let (first, last) = (heights.start, heights.end - 1);
        format!(
            "{}/{first:012}-{last:012}{suffix}",
            self.get_directory(first)
        )
    }

    /// Reads the catalog of the directory of `height`. A missing or altered one is empty.
    pub(crate) fn read_catalog(&self, height: u64) -> Result<Arc<Catalog>> {
        let name = self.get_catalog_name(height);
        let entries: Option<Vec<(Range<u64>, CatalogEntry)>> = self.read_record(&name)?;
        let catalog = Arc::new(Catalog::from_iter(entries.into_iter().flatten()));
        self.catalogs.insert(name, catalog.clone());
        Ok(catalog)
    }

    /// `height` must be covered.
    pub(crate) fn find_object(&self, height: u64) -> Result<Object<'_>> {
        let name = self.get_catalog_name(height);
        let catalog = match self.catalogs.get(&name) {
            Some(catalog) if catalog.contains_key(&height) => catalog,
            _ => self.read_catalog(height)?,
        };
        let object = catalog
            .get_key_value(&height)
            .map(|(heights, entry)| Object {
                archive: self,
                heights: intersect_ranges(heights, self.get_generation(height).0),
                entry: entry.clone(),
            });
        self.report_damage(height, object.ok_or(StoreError::Damaged(name)))
    }
}

impl Object<'_> {
    pub fn get_name(&self, suffix: &str) -> String {
        self.archive.get_object_name(&self.entry.heights, suffix)
    }

    /// Returns whether the entry's last block is the last one of `heights`.
    pub fn has_last_block(&self) -> bool {
        self.heights.end == self.entry.heights.end
    }

    pub fn read_table(&self) -> Result<Arc<ObjectTable>> {
        self.read_value(self.entry.table, INDEX_SUFFIX, |it| {
            borsh::from_slice(it).ok().map(Arc::new)
        })
    }

    pub fn load_table(&self) -> Result<Arc<ObjectTable>> {
        (self.archive.tables).get_or_insert_with(&self.entry.table.digest, || self.read_table())
    }

    pub fn load_frame(&self, number: usize) -> Result<Arc<ArchiveFrame>> {
        let (_, extent) = self.load_table()?.frames[number];
        let read_frame = || {
            self.read_value(extent, ARCHIVE_SUFFIX, ArchiveFrame::decode)
                .map(Arc::new)
        };
        self.archive
            .frames
            .get_or_insert_with(&extent.digest, read_frame)
    }

    /// Returns the frames that may have `key`. `index` is from the object's table.
    pub fn find_frames(&self, index: &Index, key: &[u8]) -> Result<Vec<usize>> {
        let result = index.find_frames(&*self.archive.store, &self.get_name(INDEX_SUFFIX), key);
        self.archive.report_damage(self.heights.end - 1, result)
    }

    pub fn read_value<T>(
        &self,
        extent: Extent,
        suffix: &str,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<T> {
        let result = extent.read_value(&*self.archive.store, &self.get_name(suffix), decode);
        self.archive.report_damage(self.heights.end - 1, result)
    }
}
