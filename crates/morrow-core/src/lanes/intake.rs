//! Verification of received batches. Signatures are pooled across lanes, which take turns.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Verifier;
use morrow_types::{Batch, BatchId, HashedBatch, Network, ValidatorIndex};

use super::Schedule;
use super::admission::verify_transfers;
use super::lane::{Lane, Usage};
use crate::context::Context;
use crate::job::Task;
use crate::{JobCache, Work};

/// A job takes batches until it has this many transfer bytes. Larger pools gain little.
const JOB_BYTES: usize = 256 << 10;
/// The limit on running jobs. Beyond the first, a job starts only when it would be full.
const MAX_JOB_COUNT: usize = 8;
/// The longest wait for a fuller pool, in percent of Δ.
const POOLING_DELAY: u32 = 100;
/// From this long before a proposal, in percent of Δ, no batch waits.
const POOLING_MARGIN: u32 = 130;

/// Who supplied a batch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Owner,
    /// An answer. It is kept only if requested, and so only if an honest validator verified it.
    Peer(ValidatorIndex),
}

pub(super) struct Intake {
    queues: Vec<VecDeque<(Arc<Batch>, Source)>>,
    /// Batches that other validators verify first, each with the end of its wait.
    deferred: Vec<(Duration, Arc<Batch>)>,
    /// The lanes with a non-empty queue, in turn order.
    turns: VecDeque<ValidatorIndex>,
    /// Queued or running. A forged copy from one source must not hide another source's.
    pending: BTreeSet<(BatchId, Source)>,
    /// Pending batches from each lane's owner.
    usage: Vec<Usage>,
    queued_bytes: usize,
    /// When the queued batches stop waiting for a fuller pool.
    start_at: Duration,
    job_count: usize,
}

impl Intake {
    pub fn new(validator_count: usize) -> Self {
        Self {
            queues: vec![VecDeque::new(); validator_count],
            deferred: Vec::new(),
            turns: VecDeque::new(),
            pending: BTreeSet::new(),
            usage: vec![Usage::default(); validator_count],
            queued_bytes: 0,
            start_at: Duration::ZERO,
            job_count: 0,
        }
    }

    pub fn get_usage(&self, lane: ValidatorIndex) -> Usage {
        self.usage[lane.as_usize()]
    }

    pub fn contains(&self, id: &BatchId) -> bool {
        self.pending
            .range((*id, Source::Owner)..)
            .next()
            .is_some_and(|(other, _)| other == id)
    }

    /// Ends the wait for a fuller pool, because a block may need a queued batch.
    pub fn expedite(&mut self) {
        self.start_at = Duration::ZERO;
    }

    /// Returns whether the batch was not already pending from `source`.
    pub fn push(&mut self, context: &Context, batch: Arc<Batch>, source: Source) -> bool {
        let is_new = self.register(&batch, source);
        if is_new {
            self.enqueue(context, batch, source);
        }
        is_new
    }

    /// Keeps an owner's batch out of the queues until f + 1 validators report it, or a timeout.
    pub fn defer(&mut self, context: &mut Context, batch: Arc<Batch>) {
        if self.register(&batch, Source::Owner) {
            let until = context.now + context.get_delay(context.timing.verification_deferral);
            context.is_due(until);
            self.deferred.push((until, batch));
        }
    }

    fn register(&mut self, batch: &Batch, source: Source) -> bool {
        let is_new = self.pending.insert((batch.id, source));
        if is_new && source == Source::Owner {
            let usage = &mut self.usage[batch.id.lane.as_usize()];
            usage.count += 1;
            usage.bytes += batch.transfers.as_bytes().len();
        }
        is_new
    }

    fn enqueue(&mut self, context: &Context, batch: Arc<Batch>, source: Source) {
        let lane = batch.id.lane;
        if self.turns.is_empty() {
            self.start_at = context.now + context.get_delay(POOLING_DELAY);
        }
        if self.queues[lane.as_usize()].is_empty() {
            self.turns.push_back(lane);
        }
        self.queued_bytes += batch.transfers.as_bytes().len();
        self.queues[lane.as_usize()].push_back((batch, source));
    }

    /// Queues the deferred batches whose wait is over.
    pub fn release_deferred(&mut self, context: &mut Context, lanes: &[Lane]) {
        let is_over = |(until, batch): &mut (Duration, Arc<Batch>)| {
            is_vouched(context, lanes, &batch.id) || context.is_due(*until)
        };
        let released: Vec<_> = self.deferred.extract_if(.., is_over).collect();
        for (_, batch) in released {
            self.enqueue(context, batch, Source::Owner);
        }
    }

    /// A signature costs a third less in a full pool, so batches wait for others while that
    /// cannot make them miss the next proposal.
    fn is_job_due(&self, context: &mut Context, schedule: &Schedule) -> bool {
        if self.queued_bytes >= JOB_BYTES {
            return self.job_count < MAX_JOB_COUNT;
        }
        let proposal_at = schedule
            .proposal_at
            .filter(|_| !schedule.is_urgent)
            .unwrap_or_default();
        let latest = proposal_at.saturating_sub(
            context.get_delay(POOLING_MARGIN) + schedule.flush_period.unwrap_or_default() / 2,
        );
        self.job_count == 0 && context.is_due(self.start_at.min(latest))
    }

    pub fn start_jobs(&mut self, context: &mut Context, lanes: &[Lane], schedule: &Schedule) {
        while !self.turns.is_empty() && self.is_job_due(context, schedule) {
            let (mut entries, mut byte_count) = (Vec::new(), 0);
            while byte_count < JOB_BYTES
                && let Some((batch, source)) = self.pop_next()
            {
                byte_count += batch.transfers.as_bytes().len();
                let is_vouched = source != Source::Owner || is_vouched(context, lanes, &batch.id);
                entries.push(Entry {
                    batch,
                    source,
                    is_vouched,
                });
            }
            self.queued_bytes -= byte_count;
            self.job_count += 1;
            let entropy = context.draw_bytes();
            context.start_job(Task::Batches(BatchTask { entries, entropy }));
        }
    }

    fn pop_next(&mut self) -> Option<(Arc<Batch>, Source)> {
        let lane = self.turns.pop_front()?;
        let queue = &mut self.queues[lane.as_usize()];
        if queue.len() > 1 {
            self.turns.push_back(lane);
        }
        queue.pop_front()
    }

    pub fn complete(&mut self, outcomes: &[BatchOutcome]) {
        self.job_count -= 1;
        for outcome in outcomes {
            self.pending.remove(&(outcome.id, outcome.source));
            if outcome.source == Source::Owner {
                self.usage[outcome.id.lane.as_usize()].count -= 1;
                self.usage[outcome.id.lane.as_usize()].bytes -= outcome.byte_count;
            }
        }
    }
}

/// An honest validator has verified what f + 1 report.
fn is_vouched(context: &Context, lanes: &[Lane], id: &BatchId) -> bool {
    lanes[id.lane.as_usize()].get_reporters(id).len() >= context.network.get_honest_threshold()
}

struct Entry {
    batch: Arc<Batch>,
    source: Source,
    is_vouched: bool,
}

pub(crate) struct BatchTask {
    entries: Vec<Entry>,
    entropy: [u8; 32],
}

pub(crate) struct BatchOutcome {
    pub(super) id: BatchId,
    pub(super) source: Source,
    byte_count: usize,
    /// `None` for a wrong digest or an invalid signature.
    pub(super) hashed: Option<HashedBatch>,
}

impl BatchOutcome {
    pub(super) fn get_sender(&self) -> ValidatorIndex {
        match self.source {
            Source::Owner => self.id.lane,
            Source::Peer(peer) => peer,
        }
    }
}

impl BatchTask {
    /// A failed pool is checked again batch by batch, which at most doubles the cost. The owner's
    /// penalty then keeps it out of later pools.
    pub fn run(
        self,
        network: &Network,
        verifier: &dyn Verifier,
        cache: &mut dyn JobCache,
        work: &mut Work,
    ) -> Vec<BatchOutcome> {
        let unverified = self.entries.iter().filter(|entry| !entry.is_vouched);
        let (known, unknown): (Vec<_>, Vec<_>) =
            unverified.partition(|entry| cache.is_known_valid(&entry.batch));
        for entry in known {
            work.signature_count += entry.batch.transfers.len();
        }
        let transfers = unknown
            .iter()
            .flat_map(|entry| entry.batch.transfers.iter());
        let is_pool_valid = verify_transfers(network, verifier, transfers, self.entropy, work);
        let check_entry = |entry: &Entry| {
            let byte_count = entry.batch.transfers.as_bytes().len();
            work.hashed_bytes += byte_count;
            let is_signed = is_pool_valid
                || entry.is_vouched
                || verify_transfers(
                    network,
                    verifier,
                    entry.batch.transfers.iter(),
                    self.entropy,
                    work,
                );
            let hashed = is_signed.then(|| cache.hash_batch(&entry.batch)).flatten();
            BatchOutcome {
                id: entry.batch.id,
                source: entry.source,
                byte_count,
                hashed,
            }
        };
        self.entries.iter().map(check_entry).collect()
    }
}
