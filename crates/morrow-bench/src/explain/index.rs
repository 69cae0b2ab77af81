//! One validator's timeline, by view and by batch. Times are Unix microseconds.

use std::collections::BTreeMap;

use morrow_node::timeline::{Record, Step};

#[derive(Default)]
pub struct ViewTimes {
    pub entered_at: Option<u64>,
    pub leader: Option<u16>,
    /// The first sign that the view's block was due: readiness, a proposal or a vote to abandon it.
    pub due_at: Option<u64>,
    /// Each with its proposer.
    pub proposals: Vec<(u64, u16)>,
    /// Each with the proposer and the cause.
    pub abandoned_turns: Vec<(u64, u16, String)>,
    pub notarized_at: Option<u64>,
    pub finalized_at: Option<u64>,
    pub sequenced_at: Option<u64>,
    pub durable_at: Option<u64>,
    pub is_nullified: bool,
    pub fetched_count: u32,
}

#[derive(Default)]
pub struct BatchTimes {
    pub created_at: Option<u64>,
    pub available_at: Option<u64>,
    pub proposable_at: Option<u64>,
    pub requeued_at: Option<u64>,
    pub retransmission_count: u32,
}

#[derive(Default)]
pub struct TimelineIndex {
    pub views: BTreeMap<u64, ViewTimes>,
    pub batches: BTreeMap<u64, BatchTimes>,
    pub views_by_height: BTreeMap<u64, u64>,
    /// The batch and its transfer count, by height and first position.
    positions: BTreeMap<(u64, u32), (u64, u32)>,
}

impl TimelineIndex {
    pub fn add_record(&mut self, Record { unix_ms, step }: Record) {
        let time = unix_ms.saturating_mul(1000);
        match step {
            Step::Entered { view, leader, .. } => {
                let view = self.get_view(view);
                (view.entered_at, view.leader) = (Some(time), Some(leader));
            }
            Step::Ready { view } | Step::TimeoutStarted { view } => {
                self.mark_due(view, time);
            }
            Step::Proposed { view, proposer } => {
                self.mark_due(view, time).proposals.push((time, proposer))
            }
            Step::Abandoned {
                view,
                proposer,
                cause,
            } => self
                .mark_due(view, time)
                .abandoned_turns
                .push((time, proposer, cause)),
            Step::Voted { .. } | Step::Listed { .. } => {}
            Step::Notarized { view } => self.get_view(view).notarized_at = Some(time),
            Step::Nullified { view } => self.get_view(view).is_nullified = true,
            Step::Finalized { view } => self.get_view(view).finalized_at = Some(time),
            Step::Sequenced {
                view,
                fetched_count,
            } => {
                let view = self.get_view(view);
                (view.sequenced_at, view.fetched_count) = (Some(time), fetched_count);
            }
            Step::Durable { view, height } => {
                self.get_view(view).durable_at = Some(time);
                self.views_by_height.insert(height, view);
            }
            Step::Created { batch, .. } => self.get_batch(batch).created_at = Some(time),
            Step::Retransmitted { batch } => self.get_batch(batch).retransmission_count += 1,
            Step::Available { batch } => self.get_batch(batch).available_at = Some(time),
            Step::Proposable { batch } => self.get_batch(batch).proposable_at = Some(time),
            Step::Requeued { batch } => self.get_batch(batch).requeued_at = Some(time),
            Step::Ordered {
                batch,
                height,
                position,
                count,
            } => {
                self.positions.insert((height, position), (batch, count));
            }
        }
    }

    /// Returns the own batch that holds `position` of the block at `height`, with its index.
    pub fn find_batch(&self, height: u64, position: u32) -> Option<(u64, &BatchTimes)> {
        let (&(_, first), &(batch, count)) = self
            .positions
            .range((height, 0)..=(height, position))
            .next_back()?;
        (position - first < count).then_some((batch, self.batches.get(&batch)?))
    }

    fn get_view(&mut self, view: u64) -> &mut ViewTimes {
        self.views.entry(view).or_default()
    }

    fn get_batch(&mut self, batch: u64) -> &mut BatchTimes {
        self.batches.entry(batch).or_default()
    }

    fn mark_due(&mut self, view: u64, time: u64) -> &mut ViewTimes {
        let view = self.get_view(view);
        view.due_at.get_or_insert(time);
        view
    }
}
