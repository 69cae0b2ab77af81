//! This validator's own batches, from their creation until a durable block answers their clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    Batch, BatchId, DurableBlock, HashedBatch, IdAge, Transfer, TransferRef, ValidatorIndex, View,
    get_first_index,
};

use super::dispersal::send_batch;
use super::outcome::AdmissionOutcome;
use super::table::LaneTable;
use crate::body::Placement;

use crate::flow::cost::Charge;
use crate::flow::{FlowController, RepeatTable};
use crate::io::{BatchStage, Context, Event, Refusal, Ticket};
use crate::pacemaker::delays::get_retransmission_timeout;

/// What one durable block means for the own lane's clients.
#[derive(Default)]
pub(crate) struct Resolutions {
    pub receipts: Vec<(Ticket, u32)>,
    /// Duplicates and expired transfers, which only storage can answer.
    pub lookups: Vec<(Ticket, Transfer)>,
    /// Transfers whose times the block's timestamp excludes.
    pub refusals: Vec<(Ticket, Refusal)>,
    /// Transfers that need another batch.
    pub(super) retries: Vec<(Ticket, Transfer)>,
}

struct SentBatch {
    batch: Arc<Batch>,
    /// One for each transfer, or none for a batch of an earlier run.
    tickets: Vec<Ticket>,
    created_at: Duration,
    sent_at: Duration,
    retransmission_count: u32,
}

impl SentBatch {
    /// Yields each ticket that awaits this batch, with the index of its transfer and that transfer.
    fn take_tickets(
        &self,
        repeats: &mut RepeatTable,
    ) -> impl Iterator<Item = (usize, Ticket, TransferRef<'_>)> {
        let submissions = self.tickets.iter().zip(self.batch.transfers.iter());
        (submissions.enumerate()).flat_map(|(index, (ticket, transfer))| {
            let tickets = std::iter::once(*ticket).chain(repeats.take_repeats(transfer));
            tickets.map(move |ticket| (index, ticket, transfer))
        })
    }
}

pub(super) struct OwnLane {
    /// The latest batch of this run. Clients resubmit what an earlier run left unordered.
    tip: BatchId,
    /// When an own batch last became available or proposable.
    progress_at: Duration,
    /// Batches that are not yet durable, by index.
    sent: BTreeMap<u64, SentBatch>,
    /// By peer, the send time of the latest probe that it has acknowledged.
    acknowledged_at: Vec<Duration>,
    /// By peer, its latest [`morrow_types::Message::BatchPending`] and when that arrived.
    pending_indexes: Vec<(u64, Duration)>,
    /// Enough peers to make a batch available have received or lost all data from before this.
    drained_at: Duration,
}

impl OwnLane {
    pub fn new(io: &Context) -> Self {
        Self {
            tip: BatchId::create_root(io.index),
            progress_at: io.now,
            sent: BTreeMap::new(),
            acknowledged_at: vec![Duration::ZERO; io.network.validator_count],
            pending_indexes: vec![(u64::MAX, Duration::ZERO); io.network.validator_count],
            drained_at: Duration::ZERO,
        }
    }

    /// Keeps `batch` for retransmission, and `tickets` for its transfers' answers.
    pub fn track_batch(&mut self, io: &Context, batch: Arc<Batch>, tickets: Vec<Ticket>) {
        let index = batch.id.index;
        let sent = SentBatch {
            batch,
            tickets,
            created_at: io.now,
            sent_at: io.now,
            retransmission_count: 0,
        };
        self.sent.insert(index, sent);
    }

    pub fn into_submissions(self, repeats: &mut RepeatTable) -> Vec<(Ticket, Transfer)> {
        let mut submissions = Vec::new();
        for sent in self.sent.into_values() {
            let tickets = sent.take_tickets(repeats);
            submissions
                .extend(tickets.map(|(_, ticket, transfer)| (ticket, transfer.to_transfer())));
        }
        submissions
    }

    pub fn count_transfers(&self) -> usize {
        self.sent.values().map(|sent| sent.tickets.len()).sum()
    }

    /// Appends admitted transfers to the lane, with the lease of `view`.
    pub fn append_batch(
        &mut self,
        io: &mut Context,
        table: &LaneTable,
        view: View,
        (queued_at, outcome): (Duration, AdmissionOutcome),
    ) -> HashedBatch {
        // Peers would charge an abandoned chain to this lane's window. A batch that is not
        // available is abandoned all the same, because peers may refuse it and its descendants.
        if self.tip == BatchId::create_root(io.index) {
            let mut restored = self.sent.values().map(|sent| sent.batch.id);
            self.tip =
                (restored.rfind(|id| table.availability.is_available(id))).unwrap_or(self.tip);
        }
        let ordered_index = table.get_store(io.index).get_ordered_index();
        let index = get_first_index(view).max(self.tip.index.max(ordered_index) + 1);
        let hashed = HashedBatch::from_hashed_transfers(self.tip, index, outcome.transfers);
        self.tip = hashed.batch.id;
        let stage = BatchStage::Created {
            queue_time: io.now - queued_at,
            transfer_count: outcome.tickets.len(),
        };
        io.emit(Event::Batch {
            id: self.tip,
            stage,
        });
        self.track_batch(io, Arc::clone(&hashed.batch), outcome.tickets);
        hashed
    }

    /// A lane that moves has lost nothing yet, and repeating its batches would only slow it further.
    pub fn record_progress(&mut self, now: Duration) {
        self.progress_at = now;
    }

    /// Tells `flow` how long the own batch `id`, which has just become proposable, has taken.
    pub fn report_delivery(&self, io: &Context, flow: &mut FlowController, id: &BatchId) {
        if let Some(sent) = self.sent.get(&id.index).filter(|sent| sent.batch.id == *id) {
            let byte_count = sent.batch.get_byte_count();
            let charge = Charge::for_batch(&io.network, byte_count, sent.tickets.len());
            flow.record_delivery(charge.cost, io.now - sent.created_at);
        }
    }

    /// Returns the age of the oldest batch that is not proposable.
    pub fn get_undelivered_age(&self, io: &Context, table: &LaneTable) -> Duration {
        self.get_oldest_age(io, table, |id| !table.availability.is_proposable(id))
    }

    /// Returns the age of the oldest batch that lacks the reports of this validator and f + 1 peers.
    pub fn get_unreported_age(&self, io: &Context, table: &LaneTable) -> Duration {
        self.get_oldest_age(io, table, |id| {
            !table.availability.is_available(id)
                && table.availability.get_reporters(id).len() <= io.network.get_honest_threshold()
        })
    }

    /// Returns the age of the oldest unordered batch that passes `is_waiting`. One of an earlier run
    /// does not count, because it may be abandoned.
    fn get_oldest_age(
        &self,
        io: &Context,
        table: &LaneTable,
        is_waiting: impl Fn(&BatchId) -> bool,
    ) -> Duration {
        let first_index = table.get_store(io.index).get_ordered_index() + 1;
        let oldest = (self.sent.range(first_index..))
            .find(|(_, sent)| !sent.tickets.is_empty() && is_waiting(&sent.batch.id));
        oldest.map_or(Duration::ZERO, |(_, sent)| io.now - sent.created_at)
    }

    pub fn record_pending_index(&mut self, io: &Context, from: ValidatorIndex, index: u64) {
        self.pending_indexes[from.as_usize()] = (index, io.now);
    }

    /// Returns whether the acknowledgement shows that more data has left the network's queues.
    pub fn record_acknowledgement(
        &mut self,
        io: &Context,
        table: &LaneTable,
        from: ValidatorIndex,
        sent_at_ns: u64,
    ) -> bool {
        let time = Duration::from_nanos(sent_at_ns).min(io.now);
        self.acknowledged_at[from.as_usize()] = time.max(self.acknowledged_at[from.as_usize()]);
        let peer_count = self
            .acknowledged_at
            .iter()
            .filter(|other| **other >= time)
            .count();
        let is_drained =
            time > self.drained_at && peer_count + 1 >= table.limits.availability_threshold;
        if is_drained {
            self.drained_at = time;
        }
        is_drained
    }

    /// Repeats the overdue batches. No timeout tells lost data from queued data, so each waits for a
    /// probe that has followed it on the bulk channel, and that has not overtaken it in the
    /// receiver's queues. Returns whether such a probe is needed.
    pub fn retransmit_batches(&mut self, io: &mut Context, table: &mut LaneTable) -> bool {
        let mut needs_probe = false;
        let first_index = table.get_store(io.index).get_ordered_index() + 1;
        for (_, sent) in self.sent.range_mut(first_index..) {
            let (id, availability) = (sent.batch.id, &table.availability);
            // Echoes take as long again as reports, and peers fetch an available batch themselves
            // unless hostile validators have reported it to this one alone.
            let timeout = get_retransmission_timeout(&io.network, sent.retransmission_count)
                * if availability.is_available(&id) { 3 } else { 1 };
            if availability.is_proposable(&id)
                || io.now < sent.sent_at.max(self.progress_at) + timeout
            {
                continue;
            }
            let drained_count = (self.acknowledged_at.iter().zip(&self.pending_indexes))
                .filter(|&(probed_at, (index, received_at))| {
                    *probed_at >= sent.sent_at + timeout / 2
                        && (*index > id.index || received_at < probed_at)
                })
                .count();
            if drained_count + 1 < table.limits.availability_threshold {
                needs_probe = true;
                continue;
            }
            sent.sent_at = io.now;
            sent.retransmission_count += 1;
            let stage = BatchStage::Retransmitted;
            io.emit(Event::Batch { id, stage });
            send_batch(io, &sent.batch, availability.get_reporters(&id));
            let charge = Charge::for_batch(&io.network, sent.batch.get_byte_count(), 0);
            table.budgets.force_charge(io, io.index, charge);
        }
        needs_probe
    }

    /// Answers the tickets of the own batches that `block` has passed. A transfer is retried if
    /// its batch expired and its id has not. A downloaded block has no `placements`, so storage
    /// answers.
    pub fn resolve_tickets(
        &mut self,
        io: &mut Context,
        repeats: &mut RepeatTable,
        block: &DurableBlock,
        placements: &[(BatchId, Vec<Placement>)],
    ) -> Resolutions {
        let ordered_index = (block.lane_indexes.get(io.index.as_usize())).map_or(0, |index| *index);
        let expired_index = io.network.get_expired_index(block.certified.header.view);
        let mut resolutions = Resolutions::default();
        for (_, sent) in self.sent.extract_if(..=ordered_index, |_, _| true) {
            let (batch, tickets) = (&sent.batch, sent.take_tickets(repeats));
            if block.finality.is_none() && batch.id.index > expired_index {
                let lookups = tickets.map(|(_, ticket, transfer)| (ticket, transfer.to_transfer()));
                resolutions.lookups.extend(lookups);
                continue;
            }
            let placed = placements.iter().find(|(id, _)| *id == batch.id);
            if placed.is_none() {
                let stage = BatchStage::Requeued;
                io.emit(Event::Batch {
                    id: batch.id,
                    stage,
                });
            }
            let has_expired = |transfer: TransferRef| {
                let created_ms = transfer.get_id().get_created_ms();
                io.network
                    .get_id_age(created_ms, block.certified.header.timestamp_ms)
                    == IdAge::Expired
            };
            for (index, ticket, transfer) in tickets {
                match placed.and_then(|(_, placed)| placed.get(index)) {
                    Some(Placement::At(position)) => resolutions.receipts.push((ticket, *position)),
                    Some(Placement::Dropped) => {
                        resolutions.lookups.push((ticket, transfer.to_transfer()))
                    }
                    Some(Placement::TooEarly) => {
                        resolutions.refusals.push((ticket, Refusal::TooEarly))
                    }
                    Some(Placement::PastDeadline) => {
                        resolutions.refusals.push((ticket, Refusal::PastDeadline))
                    }
                    None if has_expired(transfer) => {
                        resolutions.lookups.push((ticket, transfer.to_transfer()))
                    }
                    None => resolutions.retries.push((ticket, transfer.to_transfer())),
                }
            }
        }
        resolutions
    }
}
