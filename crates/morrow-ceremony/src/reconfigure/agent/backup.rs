//! Runs the operator's `backup_command`.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::reconfigure::KeyStore;

const BACKUP_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn run_backup_command(store: &KeyStore) -> Result<()> {
    let Some((program, arguments)) = store.config.backup_command.split_first() else {
        tracing::warn!("backup_command is not set, so back up the key directory now");
        return Ok(());
    };
    // Its output could hold a key, so none of it is logged.
    let mut child = Command::new(program)
        .args(arguments)
        .env("MORROW_KEY_DIRECTORY", &store.directory)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .context("cannot start backup_command")?;
    let start = Instant::now();
    while start.elapsed() < BACKUP_TIMEOUT {
        if let Some(status) = child.try_wait()? {
            ensure!(status.success(), "backup_command failed with {status}");
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    child.kill()?;
    child.wait()?;
    bail!("backup_command did not finish within {BACKUP_TIMEOUT:?}")
}
