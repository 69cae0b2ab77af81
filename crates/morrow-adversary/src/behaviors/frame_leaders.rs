//! `frame-leaders`: honest leaders are made to look slow and censoring, and hostile ones are prompt.
//!
//! The members withhold what would help an honest leader, and send the other validators:
//!
//! - the certificate that opens its view, and `Ready`, so that their timeouts start early;
//! - nullify votes, so that one slow honest validator makes all of them abandon the view;
//! - reports and echoes of a batch, so that they confirm it before the leader does.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::Event;
use morrow_types::{
    Certificate, DurableBlock, Message, Subject, TransferList, ValidatorIndex, ValidatorSet, View,
};

use super::Attack;
use crate::Parameter;
use crate::combiner::Combiner;
use crate::lane::HostileLane;
use crate::member::Member;
use crate::reports::report_jointly;
use crate::withholding::Withholding;

#[derive(Default)]
pub(super) struct FrameLeaders {
    withholding: Withholding,
    combiner: Combiner,
    lane: HostileLane,
    /// Those of the current and the previous view that have a hostile leader.
    hostile_views: BTreeSet<View>,
    send_batch_at: Option<Duration>,
}

fn draw_targets(member: &Member) -> ValidatorSet {
    let targets = member.draw_honest_share(1, Parameter::FramingTargetPercent);
    targets.subtract(ValidatorSet::from_iter([member.leader]))
}

impl FrameLeaders {
    fn frame_leader(&mut self, member: &mut Member) {
        let (view, targets) = (member.view, draw_targets(member));
        member.count_action("early-nullify");
        member.send(targets, Message::Ready(view));
        member.send(
            targets,
            Message::Vote(member.sign_vote(Subject::Nullify { view })),
        );
        if member.draw_lane_owner(view) == member.index {
            self.send_batch_at = Some(member.get_time_before_tick(Parameter::FramingLead));
        }
    }

    fn release_certificate(&self, member: &mut Member, certificate: Certificate) {
        let view = certificate.subject.get_view();
        if view.is_some_and(|view| self.hostile_views.contains(&view)) {
            let next_leader = member.find_next_leader(&certificate);
            let recipients = member
                .coalition
                .honest
                .subtract(next_leader.into_iter().collect());
            member.count_action("certificate-hidden-from-leader");
            member.send(recipients, Message::Certificate(Arc::new(certificate)));
        }
    }
}

impl Attack for FrameLeaders {
    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
            self.release_certificate(member, certificate);
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.intercept_send(member, to, message);
    }

    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, leader, .. } = *event {
            self.send_batch_at = None;
            self.hostile_views.retain(|other| other.plus(1) >= view);
            if member.is_colluder(leader) {
                self.hostile_views.insert(view);
            } else {
                self.frame_leader(member);
            }
        }
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
    }

    fn get_deadline(&self) -> Duration {
        self.send_batch_at.unwrap_or(Duration::MAX)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.send_batch_at = None;
        let batch = self.lane.create_batch(member, TransferList::default());
        member.count_action("batch-hidden-from-leader");
        report_jointly(member, &[batch.id], draw_targets(member));
        member.send(
            member.draw_minimal_quorum(member.view),
            Message::Batch(batch),
        );
    }
}
