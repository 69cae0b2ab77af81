//! The hostile validators of a run.

use morrow_core::{Config, Machine, Now};
use morrow_types::Restored;

use crate::Scenario;
use crate::keys::Keys;

/// Returns each behavior's name and description.
pub(crate) fn list_behaviors() -> Vec<(&'static str, &'static str)> {
    Vec::new()
}

/// No behavior exists, so no scenario has an adversary.
pub(crate) enum Adversary {}

impl Adversary {
    pub fn new(_: &Scenario, _: &Keys) -> Option<Self> {
        None
    }

    pub fn create_machine(&self, _: Config, _: Restored, _: Now) -> Box<dyn Machine> {
        match *self {}
    }
}
