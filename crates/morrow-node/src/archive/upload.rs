//! One thread compresses new blocks, another uploads the previous object, and a third verifies the
//! objects whose blocks are due for pruning.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::Sender;
use morrow_archive::{EncodedObject, StoreError, Uploader};
use morrow_storage::{
    ArchiveLink, BlockReader, Disk, FileDisk, Options, SpaceLevel, StorageError, open_reader,
};
use morrow_types::Network;

use super::{ALL_EPOCHS, OpenArchive, count_heights};
use crate::clock::read_unix_ms;
use crate::storage::Reader;
use crate::threads::{Supervisor, ThreadClass};

const UPLOAD_INTERVAL: Duration = Duration::from_millis(500);
const COVERAGE_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Under load, these have more than the segments that a start can delete.
const START_OBJECT_COUNT: usize = 32;
/// The objects that are verified between two polls, at most.
const STEP_OBJECT_COUNT: usize = 32;
const WARNING_INTERVAL: Duration = Duration::from_secs(600);

/// Logs when a thread's requests to the store begin to fail, and when they succeed again.
#[derive(Default)]
struct FailureLog {
    warned_at: Option<Instant>,
}

impl FailureLog {
    /// Returns whether `result` is a success, and otherwise first waits for [`RETRY_DELAY`].
    fn record_result(&mut self, result: Result<(), StoreError>) -> bool {
        let Err(error) = result else {
            if self.warned_at.take().is_some() {
                tracing::info!("the archive is available again");
            }
            return true;
        };
        if (self.warned_at).is_none_or(|it| it.elapsed() >= WARNING_INTERVAL) {
            tracing::warn!(%error, "cannot use the archive; retention waits for it");
            self.warned_at = Some(Instant::now());
        }
        std::thread::sleep(RETRY_DELAY);
        false
    }
}

impl OpenArchive {
    /// Must precede the threads of a node that may run on a backup. See
    /// [`morrow_archive::Publisher::defer_first_object`].
    pub(crate) fn defer_first_object(&self, blocks: &BlockReader, network: &Network) {
        if let Some(publisher) = &self.publisher {
            let min_timestamp_ms = read_unix_ms() + network.parameters.clock_skew_ms;
            publisher.defer_first_object(blocks.clone(), min_timestamp_ms);
        }
    }

    /// Without a publisher, the threads only follow and verify the archive.
    pub(crate) fn spawn_uploader(&self, supervisor: &Supervisor, reader: Reader) -> Result<()> {
        let is_encoder_failing = Arc::<AtomicBool>::default();
        if let Some(publisher) = self.publisher.clone() {
            // The repairer narrows this, once it knows what the other nodes have.
            publisher.set_awaited_epochs([ALL_EPOCHS].into());
            let (sender, objects) = crossbeam_channel::bounded(0);
            let uploader = Uploader::new(publisher.clone(), reader.blocks.clone());
            let (reader, blocks) = (reader.clone(), reader.blocks.clone());
            let is_failing = is_encoder_failing.clone();
            supervisor.spawn("archive-encode", ThreadClass::Background, move || {
                encode_objects(uploader, &reader, &sender, &is_failing)
            })?;
            supervisor.spawn("archive-upload", ThreadClass::Background, move || {
                let mut log = FailureLog::default();
                loop {
                    let object = objects.recv()?;
                    while !log.record_result(publisher.upload_object(&object, &blocks)) {}
                }
            })?;
        }
        let (archive, first_attempt) = (self.archive.clone(), self.first_attempt.clone());
        supervisor.spawn("archive-check", ThreadClass::Background, move || {
            let (mut log, mut updated_at) = (FailureLog::default(), None::<Instant>);
            loop {
                let mut result = Ok(());
                if updated_at.is_none_or(|it| it.elapsed() >= COVERAGE_INTERVAL) {
                    result = archive.update_archived_heights(&reader.blocks);
                    updated_at = result.is_ok().then(Instant::now);
                    first_attempt.set(()).ok();
                }
                if result.is_ok()
                    && let Some(end_height) = reader.read(|it| it.find_expiry_height())
                {
                    result = (archive.verify_stored_blocks(
                        &reader.blocks,
                        end_height,
                        STEP_OBJECT_COUNT,
                    ))
                    .map(drop);
                }
                let is_failing = archive.is_failing() || is_encoder_failing.load(Ordering::Relaxed);
                reader.metrics.archive_failing.set(is_failing.into());
                let unarchived = reader.blocks.list_unarchived_heights();
                (reader.metrics.archive_pending_blocks).set(count_heights(unarchived));
                if log.record_result(result) {
                    std::thread::sleep(UPLOAD_INTERVAL);
                }
            }
        })?;
        Ok(())
    }

    /// Returns the setting for the data directory on `disk`. If its volume is nearly full, this first
    /// uploads and verifies the oldest blocks, because the start must prune before it can write.
    pub(crate) fn prepare_directory(
        &self,
        disk: Arc<FileDisk>,
        network: &Network,
        options: Options,
    ) -> Result<ArchiveLink> {
        let space = disk.get_space()?;
        if [options, Options::default()]
            .iter()
            .all(|it| it.get_space_level(space) != SpaceLevel::Exhausted)
        {
            return Ok(self.link);
        }
        let blocks = open_reader(disk, network)?;
        let verify =
            || (self.archive).verify_stored_blocks(&blocks, blocks.get_height(), usize::MAX);
        let upload = || {
            self.archive.update_archived_heights(&blocks)?;
            // This finds the lost objects, which the uploads then replace.
            verify()?;
            if let Some(publisher) = self.publisher.clone() {
                let mut uploader = Uploader::new(publisher, blocks.clone());
                (0..START_OBJECT_COUNT).try_for_each(|_| uploader.upload_object(true).map(drop))?;
            }
            verify()
        };
        let height =
            upload().context("the volume is full, and its oldest blocks cannot be uploaded")?;
        Ok(ArchiveLink {
            verified_end_height: height.0,
            ..self.link
        })
    }
}

fn encode_objects(
    mut uploader: Uploader,
    reader: &Reader,
    objects: &Sender<Arc<EncodedObject>>,
    is_failing: &AtomicBool,
) -> Result<()> {
    loop {
        let mut has_failed = false;
        match uploader.encode_object(false) {
            Ok(Some(object)) => objects.send(object)?,
            // Another thread reports these errors.
            Ok(None) | Err(StoreError::NotLoaded | StoreError::Forked(_)) => {
                std::thread::sleep(UPLOAD_INTERVAL)
            }
            Err(StoreError::MissingHandover(_)) => std::thread::sleep(RETRY_DELAY),
            Err(StoreError::Storage(StorageError::Damaged(height))) => reader.report_damage(height),
            Err(error) => {
                tracing::error!(%error, "cannot encode the stored blocks for the archive");
                has_failed = true;
            }
        }
        is_failing.store(has_failed, Ordering::Relaxed);
        if has_failed {
            std::thread::sleep(COVERAGE_INTERVAL);
        }
    }
}
