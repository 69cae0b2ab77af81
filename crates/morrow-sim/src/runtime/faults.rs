//! Applies the scenario's fault schedule.

use morrow_storage::DiskFault;

use super::{Action, World};
use crate::scenario::{Fault, FaultKind, LogKind};
use crate::time::MILLISECOND;
use crate::trace::Entry;

/// The name prefixes of the files that a corruption can hit.
const FILE_PREFIXES: [&str; 5] = ["votes", "data", "data", "index", "manifest"];
/// More operations than any run makes.
const NEVER: u64 = u64::MAX / 2;

impl<'a> World<'a, '_> {
    pub(super) fn schedule_faults(&mut self) {
        for (index, fault) in (0..).zip(&self.scenario.faults) {
            if let FaultKind::Rollback { backup_age_ms, .. } = fault.kind {
                let time = (fault.at_ms - backup_age_ms) * MILLISECOND;
                self.queue.push(time, Action::TakeBackup { fault: index });
            }
            self.queue.push(
                fault.at_ms * MILLISECOND,
                Action::StartFault { fault: index },
            );
            self.queue.push(
                fault.get_end_ms() * MILLISECOND,
                Action::EndFault { fault: index },
            );
        }
    }

    pub(super) fn take_backup(&mut self, index: u32) {
        let processes = self.get_fault(index).validators.iter();
        let backups = processes.map(|&process| self.get_process(process).disk.take_snapshot());
        let backups = backups.collect();
        self.backups.insert(index, backups);
    }

    pub(super) fn start_fault(&mut self, index: u32) {
        let fault = self.get_fault(index);
        match fault.kind {
            FaultKind::PowerLoss {
                after_message: Some(_),
                ..
            } => self.message_cuts.push(index),
            FaultKind::PowerLoss {
                after_steps: Some(step_count),
                ..
            } => {
                self.get_process(fault.validators[0]).armed_cut = Some((index, step_count));
            }
            FaultKind::RollingWipe { .. } => self.start_wipe(index, 0),
            _ => self.fire_fault(index),
        }
    }

    /// Counts one write, sync or send. Returns false if power fails before it.
    #[inline]
    pub(super) fn take_step(&mut self, process: u16) -> bool {
        let state = self.get_process(process);
        match &mut state.armed_cut {
            None => {}
            Some((index, 0)) => {
                let index = *index;
                state.armed_cut = None;
                self.fire_fault(index);
            }
            Some((_, step_count)) => *step_count -= 1,
        }
        self.running[usize::from(process)].is_some()
    }

    /// Fires the power losses that wait for `process` to send a message of kind `label`.
    #[cold]
    pub(super) fn fire_message_cuts(&mut self, process: u16, label: &str) {
        let faults = &self.scenario.faults;
        let is_due = |index: &mut u32| {
            let Fault {
                kind, validators, ..
            } = &faults[*index as usize];
            matches!(kind, FaultKind::PowerLoss { after_message: Some(awaited), .. } if awaited == label)
                && validators.contains(&process)
        };
        for index in self.message_cuts.extract_if(.., is_due).collect::<Vec<_>>() {
            self.fire_fault(index);
        }
    }

    fn fire_fault(&mut self, index: u32) {
        let fault = self.get_fault(index);
        self.fired_faults[index as usize] = true;
        self.trace
            .record(self.now, None, Entry::Fault, index.into(), || {
                format!("start {}", serde_json::json!(fault))
            });
        self.links.start_fault(index as usize, fault);
        for (position, &process) in fault.validators.iter().enumerate() {
            self.affect_process(process, &fault.kind);
            if let FaultKind::BlockedSync { log } = fault.kind {
                for log in log.map_or([LogKind::Votes, LogKind::Data], |log| [log; 2]) {
                    let until = &mut self.get_process(process).sync_blocked_until[log as usize];
                    *until = (*until).max(fault.get_end_ms() * MILLISECOND);
                }
            }
            if let Some(backups) = self.backups.get(&index) {
                self.processes[usize::from(process)]
                    .disk
                    .roll_back(&backups[position]);
                self.checkers
                    .observe_restore(self.processes[usize::from(process)].validator);
            }
        }
        self.backups.remove(&index);
        // A disk error is counted when an operation fails.
        if !matches!(fault.kind, FaultKind::DiskError {}) {
            let count = self
                .counters
                .faults
                .entry(fault.kind.get_name())
                .or_default();
            *count += fault.validators.len() as u64;
        }
    }

    pub(super) fn affect_process(&mut self, process: u16, kind: &FaultKind) {
        let state = &mut self.processes[usize::from(process)];
        if let (FaultKind::PowerLoss { .. }, Some(instance)) = (kind, &state.instance) {
            self.counters.unsynced_records += instance.storage.count_unsynced_records() as u64;
        }
        if kind.stops_process() {
            state.stop_count += 1;
            self.stop_process(process, kind.get_name());
        }
        let (state, random) = (&mut self.processes[usize::from(process)], &mut self.random);
        state.has_lost_state |= kind.loses_state();
        state.has_undeclared_loss |= matches!(
            kind,
            FaultKind::Corruption { .. } | FaultKind::Rollback { recover: false, .. }
        );
        match *kind {
            FaultKind::Partition { .. }
            | FaultKind::Link(_)
            | FaultKind::Crash {}
            | FaultKind::BlockedSync { .. }
            | FaultKind::SilentConnection { .. }
            | FaultKind::RollingWipe { .. } => {}
            FaultKind::PowerLoss { .. } => state.disk.lose_power(random.u64(..)),
            FaultKind::DiskError {} => {
                state.disk_error_count += 1;
                let error = if random.bool() {
                    DiskFault::Io
                } else {
                    DiskFault::NoSpace
                };
                state.disk.fail_operation(random.u64(..8), error);
            }
            FaultKind::Rollback { recover: true, .. } => state.recover = true,
            FaultKind::Rollback { .. } => state.is_on_backup = true,
            FaultKind::Wipe {} => {
                state.disk.wipe();
                self.checkers.observe_wipe(state.validator);
            }
            FaultKind::Corruption { bit_count } => {
                state.was_corrupted = true;
                for _ in 0..bit_count {
                    let prefix = FILE_PREFIXES[random.usize(..FILE_PREFIXES.len())];
                    state.disk.flip_random_bit(prefix, random.u64(..));
                }
            }
            FaultKind::Pause {} => state.pause_count += 1,
            FaultKind::ClockSkew { offset_ms } => state.clock_offset_ms += offset_ms,
            FaultKind::SlowDisk { sync_ms } => state.extra_sync_time += sync_ms * MILLISECOND,
        }
    }

    pub(super) fn end_fault(&mut self, index: u32) {
        let fault = self.get_fault(index);
        if !self.fired_faults[index as usize] {
            let armed_cut = &mut self.get_process(fault.validators[0]).armed_cut;
            armed_cut.take_if(|(armed_index, _)| *armed_index == index);
            return self
                .message_cuts
                .retain(|armed_index| *armed_index != index);
        }
        self.trace
            .record(self.now, None, Entry::Fault, index.into(), || {
                format!("end {} {:?}", fault.kind.get_name(), fault.validators)
            });
        self.links.end_fault(index as usize);
        for &process in &fault.validators {
            self.release_process(process, &fault.kind);
        }
    }

    pub(super) fn release_process(&mut self, process: u16, kind: &FaultKind) {
        let state = &mut self.processes[usize::from(process)];
        match *kind {
            FaultKind::DiskError {} => {
                state.disk_error_count -= 1;
                state.disk.fail_operation(NEVER, DiskFault::Io);
                self.restart_process(process);
            }
            FaultKind::Pause {} => {
                state.pause_count -= 1;
                for action in state.deferred.drain(..) {
                    self.queue.push(self.now, action);
                }
            }
            FaultKind::ClockSkew { offset_ms } => state.clock_offset_ms -= offset_ms,
            FaultKind::SlowDisk { sync_ms } => state.extra_sync_time -= sync_ms * MILLISECOND,
            _ if kind.stops_process() => {
                state.stop_count -= 1;
                self.restart_process(process);
            }
            _ => {}
        }
    }

    pub(super) fn get_fault(&self, index: u32) -> &'a Fault {
        &self.scenario.faults[index as usize]
    }
}
