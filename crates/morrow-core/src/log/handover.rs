//! The log at an epoch boundary.

use std::sync::Arc;

use morrow_crypto::{Digest, Signer};
use morrow_types::{Finality, Handover, get_base_index};

use super::downloads::Downloads;
use super::sequencer::Expansion;
use super::state::Log;
use crate::io::Io;

impl Log {
    /// Sequences the handover to `configuration`, once every lower block is synced with its
    /// certificate. After the handover, nobody could complete a missing one.
    pub fn start_handover(
        &mut self,
        io: &mut Io,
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
    pub fn enter_epoch(&mut self, io: &Io) {
        self.sync.downloads = Downloads::new(&io.network);
        self.sync.set_block_period(io.get_block_interval());
        if let Some(window) = &mut self.window {
            window.expire(
                &io.network,
                (self.rules.get_window_time_ms)(self.tip.timestamp_ms),
            );
        }
    }

    /// Makes the verified `handover` into the epoch of `io` a target of catch-up.
    pub fn add_handover(&mut self, io: &Io, handover: &Handover) {
        self.sync.downloads.handover = Some(Arc::new(handover.to_block()));
        self.sync.raise_target(
            io,
            self.get_durable_height(),
            io.network.get_handover_height(),
        );
    }
}
