//! An installed binary of another protocol version: its check, and its execution.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};

use super::get_protocol_version;
use super::trusted_path::{PathError, check_trusted_path};

/// Holds `PROCESS_ID:VERSION`. The process id keeps child processes from applying it to themselves.
const SELECTION_VARIABLE: &str = "MORROW_SELECTED_PROTOCOL";
/// Leaves time for several slow sealing commands.
const CHECK_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_OUTPUT_BYTES: u64 = 1 << 20;
/// How much of the end of a failed check's output is reported.
const MAX_CAUSE_BYTES: usize = 1000;

/// Why the binary of a protocol version cannot take over.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReleaseError {
    #[error("its check has not finished")]
    Unchecked,
    #[error("the file does not exist")]
    Missing,
    #[error("an unprivileged user could replace it: {0}")]
    Untrusted(PathError),
    #[error("it cannot be executed: {0}")]
    NotExecutable(io::Error),
    #[error("its check did not end within {CHECK_TIMEOUT:?}")]
    TimedOut,
    #[error("its check did not confirm the protocol version ({status}): {cause}")]
    Refused { status: ExitStatus, cause: String },
}

impl ReleaseError {
    /// Returns whether the check has met a wrong PIN.
    pub(super) fn is_access_denied(&self) -> bool {
        matches!(self, Self::Refused { status, .. } if status.code() == Some(crate::sealing::ACCESS_DENIED_EXIT_CODE))
    }

    /// Returns the kind of the error, which discloses no path and no output.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Unchecked => "unchecked-binary",
            Self::Missing => "missing-binary",
            Self::Untrusted(_) => "untrusted-binary",
            Self::NotExecutable(_) | Self::TimedOut | Self::Refused { .. } => "failed-check",
        }
    }
}

/// The location of the binary of one protocol version. The file need not exist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    protocol_version: u32,
    path: PathBuf,
}

impl Release {
    /// `path` must be absolute.
    pub(super) fn new(protocol_version: u32, path: PathBuf) -> Self {
        Self {
            protocol_version,
            path,
        }
    }

    pub(super) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Words `error` for an operator.
    pub fn describe_error(&self, error: &ReleaseError) -> String {
        let (path, version) = (self.path.display(), self.protocol_version);
        format!("cannot use {path} for protocol {version}: {error}")
    }

    /// Fails unless the file exists and only a privileged user can have installed it.
    pub(super) fn check_path(&self) -> Result<(), ReleaseError> {
        check_trusted_path(&self.path).map_err(|error| match error {
            PathError::Unreadable(cause) if cause.kind() == ErrorKind::NotFound => {
                ReleaseError::Missing
            }
            PathError::Unreadable(cause) => ReleaseError::NotExecutable(cause),
            error => ReleaseError::Untrusted(error),
        })
    }

    fn create_command(&self, arguments: &[OsString]) -> Result<Command, ReleaseError> {
        self.check_path()?;
        let mut command = Command::new(&self.path);
        command.args(arguments);
        Ok(command)
    }

    /// Asks the binary whether it could take over if it were executed with `arguments`.
    /// Cancelling the call kills the check.
    pub(super) async fn run_check(&self, arguments: &[OsString]) -> Result<(), ReleaseError> {
        let mut command = self.create_command(arguments)?;
        command.args(["--check-protocol", &self.protocol_version.to_string()]);
        let result = tokio::time::timeout(CHECK_TIMEOUT, collect_output(command)).await;
        let output =
            (result.map_err(|_| ReleaseError::TimedOut)?).map_err(ReleaseError::NotExecutable)?;
        // The exit code alone would accept any program that ignores its arguments.
        let verdict = summarize_output(&output.stdout);
        if output.status.success() && verdict == format_check_success(self.protocol_version) {
            return Ok(());
        }
        let mut causes = [verdict, summarize_output(&output.stderr)].into_iter();
        Err(ReleaseError::Refused {
            status: output.status,
            cause: (causes.find(|text| !text.is_empty())).unwrap_or("it printed nothing".into()),
        })
    }

    /// Replaces this process with the binary, and returns only if that fails. Every descriptor but
    /// the standard streams is closed, which releases the ports and the data directory's lock.
    pub fn execute(&self, arguments: &[OsString]) -> ReleaseError {
        let selection = format!("{}:{}", std::process::id(), self.protocol_version);
        match self.create_command(arguments) {
            Ok(mut command) => {
                ReleaseError::NotExecutable(command.env(SELECTION_VARIABLE, selection).exec())
            }
            Err(error) => error,
        }
    }
}

/// Returns the whole standard output of a successful check, without its line end.
pub fn format_check_success(protocol_version: u32) -> String {
    format!("prepared for protocol {protocol_version}")
}

/// Fails unless this binary speaks `expected_version`.
pub(super) fn check_own_version(expected_version: u32) -> anyhow::Result<()> {
    let (release, version) = (env!("CARGO_PKG_VERSION"), get_protocol_version());
    anyhow::ensure!(
        version == expected_version,
        "the binary installed for protocol {expected_version} is release {release}, which speaks protocol {version}"
    );
    Ok(())
}

/// Returns the protocol version for which an earlier binary has executed this one.
pub(super) fn read_selected_version() -> Option<u32> {
    let selection = std::env::var(SELECTION_VARIABLE).ok()?;
    let version = selection.strip_prefix(&format!("{}:", std::process::id()))?;
    version.parse().ok()
}

async fn collect_output(command: Command) -> io::Result<std::process::Output> {
    let mut child = tokio::process::Command::from(command)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let stdout = read_pipe(child.stdout.take().expect("standard output is piped"));
    let stderr = read_pipe(child.stderr.take().expect("standard error is piped"));
    let (stdout, stderr, status) = tokio::try_join!(stdout, stderr, child.wait())?;
    Ok(std::process::Output {
        status,
        stdout,
        stderr,
    })
}

async fn read_pipe(pipe: impl AsyncRead + Unpin) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    pipe.take(MAX_OUTPUT_BYTES).read_to_end(&mut bytes).await?;
    Ok(bytes)
}

/// Returns the end of `output` as one line.
fn summarize_output(output: &[u8]) -> String {
    let end = String::from_utf8_lossy(&output[output.len().saturating_sub(MAX_CAUSE_BYTES)..]);
    Vec::from_iter(end.split_whitespace()).join(" ")
}
