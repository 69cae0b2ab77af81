//! `excused-nullify`: a hostile leader proposes nothing, and the members have its view nullified
//! just after the tick. No timeout expires, so the view looks as if its leader had been skipped.
//!
//! A muted validator votes nullify on entry, so the members' votes complete the f + 1 that all follow.

use std::time::Duration;

use morrow_core::Event;
use morrow_types::{Message, Subject, ValidatorSet};

use super::Attack;
use crate::Parameter;
use crate::member::Member;
use crate::withholding::Withholding;

/// A little more than the silence after which a validator counts as inactive, in percent of Δ.
const INACTIVITY_TIME: u32 = 2_700;

#[derive(Default)]
pub(super) struct ExcusedNullify {
    withholding: Withholding,
    /// From when the muted validators take the member to be inactive.
    inactive_at: Option<Duration>,
    /// Whether they vote nullify on entering the current view, if the member leads it.
    is_skipped: bool,
}

impl Attack for ExcusedNullify {
    fn is_withholding(&self) -> bool {
        true
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.mute_validators(member);
        match message {
            Message::Propose { .. } | Message::Repropose { .. } if !self.is_skipped => {
                self.inactive_at = None;
                member.send(to, message);
            }
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        let Event::EnteredView { view, .. } = *event else {
            return;
        };
        let now = member.now.monotonic;
        let inactive_at = *self
            .inactive_at
            .get_or_insert(now + member.get_delay(INACTIVITY_TIME));
        self.is_skipped = now >= inactive_at && !member.is_guarded;
        // Each further hostile leader in a row has its own Δ, from the entry into its view.
        let due_at = match member.hostile_leader_count {
            _ if member.is_guarded => return,
            0 => return,
            1 => member.get_next_tick(),
            _ => now,
        };
        self.withholding.mute_validators(member);
        member.count_action("excused-nullify");
        member.send_at(
            due_at + member.get_duration(Parameter::NullifyDelay),
            self.withholding.get_audience(member),
            Message::Vote(member.sign_vote(Subject::Nullify { view })),
        );
    }
}
