//! Measures at the machine's inputs and outputs whether writes complete and votes flow.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use morrow_core::{Input, Output};
use morrow_types::Message;

/// A disk is stalled while a write has waited this long for its sync.
const MAX_SYNC_WAIT: Duration = Duration::from_secs(5);
/// Turns are at most 0.5 s apart, so a longer gap is a pause of the process and not the disk's fault.
const MAX_TURN_GAP: Duration = Duration::from_secs(1);

/// The measurements at one moment.
#[derive(Clone, Default)]
pub struct Activity {
    /// How long the oldest unsynced write has waited, or zero.
    pub sync_wait: Duration,
    /// When a consensus vote last left this validator.
    pub voted_at: Option<Instant>,
    /// When a consensus vote last arrived from each peer, up to the highest id that has voted.
    pub peers_voted_at: Vec<Option<Instant>>,
}

impl Activity {
    pub fn is_disk_stalled(&self) -> bool {
        self.sync_wait >= MAX_SYNC_WAIT
    }
}

/// The unsynced writes of one log.
#[derive(Default)]
struct PendingWrites {
    synced_count: u64,
    /// The running time at each write, oldest first.
    written_at: VecDeque<Duration>,
}

impl PendingWrites {
    fn record_sync(&mut self, count: u64) {
        (self.written_at).drain(..(count - self.synced_count) as usize);
        self.synced_count = count;
    }
}

pub struct ActivityMonitor {
    activity: Activity,
    turn_started_at: Instant,
    /// The time since the start, without pauses of the process.
    running_time: Duration,
    vote_log: PendingWrites,
    data_log: PendingWrites,
}

impl ActivityMonitor {
    pub fn new() -> Self {
        Self {
            activity: Activity::default(),
            turn_started_at: Instant::now(),
            running_time: Duration::ZERO,
            vote_log: PendingWrites::default(),
            data_log: PendingWrites::default(),
        }
    }

    pub fn get_activity(&self) -> &Activity {
        &self.activity
    }

    /// Returns the time since the previous turn started.
    pub fn start_turn(&mut self, now: Instant) -> Duration {
        let gap = now - std::mem::replace(&mut self.turn_started_at, now);
        self.running_time += gap.min(MAX_TURN_GAP);
        self.update_sync_wait();
        gap
    }

    pub fn record_input(&mut self, input: &Input) {
        let (log, count) = match input {
            Input::LogSynced { count } => (&mut self.vote_log, count),
            Input::DataSynced { count } => (&mut self.data_log, count),
            Input::Message { from, message } if is_consensus_vote(message) => {
                let times = &mut self.activity.peers_voted_at;
                times.resize(times.len().max(from.as_usize() + 1), None);
                times[from.as_usize()] = Some(self.turn_started_at);
                return;
            }
            _ => return,
        };
        log.record_sync(*count);
        self.update_sync_wait();
    }

    pub fn record_output(&mut self, output: &Output) {
        match output {
            Output::WriteLog(_) => self.vote_log.written_at.push_back(self.running_time),
            Output::WriteData(_) => self.data_log.written_at.push_back(self.running_time),
            Output::Broadcast(message) if is_consensus_vote(message) => {
                self.activity.voted_at = Some(self.turn_started_at);
            }
            _ => {}
        }
    }

    fn update_sync_wait(&mut self) {
        let logs = [&self.vote_log, &self.data_log].into_iter();
        let oldest = logs.filter_map(|log| log.written_at.front()).min();
        self.activity.sync_wait = oldest.map_or(Duration::ZERO, |time| self.running_time - *time);
    }
}

/// A validator that abstains from consensus still sends stored votes, which have no view.
fn is_consensus_vote(message: &Message) -> bool {
    matches!(message.get_payload(), Message::Vote(vote) if vote.subject.get_view().is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn advance_seconds(monitor: &mut ActivityMonitor, seconds: u64) {
        monitor.start_turn(monitor.turn_started_at + Duration::from_secs(seconds));
    }

    #[test]
    fn disk_that_syncs_half_of_the_writes_is_stalled_until_it_catches_up() {
        let mut monitor = ActivityMonitor::new();
        for count in 1..=10 {
            assert!(!monitor.activity.is_disk_stalled() || count == 10);
            monitor.data_log.written_at.push_back(monitor.running_time);
            advance_seconds(&mut monitor, 1);
            monitor.record_input(&Input::DataSynced { count: count / 2 });
        }
        assert!(monitor.activity.is_disk_stalled());
        monitor.record_input(&Input::DataSynced { count: 10 });
        assert_eq!(monitor.activity.sync_wait, Duration::ZERO);
    }

    #[test]
    fn pause_of_the_process_is_no_disk_stall() {
        let mut monitor = ActivityMonitor::new();
        monitor.vote_log.written_at.push_back(monitor.running_time);
        advance_seconds(&mut monitor, 60);
        assert_eq!(monitor.activity.sync_wait, MAX_TURN_GAP);
    }
}
