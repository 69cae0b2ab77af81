//! Converts state files of formats 1 and 2, and the `.pending` files beside them.
//!
//! Such a state file has one JSON value on each line. A header names the network of the entries
//! that follow it, and a later entry for a reference replaces an earlier one.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, TransferId};
use rusqlite::Connection;
use serde::Deserialize;

use super::file::{build_database, check_sender, sync_parent_directory};
use super::{Account, Entry, Settlement, Tables};
use crate::Reference;
use crate::id::Tag;
use crate::payment::truncate_digest;
use crate::similarity::Similarity;

/// Survives a rename within a file system, and differs in a copy.
#[derive(Clone, Copy, PartialEq, Deserialize)]
struct FileIdentity {
    inode: u64,
    created_at: Option<SystemTime>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    format_version: u32,
    network_id: Option<Digest>,
    sender: PublicKey,
    file: Option<FileIdentity>,
}

#[derive(Deserialize)]
struct LogPosition {
    height: Height,
    sequence: u64,
}

#[derive(Deserialize)]
struct Binding {
    id: TransferId,
    digest: Digest,
    ordered: Option<LogPosition>,
}

enum Line {
    Header(Header),
    Entry((Box<str>, Binding)),
    Blank,
}

/// Replaces the file at `path` atomically. After an error it is unchanged.
pub fn migrate_state_file(path: &Path, account: &Account, is_adopted: bool) -> Result<()> {
    let file = File::open(path)?;
    (file.try_lock()).context("an older release is submitting a file with this key")?;
    let metadata = file.metadata()?;
    let identity = FileIdentity {
        inode: metadata.ino(),
        created_at: metadata.created().ok(),
    };
    let database = build_database(path, &account.sender, |connection| {
        let (header, written_ms) = copy_entries(&file, Tables::new(connection, account)?)?;
        // Its ids are random, so the log cannot tell which references a copy lacks.
        ensure!(
            is_adopted || header.file == Some(identity),
            "it is a copy in format {}, and rows that were paid since it was made would be paid again. If it is current and the original will not be used again, pass --adopt-state once",
            header.format_version
        );
        connection.execute_batch(
            "UPDATE networks SET paid_count = (SELECT count(height) FROM payments WHERE network = number)",
        )?;
        Ok(written_ms)
    })?;
    database.persist(path).map_err(|cause| cause.error)?;
    tracing::info!("migrated {} to the current format", path.display());
    sync_parent_directory(path)
}

/// Returns the last header, and the latest time at which the file is known to have been written.
fn copy_entries(file: &File, mut tables: Tables) -> Result<(Header, u64)> {
    let (mut reader, mut bytes) = (BufReader::new(file), Vec::new());
    let (mut last_header, mut written_ms) = (None, 0);
    for line_number in 1.. {
        bytes.clear();
        if reader.read_until(b'\n', &mut bytes)? == 0 {
            break;
        }
        match (parse_line(&bytes), last_header) {
            (Ok(Line::Header(header)), _) => {
                let version = header.format_version;
                ensure!(
                    matches!(version, 1 | 2),
                    "format_version is {version}, expected 1 or 2"
                );
                check_sender(&header.sender, &tables.account.sender)?;
                if let Some(id) = &header.network_id {
                    tables.network_number = tables.add_network(id)?;
                }
                if let Some(created_at) = header.file.and_then(|file| file.created_at) {
                    let created_ms = created_at
                        .duration_since(SystemTime::UNIX_EPOCH)?
                        .as_millis();
                    written_ms = written_ms.max(created_ms.try_into()?);
                }
                last_header = Some(header);
            }
            (_, None) => break,
            (Ok(Line::Entry((reference, binding))), _) => {
                // The id of an unordered transfer may come from a wrong clock.
                if binding.ordered.is_some() {
                    written_ms = written_ms.max(binding.id.get_created_ms());
                }
                copy_entry(&tables, Reference(reference), binding)?;
            }
            (Ok(Line::Blank), _) => {}
            // An incomplete last line was never synced, so nothing was sent because of it.
            (Err(_), _) if !bytes.ends_with(b"\n") => {}
            (Err(error), _) => bail!(
                "line {line_number} is damaged ({error}); repair that line, because without it a transfer could be paid again"
            ),
        }
    }
    Ok((last_header.context("it is not a state file. Name the right one with --state, restore a backup, or pass --adopt-state with a --state path that does not exist")?, written_ms))
}

fn parse_line(bytes: &[u8]) -> serde_json::Result<Line> {
    match bytes.trim_ascii_start().first() {
        None => Ok(Line::Blank),
        Some(b'{') => serde_json::from_slice(bytes).map(Line::Header),
        Some(_) => serde_json::from_slice(bytes).map(Line::Entry),
    }
}

fn copy_entry(tables: &Tables, reference: Reference, binding: Binding) -> Result<()> {
    let Binding {
        id,
        digest,
        ordered,
    } = binding;
    let (tag, similarity) = (choose_tag(tables, &reference)?, Similarity::new(&reference));
    let entry = Entry {
        row_id: None,
        reference: Some(reference),
        network_number: tables.network_number,
        id,
        digest: truncate_digest(digest),
        fingerprint: None,
        needs_proof: ordered.is_none(),
        settlement: ordered.map(|LogPosition { height, sequence }| Settlement {
            id,
            height,
            sequence,
        }),
    };
    tables
        .put_entry(&tag, &entry, similarity.stored_key)
        .map(drop)
}

/// The old formats hold one entry for each spelling and network, and each is kept.
fn choose_tag(tables: &Tables, reference: &Reference) -> Result<Tag> {
    Ok(match tables.find_entry(reference)? {
        (_, Some(entry)) if !tables.is_exact_match(&entry, reference) => {
            tables.derive_exact_tag(reference)?
        }
        (tag, _) => tag,
    })
}

/// Moves each `STATE.DIGEST.pending` file, which holds one id, into the database.
pub fn migrate_pending_files(state_path: &Path, connection: &Connection) -> Result<()> {
    let state_path = std::path::absolute(state_path)?;
    for directory_entry in fs::read_dir(state_path.with_file_name(""))? {
        let path = directory_entry?.path();
        let stem = path.with_extension("");
        let digest = stem
            .extension()
            .and_then(|name| hex::decode(name.as_encoded_bytes()).ok());
        let is_pending = path
            .extension()
            .is_some_and(|extension| extension == "pending")
            && stem.with_extension("") == state_path;
        let Some(digest) = digest.filter(|_| is_pending) else {
            continue;
        };
        let migrate = || {
            let text = fs::read_to_string(&path)?;
            // The id was synced before it was sent, so an empty file stands for nothing.
            if !text.is_empty() {
                let id: TransferId = text.trim().parse()?;
                let statement = "INSERT OR REPLACE INTO interrupted_payments VALUES (?, ?)";
                connection.execute(statement, (digest, id.as_bytes()))?;
            }
            anyhow::Ok(fs::remove_file(&path)?)
        };
        migrate().with_context(|| format!("cannot migrate {}", path.display()))?;
    }
    Ok(())
}
