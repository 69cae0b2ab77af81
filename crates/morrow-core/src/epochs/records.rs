//! The two logs as the machines of successive epochs share them.

use std::collections::VecDeque;
use std::sync::Arc;

use morrow_types::{Evidence, LogRecord, Network, Restored, Subject, View, get_index_epoch};

use crate::io::LogCounts;
use crate::log::MAX_PENDING_BLOCKS;
use crate::policy::BoundaryRules;

/// Maps the driver's count of synced records to the current machine's, which starts at 0.
#[derive(Default)]
pub(super) struct RecordCounter {
    counts: LogCounts,
    /// The synced records that the current machine did not write.
    foreign_count: u64,
    /// The counts at which the manager's unsynced records are synced.
    foreign_positions: VecDeque<u64>,
}

impl RecordCounter {
    pub fn count_machine_record(&mut self) {
        self.counts.written += 1;
    }

    /// Returns the driver's count at which the record is synced.
    pub fn count_manager_record(&mut self) -> u64 {
        self.counts.written += 1;
        self.foreign_positions.push_back(self.counts.written);
        self.counts.written
    }

    /// Returns how many of the machine's records are synced.
    pub fn record_sync(&mut self, count: u64) -> u64 {
        self.counts.synced = self.counts.synced.max(count);
        while self
            .foreign_positions
            .pop_front_if(|position| *position <= count)
            .is_some()
        {
            self.foreign_count += 1;
        }
        self.counts.synced - self.foreign_count
    }

    pub fn get_synced_count(&self) -> u64 {
        self.counts.synced
    }

    pub fn is_synced(&self) -> bool {
        self.counts.synced == self.counts.written
    }

    /// Starts the count of a new machine. Every record must be synced.
    pub fn reset_machine_count(&mut self) {
        self.foreign_count = self.counts.synced;
    }
}

/// What a restart would restore for a machine that has not run yet.
pub(super) struct StoredState {
    /// Its log holds no floors.
    pub restored: Restored,
    vote_floor: Option<View>,
    prune_floor: View,
}

impl StoredState {
    pub fn new(mut restored: Restored) -> Self {
        let floors: Vec<_> = restored
            .log
            .extract_if(.., |record| record.get_view().is_none())
            .collect();
        let mut state = Self {
            restored,
            vote_floor: None,
            prune_floor: View(0),
        };
        floors
            .iter()
            .for_each(|record| state.observe_record(record));
        state
    }

    pub fn observe_record(&mut self, record: &LogRecord) {
        match *record {
            LogRecord::VoteFloor(floor) => self.vote_floor = floor,
            LogRecord::PruneFloor(floor) => self.prune_floor = self.prune_floor.max(floor),
            _ => {}
        }
    }

    /// Returns the record that replaces a vote floor from before `epoch`. Such a floor says nothing
    /// about this epoch, in which the validator may have voted before it lost its state.
    pub fn create_entry_record(&self, epoch: u64, rules: &BoundaryRules) -> Option<LogRecord> {
        let floor = self
            .vote_floor
            .filter(|floor| *floor > View(0) && floor.get_epoch() < epoch)?;
        let is_resolved = (rules.is_loss_resolved)(floor, self.prune_floor);
        Some(LogRecord::VoteFloor(is_resolved.then_some(View(0))))
    }

    /// Returns the state of the log. Only the first machine of a run gets the duplicate window.
    pub fn take_blocks(&mut self) -> Restored {
        Restored {
            checkpoint: self.restored.checkpoint.clone(),
            window: std::mem::take(&mut self.restored.window),
            missing: std::mem::take(&mut self.restored.missing),
            ..Restored::default()
        }
    }

    /// Returns what the validator of `network`'s epoch starts from. Records of later epochs, which
    /// exist if the epoch log was damaged, are kept for those.
    pub fn take_epoch(&mut self, network: &Network) -> Restored {
        let (epoch, stored) = (network.get_epoch(), &mut self.restored);
        let get_epoch = |record: &LogRecord| record.get_view().map(View::get_epoch);
        let mut log = vec![
            LogRecord::VoteFloor(self.vote_floor),
            LogRecord::PruneFloor(self.prune_floor),
        ];
        log.extend(
            stored
                .log
                .extract_if(.., |record| get_epoch(record) == Some(epoch)),
        );
        let batches = stored
            .batches
            .iter()
            .filter(|batch| get_index_epoch(batch.id.index) == epoch)
            .map(Arc::clone)
            .collect();
        stored
            .batches
            .retain(|batch| get_index_epoch(batch.id.index) > epoch);
        // A stored vote does not show its epoch, and so not whose index the evidence names.
        let is_current = |evidence: &mut Evidence| match evidence.get_subject() {
            Subject::Stored { height, .. } => {
                epoch == 0 || height > network.get_handover_height().plus(MAX_PENDING_BLOCKS)
            }
            subject => subject.get_view().map(View::get_epoch) == Some(epoch),
        };
        let evidence = stored.evidence.extract_if(.., is_current).collect();
        Restored {
            log,
            batches,
            evidence,
            ..self.take_blocks()
        }
    }
}
