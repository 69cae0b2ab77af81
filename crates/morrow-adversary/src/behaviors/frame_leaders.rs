//! `frame-leaders`: honest leaders are made to look slow and censoring, and hostile ones are prompt.
//!
//! The members withhold what would help an honest leader, and send the other validators:
//!
//! - the certificate that opens its view, and `Ready`, so that their timeouts start early;
//! - nullify votes, so that one slow honest validator makes all of them abandon the view;
//! - the reports that complete a quorum for a batch, which the leader's cut therefore omits.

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
use crate::member::{Member, subtract_set};
use crate::reports::report_jointly;
use crate::withholding::Withholding;

/// How long the validators without the framing batch wait for its parent, in percent of Δ.
const PARENT_DELAY: u32 = 150;

#[derive(Default)]
pub(super) struct FrameLeaders {
    withholding: Withholding,
    combiner: Combiner,
    lane: HostileLane,
    /// Those of the current and the previous view that have a hostile leader.
    hostile_views: BTreeSet<View>,
    send_chain_at: Option<Duration>,
}

fn draw_targets(member: &Member) -> ValidatorSet {
    let targets = member.draw_honest_share(1, Parameter::FramingTargetPercent);
    subtract_set(targets, ValidatorSet::from_iter([member.leader]))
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
            let (_, pace_time) = member.get_next_pace_time();
            self.send_chain_at =
                Some(pace_time.saturating_sub(member.get_duration(Parameter::FramingLead)));
        }
    }

    fn release_certificate(&self, member: &mut Member, certificate: Certificate) {
        let view = certificate.subject.get_view();
        if view.is_some_and(|view| self.hostile_views.contains(&view)) {
            let next_leader = member.find_next_leader(&certificate);
            let recipients =
                subtract_set(member.coalition.honest, next_leader.into_iter().collect());
            member.count_action("certificate-hidden-from-leader");
            member.send(recipients, Message::Certificate(Arc::new(certificate)));
        }
    }
}

impl Attack for FrameLeaders {
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        if let Message::Vote(vote) = message
            && let Some(certificate) = self.combiner.mirror_vote(member, from, vote)
        {
            self.release_certificate(member, certificate);
        }
        Withholding::is_passed(member, from, message)
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.intercept_send(member, to, message);
    }

    fn takes_submissions(&self) -> bool {
        false
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, leader, .. } = *event {
            self.send_chain_at = None;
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
        self.send_chain_at.unwrap_or(Duration::MAX)
    }

    /// A validator that has just received the parent waits for the tip, and does not yet fetch it.
    fn handle_deadline(&mut self, member: &mut Member) {
        self.send_chain_at = None;
        let chain = self
            .lane
            .create_chain(member, vec![TransferList::default(); 2]);
        member.count_action("batch-hidden-from-leader");
        report_jointly(member, &[chain[1].id], draw_targets(member));
        let holders = member.draw_minimal_quorum(member.view);
        for batch in &chain {
            member.send(holders, Message::Batch(batch.clone()));
        }
        let time = member.now.monotonic + member.get_delay(PARENT_DELAY);
        let others = subtract_set(member.coalition.honest, holders);
        member.send_at(time, others, Message::Batch(chain[0].clone()));
    }
}
