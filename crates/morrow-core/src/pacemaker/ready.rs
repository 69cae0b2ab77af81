//! Agreement on when a view's timeout starts.
//!
//! A validator announces `Ready` when it expects a proposal, or when f + 1 others do. A leader
//! proposes once it has announced. A voter starts its timeout on a quorum, which contains f + 1
//! honest announcements, so an honest leader proposes within Δ of any honest voter's start. This
//! holds whatever each validator's own reason was, so the schedule needs no agreement.
//!
//! A notarize vote counts as `Ready`. A leader that proposes early therefore starts its own timeout,
//! and cannot hold an old cut back until the tick.

use morrow_types::{Message, ValidatorIndex, View};

use crate::io::Context;

pub(super) struct Readiness {
    /// The highest view that each validator has announced.
    announced: Vec<View>,
    own: View,
    view: View,
    /// The number of validators that have announced `view` or a later one.
    count: usize,
}

impl Readiness {
    pub fn new(validator_count: usize) -> Self {
        Self {
            announced: vec![View(0); validator_count],
            own: View(0),
            view: View(0),
            count: 0,
        }
    }

    pub fn enter_view(&mut self, view: View) {
        self.view = view;
        self.count = self
            .announced
            .iter()
            .filter(|announced| **announced >= view)
            .count();
    }

    /// Returns whether the count has risen.
    pub fn record_ready(&mut self, from: ValidatorIndex, view: View) -> bool {
        let announced = &mut self.announced[from.as_usize()];
        let is_new = *announced < self.view && view >= self.view;
        *announced = view.max(*announced);
        self.count += usize::from(is_new);
        is_new
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    pub fn has_sent(&self, view: View) -> bool {
        self.own >= view
    }

    /// Records that a message which implies `Ready(view)` is on its way to every peer.
    pub fn record_own(&mut self, own_index: ValidatorIndex, view: View) {
        self.own = self.own.max(view);
        self.record_ready(own_index, view);
    }

    /// Returns whether the announcement is new.
    pub fn announce(&mut self, io: &mut Context, view: View) -> bool {
        let is_new = !self.has_sent(view);
        if is_new {
            self.record_own(io.index, view);
            self.resend(io);
        }
        is_new
    }

    pub fn resend(&self, io: &mut Context) {
        io.broadcast_after_sync(Message::Ready(self.own));
    }
}
