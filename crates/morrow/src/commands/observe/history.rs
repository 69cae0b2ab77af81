//! The flags that say how long an observer keeps blocks, and where it archives them.

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_crypto::PublicKey;
use morrow_node::{ArchiveConfig, ArchiveUrl, ReplicaOptions};
use morrow_types::ValidatorIndex;

use crate::client::key_file::parse_public_key;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "History")]
pub struct HistoryArguments {
    /// Delete blocks that are older than this. With an archive, only once it has them [default: inf]
    #[arg(long, value_name = "HOURS", value_parser = parse_hours, conflicts_with = "to_height")]
    retention_hours: Option<f64>,
    /// The archive: s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(
        long,
        value_name = "URL",
        requires = "archive_role",
        conflicts_with = "to_height"
    )]
    archive_url: Option<ArchiveUrl>,
    /// Upload every block, and sign the catalog with this key. A missing file is created
    #[arg(
        long,
        value_name = "FILE",
        group = "archive_role",
        requires = "archive_url"
    )]
    archive_key: Option<PathBuf>,
    /// Only read the archive, which a node of your own bank signs with this key
    #[arg(long, value_name = "KEY", group = "archive_role", requires = "archive_url", value_parser = parse_public_key)]
    archive_signer: Option<PublicKey>,
    /// Lower blocks are not uploaded, served or repaired [default: 1]
    #[arg(long, value_name = "H", requires = "archive_url")]
    archive_first_height: Option<NonZeroU64>,
}

impl HistoryArguments {
    pub fn create_options(&self, validator: Option<ValidatorIndex>) -> ReplicaOptions {
        let hours = self.retention_hours.filter(|it| it.is_finite());
        ReplicaOptions {
            validator,
            retention_ms: hours.map(|it| (it * 3_600_000.0) as u64),
            archive: self.archive_url.clone().map(|url| ArchiveConfig {
                url,
                key_file: self.archive_key.clone(),
                signer: self.archive_signer,
                first_height: self.archive_first_height,
            }),
        }
    }
}

fn parse_hours(text: &str) -> Result<f64> {
    let hours = text.parse()?;
    ensure!(hours > 0.0, "expected above 0");
    Ok(hours)
}
