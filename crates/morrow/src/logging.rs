//! Structured logs on standard error.

use std::io::{IsTerminal, Stderr, stderr};
use std::sync::OnceLock;
use std::time::Duration;
use std::{fmt, panic, process, thread};

use anyhow::Result;
use tracing::Level;
use tracing::field::Field;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::{Writer, debug_fn};
use tracing_subscriber::fmt::writer::EitherWriter;
use tracing_subscriber::prelude::*;

use crate::output::escape_controls;

const MAX_QUEUED_LINES: usize = 2_048;
/// How long a process that is ending waits for standard error to accept its last lines.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

static QUEUE: OnceLock<NonBlocking> = OnceLock::new();

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
#[group(id = "logging")]
pub struct Arguments {
    /// The most detailed level to log: error, warn, info, debug or trace
    #[arg(long, global = true, value_name = "LEVEL", default_value = "info")]
    log_level: Level,
    /// The format of the logs on standard error
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

/// Installs the global subscriber. Libraries log warnings only, because their details can hold secrets.
pub fn initialize(arguments: &Arguments) {
    let filter = Targets::new()
        .with_target("morrow", arguments.log_level)
        .with_default(arguments.log_level.min(Level::WARN));
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(create_writer)
        .with_target(false)
        .log_internal_errors(false);
    let layer = match arguments.log_format {
        LogFormat::Text => layer
            .with_ansi(stderr().is_terminal())
            .fmt_fields(debug_fn(write_field).delimited(" "))
            .boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(layer.with_filter(filter))
        .init();
}

/// A value may quote a peer or a file, and must not start a line or control the terminal.
fn write_field(writer: &mut Writer<'_>, field: &Field, value: &dyn fmt::Debug) -> fmt::Result {
    if field.name() != "message" {
        write!(writer, "{field}=")?;
    }
    writer.write_str(&escape_controls(&format!("{value:?}"), &[]))
}

fn create_writer() -> EitherWriter<NonBlocking, Stderr> {
    match QUEUE.get() {
        Some(queue) => EitherWriter::A(queue.clone()),
        None => EitherWriter::B(stderr()),
    }
}

/// Runs `body`, the rest of the process's work, so that a blocked standard error delays neither a
/// thread that logs nor the exit. Lines that do not fit in the queue are dropped.
pub fn run_with_log_queue(body: impl FnOnce() -> Result<()>) -> Result<()> {
    let (queue, flush_guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .thread_name("logging")
        .finish(stderr());
    QUEUE.set(queue).expect("a process has one log queue");
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        schedule_exit(|| process::abort());
        print_panic(info);
    }));
    let result = body();
    let exit_code = i32::from(result.is_err());
    schedule_exit(move || process::exit(exit_code));
    drop(flush_guard);
    result
}

fn schedule_exit(exit: impl FnOnce() + Send + 'static) {
    thread::spawn(|| {
        thread::sleep(EXIT_TIMEOUT);
        exit();
    });
}

/// Returns the number of lines that did not fit in the queue.
pub fn count_dropped_lines() -> u64 {
    (QUEUE.get()).map_or(0, |queue| queue.error_counter().dropped_lines() as u64)
}
