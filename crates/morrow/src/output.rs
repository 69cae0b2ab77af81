//! Results on standard output, errors on standard error, and exit codes.

use std::fmt;
use std::io::{self, Write};
use std::process::ExitCode;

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

/// Prints one line. Unlike `println!`, it does not panic on a closed pipe.
pub fn print_line(line: impl fmt::Display) -> anyhow::Result<()> {
    writeln!(io::stdout().lock(), "{line}").map_err(convert_write_error)
}

/// Writes `bytes` to standard output as they are.
pub fn write_output(bytes: &[u8]) -> anyhow::Result<()> {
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
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    if !error.is::<OutputClosed>() {
        // No other channel remains if standard error is closed too.
        let _ = writeln!(io::stderr(), "error: {error:#}");
    }
    ExitCode::from(if error.is::<UsageError>() { 2 } else { 1 })
}
