//! One writer thread per log. A thread syncs everything that was queued during its last sync.
//!
//! The queues have no limit of their own. The driver stops taking input while their oldest record
//! is overdue, which bounds them by the traffic of that time.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use morrow_core::Input;
use morrow_storage::{DataLog, StorageError, VoteLog};
use morrow_types::{DataRecord, Height, LogRecord};
use prometheus::Histogram;
use tokio::sync::watch;

use super::{DirectoryGuard, Reader};
use crate::threads::{Supervisor, ThreadClass};

/// The thread ends once the writer is dropped and every flushed record is synced.
pub type LogThread<Record> = (LogWriter<Record>, JoinHandle<()>);

/// Passes the records of a turn to the thread together. One at a time, the thread would sync the
/// first alone, and a vote would wait for a second sync behind its certificate.
pub struct LogWriter<Record> {
    pending: Vec<Record>,
    sender: Sender<Vec<Record>>,
}

impl<Record> LogWriter<Record> {
    fn new() -> (Self, Receiver<Vec<Record>>) {
        let (pending, (sender, receiver)) = (Vec::new(), channel());
        (Self { pending, sender }, receiver)
    }

    pub fn push(&mut self, record: Record) {
        self.pending.push(record);
    }

    pub fn flush(&mut self) {
        if !self.pending.is_empty() {
            // A closed log has already reported its failure.
            let _ = self.sender.send(std::mem::take(&mut self.pending));
        }
    }
}

pub fn spawn_vote_log(
    supervisor: &Supervisor,
    mut log: VoteLog,
    guard: DirectoryGuard,
    Reader {
        inputs, metrics, ..
    }: Reader,
) -> Result<LogThread<LogRecord>> {
    let (writer, records) = LogWriter::new();
    let sync_seconds = metrics.sync_seconds.with_label_values(&["vote"]);
    let thread = supervisor.spawn("vote-log", ThreadClass::Consensus, move || {
        let commit = |log: &mut VoteLog, group: &[LogRecord]| guard.commit_records(log, group);
        let report = |log: &mut VoteLog, count| {
            inputs.send(Input::LogSynced { count });
            log.compact()
        };
        commit_groups(&mut log, &records, &sync_seconds, commit, report)
            .context("cannot write the vote log")?;
        if let Err(error) = guard.repeat_renewal() {
            tracing::warn!(%error, "cannot renew the data directory's id at the stop");
        }
        Ok(())
    })?;
    Ok((writer, thread))
}

/// Also publishes the highest readable block on `stored_height`.
pub fn spawn_data_log(
    supervisor: &Supervisor,
    mut log: DataLog,
    reader: Reader,
    stored_height: watch::Sender<Height>,
) -> Result<LogThread<DataRecord>> {
    let Reader {
        blocks,
        inputs,
        metrics,
        ..
    } = reader.clone();
    let (writer, records) = LogWriter::new();
    let sync_seconds = metrics.sync_seconds.with_label_values(&["data"]);
    let first_height = metrics.first_height.clone();
    first_height.set(blocks.get_first_stored_height().0 as i64);
    inputs.send(Input::Inventory(blocks.get_inventory().into()));
    let thread = supervisor.spawn("data-log", ThreadClass::Data, move || {
        let commit = |log: &mut DataLog, group: &[DataRecord]| {
            group.iter().try_for_each(|record| log.append(record))?;
            reader.report_new_damage();
            log.sync()
        };
        let report = |_: &mut DataLog, count| {
            // Otherwise the sync of a repair could make the machine report a whole history.
            reader.report_new_damage();
            inputs.send(Input::Inventory(blocks.get_inventory().into()));
            inputs.send(Input::DataSynced { count });
            first_height.set(blocks.get_first_stored_height().0 as i64);
            let height = blocks.get_height();
            stored_height.send_if_modified(|value| std::mem::replace(value, height) != height);
            Ok(())
        };
        commit_groups(&mut log, &records, &sync_seconds, commit, report)
            .context("cannot write the data log")
    })?;
    Ok((writer, thread))
}

/// Calls `report` with the number of synced records after each commit. Stops at the first error.
fn commit_groups<Log, Record>(
    log: &mut Log,
    records: &Receiver<Vec<Record>>,
    sync_seconds: &Histogram,
    commit: impl Fn(&mut Log, &[Record]) -> Result<(), StorageError>,
    report: impl Fn(&mut Log, u64) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let mut count = 0;
    for mut group in records {
        group.extend(records.try_iter().flatten());
        sync_seconds.observe_closure_duration(|| commit(log, &group))?;
        count += group.len() as u64;
        report(log, count)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_one_turn_are_passed_together() {
        let (mut writer, groups) = LogWriter::new();
        writer.flush();
        writer.push(1);
        writer.push(2);
        assert!(groups.try_recv().is_err());
        writer.flush();
        assert_eq!(groups.try_iter().collect::<Vec<_>>(), [[1, 2]]);
    }
}
