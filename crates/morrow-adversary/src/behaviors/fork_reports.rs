//! `fork-reports`: every hostile lane fills its window with empty forks, which honest validators
//! store and report until the leases end.
//!
//! By default each fork has a minimal quorum. The members report and echo it to the targets alone, so
//! only those see it as available, and fetch and echo it. With f + 1 targets, every validator does.

use std::time::Duration;

use morrow_types::{DurableBlock, Message, TransferList, ValidatorSet, View};

use super::Attack;
use crate::Parameter;
use crate::lane::HostileLane;
use crate::member::Member;
use crate::reports::send_joint_statements;

/// Selects the targets. It differs from the draw of the muted validators.
const TARGET_DRAW: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct ForkReports {
    lane: HostileLane,
    /// `None` until a durable block shows that the honest validators are running.
    send_at: Option<Duration>,
}

/// Returns the honest holders of each fork of a round.
fn list_fork_holders(member: &Member, targets: ValidatorSet) -> Vec<ValidatorSet> {
    let numbers = 0..member.get_parameter(Parameter::ForkCount).into();
    let holder_count = member.get_count(Parameter::ForkHolderCount);
    if holder_count == 0 {
        let quorums = numbers.map(|number| member.draw_minimal_quorum(View(number)));
        return quorums
            .map(|quorum| quorum.subtract(member.coalition.members))
            .collect();
    }
    let holders = member
        .draw_honest(TARGET_DRAW, targets.len() + holder_count)
        .subtract(targets);
    let sets = holders
        .iter()
        .map(|holder| ValidatorSet::from_iter([holder]));
    sets.flat_map(|set| numbers.clone().map(move |_| set))
        .collect()
}

impl Attack for ForkReports {
    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
        self.send_at.get_or_insert(member.now.monotonic);
    }

    fn get_deadline(&self) -> Duration {
        self.send_at.unwrap_or(Duration::MAX)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.send_at = Some(member.now.monotonic + member.get_duration(Parameter::ForkPeriod));
        let targets = member.draw_honest(TARGET_DRAW, member.get_count(Parameter::ForkTargetCount));
        let mut ids = Vec::new();
        for holders in list_fork_holders(member, targets) {
            let fork = self.lane.create_batch(member, TransferList::default());
            ids.push(fork.id);
            member.count_action("empty-fork");
            member.send(holders, Message::Batch(fork));
        }
        member.count_action("reported-forks");
        let echo_count = targets.len() * member.get_count(Parameter::ForkEchoPercent) / 100;
        let echo_targets = member.draw_honest(TARGET_DRAW, echo_count);
        send_joint_statements(member, &ids, [targets, echo_targets]);
    }
}
