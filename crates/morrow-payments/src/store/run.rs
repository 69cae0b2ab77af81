//! An immutable map from keys to row ids. Keys are uniform, so a key's page follows from its value.
//!
//! A *partition* is a filter and the pages that it covers. It is the unit of a merge and of a filter's
//! load, so neither a commit nor a start depends on the size of a run.

use std::ops::{Range, RangeInclusive};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;

use super::filter::{build_filter, may_contain_key};
use super::page::INDEX_PAGES;
use crate::engine::IndexKey;

/// A key and a row id.
pub type Item = (IndexKey, u64);

/// `key (8) | row id (6)`.
const ITEM_BYTES: usize = 14;
/// With this mean, nearly every page fits into one of SQLite's.
const ITEMS_PER_PAGE: u64 = 245;
const PAGES_PER_PARTITION: u64 = 64;
pub const ITEMS_PER_PARTITION: u64 = ITEMS_PER_PAGE * PAGES_PER_PARTITION;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    salt: u64,
    first_page_id: u64,
    page_count: u64,
    pub item_count: u64,
    pub max_row_id: u64,
}

impl Run {
    /// Returns a run without items, whose partitions must all be written.
    pub fn new(first_page_id: u64, max_item_count: u64) -> Self {
        Self {
            salt: rand::random(),
            first_page_id,
            page_count: max_item_count / ITEMS_PER_PAGE + 1,
            item_count: 0,
            max_row_id: 0,
        }
    }

    pub fn get_partition_count(&self) -> u64 {
        self.page_count.div_ceil(PAGES_PER_PARTITION)
    }

    pub fn get_page_ids(&self) -> Range<u64> {
        self.first_page_id..self.get_page_id(self.page_count - 1) + 1
    }

    pub fn get_partition_keys(&self, partition: u64) -> RangeInclusive<IndexKey> {
        let get_first_key = |page| (u128::from(page) << 64).div_ceil(self.page_count.into());
        let pages = self.get_pages(partition);
        IndexKey(get_first_key(pages.start) as u64)
            ..=IndexKey((get_first_key(pages.end) - 1) as u64)
    }

    /// Writes the first of the ascending `items`, which belong to `partition`, and returns the others.
    pub fn write_partition<'a>(
        &mut self,
        connection: &Connection,
        partition: u64,
        items: &'a [Item],
    ) -> Result<&'a [Item]> {
        let keys = self.get_partition_keys(partition);
        let (mut items, later_items) =
            items.split_at(items.partition_point(|it| keys.contains(&it.0)));
        self.item_count += items.len() as u64;
        self.max_row_id = items.iter().fold(self.max_row_id, |max, it| max.max(it.1));
        let filter = build_filter(items.iter().map(|it| it.0));
        INDEX_PAGES.write_page(connection, self.get_filter_id(partition), self.salt, filter)?;
        for page in self.get_pages(partition) {
            let page_items;
            (page_items, items) =
                items.split_at(items.partition_point(|it| self.get_page(it.0) == page));
            let mut bytes = Vec::with_capacity((page_items.len() + 1) * ITEM_BYTES);
            for (key, row_id) in page_items {
                let item = u128::from(*row_id) << 64 | u128::from(key.0);
                bytes.extend_from_slice(&item.to_le_bytes()[..ITEM_BYTES]);
            }
            INDEX_PAGES.write_page(connection, self.get_page_id(page), self.salt, bytes)?;
        }
        Ok(later_items)
    }

    /// Passes the items with `keys` to `visit`, in ascending order.
    pub fn visit_items(
        &self,
        connection: &Connection,
        keys: &RangeInclusive<IndexKey>,
        mut visit: impl FnMut(Item),
    ) -> Result<()> {
        for page in self.get_page(*keys.start())..=self.get_page(*keys.end()) {
            INDEX_PAGES.read_page(connection, self.get_page_id(page), self.salt, |_, bytes| {
                let items = bytes.as_chunks().0;
                let start = items.partition_point(|it| decode_item(it).0 < *keys.start());
                let items = items[start..].iter().map(decode_item);
                items
                    .take_while(|it| it.0 <= *keys.end())
                    .for_each(&mut visit);
                Some(())
            })?;
        }
        Ok(())
    }

    fn get_page(&self, key: IndexKey) -> u64 {
        ((u128::from(key.0) * u128::from(self.page_count)) >> 64) as u64
    }

    fn get_pages(&self, partition: u64) -> Range<u64> {
        partition * PAGES_PER_PARTITION..self.page_count.min((partition + 1) * PAGES_PER_PARTITION)
    }

    fn get_filter_id(&self, partition: u64) -> u64 {
        self.first_page_id + partition * (PAGES_PER_PARTITION + 1)
    }

    fn get_page_id(&self, page: u64) -> u64 {
        self.get_filter_id(page / PAGES_PER_PARTITION) + 1 + page % PAGES_PER_PARTITION
    }
}

/// A run, with the filters that have been needed.
pub struct RunReader {
    pub run: Run,
    /// By partition.
    filters: Vec<Option<Box<[u8]>>>,
}

impl RunReader {
    pub fn new(run: Run) -> Self {
        Self {
            run,
            filters: vec![None; run.get_partition_count() as usize],
        }
    }

    pub fn find_rows(
        &mut self,
        connection: &Connection,
        key: IndexKey,
        row_ids: &mut Vec<u64>,
    ) -> Result<()> {
        let (run, partition) = (&self.run, self.run.get_page(key) / PAGES_PER_PARTITION);
        let filter = match &mut self.filters[partition as usize] {
            Some(filter) => filter,
            absent => absent.insert(INDEX_PAGES.read_page(
                connection,
                run.get_filter_id(partition),
                run.salt,
                |_, bytes| Some(bytes.into()),
            )?),
        };
        if may_contain_key(filter, key) {
            run.visit_items(connection, &(key..=key), |(_, row_id)| row_ids.push(row_id))?;
        }
        Ok(())
    }
}

fn decode_item(bytes: &[u8; ITEM_BYTES]) -> Item {
    let key = u64::from_le_bytes(bytes.as_chunks().0[0]);
    (
        IndexKey(key),
        u64::from_le_bytes(bytes.as_rchunks().1[0]) >> 16,
    )
}
