//! `inflate-delays`, `deflate-delays` and `deflate-flapping`: attacks on the delay estimate.
//!
//! The members withhold their votes and propose nothing, but send `Ready`, so that every timeout
//! starts as early as it can. To raise the estimate, and with it the cost of their turns, they claim
//! the longest processing delay and backoff. To lower it, they answer queries and forward certificates at once,
//! which hides a slow honest validator that every quorum needs.

use std::sync::Arc;
use std::time::Duration;

use morrow_core::get_inactivity_timeout;
use morrow_types::{HealthClaim, Message, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::member::Member;
use crate::withholding::Withholding;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    Inflate,
    Deflate,
    /// Only the coordinator deflates. The other members become inactive and return in turn, which
    /// would defeat any rule that shortens the timeouts when a peer returns.
    Flap,
}

pub(super) struct FalseDelays {
    tactic: Tactic,
    withholding: Withholding,
    return_at: Option<Duration>,
}

impl FalseDelays {
    pub fn new(tactic: Tactic) -> Self {
        Self {
            tactic,
            withholding: Withholding::default(),
            return_at: None,
        }
    }

    fn is_flapping(&self, member: &Member) -> bool {
        self.tactic == Tactic::Flap && member.index != member.coalition.coordinator
    }
}

impl Attack for FalseDelays {
    fn is_withholding(&self) -> bool {
        true
    }

    /// Answers in place of the wrapped validator, so that it also works beside another leader behavior.
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        let Message::HealthQuery { claim, sent_at_ns } = message else {
            return Withholding::is_passed(member, from, message);
        };
        if !self.is_flapping(member) && !member.is_colluder(from) {
            let delay_ms = u32::MAX * u32::from(self.tactic == Tactic::Inflate);
            let answer = Message::HealthAnswer {
                claim: Arc::new(HealthClaim {
                    processing_delay_ms: delay_ms,
                    backoff_ms: delay_ms,
                    ..HealthClaim::clone(claim)
                }),
                query_run_id: claim.run_id,
                query_sent_at_ns: *sent_at_ns,
            };
            member.count_action("false-delay");
            member.send_to(from, answer);
        }
        false
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, mut message: Message) {
        if self.is_flapping(member) {
            if self.return_at.is_none() {
                let silence =
                    get_inactivity_timeout(&member.network) * member.random.u32(105..150) / 100;
                self.return_at = Some(member.now.monotonic + silence);
            }
            return;
        }
        match &message {
            Message::Vote(vote) if let Subject::Notarize { view, .. } = vote.subject => {
                message = Message::Ready(view);
            }
            Message::Certificate(certificate) if certificate.subject.ends_view() => {}
            Message::Ready(_) => {}
            _ => return self.withholding.filter_send(member, to, message),
        }
        member.send(to, message);
    }

    fn get_deadline(&self) -> Duration {
        self.return_at.unwrap_or(Duration::MAX)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.return_at = None;
        member.count_action("return");
        member.broadcast(Message::Ready(View(0)));
    }
}
