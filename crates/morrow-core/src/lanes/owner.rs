//! This validator's own lane: from a submission to a batch, and from a durable block to an answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Batch, BatchId, HashedBatch, MAX_BATCH_BYTES, Message, Transfer, TransferList};

use super::dispersal::choose_threshold;
use super::erasure::build_tables;
use super::flush::FlushTimer;
use super::lane::Usage;
use super::queue::SubmissionQueue;
use super::rate::ByteRate;
use super::throttle::Throttle;
use super::{AdmissionOutcome, AdmissionTask, Lanes, encode_fragments};
use crate::chain::Placement;
use crate::context::{Context, Load};
use crate::job::Task;
use crate::{Output, Refusal, Ticket};

/// The limit on the own lane's bytes that are not yet durable.
const MAX_OWN_HELD_BYTES: usize = 96 << 20;
/// The limit on running admission jobs.
const MAX_JOB_COUNT: usize = 4;
/// The upload that one directly broadcast batch may cost: 16 ms at 1 Gbit/s.
const DIRECT_BURST_BYTES: usize = 2 << 20;
/// Above this upload rate for direct broadcast, a quarter of 1 Gbit/s, batches are erasure-coded.
const DIRECT_BYTES_PER_SECOND: usize = 30 << 20;
/// Below this size, the owner's upload with erasure coding is most of the direct one.
const MIN_DISPERSAL_VALIDATORS: usize = 7;

/// The answers that one durable block gives.
#[derive(Default)]
pub(crate) struct Settlement {
    pub receipts: Vec<(Ticket, u32)>,
    /// Duplicates and expired transfers, which only storage can answer.
    pub lookups: Vec<(Ticket, Transfer)>,
}

pub(super) struct Owner {
    pub tip: BatchId,
    queue: SubmissionQueue,
    flush_timer: FlushTimer,
    /// Admission jobs by number, with their size and their result. Batches keep this order.
    jobs: BTreeMap<u64, (usize, Option<AdmissionOutcome>)>,
    next_job_number: u64,
    /// Batches that are not yet durable, by index, with the ticket of each transfer.
    sent: BTreeMap<u64, (Arc<Batch>, Vec<Ticket>)>,
    rate: ByteRate,
    pub throttle: Throttle,
}

impl Owner {
    pub fn new(context: &Context) -> Self {
        if context.network.validator_count >= MIN_DISPERSAL_VALIDATORS {
            build_tables();
        }
        Self {
            tip: BatchId {
                lane: context.index,
                index: 0,
                digest: Digest::ZERO,
            },
            queue: SubmissionQueue::default(),
            flush_timer: FlushTimer::default(),
            jobs: BTreeMap::new(),
            next_job_number: 0,
            sent: BTreeMap::new(),
            rate: ByteRate::default(),
            throttle: Throttle::new(context),
        }
    }

    fn enqueue(&mut self, now: Duration, ticket: Ticket, transfer: Transfer) {
        if self.queue.is_empty() {
            self.flush_timer = FlushTimer::start(now);
        }
        self.queue.push(ticket, transfer);
    }

    /// Returns whether the lane is too busy for direct broadcast.
    fn is_busy(&self, context: &Context) -> bool {
        let count = context.network.validator_count;
        let upload_rate = self
            .rate
            .get_bytes_per_second(context.now)
            .max(self.queue.get_byte_count())
            * (count - 1);
        count >= MIN_DISPERSAL_VALIDATORS && upload_rate > DIRECT_BYTES_PER_SECOND
    }

    /// Returns the size at which a batch is full.
    fn get_batch_limit(&self, context: &Context) -> usize {
        if self.is_busy(context) {
            return MAX_BATCH_BYTES;
        }
        (get_direct_burst_bytes(context) / (context.network.validator_count - 1))
            .min(MAX_BATCH_BYTES)
    }

    fn start_job(&mut self, context: &mut Context, limit: usize) {
        let (mut submissions, mut byte_count) = (Vec::new(), 0);
        while let Some(submission) = self.queue.pop(limit - byte_count) {
            byte_count += submission.1.to_ref().as_bytes().len();
            submissions.push(submission);
        }
        self.throttle.record_batch(context.now, byte_count);
        let (number, entropy) = (self.next_job_number, context.draw_bytes());
        self.next_job_number += 1;
        self.jobs.insert(number, (byte_count, None));
        context.start_job(Task::Admission(AdmissionTask {
            number,
            submissions,
            entropy,
        }));
    }
}

impl Lanes {
    pub fn get_pending_transfer_count(&self) -> usize {
        self.owner.queue.len()
            + self
                .owner
                .sent
                .values()
                .map(|(_, tickets)| tickets.len())
                .sum::<usize>()
    }

    pub fn submit(&mut self, context: &mut Context, ticket: Ticket, transfer: Transfer) {
        if !self.owner.queue.check_room(context.now, ticket) {
            let excess = std::iter::from_fn(|| self.owner.queue.pop_excess(ticket));
            let refuse = |ticket| Output::Refuse {
                ticket,
                refusal: Refusal::Overloaded,
            };
            return context.outputs.extend(excess.chain([ticket]).map(refuse));
        }
        self.owner
            .rate
            .count_bytes(context.now, transfer.to_ref().as_bytes().len());
        self.owner.enqueue(context.now, ticket, transfer);
    }

    /// Starts the admission of every batch that is full or due and that fits the window.
    pub(super) fn advance_owner(&mut self, context: &mut Context) {
        let (owner, lane) = (&mut self.owner, &self.lanes[context.index.as_usize()]);
        owner.throttle.advance(context);
        let limit = owner
            .get_batch_limit(context)
            .min(owner.throttle.get_batch_limit());
        while !owner.queue.is_empty() && owner.jobs.len() < MAX_JOB_COUNT {
            if !owner.flush_timer.is_due(context, &self.schedule)
                && owner.queue.get_byte_count() < limit
            {
                return;
            }
            let running = Usage {
                count: owner.jobs.len(),
                bytes: owner.jobs.values().map(|job| job.0).sum(),
            };
            let index = owner.tip.index.max(lane.ordered_index) + running.count as u64 + 1;
            if lane.held_bytes >= MAX_OWN_HELD_BYTES
                || !lane.is_within_window(index, running, 1)
                || !owner.throttle.may_send(context)
            {
                return;
            }
            owner.start_job(context, limit);
        }
    }

    pub fn complete_admission(&mut self, context: &mut Context, outcome: AdmissionOutcome) {
        for &ticket in &outcome.invalid {
            context.outputs.push_back(Output::Refuse {
                ticket,
                refusal: Refusal::InvalidSignature,
            });
        }
        if let Some(job) = self.owner.jobs.get_mut(&outcome.number) {
            job.1 = Some(outcome);
        }
        while let Some(entry) = self
            .owner
            .jobs
            .first_entry()
            .filter(|entry| entry.get().1.is_some())
        {
            if let Some(outcome) = entry
                .remove()
                .1
                .filter(|outcome| !outcome.tickets.is_empty())
            {
                self.append_batch(context, outcome.transfers, outcome.tickets);
            }
        }
    }

    /// The batch leaves before it is synced. Losing it forks the lane, which is harmless.
    fn append_batch(
        &mut self,
        context: &mut Context,
        transfers: TransferList,
        tickets: Vec<Ticket>,
    ) {
        let index = self
            .owner
            .tip
            .index
            .max(self.get_ordered_index(context.index))
            + 1;
        let hashed = HashedBatch::new(context.index, index, self.owner.tip.digest, transfers);
        self.owner.tip = hashed.batch.id;
        self.owner
            .sent
            .insert(index, (Arc::clone(&hashed.batch), tickets));
        transmit_batch(context, &hashed.batch);
        self.record_arrival(
            context,
            context.index,
            index,
            hashed.batch.transfers.as_bytes().len(),
        );
        self.store_batch(context, hashed);
    }

    /// Answers the tickets of own batches up to `ordered_index`. A transfer is queued again if it
    /// was too early, or if `placements` lacks its batch: a fork took the index, or the block was
    /// fetched whole. In the last case it comes back as a duplicate.
    pub fn settle(
        &mut self,
        now: Duration,
        ordered_index: u64,
        placements: &[(BatchId, Vec<Placement>)],
    ) -> Settlement {
        let mut settlement = Settlement::default();
        while let Some(entry) = self
            .owner
            .sent
            .first_entry()
            .filter(|entry| *entry.key() <= ordered_index)
        {
            let (batch, tickets) = entry.remove();
            let placed = placements
                .iter()
                .find(|(id, _)| *id == batch.id)
                .map(|(_, placed)| placed);
            for (index, (ticket, transfer)) in
                tickets.into_iter().zip(batch.transfers.iter()).enumerate()
            {
                match placed.and_then(|placed| placed.get(index)) {
                    Some(Placement::At(position)) => settlement.receipts.push((ticket, *position)),
                    Some(Placement::Dropped) => {
                        settlement.lookups.push((ticket, transfer.to_transfer()))
                    }
                    Some(Placement::TooEarly) | None => {
                        self.owner.enqueue(now, ticket, transfer.to_transfer())
                    }
                }
            }
        }
        settlement
    }
}

/// Under heavy load, fewer and larger batches save messages and reports.
fn get_direct_burst_bytes(context: &Context) -> usize {
    match context.load {
        // A busy lane's batches must stay above the limit, so that they are erasure-coded.
        Load::Heavy => (MAX_BATCH_BYTES / 4 * (context.network.validator_count - 1))
            .clamp(DIRECT_BURST_BYTES, 3 * DIRECT_BURST_BYTES),
        _ => DIRECT_BURST_BYTES,
    }
}

pub(super) fn transmit_batch(context: &mut Context, batch: &Arc<Batch>) {
    let count = context.network.validator_count;
    let is_large = batch.transfers.as_bytes().len() * (count - 1) > get_direct_burst_bytes(context);
    let fragments = (is_large && count >= MIN_DISPERSAL_VALIDATORS)
        .then(|| encode_fragments(&context.network, batch, choose_threshold(context, batch)));
    let Some(fragments) = fragments.flatten() else {
        return context.broadcast(Message::Batch(Arc::clone(batch)));
    };
    for fragment in fragments {
        match fragment.index {
            to if to == context.index => context.broadcast(Message::Fragment(Arc::new(fragment))),
            to => context.send(to, Message::Fragment(Arc::new(fragment))),
        }
    }
}
