//! The file `protocol-version`, which names the latest protocol whose binary has used a directory.
//!
//! It is the only stored file that an earlier binary must still understand. The key directory has a
//! copy, because its files outlive a wipe of the data directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use morrow_types::read_text_file;

use crate::Config;

const FILE_NAME: &str = "protocol-version";
/// The version of directories without the file. No earlier release can select a binary.
const UNRECORDED_VERSION: u32 = 5;

fn list_paths(data_directory: &Path, key_file: &Path) -> [PathBuf; 2] {
    [
        data_directory.join(FILE_NAME),
        key_file.with_file_name(FILE_NAME),
    ]
}

/// A damaged file counts as absent. That is safe, because every binary refuses the stored formats
/// that it does not know, and casts no vote in an epoch of a later protocol.
fn read_version(path: &Path) -> u32 {
    let text = read_text_file(path).unwrap_or_default();
    parse_version(&text).unwrap_or(UNRECORDED_VERSION)
}

/// The version is written twice, so that a changed digit cannot select another binary.
fn format_version(version: u32) -> String {
    format!("{version} {version}\n")
}

fn parse_version(text: &str) -> Option<u32> {
    let (first, second) = text.trim().split_once(' ')?;
    first.parse().ok().filter(|_| first == second)
}

/// Returns the highest version that either directory records.
pub(super) fn read_recorded_version(data_directory: &Path, key_file: &Path) -> u32 {
    let [data, keys] = list_paths(data_directory, key_file).map(|path| read_version(&path));
    data.max(keys)
}

/// Makes earlier binaries pass every later command to the binary of `version`. Call it before the
/// first write in a format that they cannot read. It never lowers a recorded version.
///
/// A failure is only logged, so that a full volume or a read-only key directory prevents no start.
pub fn record_protocol_version(config: &Config, version: u32) {
    for path in list_paths(&config.data_directory, &config.key_file) {
        if read_version(&path) < version
            && let Err(error) = write_version(&path, version)
        {
            tracing::warn!(path = %path.display(), %error, "cannot record the protocol version");
        }
    }
}

fn write_version(path: &Path, version: u32) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut options = File::options();
    options.write(true).create(true).truncate(true).mode(0o600);
    let mut file = options.open(&temporary_path)?;
    file.write_all(format_version(version).as_bytes())?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NetworkLayout;

    #[test]
    fn version_never_falls_and_survives_damage_to_one_copy() {
        let directory = tempfile::tempdir().unwrap();
        let mut config = NetworkLayout::new(4, 7000, None).unwrap().create_config(0);
        config.resolve_paths(directory.path());
        fs::create_dir(&config.data_directory).unwrap();
        let paths = list_paths(&config.data_directory, &config.key_file);
        let read = || read_recorded_version(&config.data_directory, &config.key_file);

        record_protocol_version(&config, UNRECORDED_VERSION);
        assert!(!paths[0].exists() && !paths[1].exists());
        record_protocol_version(&config, 7);
        record_protocol_version(&config, 6);
        // Release 0.4.1 reads these bytes.
        assert_eq!(fs::read(&paths[0]).unwrap(), b"7 7\n");
        fs::write(&paths[0], "9 7\n").unwrap();
        assert_eq!(read(), 7);
        fs::remove_file(&paths[1]).unwrap();
        assert_eq!(read(), UNRECORDED_VERSION);
    }
}
