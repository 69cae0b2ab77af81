//! Runs the behaviors that the coalition's strategy selects for the current view.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_core::{Event, Ticket};
use morrow_types::{DurableBlock, Message, Transfer, ValidatorIndex, ValidatorSet, View};

use crate::Behavior;
use crate::attack::Attack;
use crate::member::Member;

struct Entry {
    attack: Box<dyn Attack>,
    is_active: bool,
}

pub(crate) struct Scheduler {
    /// An inactive attack keeps its state, and sees only durable blocks.
    entries: BTreeMap<Behavior, Entry>,
    /// The behavior that takes the wrapped validator's messages.
    leader_behavior: Option<Behavior>,
    /// The latest view with an honest leader.
    honest_view: View,
    /// The latest `honest_view` after which the phase's conditions for `leaders` were met.
    triggered_after: Option<View>,
}

impl Scheduler {
    pub fn new(member: &mut Member) -> Self {
        let create_entry = |behavior: Behavior| {
            let attack = behavior.create_attack();
            (
                behavior,
                Entry {
                    attack,
                    is_active: false,
                },
            )
        };
        let behaviors = member.coalition.strategy.iter_behaviors();
        let mut scheduler = Self {
            entries: behaviors.map(create_entry).collect(),
            leader_behavior: None,
            honest_view: View(0),
            triggered_after: None,
        };
        scheduler.select_behaviors(member);
        scheduler
    }

    /// An attack on the guard spans consecutive hostile views and the honest one after them, so all
    /// of those share one draw.
    fn select_behaviors(&mut self, member: &mut Member) {
        let phase = member.coalition.strategy.find_phase(member.view.0);
        let phase = phase.cloned().unwrap_or_default();
        let mut random = member.create_shared_random("leaders", self.honest_view.0);
        if member.hostile_leader_count >= phase.min_hostile_leader_count.into()
            && !(phase.waits_for_full_interval && member.has_short_interval)
        {
            self.triggered_after = Some(self.honest_view);
        }
        let is_triggered = self.triggered_after == Some(self.honest_view);
        self.leader_behavior = random
            .choice(phase.leaders)
            .filter(|_| is_triggered)
            .or(phase.fallback);
        for (behavior, entry) in &mut self.entries {
            entry.is_active = [self.leader_behavior, phase.fallback].contains(&Some(*behavior))
                || phase.lanes.contains(behavior);
        }
        member.excluded_recipients = if phase.is_muting {
            member.draw_muted()
        } else {
            ValidatorSet::default()
        };
    }

    fn iter_active(&self) -> impl Iterator<Item = &dyn Attack> {
        let active = self.entries.values().filter(|entry| entry.is_active);
        active.map(|entry| entry.attack.as_ref())
    }

    fn iter_active_mut(&mut self) -> impl Iterator<Item = &mut Box<dyn Attack>> {
        let active = self.entries.values_mut().filter(|entry| entry.is_active);
        active.map(|entry| &mut entry.attack)
    }
}

impl Attack for Scheduler {
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        let mut is_passed = true;
        for attack in self.iter_active_mut() {
            is_passed &= attack.intercept_receive(member, from, message);
        }
        is_passed
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        let is_required = self
            .iter_active()
            .any(|attack| attack.requires_message(member, &message));
        let behavior = self.leader_behavior.filter(|_| !is_required);
        match behavior.and_then(|behavior| self.entries.get_mut(&behavior)) {
            Some(entry) => entry.attack.intercept_send(member, to, message),
            None => member.send(to, message),
        }
    }

    fn takes_submissions(&self) -> bool {
        self.iter_active().all(Attack::takes_submissions)
    }

    fn intercept_submissions(
        &mut self,
        member: &mut Member,
        submissions: &mut Vec<(Ticket, Transfer)>,
    ) {
        for attack in self.iter_active_mut() {
            attack.intercept_submissions(member, submissions);
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, leader, .. } = *event {
            self.select_behaviors(member);
            if !member.is_colluder(leader) {
                self.honest_view = view;
            }
        }
        for attack in self.iter_active_mut() {
            attack.observe_event(member, event);
        }
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        for entry in self.entries.values_mut() {
            entry.attack.observe_block(member, block);
        }
    }

    fn get_deadline(&self) -> Duration {
        let deadlines = self.iter_active().map(Attack::get_deadline);
        deadlines.min().unwrap_or(Duration::MAX)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        for attack in self.iter_active_mut() {
            if attack.get_deadline() <= member.now.monotonic {
                attack.handle_deadline(member);
            }
        }
    }
}
