//! Reads state files of formats 1 and 2, and the `.pending` files beside them.
//!
//! Such a state file has one JSON value on each line. A header names the network of the entries
//! that follow it, and a later entry for a reference replaces an earlier one.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, TransferId};
use serde::Deserialize;

use super::replace_file;
use crate::Reference;
use crate::account::Account;
use crate::engine::errors::check_sender;
use crate::engine::{Engine, Entry, Settlement};
use crate::payment::truncate_digest;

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
pub fn migrate_json_lines(path: &Path, account: &Arc<Account>, is_adopted: bool) -> Result<()> {
    let file = File::open(path)?;
    (file.try_lock()).context("an older release is submitting a file with this key")?;
    let metadata = file.metadata()?;
    let identity = FileIdentity {
        inode: metadata.ino(),
        created_at: metadata.created().ok(),
    };
    replace_file(path, account, |engine, _| {
        engine.summary.may_lack_random_ids = true;
        let (header, used_numbers) = copy_entries(&file, engine)?;
        // Its ids are random, so the log cannot tell which references a copy lacks.
        ensure!(
            is_adopted || header.file == Some(identity),
            "it is a copy in format {}, and rows that were paid since it was made would be paid again. If it is current and the original will not be used again, run `morrow reconcile --adopt-state {}`",
            header.format_version,
            account.network.id
        );
        Ok(used_numbers)
    })
}

/// Returns the last header, and the numbers of the networks that the headers name.
fn copy_entries(file: &File, engine: &mut Engine) -> Result<(Header, Vec<u32>)> {
    let (mut reader, mut bytes) = (BufReader::new(file), Vec::new());
    let (mut last_header, mut used_numbers) = (None, Vec::new());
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
                check_sender(&header.sender, &engine.account.sender)?;
                if let Some(id) = &header.network_id {
                    engine.network_number = engine.add_network(*id);
                    used_numbers.push(engine.network_number);
                }
                last_header = Some(header);
            }
            (_, None) => break,
            (Ok(Line::Entry((reference, binding))), _) => {
                copy_entry(engine, Reference(reference), binding)?;
            }
            (Ok(Line::Blank), _) => {}
            // An incomplete last line was never synced, so nothing was sent because of it.
            (Err(_), _) if !bytes.ends_with(b"\n") => {}
            (Err(error), _) => bail!(
                "line {line_number} is damaged ({error}); repair that line, because without it a transfer could be paid again"
            ),
        }
    }
    Ok((last_header.context("it is not a state file. Name the right one with --state, restore a backup, or pass --adopt-state with a --state path that does not exist")?, used_numbers))
}

fn parse_line(bytes: &[u8]) -> serde_json::Result<Line> {
    match bytes.trim_ascii_start().first() {
        None => Ok(Line::Blank),
        Some(b'{') => serde_json::from_slice(bytes).map(Line::Header),
        Some(_) => serde_json::from_slice(bytes).map(Line::Entry),
    }
}

/// The old formats hold one entry for each spelling and network, and each is kept.
fn copy_entry(engine: &mut Engine, reference: Reference, binding: Binding) -> Result<()> {
    let Binding {
        id,
        digest,
        ordered,
    } = binding;
    let account = engine.account.clone();
    let (tag_key, network_number) = (&account.tag_key, engine.network_number);
    let mut tag = tag_key.derive_tag(&reference.normalize());
    let is_other = |entry: Entry| {
        (entry.reference.as_ref(), entry.network_number) != (Some(&reference), network_number)
    };
    if engine.get_entry(&tag)?.is_some_and(is_other) {
        tag = tag_key.derive_migrated_tag(&engine.get_network(network_number).id, &reference);
    }
    if let Some(earlier) = engine.get_entry(&tag)? {
        engine.remove_entry(&earlier);
    }
    engine.insert_entry(Entry {
        tag,
        reference: Some(reference),
        settlement: ordered.map(|LogPosition { height, sequence }| Settlement {
            sender: engine.account.sender,
            id,
            height,
            sequence,
        }),
        ..Entry::new(network_number, id, truncate_digest(digest))
    });
    Ok(())
}

/// Copies each `STATE.DIGEST.pending` file, which holds one id, and returns their paths.
pub fn copy_pending_files(state_path: &Path, engine: &mut Engine) -> Result<Vec<PathBuf>> {
    let (state_path, mut paths) = (std::path::absolute(state_path)?, Vec::new());
    for directory_entry in fs::read_dir(state_path.with_file_name(""))? {
        let path = directory_entry?.path();
        let stem = path.with_extension("");
        let digest = stem
            .extension()
            .and_then(|name| hex::decode(name.as_encoded_bytes()).ok()?.try_into().ok());
        let is_pending = path
            .extension()
            .is_some_and(|extension| extension == "pending")
            && stem.with_extension("") == state_path;
        let Some(digest) = digest.filter(|_| is_pending) else {
            continue;
        };
        let mut migrate = || {
            let text = fs::read_to_string(&path)?;
            // The id was synced before it was sent, so an empty file stands for nothing.
            if !text.is_empty() {
                let id: TransferId = text.trim().parse()?;
                engine
                    .summary
                    .interrupted_payments
                    .insert(digest, *id.as_bytes());
            }
            anyhow::Ok(())
        };
        migrate().with_context(|| format!("cannot migrate {}", path.display()))?;
        paths.push(path);
    }
    Ok(paths)
}
