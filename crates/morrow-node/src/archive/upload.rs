//! The thread that uploads new blocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use morrow_archive::{StoreError, Uploader};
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
        let mut uploader = (self.publisher.clone()).map(|it| Uploader::new(it, blocks.clone()));
        let (mut updated_at, first_attempt) = (None::<Instant>, self.first_attempt.clone());
        let mut run_step = move || {
            if updated_at.is_none_or(|it| it.elapsed() >= COVERAGE_INTERVAL) {
                let result = archive.update_archived_heights(&blocks);
                first_attempt.set(()).ok();
                result?;
                updated_at = Some(Instant::now());
            }
            uploader
                .as_mut()
                .map_or(Ok(false), |it| it.upload_object(false))
        };
        supervisor.spawn("archive-upload", ThreadClass::Background, move || {
            let mut warned_at = None::<Instant>;
            loop {
                let result = run_step();
                reader.metrics.archive_failing.set(result.is_err().into());
                let unarchived = reader.blocks.list_unarchived_heights().into_iter();
                (reader.metrics.archive_pending_blocks)
                    .set(unarchived.map(|it| (it.end - it.start) as i64).sum());
                match result {
                    Ok(has_uploaded) => {
                        if warned_at.take().is_some() {
                            tracing::info!("the archive is available again");
                        }
                        std::thread::sleep(UPLOAD_INTERVAL * u32::from(!has_uploaded));
                        continue;
                    }
                    Err(StoreError::Storage(StorageError::Damaged(height))) => {
                        reader.report_damage(height)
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
        let unarchived = blocks.list_unarchived_heights();
        link.first_height = (unarchived.first())
            .map_or(blocks.get_height().0.max(link.first_height), |it| it.start);
        Ok(link)
    }
}
