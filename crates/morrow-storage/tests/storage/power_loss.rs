//! A failure at every write, sync and directory change of one workload.

use morrow_storage::{Disk, DiskFault, MemoryDisk, Options};
use morrow_types::{LogRecord, View};

use crate::chain::*;
use crate::model::{Model, Operation};

/// Covers new segments, manifests, compaction, retention, a moved batch, backfill and a restart.
fn create_workload() -> Vec<Operation> {
    let mut operations = vec![Operation::StrayBatch, Operation::Evidence];
    for round in 0..22 {
        operations.extend([
            Operation::View,
            Operation::Prune { lag: 1 },
            Operation::SyncVotes,
            Operation::Batch {
                lane: round % 4,
                count: 9,
            },
            Operation::Block {
                interval_ms: 15_000,
                is_missed: round % 5 == 1,
            },
        ]);
        match round % 5 {
            2 => operations.push(Operation::Fetch { choice: round - 1 }),
            4 => operations.extend([Operation::Evidence, Operation::Kill]),
            _ => operations.push(Operation::SyncData),
        }
    }
    operations
}

/// Runs the workload with a fault at each operation in turn, and calls `recover` after it.
fn fail_every_operation(fault: DiskFault, recover: impl Fn(&mut Model, u64)) {
    let options = Options {
        retention_ms: Some(0),
        segment_bytes: 3 << 10,
        ..create_small_options()
    };
    for skipped_count in 0.. {
        let mut model = Model::new(options);
        model.disk.fail_operation(skipped_count, fault);
        let mut workload = create_workload().into_iter();
        if workload.try_for_each(|step| model.apply(step)).is_ok() {
            assert!(skipped_count > 300, "only {skipped_count} operations");
            let first_segment = model.disk.open_file("data-0000000000.log").unwrap();
            assert!(
                first_segment.is_none(),
                "the workload must reach a deletion"
            );
            return;
        }
        recover(&mut model, skipped_count);
        workload.try_for_each(|step| model.apply(step)).unwrap();
        model.apply(Operation::PowerLoss { seed: 0 }).unwrap();
    }
}

#[test]
fn a_power_cut_at_every_operation_loses_nothing_synced() {
    for round in 0..4 {
        fail_every_operation(DiskFault::PowerCut, |model, count| {
            let seed = count * 4 + round;
            model.apply(Operation::PowerLoss { seed }).unwrap();
        });
    }
}

#[test]
fn a_second_power_cut_during_recovery_loses_nothing_synced() {
    fail_every_operation(DiskFault::PowerCut, |model, seed| {
        for skipped_count in 0.. {
            model.disk.lose_power(seed << 8 | skipped_count);
            model
                .disk
                .fail_operation(skipped_count, DiskFault::PowerCut);
            if model.restart().is_ok() {
                break;
            }
        }
        model.apply(Operation::PowerLoss { seed }).unwrap();
    });
}

#[test]
fn what_a_start_restores_after_any_failed_operation_is_durable() {
    for fault in [DiskFault::Io, DiskFault::NoSpace] {
        fail_every_operation(fault, |model, _| {
            model.restart().unwrap();
            model.disk.roll_back(&model.disk.take_durable_snapshot());
            model.restart().unwrap();
        });
    }
}

#[test]
fn an_interrupted_initialization_is_whole_or_can_be_repeated() {
    let initialize =
        |disk: &MemoryDisk| morrow_storage::initialize(disk.clone(), &create_network(), VALIDATOR);
    for (skipped_count, seed) in (0..12).flat_map(|count| (0..20).map(move |seed| (count, seed))) {
        let disk = MemoryDisk::new();
        disk.fail_operation(skipped_count, DiskFault::PowerCut);
        let is_complete = initialize(&disk).is_ok();
        disk.lose_power(seed);
        assert!(!(initialize(&disk).is_ok() && is_complete));
        let log = open_disk(&disk, Options::default()).unwrap().restored.log;
        assert_eq!(log, [LogRecord::VoteFloor(Some(View(0)))]);
    }
}

/// The first index file is created once, so this needs many more seeds than the long workload.
#[test]
fn a_manifest_never_becomes_durable_before_its_index_file() {
    let options = Options {
        manifest_interval_blocks: 1,
        ..Options::default()
    };
    let mut chain = Chain::new(create_network());
    let block = chain.add_block(1_000);
    for (first_count, second_count) in (0..8).flat_map(|a| (0..24).map(move |b| (a, b))) {
        let disk = create_disk();
        let mut data_log = open_disk(&disk, options).unwrap().data_log;
        data_log.append(&block).unwrap();
        // The write, sync and watermark of the segment succeed.
        disk.fail_operation(3 + first_count, DiskFault::Io);
        assert!(data_log.sync().is_err());
        disk.fail_operation(second_count, DiskFault::PowerCut);
        drop(open_disk(&disk, options));
        for seed in 0..32 {
            let disk = disk.take_snapshot();
            disk.lose_power(seed);
            check_block(
                &open_disk(&disk, options).unwrap().reader,
                chain.get_block(1),
            )
            .unwrap();
        }
    }
}
