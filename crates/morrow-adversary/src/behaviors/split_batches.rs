//! `split-batches`: makes honest validators disagree on which batch an index of a lane names.
//!
//! Each hostile lane gives a batch to the fewest holders that make it available. Half of the other
//! validators get a fork with the same index, and the rest get nothing. No statement about that batch
//! can then omit its digest for them. The members also withhold their votes, so every honest vote is needed.

use std::time::Duration;

use morrow_types::{BatchId, HashedBatch, Message, TransferList, get_first_index};

use super::Attack;
use crate::member::Member;
use crate::reports::send_joint_statements;

/// The time between two batches of a lane, in percent of Δ.
const BATCH_PERIOD: u32 = 100;

#[derive(Default)]
pub(super) struct SplitBatches {
    tip: Option<BatchId>,
    send_at: Duration,
}

impl Attack for SplitBatches {
    fn takes_submissions(&self) -> bool {
        false
    }

    fn get_deadline(&self) -> Duration {
        self.send_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.send_at = member.now.monotonic + member.get_delay(BATCH_PERIOD);
        let parent = self.tip.unwrap_or(BatchId::create_root(member.index));
        let index = get_first_index(member.view).max(parent.index + 1);
        let digest = member.draw_digest();
        let [batch, fork] = [
            parent,
            BatchId {
                digest,
                index: 0,
                ..parent
            },
        ]
        .map(|parent| HashedBatch::new(parent, index, TransferList::default()).batch);
        self.tip = Some(batch.id);
        let threshold = member.network.get_thresholds().get_availability_threshold();
        let holder_count = threshold.saturating_sub(member.coalition.members.len());
        let holders = member.draw_honest(member.index.0.into(), holder_count);
        let others = member.coalition.honest.subtract(holders);
        member.count_action("split-batch");
        let recipients = [member.coalition.honest, member.coalition.honest];
        send_joint_statements(member, &[batch.id], recipients);
        member.send(holders, Message::Batch(batch));
        member.send(others.iter().step_by(2).collect(), Message::Batch(fork));
    }
}
