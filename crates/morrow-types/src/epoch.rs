//! Epochs: periods with one set of members, keys and parameters.
//!
//! A view's number holds its epoch above bit 36, and a batch index holds its view above bit 16. So
//! no view and no index of one epoch exists in another.

use morrow_crypto::Digest;

use crate::{Height, Network, View, get_first_index};

/// An epoch has room for 21 years of views at the shortest block interval.
const VIEW_BITS: u32 = 36;
/// The highest epoch whose batch indexes fit in 64 bits.
pub const MAX_EPOCH: u64 = 4095;

impl View {
    /// Returns the view of the handover into `epoch`. The epoch's first view follows it.
    pub fn from_epoch(epoch: u64) -> Self {
        Self(epoch << VIEW_BITS)
    }

    /// Returns the number of the view within its epoch.
    pub fn get_offset(self) -> u64 {
        self.0 - Self::from_epoch(self.get_epoch()).0
    }

    /// Returns the epoch that the view belongs to.
    pub fn get_epoch(self) -> u64 {
        self.0 >> VIEW_BITS
    }
}

/// Returns the index at which the handover into `epoch` leaves every lane.
pub fn get_base_index(epoch: u64) -> u64 {
    get_first_index(View::from_epoch(epoch)) - 1
}

/// Returns the epoch that a batch `index` belongs to.
pub fn get_index_epoch(index: u64) -> u64 {
    index / get_base_index(1)
}

/// Where an epoch after the first begins.
#[derive(Clone, Copy, Debug)]
pub struct EpochOrigin {
    /// From 1.
    pub epoch: u64,
    /// The digest of the epoch's configuration.
    pub configuration: Digest,
    /// The height of the handover block.
    pub height: Height,
    /// The number of validators in genesis.
    pub founder_count: usize,
}

impl Network {
    /// Returns the epoch that these values describe.
    pub fn get_epoch(&self) -> u64 {
        self.origin.map_or(0, |origin| origin.epoch)
    }

    /// Returns the view and the digest that the epoch's first proposal names as its parent.
    pub fn get_root(&self) -> (View, Digest) {
        let digest = self.origin.map_or(self.id, |origin| origin.configuration);
        (View::from_epoch(self.get_epoch()), digest)
    }

    /// Returns the height of the block before the epoch's first.
    pub fn get_handover_height(&self) -> Height {
        self.origin.map_or(Height(0), |origin| origin.height)
    }

    /// Returns the number of validators in genesis.
    pub fn get_founder_count(&self) -> usize {
        self.origin
            .map_or(self.validator_count, |origin| origin.founder_count)
    }
}
