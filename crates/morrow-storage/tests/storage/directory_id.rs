//! Which data directories count as outdated, after crashes and restores.

use std::sync::Arc;

use morrow_storage::{DirectoryIds, DiskFault, MemoryDisk};
use morrow_types::LogRecord;

use crate::chain::*;

fn create_ids(data: &MemoryDisk, keys: &MemoryDisk) -> DirectoryIds {
    DirectoryIds::new(
        Arc::new(data.clone()),
        Arc::new(keys.clone()),
        &create_network(),
        VALIDATOR,
    )
}

/// Returns whether a start on a copy of `data` trusts its vote log.
fn is_intact(data: &MemoryDisk, keys: &MemoryDisk) -> bool {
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
