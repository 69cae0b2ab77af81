//! The history of a run, which only the HTML report keeps, because it grows with the run.

use super::World;
use crate::check::{BlockRecord, ViewRecord};

pub(crate) struct Timeline {
    pub views: Vec<ViewRecord>,
    pub blocks: Vec<BlockRecord>,
    pub actions: morrow_adversary::ActionLog,
}

impl World<'_, '_> {
    pub(super) fn start_timeline(&mut self) {
        self.checkers.log.timeline = Some(Vec::new());
        if let Some(adversary) = &self.adversary {
            adversary.coalition.start_action_log();
        }
    }

    pub(super) fn take_timeline(&mut self) -> Timeline {
        let actions = (self.adversary.as_ref()).and_then(|a| a.coalition.take_action_log());
        Timeline {
            views: self.checkers.views.timeline.take().unwrap_or_default(),
            blocks: self.checkers.log.timeline.take().unwrap_or_default(),
            actions: actions.unwrap_or_default(),
        }
    }
}
