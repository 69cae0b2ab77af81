//! The append-only file that binds each reference to an id before its transfer is sent.
//!
//! It has one JSON value on each line: a header, then entries. A later entry for a reference
//! replaces an earlier one.

use std::collections::HashMap;
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, TransferId};
use serde::{Deserialize, Serialize};

const STATE_FORMAT_VERSION: u32 = 1;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    format_version: u32,
    network_id: Digest,
    sender: PublicKey,
}

/// Where a verified receipt placed a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub height: Height,
    pub sequence: u64,
}

/// What is known about one reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Binding {
    pub id: TransferId,
    /// Covers the id and the row, so that an edited row or a damaged id is detected.
    pub digest: Digest,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordered: Option<LogPosition>,
}

/// An open state file, locked against other processes.
pub struct StateFile {
    writer: BufWriter<File>,
}

impl StateFile {
    /// Opens or creates the file, and returns the latest binding of each reference.
    pub fn open(
        path: &Path,
        network_id: Digest,
        sender: PublicKey,
    ) -> Result<(Self, HashMap<String, Binding>)> {
        let header = Header {
            format_version: STATE_FORMAT_VERSION,
            network_id,
            sender,
        };
        Self::open_with(path, &header)
            .with_context(|| format!("cannot use state file {}", path.display()))
    }

    fn open_with(path: &Path, header: &Header) -> Result<(Self, HashMap<String, Binding>)> {
        let file = OpenOptions::new()
            .read(true)
            .append(true)
            .create(true)
            .open(path)?;
        file.try_lock()
            .context("another process is submitting this file")?;
        let (bindings, length) = read_bindings(&file, header)?;
        file.set_len(length)?;
        let mut state = Self {
            writer: BufWriter::new(file),
        };
        if length == 0 {
            state.append_line(header)?;
        }
        // A killed run may have left entries that are readable and not yet durable.
        state.sync()?;
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
        Ok((state, bindings))
    }

    /// The entry is durable only after [`Self::sync`].
    pub fn append(&mut self, reference: &str, binding: &Binding) -> Result<()> {
        self.append_line(&(reference, binding))
    }

    pub fn sync(&mut self) -> Result<()> {
        let result = self
            .writer
            .flush()
            .and_then(|()| self.writer.get_ref().sync_data());
        result.context("cannot sync the state file")
    }

    fn append_line(&mut self, value: &impl Serialize) -> Result<()> {
        writeln!(self.writer, "{}", serde_json::to_string(value)?)
            .context("cannot write the state file")
    }
}

/// Also returns the length of the complete lines. An incomplete last line was never synced, so
/// nothing was sent because of it.
fn read_bindings(file: &File, expected: &Header) -> Result<(HashMap<String, Binding>, u64)> {
    let (mut reader, mut line) = (BufReader::new(file), Vec::new());
    let (mut bindings, mut length) = (HashMap::new(), 0);
    for line_number in 1.. {
        line.clear();
        reader.read_until(b'\n', &mut line)?;
        let describe_damage = || {
            format!(
                "line {line_number} is damaged; restore the file, because without it the transfers would be paid again"
            )
        };
        if !line.ends_with(b"\n") {
            let is_header_prefix = serde_json::to_vec(expected)?.starts_with(&line);
            ensure!(
                line_number > 1 || is_header_prefix,
                "it is not a state file"
            );
            // An editor may have removed the line end of an entry that was synced and sent.
            if let Ok((reference, binding)) = serde_json::from_slice(&line) {
                bindings.insert(reference, binding);
                (&mut &*file).write_all(b"\n")?;
                length += line.len() as u64 + 1;
            }
            break;
        }
        if line_number == 1 {
            let header: Header = serde_json::from_slice(&line).context("it is not a state file")?;
            ensure!(
                header == *expected,
                "it is for another network, key or format: {header:?}, expected {expected:?}"
            );
        } else if !line.trim_ascii().is_empty() {
            let (reference, binding) =
                serde_json::from_slice(&line).with_context(describe_damage)?;
            bindings.insert(reference, binding);
        }
        length += line.len() as u64;
    }
    Ok((bindings, length))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: PublicKey = PublicKey([1; 32]);

    fn create_binding(number: u8) -> Binding {
        Binding {
            id: TransferId::new(1, &[number; 10]),
            digest: Digest([number; 32]),
            ordered: None,
        }
    }

    fn write_state(path: &Path) -> Vec<u8> {
        let (mut state, _) = StateFile::open(path, Digest::ZERO, SENDER).unwrap();
        state.append("a", &create_binding(1)).unwrap();
        state.append("b", &create_binding(2)).unwrap();
        state.sync().unwrap();
        std::fs::read(path).unwrap()
    }

    #[test]
    fn cut_at_any_byte_keeps_every_complete_entry() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let bytes = write_state(&path);
        for length in 0..=bytes.len() {
            std::fs::write(&path, &bytes[..length]).unwrap();
            let (mut state, _) = StateFile::open(&path, Digest::ZERO, SENDER).unwrap();
            state.append("c", &create_binding(3)).unwrap();
            drop(state);
            let (_, bindings) = StateFile::open(&path, Digest::ZERO, SENDER).unwrap();
            let complete_count = bytes[..length].iter().filter(|byte| **byte == b']').count();
            assert_eq!(bindings.len(), complete_count + 1, "length {length}");
            assert_eq!(bindings["c"], create_binding(3));
        }
    }

    #[test]
    fn locked_foreign_or_damaged_file_is_refused_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let text = String::from_utf8(write_state(&path)).unwrap();
        let get_error = |sender| {
            format!(
                "{:#}",
                StateFile::open(&path, Digest::ZERO, sender).err().unwrap()
            )
        };
        let holder = StateFile::open(&path, Digest::ZERO, SENDER).unwrap();
        assert!(get_error(SENDER).contains("another process"));
        drop(holder);
        assert!(get_error(PublicKey([2; 32])).contains("another network, key or format"));
        for (contents, expected) in [
            (text.replace("[\"a", "?"), "line 2 is damaged"),
            ("notes".to_owned(), "not a state file"),
        ] {
            std::fs::write(&path, &contents).unwrap();
            assert!(get_error(SENDER).contains(expected));
            assert_eq!(std::fs::read_to_string(&path).unwrap(), contents);
        }
    }
}
