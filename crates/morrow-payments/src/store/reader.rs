//! Answers an engine's reads from one version of the pages.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use morrow_crypto::PublicKey;
use morrow_types::Receipt;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rusqlite::Connection;

use super::entries::EntryCodec;
use super::page::{ATTEMPT_PAGES, ROW_PAGES};
use super::run::RunReader;
use super::{Manifest, read_root, receipts};
use crate::Settlement;
use crate::engine::errors::Damaged;
use crate::engine::summary::Summary;
use crate::engine::{AttemptUpdate, Entry, IndexKey, LostRow, RowBounds, Store, StoredReceipt};
use crate::id::Tag;

const MAX_CACHED_ROW_PAGES: usize = 256;

/// Clones share it. Each read must be in a transaction that has found the loaded version or its successor.
#[derive(Clone)]
pub struct StoreReader(Arc<Mutex<Reader>>);

struct Reader {
    connection: Connection,
    sender: PublicKey,
    manifest: Manifest,
    row_ids: std::ops::Range<u64>,
    runs: Vec<RunReader>,
    /// By the id of the first row.
    row_pages: BTreeMap<u64, Vec<Entry>>,
    /// Those of the groups that were read last.
    receipts: Vec<Receipt>,
}

impl StoreReader {
    pub fn new(connection: Connection, sender: PublicKey) -> Self {
        Self(Arc::new(Mutex::new(Reader {
            connection,
            sender,
            manifest: Manifest::default(),
            row_ids: 0..0,
            runs: Vec::new(),
            row_pages: BTreeMap::new(),
            receipts: Vec::new(),
        })))
    }

    pub fn lock_connection(&self) -> MappedMutexGuard<'_, Connection> {
        MutexGuard::map(self.0.lock(), |it| &mut it.connection)
    }

    /// Returns the loaded manifest with a new version.
    pub fn create_next_manifest(&self) -> Manifest {
        Manifest {
            version: rand::random(),
            ..self.0.lock().manifest.clone()
        }
    }

    /// Returns whether the file has the loaded version or `next_version`, and records no damage.
    pub fn is_current(&self, next_version: Option<u64>) -> Result<bool> {
        let reader = self.0.lock();
        let mut query = (reader.connection)
            .prepare_cached("SELECT substr(summary, -8), is_damaged FROM account")?;
        let (version, is_damaged): (_, bool) = query.query_one((), |row| row.try_into())?;
        let version = Some(u64::from_le_bytes(version));
        Ok(!is_damaged && [Some(reader.manifest.version), next_version].contains(&version))
    }

    /// Loads the file's version. If the caller `has_attempts` of the previous one, it gets only their changes.
    pub fn load_version(&self, has_attempts: bool) -> Result<(Summary, AttemptUpdate)> {
        let reader = self.0.lock();
        let (summary, manifest, _): (Summary, Manifest, u64) =
            borsh::from_slice(&read_root(&reader.connection)?).context(Damaged)?;
        let new_ids = (manifest
            .attempt_page_ids
            .strip_prefix(&reader.manifest.attempt_page_ids[..]))
        .filter(|_| has_attempts);
        let mut update = AttemptUpdate {
            is_complete: new_ids.is_none(),
            changes: Vec::new(),
        };
        for &id in new_ids.unwrap_or(&manifest.attempt_page_ids) {
            ATTEMPT_PAGES.read_page(&reader.connection, id, 0, |_, mut bytes| {
                let mut codec = EntryCodec::new(reader.sender);
                while !bytes.is_empty() {
                    let (tag, is_present) = BorshDeserialize::deserialize(&mut bytes).ok()?;
                    let attempt = bool::then(is_present, || codec.decode_entry(&mut bytes));
                    update.changes.push((tag, attempt.transpose().ok()?));
                }
                Some(())
            })?;
        }
        drop(reader);
        self.set_version(&summary, manifest);
        Ok((summary, update))
    }

    pub fn set_version(&self, summary: &Summary, manifest: Manifest) {
        let reader = &mut *self.0.lock();
        reader
            .runs
            .retain(|it| manifest.index.runs.contains(&it.run));
        for run in &manifest.index.runs {
            if !reader.runs.iter().any(|it| it.run == *run) {
                reader.runs.push(RunReader::new(*run));
            }
        }
        reader.receipts.clear();
        (reader.manifest, reader.row_ids) = (manifest, summary.first_row_id..summary.next_row_id);
    }
}

impl Store for StoreReader {
    fn find_rows(&mut self, key: IndexKey, row_ids: &mut Vec<u64>) -> Result<()> {
        let reader = &mut *self.0.lock();
        (reader.runs.iter_mut()).try_for_each(|it| it.find_rows(&reader.connection, key, row_ids))
    }

    fn read_row(&mut self, row_id: u64) -> Result<Entry> {
        let reader = &mut *self.0.lock();
        let select_row = |first_row_id, rows: &[Entry]| {
            rows.get(row_id.checked_sub(first_row_id)? as usize)
                .cloned()
        };
        let cached = reader.row_pages.range(..=row_id).next_back();
        if let Some(row) = cached.and_then(|(id, rows)| select_row(*id, rows)) {
            return Ok(row);
        }
        if reader.row_pages.len() == MAX_CACHED_ROW_PAGES {
            reader.row_pages.clear();
        }
        ROW_PAGES.read_page(&reader.connection, row_id, 0, |id, mut bytes| {
            RowBounds::deserialize(&mut bytes).ok()?;
            let (mut codec, mut rows) = (EntryCodec::new(reader.sender), Vec::new());
            while !bytes.is_empty() {
                rows.push(Entry {
                    row_id: id + rows.len() as u64,
                    ..codec.decode_entry(&mut bytes).ok()?
                });
            }
            select_row(id, reader.row_pages.entry(id).or_insert(rows))
        })
    }

    fn find_first_row(&mut self, bounds: RowBounds) -> Result<u64> {
        let reader = self.0.lock();
        let (mut low, mut high) = (reader.row_ids.start, reader.row_ids.end);
        while low < high {
            let middle = low.midpoint(high);
            let decode = |_, mut bytes: &[u8]| RowBounds::deserialize(&mut bytes).ok();
            match ROW_PAGES
                .read_page(&reader.connection, middle, 0, decode)?
                .reaches(bounds)
            {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        Ok(low)
    }

    fn read_receipt(
        &mut self,
        network_number: u32,
        settlement: Settlement,
    ) -> Result<Option<StoredReceipt>> {
        let reader = &mut *self.0.lock();
        let is_match = |it: &Receipt| {
            it.get_sequence() == settlement.sequence && Settlement::from(it) == settlement
        };
        if !reader.receipts.iter().any(is_match) {
            reader.receipts = receipts::read_nearby_receipts(
                &reader.connection,
                reader.sender,
                network_number,
                settlement,
            )?;
        }
        match reader.receipts.iter().find(|it| is_match(it)) {
            Some(receipt) => Ok(Some(StoredReceipt {
                receipt: receipt.clone(),
                has_valid_checksum: true,
            })),
            None => {
                receipts::read_converted_receipt(&reader.connection, network_number, settlement)
            }
        }
    }

    fn list_lost_rows(&mut self, network_number: u32, tag: Option<&Tag>) -> Result<Vec<LostRow>> {
        receipts::list_lost_rows(&self.lock_connection(), network_number, tag)
    }
}
