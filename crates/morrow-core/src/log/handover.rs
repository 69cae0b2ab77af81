//! The log at an epoch boundary.

use std::sync::Arc;

use morrow_crypto::{Digest, Signer};
use morrow_types::{Finality, Handover, Height, get_base_index};

use super::sequencer::Expansion;
use super::state::Log;
use crate::io::Context;

impl Log {
    /// Sequences the handover to `configuration`, once every lower block is synced with its
    /// certificate. After the handover, nobody could complete a missing one.
    pub fn start_handover(
        &mut self,
        io: &mut Context,
        signer: &Arc<dyn Signer>,
        configuration: Digest,
        lane_count: usize,
        finality: Finality,
    ) {
        if self.tip.height
            > self
                .get_synced_height()
                .plus(self.rules.max_uncertified_blocks)
        {
            return;
        }
        let expansion = Expansion {
            batches: Vec::new(),
            lane_indexes: vec![get_base_index(io.network.get_epoch() + 1); lane_count],
            write_count: 0,
            expected_at: None,
        };
        self.start_sequencing(io, signer, configuration, finality, expansion);
    }

    /// Continues with the peers and parameters of `io`. No job may be running, and no write unsynced.
    pub fn enter_epoch(&mut self, io: &Context) {
        self.sync.downloads.enter_epoch(&io.network);
        self.sync.history.clear_refusals();
        self.sync.peer_heights.clear();
        self.sync.set_block_period(io.get_block_interval());
        if let Some(window) = &mut self.window {
            window.expire(
                &io.network,
                (self.rules.get_window_time_ms)(self.tip.timestamp_ms),
            );
        }
    }

    /// Makes the last block that the generation keeps a target of catch-up.
    pub fn add_kept_height(&mut self, io: &Context, height: Height) {
        // The admins have signed the time at which the generation resumes.
        self.witness.resolve_step();
        self.sync
            .raise_target(io, self.get_durable_height(), height);
    }

    /// Makes the verified `handover` into the epoch of `io` a target of catch-up.
    pub fn add_handover(&mut self, io: &Context, handover: &Handover) {
        self.sync.downloads.handover = Some(Arc::new(handover.to_block()));
        let header = &handover.certified.header;
        let previous_height = header.height.minus(1);
        if let Some(link) = handover.list_key_links().last()
            && header.height <= self.sync.max_height
        {
            self.sync.retired_height = link.certified.header.height.min(previous_height);
            if self.get_durable_height() < self.sync.retired_height {
                self.require_digest(previous_height, header.previous);
            }
        }
        self.sync.raise_target(
            io,
            self.get_durable_height(),
            io.network.get_handover_height(),
        );
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use morrow_crypto::Model;
    use morrow_types::{Genesis, Parameters, Restored, ValidatorIndex};

    use super::*;
    use crate::io::Now;

    #[test]
    fn refusals_of_the_previous_members_do_not_count() {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let (network, index) = (genesis.to_network(), ValidatorIndex(0));
        let mut io = Context::new(network, index, [0; 32], Duration::ZERO, Now::default());
        let mut log = Log::new(&mut io, &mut Restored::default(), None, Default::default());
        let history = &mut log.sync.history;
        history.add_missing(Height(1)..=Height(1));
        for peer in (1..4).map(ValidatorIndex) {
            history.record_held_height(peer, Height(1), Height(0));
        }
        history.record_refusals(Height(1), 3);
        assert_eq!(history.count_unavailable(&network), 1);
        log.enter_epoch(&io);
        log.sync.history.abandon_refused(3, Height(0));
        assert_eq!(log.sync.history.count_missing(&network), 1);
    }
}
