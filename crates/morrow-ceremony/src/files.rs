//! Public files that are written again, or read from an untrusted directory.

use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use morrow_types::{Genesis, read_text_file};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Returns the contents of a JSON file.
pub fn format_json(value: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

/// Parses the JSON file at `path` and passes it to `validate`. `name` describes it in errors.
pub fn load_json<T: DeserializeOwned, U>(
    path: &Path,
    name: &str,
    validate: impl FnOnce(T) -> Result<U>,
) -> Result<U> {
    let text = read_text_file(path)?;
    let parse = || validate(serde_json::from_str(&text)?);
    parse().with_context(|| format!("invalid {name} {}", path.display()))
}

/// Reads at most `max_bytes` of a regular file. A link or a pipe could disclose a file or block.
pub fn read_untrusted_file(path: &Path, max_bytes: usize) -> Result<Vec<u8>> {
    // The type is checked on the open file, because the path can be replaced at any time.
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = match rustix::fs::open(path, flags, Mode::empty()) {
        Err(Errno::LOOP) => bail!("it is a symbolic link"),
        descriptor => File::from(descriptor?),
    };
    ensure!(file.metadata()?.is_file(), "it is not a regular file");
    read_prefix(file, max_bytes)
}

pub fn read_prefix(file: File, max_bytes: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(max_bytes as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub fn strip_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}

pub fn sync_parent(path: &Path) -> Result<()> {
    Ok(File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?)
}

/// Succeeds if the file is already gone, because the validator erases secrets concurrently.
pub fn delete_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot delete {}", path.display()))
        }
        _ => sync_parent(path),
    }
}

/// Writes a public file atomically. The rename replaces a damaged copy, and does not follow a
/// symbolic link of that name.
pub fn replace_file(directory: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    let path = directory.join(name);
    let write = || {
        let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o644)))
            .tempfile_in(directory)?;
        file.write_all(bytes)?;
        // This also reports the errors that a network file system would defer to `close`.
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Atomically replaces the genesis file at `path`, or the file that it links to.
pub fn replace_genesis_file(path: &Path, genesis: &Genesis) -> Result<()> {
    let path =
        fs::canonicalize(path).with_context(|| format!("cannot resolve {}", path.display()))?;
    let name = (path.file_name().and_then(|name| name.to_str()))
        .with_context(|| format!("{} has no UTF-8 file name", path.display()))?;
    replace_file(
        &path.with_file_name(""),
        name,
        format_json(genesis)?.as_bytes(),
    )
}
