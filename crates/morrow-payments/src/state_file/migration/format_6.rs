//! Converts format 6, of release 0.5.0, in place. Only the summary changes, and two tables and two indexes are new.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use morrow_crypto::PublicKey;
use morrow_types::{Height, encode};
use rusqlite::Connection;

use crate::account::Account;
use crate::engine::errors::{Damaged, check_sender};
use crate::engine::summary::{MAY_LACK_ANNOUNCEMENT, NetworkState, Summary};
use crate::state_file::file::FORMAT_VERSION;
use crate::store::{create_missing_tables, read_root, write_root};

/// The fields of [`Summary`] up to `service_marks`. No attempt log exists for a mark of format 6, so
/// its value is irrelevant.
type SummaryPrefix = (
    PublicKey,
    Vec<NetworkState>,
    Option<u32>,
    bool,
    BTreeMap<[u8; 12], [u8; 16]>,
    bool,
    [u64; 2],
    Option<u64>,
    u64,
    Vec<Range<u64>>,
    BTreeMap<u64, u64>,
);

/// `connection` must be in a transaction.
pub fn migrate_format_6(connection: &Connection, account: &Account) -> Result<()> {
    let bytes = read_root(connection)?;
    let mut rest = &bytes[..];
    let (mut prefix, _request_count) =
        <(SummaryPrefix, u64)>::deserialize(&mut rest).context(Damaged)?;
    check_sender(&prefix.0, &account.sender)?;
    // A window forgets an announcement, a skip passes it, and that release lists no announcer.
    let may_lack_announcement = prefix.8 > 0 || account.get_listed_announcer().is_some();
    for network in &mut prefix.1 {
        let has_skipped = network.anchors.trusted_height > Height(1);
        network.set_flag(MAY_LACK_ANNOUNCEMENT, may_lack_announcement || has_skipped);
    }
    let new = Summary::new(account.sender);
    let [first_row_id, next_row_id] = prefix.6;
    let cursor_ms = prefix.1.iter().map(|it| it.timestamp_ms).max();
    let added = (
        new.has_reused_tags,
        new.has_forgotten_losses,
        first_row_id..next_row_id,
        new.late_transfers,
        new.is_backup,
        new.file_identity,
        new.announcement,
        new.announced_cutover,
        new.successor_window_ms,
        new.replacing_generations,
        cursor_ms.filter(|_| prefix.7.is_none()).unwrap_or(0),
        new.file_markers,
    );
    write_root(connection, &[&encode(&(prefix, added)), rest].concat())?;
    create_missing_tables(connection)?;
    Ok(connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
}
