//! One thread compresses new blocks, another uploads the previous object, and a third verifies the
//! objects whose blocks are due for pruning.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use crossbeam_channel::Sender;
use morrow_archive::{Archive, EncodedObject, StoreError, Uploader};
use morrow_storage::{
    ArchiveLink, BlockReader, Disk, Options, SpaceLevel, StorageError, must_free_space, open_reader,
};
use morrow_types::Network;

use super::{ALL_EPOCHS, OpenArchive, UploadRecord, count_heights};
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
    ///
    /// `has_quorum` returns whether a quorum with intact votes has answered, which no clock affects. With
    /// `blocks`, their latest must also follow this call.
    pub(crate) fn defer_first_object(
        &self,
        blocks: Option<BlockReader>,
        network: &Network,
        has_quorum: impl Fn() -> bool + Send + 'static,
    ) {
        let min_timestamp_ms = read_unix_ms() + network.parameters.clock_skew_ms;
        let has_new_block = move |blocks: &BlockReader| {
            (blocks.read_header(blocks.get_height()).ok().flatten())
                .is_some_and(|it| it.header.timestamp_ms >= min_timestamp_ms)
        };
        if let Some(publisher) = &self.publisher {
            publisher.defer_first_object(move || has_quorum() && blocks.iter().all(has_new_block));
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
        let mut record = self.upload_record.clone();
        supervisor.spawn("archive-check", ThreadClass::Background, move || {
            let (mut log, mut updated_at) = (FailureLog::default(), None::<Instant>);
            let mut record_warned_at = None;
            loop {
                let mut result = Ok(());
                if updated_at.is_none_or(|it| it.elapsed() >= COVERAGE_INTERVAL) {
                    result = archive.update_archived_heights(&reader.blocks);
                    updated_at = result.is_ok().then(Instant::now);
                    first_attempt.set(()).ok();
                }
                if let Some(record) = &mut record {
                    update_record(record, &archive, &mut record_warned_at);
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
        disk: impl Disk + 'static,
        network: &Network,
        options: Options,
    ) -> Result<ArchiveLink> {
        if !must_free_space(&disk, options)? {
            return Ok(self.link);
        }
        let is_exhausted = options.get_space_level(disk.get_space()?) == SpaceLevel::Exhausted;
        let blocks = open_reader(disk, network)?;
        let verify =
            || (self.archive).verify_stored_blocks(&blocks, blocks.get_height(), usize::MAX);
        let upload = || {
            self.archive.update_archived_heights(&blocks)?;
            // This finds the lost objects, which the uploads then replace.
            verify()?;
            if let Some(publisher) = self.publisher.clone() {
                // The reason is that of `defer_first_object`, for which this start cannot wait.
                if let Some(record) = self.upload_record.as_ref().filter(|it| it.has_uploads()) {
                    ensure!(
                        self.archive.has_any_generation()?,
                        "the archive has no objects, although this node has uploaded some; check its URL, and mount its volume. To begin a new archive, delete {}",
                        record.format_paths()
                    );
                }
                let mut uploader = Uploader::new(publisher, blocks.clone());
                (0..START_OBJECT_COUNT).try_for_each(|_| uploader.upload_object(true).map(drop))?;
            }
            Ok(verify()?)
        };
        let result =
            upload().context("the volume is full, and its oldest blocks cannot be uploaded");
        let height = match result {
            Err(error) if !is_exhausted => {
                tracing::warn!("{error:#}");
                return Ok(self.link);
            }
            result => result?,
        };
        Ok(ArchiveLink {
            verified_end_height: height.0,
            ..self.link
        })
    }
}

/// A full disk can free space only after a verification, so a failure must not prevent one.
fn update_record(record: &mut UploadRecord, archive: &Archive, warned_at: &mut Option<Instant>) {
    let result = record.save(archive);
    let (path, is_incomplete) = (record.path.display(), archive.lacks_expected_heights());
    if warned_at.is_some_and(|it| it.elapsed() < WARNING_INTERVAL) {
        return;
    } else if let Err(error) = result {
        tracing::warn!(%error, "cannot write {path}");
    } else if is_incomplete.unwrap_or(false) {
        tracing::warn!(
            "the archive lacks blocks that it had before this start, so requests for them fail; check its URL and its volume. If no node has them any more, stop this one and delete {}",
            record.format_paths()
        );
    } else {
        return;
    }
    *warned_at = Some(Instant::now());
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
