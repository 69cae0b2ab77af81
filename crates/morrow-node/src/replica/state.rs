//! What a replica's writer shares with its API.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use morrow_service::health::LogProgress;
use morrow_types::{Configuration, Genesis, Height, MemberId, Network, View};
use tokio::sync::watch;

use crate::api::{GenesisDocuments, Health, LogState};
use crate::lock::Mutex;
use crate::membership::Membership;
use crate::storage::Reader;

pub struct ReplicaState {
    pub network: Network,
    pub documents: GenesisDocuments,
    pub reader: Reader,
    pub stored_height: watch::Sender<Height>,
    /// The highest block that this process has synced.
    pub progress: Mutex<LogProgress>,
    pub unavailable_gaps: Mutex<Vec<RangeInclusive<Height>>>,
    /// A height that the sources have reached, or the maximum until one has answered. The replica
    /// is not ready below it.
    pub source_height: Mutex<Height>,
    /// Whether a source has claimed to be at the end of the log.
    pub has_current_source: AtomicBool,
    /// The synced handovers.
    pub membership: Mutex<Membership>,
    pub is_read_stalled: AtomicBool,
    api_problem: Mutex<Option<&'static str>>,
    /// The view of the last block that an earlier run stored, whose handover may have been lost.
    /// This run stores each handover before the blocks of its epoch.
    restored_view: View,
}

impl ReplicaState {
    pub fn new(
        genesis: &Genesis,
        reader: Reader,
        membership: Membership,
        restored_view: View,
    ) -> Self {
        Self {
            restored_view,
            network: genesis.to_network(),
            documents: GenesisDocuments::new(genesis),
            stored_height: watch::Sender::new(reader.blocks.get_height()),
            reader,
            progress: Mutex::default(),
            source_height: Mutex::new(Height(u64::MAX)),
            has_current_source: AtomicBool::new(false),
            unavailable_gaps: Mutex::default(),
            membership: Mutex::new(membership),
            is_read_stalled: AtomicBool::new(false),
            api_problem: Mutex::default(),
        }
    }

    /// Returns the missing heights, except the archived gaps that retention will prune or no source has.
    pub fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        let blocks = &self.reader.blocks;
        let mut gaps = blocks.get_missing();
        let archived_end = blocks.find_archived_gap_end();
        let unavailable = self.unavailable_gaps.lock();
        gaps.retain(|gap| {
            Some(*gap.end()) > archived_end
                && !(unavailable.contains(gap) && blocks.is_archived(gap))
        });
        gaps
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.membership.lock().configuration.clone()
    }

    pub fn get_unready_reason(&self) -> Option<&'static str> {
        let parameters = self.get_configuration().change.parameters;
        let is_read_stalled = self.is_read_stalled.load(Ordering::Relaxed);
        let is_behind = self.reader.blocks.get_height() < *self.source_height.lock();
        (*self.api_problem.lock())
            .or(is_read_stalled.then_some("the disk does not complete reads"))
            .or(self.progress.lock().get_problem(parameters))
            .or(is_behind.then_some("the observer is catching up with its sources"))
    }
}

impl Health for ReplicaState {
    fn get_log_state(&self) -> LogState {
        let blocks = &self.reader.blocks;
        LogState {
            is_ready: self.get_unready_reason().is_none(),
            durable_height: blocks.get_height(),
            unavailable_gaps: self.unavailable_gaps.lock().clone(),
        }
    }

    fn set_api_problem(&self, problem: Option<&'static str>) {
        *self.api_problem.lock() = problem;
    }

    fn is_member_excluded(&self, member: Option<MemberId>) -> bool {
        let membership = self.membership.lock();
        membership.may_have_departed(member) || membership.is_outdated_by(self.restored_view)
    }

    fn has_departure_from(&self, first_id: MemberId) -> bool {
        let membership = self.membership.lock();
        membership.has_departure_from(first_id) || membership.is_outdated_by(self.restored_view)
    }
}
