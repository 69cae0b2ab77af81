//! What the validator of one epoch starts from.

use std::sync::Arc;

use morrow_crypto::Signer;
use morrow_types::{Batch, Configuration, Evidence, LogRecord, Network, ValidatorIndex};

use crate::io::{Context, LogCounts, Now};
use crate::log::Log;
use crate::pacemaker::delays::get_inactivity_timeout;
use crate::voting::VoteState;

/// The settings of one validator in one epoch.
#[derive(Clone, Copy)]
pub struct Config {
    /// The network.
    pub network: Network,
    /// This validator.
    pub index: ValidatorIndex,
    /// Fresh secret randomness. Batch verification is only sound while it is secret.
    pub seed: [u8; 32],
}

impl Config {
    pub(crate) fn create_io(&self, log_counts: [LogCounts; 2], now: Now) -> Context {
        let timeout = get_inactivity_timeout(&self.network);
        Context::new(self.network, self.index, self.seed, timeout, now).with_log_counts(log_counts)
    }
}

/// The state that outlives epochs. It is restored once per run, and moves from machine to machine.
pub(crate) struct MemberState {
    pub log: Log,
    pub votes: VoteState,
    pub log_counts: [LogCounts; 2],
}

/// Stored records that only the validator of their own epoch can use.
pub(crate) struct EpochRecords {
    pub votes: Vec<LogRecord>,
    pub batches: Vec<Arc<Batch>>,
    pub evidence: Vec<Evidence>,
}

/// What an [`crate::EpochManager`] gives to the validator of an epoch.
pub struct EpochStart {
    /// The validator's settings.
    pub config: Config,
    /// The epoch's members and parameters.
    pub configuration: Arc<Configuration>,
    /// Holds the member's keys of this epoch.
    pub signer: Arc<dyn Signer>,
    /// The time of the start.
    pub now: Now,
    pub(crate) state: MemberState,
    pub(crate) records: EpochRecords,
    /// Whether the validator replaces another machine of this run.
    pub(crate) is_successor: bool,
}
