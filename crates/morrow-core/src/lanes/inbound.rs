//! Takes the lanes' messages from peers, and the results of their jobs.

use std::sync::Arc;

use morrow_types::{
    Batch, BatchId, Fragment, MAX_BATCH_BYTES, Message, Offense, Report, ValidatorIndex,
    ValidatorSet, View, compute_path_root, get_max_index, hash_leaf,
};

use super::congestion::{Flow, Transmission};
use super::dispersal::{
    BATCH_OVERHEAD_BYTES, FRAGMENT_OVERHEAD_BYTES, get_max_shard_length, get_shard_threshold,
};
use super::limits::{Role, STATEMENT_BYTES};
use super::outcome::{BatchOutcome, LaneOutcome};
use super::producer::send_batch;
use super::state::Lanes;
use super::store::Usage;
use crate::io::{BatchStage, Event, Io};

impl Lanes {
    /// Gives an owner's batch a slot if its lane has room, and returns whether it has one.
    pub(super) fn admit_batch(
        &mut self,
        io: &Io,
        view: View,
        id: BatchId,
        byte_count: usize,
    ) -> bool {
        if !self.table.is_unordered(&id)
            || id.index > get_max_index(view)
            || io
                .peers
                .is_penalized(id.lane, Offense::InvalidBatch, io.now)
        {
            return false;
        }
        let role = if self.is_behind {
            Role::LaggingReceiver
        } else {
            Role::Receiver
        };
        let rate_cap = self.table.get_lane(id.lane).rate_cap.as_ref();
        let is_admitted = self.table.get_lane(id.lane).store.get_slot_bytes(&id)
            >= Some(byte_count)
            || (rate_cap.is_none_or(|cap| io.now >= cap.get_ready_time())
                && self.table.get_room(id.lane, role, Usage::default()) >= Some(byte_count));
        if is_admitted {
            self.table.admit(io.now, id, byte_count);
        }
        is_admitted
    }

    /// Takes a batch that `owner` sent, whole or in fragments.
    pub fn receive_batch(
        &mut self,
        io: &mut Io,
        view: View,
        owner: ValidatorIndex,
        batch: Arc<Batch>,
    ) {
        if batch.id.lane != owner || batch.get_byte_count() > MAX_BATCH_BYTES {
            return io.blame(owner, Offense::MalformedMessage);
        }
        if self.table.needs_batch(&batch.id)
            && self.admit_batch(io, view, batch.id, batch.get_byte_count())
        {
            self.verifier.push(io, batch, None);
        }
    }

    /// Returns whether the fragment is this validator's own shard, which it forwards.
    pub fn receive_fragment(
        &mut self,
        io: &mut Io,
        view: View,
        from: ValidatorIndex,
        fragment: Arc<Fragment>,
    ) -> bool {
        let (id, shard_length) = (fragment.batch, fragment.data.len());
        let threshold = usize::from(fragment.threshold);
        let is_own_shard = from == id.lane && fragment.index == io.index;
        if !io.network.contains(id.lane)
            || (fragment.index != from && !is_own_shard)
            || !(io.network.get_honest_threshold()..=get_shard_threshold(&io.network))
                .contains(&threshold)
            || shard_length > get_max_shard_length(&io.network)
        {
            io.blame(from, Offense::MalformedMessage);
            return false;
        }
        let is_needed = match is_own_shard {
            _ if io
                .peers
                .is_penalized(from, Offense::InvalidFragment, io.now) =>
            {
                false
            }
            true => {
                self.admit_batch(io, view, id, shard_length * threshold)
                    && self
                        .table
                        .get_lane_mut(id.lane)
                        .store
                        .record_forward(io, &id)
            }
            false => {
                id.lane != io.index
                    && self.table.needs_batch(&id)
                    && self.assembler.needs_fragment(&fragment, self.is_behind)
            }
        };
        if !is_needed {
            return false;
        }
        let (index, count) = (u32::from(fragment.index.0), io.network.validator_count);
        if compute_path_root(
            hash_leaf(&fragment.data),
            index,
            count as u32,
            &fragment.path,
        ) != Some(fragment.root)
        {
            io.blame(from, Offense::InvalidFragment);
            return false;
        }
        if is_own_shard {
            let transmission = Transmission {
                batch: Some(id),
                messages: vec![(None, Message::Fragment(Arc::clone(&fragment)))],
                byte_count: (count - 1) * (shard_length + FRAGMENT_OVERHEAD_BYTES),
            };
            self.controller
                .enqueue(self.table.get_flow(id.lane), transmission);
        }
        self.assembler.insert(io, fragment);
        is_own_shard
    }

    pub fn receive_fetched_batch(&mut self, io: &Io, from: ValidatorIndex, batch: Arc<Batch>) {
        if self.retrieval.accepts_answer(&self.table, &batch.id, from)
            && batch.get_byte_count() <= MAX_BATCH_BYTES
            && !io.peers.is_penalized(from, Offense::InvalidBatch, io.now)
        {
            self.verifier.push(io, batch, Some(from));
            self.verifier.expedite();
        }
    }

    /// Returns whether a vote, a proposal or the own lane may have waited for one of the statements.
    pub fn receive_report(
        &mut self,
        io: &mut Io,
        from: ValidatorIndex,
        report: &Report,
        is_snapshot: bool,
    ) -> bool {
        if !report
            .held
            .iter()
            .chain(&report.available)
            .all(|id| io.network.contains(id.lane))
        {
            io.blame(from, Offense::MalformedMessage);
            return false;
        }
        match is_snapshot {
            true => self.reporter.record_snapshot(from, report.number),
            false => self
                .reporter
                .record_message(io, &mut self.table, from, report.number),
        }
        self.count_statements(io, from, report)
    }

    /// Returns whether the acknowledgement completed a probe, for which data may have waited.
    pub fn receive_probe_acknowledgement(
        &mut self,
        io: &mut Io,
        from: ValidatorIndex,
        sent_at_ns: u64,
    ) -> bool {
        let is_complete = self
            .controller
            .receive_acknowledgement(io, from, sent_at_ns);
        if is_complete {
            self.producer
                .retransmit_batches(io, &self.table, &mut self.controller);
        }
        is_complete
    }

    pub fn answer_batch_request(&mut self, io: &mut Io, peer: ValidatorIndex, id: BatchId) {
        if io.network.contains(id.lane)
            && let Some(held) = self.table.get_lane(id.lane).store.get_held(&id)
            && self.controller.check_requester(io, peer)
        {
            let batch = Arc::clone(&held.hashed.batch);
            let byte_count = batch.get_byte_count();
            self.queue_answer(io, peer, Message::FetchedBatch(batch), byte_count);
        }
    }

    pub fn answer_snapshot_request(&mut self, io: &mut Io, peer: ValidatorIndex) {
        if self.reporter.record_request(io, peer) && self.controller.check_requester(io, peer) {
            let snapshot = self.reporter.build_snapshot(&self.table);
            let byte_count = (snapshot.held.len() + snapshot.available.len()) * STATEMENT_BYTES;
            self.queue_answer(
                io,
                peer,
                Message::ReportSnapshot(Arc::new(snapshot)),
                byte_count,
            );
        }
    }

    fn queue_answer(
        &mut self,
        io: &mut Io,
        peer: ValidatorIndex,
        answer: Message,
        byte_count: usize,
    ) {
        io.peers.charge_response(peer, byte_count, io.now);
        let transmission = Transmission {
            batch: None,
            messages: vec![(Some(peer), answer)],
            byte_count: byte_count + BATCH_OVERHEAD_BYTES,
        };
        self.controller.enqueue(Flow::Requester(peer), transmission);
    }

    /// Calls `send_answer`, which has the driver send bulk data, unless the link is congested.
    pub fn answer_from_storage(
        &mut self,
        io: &mut Io,
        peer: ValidatorIndex,
        send_answer: impl FnOnce(&mut Io),
    ) {
        if self.controller.check_requester(io, peer) {
            send_answer(io);
            self.controller.probe_after_answer(io, peer);
        }
    }

    pub fn complete_job(&mut self, io: &mut Io, view: View, outcome: LaneOutcome) {
        match outcome {
            LaneOutcome::Admission(outcome) => {
                self.producer.complete_job(io, outcome);
                // The batch leaves before it is synced. Losing it forks the lane, which is harmless.
                while let Some(hashed) = self.producer.take_batch(io, &self.table, view) {
                    send_batch(
                        io,
                        &self.table,
                        &mut self.controller,
                        &hashed.batch,
                        ValidatorSet::default(),
                    );
                    self.store_batch(io, hashed, None);
                }
            }
            LaneOutcome::Batches(outcomes) => {
                self.verifier.complete_job(&outcomes);
                for BatchOutcome {
                    id, holder, hashed, ..
                } in outcomes
                {
                    let Some(hashed) = hashed else {
                        io.blame(holder.unwrap_or(id.lane), Offense::InvalidBatch);
                        continue;
                    };
                    if let Some(holder) = holder {
                        io.emit(Event::Batch {
                            id,
                            stage: BatchStage::Fetched { holder },
                        });
                    }
                    self.store_batch(io, hashed, holder);
                }
            }
            // Every shard was under the root that the owner sent, so a failure is the owner's fault.
            LaneOutcome::Decoded(key, batch) => match batch.filter(|batch| batch.id == key.batch) {
                Some(batch) => self.receive_batch(io, view, key.batch.lane, Arc::new(batch)),
                None => io.blame(key.batch.lane, Offense::InvalidBatch),
            },
        }
    }
}
