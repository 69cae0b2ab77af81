//! `mixed`: the members behave until they strike, and change their attack every few views. In some
//! phases each member runs another one.

use std::time::Duration;

use morrow_core::Event;
use morrow_types::{DurableBlock, Message, ValidatorIndex, ValidatorSet};

use super::{Attack, Behavior};
use crate::member::Member;

/// Long enough for a muted validator to take the members to be inactive.
const PHASE_VIEW_COUNT: u64 = 8;

struct Honest;

impl Attack for Honest {}

pub(super) struct Mixed {
    phase: u64,
    attack: Box<dyn Attack>,
}

impl Default for Mixed {
    fn default() -> Self {
        Self {
            phase: 0,
            attack: Box::new(Honest),
        }
    }
}

fn draw_behavior(member: &mut Member, phase: u64) -> Option<Behavior> {
    // A silent member's validator would never enter the next phase.
    let is_usable = |behavior: &Behavior| {
        behavior.is_drawable() && !matches!(behavior, Behavior::Mixed | Behavior::Silent)
    };
    let behaviors: Vec<_> = Behavior::ALL.iter().copied().filter(is_usable).collect();
    let mut random = member.create_shared_random("mixed", phase);
    match random.u8(..8) {
        0 if phase > 1 => None,
        1 | 2 => member.random.choice(behaviors),
        _ => random.choice(behaviors),
    }
}

impl Attack for Mixed {
    fn takes_submissions(&self) -> bool {
        self.attack.takes_submissions()
    }

    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        self.attack.intercept_receive(member, from, message)
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.attack.intercept_send(member, to, message);
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        let phase = member.view.0 / PHASE_VIEW_COUNT;
        if std::mem::replace(&mut self.phase, phase) != phase {
            member.count_action("changed-behavior");
            let behavior = draw_behavior(member, phase);
            self.attack = behavior.map_or(Box::new(Honest), Behavior::create_attack);
        }
        self.attack.observe_event(member, event);
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.attack.observe_block(member, block);
    }

    fn get_deadline(&self) -> Duration {
        self.attack.get_deadline()
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.attack.handle_deadline(member);
    }
}
