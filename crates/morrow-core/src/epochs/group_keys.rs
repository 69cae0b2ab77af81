//! How a validator learns the group key of each height.
//!
//! Its `LogVerifier` knows the key of every epoch up to the current one. It takes no block of a
//! later epoch, so a certificate that fails is forged, and never merely too new.

use morrow_types::Handover;

use super::manager::EpochManager;
use crate::io::{Event, Output};

impl EpochManager {
    /// Adopts the keys of the verified `handover`. Returns false if its epoch must not be entered.
    pub(super) fn adopt_group_keys(&self, handover: &Handover) -> bool {
        let verifier = &self.setup.log_verifier;
        let (table, epoch) = (verifier.get_table(), handover.get_epoch());
        if self
            .setup
            .max_epoch
            .is_some_and(|max_epoch| epoch > max_epoch)
        {
            return false;
        }
        // Retired shares can forge a handover into any epoch before the last known key, except one
        // whose digest a row has. That epoch's blocks may be all that a disaster has left.
        let is_retired =
            epoch < table.get_last_row().epoch && !table.lists_handover(&handover.certified.header);
        (!is_retired
            || handover
                .configuration
                .change
                .has_departed(self.setup.member))
            && verifier.add_later_links(handover.list_key_links()).is_ok()
    }

    /// Stops a validator that missed a handover, and then took blocks above it from the retired key.
    pub(super) fn check_last_block_key(&mut self) {
        let Some(last) = self.role.get_log().get_durable_header() else {
            return;
        };
        let table = self.setup.log_verifier.get_table();
        let row = table.get_row(last.header.height);
        if last.header.view.get_epoch() < row.epoch {
            let height = row.first_height;
            self.outputs
                .push_back(Output::Event(Event::Diverged { height }));
        }
    }
}
