//! What the gRPC server needs from the process behind it, a validator or an observer.

use std::sync::Arc;

use morrow_types::{Height, MemberId};

use super::client::Client;
use crate::metrics::Metrics;
use crate::snapshot::SnapshotCell;

#[derive(Clone)]
pub struct Backend {
    pub clients: Vec<Arc<Client>>,
    pub health: Arc<dyn Health>,
    pub metrics: Arc<Metrics>,
}

pub struct LogState {
    /// A block is durable shortly before it is readable, and no answer may omit it.
    pub durable_height: Height,
    pub is_ready: bool,
    /// Whether no reachable source has the blocks that storage lacks.
    pub is_gap_pruned: bool,
}

pub trait Health: Send + Sync {
    fn get_log_state(&self) -> LogState;

    /// Records why no client can use the API, such as an expired certificate.
    fn set_api_problem(&self, problem: Option<&'static str>);

    /// Returns whether the log may have blocks from after the removal of `member`, or with `None`,
    /// of any member.
    fn is_member_excluded(&self, member: Option<MemberId>) -> bool;
}

impl Health for SnapshotCell {
    fn get_log_state(&self) -> LogState {
        let snapshot = self.get();
        LogState {
            durable_height: snapshot.status.durable_height,
            is_ready: snapshot.is_ready(),
            is_gap_pruned: snapshot.status.has_all_available_blocks(),
        }
    }

    fn set_api_problem(&self, problem: Option<&'static str>) {
        SnapshotCell::set_api_problem(self, problem);
    }

    fn is_member_excluded(&self, member: Option<MemberId>) -> bool {
        let snapshot = self.get();
        // A bank may always read what its own validator stores.
        member != Some(snapshot.status.index)
            && (snapshot.membership.may_have_departed(member) || snapshot.status.is_epoch_outdated)
    }
}
