//! Which data directories count as outdated, after crashes and restores.

use std::sync::Arc;

use morrow_storage::{
    DirectoryIds, Disk, DiskFault, MemoryDisk, StorageError, VoteLog, VoteSerial,
};
use morrow_types::LogRecord;

use crate::chain::*;
use crate::votes::create_view_records;

fn create_ids(data: &MemoryDisk, keys: &MemoryDisk) -> DirectoryIds {
    DirectoryIds::new(
        Arc::new(data.clone()),
        Arc::new(keys.clone()),
        &create_network(),
        VALIDATOR,
    )
}

/// Returns whether a start on a copy of `data` trusts its vote log.
pub fn is_intact(data: &MemoryDisk, keys: &MemoryDisk) -> bool {
    let data = data.take_snapshot();
    create_ids(&data, keys).void_outdated_votes().unwrap();
    let log = open_disk(&data, create_small_options())
        .unwrap()
        .restored
        .log;
    log.iter().any(|it| matches!(it, LogRecord::VoteFloor(_)))
}

/// Returns the data and key directories before and after each of three renewals.
fn create_history() -> Vec<(MemoryDisk, MemoryDisk)> {
    let (data, keys) = (create_disk(), MemoryDisk::new());
    Vec::from_iter((0..4).map(|nonce| {
        let snapshots = (data.take_snapshot(), keys.take_snapshot());
        create_ids(&data, &keys).renew_ids([nonce; 16], 0).unwrap();
        snapshots
    }))
}

#[test]
fn data_directory_is_intact_unless_it_is_older_than_the_key_directory() {
    let history = create_history();
    for (data_index, (data, _)) in history.iter().enumerate() {
        for (key_index, (_, keys)) in history.iter().enumerate() {
            assert_eq!(is_intact(data, keys), data_index >= key_index);
        }
    }
}

#[test]
fn outdated_directory_stays_lost_after_a_renewal() {
    let history = create_history();
    let (data, keys) = (&history[1].0, &history[3].1);
    assert!(create_ids(data, keys).void_outdated_votes().unwrap());
    create_ids(data, keys).renew_ids([9; 16], 0).unwrap();
    assert!(!is_intact(data, keys) && !is_intact(&history[3].0, keys));
}

#[test]
fn power_cuts_during_renewals_lose_no_state_and_hide_no_replacement() {
    for (victim, skipped_count) in (0..2).flat_map(|victim| (0..5).map(move |it| (victim, it))) {
        let (data, keys) = create_history().pop().unwrap();
        for nonce in [7, 8] {
            [&data, &keys][victim].fail_operation(skipped_count, DiskFault::PowerCut);
            assert!(create_ids(&data, &keys).renew_ids([nonce; 16], 0).is_err());
            data.lose_power(nonce.into());
            keys.lose_power(nonce.into());
            assert!(is_intact(&data, &keys));
        }
        create_ids(&create_disk(), &keys)
            .renew_ids([9; 16], 0)
            .unwrap();
        assert!(!is_intact(&data, &keys));
    }
}

/// A key backup was restored, and the current key directory returns after a failed renewal.
#[test]
fn failed_renewal_beside_an_older_key_directory_loses_no_state() {
    let mut history = create_history();
    let ((data, keys), older_keys) = (history.pop().unwrap(), &history[1].1);
    older_keys.fail_operation(0, DiskFault::PowerCut);
    assert!(create_ids(&data, older_keys).renew_ids([9; 16], 0).is_err());
    assert!(is_intact(&data, &keys));
}

#[test]
fn damaged_id_counts_as_lost_state() {
    for victim in 0..2 {
        let (data, keys) = create_history().pop().unwrap();
        [&data, &keys][victim]
            .flip_random_bit("directory-id", 1)
            .unwrap();
        assert!(!is_intact(&data, &keys));
    }
}

/// Performs the writes that precede the vote of `view`, whose serial is the view.
pub fn commit_vote(log: &mut VoteLog, keys: &MemoryDisk, view: u64) -> Result<(), StorageError> {
    (create_view_records(view).iter()).try_for_each(|record| log.append(record))?;
    log.append_serial(view)?;
    log.sync()?;
    VoteSerial::new(Arc::new(keys.clone()), &create_network(), VALIDATOR).record_serial(view)
}

/// Keeps the file's creation time, as `cp` does.
pub fn overwrite_file(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    let file = disk.open_file(name).unwrap().unwrap();
    file.write_at(0, bytes).unwrap();
}

fn open_vote_log(data: &MemoryDisk) -> VoteLog {
    open_disk(data, create_small_options()).unwrap().vote_log
}

/// Returns the data directory after each of 40 votes, which rewrite the log, and the key directory.
fn create_vote_history() -> (Vec<MemoryDisk>, MemoryDisk) {
    let (data, keys) = create_history().pop().unwrap();
    let mut log = open_vote_log(&data);
    let snapshots = (1..=40).map(|view| {
        commit_vote(&mut log, &keys, view).unwrap();
        log.compact().unwrap();
        data.take_snapshot()
    });
    (snapshots.collect(), keys.clone())
}

#[test]
fn snapshot_from_before_the_last_vote_is_lost_state() {
    let (mut snapshots, keys) = create_vote_history();
    let current = snapshots.pop().unwrap();
    assert!(snapshots.iter().all(|data| !is_intact(data, &keys)));
    // A start rewrites the log.
    drop(open_vote_log(&current));
    assert!(is_intact(&current, &keys));
}

#[test]
fn power_cuts_during_votes_lose_no_state_and_hide_no_snapshot() {
    for (victim, skipped_count, seed) in (0..2)
        .flat_map(|victim| (0..12).flat_map(move |it| (0..8).map(move |seed| (victim, it, seed))))
    {
        let (data, keys) = create_history().pop().unwrap();
        let (mut log, mut outdated) = (open_vote_log(&data), None);
        [&data, &keys][victim].fail_operation(skipped_count, DiskFault::PowerCut);
        for view in 1.. {
            let snapshot = data.take_snapshot();
            if commit_vote(&mut log, &keys, view).is_err() {
                break;
            }
            outdated = Some(snapshot);
        }
        data.lose_power(seed);
        keys.lose_power(seed);
        assert!(is_intact(&data, &keys), "{victim} {skipped_count} {seed}");
        assert!(outdated.is_none_or(|data| !is_intact(&data, &keys)));
    }
}

/// The start repeats that vote, so its serial must be recorded first.
#[test]
fn start_records_the_serial_of_a_vote_that_a_crash_has_withheld() {
    let (mut snapshots, keys) = create_vote_history();
    let data = snapshots.pop().unwrap();
    let snapshot = data.take_snapshot();
    commit_vote(&mut open_vote_log(&data), &MemoryDisk::new(), 41).unwrap();
    assert!(is_intact(&snapshot, &keys));
    let serial = create_ids(&data, &keys).align_serials(&mut open_vote_log(&data));
    assert_eq!(serial.unwrap(), 41);
    assert!(is_intact(&data, &keys) && !is_intact(&snapshot, &keys));
}

#[test]
fn voided_log_stays_lost_until_its_recovery_and_is_not_voided_again() {
    for is_running in [false, true] {
        let (snapshots, keys) = create_vote_history();
        let (data, ids) = (&snapshots[0], create_ids(&snapshots[0], &keys));
        assert!(ids.void_outdated_votes().unwrap());
        if is_running {
            ids.align_serials(&mut open_vote_log(data)).unwrap();
        } else {
            ids.renew_serial(0).unwrap();
        }
        assert!(!is_intact(data, &keys));
        assert_eq!(is_intact(&snapshots[39], &keys), is_running);
        let mut log = open_vote_log(data);
        let floor = LogRecord::VoteFloor(Some(morrow_types::View(50)));
        log.append(&floor).and_then(|()| log.sync()).unwrap();
        assert!(is_intact(data, &keys));
    }
}

#[test]
fn damaged_vote_serial_hides_no_snapshot() {
    let (snapshots, keys) = create_vote_history();
    let name = keys.list_files().unwrap().pop().unwrap();
    let bytes = read_file(&keys, &name);
    for offset in (0..12).chain(4096..bytes.len()) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1;
        overwrite_file(&keys, &name, &damaged);
        assert!(!is_intact(&snapshots[38], &keys), "offset {offset}");
    }
}

#[test]
fn new_id_directory_inherits_the_id_and_the_vote_serial() {
    let (mut snapshots, keys) = create_vote_history();
    let (current, other) = (snapshots.pop().unwrap(), create_history().remove(1).0);
    commit_vote(&mut open_vote_log(&other), &MemoryDisk::new(), 99).unwrap();
    for (data, expected) in [(&current, true), (&snapshots[38], false), (&other, false)] {
        let id_disk = MemoryDisk::new();
        (create_ids(data, &id_disk).inherit_ids(&create_ids(data, &keys))).unwrap();
        assert_eq!(is_intact(data, &id_disk), expected);
    }
}

#[test]
fn full_key_volume_prevents_no_renewal_in_place_and_no_vote() {
    let (mut snapshots, keys) = create_vote_history();
    let data = snapshots.pop().unwrap();
    let (outdated, ids) = (data.take_snapshot(), create_ids(&data, &keys));
    keys.set_capacity(Some(keys.get_used_bytes()));
    assert!(ids.renew_ids([8; 16], 0).unwrap_err().is_out_of_space());
    ids.renew_ids_in_place([9; 16], 0).unwrap();
    assert!(is_intact(&data, &keys) && !is_intact(&outdated, &keys));
    commit_vote(&mut open_vote_log(&data), &keys, 41).unwrap();
}

#[test]
fn emptied_id_directory_lacks_the_record_even_beside_an_old_key_directory() {
    let (mut snapshots, keys) = create_vote_history();
    let (data, old_keys) = (snapshots.pop().unwrap(), create_history().remove(1).1);
    for (previous, expected) in [
        (&MemoryDisk::new(), true),
        (&old_keys, true),
        (&keys, false),
    ] {
        let ids = create_ids(&data, &MemoryDisk::new());
        ids.inherit_ids(&create_ids(&data, previous)).unwrap();
        assert_eq!(ids.is_record_missing().unwrap(), expected);
    }
    // Release 0.5.0 left such a directory if its keys were read-only.
    let unnumbered = create_history().pop().unwrap().0;
    let ids = create_ids(&unnumbered, &MemoryDisk::new());
    assert!(!ids.is_record_missing().unwrap());
}

#[test]
fn log_without_an_id_is_intact_beside_an_older_key_directory() {
    let (snapshots, keys) = create_vote_history();
    let old_keys = create_history().remove(1).1;
    for (index, previous, expected) in [(39, &old_keys, true), (38, &keys, false)] {
        let (data, id_disk) = (&snapshots[index], MemoryDisk::new());
        data.remove_file("directory-id").unwrap();
        (create_ids(data, &id_disk).inherit_ids(&create_ids(data, previous))).unwrap();
        assert_eq!(is_intact(data, &id_disk), expected);
    }
}

/// A `directory-id` that release 0.5.0 wrote.
const EARLIER_RELEASE_ID: &[u8] = b"\x1f\x77\x1c\x00\xa3\x01\x00\x00\xbe\x17\x4c\xfb\xa0\x2b\
    \x24\xef\xa4\xfe\x08\x59\xc0\x54\xa1\x3c\x99\x09\x33\x4c";

#[test]
fn vote_serial_from_before_a_return_to_an_earlier_release_voids_no_log() {
    let ((_, keys), data) = (create_vote_history(), create_disk());
    write_file(&data, "directory-id", EARLIER_RELEASE_ID);
    assert!(!is_intact(&data, &keys));
    overwrite_file(&keys, &keys.list_files().unwrap()[0], EARLIER_RELEASE_ID);
    assert!(is_intact(&data, &keys));

    let later_keys = Arc::new(keys.take_snapshot());
    (VoteSerial::new(later_keys.clone(), &create_network(), VALIDATOR))
        .record_serial(u64::MAX)
        .unwrap();
    assert!(!is_intact(&data, &later_keys));

    // An id of this release excuses no log without a serial, such as one that `cp` has restored.
    (create_ids(&data, &keys).renew_ids([9; 16], 0)).unwrap();
    assert!(!is_intact(&data, &keys));
}
