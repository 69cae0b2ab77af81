//! Writes records to the timeline file, and keeps one previous file.

use std::fs::{self, File, OpenOptions};
use std::io::{BufWriter, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crossbeam_channel::{Receiver, TryRecvError};
use morrow_types::MAX_TEXT_FILE_BYTES;
use rustix::fs::{Access, access};
use serde::Serialize;

use super::{Header, Record};
use crate::MIB;

/// The last write adds at most a full queue, after which the file must still be readable.
const MAX_FILE_BYTES: u64 = MAX_TEXT_FILE_BYTES - 2 * MIB as u64;
/// A blocking receive would make the consensus thread pay for a wake-up with each record.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const HEADER_PREFIX: &[u8] = br#"{"timeline_version":"#;

/// Runs until the sender is dropped. The file is a diagnostic, so no failure stops the validator.
pub fn write_records(path: &Path, header: &Header, records: &Receiver<Record>) {
    let result = rotate_file(path, header)
        .and_then(|file| append_records(file, path, header, records, MAX_FILE_BYTES));
    if let Err(error) = result {
        let path = path.display();
        tracing::warn!(%path, %error, "cannot write timeline_file; recording stops until a restart");
    }
}

fn append_records(
    mut file: BufWriter<File>,
    path: &Path,
    header: &Header,
    records: &Receiver<Record>,
    max_file_bytes: u64,
) -> Result<()> {
    loop {
        match records.try_recv() {
            Ok(first) => {
                if file.stream_position()? >= max_file_bytes {
                    file = rotate_file(path, header)?;
                }
                for record in [first]
                    .into_iter()
                    .chain(records.try_iter().take(records.len()))
                {
                    write_line(&mut file, &record)?;
                }
                file.flush()?;
            }
            Err(TryRecvError::Empty) => std::thread::sleep(POLL_INTERVAL),
            Err(TryRecvError::Disconnected) => return Ok(()),
        }
    }
}

/// Fails if [`write_records`] could not create `path`. It changes no file.
pub fn check_timeline_file(path: &Path, data_directory: &Path) -> Result<()> {
    check_replaceable(path)?;
    let directory = path.parent().context("it is not a file")?;
    // The start creates the data directory first.
    if directory != data_directory || directory.exists() {
        access(directory.join("."), Access::WRITE_OK | Access::EXEC_OK)?;
    }
    Ok(())
}

fn check_replaceable(path: &Path) -> Result<()> {
    for path in [path, &path.with_added_extension("1")]
        .into_iter()
        .filter(|path| path.exists())
    {
        let mut prefix = Vec::new();
        File::open(path)?
            .take(HEADER_PREFIX.len() as u64)
            .read_to_end(&mut prefix)?;
        ensure!(
            path.is_file() && HEADER_PREFIX.starts_with(&prefix),
            "{} exists and is not a timeline",
            path.display()
        );
    }
    Ok(())
}

/// Renames `path` to `path.1`, and starts a new file. It replaces nothing but a timeline.
fn rotate_file(path: &Path, header: &Header) -> Result<BufWriter<File>> {
    check_replaceable(path)?;
    if path.exists() {
        fs::rename(path, path.with_added_extension("1"))?;
    }
    let file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)?;
    let mut file = BufWriter::new(file);
    write_line(&mut file, header)?;
    file.flush()?;
    Ok(file)
}

fn write_line(file: &mut impl Write, value: &impl Serialize) -> Result<()> {
    serde_json::to_writer(&mut *file, value)?;
    Ok(file.write_all(b"\n")?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::{FORMAT_VERSION, Step, read_file};

    const HEADER: Header = Header {
        timeline_version: FORMAT_VERSION,
        network_id: String::new(),
        validator: 0,
    };

    #[test]
    fn full_file_is_rotated() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("timeline.jsonl");
        let [old, new] = [1, 2].map(|view| Record {
            unix_ms: 0,
            step: Step::Voted { view },
        });
        let mut file = rotate_file(&path, &HEADER).unwrap();
        write_line(&mut file, &old).unwrap();
        let (sender, records) = crossbeam_channel::unbounded();
        sender.send(new.clone()).unwrap();
        drop(sender);
        append_records(file, &path, &HEADER, &records, 80).unwrap();
        assert_eq!(read_file(&path).unwrap(), (HEADER, vec![new]));
        assert_eq!(
            read_file(&directory.path().join("timeline.jsonl.1"))
                .unwrap()
                .1,
            [old]
        );
    }

    #[test]
    fn other_file_is_never_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("validator.key");
        fs::write(&path, "secret").unwrap();
        let error = rotate_file(&path, &HEADER).unwrap_err();
        assert!(error.to_string().contains("is not a timeline"));
        assert_eq!(fs::read(&path).unwrap(), b"secret");
    }
}
