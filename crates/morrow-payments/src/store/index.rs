//! The runs of the index. Each commit adds one, and does a bounded part of each merge.

use std::ops::Range;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;

use super::run::{ITEMS_PER_PARTITION, Item, Run};

/// So many runs of a similar size are merged. An item is rewritten once for each such factor of growth.
const MERGED_RUN_COUNT: usize = 4;
/// Smaller runs count as equal.
const MIN_ITEM_COUNT: u64 = 1024;
const MIN_DELETED_PAGE_COUNT: u64 = 256;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Index {
    pub runs: Vec<Run>,
    merges: Vec<Merge>,
    /// The pages of replaced runs. A later commit deletes them, because this process reads the previous
    /// version until it has finished the commit that replaced them.
    unused_page_ids: Vec<Range<u64>>,
    next_page_id: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Merge {
    /// They stay among the runs until `output` is complete.
    inputs: Vec<Run>,
    output: Run,
    next_partition: u64,
}

impl Index {
    /// Adds the ascending `items`. Those of the rows below `first_row_id` are dropped in time.
    pub fn add_items(
        &mut self,
        connection: &Connection,
        items: &[Item],
        first_row_id: u64,
    ) -> Result<()> {
        let item_count = items.len() as u64;
        self.delete_unused_pages(connection, MIN_DELETED_PAGE_COUNT + item_count / 8)?;
        if item_count > 0 {
            let mut run = self.allocate_run(item_count);
            (0..run.get_partition_count()).try_fold(items, |items, partition| {
                run.write_partition(connection, partition, items)
            })?;
            self.runs.push(run);
        }
        let (forgotten, runs): (Vec<_>, _) = (self.runs.iter())
            .filter(|run| !self.merges.iter().any(|it| it.inputs.contains(run)))
            .partition(|run| run.max_row_id < first_row_id);
        self.remove_runs(&forgotten);
        self.start_merges(runs);
        for mut merge in std::mem::take(&mut self.merges) {
            // At this pace a merge ends before the inputs of the next one of its size exist.
            merge.write_partitions(
                connection,
                1 + 2 * item_count / ITEMS_PER_PARTITION,
                first_row_id,
            )?;
            if merge.next_partition < merge.output.get_partition_count() {
                self.merges.push(merge);
            } else {
                self.remove_runs(&merge.inputs);
                self.runs.push(merge.output);
            }
        }
        Ok(())
    }

    fn start_merges(&mut self, mut runs: Vec<Run>) {
        let get_level = |run: &Run| {
            run.item_count
                .max(MIN_ITEM_COUNT)
                .ilog(MERGED_RUN_COUNT as u64)
        };
        runs.sort_by_key(get_level);
        for inputs in runs.chunk_by(|left, right| get_level(left) == get_level(right)) {
            if inputs.len() >= MERGED_RUN_COUNT {
                let output = self.allocate_run(inputs.iter().map(|it| it.item_count).sum());
                self.merges.push(Merge {
                    inputs: inputs.into(),
                    output,
                    next_partition: 0,
                });
            }
        }
    }

    fn allocate_run(&mut self, max_item_count: u64) -> Run {
        let run = Run::new(self.next_page_id, max_item_count);
        self.next_page_id = run.get_page_ids().end;
        run
    }

    fn remove_runs(&mut self, runs: &[Run]) {
        self.runs.retain(|run| !runs.contains(run));
        self.unused_page_ids
            .extend(runs.iter().map(Run::get_page_ids));
    }

    fn delete_unused_pages(&mut self, connection: &Connection, mut max_count: u64) -> Result<()> {
        let mut statement =
            connection.prepare_cached("DELETE FROM index_pages WHERE id >= ? AND id < ?")?;
        for ids in &mut self.unused_page_ids {
            let count = max_count.min(ids.end - ids.start);
            statement.execute([ids.start, ids.start + count])?;
            (ids.start, max_count) = (ids.start + count, max_count - count);
        }
        self.unused_page_ids.retain(|ids| !ids.is_empty());
        Ok(())
    }
}

impl Merge {
    fn write_partitions(
        &mut self,
        connection: &Connection,
        max_count: u64,
        first_row_id: u64,
    ) -> Result<()> {
        let end = (self.output.get_partition_count()).min(self.next_partition + max_count);
        for partition in std::mem::replace(&mut self.next_partition, end)..end {
            let (keys, mut items) = (self.output.get_partition_keys(partition), Vec::new());
            for input in &self.inputs {
                input.visit_items(connection, &keys, |item| items.push(item))?;
            }
            items.retain(|(_, row_id)| *row_id >= first_row_id);
            // The stable sort merges the inputs' sorted sequences.
            items.sort();
            self.output.write_partition(connection, partition, &items)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use morrow_types::encode;
    use rand::prelude::*;

    use super::*;
    use crate::engine::IndexKey;
    use crate::store::run::RunReader;

    #[test]
    fn index_agrees_with_a_map_across_reloads_during_merges() {
        let connection = Connection::open_in_memory().unwrap();
        connection
            .execute_batch(include_str!("schema.sql"))
            .unwrap();
        let (mut random, mut expected) = (StdRng::seed_from_u64(1), BTreeSet::<Item>::new());
        let (mut bytes, mut reloaded_merge_count) = (encode(&Index::default()), 0);
        for round in 0..100u64 {
            let (mut index, mut items) = (borsh::from_slice::<Index>(&bytes).unwrap(), Vec::new());
            reloaded_merge_count += index.merges.len();
            let mut readers = Vec::from_iter(index.runs.iter().copied().map(RunReader::new));
            let first_row_id = round.saturating_sub(50) * 2000;
            for row_id in round * 3000..(round + 1) * 3000 {
                let new_key = IndexKey(random.random());
                let old_key = expected
                    .range((new_key, 0)..)
                    .next()
                    .map_or(new_key, |it| it.0);
                for key in [new_key, old_key] {
                    let mut row_ids = Vec::new();
                    for reader in &mut readers {
                        reader.find_rows(&connection, key, &mut row_ids).unwrap();
                    }
                    row_ids.retain(|it| *it >= first_row_id);
                    row_ids.sort_unstable();
                    let kept = expected.range((key, first_row_id)..(key, u64::MAX));
                    assert_eq!(row_ids, Vec::from_iter(kept.map(|it| it.1)));
                }
                items.push((if row_id % 4 == 0 { old_key } else { new_key }, row_id));
            }
            items.sort_unstable();
            index.add_items(&connection, &items, first_row_id).unwrap();
            expected.extend(items);
            bytes = encode(&index);
        }
        assert!(reloaded_merge_count > 0);
    }

    #[test]
    fn index_finds_each_key_during_merges_and_takes_under_32_bytes_for_it() {
        let connection = Connection::open_in_memory().unwrap();
        connection
            .execute_batch(include_str!("schema.sql"))
            .unwrap();
        let (mut random, mut index) = (StdRng::seed_from_u64(1), Index::default());
        let (mut keys, mut added_count, mut has_long_merge) = (vec![0, u64::MAX], 0, false);
        for _ in 0..300 {
            keys.extend((0..random.random_range(0..3000)).map(|_| random.random::<u64>()));
            let mut items =
                Vec::from_iter((added_count..keys.len()).map(|it| (IndexKey(keys[it]), it as u64)));
            items.sort_unstable();
            let previous_runs = index.runs.clone();
            index.add_items(&connection, &items, 0).unwrap();
            has_long_merge |= !index.merges.is_empty();
            for (runs, key_count) in [(&previous_runs, added_count), (&index.runs, keys.len())] {
                let mut readers = Vec::from_iter(runs.iter().copied().map(RunReader::new));
                for row_id in (0..100)
                    .map(|_| random.random_range(0..keys.len()))
                    .chain([0, 1])
                {
                    let mut row_ids = Vec::new();
                    for reader in &mut readers {
                        reader
                            .find_rows(&connection, IndexKey(keys[row_id]), &mut row_ids)
                            .unwrap();
                    }
                    assert_eq!(
                        row_ids,
                        Vec::from_iter((row_id < key_count).then_some(row_id as u64))
                    );
                }
            }
            added_count = keys.len();
            assert!(index.runs.len() < 20);
            assert_eq!(
                index.runs.iter().map(|it| it.item_count).sum::<u64>(),
                added_count as u64
            );
        }
        let query = "SELECT (page_count - freelist_count) * 4096 FROM pragma_page_count, pragma_freelist_count";
        let used_bytes: usize = connection.query_one(query, (), |row| row.get(0)).unwrap();
        assert!(
            has_long_merge && used_bytes < 32 * keys.len(),
            "{used_bytes}"
        );
    }
}
