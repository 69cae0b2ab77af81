//! `scarce-all-lanes`: every hostile lane gives a large batch to the same minimal quorum, and one
//! hostile leader orders them all. No receipt is issued until the other validators have fetched them.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{BatchId, DurableBlock, Message, Proposal, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::Parameter;
use crate::lane::{HostileLane, create_filler, insert_tip};
use crate::member::Member;
use crate::reports::{report_jointly, share_id};
use crate::withholding::Withholding;

/// The view of the first batches, by which every validator is running.
const FIRST_VIEW: u64 = 4;

#[derive(Default)]
pub(super) struct ScarceAllLanes {
    withholding: Withholding,
    lane: HostileLane,
    /// The number of the period in which this member last sent a batch.
    period: Option<u64>,
    /// By hostile lane, the unordered batch that an honest validator has reported.
    tips: BTreeMap<ValidatorIndex, BatchId>,
}

impl ScarceAllLanes {
    fn send_batch(&self, member: &mut Member, period: u64) {
        let byte_count = member.get_count(Parameter::ScarceBatchKib) << 10;
        let transfers = create_filler(member, byte_count);
        let batch = self.lane.create_batch(member, transfers);
        let holders = member
            .draw_minimal_quorum(View(period))
            .subtract(member.coalition.members);
        // With f + 1 of these the batch is confirmed, and an honest leader orders it too.
        let recipients = member.draw_honest_share(period, Parameter::ScarceReportPercent);
        report_jointly(member, &[batch.id], recipients);
        share_id(member, batch.id);
        member.count_action("scarce-batch");
        member.send(holders, Message::Batch(batch));
    }

    /// The false reports leave only now, because validators start to fetch once they have them.
    fn send_proposal(&mut self, member: &mut Member, rank: u8, mut proposal: Arc<Proposal>) {
        let tips: Vec<_> = self.tips.values().copied().collect();
        for tip in &tips {
            insert_tip(&mut proposal, *tip);
        }
        report_jointly(member, &tips, member.coalition.honest);
        member.count_action("scarce-cut");
        let time = member.now.monotonic + member.get_duration(Parameter::ReportWait);
        let message = Message::Propose { rank, proposal };
        member.send_at(time, member.coalition.everyone, message);
    }
}

impl Attack for ScarceAllLanes {
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        if !member.is_colluder(from) {
            let ids = member.known_batches.read_reports(message);
            let hostile = ids.iter().filter(|id| member.is_colluder(id.lane));
            self.tips.extend(hostile.map(|id| (id.lane, *id)));
        }
        Withholding::is_passed(member, from, message)
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { rank, proposal } if !self.tips.is_empty() => {
                self.send_proposal(member, rank, proposal)
            }
            _ => self.withholding.intercept_send(member, to, message),
        }
    }

    fn takes_submissions(&self) -> bool {
        false
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, .. } = event
            && let Some(offset) = view.0.checked_sub(FIRST_VIEW)
        {
            let period = offset / u64::from(member.get_parameter(Parameter::ScarceViewPeriod));
            if self.period.replace(period) != Some(period) {
                self.send_batch(member, period);
            }
        }
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
        self.tips
            .retain(|lane, tip| tip.index > block.lane_indexes[lane.as_usize()]);
    }
}
