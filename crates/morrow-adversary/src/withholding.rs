//! The base of the timing and lane attacks: a member that looks alive and helps nobody.
//!
//! It sends no vote, certificate, `Ready`, report, batch or answer. Every quorum then needs every
//! honest validator, so the slowest one sets the pace and one early nullify blocks a finalization.

use std::time::Duration;

use morrow_types::{Height, Message, Progress, Subject, ValidatorIndex, ValidatorSet, View};

use crate::attack::Attack;
use crate::member::Member;

/// The wrapped validator broadcasts at least once per heartbeat period, and a validator counts as
/// inactive after two periods.
const HEARTBEAT_GAP: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(crate) struct Withholding {
    /// The honest validators that hear nothing at all, and so take the member to be inactive.
    pub muted: ValidatorSet,
    heartbeat_at: Duration,
}

impl Withholding {
    /// Returns whether the wrapped validator gets `message`. It follows the certificates that
    /// honest validators forward, so that it never knows more than they do.
    pub fn is_passed(member: &Member, from: ValidatorIndex, message: &Message) -> bool {
        match message {
            // Durability certificates are not forwarded.
            Message::Vote(vote) => matches!(vote.subject, Subject::Stored { .. }),
            Message::GetBlock { .. } => member.is_colluder(from),
            _ => true,
        }
    }

    /// Sends only the wrapped validator's requests, and its answers to colluders.
    pub fn filter_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        let to = match &message {
            // Each peer gets its own form of a broadcast report.
            Message::Report(report) if report.number.is_some() => member.coalition.everyone,
            _ => to,
        };
        match message {
            Message::GetCertificates { .. }
            | Message::GetProposal { .. }
            | Message::GetAncestors { .. }
            | Message::GetBatch { .. }
            | Message::GetBlock { .. }
            // A peer serves one answer, and no more until its probe is acknowledged.
            | Message::ProbeAcknowledgement(_)
            | Message::RestartQuery { .. } => return member.send(self.exclude_muted(to), message),
            _ if to.len() == 1 => return member.send_privately(to, message),
            Message::Vote(_) => member.count_action("withheld-vote"),
            Message::Ready(_) => member.count_action("withheld-ready"),
            Message::Report(_) => member.count_action("withheld-report"),
            _ => {}
        }
        if member.now.monotonic >= self.heartbeat_at {
            self.heartbeat_at = member.now.monotonic + HEARTBEAT_GAP;
            // Only a certificate may move a peer's target, whatever a heartbeat claims.
            let progress = Progress {
                view: View(u64::MAX),
                finalized_view: View(u64::MAX),
                durable_height: Height(u64::MAX),
            };
            member.send(self.exclude_muted(to), Message::Heartbeat(progress));
        }
    }

    /// Every member mutes the same ones.
    pub fn mute_validators(&mut self, member: &Member) {
        if self.muted.is_empty() {
            self.muted = member.draw_muted();
        }
    }

    pub fn exclude_muted(&self, recipients: ValidatorSet) -> ValidatorSet {
        recipients.subtract(self.muted)
    }

    /// Returns the honest validators that are not muted.
    pub fn get_audience(&self, member: &Member) -> ValidatorSet {
        self.exclude_muted(member.coalition.honest)
    }

    /// Returns a minimal quorum that has no muted validator.
    pub fn draw_voters(&self, member: &Member, view: View) -> ValidatorSet {
        let quorum = self.exclude_muted(member.draw_minimal_quorum(view));
        let others = self.get_audience(member).subtract(quorum);
        let missing_count = member.network.quorum.saturating_sub(quorum.len());
        quorum
            .iter()
            .chain(others.iter().take(missing_count))
            .collect()
    }
}

/// `withhold-votes`: the members propose as the protocol says, and withhold everything else.
impl Attack for Withholding {
    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { .. } | Message::Repropose { .. } => member.send(to, message),
            _ => self.filter_send(member, to, message),
        }
    }

    fn is_withholding(&self) -> bool {
        true
    }
}
