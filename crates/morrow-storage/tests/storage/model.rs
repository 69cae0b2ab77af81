//! Compares storage with a model that is two lists of records, under any sequence of operations.

use std::collections::{BTreeMap, BTreeSet};

use morrow_storage::{DiskFault, Lookup, MemoryDisk, Opened, Options, StorageError};
use morrow_types::{
    BatchId, DataRecord, Evidence, Height, IdAge, LogRecord, Restored, Transfer, View,
};
use proptest::prelude::*;

use crate::chain::*;
use crate::votes::create_view_records;

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    View,
    VoteFloor(Option<u64>),
    Prune {
        lag: u64,
    },
    SyncVotes,
    Batch {
        lane: usize,
        count: usize,
    },
    /// A batch with one transfer whose id was created `offset_ms` from now.
    SkewedTransfer {
        offset_ms: i64,
    },
    /// A batch that no block ever orders.
    StrayBatch,
    Block {
        interval_ms: u64,
        is_missed: bool,
    },
    Fetch {
        choice: usize,
    },
    Evidence,
    SyncData,
    Kill,
    PowerLoss {
        seed: u64,
    },
    Fault {
        skipped_count: u64,
        fault: DiskFault,
    },
    /// Flips a bit outside the vote log, restarts, and repairs as the validator would.
    Damage {
        prefix: &'static str,
        seed: u64,
    },
}

/// Appended records, of which at least the first `synced_count` survive any failure.
struct Records<T> {
    items: Vec<T>,
    synced_count: usize,
}

impl<T> Records<T> {
    fn new(items: Vec<T>) -> Self {
        let synced_count = items.len();
        Self {
            items,
            synced_count,
        }
    }

    fn mark_synced(&mut self) {
        self.synced_count = self.items.len();
    }

    /// Keeps the shortest prefix that has all synced records and explains a restored state.
    fn keep_prefix(&mut self, name: &str, is_restored: impl Fn(&[T]) -> bool) {
        let mut counts = self.synced_count..=self.items.len();
        let count = counts.find(|&count| is_restored(&self.items[..count]));
        let count = count.unwrap_or_else(|| panic!("the restored {name} is no legal prefix"));
        self.items.truncate(count);
        self.mark_synced();
    }
}

pub struct Model {
    pub disk: MemoryDisk,
    options: Options,
    opened: Opened,
    chain: Chain,
    view: u64,
    log: Records<LogRecord>,
    data: Records<DataRecord>,
    evidence: Records<Evidence>,
}

impl Model {
    pub fn new(options: Options) -> Self {
        let disk = create_disk();
        Self {
            opened: open_disk(&disk, options).unwrap(),
            disk,
            options,
            chain: Chain::new(create_network()),
            view: 0,
            log: Records::new(vec![LogRecord::VoteFloor(Some(View(0)))]),
            data: Records::new(Vec::new()),
            evidence: Records::new(Vec::new()),
        }
    }

    /// Applies `operation`. After an error the caller must restart.
    pub fn apply(&mut self, operation: Operation) -> Result<(), StorageError> {
        match operation {
            Operation::View => {
                self.view += 1;
                let mut records = create_view_records(self.view).into_iter();
                records.try_for_each(|record| self.append_log(record))?;
            }
            Operation::VoteFloor(view) => self.append_log(LogRecord::VoteFloor(view.map(View)))?,
            Operation::Prune { lag } => {
                self.append_log(LogRecord::PruneFloor(View(self.view).minus(lag)))?;
            }
            Operation::SyncVotes => {
                self.opened.vote_log.sync()?;
                self.log.mark_synced();
                self.opened.vote_log.compact()?;
            }
            Operation::Evidence => {
                let evidence = create_evidence(self.evidence.items.len() as u16);
                self.evidence.items.push(evidence.clone());
                self.opened
                    .data_log
                    .append(&DataRecord::Evidence(evidence))?;
            }
            Operation::SyncData => self.sync_data()?,
            Operation::Kill => self.restart()?,
            Operation::PowerLoss { seed } => {
                self.disk.lose_power(seed);
                self.restart()?;
            }
            Operation::Fault {
                skipped_count,
                fault,
            } => self.disk.fail_operation(skipped_count, fault),
            Operation::Damage { prefix, seed } => self.damage_and_repair(prefix, seed)?,
            _ => {
                if let Some(record) = self.create_record(operation) {
                    self.data.items.push(record.clone());
                    self.opened.data_log.append(&record)?;
                }
            }
        }
        Ok(())
    }

    fn create_record(&mut self, operation: Operation) -> Option<DataRecord> {
        let chain = &mut self.chain;
        match operation {
            Operation::Batch { lane, count } => Some(chain.add_batch(lane, count, count % 40)),
            Operation::SkewedTransfer { offset_ms } => {
                let created_ms = chain.now_ms.saturating_add_signed(offset_ms);
                let serial =
                    (1 << 32) + ((chain.blocks.len() << 16) + chain.unordered.len()) as u64;
                Some(chain.add_transfers(1, &[create_transfer(created_ms, serial, 0)]))
            }
            Operation::StrayBatch => Some(create_stray_batch(self.data.items.len() as u64)),
            Operation::Block {
                interval_ms,
                is_missed,
            } => Some(chain.add_block(interval_ms)).filter(|_| !is_missed),
            Operation::Fetch { choice } => {
                let index = choice.checked_rem(chain.blocks.len())?;
                Some(chain.fetch_block(index as u64 + 1))
            }
            _ => unreachable!("{operation:?} writes no data record"),
        }
    }

    fn append_log(&mut self, record: LogRecord) -> Result<(), StorageError> {
        self.log.items.push(record.clone());
        self.opened.vote_log.append(&record)
    }

    fn sync_data(&mut self) -> Result<(), StorageError> {
        self.opened.data_log.sync()?;
        self.data.mark_synced();
        self.evidence.mark_synced();
        Ok(())
    }

    /// Opens the disk again and checks everything that it restores and serves.
    pub fn restart(&mut self) -> Result<(), StorageError> {
        self.opened = open_disk(&self.disk, self.options)?;
        let restored = std::mem::take(&mut self.opened.restored);
        self.log
            .keep_prefix("vote log", |log| prune_log(log) == restored.log);
        self.evidence
            .keep_prefix("evidence", |items| items == restored.evidence);
        let reader = &self.opened.reader;
        let first_height = reader.get_first_height().0;
        let is_missing = |height: &u64| {
            restored
                .missing
                .iter()
                .any(|r| r.contains(&Height(*height)))
        };
        let heights: BTreeSet<u64> = (first_height..=reader.get_height().0)
            .filter(|height| !is_missing(height))
            .collect();
        let batches: Vec<BatchId> = restored.batches.iter().map(|batch| batch.id).collect();
        self.data.keep_prefix("data log", |data| {
            get_heights(data, first_height) == heights
                && get_unordered(data).into_keys().eq(batches.iter().copied())
        });
        self.check_window(&restored, &heights);
        self.check_reader();
        Ok(())
    }

    fn check_window(&self, restored: &Restored, heights: &BTreeSet<u64>) {
        let top = heights.last().map(|height| self.chain.get_block(*height));
        let checkpoint = restored.checkpoint.as_ref();
        assert_eq!(checkpoint.map(|c| c.certified), top.map(|b| b.certified));
        let top_ms = top.map_or(0, |block| block.certified.header.timestamp_ms);
        let window_start_ms = self.chain.network.get_window_start_ms(top_ms);
        let mut expected = Vec::new();
        let descending = (1..=heights.last().copied().unwrap_or(0)).rev();
        for height in descending.take_while(|height| heights.contains(height)) {
            let block = self.chain.get_block(height);
            expected.push((height, BTreeSet::from_iter(&block.body.keys)));
            if block.certified.header.timestamp_ms < window_start_ms {
                break;
            }
        }
        let window = restored.window.iter();
        let actual: Vec<_> = window
            .map(|b| (b.height.0, BTreeSet::from_iter(&b.keys)))
            .collect();
        assert_eq!(actual, expected);

        let first_height = self.opened.reader.get_first_height().0;
        if first_height > 1 {
            let first_ms = self
                .chain
                .get_block(first_height)
                .certified
                .header
                .timestamp_ms;
            assert!(first_ms < window_start_ms.min(top_ms - self.options.retention_ms.unwrap()));
        }
    }

    /// Checks every synced block, and lookups of transfers that are elsewhere or nowhere.
    pub fn check_reader(&self) {
        let reader = &self.opened.reader;
        let synced = &self.data.items[..self.data.synced_count];
        let heights = get_heights(synced, reader.get_first_height().0);
        for block in &self.chain.blocks {
            let header = block.certified.header;
            if heights.contains(&header.height.0) {
                check_block(reader, block).unwrap();
                continue;
            }
            assert_eq!(reader.read_header(header.height).unwrap(), None);
            for transfer in block.body.iter().take(4) {
                let lookup = find_transfer(reader, transfer).unwrap();
                assert!(!matches!(lookup, Lookup::Expired | Lookup::Found(_)));
            }
        }
        for block in &self.chain.blocks {
            let timestamp_ms = block.certified.header.timestamp_ms;
            for created_ms in [timestamp_ms - LIFETIME_MS, timestamp_ms + 30_000] {
                for created_ms in created_ms - 1..=created_ms + 1 {
                    self.check_absent(&create_transfer(created_ms, u64::MAX, 0), &heights);
                }
            }
        }
    }

    /// `Expired` needs every block from the last at or before the range to the first after it.
    fn check_absent(&self, transfer: &Transfer, heights: &BTreeSet<u64>) {
        let network = &self.chain.network;
        let created_ms = transfer.to_ref().get_id().get_created_ms();
        let start_ms = *network.get_id_range(created_ms).start();
        let headers = self.chain.blocks.iter().map(|block| block.certified.header);
        let first = headers
            .clone()
            .rfind(|header| header.timestamp_ms <= start_ms);
        let first = first.map_or(1, |header| header.height.0);
        let last = headers
            .clone()
            .find(|header| network.get_id_age(created_ms, header.timestamp_ms) == IdAge::Expired);
        let last = last.map_or(u64::MAX, |header| header.height.0);
        let top = heights.last().copied().unwrap_or(0);
        let is_whole = (first..=last.min(top)).all(|height| heights.contains(&height));
        let reader = &self.opened.reader;
        let actual = find_transfer(reader, transfer.to_ref()).unwrap();
        let expected = match is_whole {
            true if last <= top => Lookup::Expired,
            true => Lookup::Pending,
            false if first < reader.get_first_height().0 => Lookup::Pruned,
            false => Lookup::Incomplete,
        };
        assert_eq!(
            actual, expected,
            "heights {first}..={last}, held {heights:?}"
        );
    }

    fn damage_and_repair(&mut self, prefix: &str, seed: u64) -> Result<(), StorageError> {
        self.sync_data()?;
        self.disk.lose_power(seed);
        self.restart()?;
        self.disk.flip_random_bit(prefix, seed);
        let mut opened = open_disk(&self.disk, self.options).unwrap();
        scrub_blocks(&opened.reader, 1 << 10);
        let is_lost =
            |height: &u64| !matches!(opened.reader.read_header(Height(*height)), Ok(Some(_)));
        let heights = get_heights(&self.data.items, 1).into_iter().filter(is_lost);
        let mut repairs: Vec<_> = heights
            .map(|height| self.chain.fetch_block(height))
            .collect();
        repairs.extend(get_unordered(&self.data.items).into_values());
        write_records(&mut opened, &repairs);
        self.restart()
    }
}

fn get_heights(data: &[DataRecord], first_height: u64) -> BTreeSet<u64> {
    let heights = data.iter().filter_map(|record| match record {
        DataRecord::Block(block) => Some(block.certified.header.height.0),
        _ => None,
    });
    heights.filter(|height| *height >= first_height).collect()
}

fn get_unordered(data: &[DataRecord]) -> BTreeMap<BatchId, DataRecord> {
    let is_ordered = |id: BatchId| {
        data.iter().any(|record| {
            matches!(record, DataRecord::Block(b) if b.lane_indexes[id.lane.as_usize()] >= id.index)
        })
    };
    let batches = data.iter().filter_map(|record| match record {
        DataRecord::Batch(batch) if !is_ordered(batch.id) => Some((batch.id, record.clone())),
        _ => None,
    });
    batches.collect()
}

fn prune_log(log: &[LogRecord]) -> Vec<LogRecord> {
    let floors = log.iter().filter_map(|record| match record {
        LogRecord::PruneFloor(view) => Some(*view),
        _ => None,
    });
    let floor = floors.max().unwrap_or_default();
    let is_kept = |&(index, record): &(usize, &LogRecord)| {
        let later = &log[index + 1..];
        match record {
            LogRecord::VoteFloor(_) => !later.iter().any(|r| matches!(r, LogRecord::VoteFloor(_))),
            LogRecord::PruneFloor(view) => *view == floor && !later.contains(record),
            _ => record.get_view() >= Some(floor),
        }
    };
    let kept = log.iter().enumerate().filter(is_kept);
    kept.map(|(_, record)| record.clone()).collect()
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let fault = prop_oneof![
        Just(DiskFault::Io),
        Just(DiskFault::NoSpace),
        Just(DiskFault::PowerCut)
    ];
    let prefix = prop_oneof![Just("data"), Just("index"), Just("manifest")];
    prop_oneof![
        4 => Just(Operation::View),
        1 => proptest::option::of(0..9u64).prop_map(Operation::VoteFloor),
        2 => (0..4u64).prop_map(|lag| Operation::Prune { lag }),
        3 => Just(Operation::SyncVotes),
        10 => (0..4usize, 1..24usize).prop_map(|(lane, count)| Operation::Batch { lane, count }),
        3 => (-4_000..30_000i64).prop_map(|offset_ms| Operation::SkewedTransfer { offset_ms }),
        1 => Just(Operation::StrayBatch),
        14 => (1..16_000u64, proptest::bool::weighted(0.1))
            .prop_map(|(interval_ms, is_missed)| Operation::Block { interval_ms, is_missed }),
        3 => any::<usize>().prop_map(|choice| Operation::Fetch { choice }),
        1 => Just(Operation::Evidence),
        6 => Just(Operation::SyncData),
        1 => Just(Operation::Kill),
        2 => any::<u64>().prop_map(|seed| Operation::PowerLoss { seed }),
        1 => (0..30u64, fault)
            .prop_map(|(skipped_count, fault)| Operation::Fault { skipped_count, fault }),
        1 => (prefix, any::<u64>()).prop_map(|(prefix, seed)| Operation::Damage { prefix, seed }),
    ]
}

proptest! {
    #[test]
    fn storage_matches_the_model(
        operations in proptest::collection::vec(generate_operation(), 1..200),
        retention_ms in proptest::option::of(0..120_000u64),
        segment_bytes in 1_000..20_000u32,
        manifest_interval_blocks in 1..20usize,
    ) {
        let mut model = Model::new(Options {
            retention_ms,
            segment_bytes,
            manifest_interval_blocks,
            ..create_small_options()
        });
        for (operation, seed) in operations.into_iter().chain([Operation::SyncData]).zip(0..) {
            if model.apply(operation).is_err() && model.restart().is_err() {
                model.disk.lose_power(seed);
                model.restart().unwrap();
            }
        }
        model.check_reader();
    }
}
