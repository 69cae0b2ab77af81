//! `fork-reports`: one honest validator is made to hold and report thousands of empty forks that are
//! never ordered. If it repeats those reports, its votes queue behind them.
//!
//! 1. Each hostile lane gives several honest holders as many forks as a validator accepts from an owner.
//! 2. All members report those forks to the target alone, which then counts f + 1 reports of each.
//! 3. The target starts to fetch them, and the owner supplies them all at once.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Batch, DurableBlock, Message, TransferList, ValidatorSet};

use super::Attack;
use crate::Parameter;
use crate::lane::HostileLane;
use crate::member::{Member, subtract_set};
use crate::reports::report_jointly;

/// How long the holders' reports take to reach the target, in percent of Δ.
const HOLDER_REPORT_WAIT: u32 = 1_000;
/// The time between two lanes' steps 2, in percent of Δ. A validator limits its concurrent fetches.
const LANE_GAP: u32 = 150;
/// The time between steps 2 and 3, in percent of Δ.
const ANSWER_DELAY: u32 = 90;
/// Selects the target and the holders. It differs from the draw of the muted validators.
const TARGET_DRAW: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct ForkReports {
    lane: HostileLane,
    /// The forks that have had step 1 only.
    forks: Vec<Arc<Batch>>,
    /// `None` until a durable block shows that the honest validators are running.
    step_at: Option<Duration>,
}

impl ForkReports {
    fn send_forks(&mut self, member: &mut Member, target: ValidatorSet) {
        let holder_count = member.get_count(Parameter::ForkHolderCount);
        let holders = subtract_set(member.draw_honest(TARGET_DRAW, holder_count + 1), target);
        for holder in holders.iter() {
            for _ in 0..member.get_count(Parameter::ForkCount) {
                let fork = self.lane.create_batch(member, TransferList::default());
                member.count_action("empty-fork");
                member.send_to(holder, Message::Batch(fork.clone()));
                self.forks.push(fork);
            }
        }
    }

    fn supply_target(&mut self, member: &mut Member, target: ValidatorSet) {
        let ids: Vec<_> = self.forks.iter().map(|fork| fork.id).collect();
        member.count_action("reported-forks");
        report_jointly(member, &ids, target);
        let time = member.now.monotonic + member.get_delay(ANSWER_DELAY);
        for fork in self.forks.drain(..) {
            member.send_at(time, target, Message::FetchedBatch(fork));
        }
    }
}

impl Attack for ForkReports {
    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
        self.step_at.get_or_insert(member.now.monotonic);
    }

    fn get_deadline(&self) -> Duration {
        self.step_at.unwrap_or(Duration::MAX)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        let target = member.draw_honest(TARGET_DRAW, 1);
        let wait = if self.forks.is_empty() {
            self.send_forks(member, target);
            let members = member.coalition.members.iter();
            let earlier_count = members.filter(|index| *index < member.index).count() as u32;
            member.get_delay(HOLDER_REPORT_WAIT + earlier_count * LANE_GAP)
        } else {
            self.supply_target(member, target);
            member.get_duration(Parameter::ForkPeriod)
        };
        self.step_at = Some(member.now.monotonic + wait);
    }
}
