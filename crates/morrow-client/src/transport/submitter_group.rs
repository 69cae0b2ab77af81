//! One [`Submitter`] for each preferred validator, over the same streams.
//!
//! A process that speaks for several banks then routes as they would separately. They share only
//! what each would see on streams of its own: heartbeats, disconnections and valid certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use morrow_types::{Network, ValidatorIndex};

use crate::{Input, Output, Submitter, UnknownCause};

/// A tag holds the preferred validator's index above this many bits.
const TAG_SHIFT: u32 = 48;

pub struct SubmitterGroup<C> {
    /// It gets no transfers, and tracks the streams for members that start later.
    template: Submitter<C>,
    allows_failover: bool,
    members: BTreeMap<ValidatorIndex, Submitter<C>>,
    /// The members that may have output.
    changed: BTreeSet<ValidatorIndex>,
    deadline: Option<Duration>,
}

impl<C> SubmitterGroup<C> {
    pub fn new(template: Submitter<C>, allows_failover: bool) -> Self {
        Self {
            template,
            allows_failover,
            members: BTreeMap::new(),
            changed: BTreeSet::new(),
            deadline: None,
        }
    }

    pub fn get_or_create_member(
        &mut self,
        now: Duration,
        preferred: ValidatorIndex,
    ) -> &mut Submitter<C> {
        self.changed.insert(preferred);
        self.members.entry(preferred).or_insert_with(|| {
            let is_allowed = |index: &ValidatorIndex| self.allows_failover || *index == preferred;
            self.template
                .create_sibling(now, u64::from(preferred.0) << TAG_SHIFT, is_allowed)
        })
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Submitter<C>> {
        self.members.values()
    }

    pub fn get_context_mut(&mut self, tag: u64) -> Option<&mut C> {
        self.members
            .get_mut(&get_preferred(tag))?
            .get_context_mut(tag)
    }

    pub fn set_timing(&mut self, network: &Network, timeout: Option<Duration>) {
        for submitter in self.members.values_mut().chain([&mut self.template]) {
            submitter.set_timing(network, timeout);
        }
    }

    pub fn abort_submissions(&mut self, cause: UnknownCause) {
        for (preferred, member) in &mut self.members {
            member.abort_submissions(cause);
            self.changed.insert(*preferred);
        }
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::Answer { tag, .. } | Input::Expiry { tag, .. } | Input::Unsent { tag, .. } => {
                self.forward_input(now, get_preferred(tag), input)
            }
            Input::Receipts {
                from,
                certified,
                inclusions,
            } => {
                let mut groups = BTreeMap::<_, Vec<_>>::new();
                for entry in inclusions {
                    groups
                        .entry(get_preferred(entry.0))
                        .or_default()
                        .push(entry);
                }
                for (preferred, inclusions) in groups {
                    self.forward_input(
                        now,
                        preferred,
                        Input::Receipts {
                            from,
                            certified,
                            inclusions,
                        },
                    );
                }
            }
            // The members share the template's credit.
            Input::Credit { .. } => self.template.handle(now, input),
            Input::Heartbeat { .. }
            | Input::DelayEstimate { .. }
            | Input::Epoch(_)
            | Input::Disconnected(_)
            | Input::Tick => {
                for (preferred, member) in &mut self.members {
                    let is_idle = member.get_pending_count() == 0;
                    if !is_idle {
                        self.changed.insert(*preferred);
                    }
                    if !is_idle || !matches!(input, Input::Tick) {
                        member.handle(now, input.clone());
                    }
                }
                self.template.handle(now, input);
                self.deadline = None;
            }
        }
    }

    pub fn poll_output(&mut self, now: Duration) -> Option<Output<C>> {
        loop {
            let member = self.members.get_mut(self.changed.first()?)?;
            if let Some(output) = member.poll_output(now) {
                return Some(output);
            }
            self.deadline = self.deadline.into_iter().chain(member.get_deadline()).min();
            self.changed.pop_first();
        }
    }

    /// Returns the time of the next tick. It is valid once [`Self::poll_output`] has returned `None`.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn get_pending_count(&self) -> usize {
        self.iter_members().map(Submitter::get_pending_count).sum()
    }

    fn forward_input(&mut self, now: Duration, preferred: ValidatorIndex, input: Input) {
        if let Some(member) = self.members.get_mut(&preferred) {
            member.handle(now, input);
            self.changed.insert(preferred);
        }
    }
}

fn get_preferred(tag: u64) -> ValidatorIndex {
    ValidatorIndex((tag >> TAG_SHIFT) as u16)
}
