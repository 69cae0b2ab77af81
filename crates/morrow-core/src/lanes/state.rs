//! The lanes' parts, and the path of a verified batch to its confirmation.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    Batch, BatchId, Checkpoint, DataRecord, HashedBatch, Height, Report, Transfer, ValidatorIndex,
};

use super::assembler::Assembler;
use super::availability::Threshold;
use super::congestion::CongestionController;
use super::limits::LaneLimits;
use super::producer::BatchProducer;
use super::reporter::Reporter;
use super::retrieval::Retrieval;
use super::schedule::LaneSchedule;
use super::table::LaneTable;
use super::verifier::BatchVerifier;
use crate::io::{BatchStage, Event, Io, Ticket};
use crate::policy::delays::{FETCH_DELAY, MAX_FETCH_TIMEOUT, get_window_decay_divisor};

pub(crate) struct Lanes {
    pub(super) table: LaneTable,
    pub(super) producer: BatchProducer,
    pub(super) verifier: BatchVerifier,
    pub(super) assembler: Assembler,
    pub(super) reporter: Reporter,
    pub(super) retrieval: Retrieval,
    pub(super) controller: CongestionController,
    /// The lanes of written batches, with the data log count at which each is synced.
    unsynced: VecDeque<(u64, ValidatorIndex)>,
    /// A validator that is behind takes little live data.
    pub(super) is_behind: bool,
    /// While whole blocks are being downloaded, not even a finalized cut's batches are fetched.
    pub(super) is_downloading: bool,
}

impl Lanes {
    pub fn new(
        io: &mut Io,
        limits: LaneLimits,
        checkpoint: Option<&Checkpoint>,
        batches: &[Arc<Batch>],
    ) -> Self {
        let checkpoint = checkpoint
            .filter(|block| block.certified.header.view.get_epoch() == io.network.get_epoch());
        let (view, ordered_indexes) = checkpoint
            .map_or((io.network.get_root().0, [].as_slice()), |checkpoint| {
                (checkpoint.certified.header.view, &checkpoint.lane_indexes)
            });
        let mut lanes = Self {
            table: LaneTable::new(io, limits, view, ordered_indexes),
            producer: BatchProducer::new(io),
            verifier: BatchVerifier::new(io.network.validator_count),
            assembler: Assembler::new(io.network.validator_count),
            reporter: Reporter::new(io),
            retrieval: Retrieval::new(io),
            controller: CongestionController::new(io),
            unsynced: VecDeque::new(),
            is_behind: false,
            is_downloading: false,
        };
        let batches = batches
            .iter()
            .filter(|batch| io.network.contains(batch.id.lane));
        for hashed in batches.filter_map(|batch| HashedBatch::from_batch(batch)) {
            let id = hashed.batch.id;
            if id.lane == io.index {
                lanes.producer.restore_batch(io, Arc::clone(&hashed.batch));
            }
            lanes.table.admit(io.now, id, hashed.batch.get_byte_count());
            lanes.table.get_lane_mut(id.lane).store.hold(hashed, 0);
        }
        for lane in io.network.iter_validators() {
            lanes.report_batches(io, lane);
        }
        lanes
    }

    pub fn get_table(&self) -> &LaneTable {
        &self.table
    }

    pub fn count_pending_transfers(&self) -> usize {
        self.producer.count_pending_transfers()
    }

    pub fn get_upload_limit(&self) -> usize {
        self.controller.get_rate_limit()
    }

    /// Call when a block becomes durable, `delay` after this validator knew that it was final.
    pub fn record_storage_delay(
        &mut self,
        io: &Io,
        height: Height,
        byte_count: usize,
        delay: Duration,
    ) {
        self.controller
            .data_rate
            .record_block(io, height, byte_count, delay);
    }

    pub fn record_stored_vote(&mut self, io: &Io, from: ValidatorIndex, height: Height) {
        self.controller
            .data_rate
            .record_stored_vote(io, from, height);
    }

    pub fn set_behind(&mut self, is_behind: bool, can_download: bool) {
        (self.is_behind, self.is_downloading) = (is_behind, is_behind && can_download);
    }

    pub fn submit(&mut self, io: &mut Io, ticket: Ticket, transfer: Transfer) {
        self.producer.submit(io, ticket, transfer);
    }

    /// Writes a verified batch, which came from `holder` if it was fetched.
    pub(super) fn store_batch(
        &mut self,
        io: &mut Io,
        hashed: HashedBatch,
        holder: Option<ValidatorIndex>,
    ) {
        let batch = Arc::clone(&hashed.batch);
        self.retrieval.complete_request(io, &batch.id, holder);
        if !self.table.needs_batch(&batch.id) {
            return;
        }
        let write_count = io.write_data(DataRecord::Batch(Arc::clone(&batch)));
        self.table.admit(io.now, batch.id, batch.get_byte_count());
        self.table
            .get_lane_mut(batch.id.lane)
            .store
            .hold(hashed, write_count);
        self.unsynced.push_back((write_count, batch.id.lane));
        if self.table.is_available(&batch.id) {
            self.apply_threshold(io, batch.get_parent_id(), Threshold::ReportQuorum);
        }
    }

    /// Reports the batches that the latest sync has made safe.
    pub fn report_synced(&mut self, io: &mut Io) {
        let synced_count = io.get_data_counts().synced;
        while let Some((_, lane)) = self
            .unsynced
            .pop_front_if(|(count, _)| *count <= synced_count)
        {
            self.report_batches(io, lane);
        }
    }

    pub(super) fn report_batches(&mut self, io: &Io, lane: ValidatorIndex) {
        let limits = self.table.limits;
        let store = &mut self.table.get_lane_mut(lane).store;
        while let Some(id) = store.take_reportable(&limits, io.get_data_counts().synced) {
            self.reporter
                .push_report(io, id, store.get_slot_bytes(&id).unwrap_or(0));
            if store.is_window_filling(&limits) {
                self.reporter.expedite();
            }
        }
    }

    /// Counts the statements of `report`, and returns whether one of them reached a threshold.
    pub(super) fn count_statements(
        &mut self,
        io: &mut Io,
        from: ValidatorIndex,
        report: &Report,
    ) -> bool {
        let (limits, mut has_progress) = (self.table.limits, false);
        for (ids, is_echo) in [(&report.held, false), (&report.available, true)] {
            for id in ids {
                if !self.table.is_unordered(id) {
                    continue;
                }
                let availability = &mut self.table.get_lane_mut(id.lane).availability;
                let threshold = match is_echo {
                    true => availability.record_echo(io, from, *id),
                    false => availability.record_report(io, &limits, from, *id),
                };
                if let Some(threshold) = threshold {
                    self.apply_threshold(io, *id, threshold);
                    has_progress = true;
                }
            }
        }
        has_progress
    }

    /// The holders of an available batch hold its ancestors, so those are available too. Echoing
    /// them lets a validator that lacks the chain fetch all of it at once.
    fn apply_threshold(&mut self, io: &mut Io, id: BatchId, threshold: Threshold) {
        if !self.table.is_unordered(&id) {
            return;
        }
        let limits = self.table.limits;
        let lane = self.table.get_lane_mut(id.lane);
        let is_new = lane
            .availability
            .apply_threshold(io, &limits, id, threshold);
        if is_new {
            self.reporter.push_echo(io, id);
        }
        // Another validator may have confirmed the batch, and then expects it in the next cut.
        if (threshold == Threshold::WeakEchoQuorum && self.reporter.has_pending_echo(&id))
            || (is_new && lane.store.is_window_filling(&limits))
        {
            self.reporter.expedite();
        }
        let is_credited = lane.availability.is_proposable(&id) && lane.store.credit_batch(&id);
        for (has_reached, stage) in [
            (is_new, BatchStage::Available),
            (is_credited, BatchStage::Proposable),
        ] {
            if has_reached && id.lane == io.index {
                self.producer.record_progress(io.now);
                io.emit(Event::Batch { id, stage });
            }
        }
        match lane
            .store
            .get_held(&id)
            .map(|held| held.hashed.batch.get_parent_id())
        {
            _ if !is_new => {}
            Some(parent) => self.apply_threshold(io, parent, Threshold::ReportQuorum),
            None => self.schedule_fetch(io, id),
        }
    }

    /// The owner's copy is usually on its way, and takes longer in shards or on a congested link.
    fn schedule_fetch(&mut self, io: &Io, id: BatchId) {
        let lane = self.table.get_lane(id.lane);
        if self.is_behind || !lane.store.needs_batch(&id) {
            return;
        }
        let delay = match lane.store.get_slot_bytes(&id) {
            _ if self.controller.is_congested(io) => io.get_delay(MAX_FETCH_TIMEOUT),
            Some(_) => io.get_delay(FETCH_DELAY) * 2,
            None => io.get_delay(FETCH_DELAY),
        };
        self.retrieval
            .request_batch(id, lane.availability.get_reporters(&id), io.now + delay);
    }

    /// Starts the own batches that are due.
    pub fn advance_producer(&mut self, io: &mut Io, schedule: &LaneSchedule) {
        self.producer
            .start_jobs(io, &self.table, &self.controller, schedule);
    }

    /// Starts the jobs, and sends the data, statements and requests, that are due.
    /// Returns whether an own statement has reached a threshold.
    pub fn advance(&mut self, io: &mut Io, schedule: &LaneSchedule) -> bool {
        let mut has_progress = false;
        // Own statements count once they are sent, because the inclusion rule's bound starts there.
        while let Some(report) = self.reporter.poll(
            io,
            &self.table.limits,
            self.controller.data_rate.bytes_per_second,
            schedule,
        ) {
            has_progress |= self.count_statements(io, io.index, &report);
        }
        self.controller.poll(io);
        self.advance_producer(io, schedule);
        self.verifier.start_jobs(io, &self.table, schedule);
        self.retrieval
            .poll(io, &self.table, |id| self.verifier.is_pending(id));
        has_progress
    }

    /// Repairs the effects of lost messages. Call once per resend period.
    pub fn maintain(&mut self, io: &mut Io) {
        for index in io.network.iter_validators() {
            let lane = self.table.get_lane_mut(index);
            lane.store
                .decay_window(get_window_decay_divisor(&io.network));
            let missing = lane
                .availability
                .iter_available()
                .filter(|id| lane.store.needs_batch(id));
            for id in missing.collect::<Vec<_>>() {
                self.schedule_fetch(io, id);
            }
        }
        self.drop_obsolete(io);
        self.reporter.maintain(io, &mut self.table);
        self.producer
            .retransmit_batches(io, &self.table, &mut self.controller);
    }

    /// Ends the work for batches that are ordered or expired.
    pub(super) fn drop_obsolete(&mut self, io: &Io) {
        let table = &self.table;
        self.retrieval
            .retain_requests(io, |id| !self.is_downloading && table.needs_batch(id));
        self.verifier.drop_obsolete(table);
        self.assembler.expire(io.now, |id| table.is_unordered(id));
        self.reporter.retain_reports(|id| table.is_unordered(id));
        // A peer may still need the shards of an ordered batch.
        self.controller.retain_batches(|id| {
            table.is_unordered(id) || table.get_lane(id.lane).store.get_held(id).is_some()
        });
    }
}
