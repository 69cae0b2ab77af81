//! The part of `config.toml` that every release understands, and the binaries that it leads to.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use morrow_types::read_text_file;
use serde::Deserialize;

use super::get_protocol_version;
use super::release::{Release, check_own_version, read_selected_version};
use super::version_file::{read_recorded_version, record_protocol_version};
use crate::Config;

const DEFAULT_RELEASES_DIRECTORY: &str = "/usr/local/lib/morrow";
const DIRECTORY_PREFIX: &str = "protocol-";
const BINARY_NAME: &str = "morrow";

/// Unlike [`Config`], it ignores unknown keys, which a later release may have added.
#[derive(Deserialize)]
pub(super) struct Installation {
    data_directory: PathBuf,
    key_file: PathBuf,
    #[serde(default = "get_default_releases_directory")]
    releases_directory: PathBuf,
}

fn get_default_releases_directory() -> PathBuf {
    DEFAULT_RELEASES_DIRECTORY.into()
}

impl Installation {
    pub fn load(config_path: &Path) -> Result<Self> {
        let relative: Self = toml::from_str(&read_text_file(config_path)?)?;
        let directory = std::path::absolute(config_path)?.with_file_name("");
        Ok(Self {
            data_directory: directory.join(relative.data_directory),
            key_file: directory.join(relative.key_file),
            releases_directory: directory.join(relative.releases_directory),
        })
    }

    pub fn from_config(config: &Config) -> Result<Self> {
        let releases_directory = config.releases_directory.clone();
        Ok(Self {
            data_directory: config.data_directory.clone(),
            key_file: config.key_file.clone(),
            releases_directory: std::path::absolute(
                releases_directory.unwrap_or_else(get_default_releases_directory),
            )?,
        })
    }

    pub fn get_release(&self, protocol_version: u32) -> Release {
        let name = format!("{DIRECTORY_PREFIX}{protocol_version}/{BINARY_NAME}");
        Release::new(protocol_version, self.releases_directory.join(name))
    }

    /// Returns the protocol versions that have a directory.
    pub fn list_versions(&self) -> BTreeSet<u32> {
        let entries = self.releases_directory.read_dir().into_iter().flatten();
        let names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
        (names.filter_map(|name| name.strip_prefix(DIRECTORY_PREFIX)?.parse().ok())).collect()
    }

    fn read_recorded_version(&self) -> u32 {
        read_recorded_version(&self.data_directory, &self.key_file)
    }
}

/// Returns the later release that has used the files of the member at `config_path`, and so must
/// run in place of this one. It writes nothing.
///
/// Fails if this binary was itself selected, for a version that it does not speak. It would
/// otherwise execute itself for ever, or convert the files to a release that nobody has approved.
pub fn select_release(config_path: &Path) -> Result<Option<Release>> {
    read_selected_version().map_or(Ok(()), check_own_version)?;
    // A pipe can be read only once. The command itself reports an invalid file.
    let installation = (config_path.is_file()).then(|| Installation::load(config_path));
    let Some(Ok(installation)) = installation else {
        return Ok(None);
    };
    let version = installation.read_recorded_version();
    Ok((version > get_protocol_version()).then(|| installation.get_release(version)))
}

/// Records this binary's version if an earlier one has executed it. Call it before any step that
/// can fail, because the earlier binary may not retry what this one does.
pub fn record_selected_version(config_path: &Path) -> Result<()> {
    if let Some(version) = read_selected_version() {
        record_protocol_version(&Config::load(config_path)?, version);
    }
    Ok(())
}

/// Fails unless the validator at `config_path` already runs `protocol_version` or a later one, or
/// the binary that is installed for it passes its check. It must not be called inside a runtime.
pub fn check_installed_release(config_path: &Path, protocol_version: u32) -> Result<()> {
    let installation = Installation::load(config_path)?;
    if protocol_version <= installation.read_recorded_version() {
        return Ok(());
    }
    let release = installation.get_release(protocol_version);
    let arguments = ["validator".into(), "--config".into(), config_path.into()];
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let result = (builder.enable_all().build()?).block_on(release.run_check(&arguments));
    result.map_err(|error| anyhow!(release.describe_error(&error)))
}
