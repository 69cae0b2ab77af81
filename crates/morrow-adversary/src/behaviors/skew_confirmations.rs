//! `skew-confirmations`: makes one honest validator, the target, refuse honest cuts as censoring.
//!
//! Two hostile lanes send a steady series of empty batches, so that some batch has the worst timing:
//!
//! - The target confirms the batches of the first lane two message delays before the leader does.
//! - The leader can propose those of the second lane before the target finds them available, which
//!   delays the target's check of the cut.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::LaneLimits;
use morrow_types::{Batch, DurableBlock, Message, TransferList, ValidatorSet};

use super::Attack;
use crate::lane::HostileLane;
use crate::member::Member;
use crate::reports::send_joint_statements;

/// The time between two batches of a lane, in percent of Δ.
const BATCH_PERIOD: u32 = 45;

#[derive(Default)]
pub(super) struct SkewConfirmations {
    lane: HostileLane,
    unsent: VecDeque<Arc<Batch>>,
    send_at: Duration,
}

impl Attack for SkewConfirmations {
    fn takes_submissions(&self) -> bool {
        false
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
    }

    fn get_deadline(&self) -> Duration {
        self.send_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        let hostile_count = member.coalition.members.len();
        // A message to a muted validator would end the silence that another behavior depends on.
        let muted = member.draw_muted();
        let target = member.draw_honest(0, muted.len() + 1).subtract(muted);
        let position = (member.coalition.members.iter()).position(|index| index == member.index);
        let (echoer_count, confirmer) = match position {
            // The target's own echo is the (f + 1)-th honest one, which the others need.
            Some(0) => (hostile_count, target),
            Some(1) => (hostile_count + 1, ValidatorSet::from_iter([member.leader])),
            _ => {
                self.send_at = Duration::MAX;
                return;
            }
        };
        self.send_at = member.now.monotonic + member.get_delay(BATCH_PERIOD);
        let limits = LaneLimits::new(&member.network);
        if self.unsent.is_empty() {
            let contents = vec![TransferList::default(); limits.unordered_count];
            self.unsent = self.lane.create_chain(member, contents).into();
        }
        let Some(batch) = self.unsent.pop_front() else {
            return;
        };
        let others = member.coalition.honest.subtract(target);
        let [echoers, holders] = [
            echoer_count,
            (limits.availability_threshold).saturating_sub(hostile_count),
        ]
        .map(|count| others.iter().take(count).collect());
        member.count_action("skewed-confirmation");
        send_joint_statements(member, &[batch.id], [echoers, confirmer]);
        member.send(member.coalition.members, Message::Batch(Arc::clone(&batch)));
        member.send(holders, Message::Batch(batch));
    }
}
