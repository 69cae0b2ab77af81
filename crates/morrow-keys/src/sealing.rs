//! Key files that an operator's command encrypts, for example through an HSM, a KMS or a TPM.
//!
//! A sealed file is the line `morrow-sealed-1 LABEL`, followed by the command's output. The label
//! selects the wrapping key, so that destroying one such key erases every copy of one secret.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, IsTerminal, Read, Write};
use std::num::NonZeroU32;
use std::path::Path;
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use morrow_service::dependencies::Unavailable;
use morrow_service::read_secret_file;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::create_secret_file;

const SEALED_PREFIX: &[u8] = b"morrow-sealed-1 ";
const LABEL_VARIABLE: &str = "MORROW_KEY_LABEL";
/// Below the capacity of a pipe, so that the input can be written before the command starts.
const MAX_SEALED_BYTES: usize = 4000;
const DEFAULT_TIMEOUT_SECONDS: u32 = 20;
/// A shell's codes for a bad program.
const PERMANENT_EXIT_CODES: [i32; 2] = [126, 127];
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A process that the command has started may keep its standard error open.
const DIAGNOSTICS_TIMEOUT: Duration = Duration::from_millis(250);
/// Key files are hexadecimal, and each of their secrets has at least twice this many digits.
const MIN_REDACTED_DIGITS: usize = 32;

/// The commands that this process must not run again, for any key file.
static DENIED_COMMANDS: Mutex<BTreeSet<Vec<String>>> = Mutex::new(BTreeSet::new());

/// A sealing command has reported a wrong PIN. Further attempts could lock the token.
#[derive(Debug)]
pub struct AccessDenied;

impl AccessDenied {
    /// `EX_NOPERM`.
    pub const EXIT_CODE: i32 = 77;
}

impl fmt::Display for AccessDenied {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("access was denied, so this process does not run the command again")
    }
}

/// The `[sealing]` table. Each command is a program with its arguments, and filters standard input
/// to standard output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SealingConfig {
    /// Encrypts with the wrapping key that `MORROW_KEY_LABEL` names.
    pub seal_command: Vec<String>,
    /// Reverses `seal_command`.
    pub unseal_command: Vec<String>,
    /// A command that runs longer is killed. The default is 20.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_seconds: Option<NonZeroU32>,
}

impl SealingConfig {
    /// Replaces the plaintext file at `path` atomically. Returns false if it is already sealed.
    ///
    /// A share under another label is sealed again, because release 0.2.0 gave rival shares one label,
    /// and so one wrapping key.
    pub fn seal_file(&self, path: &Path, label: &str) -> Result<bool> {
        let expected_prefix = if label.starts_with("share-") {
            [SEALED_PREFIX, label.as_bytes(), b"\n"].concat()
        } else {
            SEALED_PREFIX.to_vec()
        };
        if read_secret_file(path)?.starts_with(&expected_prefix) {
            return Ok(false);
        }
        let plaintext = read_sealed_file(path, Some(self))?;
        // A link's target holds the secret.
        let target = fs::canonicalize(path)?;
        let directory = target.with_file_name("");
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(&self.seal_bytes(label, &plaintext)?)?;
        file.as_file().sync_all()?;
        file.persist(target)?;
        File::open(directory)?.sync_all()?;
        Ok(true)
    }

    fn get_timeout(&self) -> Duration {
        let seconds = self
            .timeout_seconds
            .map_or(DEFAULT_TIMEOUT_SECONDS, NonZeroU32::get);
        Duration::from_secs(seconds.into())
    }

    fn seal_bytes(&self, label: &str, plaintext: &[u8]) -> Result<Vec<u8>> {
        let sealed = run_filter(&self.seal_command, label, plaintext, self.get_timeout())
            .context("sealing.seal_command failed")?;
        ensure!(
            *sealed != plaintext,
            "sealing.seal_command returned its input unencrypted"
        );
        ensure!(
            *self.unseal_bytes(label, &sealed)? == plaintext,
            "sealing.unseal_command does not reverse sealing.seal_command"
        );
        Ok([SEALED_PREFIX, label.as_bytes(), b"\n", &sealed].concat())
    }

    fn unseal_bytes(&self, label: &str, sealed: &[u8]) -> Result<Zeroizing<Vec<u8>>> {
        run_filter(&self.unseal_command, label, sealed, self.get_timeout())
            .context("sealing.unseal_command failed")
    }
}

/// Creates a secret file, which is sealed under `label` if `sealing` is set.
pub fn create_sealed_file(
    path: &Path,
    sealing: Option<&SealingConfig>,
    label: &str,
    plaintext: &[u8],
) -> Result<()> {
    match sealing {
        Some(sealing) => create_secret_file(path, sealing.seal_bytes(label, plaintext)?),
        None => create_secret_file(path, plaintext),
    }
}

/// Returns the plaintext of a secret file, whether it is sealed or not.
pub fn read_sealed_file(
    path: &Path,
    sealing: Option<&SealingConfig>,
) -> Result<Zeroizing<Vec<u8>>> {
    let bytes = read_secret_file(path)?;
    let Some(rest) = bytes.strip_prefix(SEALED_PREFIX) else {
        return Ok(bytes);
    };
    let unseal = || {
        let length = rest
            .iter()
            .take_while(|&&byte| byte.is_ascii_alphanumeric() || byte == b'-')
            .count();
        let sealed = rest[length..]
            .strip_prefix(b"\n")
            .context("its label is invalid")?;
        let sealing = sealing.context("the configuration has no [sealing] table")?;
        sealing.unseal_bytes(str::from_utf8(&rest[..length])?, sealed)
    };
    unseal().with_context(|| format!("cannot unseal {}", path.display()))
}

fn run_filter(
    command: &[String],
    label: &str,
    input: &[u8],
    timeout: Duration,
) -> Result<Zeroizing<Vec<u8>>> {
    let (program, arguments) = command.split_first().context("the command is empty")?;
    ensure!(
        input.len() <= MAX_SEALED_BYTES,
        "its input is above the limit of {MAX_SEALED_BYTES} bytes"
    );
    let lock_denied_commands = || DENIED_COMMANDS.lock().expect("no holder panics");
    ensure!(!lock_denied_commands().contains(command), AccessDenied);
    let (reader, mut writer) = io::pipe()?;
    writer.write_all(input)?;
    drop(writer);
    let mut child = (Command::new(program)
        .args(arguments)
        .env(LABEL_VARIABLE, label))
    .stdin(reader)
    .stdout(Stdio::piped())
    .stderr(if io::stderr().is_terminal() {
        // The command may prompt for a PIN.
        Stdio::inherit()
    } else {
        Stdio::piped()
    })
    .spawn()
    .with_context(|| format!("cannot start {program}"))?;
    let (end_sender, end_receiver) = mpsc::channel();
    let last_line = Arc::new(Mutex::new(None));
    let logger = child.stderr.take().map(|pipe| {
        let last_line = last_line.clone();
        std::thread::Builder::new().spawn(move || {
            log_diagnostics(pipe, &last_line);
            end_sender.send(())
        })
    });
    if let Some(Err(error)) = logger {
        tracing::warn!(%error, "cannot log the standard error of a sealing command");
    }
    // The capacity prevents a reallocation, which would leave a copy of the secret.
    let mut output = Zeroizing::new(Vec::with_capacity(2 * MAX_SEALED_BYTES));
    let result = read_until_exit(&mut child, &mut output, timeout);
    if result.is_err() {
        child.kill()?;
        child.wait()?;
    }
    // A failure can end this process, so the lines that explain it are logged first.
    let _ = end_receiver.recv_timeout(DIAGNOSTICS_TIMEOUT);
    let code = result.as_ref().ok().and_then(ExitStatus::code);
    let is_permanent = code.is_some_and(|code| PERMANENT_EXIT_CODES.contains(&code))
        || output.len() > MAX_SEALED_BYTES;
    let mut error = match result {
        Ok(status) if status.success() => return Ok(output),
        Ok(status) => anyhow!("{program} ended with {status}"),
        Err(error) => error,
    };
    // The log level can exclude the warnings.
    if let Some(line) = last_line.lock().expect("no holder panics").take() {
        error = anyhow!("{error:#}; its last line on standard error was {line:?}");
    }
    Err(if code == Some(AccessDenied::EXIT_CODE) {
        lock_denied_commands().insert(command.to_vec());
        error.context(AccessDenied)
    } else if is_permanent {
        error
    } else {
        Unavailable::wrap_error(error)
    })
}

/// Logs each line of `pipe` until its end, without the digits that could be a key.
/// Stores the latest redacted line that is not blank in `last_line`.
fn log_diagnostics(pipe: ChildStderr, last_line: &Mutex<Option<String>>) {
    let (mut reader, mut bytes) = (BufReader::new(pipe), Zeroizing::new(Vec::new()));
    let mut is_continuation = false;
    while let Ok(1..) =
        (reader.by_ref().take(MAX_SEALED_BYTES as u64)).read_until(b'\n', &mut bytes)
    {
        let is_truncated = bytes.len() == MAX_SEALED_BYTES && !bytes.ends_with(b"\n");
        let line = redact_digits(&bytes, is_continuation, is_truncated);
        is_continuation = is_truncated;
        tracing::warn!(line, "a sealing command wrote to standard error");
        if !line.is_empty() {
            *last_line.lock().expect("no holder panics") = Some(line);
        }
        bytes.clear();
    }
}

/// A long line comes in pieces, so a short run of digits at a cut can be a part of a long one.
fn redact_digits(piece: &[u8], is_continuation: bool, is_truncated: bool) -> String {
    let mut runs =
        Vec::from_iter(piece.chunk_by(|a, b| a.is_ascii_hexdigit() && b.is_ascii_hexdigit()));
    let last_index = runs.len().saturating_sub(1);
    for (index, run) in runs.iter_mut().enumerate() {
        let is_at_cut = (is_continuation && index == 0) || (is_truncated && index == last_index);
        if run.len() >= MIN_REDACTED_DIGITS || (is_at_cut && run[0].is_ascii_hexdigit()) {
            *run = b"[redacted]";
        }
    }
    String::from_utf8_lossy(&runs.concat())
        .trim_end()
        .to_owned()
}

/// Does not wait for the end of the pipe, which a process that `child` started may keep open.
fn read_until_exit(
    child: &mut Child,
    output: &mut Vec<u8>,
    timeout: Duration,
) -> Result<ExitStatus> {
    let pipe = child.stdout.take().expect("standard output is piped");
    rustix::io::ioctl_fionbio(&pipe, true)?;
    let (mut pipe, start) = (pipe.take(MAX_SEALED_BYTES as u64 + 1), Instant::now());
    loop {
        let status = child.try_wait()?;
        match pipe.read_to_end(output) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error.into()),
            _ => ensure!(
                output.len() <= MAX_SEALED_BYTES,
                "its output is above the limit of {MAX_SEALED_BYTES} bytes"
            ),
        }
        if let Some(status) = status {
            return Ok(status);
        }
        ensure!(
            start.elapsed() < timeout,
            "it did not end within sealing.timeout_seconds = {}",
            timeout.as_secs()
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}
