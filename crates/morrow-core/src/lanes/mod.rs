//! Lanes move transfers outside consensus. Each validator owns one hash chain of batches.
//!
//! `owner` builds this validator's batches, and `dispersal` erasure-codes the large ones. `intake`
//! verifies the batches of other lanes. A synced batch is reported to all by `reporter`, and `lane`
//! counts the reports.
//!
//! A leader takes tips that a quorum reports. A voter accepts a tip that it holds or that f + 1
//! report. So an honest leader's cut passes everywhere, and no vote waits for data.

mod admission;
mod cut;
mod dispersal;
mod division;
mod erasure;
mod flush;
mod intake;
mod lane;
mod owner;
mod queue;
mod rate;
mod reporter;
mod resend;
mod retrieval;
mod throttle;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    Batch, BatchId, DataRecord, HashedBatch, MAX_BATCH_BYTES, Message, Offense, ValidatorIndex,
};

pub(crate) use self::admission::{AdmissionOutcome, AdmissionTask};
pub(crate) use self::cut::Expansion;
use self::dispersal::Dispersal;
pub use self::dispersal::encode_fragments;
pub(crate) use self::dispersal::{AssemblyKey, DecodeTask};
use self::flush::Arrival;
pub(crate) use self::intake::{BatchOutcome, BatchTask};
use self::intake::{Intake, Source};
use self::lane::Lane;
use self::owner::Owner;
use self::reporter::Reporter;
use self::resend::Resender;
use crate::context::{Context, Load};
use crate::fetch::Fetcher;

/// Above this total of held batches, a lane gets no more than an equal share of it.
const MAX_HELD_BYTES: usize = 256 << 20;

/// While whole blocks are being fetched, live batches are dropped above this total.
const MAX_HELD_BYTES_WHILE_BEHIND: usize = 32 << 20;

/// What consensus expects next.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Schedule {
    /// The time of the next proposal, if this run has seen a block.
    pub proposal_at: Option<Duration>,
    pub leader: ValidatorIndex,
    /// The longest time between batches, while leaders may be leaving recent ones out.
    pub flush_period: Option<Duration>,
    /// Whether a view timeout may be running.
    pub is_urgent: bool,
}

pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    arrivals: Vec<Arrival>,
    owner: Owner,
    intake: Intake,
    dispersal: Dispersal,
    reporter: Reporter,
    resender: Resender,
    /// The timestamp of the latest expanded cut.
    expanded_ms: u64,
    /// The transfer bytes that a recent block interval ordered.
    block_bytes: usize,
    /// How many validators the division of work can do without. 0 unless the load is heavy.
    spare_count: usize,
    fetcher: Fetcher<BatchId>,
    /// By peer, the batch that would continue its answer, and the bytes of that answer so far.
    answers: Vec<Option<(BatchId, usize)>>,
    /// Written batches with the data log count at which each is synced.
    unsynced: VecDeque<(u64, BatchId)>,
    schedule: Schedule,
    /// While whole blocks are being fetched, single batches are not.
    pub is_behind: bool,
}

impl Lanes {
    pub fn new(
        context: &mut Context,
        ordered_indexes: Option<&[u64]>,
        batches: &[Arc<Batch>],
    ) -> Self {
        let count = context.network.validator_count;
        let get_index =
            |lane: usize| ordered_indexes.and_then(|indexes| indexes.get(lane).copied());
        let mut lanes = Self {
            lanes: (0..count)
                .map(|lane| Lane::new(count, get_index(lane).unwrap_or(0)))
                .collect(),
            arrivals: vec![Arrival::default(); count],
            owner: Owner::new(context),
            intake: Intake::new(count),
            dispersal: Dispersal::new(count),
            reporter: Reporter::default(),
            resender: Resender::default(),
            expanded_ms: 0,
            block_bytes: 0,
            spare_count: 0,
            fetcher: Fetcher::new(),
            answers: vec![None; count],
            unsynced: VecDeque::new(),
            schedule: Schedule::default(),
            is_behind: false,
        };
        for hashed in batches
            .iter()
            .filter_map(|batch| HashedBatch::from_batch(batch))
        {
            if let Some(lane) = lanes.lanes.get_mut(hashed.batch.id.lane.as_usize()) {
                lane.hold(Arc::new(hashed), 0);
            }
        }
        for lane in context.network.iter_validators() {
            lanes.report_lane(context, lane);
        }
        if let Some(tip) = lanes.lanes[context.index.as_usize()].iter_reported().last() {
            lanes.owner.tip = tip;
        }
        lanes
    }

    pub fn get_ordered_index(&self, lane: ValidatorIndex) -> u64 {
        self.lanes[lane.as_usize()].ordered_index
    }

    pub fn get_held_bytes(&self, lane: ValidatorIndex) -> usize {
        self.lanes[lane.as_usize()].held_bytes
    }

    /// Takes a batch that `owner` sent, whole or in fragments.
    pub fn receive_batch(
        &mut self,
        context: &mut Context,
        owner: ValidatorIndex,
        batch: Arc<Batch>,
    ) {
        if batch.id.lane != owner || batch.transfers.as_bytes().len() > MAX_BATCH_BYTES {
            return context.blame(owner, Offense::MalformedMessage);
        }
        let is_over_share =
            self.get_held_bytes(owner) > MAX_HELD_BYTES / self.lanes.len() && self.is_full();
        let lane = &self.lanes[owner.as_usize()];
        // A batch that is refused here is fetched if f + 1 others report it.
        if !is_over_share
            && !self.is_shedding()
            && lane.needs(&batch.id)
            && lane.has_room_for(&batch, self.intake.get_usage(owner))
            && !context
                .peers
                .is_penalized(owner, Offense::InvalidBatch, context.now)
        {
            let is_requested = self.fetcher.contains(&batch.id);
            let is_unvouched =
                lane.get_reporters(&batch.id).len() < context.network.get_honest_threshold();
            self.record_arrival(
                context,
                owner,
                batch.id.index,
                batch.transfers.as_bytes().len(),
            );
            if self.spare_count > 0
                && !is_requested
                && is_unvouched
                && !division::is_first_verifier(context, &batch.id)
            {
                self.intake.defer(context, batch);
            } else {
                self.intake.push(context, batch, Source::Owner);
            }
            if is_requested {
                self.intake.expedite();
            }
            self.intake.start_jobs(context, &self.lanes, &self.schedule);
        }
    }

    fn update_load(&mut self, context: &mut Context) {
        self.block_bytes = self.lanes.iter().map(|lane| lane.recent_bytes).sum();
        context.load = division::classify_load(context, self.block_bytes);
        self.spare_count = if context.load == Load::Heavy {
            division::count_spare_validators(context)
        } else {
            0
        };
    }

    fn count_held_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.held_bytes).sum()
    }

    fn is_full(&self) -> bool {
        self.count_held_bytes() > MAX_HELD_BYTES
    }

    /// Live data would take the time that a slow validator needs for catching up.
    fn is_shedding(&self) -> bool {
        self.is_behind && self.count_held_bytes() > MAX_HELD_BYTES_WHILE_BEHIND
    }

    pub fn complete_batches(&mut self, context: &mut Context, outcomes: Vec<BatchOutcome>) {
        self.intake.complete(&outcomes);
        for outcome in outcomes {
            let source = outcome.get_sender();
            match outcome.hashed {
                // Its signatures were not checked, and nothing vouches for an ancestor unless the
                // batch before it in the answer has led to a request.
                Some(_)
                    if outcome.source != Source::Owner && !self.fetcher.contains(&outcome.id) => {}
                Some(hashed) => {
                    let was_urgent = self.fetcher.complete(context, &outcome.id, source);
                    let parent = hashed.batch.get_parent_id();
                    self.store_batch(context, hashed);
                    self.fetch_ancestors(context, parent, was_urgent.then_some(source));
                }
                None => context.blame(source, Offense::InvalidBatch),
            }
        }
        self.intake.start_jobs(context, &self.lanes, &self.schedule);
    }

    fn store_batch(&mut self, context: &mut Context, hashed: HashedBatch) {
        let batch = Arc::clone(&hashed.batch);
        let lane = &mut self.lanes[batch.id.lane.as_usize()];
        if lane.needs(&batch.id) {
            let count = context.write_data(DataRecord::Batch(Arc::clone(&batch)));
            lane.hold(Arc::new(hashed), count);
            self.unsynced.push_back((count, batch.id));
            self.fetch_vouched(context, batch.id);
        }
    }

    /// Reports the batches that the latest sync has made safe.
    pub fn report_synced(&mut self, context: &mut Context) {
        while let Some((_, id)) = self
            .unsynced
            .pop_front_if(|(count, _)| *count <= context.data.synced)
        {
            self.report_lane(context, id.lane);
        }
    }

    fn report_lane(&mut self, context: &mut Context, lane: ValidatorIndex) {
        for (id, byte_count) in self.lanes[lane.as_usize()].take_reportable(context) {
            self.lanes[lane.as_usize()].record_report(context, context.index, &id);
            self.reporter.push(context, id, byte_count);
        }
    }

    /// Returns whether a vote, a proposal or the own lane's window may have waited for one of `ids`.
    pub fn receive_report(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        ids: &[BatchId],
    ) -> bool {
        let mut is_relevant = false;
        let (honest_threshold, quorum) = (
            context.network.get_honest_threshold(),
            context.network.quorum,
        );
        for id in ids {
            let Some(lane) = self.lanes.get_mut(id.lane.as_usize()) else {
                context.blame(from, Offense::MalformedMessage);
                break;
            };
            let Some(count) = lane.record_report(context, from, id) else {
                continue;
            };
            is_relevant |=
                count == quorum && [id.lane, self.schedule.leader].contains(&context.index);
            if (count == honest_threshold || count == quorum) && !lane.is_reported(id) {
                is_relevant = true;
                self.fetch_vouched(context, *id);
            }
        }
        is_relevant
    }

    /// Sends the batches, reports and requests that are due.
    pub fn advance(&mut self, context: &mut Context, schedule: Schedule) {
        self.schedule = schedule;
        self.advance_owner(context);
        self.intake.release_deferred(context, &self.lanes);
        self.intake.start_jobs(context, &self.lanes, &schedule);
        self.reporter.poll(context, &schedule);
        self.send_overdue_echoes(context);
    }

    /// A voter that lacks a proposed tip needs these reports now.
    pub fn flush_reports(&mut self, context: &mut Context) {
        self.reporter.broadcast(context);
    }

    /// Repeats the old reports of a proposal's tips. The leader has them from a quorum, but a voter
    /// that was down or cut off may have lost them, and would refuse an honest leader's cut.
    pub fn repeat_old_reports(&self, context: &mut Context, cut: &[BatchId]) {
        let is_old = |tip: &BatchId| {
            let held = self.lanes[tip.lane.as_usize()].get_held(tip);
            held.and_then(|held| held.reported_at)
                .is_some_and(|time| context.now >= time + get_stale_age(context))
        };
        let tips: Vec<BatchId> = cut.iter().copied().filter(is_old).collect();
        if !tips.is_empty() {
            context.broadcast(Message::Report(tips.into()));
        }
    }

    /// Repairs the effects of lost messages. Call once per resend period.
    pub fn maintain(&mut self, context: &mut Context) {
        let stale_age = get_stale_age(context);
        let (lanes, is_behind) = (&self.lanes, self.is_behind);
        self.fetcher
            .retain(|id| !is_behind && lanes[id.lane.as_usize()].needs(id));
        for index in context.network.iter_validators() {
            let lane = &mut self.lanes[index.as_usize()];
            for id in lane.take_stale_reports(context.now, stale_age) {
                self.reporter.push(context, id, 0);
            }
            for tip in lane.list_vouched_tips(index, context.network.get_honest_threshold()) {
                self.fetch_vouched(context, tip);
            }
        }
        self.dispersal.expire(context.now);
        self.update_load(context);
        self.repair_own_lane(context);
    }
}

/// Without faults, a reported batch is ordered within this time.
fn get_stale_age(context: &Context) -> Duration {
    context.get_block_interval() + context.get_resend_period()
}
