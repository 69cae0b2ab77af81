//! This validator's own lane: from a submission to a batch, and from a durable block to an answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    Batch, BatchId, HashedBatch, MAX_BATCH_BYTES, Transfer, ValidatorSet, View, get_first_index,
};

use super::admission::admit_submissions;
use super::congestion::CongestionController;
use super::dispersal::{build_transmission, get_max_direct_bytes};
use super::erasure::build_tables;
use super::limits::Role;
use super::outcome::{AdmissionOutcome, LaneOutcome};
use super::queue::SubmissionQueue;
use super::rate::ByteRate;
use super::schedule::LaneSchedule;
use super::store::Usage;
use super::table::LaneTable;
use crate::body::Placement;
use crate::io::{BatchStage, Event, Io, Output, Priority, Refusal, Ticket, Timer};
use crate::policy::delays::get_retransmission_timeout;

/// The limit on running admission jobs.
const MAX_JOB_COUNT: usize = 4;
/// Batches are erasure-coded once direct broadcast would take over this fraction of the upload.
const DIRECT_FRACTION: usize = 3;
/// On a slow link a batch takes at most this fraction of a second's upload for each copy.
const RATE_FRACTION: usize = 24;

/// The answers that one durable block gives.
#[derive(Default)]
pub(crate) struct Settlement {
    pub receipts: Vec<(Ticket, u32)>,
    /// Duplicates and expired transfers, which only storage can answer.
    pub lookups: Vec<(Ticket, Transfer)>,
}

struct AdmissionJob {
    byte_count: usize,
    /// When its oldest transfer was submitted.
    queued_at: Duration,
    outcome: Option<AdmissionOutcome>,
}

struct SentBatch {
    batch: Arc<Batch>,
    /// One for each transfer.
    tickets: Vec<Ticket>,
    sent_at: Duration,
    retransmission_count: u32,
}

pub(super) struct BatchProducer {
    /// Each run starts a new chain. Clients resubmit what an earlier run left unordered.
    tip: BatchId,
    queue: SubmissionQueue,
    /// When the queue last stopped being empty.
    queued_at: Duration,
    submitted: ByteRate,
    /// When an own batch last became available or proposable.
    progress_at: Duration,
    /// By number. Batches keep this order.
    jobs: BTreeMap<u64, AdmissionJob>,
    next_job_number: u64,
    /// Batches that are not yet durable, by index.
    sent: BTreeMap<u64, SentBatch>,
}

impl BatchProducer {
    pub fn new(io: &Io) -> Self {
        if get_max_direct_bytes(&io.network) < MAX_BATCH_BYTES {
            build_tables();
        }
        Self {
            tip: BatchId::create_root(io.index),
            queue: SubmissionQueue::default(),
            queued_at: io.now,
            submitted: ByteRate::default(),
            progress_at: io.now,
            jobs: BTreeMap::new(),
            next_job_number: 0,
            sent: BTreeMap::new(),
        }
    }

    /// Retransmits a batch of an earlier run, which fills the window until it is proposable.
    pub fn restore_batch(&mut self, io: &Io, batch: Arc<Batch>) {
        let index = batch.id.index;
        let sent = SentBatch {
            batch,
            tickets: Vec::new(),
            sent_at: io.now,
            retransmission_count: 0,
        };
        self.sent.insert(index, sent);
    }

    pub fn into_submissions(mut self) -> Vec<(Ticket, Transfer)> {
        let mut submissions = Vec::new();
        for SentBatch { batch, tickets, .. } in self.sent.into_values() {
            let transfers = batch
                .transfers
                .iter()
                .map(|transfer| transfer.to_transfer());
            submissions.extend(tickets.into_iter().zip(transfers));
        }
        submissions.extend(std::iter::from_fn(|| self.queue.pop(usize::MAX)));
        submissions
    }

    pub fn count_pending_transfers(&self) -> usize {
        self.queue.len()
            + self
                .sent
                .values()
                .map(|sent| sent.tickets.len())
                .sum::<usize>()
    }

    pub fn submit(&mut self, io: &mut Io, ticket: Ticket, transfer: Transfer) {
        if self.queue.check_room(io.now, ticket) {
            self.submitted
                .count_bytes(io.now, transfer.to_ref().as_bytes().len());
            return self.enqueue(io.now, ticket, transfer);
        }
        for ticket in std::iter::from_fn(|| self.queue.pop_excess(ticket)).chain([ticket]) {
            let refusal = Refusal::Overloaded;
            io.push_output(Output::Refuse { ticket, refusal });
        }
    }

    fn enqueue(&mut self, now: Duration, ticket: Ticket, transfer: Transfer) {
        if self.queue.is_empty() {
            self.queued_at = now;
        }
        self.queue.push(ticket, transfer);
    }

    /// Returns the size at which a batch is full. A quiet lane sends small batches whole, which
    /// saves a message delay. A busy one, or one that is short of slots, sends large ones.
    fn get_batch_limit(
        &self,
        io: &Io,
        table: &LaneTable,
        controller: &CongestionController,
    ) -> usize {
        let store = &table.get_lane(io.index).store;
        let rate = self
            .submitted
            .get_bytes_per_second(io.now)
            .max(self.queue.get_byte_count());
        let is_quiet = rate * (io.network.validator_count - 1)
            <= controller.get_rate_limit() / DIRECT_FRACTION
            && store.count_unordered() < table.limits.unordered_count / 2;
        let limit = if is_quiet {
            get_max_direct_bytes(&io.network)
        } else {
            MAX_BATCH_BYTES
        };
        limit
            .min(store.get_window_bytes(&table.limits) / 3)
            .min(controller.get_rate_limit() / RATE_FRACTION)
    }

    /// Starts the admission of every batch that is full or due and that fits the lane's limits.
    pub fn start_jobs(
        &mut self,
        io: &mut Io,
        table: &LaneTable,
        controller: &CongestionController,
        schedule: &LaneSchedule,
    ) {
        while !self.queue.is_empty()
            && self.jobs.len() < MAX_JOB_COUNT
            && !controller.has_queued_batches(io.index)
        {
            let mut limit = self.get_batch_limit(io, table, controller);
            if let Some(cap) = &table.get_lane(io.index).rate_cap {
                if !io.poll_timer(Timer::Flush, cap.get_ready_time()) {
                    return;
                }
                limit = limit.min(cap.get_batch_limit());
            }
            let flush_at = schedule.ticks.get_next_flush(
                io,
                schedule.timing,
                self.queued_at,
                limit > get_max_direct_bytes(&io.network),
            );
            if self.queue.get_byte_count() < limit && !io.poll_timer(Timer::Flush, flush_at) {
                return;
            }
            let reserved = self.jobs.values().fold(Usage::default(), |usage, job| {
                usage.add_batch(job.byte_count)
            });
            let Some(room) = table.get_room(io.index, Role::Owner, reserved) else {
                return;
            };
            self.start_job(io, limit.min(room));
        }
    }

    fn start_job(&mut self, io: &mut Io, limit: usize) {
        let (mut submissions, mut byte_count) = (Vec::new(), 0);
        while let Some(submission) = self.queue.pop(limit - byte_count) {
            byte_count += submission.1.to_ref().as_bytes().len();
            submissions.push(submission);
        }
        let (job_number, entropy) = (self.next_job_number, io.draw_bytes());
        self.next_job_number += 1;
        let job = AdmissionJob {
            byte_count,
            queued_at: self.queued_at,
            outcome: None,
        };
        self.jobs.insert(job_number, job);
        // Clients wait for this, and the lane's window bounds it.
        io.start_job(Priority::Block, move |worker| {
            LaneOutcome::Admission(admit_submissions(worker, job_number, &submissions, entropy))
        });
    }

    pub fn complete_job(&mut self, io: &mut Io, outcome: AdmissionOutcome) {
        for &ticket in &outcome.invalid {
            let refusal = Refusal::InvalidSignature;
            io.push_output(Output::Refuse { ticket, refusal });
        }
        if let Some(job) = self.jobs.get_mut(&outcome.job_number) {
            job.outcome = Some(outcome);
        }
    }

    /// Appends the next admitted transfers to the lane, with the lease of `view`.
    pub fn take_batch(
        &mut self,
        io: &mut Io,
        table: &LaneTable,
        view: View,
    ) -> Option<HashedBatch> {
        let (job, outcome) = loop {
            let mut job = self
                .jobs
                .first_entry()
                .filter(|entry| entry.get().outcome.is_some())?
                .remove();
            if let Some(outcome) = job
                .outcome
                .take()
                .filter(|outcome| !outcome.tickets.is_empty())
            {
                break (job, outcome);
            }
        };
        let ordered_index = table.get_lane(io.index).store.get_ordered_index();
        let index = get_first_index(view).max(self.tip.index.max(ordered_index) + 1);
        let hashed = HashedBatch::new(self.tip, index, outcome.transfers);
        self.tip = hashed.batch.id;
        let stage = BatchStage::Created {
            queue_time: io.now - job.queued_at,
            transfer_count: outcome.tickets.len(),
        };
        io.emit(Event::Batch {
            id: self.tip,
            stage,
        });
        let sent = SentBatch {
            batch: Arc::clone(&hashed.batch),
            tickets: outcome.tickets,
            sent_at: io.now,
            retransmission_count: 0,
        };
        self.sent.insert(index, sent);
        Some(hashed)
    }

    /// A lane that moves has lost nothing yet, and repeating its batches would only slow it further.
    pub fn record_progress(&mut self, now: Duration) {
        self.progress_at = now;
    }

    /// Repeats the batches that are not proposable, once a probe shows that they are in no queue.
    pub fn retransmit_batches(
        &mut self,
        io: &mut Io,
        table: &LaneTable,
        controller: &mut CongestionController,
    ) {
        let (lane, is_queued) = (
            table.get_lane(io.index),
            controller.has_queued_batches(io.index),
        );
        for (_, sent) in self.sent.range_mut(lane.store.get_ordered_index() + 1..) {
            let (id, timeout) = (
                sent.batch.id,
                get_retransmission_timeout(&io.network, sent.retransmission_count),
            );
            if is_queued {
                sent.sent_at = io.now;
            }
            // Echoes take as long again as reports, and peers fetch an available batch themselves
            // unless hostile validators have reported it to this one alone.
            let timeout = timeout
                * if lane.availability.is_available(&id) {
                    3
                } else {
                    1
                };
            if lane.availability.is_proposable(&id)
                || io.now < sent.sent_at.max(self.progress_at) + timeout
            {
                continue;
            }
            if !controller.is_drained(sent.sent_at + timeout / 2) {
                controller.request_probe(io);
                continue;
            }
            sent.sent_at = io.now;
            sent.retransmission_count += 1;
            io.emit(Event::Batch {
                id,
                stage: BatchStage::Retransmitted,
            });
            send_batch(
                io,
                table,
                controller,
                &sent.batch,
                lane.availability.get_reporters(&id),
            );
        }
    }

    /// Answers the tickets of own batches up to `ordered_index`. A transfer is queued again if it
    /// was too early, or if `placements` lacks its batch: the batch expired, or the block was
    /// fetched whole. In the last case it comes back as a duplicate.
    pub fn settle(
        &mut self,
        io: &mut Io,
        ordered_index: u64,
        placements: &[(BatchId, Vec<Placement>)],
    ) -> Settlement {
        let mut settlement = Settlement::default();
        while let Some(entry) = self
            .sent
            .first_entry()
            .filter(|entry| *entry.key() <= ordered_index)
        {
            let SentBatch { batch, tickets, .. } = entry.remove();
            let placed = placements
                .iter()
                .find(|(id, _)| *id == batch.id)
                .map(|(_, placed)| placed);
            if placed.is_none() {
                io.emit(Event::Batch {
                    id: batch.id,
                    stage: BatchStage::Requeued,
                });
            }
            for (index, (ticket, transfer)) in
                tickets.into_iter().zip(batch.transfers.iter()).enumerate()
            {
                match placed.and_then(|placed| placed.get(index)) {
                    Some(Placement::At(position)) => settlement.receipts.push((ticket, *position)),
                    Some(Placement::Dropped) => {
                        settlement.lookups.push((ticket, transfer.to_transfer()))
                    }
                    Some(Placement::TooEarly) | None => {
                        self.enqueue(io.now, ticket, transfer.to_transfer())
                    }
                }
            }
        }
        settlement
    }
}

/// Queues an own `batch` for every peer but `holders`.
pub(super) fn send_batch(
    io: &Io,
    table: &LaneTable,
    controller: &mut CongestionController,
    batch: &Arc<Batch>,
    holders: ValidatorSet,
) {
    controller.enqueue(
        table.get_flow(io.index),
        build_transmission(io, batch, holders, controller.is_idle(io)),
    );
}
