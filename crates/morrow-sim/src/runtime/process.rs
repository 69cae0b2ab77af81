//! One simulated validator process, and what outlives its restarts.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{DiskGate, Job, Now, PeerTable};
use morrow_storage::{MemoryDisk, ScrubCursor};
use morrow_types::{ValidatorIndex, View};

use super::Action;
use super::block_store::SharedBlocks;
use super::hardware::Hardware;
use super::storage::Storage;
use super::upgrades::Binary;
use crate::check::SyncedRecords;
use crate::scenario::{Role, Scenario};
use crate::time::{Micros, to_unix_ms};

/// The state that a stop discards.
pub(super) struct Instance {
    pub machine: DiskGate,
    pub started_at: Micros,
    /// When the pending timer action is due.
    pub timer: Micros,
    /// Whether a record may be waiting for an idle log.
    pub has_new_records: bool,
    /// By priority, which has its own pool of threads.
    pub busy_worker_counts: [usize; 4],
    /// Jobs that wait for a worker, by priority.
    pub waiting_jobs: [VecDeque<Job>; 4],
    pub storage: Storage,
    /// Whether a writeback of a log that is reported before its sync is scheduled.
    pub has_writeback: bool,
    pub scrub_cursor: ScrubCursor,
}

pub(super) struct Process {
    pub validator: ValidatorIndex,
    pub role: Role,
    pub binary: Binary,
    pub instance: Option<Instance>,
    /// The number of starts. Actions of an earlier run are ignored.
    pub epoch: u16,
    /// The number of active faults that suspend the process.
    pub pause_count: u16,
    /// The number of active faults that keep it from starting.
    pub stop_count: u16,
    /// The number of active faults that make storage errors expected.
    pub disk_error_count: u16,
    /// What became due during a pause.
    pub deferred: Vec<Action>,
    /// What became due while the consensus thread was preempted.
    pub preempted_inputs: Vec<Action>,
    pub clock_offset_ms: i64,
    pub extra_sync_time: Micros,
    /// By log.
    pub sync_blocked_until: [Micros; 2],
    /// A power loss that waits for this process: its fault index and the steps that remain.
    pub armed_cut: Option<(u32, u32)>,
    pub disk: MemoryDisk,
    /// Holds the blocks in place of `disk`, which then has only the vote log.
    pub shared_blocks: Option<Rc<SharedBlocks>>,
    pub hardware: Hardware,
    pub synced: SyncedRecords,
    /// Whether the disk lost synced data, after which its attestations prove nothing.
    pub has_lost_state: bool,
    /// Whether the validator may not know of a loss. Otherwise the loss ends once it is whole.
    pub has_undeclared_loss: bool,
    /// Whether a fault has ever flipped bits on `disk`.
    pub was_corrupted: bool,
    /// Whether the next start has `--recover`.
    pub recover: bool,
    /// Whether the disk is a backup that nobody declared, and does not record that.
    pub is_on_backup: bool,
    /// The last view entered.
    pub view: View,
    /// `None` while the process is down.
    pub peers: Option<Arc<PeerTable>>,
}

impl Process {
    pub fn new(
        scenario: &Scenario,
        process: u16,
        clock_offset_ms: i64,
        shared_blocks: Option<Rc<SharedBlocks>>,
    ) -> Self {
        let role = scenario.get_role(process);
        let hardware = Hardware::new(scenario, process);
        Self {
            validator: ValidatorIndex(scenario.get_validator(process)),
            role,
            binary: Binary::default(),
            instance: None,
            epoch: 0,
            pause_count: 0,
            stop_count: u16::from(role == Role::Crashed),
            disk_error_count: 0,
            deferred: Vec::new(),
            preempted_inputs: Vec::new(),
            clock_offset_ms,
            extra_sync_time: 0,
            sync_blocked_until: [0; 2],
            armed_cut: None,
            disk: MemoryDisk::new(),
            shared_blocks: shared_blocks.filter(|_| !scenario.may_restart(process)),
            hardware,
            synced: SyncedRecords::default(),
            has_lost_state: false,
            has_undeclared_loss: false,
            was_corrupted: false,
            recover: false,
            is_on_backup: false,
            view: View(0),
            peers: None,
        }
    }

    #[inline]
    pub fn read_clocks(&self, time: Micros) -> Now {
        Now {
            monotonic: Duration::from_micros(time),
            unix_ms: to_unix_ms(time).saturating_add_signed(self.clock_offset_ms),
        }
    }
}
