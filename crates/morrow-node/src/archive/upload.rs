//! One thread compresses new blocks, while another uploads the previous object.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::Sender;
use morrow_archive::{EncodedObject, StoreError, Uploader};
use morrow_storage::{ArchiveLink, Disk, FileDisk, Options, SpaceLevel, StorageError, open_reader};
use morrow_types::Network;

use super::OpenArchive;
use crate::storage::Reader;
use crate::threads::{Supervisor, ThreadClass};

const UPLOAD_INTERVAL: Duration = Duration::from_millis(500);
const COVERAGE_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Under load, these have more than the segments that a start can delete.
const START_OBJECT_COUNT: usize = 32;
const WARNING_INTERVAL: Duration = Duration::from_secs(600);

impl OpenArchive {
    /// Without a publisher, the thread only follows the coverage.
    pub(crate) fn spawn_uploader(&self, supervisor: &Supervisor, reader: Reader) -> Result<()> {
        let (archive, blocks) = (self.archive.clone(), reader.blocks.clone());
        let (sender, objects) = crossbeam_channel::bounded(0);
        if let Some(publisher) = &self.publisher {
            let (uploader, reader, sender) = (
                Uploader::new(publisher.clone(), blocks.clone()),
                reader.clone(),
                sender.clone(),
            );
            supervisor.spawn("archive-encode", ThreadClass::Background, move || {
                encode_objects(uploader, &reader, &sender)
            })?;
        }
        let (publisher, mut pending) = (self.publisher.clone(), None);
        let (mut updated_at, first_attempt) = (None::<Instant>, self.first_attempt.clone());
        let mut run_step = move || -> Result<(), StoreError> {
            if updated_at.is_none_or(|it| it.elapsed() >= COVERAGE_INTERVAL) {
                let result = archive.update_archived_heights(&blocks);
                first_attempt.set(()).ok();
                result?;
                updated_at = Some(Instant::now());
            }
            pending = pending
                .take()
                .or_else(|| objects.recv_timeout(UPLOAD_INTERVAL).ok());
            if let Some((publisher, object)) = publisher.as_ref().zip(pending.as_ref()) {
                publisher.publish_object(object)?;
                blocks.set_archived_heights(archive.get_intact_heights()?);
                pending = None;
            }
            Ok(())
        };
        supervisor.spawn("archive-upload", ThreadClass::Background, move || {
            // Without a sender, the wait for an object would return at once.
            let _sender = sender;
            let mut warned_at = None::<Instant>;
            loop {
                let result = run_step();
                reader.metrics.archive_failing.set(result.is_err().into());
                let unarchived = reader.blocks.list_unarchived_heights().into_iter();
                (reader.metrics.archive_pending_blocks)
                    .set(unarchived.map(|it| (it.end - it.start) as i64).sum());
                match result {
                    Ok(()) => {
                        if warned_at.take().is_some() {
                            tracing::info!("the archive is available again");
                        }

                        continue;
                    }

                    Err(error) if warned_at.is_none_or(|it| it.elapsed() >= WARNING_INTERVAL) => {
                        tracing::warn!(%error, "cannot use the archive; retention waits for it");
                        warned_at = Some(Instant::now());
                    }
                    Err(_) => {}
                }
                std::thread::sleep(RETRY_DELAY);
            }
        })?;
        Ok(())
    }

    /// Returns the setting for the data directory on `disk`. If its volume is nearly full, this first
    /// uploads the oldest blocks, because the start must prune before it can write.
    pub(crate) fn prepare_directory(
        &self,
        disk: Arc<FileDisk>,
        network: &Network,
        options: Options,
    ) -> Result<ArchiveLink> {
        let (mut link, space) = (self.link, disk.get_space()?);
        if [options, Options::default()]
            .iter()
            .all(|it| it.get_space_level(space) != SpaceLevel::Exhausted)
        {
            return Ok(link);
        }
        let blocks = open_reader(disk, network)?;
        let upload = || {
            self.archive.update_archived_heights(&blocks)?;
            let mut uploader = (self.publisher.clone()).map(|it| Uploader::new(it, blocks.clone()));
            (uploader.iter_mut()).try_for_each(|it| {
                (0..START_OBJECT_COUNT).try_for_each(|_| it.upload_object(true).map(drop))
            })
        };
        upload().context("the volume is full, and its oldest blocks cannot be uploaded")?;
        let mut unarchived = blocks.list_unarchived_heights().into_iter();
        let next = unarchived.find(|it| it.end > link.first_height);
        link.first_height =
            (link.first_height).max(next.map_or(blocks.get_height().0, |it| it.start));
        Ok(link)
    }
}

fn encode_objects(
    mut uploader: Uploader,
    reader: &Reader,
    objects: &Sender<Arc<EncodedObject>>,
) -> Result<()> {
    loop {
        match uploader.encode_object(false) {
            Ok(Some(object)) => objects.send(object)?,
            // The other thread reports these errors.
            Ok(None) | Err(StoreError::NotLoaded | StoreError::Forked(_)) => {
                std::thread::sleep(UPLOAD_INTERVAL)
            }
            Err(StoreError::Storage(StorageError::Damaged(height))) => reader.report_damage(height),
            Err(error) => {
                tracing::error!(%error, "cannot read the stored blocks for the archive");
                std::thread::sleep(COVERAGE_INTERVAL);
            }
        }
    }
}
