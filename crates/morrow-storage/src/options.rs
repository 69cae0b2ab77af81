//! Operator settings and size limits.

use morrow_crypto::Digest;
use morrow_types::MAX_ID_LEAD_MS;

use crate::DiskSpace;

const DEFAULT_STOP_FREE_BYTES: u64 = 256 << 20;
/// Pruning may lag behind the retention period by one part in this many.
const PRUNING_INTERVALS_PER_PERIOD: u64 = 8;
/// Each takes about 0.3 ms if it is not cached. This many segments hold 64 GiB.
const NODE_START_CHECK_FILE_COUNT: u32 = 256;

/// Storage settings. They may change between runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// Prunes blocks that are this much older than the highest block, by both their timestamps and
    /// their heights, but never the duplicate window. `None` keeps everything.
    pub retention_ms: Option<u64>,
    /// The free space below which the level is `Low`. `None` is 10% of the volume.
    pub warn_free_bytes: Option<u64>,
    /// The free space below which the level is `Exhausted`. `None` is 256 MiB, or 2% of a volume
    /// for which that is less.
    pub stop_free_bytes: Option<u64>,
    /// The size at which a segment ends, at most 1 GiB. Retention deletes whole segments.
    pub segment_bytes: u32,
    /// The bytes written between manifests, which bound the replay at a start.
    pub manifest_interval_bytes: u64,
    /// The blocks written between manifests. Retention advances with each manifest.
    pub manifest_interval_blocks: usize,
    /// The block time after which a manifest and a run of the sender index are written, however few
    /// blocks have arrived. Retention needs both to advance.
    pub pruning_interval_ms: u64,
    /// A start reads only this many of the latest segments, and of the latest index files. Of the
    /// others it checks that they exist, and leaves the rest to [`crate::BlockReader::check_files`].
    pub start_check_file_count: u32,
    /// The preallocated size of the vote log, which holds each record twice.
    pub vote_log_bytes: u32,
    /// Omits the `VoteFloor` from the restored records, as for a lost log, but keeps it in the file.
    pub ignores_vote_floor: bool,
    /// The limit on the block heads and transfers that readers cache.
    pub cache_bytes: usize,
    /// Whether the driver runs a [`crate::SenderIndexer`]. Retention then prunes only indexed blocks.
    pub has_sender_indexer: bool,
    /// Whether the driver salvages damaged segments. See [`crate::BlockReader::list_unsalvaged_segments`].
    pub has_salvage: bool,
    /// With an archive, retention prunes only [`crate::ArchivedHeights::verified`].
    pub archive: Option<ArchiveLink>,
    /// The entries of the sender index that are kept in memory before they are written as a run.
    pub sender_run_entries: usize,
    /// The blocks after which a run is written anyway, which bound what a start indexes again.
    pub sender_run_blocks: u64,
}

/// What a data directory knows about its archive at the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchiveLink {
    /// See [`morrow_types::ArchiveInventory::store_id`].
    pub store_id: Digest,
    /// No lower block needs an upload.
    pub first_height: u64,
    /// The archive has just verified its copy of each stored block below this height, so that a start
    /// on a full volume may prune them.
    pub verified_end_height: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            retention_ms: None,
            warn_free_bytes: None,
            stop_free_bytes: None,
            segment_bytes: 256 << 20,
            manifest_interval_bytes: 64 << 20,
            manifest_interval_blocks: 256,
            pruning_interval_ms: u64::MAX,
            start_check_file_count: u32::MAX,
            vote_log_bytes: 2 << 20,
            ignores_vote_floor: false,
            cache_bytes: 16 << 20,
            has_sender_indexer: false,
            has_salvage: false,
            archive: None,
            sender_run_entries: 1 << 18,
            sender_run_blocks: 256,
        }
    }
}

/// How the free space compares with the thresholds in [`Options`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceLevel {
    /// Above both thresholds.
    Sufficient,
    /// The driver warns the operator.
    Low,
    /// The driver stops the validator, while a restart with a retention period still has room.
    Exhausted,
}

impl Options {
    /// Returns the settings of a running validator or observer.
    pub fn for_node(retention_ms: Option<u64>) -> Self {
        // The duplicate window is kept in any case, and is longer than `MAX_ID_LEAD_MS`.
        let retained_ms = retention_ms.unwrap_or(u64::MAX).max(MAX_ID_LEAD_MS);
        Self {
            retention_ms,
            pruning_interval_ms: retained_ms / PRUNING_INTERVALS_PER_PERIOD,
            start_check_file_count: NODE_START_CHECK_FILE_COUNT,
            has_sender_indexer: true,
            ..Self::default()
        }
    }

    /// Returns the free space below which the volume of `space` is `Exhausted`.
    pub(crate) fn get_stop_bytes(&self, space: DiskSpace) -> u64 {
        (self.stop_free_bytes).unwrap_or(DEFAULT_STOP_FREE_BYTES.min(space.total_bytes / 50))
    }

    /// Compares `space` with the thresholds.
    pub fn get_space_level(&self, space: DiskSpace) -> SpaceLevel {
        if space.free_bytes < self.get_stop_bytes(space) {
            SpaceLevel::Exhausted
        } else if space.free_bytes < self.warn_free_bytes.unwrap_or(space.total_bytes / 10) {
            SpaceLevel::Low
        } else {
            SpaceLevel::Sufficient
        }
    }
}
