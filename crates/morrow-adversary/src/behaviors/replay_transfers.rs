//! `replay-transfers`: hostile lanes repeat other banks' transfers: pending ones, ordered ones,
//! expired ones, and the same one twice in a batch. One member also alters amounts.

use morrow_types::{DurableBlock, Message, TransferList, ValidatorIndex, View};

use super::Attack;
use crate::lane::{HostileLane, alter_amount};
use crate::member::Member;

/// The limit on the transfers that are copied from one batch.
const MAX_COPIED_TRANSFERS: usize = 16;
/// The share of the members that copy a pending batch in each view is one in this many.
const COPIER_RATIO: usize = 4;

#[derive(Default)]
pub(super) struct ReplayTransfers {
    lane: HostileLane,
    /// The latest view in which the lane was extended.
    view: View,
}

impl Attack for ReplayTransfers {
    /// The copy races the original into the same block.
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        if let Message::Batch(original) = message
            && !member.is_colluder(from)
            && std::mem::replace(&mut self.view, member.view) < member.view
            && (member.index == member.coalition.coordinator
                || member.random.usize(..COPIER_RATIO) == 0)
        {
            let ordered = self.lane.draw_transfers(member, 4);
            let pending = original.transfers.iter().take(MAX_COPIED_TRANSFERS);
            let mut transfers: TransferList = pending
                .chain(ordered.iter())
                .chain(ordered.iter())
                .collect();
            // An invalid batch closes the sender's lane for a while, so most members send none.
            if member.coalition.members.iter().nth(1) == Some(member.index) {
                transfers = alter_amount(&transfers);
                member.count_action("altered-transfer");
            }
            member.count_action("replayed-batch");
            let batch = self.lane.create_batch(member, transfers);
            member.broadcast(Message::Batch(batch));
        }
        true
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
    }
}
