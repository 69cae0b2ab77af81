//! Lets an overloaded validator take a certificate from a peer, instead of combining the votes.
//!
//! Checking a certificate costs a seventh of checking and combining a quorum. So in each round only
//! a few *combiners* start at once, and they broadcast the result. The others wait for it, about as long
//! as their own job would take, and then combine after all. That bounds what faulty combiners cost.
//! Every share is still checked later, with the late votes. See `journal/one-machine.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::round::Slot;
use crate::io::{Context, Timer};

const COMBINER_COUNT: u64 = 8;

#[derive(Default)]
pub(super) struct CombiningDeferral {
    /// How long a quorum waits for a peer's certificate. Zero turns the wait off.
    pub delay: Duration,
    /// When each waiting round is combined here after all.
    deadlines: BTreeMap<Slot, Duration>,
}

impl CombiningDeferral {
    /// Call when `slot` has a quorum of votes. Returns whether its job must wait.
    pub fn try_defer(&mut self, io: &mut Context, slot: Slot) -> bool {
        let is_deferred = !self.delay.is_zero() && !is_combiner(io, slot);
        if is_deferred {
            let deadline = *self.deadlines.entry(slot).or_insert(io.now + self.delay);
            io.set_timer(Timer::DeferredCombining, deadline);
        }
        is_deferred
    }

    /// Returns the slots whose wait is over.
    pub fn take_due(&mut self, io: &mut Context) -> Vec<Slot> {
        let is_due = |_: &Slot, time: &mut Duration| io.poll_timer(Timer::DeferredCombining, *time);
        Vec::from_iter(self.deadlines.extract_if(.., is_due).map(|(slot, _)| slot))
    }

    pub fn cancel_wait(&mut self, slot: Slot) {
        self.deadlines.remove(&slot);
    }

    /// Returns whether peers are likely to wait for this validator's certificate of `slot`.
    pub fn is_awaited(&self, io: &Context, slot: Slot) -> bool {
        !self.delay.is_zero()
            && io.network.validator_count as u64 > COMBINER_COUNT
            && is_combiner(io, slot)
    }
}

/// The combiners rotate, so that each validator keeps measuring its own jobs.
fn is_combiner(io: &Context, slot: Slot) -> bool {
    let count = io.network.validator_count as u64;
    let round_number = match slot {
        Slot::View(view, kind, _) => view.0 % count * 3 + kind as u64,
        Slot::Stored(height) => height.0 % count * 3 + 1,
    };
    (round_number * COMBINER_COUNT + u64::from(io.index.0)) % count < COMBINER_COUNT
}
