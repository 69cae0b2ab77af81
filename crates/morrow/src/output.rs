//! Results on standard output, errors on standard error, and exit codes.

use std::fmt;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use morrow_service::dependencies::RetriesExhausted;
use morrow_service::logging::{escape_controls, is_json_format, write_json_error};

/// `EX_TEMPFAIL`. A supervisor restarts a service that exits with it.
const TEMPORARY_FAILURE_CODE: u8 = 75;

static WAS_OUTPUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// The loader calls this before Rust's runtime, which replaces a closed descriptor with `/dev/null`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe code runs before the runtime")]
#[used]
// SAFETY: the entry is a C function that ignores its arguments, cannot unwind and needs no runtime.
#[unsafe(link_section = ".init_array")]
static OUTPUT_CHECK: extern "C" fn() = {
    extern "C" fn check_output() {
        let result = std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned();
        WAS_OUTPUT_CLOSED.store(result.is_err(), Ordering::Relaxed);
    }
    check_output
};

/// Arguments that parse but cannot be used together. It ends the process with exit code 2.
#[derive(Debug)]
pub struct UsageError(pub String);

/// The reader of standard output has exited, as `head` does. It ends the process quietly.
#[derive(Debug)]
struct OutputClosed;

impl fmt::Display for UsageError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for UsageError {}

impl fmt::Display for OutputClosed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("standard output is closed")
    }
}

/// Prints text and a line end, with control characters escaped. Unlike `println!`, it does not
/// panic on a closed pipe.
pub fn print_line(line: impl fmt::Display) -> anyhow::Result<()> {
    // One write, so that a reader that exits after the first line cannot fail the later ones.
    write_output(escape_controls(&format!("{line}\n"), &['\n', '\t']).as_bytes())
}

/// Writes `bytes` to standard output as they are.
pub fn write_output(bytes: &[u8]) -> anyhow::Result<()> {
    anyhow::ensure!(
        !WAS_OUTPUT_CLOSED.load(Ordering::Relaxed),
        "cannot write to standard output: the process was started without one"
    );
    io::stdout().write_all(bytes).map_err(convert_write_error)
}

fn convert_write_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => anyhow::anyhow!(OutputClosed),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Prints `error` with its causes and returns the exit code.
pub fn report_error(error: &anyhow::Error) -> u8 {
    if !error.is::<OutputClosed>() {
        write_error(&format!("{error:#}"));
    }
    if error.is::<RetriesExhausted>() || error.is::<crate::upgrade::SwitchError>() {
        return TEMPORARY_FAILURE_CODE;
    }
    let is_usage_error = error.is::<UsageError>() || error.is::<morrow_ceremony::InvalidArgument>();
    if is_usage_error { 2 } else { 1 }
}

fn write_error(message: &str) {
    let message = escape_controls(message, &['\n']);
    if is_json_format() {
        return write_json_error(&message);
    }
    // A message can quote its input, so no line of it may pass for a line of a result.
    let message = message.replace('\n', "\nerror: ");
    // No other channel remains if standard error is closed too.
    let _ = writeln!(io::stderr(), "error: {message}");
}

/// Prints an error of the argument parser, which quotes an invalid value without escaping it.
pub fn report_parse_error(error: &clap::Error) -> u8 {
    let _ = write!(
        io::stderr(),
        "{}",
        escape_controls(&error.to_string(), &['\n'])
    );
    2
}
