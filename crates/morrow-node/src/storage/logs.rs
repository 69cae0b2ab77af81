//! One writer thread per log. A thread syncs everything that was queued during its last sync.
//!
//! The queues have no limit of their own, because the machine limits its unsynced writes.

use std::thread::JoinHandle;

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender};
use morrow_core::Input;
use morrow_storage::{DataLog, StorageError, VoteLog};
use morrow_types::{DataRecord, Height, LogRecord};
use prometheus::Histogram;
use tokio::sync::watch;

use super::Reader;
use crate::threads::{Supervisor, ThreadClass};

/// The thread ends once the sender is dropped and every record is synced.
pub type LogThread<Record> = (Sender<Record>, JoinHandle<()>);

pub fn spawn_vote_log(
    supervisor: &Supervisor,
    mut log: VoteLog,
    Reader {
        inputs, metrics, ..
    }: Reader,
) -> Result<LogThread<LogRecord>> {
    let (sender, records) = crossbeam_channel::unbounded();
    let sync_seconds = metrics.sync_seconds.with_label_values(&["vote"]);
    let thread = supervisor.spawn("vote-log", ThreadClass::Consensus, move || {
        let commit = |log: &mut VoteLog, group: &[LogRecord]| {
            group.iter().try_for_each(|record| log.append(record))?;
            log.sync()
        };
        let report = |log: &mut VoteLog, count| {
            inputs.send(Input::LogSynced { count });
            log.compact()
        };
        commit_groups(&mut log, &records, &sync_seconds, commit, report)
            .context("cannot write the vote log")
    })?;
    Ok((sender, thread))
}

/// Also publishes the highest readable block on `stored_height`.
pub fn spawn_data_log(
    supervisor: &Supervisor,
    mut log: DataLog,
    Reader {
        blocks,
        inputs,
        metrics,
        ..
    }: Reader,
    stored_height: watch::Sender<Height>,
) -> Result<LogThread<DataRecord>> {
    let (sender, records) = crossbeam_channel::unbounded();
    let sync_seconds = metrics.sync_seconds.with_label_values(&["data"]);
    let thread = supervisor.spawn("data-log", ThreadClass::Data, move || {
        let commit = |log: &mut DataLog, group: &[DataRecord]| {
            group.iter().try_for_each(|record| log.append(record))?;
            log.sync()
        };
        let report = |_: &mut DataLog, count| {
            inputs.send(Input::DataSynced { count });
            let height = blocks.get_height();
            stored_height.send_if_modified(|value| std::mem::replace(value, height) != height);
            Ok(())
        };
        commit_groups(&mut log, &records, &sync_seconds, commit, report)
            .context("cannot write the data log")
    })?;
    Ok((sender, thread))
}

/// Calls `report` with the number of synced records after each commit. Stops at the first error.
fn commit_groups<Log, Record>(
    log: &mut Log,
    records: &Receiver<Record>,
    sync_seconds: &Histogram,
    commit: impl Fn(&mut Log, &[Record]) -> Result<(), StorageError>,
    report: impl Fn(&mut Log, u64) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let mut count = 0;
    for first in records {
        let mut group = vec![first];
        group.extend(records.try_iter().take(records.len()));
        sync_seconds.observe_closure_duration(|| commit(log, &group))?;
        count += group.len() as u64;
        report(log, count)?;
    }
    Ok(())
}
