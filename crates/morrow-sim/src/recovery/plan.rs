//! The disasters, and what hostile members do during the recovery.

use fastrand::Rng;
use morrow_storage::VoteLog;
use serde::Serialize;
use strum::VariantArray;

use super::cluster::Cluster;
use super::{ChangeKind, RecoveryScenario, RecoveryWeakening};

/// More than the duplicate window of a run with archives.
const PRUNING_TIME_MS: u64 = 60_000;

/// What a disaster does to an honest member's data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, VariantArray)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum DiskFate {
    Intact,
    /// A current copy replaces it.
    Copied,
    /// A backup replaces it.
    Restored,
    Wiped,
}

/// What the hostile members, which keep their disks, do during a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, VariantArray)]
#[serde(rename_all = "kebab-case")]
pub enum HostileStrategy {
    /// They take every step, and one honest member loses its disk again in the new generation.
    Cooperate,
    /// They send nothing.
    Silent,
    /// They report votes for blocks that do not exist.
    InflateVotes,
    /// They prove their latest block, and supply none.
    WithholdBlocks,
    /// They release one more block after each proposal.
    ReleaseSlowly,
}

/// One loss of state by more than f validators.
#[derive(Clone, Debug, Serialize)]
pub struct Disaster {
    /// By honest member. Joiners repeat the list.
    pub fates: Vec<DiskFate>,
    /// The hostile members' part.
    pub strategy: HostileStrategy,
    /// Whether only hostile members get the last stored votes, and so hold receipts that nobody else has.
    pub hides_certificates: bool,
    /// The change that precedes the disaster, and may be incomplete.
    pub change: Option<ChangeKind>,
}

impl Disaster {
    pub(super) fn draw(random: &mut Rng, scenario: &RecoveryScenario, honest_count: usize) -> Self {
        let choices = [0..2, 2..3, 0..4].map(|range| &DiskFate::VARIANTS[range]);
        let choices = choices[random.usize(..choices.len())];
        Self {
            fates: Vec::from_iter(
                (0..honest_count).map(|_| choices[random.usize(..choices.len())]),
            ),
            strategy: HostileStrategy::VARIANTS[random.usize(..HostileStrategy::VARIANTS.len())],
            hides_certificates: random.bool(),
            change: (scenario.has_changes)
                .then(|| ChangeKind::VARIANTS[random.usize(..ChangeKind::VARIANTS.len())]),
        }
    }

    /// Returns whether the honest members, which are a quorum, all have current data.
    pub(super) fn is_lossless(&self) -> bool {
        (self.fates.iter()).all(|fate| matches!(fate, DiskFate::Intact | DiskFate::Copied))
    }
}

impl Cluster {
    /// Takes backups of the running network, cuts its power, and damages the disks. The validators
    /// may then run for a while, until the operators notice.
    pub(super) fn cause_disaster(&mut self, disaster: &Disaster) {
        if self.scenario.has_archives {
            self.has_store_faults = true;
            self.run_up_to(PRUNING_TIME_MS);
        }
        let mut honest = Vec::from_iter(0..self.nodes.len());
        honest.retain(|index| !self.hostile_members.contains(index));
        for &index in &honest {
            self.run_up_to(300);
            let node = &mut self.nodes[index];
            node.backups.push(node.disk.take_snapshot());
        }
        self.run_for(2000);
        if self.scenario.has_archives {
            self.run_up_to(PRUNING_TIME_MS);
        }
        if let Some(kind) = disaster.change {
            self.start_change(kind);
        }
        self.hides_certificates = disaster.hides_certificates;
        self.run_up_to(1000);
        self.cut_all();
        self.hides_certificates = false;

        let backup_index = self.random.usize(..self.nodes[0].backups.len());
        let marks_copies = self.scenario.weaken != Some(RecoveryWeakening::ResumeCopies);
        for (index, fate) in honest.iter().zip(disaster.fates.iter().cycle()) {
            let node = &self.nodes[*index];
            match fate {
                DiskFate::Intact => continue,
                DiskFate::Copied => {}
                DiskFate::Restored => node.disk.roll_back(&node.backups[backup_index]),
                DiskFate::Wiped => node.disk.wipe(),
            }
            // On a real disk, the creation time of the vote log shows a copy.
            if marks_copies {
                VoteLog::mark_lost(node.disk.clone()).expect("the disk has no fault");
            }
        }
        for index in self.hostile_members.clone() {
            self.nodes[index].is_attacking = disaster.strategy != HostileStrategy::Cooperate;
        }
        if disaster.strategy != HostileStrategy::Cooperate {
            let heights = honest
                .iter()
                .map(|index| self.open_reader(*index).get_height());
            self.released_height = heights.max();
        }
        if self.random.bool() {
            self.start_all();
            self.run_up_to(2000);
        }
    }
}
