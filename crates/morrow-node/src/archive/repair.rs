//! The thread that scrubs the archive, and fills its gaps from other nodes.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_archive::{BlockSources, RepairEvent, RepairOptions, Repairer, StoreError};
use morrow_types::LogVerifier;

use super::{OpenArchive, count_heights};
use crate::storage::Reader;
use crate::threads::{Supervisor, ThreadClass};

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// A pass over the directories of ten years then takes nine days.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1800);
const WARNING_INTERVAL: Duration = Duration::from_secs(600);

impl OpenArchive {
    /// Without a publisher, the thread only scrubs.
    pub(crate) fn spawn_repairer(
        &self,
        supervisor: &Supervisor,
        reader: Reader,
        verifier: Arc<LogVerifier>,
        sources: Box<dyn BlockSources>,
    ) -> Result<()> {
        let options = RepairOptions {
            scrub_interval: SCRUB_INTERVAL,
            max_retry_delay: MAX_RETRY_DELAY,
            seed: rand::random(),
        };
        let (archive, publisher) = (self.archive.clone(), self.publisher.clone());
        let blocks = reader.blocks.clone();
        let mut repairer = Repairer::new(archive.clone(), publisher, blocks, verifier, options);
        let update_metrics = move || {
            let metrics = &reader.metrics;
            (metrics.archive_damaged_blocks).set(count_heights(archive.get_damaged_heights()));
            if let Ok(gaps) = archive.list_gaps(&reader.blocks) {
                metrics.archive_missing_blocks.set(count_heights(gaps));
            }
        };
        supervisor.spawn("archive-repair", ThreadClass::Background, move || {
            let (started_at, mut warned_at) = (Instant::now(), None);
            loop {
                std::thread::sleep(STEP_INTERVAL);
                update_metrics();
                repairer.run_step(&*sources, &|| started_at.elapsed(), &mut |event| {
                    // The repair that follows can take minutes.
                    if let RepairEvent::Damage(_) = event {
                        update_metrics();
                    }
                    log_event(event, &mut warned_at)
                });
            }
        })?;
        Ok(())
    }
}

fn log_event(event: RepairEvent, warned_at: &mut Option<Instant>) {
    match event {
        RepairEvent::Damage(Range { start, end }) => tracing::error!(
            first_height = start,
            last_height = end - 1,
            "archived blocks are missing or altered; uploading them again"
        ),
        RepairEvent::Progress(Range { start, end }) => tracing::info!(
            first_height = start,
            last_height = end - 1,
            "filled all or part of a gap in the archive"
        ),
        RepairEvent::NoSource(Range { start, end }) => tracing::warn!(
            first_height = start,
            last_height = end - 1,
            "no node has sent blocks that the archive lacks; see `morrow archive upload`"
        ),
        RepairEvent::Failure(StoreError::Chain(error)) => {
            tracing::warn!(%error, "a node has sent invalid blocks for the archive")
        }
        RepairEvent::Failure(error) => {
            if warned_at.is_none_or(|it| it.elapsed() >= WARNING_INTERVAL) {
                tracing::warn!(%error, "cannot scrub or repair the archive");
                *warned_at = Some(Instant::now());
            }
        }
    }
}
