//! Immutable byte strings with a checksum. A *salt* enters it, so a page is invalid anywhere else.

use anyhow::Result;
use rusqlite::Connection;

use crate::engine::errors::create_damage_error;

/// The statements of a table of pages.
pub struct PageTable {
    select: &'static str,
    insert: &'static str,
}

/// A read finds the page that has the given row.
pub const ROW_PAGES: PageTable = PageTable {
    select: "SELECT id, page FROM row_pages WHERE id <= ? ORDER BY id DESC LIMIT 1",
    insert: "INSERT OR FAIL INTO row_pages VALUES (?, ?)",
};
pub const INDEX_PAGES: PageTable = PageTable {
    select: "SELECT ?1, page FROM index_pages WHERE id = ?1",
    insert: "INSERT OR FAIL INTO index_pages VALUES (?, ?)",
};
pub const ATTEMPT_PAGES: PageTable = PageTable {
    select: "SELECT ?1, page FROM attempt_pages WHERE id = ?1",
    insert: "INSERT OR FAIL INTO attempt_pages VALUES (?, ?)",
};

impl PageTable {
    pub fn write_page(
        &self,
        connection: &Connection,
        id: u64,
        salt: u64,
        bytes: Vec<u8>,
    ) -> Result<()> {
        (connection.prepare_cached(self.insert)?).execute((id, add_checksum(salt ^ id, bytes)))?;
        Ok(())
    }

    /// `decode` gets the page's id and its verified contents.
    pub fn read_page<T>(
        &self,
        connection: &Connection,
        id: u64,
        salt: u64,
        decode: impl FnOnce(u64, &[u8]) -> Option<T>,
    ) -> Result<T> {
        let value = (connection.prepare_cached(self.select)?).query_row([id], |row| {
            let (id, bytes): (u64, _) =
                (row.get(0)?, row.get_ref(1)?.as_blob().unwrap_or_default());
            Ok(strip_checksum(salt ^ id, bytes).and_then(|bytes| decode(id, bytes)))
        })?;
        value.ok_or_else(|| {
            create_damage_error(format!("page {id} is missing or has a wrong checksum"))
        })
    }
}

pub fn add_checksum(salt: u64, mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(compute_checksum(salt, &bytes));
    bytes
}

pub fn strip_checksum(salt: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = bytes.split_last_chunk()?;
    (*checksum == compute_checksum(salt, contents)).then_some(contents)
}

fn compute_checksum(salt: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}
