//! Carries the operator's confirmation of the wall clock to the validator, through a file.

use std::fs::{File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use humantime::format_rfc3339_seconds;
use morrow_core::Input;
use morrow_types::{
    Generation, Network, UnconfirmedTime, is_time_confirmed, needs_time_confirmation,
};

use crate::clock::read_unix_ms;
use crate::driver::InputSender;
use crate::snapshot::Snapshot;

/// In the data directory. It holds the confirmed reading of the wall clock, in Unix milliseconds.
const FILE_NAME: &str = "confirmed-time";
/// Leaves the operator time to read another clock and to type the command.
const MAX_STATEMENT_ERROR: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Confirms this machine's wall clock to the validator of `data_directory`, which may be running.
/// Fails unless that clock agrees with `true_time`.
pub fn confirm_time(data_directory: &Path, true_time: SystemTime) -> Result<()> {
    let now = SystemTime::now();
    let difference = (now.duration_since(true_time)).unwrap_or_else(|error| error.duration());
    ensure!(
        difference <= MAX_STATEMENT_ERROR,
        "this machine's clock shows {}, which is over {MAX_STATEMENT_ERROR:?} from {}; nothing is confirmed",
        format_rfc3339_seconds(now),
        format_rfc3339_seconds(true_time),
    );
    let path = data_directory.join(FILE_NAME);
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(data_directory)?;
        writeln!(
            file,
            "{}",
            now.duration_since(SystemTime::UNIX_EPOCH)?.as_millis()
        )?;
        // The validator's user must be able to read a file that root wrote.
        file.as_file()
            .set_permissions(Permissions::from_mode(0o644))?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(File::open(data_directory)?.sync_all()?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Fails if `generation` advances block time by over a day, unless the operator has confirmed the
/// wall clock, against which an approval checks the generation's time.
pub fn check_generation_time(
    data_directory: &Path,
    network: &Network,
    generation: &Generation,
) -> Result<()> {
    let block_ms = (generation.get_kept_header()).map_or(0, |header| header.timestamp_ms);
    if !needs_time_confirmation(block_ms, generation.min_timestamp_ms) {
        return Ok(());
    }
    let path = data_directory.join(FILE_NAME);
    let operator_ms =
        read_confirmation(&path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        is_time_confirmed(network, operator_ms, read_unix_ms()),
        "the generation resumes over a day after its kept block; run `morrow confirm-time` if this machine's clock is right, or else correct the clocks and propose again"
    );
    Ok(())
}

fn read_confirmation(path: &Path) -> Result<Option<u64>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?.trim().parse()?)),
    }
}

/// Passes the confirmation in `data_directory` to the machine, whenever it changes.
pub(crate) fn poll_confirmations(data_directory: &Path, inputs: &InputSender) -> ! {
    let (path, mut previous) = (data_directory.join(FILE_NAME), Ok(None));
    loop {
        let current = read_confirmation(&path).map_err(|error| error.to_string());
        match &current {
            _ if current == previous => {}
            Ok(None) => {}
            &Ok(Some(unix_ms)) => inputs.send(Input::ConfirmTime { unix_ms }),
            Err(error) => tracing::warn!(error, "cannot read {}", path.display()),
        }
        previous = current;
        std::thread::sleep(POLL_INTERVAL);
    }
}

impl Snapshot {
    /// Returns what the operator must do about the clocks. It fails `/readyz` even while clients
    /// are served, because their receipts may be misdated.
    pub fn describe_unconfirmed_time(&self) -> Option<String> {
        let problem = match self.status.unconfirmed_time? {
            // While blocks continue, only this validator's clock is wrong, which has its own alert.
            UnconfirmedTime::Jump { .. } if self.is_ready() => return None,
            UnconfirmedTime::Jump { block_ms } => format!(
                "this machine's clock is over max_outage_seconds or over a day after the last block, of {}, or over the step budget if that block records a step of the clocks",
                format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(block_ms))
            ),
            UnconfirmedTime::Step { lag_ms } => format!(
                "the validators' clocks have stepped forward, and receipts are dated {} s before them",
                lag_ms / 1000
            ),
        };
        Some(format!(
            "{problem}; correct the clock, or run `morrow confirm-time` if it is right"
        ))
    }

    /// Returns why `/readyz` fails.
    pub fn describe_readiness_failure(&self) -> Option<String> {
        (self.describe_unconfirmed_time()).or_else(|| self.describe_unready_reason())
    }
}
