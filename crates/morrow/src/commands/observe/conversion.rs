//! Keeps `--fill-validator` from writing a format that the validator's own binary cannot read.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use morrow_client::Connector;
use morrow_storage::{FileDisk, STORAGE_FORMAT_VERSION, VoteLog};
use morrow_types::Network;
use tokio::time::timeout;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const ADVICE: &str = "could not open the directory afterwards. Fill it with the validator's own binary, or pass --convert-directory if the validator starts with this release";

/// Fails if `directory` has an earlier format. If it has none, the release of `sources` decides.
pub async fn check_release(
    directory: &Path,
    network: &Network,
    sources: &[Connector],
) -> Result<()> {
    if directory.exists()
        && let Some(version) =
            VoteLog::read_format_version(FileDisk::open_read_only(directory)?, network)?
    {
        ensure!(
            version == STORAGE_FORMAT_VERSION,
            "{} has format version {version}, expected {STORAGE_FORMAT_VERSION}; its release {ADVICE}",
            directory.display()
        );
        return Ok(());
    }
    let calls = (sources.iter()).map(|it| timeout(STATUS_TIMEOUT, it.get_status()));
    for (source, status) in sources.iter().zip(join_all(calls).await) {
        ensure!(
            !matches!(status, Ok(Ok(status)) if status.generation.is_empty()),
            "{} runs a release before 0.5.0, which {ADVICE}",
            source.get_url()
        );
    }
    Ok(())
}
