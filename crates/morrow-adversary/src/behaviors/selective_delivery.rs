//! `selective-delivery`: each lane keeps one batch about which the honest validators disagree.
//!
//! The batch, the coalition's reports and its echoes each go to a random subset. The draw is
//! repeated until some honest validators echo the batch and others do not. What was held back is then
//! released in random steps, which begin when an honest validator restarts or at a random view.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Batch, DurableBlock, Message, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::Parameter;
use crate::lane::HostileLane;
use crate::member::Member;
use crate::reports::send_joint_statements;
use crate::withholding::Withholding;

/// The time in which a delivery leads to all the echoes that it can, in percent of Δ.
const ECHO_TIMEOUT: u32 = 800;

/// The steps of the reliable broadcast.
#[derive(Clone, Copy)]
enum Part {
    Data,
    Reports,
    Echoes,
}

const PARTS: [Part; 3] = [Part::Data, Part::Reports, Part::Echoes];

struct Delivery {
    batch: Arc<Batch>,
    view: View,
    /// Releases begin in this view if nobody restarts.
    release_view: View,
    /// The honest validators that have echoed the batch.
    echoers: ValidatorSet,
    /// The honest validators that have restarted since it was sent.
    restarted: ValidatorSet,
}

impl Delivery {
    fn send_part(&self, member: &mut Member, part: Part, recipients: ValidatorSet) {
        let (ids, nobody) = ([self.batch.id], ValidatorSet::default());
        match part {
            Part::Data => member.send(recipients, Message::Batch(self.batch.clone())),
            Part::Reports => send_joint_statements(member, &ids, [recipients, nobody]),
            Part::Echoes => send_joint_statements(member, &ids, [nobody, recipients]),
        }
    }

    fn is_disputed(&self, member: &Member) -> bool {
        (1..member.coalition.honest.len()).contains(&self.echoers.len())
            && member.view <= self.view.plus(member.network.get_lease_views())
    }

    fn release_part(&self, member: &mut Member) {
        let recipients = match member.random.u8(..3) {
            0 => self.restarted,
            1 => member.coalition.honest.subtract(self.restarted),
            _ => draw_recipients(member, member.network.get_honest_threshold()),
        };
        let part = PARTS[member.random.usize(..PARTS.len())];
        member.count_action("delayed-release");
        self.send_part(member, part, recipients);
    }
}

/// Draws `threshold` honest validators, one fewer, or any number of them.
fn draw_recipients(member: &mut Member, threshold: usize) -> ValidatorSet {
    let any_count = member.random.usize(..=member.coalition.honest.len());
    let count = [threshold, threshold.saturating_sub(1), any_count][member.random.usize(..3)];
    let number = member.random.u64(..);
    member.draw_honest(number, count)
}

#[derive(Default)]
pub(super) struct SelectiveDelivery {
    withholding: Withholding,
    lane: HostileLane,
    delivery: Option<Delivery>,
    /// Each honest validator's latest restart nonce. Another one shows a new run.
    nonces: BTreeMap<ValidatorIndex, [u8; 16]>,
    step_at: Duration,
}

impl SelectiveDelivery {
    fn start_delivery(&mut self, member: &mut Member) {
        let (network, transfers) = (member.network, self.lane.draw_transfers(member, 1));
        let delivery = Delivery {
            batch: self.lane.create_batch(member, transfers),
            view: member.view,
            release_view: (member.view).plus(member.random.u64(..2 * network.get_lease_views())),
            echoers: ValidatorSet::default(),
            restarted: ValidatorSet::default(),
        };
        // With this many recipients, a part lets the broadcast reach its next step.
        let thresholds = [
            network
                .quorum
                .saturating_sub(member.coalition.members.len()),
            network.get_honest_threshold(),
            1,
        ];
        for (part, threshold) in PARTS.into_iter().zip(thresholds) {
            let recipients = draw_recipients(member, threshold);
            delivery.send_part(member, part, recipients);
        }
        member.count_action("selective-delivery");
        self.delivery = Some(delivery);
    }

    fn schedule_release(&mut self, member: &mut Member) {
        let delay = (member.random).u32(1..=member.get_parameter(Parameter::ReleaseDelay));
        self.step_at = member.now.monotonic + member.get_delay(delay);
    }
}

impl Attack for SelectiveDelivery {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        let has_restarted = matches!(*message, Message::RestartQuery { nonce } if self.nonces.insert(from, nonce).is_some_and(|previous| previous != nonce));
        let Some(delivery) = self.delivery.as_mut().filter(|_| !member.is_colluder(from)) else {
            return;
        };
        if member
            .known_batches
            .read_echoes(message)
            .contains(&delivery.batch.id)
        {
            delivery.echoers.insert(from);
        }
        if has_restarted && delivery.is_disputed(member) {
            delivery.restarted.insert(from);
            self.schedule_release(member);
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.intercept_send(member, to, message);
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
    }

    fn get_deadline(&self) -> Duration {
        self.step_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.step_at = member.now.monotonic + member.get_delay(ECHO_TIMEOUT);
        match (self.delivery.as_ref()).filter(|delivery| delivery.is_disputed(member)) {
            None => self.start_delivery(member),
            Some(delivery)
                if delivery.restarted.is_empty() && member.view < delivery.release_view => {}
            Some(delivery) => {
                delivery.release_part(member);
                self.schedule_release(member);
            }
        }
    }
}
