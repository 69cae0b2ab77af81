//! What a replica's writer shares with its API.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use morrow_types::{Configuration, Height, Network};
use tokio::sync::watch;

use crate::api::{Health, LogState};
use crate::lock::Mutex;
use crate::membership::Membership;
use crate::snapshot::get_max_recent_age;
use crate::storage::Reader;

pub struct ReplicaState {
    pub network: Network,
    pub reader: Reader,
    pub stored_height: watch::Sender<Height>,
    /// The network clock at the highest block, or 0 until this process has stored one.
    pub network_clock_ms: AtomicU64,
    pub unavailable_gaps: Mutex<Vec<RangeInclusive<Height>>>,
    /// The synced handovers.
    pub membership: Mutex<Membership>,
    has_api_problem: AtomicBool,
}

impl ReplicaState {
    pub fn new(network: Network, reader: Reader, membership: Membership) -> Self {
        Self {
            network,
            stored_height: watch::Sender::new(reader.blocks.get_height()),
            reader,
            network_clock_ms: AtomicU64::new(0),
            unavailable_gaps: Mutex::default(),
            membership: Mutex::new(membership),
            has_api_problem: AtomicBool::new(false),
        }
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.membership.lock().configuration.clone()
    }

    /// A certified time is the only proof of being caught up: a source can claim any height.
    fn has_recent_block(&self) -> bool {
        let clock = Duration::from_millis(self.network_clock_ms.load(Ordering::Acquire));
        let parameters = self.get_configuration().change.parameters;
        let skew = Duration::from_millis(parameters.clock_skew_ms);
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        now.abs_diff(clock) <= get_max_recent_age(parameters) + skew
    }
}

impl Health for ReplicaState {
    fn get_log_state(&self) -> LogState {
        let blocks = &self.reader.blocks;
        LogState {
            is_ready: self.has_recent_block() && !self.has_api_problem.load(Ordering::Relaxed),
            durable_height: blocks.get_height(),
            is_gap_pruned: blocks.get_missing() == *self.unavailable_gaps.lock(),
        }
    }

    fn set_api_problem(&self, problem: Option<&'static str>) {
        self.has_api_problem
            .store(problem.is_some(), Ordering::Relaxed);
    }
}
