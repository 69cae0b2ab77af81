//! Values derived from genesis: thresholds, signing domains and the time range of an id.

use std::ops::RangeInclusive;
use std::time::Duration;

use morrow_crypto::{Digest, ThresholdSignature};

use crate::{EpochOrigin, Parameters, Thresholds, ValidatorIndex, encode};

/// How long before its creation time a transfer can be ordered, to allow for client clocks.
pub const MAX_ID_LEAD_MS: u64 = 30_000;

/// The domains' epoch field stays 0, so that transfers and receipts are valid in every epoch. A
/// consensus vote names its epoch through its view.
const DOMAIN_EPOCH: u64 = 0;

pub(crate) fn encode_domain(kind: &str, scope: Digest) -> Vec<u8> {
    encode(&(kind, scope, DOMAIN_EPOCH))
}

/// How a block timestamp relates to the range in which a transfer can be ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdAge {
    /// Only a later block can order the transfer.
    TooEarly,
    /// The block can order the transfer.
    Current,
    /// Neither this block nor a later one can order the transfer.
    Expired,
}

/// The public constants of one network in one epoch.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// The genesis digest. It is also the parent of the first proposal and the first log header.
    pub id: Digest,
    /// The id of the current generation, which is `id` in generation 0.
    pub generation: Digest,
    /// n.
    pub validator_count: usize,
    /// The number of shares in a certificate.
    pub quorum: usize,
    /// Protocol settings.
    pub parameters: Parameters,
    /// The seed that elects the leader of the epoch's first view.
    pub initial_seed: ThresholdSignature,
    /// `None` in epoch 0.
    pub origin: Option<EpochOrigin>,
}

impl Network {
    /// Returns `percent` of Δ, the delay bound.
    pub fn get_delay(&self, percent: u32) -> Duration {
        Duration::from_micros(self.parameters.delay_bound_ms * 10 * u64::from(percent))
    }

    /// Returns the thresholds that follow from `validator_count` and `quorum`.
    pub fn get_thresholds(&self) -> Thresholds {
        Thresholds {
            validator_count: self.validator_count,
            quorum: self.quorum,
        }
    }

    /// Returns f + 1, the size of the smallest set that must contain an honest validator.
    pub fn get_honest_threshold(&self) -> usize {
        self.get_thresholds().get_honest_threshold()
    }

    /// Returns whether `index` names a validator.
    pub fn contains(&self, index: ValidatorIndex) -> bool {
        index.as_usize() < self.validator_count
    }

    /// Iterates over all validator indexes.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.validator_count as u16).map(ValidatorIndex)
    }

    /// Returns the prefix of every message of `kind` that a validator signs in this generation.
    pub fn get_domain(&self, kind: &str) -> Vec<u8> {
        encode_domain(kind, self.generation)
    }

    /// Returns the prefix of a transfer's signed bytes. It is the same in every generation, or the
    /// stored bytes of a paid transfer would become invalid, which invites a second payment.
    pub fn get_transfer_domain(&self) -> Vec<u8> {
        encode_domain("morrow/v1/transfer", self.id)
    }

    /// Returns the block timestamps that can order an id created at `created_ms`. While block time
    /// lags the clocks, an earlier block can too; see [`crate::ClockState::get_id_age`].
    pub fn get_id_range(&self, created_ms: u64) -> RangeInclusive<u64> {
        let end = created_ms.saturating_add(self.parameters.transfer_lifetime_ms);
        created_ms.saturating_sub(MAX_ID_LEAD_MS)..=end
    }

    /// Compares `timestamp_ms` with the range of an id created at `created_ms`.
    pub fn get_id_age(&self, created_ms: u64, timestamp_ms: u64) -> IdAge {
        let range = self.get_id_range(created_ms);
        if timestamp_ms < *range.start() {
            IdAge::TooEarly
        } else if timestamp_ms > *range.end() {
            IdAge::Expired
        } else {
            IdAge::Current
        }
    }

    /// Returns the oldest timestamp of a block that can hold an id still current at `timestamp_ms`.
    pub fn get_window_start_ms(&self, timestamp_ms: u64) -> u64 {
        timestamp_ms.saturating_sub(self.parameters.transfer_lifetime_ms + MAX_ID_LEAD_MS)
    }

    /// Returns whether `timestamp_ms` is older than both `retention_ms` and the duplicate window at `tip_ms`.
    /// Both are [retention times](crate::ClockState::get_retention_time_ms). `nominal_age_ms`, one block
    /// interval for each block in between, must fill the period too, so that a stall ages nothing.
    pub fn is_past_retention(
        &self,
        timestamp_ms: u64,
        tip_ms: u64,
        nominal_age_ms: u64,
        retention_ms: u64,
    ) -> bool {
        nominal_age_ms > retention_ms
            && timestamp_ms < tip_ms.saturating_sub(retention_ms)
            && timestamp_ms < self.get_window_start_ms(tip_ms)
    }
}
