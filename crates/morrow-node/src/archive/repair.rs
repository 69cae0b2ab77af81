//! The thread that scrubs the archive, and fills its gaps from other nodes.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_archive::{Archive, Publisher, ScrubCursor, StoreError};
use morrow_types::{BlockChunk, HeaderVerifier};

use super::OpenArchive;
use crate::storage::Reader;
use crate::threads::{Supervisor, ThreadClass};

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// A pass over ten years then takes nine days.
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(10);
const SCRUB_BYTES_PER_SECOND: u64 = 1 << 20;
/// One source is used for this long, so that a slow one cannot delay a repair without end.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(120);
/// The pause after an attempt without progress doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1800);
const WARNING_INTERVAL: Duration = Duration::from_secs(600);

/// Unverified chunks. A failure ends them.
pub type ChunkStream<'a> = Box<dyn Iterator<Item = BlockChunk> + 'a>;

/// The nodes from which an archive is repaired.
pub trait BlockSources: Send {
    /// Returns a lazy stream for each node. It begins with that node's lowest block at `heights`.
    fn open_streams(&self, heights: Range<u64>) -> Vec<ChunkStream<'_>>;
}

struct Repairer {
    archive: Arc<Archive>,
    publisher: Arc<Publisher>,
    reader: Reader,
    verifier: Arc<dyn HeaderVerifier>,
    sources: Box<dyn BlockSources>,
    directory_cursor: (ScrubCursor, Instant),
    object_cursor: (ScrubCursor, Instant),
    /// The gaps before the latest attempt. They are tried again at `retry_at`, and others at once.
    attempted_gaps: Vec<Range<u64>>,
    retry_at: Instant,
    retry_delay: Duration,
}

impl OpenArchive {
    pub(crate) fn spawn_repairer(
        &self,
        supervisor: &Supervisor,
        reader: Reader,
        verifier: Arc<dyn HeaderVerifier>,
        sources: Box<dyn BlockSources>,
    ) -> Result<()> {
        let Some(publisher) = self.publisher.clone() else {
            return Ok(());
        };
        let create_cursor = || (ScrubCursor::new(rand::random()), Instant::now());
        let mut repairer = Repairer {
            archive: self.archive.clone(),
            publisher,
            reader,
            verifier,
            sources,
            directory_cursor: create_cursor(),
            object_cursor: create_cursor(),
            attempted_gaps: Vec::new(),
            retry_at: Instant::now(),
            retry_delay: STEP_INTERVAL,
        };
        supervisor.spawn("archive-repair", ThreadClass::Background, move || {
            let mut warned_at = None::<Instant>;
            loop {
                std::thread::sleep(STEP_INTERVAL);
                if let Err(error) = repairer.run_step()
                    && warned_at.is_none_or(|it| it.elapsed() >= WARNING_INTERVAL)
                {
                    tracing::warn!(%error, "cannot scrub or repair the archive");
                    warned_at = Some(Instant::now());
                }
            }
        })?;
        Ok(())
    }
}

impl Repairer {
    fn run_step(&mut self) -> Result<(), StoreError> {
        let known_damage = self.archive.get_damaged_heights();
        let result = self.scrub_archive();
        let damaged = self.archive.get_damaged_heights();
        for heights in damaged.iter().flat_map(|it| known_damage.gaps(it)) {
            tracing::error!(
                first_height = heights.start,
                last_height = heights.end - 1,
                "archived blocks are missing or altered; uploading them again"
            );
        }
        let count_blocks = |heights: &Range<u64>| (heights.end - heights.start) as i64;
        (self.reader.metrics.archive_damaged_blocks).set(damaged.iter().map(count_blocks).sum());
        result?;
        let gaps = self.archive.list_gaps(&self.reader.blocks)?;
        (self.reader.metrics.archive_missing_blocks).set(gaps.iter().map(count_blocks).sum());
        if gaps != self.attempted_gaps {
            (self.retry_at, self.retry_delay) = (Instant::now(), STEP_INTERVAL);
        }
        if self.retry_at <= Instant::now() {
            self.repair_gaps(&gaps)?;
            self.retry_at = Instant::now() + self.retry_delay;
            self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
            self.attempted_gaps = gaps;
        }
        self.publisher.update_summary().map(drop)
    }

    fn scrub_archive(&mut self) -> Result<(), StoreError> {
        self.publisher.scrub_suspects()?;
        let (cursor, due_at) = &mut self.directory_cursor;
        // One loss can be the first sign of many, so no pause follows it.
        if *due_at <= Instant::now() && !self.publisher.scrub_directory(cursor)? {
            *due_at = Instant::now() + DIRECTORY_INTERVAL;
        }
        let (cursor, due_at) = &mut self.object_cursor;
        if *due_at <= Instant::now() {
            let pause =
                Duration::from_secs(self.publisher.scrub_object(cursor)? / SCRUB_BYTES_PER_SECOND);
            *due_at = Instant::now() + pause.max(DIRECTORY_INTERVAL);
        }
        Ok(())
    }

    /// Returns at the first progress, so that new damage does not wait for a long backfill.
    fn repair_gaps(&self, gaps: &[Range<u64>]) -> Result<(), StoreError> {
        for gap in gaps {
            let handovers = self.reader.blocks.read_handovers()?;
            let has_shrunk =
                || (self.archive.list_incomplete_heights(gap)).map(|it| it.first() != Some(gap));
            self.publisher
                .restore_from_store(gap, &self.verifier, &handovers)?;
            for stream in self.sources.open_streams(gap.clone()) {
                if has_shrunk()? {
                    break;
                }
                let deadline = Instant::now() + SOURCE_TIMEOUT;
                let chunks = stream.take_while(|_| Instant::now() < deadline);
                match (self.publisher).import_blocks(
                    gap.clone(),
                    chunks,
                    self.verifier.clone(),
                    &handovers,
                ) {
                    Err(StoreError::Chain(error)) => {
                        tracing::warn!(%error, "a node has sent invalid blocks for the archive")
                    }
                    result => result?,
                }
            }
            let (first_height, last_height) = (gap.start, gap.end - 1);
            if has_shrunk()? {
                tracing::info!(
                    first_height,
                    last_height,
                    "filled all or part of a gap in the archive"
                );
                break;
            }
            tracing::warn!(
                first_height,
                last_height,
                "no node has sent blocks that the archive lacks; see `morrow archive upload`"
            );
        }
        Ok(())
    }
}
