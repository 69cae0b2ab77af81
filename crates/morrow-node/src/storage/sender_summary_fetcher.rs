//! Fetches the sender index of blocks that this validator never stored, as after a wipe.
//!
//! Without it, the validator cannot confirm that a new or idle key has no transfer in those blocks.
//! Their timestamps come with it, because a height alone does not identify a block after a rollback.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use morrow_storage::{BlockReader, FetchedRun, SenderIndexer, StorageError};
use morrow_types::{
    Envelope, MAX_PAGE_SENDER_SUMMARIES, MemberId, Message, SENDER_PREFIX_END, SenderSummaryPage,
    SenderSummaryQuery, get_fault_count,
};
use rand::seq::{IndexedRandom, SliceRandom};

use crate::lock::Mutex;
use crate::peer::{Destination, MeshHandle};
use crate::snapshot::SnapshotCell;
use crate::threads::{Supervisor, ThreadClass};

/// The time between queries to two peers, which limits the answers to 3.3 MB/s.
const QUERY_INTERVAL: Duration = Duration::from_millis(10);
/// How many such intervals pass between the last query of a round and its repetition.
const RETRY_INTERVAL_COUNT: usize = 100;
/// It exceeds the time for which a peer ignores queries after its costliest page.
const FIRST_PAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A timeout discards the earlier pages, so this one outlasts the restart of a peer.
const NEXT_PAGE_TIMEOUT: Duration = Duration::from_secs(600);
/// The pause between two scrubs of the timestamps doubles from the first of these to the second, so that
/// a fetch that fails just after a start is soon repeated.
const SCRUB_PAUSES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(3_600)];
/// The pages that one step of that scrub reads. A pass over ten years then takes under an hour.
const SCRUBBED_PAGE_COUNT: usize = 16;

/// The open query, and each peer's answer to it.
#[derive(Default)]
struct Answers {
    query: SenderSummaryQuery,
    pages: BTreeMap<MemberId, Arc<SenderSummaryPage>>,
}

/// Takes the answers from the consensus thread.
#[derive(Clone, Default)]
pub struct SenderSummaryInbox(Arc<Mutex<Answers>>);

impl SenderSummaryInbox {
    pub fn receive_page(&self, peer: MemberId, page: &Arc<SenderSummaryPage>) {
        let mut answers = self.0.lock();
        if page.query == answers.query
            && !answers.pages.contains_key(&peer)
            && page.is_well_formed()
        {
            answers.pages.insert(peer, page.clone());
        }
    }
}

/// The indexer's end of the thread that fetches. A download can take hours, and must not delay it.
pub struct SenderSummaryFetcher {
    gaps: Sender<Vec<Range<u64>>>,
    runs: Receiver<FetchedRun>,
}

impl SenderSummaryFetcher {
    pub fn spawn(
        supervisor: &Supervisor,
        blocks: BlockReader,
        snapshot: SnapshotCell,
        control: MeshHandle,
    ) -> Result<(Self, SenderSummaryInbox)> {
        // Without buffers, the indexer has adopted a run before it lists the next gaps.
        let (gaps, gap_receiver) = crossbeam_channel::bounded::<Vec<_>>(0);
        let (run_sender, runs) = crossbeam_channel::bounded(0);
        let inbox = SenderSummaryInbox::default();
        let mut download = Download {
            blocks,
            snapshot,
            control,
            inbox: inbox.clone(),
            max_height_count: u64::MAX,
            scrub_height: 1,
            scrub_due_at: Instant::now(),
            scrub_pause: SCRUB_PAUSES[0],
        };
        supervisor.spawn("summary-fetch", ThreadClass::Background, move || {
            loop {
                if let Some(run) = download.fetch_next_run(&gap_receiver.recv()?) {
                    run_sender.send(run)?;
                }
                if let Err(error) = download.repair_timestamps() {
                    tracing::warn!(%error, "cannot repair the timestamps of absent blocks");
                }
            }
        })?;
        Ok((Self { gaps, runs }, inbox))
    }

    /// Gives `indexer` a finished run, and starts the next download unless one is running.
    pub fn exchange_runs(&self, indexer: &mut SenderIndexer) {
        if let Ok(run) = self.runs.try_recv() {
            indexer.adopt_run(run);
        }
        self.gaps.try_send(indexer.list_gaps()).ok();
    }
}

struct Download {
    blocks: BlockReader,
    snapshot: SnapshotCell,
    control: MeshHandle,
    inbox: SenderSummaryInbox,
    /// It halves after a failure, because peers ignore a query that spans too many of their runs.
    max_height_count: u64,
    /// Where and when the scrub of the timestamps continues.
    scrub_height: u64,
    scrub_due_at: Instant,
    scrub_pause: Duration,
}

impl Download {
    /// Fetches again the timestamps that are lost, although the index of their heights is intact.
    fn repair_timestamps(&mut self) -> Result<(), StorageError> {
        for _ in 0..SCRUBBED_PAGE_COUNT {
            let snapshot = self.snapshot.get();
            if Instant::now() < self.scrub_due_at
                || !snapshot.is_ready()
                || !snapshot.status.has_history
            {
                break;
            }
            let Some((heights, has_unknown)) = self.blocks.scrub_timestamps(self.scrub_height)?
            else {
                if std::mem::replace(&mut self.scrub_height, 1) > 1 {
                    self.scrub_due_at = Instant::now() + self.scrub_pause;
                    self.scrub_pause = SCRUB_PAUSES[1].min(2 * self.scrub_pause);
                }
                break;
            };
            self.scrub_height = heights.end;
            // Peers ignore a query for heights that their index lacks.
            if has_unknown && let Some(heights) = snapshot.status.find_fetchable_index(&heights) {
                return self.fetch_timestamps(heights);
            }
        }
        Ok(())
    }

    fn fetch_timestamps(&self, heights: Range<u64>) -> Result<(), StorageError> {
        for query in SenderSummaryQuery::iter_timestamp_queries(heights.clone()) {
            let page = self.fetch_page(&query, query.heights.start == heights.start)?;
            (self.blocks).write_timestamps(query.heights.start, &page.timestamps_ms)?;
        }
        Ok(())
    }

    fn fetch_next_run(&mut self, gaps: &[Range<u64>]) -> Option<FetchedRun> {
        let heights = self.choose_heights(gaps.choose(&mut rand::rng())?)?;
        let (first_height, last_height) = (heights.start, heights.end - 1);
        let height_count = heights.end - heights.start;
        let result = self.fetch_run(heights);
        match &result {
            Ok(_) => {
                tracing::info!(
                    first_height,
                    last_height,
                    "fetched the sender index of absent blocks"
                );
                self.max_height_count = self.max_height_count.saturating_mul(2);
            }
            Err(error) => {
                tracing::warn!(first_height, last_height, %error, "cannot fetch the sender index of absent blocks; retrying");
                self.max_height_count = if height_count > 1 {
                    height_count / 2
                } else {
                    u64::MAX
                };
            }
        }
        result.ok()
    }

    /// Returns the highest part of `gap` that f + 1 peers claim, unless its blocks may still arrive.
    fn choose_heights(&self, gap: &Range<u64>) -> Option<Range<u64>> {
        let status = &self.snapshot.get().status;
        let Range { start, end } = status.find_fetchable_index(gap)?;
        let first_height = start.max(end.saturating_sub(self.max_height_count));
        status.has_history.then_some(first_height..end)
    }

    fn fetch_run(&self, heights: Range<u64>) -> Result<FetchedRun, StorageError> {
        // These come first, so that a validator that has the index also has the timestamps.
        self.fetch_timestamps(heights.clone())?;
        let mut query = SenderSummaryQuery {
            heights: heights.clone(),
            first_prefix: 0,
        };
        let mut remaining = Vec::new().into_iter();
        let sender_summaries = std::iter::from_fn(|| {
            while remaining.len() == 0 && query.first_prefix < SENDER_PREFIX_END {
                let page = match self.fetch_page(&query, query.first_prefix == 0) {
                    Ok(page) => page,
                    Err(error) => return Some(Err(error)),
                };
                (query.first_prefix, remaining) =
                    (page.end_prefix, page.sender_summaries.into_iter());
            }
            remaining.next().map(Ok)
        });
        self.blocks
            .write_sender_summaries(heights, sender_summaries)
    }

    fn fetch_page(
        &self,
        query: &SenderSummaryQuery,
        is_first: bool,
    ) -> Result<SenderSummaryPage, StorageError> {
        *self.inbox.0.lock() = Answers {
            query: query.clone(),
            pages: BTreeMap::new(),
        };
        let timeout = match is_first {
            true => FIRST_PAGE_TIMEOUT,
            false => NEXT_PAGE_TIMEOUT,
        };
        let started_at = Instant::now();
        std::iter::from_fn(|| (started_at.elapsed() < timeout).then(|| self.run_round(query)))
            .flatten()
            .next()
            .ok_or_else(|| StorageError::Io {
                operation: "fetch",
                file: "the sender index".to_owned(),
                cause: io::Error::other("too few peers have sent matching pages"),
            })
    }

    /// Asks the peers that have not answered. Liars can shorten a page or dispute a timestamp, so only
    /// a full one ends the round early.
    fn run_round(&self, query: &SenderSummaryQuery) -> Option<SenderSummaryPage> {
        let status = &self.snapshot.get().status;
        let mut peers = status.members.clone();
        peers.retain(|peer| *peer != status.index && !self.inbox.0.lock().pages.contains_key(peer));
        peers.shuffle(&mut rand::rng());
        let message = Envelope::new(0, Message::GetSenderSummaries(Arc::new(query.clone())));
        let is_full = |page: &SenderSummaryPage| {
            (page.end_prefix == SENDER_PREFIX_END && !page.timestamps_ms.contains(&0))
                || page.sender_summaries.len() >= MAX_PAGE_SENDER_SUMMARIES / 2
        };
        let mut combined_count = 0;
        for index in 0..peers.len() + RETRY_INTERVAL_COUNT {
            if let Some(peer) = peers.get(index) {
                self.control.send(Destination::Peer(*peer), message.clone());
                self.control.flush();
            }
            std::thread::sleep(QUERY_INTERVAL);
            let page_count = self.inbox.0.lock().pages.len();
            if page_count > std::mem::replace(&mut combined_count, page_count)
                && let Some(page) = self.combine_answers().filter(is_full)
            {
                return Some(page);
            }
        }
        self.combine_answers()
    }

    /// Only a validator that is caught up knows the members of which at most f are hostile.
    fn combine_answers(&self) -> Option<SenderSummaryPage> {
        let (answers, snapshot) = (self.inbox.0.lock().pages.clone(), self.snapshot.get());
        let members = &snapshot.status.members;
        let pages = Vec::from_iter(
            members
                .iter()
                .filter_map(|member| Some(&**answers.get(member)?)),
        );
        let (query, honest_threshold) = (&pages.first()?.query, get_fault_count(members.len()) + 1);
        let has_later_transfer =
            |prefix| self.blocks.has_indexed_transfer(prefix, query.heights.end);
        match query.get_timestamp_heights().is_empty() {
            true => SenderSummaryPage::combine_pages(&pages, honest_threshold, has_later_transfer),
            false => SenderSummaryPage::combine_timestamps(&pages, honest_threshold),
        }
        .filter(|_| snapshot.is_ready())
    }
}
