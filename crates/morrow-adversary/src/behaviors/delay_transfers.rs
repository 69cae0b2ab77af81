//! `delay-transfers` and `drop-transfers`: the members follow the protocol, and mistreat the
//! transfers that other banks send them. They order enough of those to keep the clients' trust.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_core::{Input, Ticket};
use morrow_types::Transfer;

use super::Attack;
use crate::member::Member;

/// In percent of Δ. Each member uses one. All but the last keep receipts within a client's timeout.
const DELAYS: [u32; 4] = [200, 350, 500, 1_200];
/// The members drop everything in the last [`DROP_VIEW_COUNT`] views of each period.
const PERIOD_VIEW_COUNT: u64 = 12;
const DROP_VIEW_COUNT: u64 = 2;
/// At other times, every second member drops one of this many transfers.
const DROP_INTERVAL: u8 = 20;

#[derive(Default)]
pub(super) struct DelayTransfers {
    /// Each with the time at which the wrapped validator gets it.
    held: VecDeque<(Duration, Input)>,
}

impl Attack for DelayTransfers {
    fn intercept_submissions(
        &mut self,
        member: &mut Member,
        submissions: &mut Vec<(Ticket, Transfer)>,
    ) {
        member.count_action("delayed-submission");
        let delay = member.get_delay(DELAYS[member.index.as_usize() % DELAYS.len()]);
        let input = Input::Submit(std::mem::take(submissions));
        self.held.push_back((member.now.monotonic + delay, input));
    }

    fn get_deadline(&self) -> Duration {
        self.held.front().map_or(Duration::MAX, |(time, _)| *time)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        let now = member.now.monotonic;
        while let Some((_, input)) = self.held.pop_front_if(|(time, _)| *time <= now) {
            member.inputs.push_back(input);
        }
    }
}

pub(super) struct DropTransfers;

impl Attack for DropTransfers {
    fn intercept_submissions(
        &mut self,
        member: &mut Member,
        submissions: &mut Vec<(Ticket, Transfer)>,
    ) {
        let drops_all = member.view.0 % PERIOD_VIEW_COUNT >= PERIOD_VIEW_COUNT - DROP_VIEW_COUNT;
        let drops_some = member.index.0.is_multiple_of(2);
        submissions.retain(|_| {
            let is_dropped = drops_all || (drops_some && member.random.u8(..DROP_INTERVAL) == 0);
            if is_dropped {
                member.count_action("dropped-submission");
            }
            !is_dropped
        });
    }
}
