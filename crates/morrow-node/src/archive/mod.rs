//! The threads and the object store around `morrow-archive`. No vote or receipt waits for them.

mod config;
mod mount_guard;
mod peer_server;
mod peer_source;
mod remote;
mod repair;
mod upload;
mod upload_record;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use morrow_archive::{Archive, ArchiveOptions, Publisher, StoreError};
pub use morrow_archive::{BlockSource, BlockSources, ChunkStream};
use morrow_keys::SealingConfig;
use morrow_storage::{ArchiveLink, BlockReader};
use morrow_types::{Genesis, Height};
use tokio::sync::SetOnce;

pub use self::config::{ArchiveConfig, ArchiveUrl};
use self::mount_guard::{MountGuard, mark_new_archive};
pub use self::peer_server::HistoryServer;
pub use self::peer_source::{HistoryInbox, PeerSources};
pub use self::remote::RemoteStore;
use self::upload_record::UploadRecord;
use crate::storage::Reader;

/// The epochs that can have a handover.
pub const ALL_EPOCHS: Range<u64> = 1..u64::MAX;

fn count_heights(ranges: impl IntoIterator<Item = Range<u64>>) -> i64 {
    ranges
        .into_iter()
        .map(|it| (it.end - it.start) as i64)
        .sum()
}

/// A node's archive.
#[derive(Clone)]
pub struct OpenArchive {
    /// Reads the archive.
    pub archive: Arc<Archive>,
    /// `None` if another node uploads.
    pub publisher: Option<Arc<Publisher>>,
    link: ArchiveLink,
    /// `None` for a command, which has no data directory.
    upload_record: Option<UploadRecord>,
    /// Set once the uploader has read the coverage, or has failed to.
    pub(crate) first_attempt: Arc<SetOnce<()>>,
}

impl OpenArchive {
    /// Creates the key file if it is missing, and then marks a directory as a new archive. It sends no
    /// request, so an absent store delays no start.
    pub fn open(
        config: &ArchiveConfig,
        genesis: &Genesis,
        sealing: Option<&SealingConfig>,
    ) -> Result<Self> {
        let guard = (config.url.to_directory())
            .map(|it| MountGuard::for_command(it).with_key_file(config.key_file.as_deref()));
        let store = RemoteStore::new(&config.url)?.with_mount_guard(guard);
        Self::from_store(store, config, genesis, sealing)
    }

    /// Like [`Self::open`], for the node that runs in `data_directory`.
    pub(crate) fn open_for_node(
        config: &ArchiveConfig,
        genesis: &Genesis,
        sealing: Option<&SealingConfig>,
        data_directory: &Path,
    ) -> Result<Self> {
        let guard = (config.url.to_directory()).map(|it| MountGuard::new(it, data_directory));
        let guard = guard.map(|it| it.with_key_file(config.key_file.as_deref()));
        if let Some(guard) = &guard
            && config.needs_new_key()?
        {
            guard.record_new_key();
        }
        let store = RemoteStore::new(&config.url)?.with_mount_guard(guard);
        let mut opened = Self::from_store(store, config, genesis, sealing)?;
        let record =
            UploadRecord::load(data_directory, config.key_file.as_deref(), &opened.archive);
        opened.upload_record = Some(record);
        Ok(opened)
    }

    /// Fails if a `file` archive is empty, although the node of `data_directory` has uploaded to it.
    pub fn check_mount(config: &ArchiveConfig, data_directory: &Path) -> Result<()> {
        let guard = (config.url.to_directory()).map(|it| MountGuard::new(it, data_directory));
        Ok(guard.map_or(Ok(()), |it| it.check_recorded_upload())?)
    }

    /// Fails if a raised `first_height` gives up archived heights that the sender index of `blocks` lacks.
    /// After a recovery from archives, nothing else shows that a key has not paid there.
    pub(crate) fn check_first_height(&self, blocks: &BlockReader) -> Result<()> {
        let Some(record) = &self.upload_record else {
            return Ok(());
        };
        let removed = record.list_heights_below(self.link.first_height);
        if removed.is_empty() {
            return Ok(());
        }
        let gaps = blocks.list_sender_index_gaps()?.into_iter().collect();
        if let Some(heights) = removed.intersection(&gaps).next() {
            bail!(
                "archive.first_height is {}, but the sender index lacks the archived heights {} to {}, so new keys could no longer pay. With the previous first_height, run `morrow recover export-index`, which completes the index. If those objects are lost for good, delete {}",
                self.link.first_height,
                heights.start,
                heights.end - 1,
                record.format_paths()
            );
        }
        Ok(())
    }

    fn from_store(
        store: RemoteStore,
        config: &ArchiveConfig,
        genesis: &Genesis,
        sealing: Option<&SealingConfig>,
    ) -> Result<Self> {
        if let Some(directory) = config.url.to_directory()
            && config.needs_new_key()?
        {
            mark_new_archive(&directory);
        }
        let ((signer, key), store) = (config.load_key(sealing)?, Arc::new(store));
        let first_height = config.first_height.map_or(1, u64::from);
        let options = ArchiveOptions {
            first_height,
            ..ArchiveOptions::default()
        };
        let (network, table) = (genesis.to_network(), genesis.to_trust_table()?);
        let archive = Arc::new(Archive::new(store, network, &table, signer, options));
        tracing::info!(url = %config.url, %signer, "using an archive");
        Ok(Self {
            publisher: key.map(|key| Arc::new(Publisher::new(archive.clone(), key))),
            archive,
            first_attempt: Arc::default(),
            upload_record: None,
            link: ArchiveLink {
                store_id: config.url.compute_store_id(),
                first_height,
                verified_end_height: 0,
            },
        })
    }
}

impl Reader {
    /// Runs `operation`, which may block for seconds. Returns `None` if it fails or there is no archive.
    pub fn read_archive<T>(
        &self,
        operation: impl FnOnce(&Archive) -> Result<T, StoreError>,
    ) -> Option<T> {
        let result = operation(self.archive.as_ref()?);
        // The archive's own threads log the cause, at a limited rate.
        (result.inspect_err(|_| self.metrics.archive_failed_reads.inc())).ok()
    }

    /// Returns whether the archive covers `height`, or may.
    pub fn may_be_archived(&self, height: Height) -> bool {
        (self.archive.iter()).any(|archive| {
            archive
                .get_expected_heights()
                .ok()
                .is_none_or(|it| it.contains(&height.0))
        })
    }

    /// Returns the lowest archived height from `height` on.
    pub fn find_archived_height(&self, height: Height) -> Option<Height> {
        let expected = self.archive.as_ref()?.get_expected_heights().ok()?;
        Some(Height(expected.overlapping(height.0..u64::MAX).next()?.start).max(height))
    }

    /// Returns the lowest height from `height` on whose block is stored, or is archived and not known
    /// to be damaged.
    pub fn find_readable_height(&self, height: Height) -> Option<Height> {
        let archived =
            (self.archive.iter()).flat_map(|it| it.get_intact_heights().unwrap_or_default());
        let stored = (self.blocks.list_held().into_iter()).map(|it| it.start().0..it.end().0 + 1);
        let ranges = archived.chain(stored).filter(|it| it.end > height.0);
        ranges.map(|it| Height(it.start).max(height)).min()
    }

    /// Returns the lowest height that the disk or the archive has.
    pub fn get_first_served_height(&self) -> Height {
        let stored = self.blocks.get_first_stored_height();
        match self.find_archived_height(Height(1)) {
            Some(archived) => archived.min(stored),
            None if self.may_be_archived(Height(1)) => Height(1),
            None => stored,
        }
    }
}
