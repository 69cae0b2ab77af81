//! Agreement on when a view's timeout starts.
//!
//! A validator announces `Ready` when it expects a proposal, or when f + 1 others do. A leader
//! proposes once it has announced. A voter starts its timeout on a quorum, which contains f + 1
//! honest announcements, so an honest leader proposes within Δ of any honest voter's start. This
//! holds whatever each validator's own reason was, so the pace needs no agreement.

use morrow_types::{Message, ValidatorIndex, View};

use crate::context::Context;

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
    pub fn record(&mut self, from: ValidatorIndex, view: View) -> bool {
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

    pub fn announce(&mut self, context: &mut Context, view: View) {
        if !self.has_sent(view) {
            self.own = view;
            self.record(context.index, view);
            self.resend(context);
        }
    }

    pub fn resend(&self, context: &mut Context) {
        context.broadcast_after_sync(Message::Ready(self.own));
    }
}
