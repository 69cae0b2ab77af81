//! Creates and opens a data directory.

use std::io::ErrorKind;
use std::sync::Arc;

use morrow_types::{
    Checkpoint, EpochRecord, Evidence, LogRecord, LogVerifier, Network, Restored, ValidatorIndex,
    View,
};

use crate::batch_loss::restore_loss_view;
use crate::data_log::follow_epoch;
use crate::directory::Directory;
use crate::error::Result;
use crate::file_disk::is_storage_name;
use crate::manifest::{MANIFEST_NAME, Manifest, parse_segment_name};
use crate::permanent_log::{Contents, read_records};
use crate::recovery::{
    ReplayReport, replay_segments, restore_batches, restore_checkpoint, restore_window,
};
use crate::reserve::{RESERVED_INODE_COUNT, release_reserve};
use crate::retention::{Pruner, find_first_retained};
use crate::salvage::mark_unsalvaged_segments;
use crate::sender_index::{index_lowest_blocks, truncate_runs};
use crate::store::Store;
use crate::vote_log::{VOTE_LOG_NAME, read_vote_log};
use crate::{BlockReader, DataLog, Disk, DiskSpace, Options, SpaceLevel, StorageError, VoteLog};

/// An open data directory. The disk is released when the last of its parts is dropped.
pub struct Opened {
    /// The writer of votes, proposals and certificates.
    pub vote_log: VoteLog,
    /// The writer of batches, blocks and evidence.
    pub data_log: DataLog,
    /// The reader of blocks.
    pub reader: BlockReader,
    /// What the validator starts from.
    pub restored: Restored,
    /// The damage that this start has found.
    pub report: ReplayReport,
    /// Further proofs from quarantined files. The driver verifies them, and appends the valid ones.
    pub unverified_evidence: Vec<Evidence>,
    /// The same for packages and handovers.
    pub unverified_epochs: Vec<EpochRecord>,
}

/// Creates the vote log of a validator that has never voted. Refuses a used directory.
pub fn initialize(
    disk: impl Disk + 'static,
    network: &Network,
    validator: ValidatorIndex,
) -> Result<()> {
    let directory = Directory::new(disk, network.id, Some(validator));
    let is_store_file = |name: &String| {
        [VOTE_LOG_NAME, MANIFEST_NAME].contains(&name.as_str())
            || parse_segment_name(name).is_some()
    };
    if let Some(name) = directory.list_files()?.into_iter().find(is_store_file) {
        return Err(StorageError::AlreadyInitialized(name));
    }
    let mut records = vec![LogRecord::VoteFloor(Some(View(0)))];
    if network.generation != network.id {
        records.push(LogRecord::Generation(morrow_types::LoggedGeneration {
            id: network.generation,
            min_timestamp_ms: None,
        }));
    }
    VoteLog::create(directory, records, 0).map(drop)
}

/// Opens a data directory, which may be empty. Everything that it restores is durable on return.
pub fn open(
    disk: impl Disk + 'static,
    network: &Network,
    validator: ValidatorIndex,
    options: Options,
) -> Result<Opened> {
    open_verified(disk, network, validator, options, None)
}

/// Like [`open`]. With the `verifier` of the genesis file, no damage can bring back a block that a
/// generation has abandoned.
pub fn open_verified(
    disk: impl Disk + 'static,
    network: &Network,
    validator: ValidatorIndex,
    options: Options,
    verifier: Option<&LogVerifier>,
) -> Result<Opened> {
    let directory = Directory::new(disk, network.id, Some(validator));
    match open_directory(directory.clone(), network, options, verifier, false) {
        // The volume's free space does not show a user's quota. The second attempt is like a restart.
        Err(StorageError::Io { cause, .. }) if cause.kind() == ErrorKind::QuotaExceeded => {
            open_directory(directory, network, options, verifier, true)
        }
        result => result,
    }
}

fn open_directory(
    directory: Directory,
    network: &Network,
    options: Options,
    verifier: Option<&LogVerifier>,
    is_quota_full: bool,
) -> Result<Opened> {
    // These reads precede all writes, so a directory of another owner or version stays unchanged.
    let stored_log = read_vote_log(&directory)?;
    let mut log = stored_log.clone();
    log.retain(|it| !(options.ignores_vote_floor && matches!(it, LogRecord::VoteFloor(_))));
    let evidence = Contents::<Evidence>::read(&directory)?;
    let epochs = Contents::<EpochRecord>::read(&directory)?;
    directory.sync()?;
    let (space, inode_count) = (directory.get_space()?, directory.count_free_inodes()?);
    if is_quota_full || is_volume_full(space, inode_count, options) {
        while free_space(&directory, network, options, verifier, &epochs.records)? {}
    }
    let store = Arc::new(Store::new(directory.clone(), *network, options).with_verifier(verifier)?);
    let mut replay = replay_segments(&store)?;
    // Before its entry into the generation, the directory must show what the operator would give up.
    let logged_generation = LogRecord::find_generation(&log).map_or(network.id, |it| it.id);
    store.restore_hidden_blocks(logged_generation != network.generation)?;
    let replayed_height = store.get_catalog().height;
    let checkpoint = restore_checkpoint(&store)?;
    truncate_runs(&store)?;
    let copies = [
        evidence.quarantine_damage(&directory)?,
        epochs.quarantine_damage(&directory)?,
    ];
    let unverified_evidence = evidence.search_quarantine(&directory)?;
    let unverified_epochs = epochs.search_quarantine(&directory)?;
    let (evidence, epochs) = (evidence.records, epochs.records);
    let report = ReplayReport {
        damaged_log_copies: copies.into_iter().flatten().collect(),
        lost_block_count: replayed_height - store.get_catalog().height,
        ..replay.report.clone()
    };
    store.get_catalog_mut().was_damaged_at_start = report.has_damage();
    let floor = log.iter().rfind(|it| matches!(it, LogRecord::VoteFloor(_)));
    store.get_catalog_mut().lacked_votes_at_start =
        !matches!(floor, Some(LogRecord::VoteFloor(Some(_))));
    if options.has_salvage {
        mark_unsalvaged_segments(&directory, &report.damaged_segments)?;
    }
    let (window, lane_indexes) = match &checkpoint {
        Some(checkpoint) => (
            restore_window(&store, checkpoint)?,
            checkpoint.lane_indexes.clone(),
        ),
        None => Default::default(),
    };
    let batches = restore_batches(&store, &mut replay, &lane_indexes)?;
    let has_lost_frames = replay.may_lack_batches
        || !report.damaged_segments.is_empty()
        || report.missing_segment_count > 0
        || report.lost_block_count > 0;
    // The next manifest erases every other sign of the loss.
    let batch_loss_view =
        restore_loss_view(&directory, &log, checkpoint.as_ref(), has_lost_frames)?;
    let data_log = DataLog::resume(store.clone(), replay, lane_indexes, &evidence, &epochs)?;
    let vote_log = VoteLog::create(directory, stored_log, options.vote_log_bytes)?;
    let reader = BlockReader { store };
    // `missing` reports the damage that this start has found.
    reader.store.get_catalog_mut().unreported_damage.clear();
    let missing = reader.get_missing();
    let required_digests = (missing.iter())
        .filter_map(|gap| Some((*gap.end(), reader.read_required_digest(*gap.end())?)))
        .collect();
    let restored = Restored {
        log,
        checkpoint,
        window,
        missing,
        required_digests,
        batches,
        batch_loss_view,
        evidence,
        epochs,
    };
    Ok(Opened {
        vote_log,
        data_log,
        reader,
        restored,
        report,
        unverified_evidence,
        unverified_epochs,
    })
}

/// Returns whether [`open`] prunes `disk` before its first write.
pub fn must_free_space(disk: &impl Disk, options: Options) -> std::io::Result<bool> {
    let (space, inode_count) = (disk.get_space()?, disk.count_free_inodes()?);
    Ok(is_volume_full(space, inode_count, options))
}

fn is_volume_full(space: DiskSpace, free_inode_count: u64, options: Options) -> bool {
    let is_exhausted = |options: Options| options.get_space_level(space) == SpaceLevel::Exhausted;
    is_exhausted(options)
        || is_exhausted(Options::default())
        || free_inode_count < RESERVED_INODE_COUNT
}

/// Applies retention before the first write, and deletes temporary files and the reserve. Returns
/// whether it has made room to index further blocks that it could not prune.
fn free_space(
    directory: &Directory,
    network: &Network,
    options: Options,
    verifier: Option<&LogVerifier>,
    epochs: &[EpochRecord],
) -> Result<bool> {
    let store = Store::new(directory.to_read_only(), *network, options).with_verifier(verifier)?;
    let replay = replay_segments(&store)?;
    for name in directory.list_files()? {
        if name.ends_with(".tmp") && is_storage_name(&name) {
            directory.remove_file(&name)?;
        }
    }
    release_reserve(directory)?;
    directory.sync()?;
    let Some(Checkpoint { lane_indexes, .. }) = restore_checkpoint(&store)? else {
        return Ok(false);
    };
    epochs
        .iter()
        .for_each(|record| follow_epoch(&store, record));
    let Some(mut first_height) = find_first_retained(&store, &lane_indexes)? else {
        return Ok(false);
    };
    first_height = store.keep_unverified_blocks(first_height);
    let (previous_height, retained_height) = (store.get_catalog().first_height, first_height);
    if options.has_sender_indexer {
        first_height = index_lowest_blocks(&store, directory, first_height)?;
    }
    store.get_catalog_mut().pin_blocks(network, &lane_indexes);
    store.get_catalog_mut().prune_blocks(first_height);
    let manifest = Manifest::read(directory)?;
    let last_segment = replay.next_segment.saturating_sub(1);
    let replay_segment = manifest.as_ref().map_or(last_segment, |it| it.segment);
    let mut pruner = Pruner::new(replay.first_files, replay.history.highest_heights);
    pruner.delete_files(&store, replay_segment)?;
    let Some(manifest) = manifest else {
        return Ok(false);
    };
    Manifest {
        first_height,
        ..manifest
    }
    .write(directory)?;
    let is_exhausted = options.get_space_level(directory.get_space()?) == SpaceLevel::Exhausted;
    Ok(is_exhausted && previous_height < first_height && first_height < retained_height)
}

/// Returns how many segments a start would read in full because the manifest is missing or damaged.
pub fn count_segments_to_rebuild(disk: impl Disk + 'static, network: &Network) -> Result<usize> {
    let directory = Directory::new(disk, network.id, None);
    if Manifest::read(&directory)?.is_some() {
        return Ok(0);
    }
    let names = directory.list_files()?;
    Ok(names
        .iter()
        .filter_map(|name| parse_segment_name(name))
        .count())
}

/// Returns a reader of the blocks stored now. It writes nothing, so the validator may be running.
pub fn open_reader(disk: impl Disk + 'static, network: &Network) -> Result<BlockReader> {
    open_verified_reader(disk, network, None)
}

/// Like [`open_reader`], with the `verifier` of [`open_verified`].
pub fn open_verified_reader(
    disk: impl Disk + 'static,
    network: &Network,
    verifier: Option<&LogVerifier>,
) -> Result<BlockReader> {
    let directory = Directory::new(disk, network.id, None);
    let store = Store::new(directory, *network, Options::default());
    let store = Arc::new(store.with_verifier(verifier)?);
    replay_segments(&store)?;
    store.restore_hidden_blocks(false)?;
    Ok(BlockReader { store })
}

/// Returns all stored evidence. It writes nothing, so the validator may be running.
pub fn read_evidence(disk: impl Disk + 'static, network: &Network) -> Result<Vec<Evidence>> {
    read_records(&Directory::new(disk, network.id, None))
}

/// Returns the epoch log. It writes nothing, so the validator may be running.
pub fn read_epochs(disk: impl Disk + 'static, network: &Network) -> Result<Vec<EpochRecord>> {
    read_records(&Directory::new(disk, network.id, None))
}
