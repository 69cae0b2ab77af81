//! Whether a block is due. Each validator judges that alone, and `ready` turns it into agreement.
//!
//! A block becomes due at a tick. A notarized block *serves* the ticks up to its *cutoff*, which is
//! when its view opened, or when the oldest batch that it omits was confirmed. So a leader gains no
//! idle time by proposing early, by finishing late or by proposing an old cut. A failed view serves
//! no tick, and neither does a block that is not finalized soon.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_types::View;

use super::delays::TICK_TOLERANCE;
use super::ticks::Ticks;
use crate::io::{Context, Timer};

/// During a long stall, only the first due tick and the latest ones matter.
const MAX_DUE_TICKS: usize = 16;

pub(super) struct ProposalSchedule {
    /// The next tick of the short interval.
    next_tick: Duration,
    /// The ticks that no block has served, ascending.
    due_ticks: VecDeque<Duration>,
    served_until: Duration,
    /// The latest notarized view, and the time from which it no longer counts unless finalized.
    unfinalized: Option<(View, Duration)>,
}

impl ProposalSchedule {
    pub fn new(now: Duration) -> Self {
        Self {
            next_tick: now,
            due_ticks: VecDeque::from([now]),
            served_until: now,
            unfinalized: None,
        }
    }

    /// Returns the first tick that no block has served.
    pub fn get_due_tick(&self) -> Option<Duration> {
        self.due_ticks.front().copied()
    }

    /// Returns the next of `short_ticks` once it has passed, unless a block has served it.
    pub fn poll_tick(&mut self, io: &mut Context, short_ticks: &Ticks) -> Option<Duration> {
        if !io.poll_timer(Timer::BlockTick, self.next_tick) {
            return None;
        }
        // A small step of the wall clock must not repeat a tick.
        let tick = self.next_tick;
        self.next_tick =
            short_ticks.get_next_tick((tick + short_ticks.get_period() / 2).max(io.now));
        io.set_timer(Timer::BlockTick, self.next_tick);
        (tick > self.served_until).then_some(tick)
    }

    pub fn add_due_tick(&mut self, tick: Duration) {
        if self.due_ticks.len() == MAX_DUE_TICKS {
            self.due_ticks.remove(1);
        }
        self.due_ticks.push_back(tick);
    }

    /// Call when `view` is notarized. Its block has this `cutoff`, and must be final by `deadline`.
    pub fn serve_ticks(&mut self, io: &Context, view: View, cutoff: Duration, deadline: Duration) {
        // The leader's clock may be a little ahead.
        let tolerance = io
            .get_delay(TICK_TOLERANCE)
            .min(io.get_block_interval() / 4);
        self.served_until = self.served_until.max(cutoff + tolerance);
        self.due_ticks.retain(|tick| *tick > self.served_until);
        self.unfinalized = Some((view, deadline));
    }

    /// Makes a block due at once if the latest notarized one has missed its deadline.
    pub fn check_finalization(&mut self, io: &mut Context, finalized_view: View) {
        self.unfinalized
            .take_if(|(view, _)| *view <= finalized_view);
        if (self
            .unfinalized
            .take_if(|(_, deadline)| io.poll_timer(Timer::ProposerDeadline, *deadline)))
        .is_some()
        {
            self.due_ticks.pop_front_if(|tick| tick.is_zero());
            self.due_ticks.truncate(MAX_DUE_TICKS - 1);
            self.due_ticks.push_front(Duration::ZERO);
        }
    }
}
