//! The simulated disk is as hostile as the other tests assume.

use std::collections::BTreeSet;

use morrow_storage::{Disk, DiskFault, MemoryDisk};

use crate::chain::{read_file, write_file};

fn create_dirty_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    write_file(&disk, "file", &[1; 700]);
    let file = disk.open_file("file").unwrap().unwrap();
    file.write_at(700, &[2; 2_000]).unwrap();
    disk.create_file("unsynced").unwrap();
    disk
}

#[test]
fn power_loss_keeps_synced_bytes_and_drops_tears_or_reorders_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let (disk, twin) = (create_dirty_disk(), create_dirty_disk());
        disk.lose_power(seed);
        twin.lose_power(seed);
        let bytes = read_file(&disk, "file");
        assert_eq!(bytes, read_file(&twin, "file"));
        assert_eq!(bytes[..700], [1; 700]);
        outcomes.insert(match &bytes[700..] {
            [] => "dropped",
            tail if tail == [2; 2_000] => "kept",
            tail if tail.windows(2).any(|pair| pair == [0, 2]) => "reordered",
            _ => "torn",
        });
        outcomes.insert(["", "entry dropped", "entry kept"][disk.list_files().unwrap().len()]);
    }
    assert_eq!(outcomes.len(), 6, "{outcomes:?}");
}

#[test]
fn snapshots_are_independent_and_a_durable_one_has_only_synced_state() {
    let disk = create_dirty_disk();
    let (snapshot, durable) = (disk.take_snapshot(), disk.take_durable_snapshot());
    assert_eq!(durable.list_files().unwrap(), ["file"]);
    assert_eq!(read_file(&durable, "file"), [1; 700]);
    let (expected, stale_file) = (read_file(&disk, "file"), disk.open_file("file").unwrap());
    assert!(disk.flip_bit("file", 9));
    assert_eq!(read_file(&disk, "file")[1], 3);
    disk.wipe();
    assert_eq!(disk.get_used_bytes(), 0);
    disk.roll_back(&snapshot);
    assert_eq!(read_file(&disk, "file"), expected);
    assert!(stale_file.unwrap().write_at(0, &[9]).is_err());
}

#[test]
fn writes_of_a_failed_sync_stay_readable_but_never_become_durable() {
    let disk = create_dirty_disk();
    let file = disk.open_file("file").unwrap().unwrap();
    disk.fail_next_sync(DiskFault::Io);
    assert!(file.sync().is_err());
    file.sync().unwrap();
    assert_eq!(read_file(&disk, "file")[700..], [2; 2_000]);
    assert_eq!(
        read_file(&disk.take_durable_snapshot(), "file")[700..],
        [0; 2_000]
    );
}
