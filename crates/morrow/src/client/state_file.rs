//! An account's append-only record of the id that each reference was given before it was sent.
//!
//! It has one JSON value on each line. A header names the network of the entries that follow it.
//! A later entry for a reference replaces an earlier one.
//!
//! Only `keygen` creates the file unasked. A missing or copied file may lack payments, so it is
//! refused until the user adopts it.

use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, TransferId};
use serde::{Deserialize, Serialize};

/// Version 1 has one header and no optional fields.
const STATE_FORMAT_VERSION: u32 = 2;
const REWRITE_BUFFER_BYTES: u64 = 1 << 20;
/// Above what `submit` appends between two syncs: 60,000 entries of at most 1.1 KB.
const MAX_UNSYNCED_BYTES: u64 = 128 << 20;

/// Survives a rename within a file system, and differs in a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FileIdentity {
    inode: u64,
    /// Some file systems do not record it.
    created_at: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    format_version: u32,
    /// `keygen` knows no network.
    network_id: Option<Digest>,
    sender: PublicKey,
    file: Option<FileIdentity>,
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
    /// Covers the row without its reference, so that a changed reference is detected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordered: Option<LogPosition>,
}

/// Which state file to open, and for whom.
#[derive(Clone, Copy)]
pub struct StateOptions<'a> {
    pub path: &'a Path,
    pub network_id: Digest,
    pub sender: PublicKey,
    /// The user confirms that the missing or copied file lacks no payment.
    pub is_adopted: bool,
}

/// An open state file, locked against other processes.
pub struct StateFile {
    writer: BufWriter<File>,
}

/// Returns the default path of the state file of the key file at `key_path`.
pub fn get_state_path(key_path: &Path) -> PathBuf {
    key_path.with_added_extension("state")
}

/// Makes the creation or removal of the file at `path` durable.
pub fn sync_parent_directory(path: &Path) -> std::io::Result<()> {
    File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}

/// Writes the end of the file again. After a failed sync in an earlier run, the page cache can hold
/// entries that never reached the disk, and a sync alone would skip them.
pub fn rewrite_file(path: &Path, length: u64) -> std::io::Result<()> {
    // On Linux, a descriptor in append mode ignores the offset of a write.
    let file = OpenOptions::new().read(true).write(true).open(path)?;
    let start = length.saturating_sub(MAX_UNSYNCED_BYTES);
    for offset in (start..length).step_by(REWRITE_BUFFER_BYTES as usize) {
        let mut buffer = vec![0; REWRITE_BUFFER_BYTES.min(length - offset) as usize];
        file.read_exact_at(&mut buffer, offset)?;
        file.write_all_at(&buffer, offset)?;
    }
    Ok(())
}

impl StateFile {
    /// Creates the state file of a new account. Fails if `path` exists.
    pub fn create(path: &Path, sender: PublicKey) -> Result<()> {
        let create = || -> Result<()> {
            let file = create_open_options().create_new(true).open(path)?;
            let header = Header::new(&file, None, sender)?;
            Self::start(file, path, Some(header)).map(drop)
        };
        create().with_context(|| format!("cannot create state file {}", path.display()))
    }

    /// Opens the file, and passes the entries of the network to `handle_entry`, oldest first.
    pub fn open(options: StateOptions, handle_entry: impl FnMut(String, Binding)) -> Result<Self> {
        Self::open_with(options, handle_entry)
            .with_context(|| format!("cannot use state file {}", options.path.display()))
    }

    fn open_with(options: StateOptions, handle_entry: impl FnMut(String, Binding)) -> Result<Self> {
        let StateOptions {
            path, is_adopted, ..
        } = options;
        ensure!(
            is_adopted || path.try_exists()?,
            "it is missing, and without it earlier rows would be paid again. Restore it or name it with --state. If this key has never paid a file, pass --adopt-state once"
        );
        let file = create_open_options().create(is_adopted).open(path)?;
        file.try_lock()
            .context("another process is submitting a file with this key")?;
        let header = Header::new(&file, Some(options.network_id), options.sender)?;
        let (last_header, length) = read_entries(&file, &header, handle_entry)?;
        let is_original = last_header.is_some_and(|last| last.file == header.file);
        match (is_original, is_adopted) {
            (false, false) => bail!(
                "it is a copy, and rows that were paid since it was made would be paid again. If it is current and the original will not be used again, pass --adopt-state once"
            ),
            // Otherwise the flag could stay in a script, where it would turn the check off.
            (true, true) => bail!("it is already adopted; run the command without --adopt-state"),
            _ => {}
        }
        file.set_len(length)?;
        rewrite_file(path, length)?;
        Self::start(file, path, (last_header != Some(header)).then_some(header))
    }

    fn start(file: File, path: &Path, header: Option<Header>) -> Result<Self> {
        let mut state = Self {
            writer: BufWriter::new(file),
        };
        if let Some(header) = header {
            state.append_line(&header)?;
        }
        // A killed run may have left entries that are readable and not yet durable.
        state.sync()?;
        sync_parent_directory(path)?;
        Ok(state)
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

impl Header {
    fn new(file: &File, network_id: Option<Digest>, sender: PublicKey) -> Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self {
            format_version: STATE_FORMAT_VERSION,
            network_id,
            sender,
            file: Some(FileIdentity {
                inode: metadata.ino(),
                created_at: metadata.created().ok(),
            }),
        })
    }
}

fn create_open_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).append(true).mode(0o600);
    options
}

enum Line {
    Header(Header),
    Entry(String, Binding),
    Blank,
}

fn parse_line(bytes: &[u8]) -> serde_json::Result<Line> {
    match bytes.trim_ascii_start().first() {
        None => Ok(Line::Blank),
        Some(b'{') => serde_json::from_slice(bytes).map(Line::Header),
        Some(_) => serde_json::from_slice(bytes)
            .map(|(reference, binding)| Line::Entry(reference, binding)),
    }
}

/// Returns the last header and the length of the complete lines. An incomplete last line was never
/// synced, so nothing was sent because of it.
fn read_entries(
    mut file: &File,
    expected: &Header,
    mut handle_entry: impl FnMut(String, Binding),
) -> Result<(Option<Header>, u64)> {
    let (mut reader, mut bytes) = (BufReader::new(file), Vec::new());
    let (mut last_header, mut length) = (None::<Header>, 0);
    for line_number in 1.. {
        bytes.clear();
        if reader.read_until(b'\n', &mut bytes)? == 0 {
            break;
        }
        let has_line_end = bytes.ends_with(b"\n");
        match (parse_line(&bytes), last_header) {
            (Ok(Line::Header(header)), _) => {
                check_header(&header, expected)?;
                last_header = Some(header);
            }
            (_, None) => bail!("it is not a state file"),
            (Ok(Line::Entry(reference, binding)), Some(header)) => {
                if header.network_id == expected.network_id {
                    handle_entry(reference, binding);
                }
            }
            (Ok(Line::Blank), _) => {}
            (Err(_), _) if !has_line_end => break,
            (Err(error), _) => bail!(
                "line {line_number} is damaged ({error}); restore the file, because without it the transfers would be paid again"
            ),
        }
        length += bytes.len() as u64;
        if !has_line_end {
            // An editor may have removed the line end of an entry that was synced and sent.
            file.write_all(b"\n")?;
            return Ok((last_header, length + 1));
        }
    }
    Ok((last_header, length))
}

fn check_header(header: &Header, expected: &Header) -> Result<()> {
    ensure!(
        (1..=STATE_FORMAT_VERSION).contains(&header.format_version),
        "format_version is {}, expected at most {STATE_FORMAT_VERSION}",
        header.format_version
    );
    ensure!(
        header.sender == expected.sender,
        "it is for key {}, expected {}",
        header.sender,
        expected.sender
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const SENDER: PublicKey = PublicKey([1; 32]);

    fn create_options(path: &Path) -> StateOptions<'_> {
        StateOptions {
            path,
            network_id: Digest::ZERO,
            sender: SENDER,
            is_adopted: false,
        }
    }

    /// Appends an entry for each of `references`, and returns the references of earlier entries.
    fn append_entries(options: StateOptions, references: &[&str]) -> Result<Vec<String>> {
        let binding = Binding {
            id: TransferId::new(1, &[2; 10]),
            digest: Digest([3; 32]),
            fingerprint: Some(4),
            ordered: None,
        };
        let mut earlier = Vec::new();
        let mut state = StateFile::open(options, |reference, _| earlier.push(reference))?;
        for reference in references {
            state.append(reference, &binding)?;
        }
        state.sync().map(|()| earlier)
    }

    fn write_state(path: &Path) -> String {
        StateFile::create(path, SENDER).unwrap();
        append_entries(create_options(path), &["a", "b"]).unwrap();
        fs::read_to_string(path).unwrap()
    }

    #[track_caller]
    fn assert_refused(options: StateOptions, expected: &str) {
        let contents = fs::read(options.path).ok();
        let message = format!("{:#}", append_entries(options, &[]).unwrap_err());
        assert!(message.contains(expected), "{message}");
        assert_eq!(fs::read(options.path).ok(), contents);
    }

    #[test]
    fn cut_at_any_byte_keeps_every_complete_entry() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let text = write_state(&path);
        for length in text.find('\n').unwrap()..=text.len() {
            fs::write(&path, &text[..length]).unwrap();
            append_entries(create_options(&path), &["c"]).unwrap();
            let mut expected = ["a", "b"][..text[..length].matches(']').count()].to_vec();
            expected.push("c");
            let references = append_entries(create_options(&path), &[]).unwrap();
            assert_eq!(references, expected, "length {length}");
        }
    }

    #[test]
    fn each_network_has_its_own_entries() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        write_state(&path);
        let first = create_options(&path);
        let second = StateOptions {
            network_id: Digest([1; 32]),
            ..first
        };
        assert!(append_entries(second, &["c"]).unwrap().is_empty());
        assert_eq!(append_entries(first, &["d"]).unwrap(), ["a", "b"]);
        assert_eq!(append_entries(second, &[]).unwrap(), ["c"]);
    }

    #[test]
    fn missing_or_copied_file_is_refused_until_it_is_adopted() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path, missing_path] =
            ["state", "copy", "missing"].map(|name| directory.path().join(name));
        fs::write(&copy_path, write_state(&path)).unwrap();
        for (path, expected, entry_count) in
            [(&copy_path, "is a copy", 2), (&missing_path, "missing", 0)]
        {
            let options = create_options(path);
            let adopting = StateOptions {
                is_adopted: true,
                ..options
            };
            assert_refused(options, expected);
            assert_eq!(append_entries(adopting, &[]).unwrap().len(), entry_count);
            assert_refused(adopting, "already adopted");
            assert_eq!(append_entries(options, &[]).unwrap().len(), entry_count);
        }
    }

    #[test]
    fn version_1_file_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let (digest, id) = (Digest::ZERO, TransferId::new(1, &[2; 10]));
        let text = format!(
            r#"{{"format_version":1,"network_id":"{digest}","sender":"{SENDER}"}}
["a",{{"id":"{id}","digest":"{digest}"}}]"#
        );
        fs::write(&path, text).unwrap();
        let options = StateOptions {
            is_adopted: true,
            ..create_options(&path)
        };
        assert_eq!(append_entries(options, &[]).unwrap(), ["a"]);
    }

    #[test]
    fn locked_foreign_or_damaged_file_is_refused_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let (text, options) = (write_state(&path), create_options(&path));
        let holder = StateFile::open(options, |_, _| {}).unwrap();
        assert_refused(options, "another process");
        drop(holder);
        let sender = PublicKey([2; 32]);
        assert_refused(StateOptions { sender, ..options }, "is for key");
        for (contents, expected) in [
            (text.replace("[\"a", "?"), "line 3 is damaged"),
            ("notes".to_owned(), "not a state file"),
            (String::new(), "is a copy"),
        ] {
            fs::write(&path, &contents).unwrap();
            assert_refused(options, expected);
        }
    }
}
