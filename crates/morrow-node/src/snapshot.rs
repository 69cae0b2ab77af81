//! The validator's latest state. Readers never wake the consensus thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use morrow_core::{Sender, Status};
use morrow_types::{MemberId, ValidatorIndex, ValidatorSet};

use crate::activity::Activity;
use crate::lock::Mutex;
use crate::membership::Membership;
use crate::peer::Registry;

/// The facts from which [`crate::signals`] derives each health signal.
#[derive(Clone)]
pub struct Snapshot {
    pub status: Status,
    pub activity: Activity,
    /// When the consensus thread published `status` and `activity`.
    pub created_at: Instant,
    /// Why no client can use the API, such as an expired certificate.
    pub api_problem: Option<&'static str>,
    pub is_read_stalled: bool,
    /// The epoch of the latest sequenced block. It exceeds `status.epoch` while a handover is
    /// final but not durable.
    pub finalized_epoch: u64,
    /// Read at each use, so that a closed connection counts at once.
    pub registry: Arc<Registry>,
    pub membership: Arc<Membership>,
    pub quorum: usize,
    /// The age up to which a block or a vote is recent.
    pub max_recent_age: Duration,
}

impl Snapshot {
    /// Returns false while the log shows that a later epoch may have removed `sender`.
    pub fn is_current_member(&self, sender: &Sender) -> bool {
        let member = self
            .membership
            .configuration
            .change
            .find_member(sender.member);
        !self.status.is_epoch_outdated && member.is_some_and(|it| it.identity == sender.identity)
    }
}

#[derive(Clone)]
pub struct SnapshotCell(Arc<Mutex<Arc<Snapshot>>>);

impl SnapshotCell {
    pub fn new(status: Status, membership: Arc<Membership>, registry: Arc<Registry>) -> Self {
        Self(Arc::new(Mutex::new(Arc::new(Snapshot {
            status,
            activity: Activity::default(),
            created_at: Instant::now(),
            api_problem: None,
            is_read_stalled: false,
            finalized_epoch: 0,
            registry,
            quorum: membership.configuration.threshold.get_quorum(),
            max_recent_age: membership.get_max_recent_age(0),
            membership,
        }))))
    }

    pub fn get(&self) -> Arc<Snapshot> {
        self.0.lock().clone()
    }

    /// `created_at` is the time for which `status` was built. A pause may have followed it.
    pub fn publish(
        &self,
        mut status: Status,
        activity: Activity,
        membership: Arc<Membership>,
        created_at: Instant,
    ) {
        let mut snapshot = self.0.lock();
        remove_relayed_voters(&mut status, &snapshot.registry);
        *snapshot = Arc::new(Snapshot {
            max_recent_age: membership.get_max_recent_age(status.delay_estimate_ms),
            status,
            activity,
            created_at,
            registry: snapshot.registry.clone(),
            quorum: membership.configuration.threshold.get_quorum(),

            membership,
            ..**snapshot
        });
    }

    pub fn set_api_problem(&self, problem: Option<&'static str>) {
        Arc::make_mut(&mut self.0.lock()).api_problem = problem;
    }

    pub fn set_finalized_block(&self, header: &morrow_types::LogHeader) {
        let mut cell = self.0.lock();
        let snapshot = Arc::make_mut(&mut cell);
        snapshot.status.finalized_height = header.height;
        snapshot.finalized_epoch = header.view.get_epoch();
    }

    pub fn set_read_stalled(&self, is_stalled: bool) {
        Arc::make_mut(&mut self.0.lock()).is_read_stalled = is_stalled;
    }
}

/// Leaves only direct links in each claim of timely voters. A relayed link ends when its relay stops,
/// so it must not make that stop look safe.
fn remove_relayed_voters(status: &mut Status, registry: &Registry) {
    let members = &status.members;
    for &member in members {
        let neighbors = registry.get_links(member).get_neighbors();
        let is_direct = |voter: &MemberId| {
            *voter == member
                || neighbors.contains(voter.to_address())
                || (member == status.index && registry.get_links(*voter).is_direct_neighbor())
        };
        let Some(claim) = &mut status.peers[member.as_usize()].claim else {
            continue;
        };
        let is_kept = |index: &ValidatorIndex| members.get(index.as_usize()).is_some_and(is_direct);
        let voters = ValidatorSet::from_iter(claim.timely_voters.iter().filter(is_kept));
        if voters != claim.timely_voters {
            Arc::make_mut(claim).timely_voters = voters;
        }
    }
}
