//! Starts and stops processes.

use morrow_storage::Opened;

use super::World;
use super::block_store::{BlockStore, SharedView};
use super::process::Instance;
use super::storage::{self, Storage};
use crate::Weakening;
use crate::check::SyncedRecords;
use crate::scenario::Role;
use crate::time::Micros;
use crate::trace::Entry;

impl World<'_, '_> {
    /// Every process exists before any of them sends, so that no first message is lost.
    pub(super) fn start_cluster(&mut self) {
        let processes = 0..self.processes.len() as u16;
        for process in processes.clone() {
            let state = &self.processes[usize::from(process)];
            let owner = match self.scenario.weaken {
                Some(Weakening::ClonedDataDirectory) => self.processes[0].validator,
                _ => state.validator,
            };
            morrow_storage::initialize(state.disk.clone(), &self.keys.network, owner)
                .expect("an empty simulated disk can be initialized");
            self.create_instance(process);
        }
        processes.for_each(|process| self.drain_outputs(process));
    }

    /// Starts a stopped process, unless a fault keeps it down.
    pub(super) fn restart_process(&mut self, process: u16) {
        if self.create_instance(process) {
            self.counters.restarts += 1;
            self.announce_to_clients(process, true);
            self.drain_outputs(process);
        }
    }

    pub(super) fn stop_process(&mut self, process: u16, cause: &str) {
        self.sample_before_stop(process);
        let state = &mut self.processes[usize::from(process)];
        if state.instance.take().is_none() {
            return;
        }
        (self.running[usize::from(process)], state.peers) = (None, None);
        // A loss of state that was noticed and never synced is unknown to the next run.
        if state.synced.has_vote_floor {
            (state.recover, state.is_on_backup) = (false, false);
        }
        if state.role == Role::Honest {
            self.checkers.views.set_vote_floor(state.validator, None);
        }
        self.trace
            .record(self.now, Some(process), Entry::Stop, 0, || cause.to_owned());
        self.announce_to_clients(process, false);
    }

    /// Returns whether the process started.
    fn create_instance(&mut self, process: u16) -> bool {
        let state = &self.processes[usize::from(process)];
        if state.instance.is_some() || state.stop_count > 0 {
            return false;
        }
        let (network, options) = (&self.keys.network, storage::get_options(self.scenario));
        let opened = morrow_storage::open(state.disk.clone(), network, state.validator, options);
        let Ok(Opened {
            vote_log,
            data_log,
            reader,
            restored,
            ..
        }) = opened.inspect_err(|error| self.handle_storage_error(process, error))
        else {
            return false;
        };
        let (record_count, height) = (restored.log.len(), reader.get_height());
        self.trace.record(self.now, Some(process), Entry::Start, record_count as u64, || {
            let (batch_count, missing) = (restored.batches.len(), &restored.missing);
            format!("log_records={record_count} height={height} batches={batch_count} missing={missing:?}")
        });
        let state = self.get_process(process);
        state.epoch = state.epoch.wrapping_add(1);
        state.synced = SyncedRecords::new(&restored);
        let machine = self.create_machine(process, restored);
        let state = &mut self.processes[usize::from(process)];
        let blocks = match &state.shared_blocks {
            Some(blocks) => BlockStore::Shared(SharedView::new(blocks.clone())),
            None => BlockStore::Private(data_log.into(), reader),
        };
        state.instance = Some(Instance {
            machine,
            started_at: self.now,
            timer: Micros::MAX,
            has_new_records: false,
            busy_worker_counts: [0; 4],
            waiting_jobs: Default::default(),
            storage: Storage::new(vote_log, blocks),
            has_writeback: false,
            scrub_cursor: Default::default(),
        });
        self.running[usize::from(process)] = Some(state.validator);
        self.checkers
            .payments
            .observe_start(state.validator.0, state.clock_offset_ms);
        if state.is_on_backup {
            self.checkers.observe_undeclared_rollback(state.validator);
        }
        true
    }
}
