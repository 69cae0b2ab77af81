//! Simulates disasters, and the generations with which operators recover from them.
//!
//! The checkers of [`crate::run`] assume one log that never loses a block, so these runs have a
//! driver of their own. It runs the real validators, storage and recovery rules, and models only
//! message delays, partitions and power cuts.
//!
//! - `plan` draws the disaster and the hostile members' strategy from the seed.
//! - `changes` replaces members and keys before a disaster.
//! - `archives` gives each member retention and a faulty object store.
//! - `cluster` runs the validators, and `history` checks everything that they send and store.
//! - `operators` follows `docs/operate/recovery.md`.

mod archives;
mod changes;
mod cluster;
mod history;
mod operators;
mod plan;
mod process;
mod setup;
mod weakening;

use morrow_adversary::Behavior;
use serde::Serialize;

pub use self::changes::ChangeKind;
use self::cluster::Cluster;
pub use self::history::{RecoveryCheck, RecoveryViolation};
pub use self::plan::{Disaster, DiskFate, HostileStrategy};
pub use self::weakening::RecoveryWeakening;

/// The second disaster can restore backups from before the first.
const DISASTER_COUNT: usize = 2;

/// What determines a run.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RecoveryScenario {
    /// The source of all randomness.
    pub seed: u64,
    /// The last f of them are hostile.
    pub validators: usize,
    /// Whether a change of members, keys or parameters is submitted before each disaster.
    pub has_changes: bool,
    /// Whether the members prune their blocks, and upload them to stores that fail and lose objects.
    pub has_archives: bool,
    /// What the hostile members' validators do, except while they cooperate in a recovery.
    pub behavior: Option<Behavior>,
    /// The rule that the run replaces with a naive one.
    pub weaken: Option<RecoveryWeakening>,
    /// Whether the group key has the smallest safe quorum, and not n - f.
    pub uses_min_quorum: bool,
}

/// The result of a run.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct RecoveryReport {
    #[serde(flatten)]
    pub scenario: RecoveryScenario,
    /// A hash of every delivered message and its time.
    pub trace_hash: String,
    pub disasters: Vec<Disaster>,
    pub generation_count: usize,
    pub abandoned_block_count: u64,
    /// The generations whose key is not that of their kept block.
    pub replaced_key_count: usize,
    /// The actions of `behavior`.
    pub hostile_action_count: u64,
    /// The receipts and expiries that archives have given.
    pub archive_answer_count: u64,
    /// The operators' steps that a power cut has interrupted.
    pub interrupted_step_count: u64,
    pub violations: Vec<RecoveryViolation>,
}

/// Runs `scenario` until its last disaster is repaired, or until a check fails.
pub fn run_recovery(mut scenario: RecoveryScenario) -> RecoveryReport {
    scenario.has_archives |= scenario.weaken == Some(RecoveryWeakening::SharedArchivePrefix);
    let (mut cluster, mut disasters) = (Cluster::new(scenario), Vec::new());
    cluster.start_all();
    while disasters.len() < DISASTER_COUNT && cluster.history.violations.is_empty() {
        let disaster = Disaster::draw(&mut cluster.random, &scenario, cluster.honest_members.len());
        cluster.cause_disaster(&disaster);
        if cluster.history.violations.is_empty() {
            cluster.recover_network(&disaster);
        }
        disasters.push(disaster);
    }
    RecoveryReport {
        scenario,
        trace_hash: format!("{:032x}", cluster.trace.digest128()),
        disasters,
        generation_count: cluster.nodes[0].genesis.generations.len(),
        replaced_key_count: cluster.history.replaced_key_count,
        archive_answer_count: cluster.history.archive_answer_count,
        hostile_action_count: cluster.setup.count_hostile_actions(),
        abandoned_block_count: cluster.history.abandoned_block_count,
        interrupted_step_count: cluster.interrupted_step_count,
        violations: cluster.history.violations,
    }
}
