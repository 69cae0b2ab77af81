//! Structured logs on standard error.

use std::backtrace::Backtrace;
use std::borrow::Cow;
use std::io::{IsTerminal, Stderr, stderr};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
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

const MAX_QUEUED_LINES: usize = 2_048;
/// How long a process that is ending waits for standard error to accept its last lines.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

static QUEUE: OnceLock<NonBlocking> = OnceLock::new();
static IS_JSON: AtomicBool = AtomicBool::new(false);

/// The encoding of a log line.
#[derive(Clone, Copy)]
pub enum LogFormat {
    /// For people, with colors on a terminal.
    Text,
    /// One object on each line.
    Json,
}

/// Libraries log only warnings, because their details can hold secrets, and only for debugging,
/// because they quote what strangers send, with no limit on length or rate.
fn create_filter(level: Level) -> Targets {
    Targets::new()
        .with_target("morrow", level)
        .with_default((level >= Level::DEBUG).then_some(Level::WARN))
}

/// Installs the global subscriber.
pub fn initialize_logging(level: Level, format: LogFormat) {
    let filter = create_filter(level);
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(create_writer)
        .with_target(false)
        .log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer
            .with_ansi(stderr().is_terminal())
            .fmt_fields(debug_fn(write_field).delimited(" "))
            .boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(layer.with_filter(filter))
        .init();
    if matches!(format, LogFormat::Json) {
        IS_JSON.store(true, Ordering::Relaxed);
        panic::set_hook(Box::new(|info| {
            let thread = thread::current();
            let name = thread.name().unwrap_or_default();
            write_json_error(&format!("thread '{name}' {info}\n{}", Backtrace::capture()));
        }));
    }
}

/// Returns whether each line of standard error must be a JSON object.
pub fn is_json_format() -> bool {
    IS_JSON.load(Ordering::Relaxed)
}

/// Writes a JSON log line without the queue, which an ending process no longer empties.
pub fn write_json_error(message: &str) {
    let builder = tracing_subscriber::fmt().log_internal_errors(false);
    let builder = builder.with_writer(stderr).with_target(false);
    let subscriber = builder.json().flatten_event(true).finish();
    tracing::subscriber::with_default(subscriber, || tracing::error!("{message}"));
}

/// A value may quote a peer or a file, and must not start a line or control the terminal.
fn write_field(writer: &mut Writer<'_>, field: &Field, value: &dyn fmt::Debug) -> fmt::Result {
    if field.name() != "message" {
        write!(writer, "{field}=")?;
    }
    writer.write_str(&escape_controls(&format!("{value:?}"), &[]))
}

/// Replaces each character that a terminal would interpret, unless it is in `allowed`, with its
/// `\uXXXX` escape. That is also the character's escape in a JSON string, so JSON keeps its value.
pub fn escape_controls<'a>(text: &'a str, allowed: &[char]) -> Cow<'a, str> {
    let needs_escape = |character: char| {
        // The ranges hold the line and paragraph separators and the bidirectional overrides.
        (character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'))
            && !allowed.contains(&character)
    };
    if !text.contains(needs_escape) {
        return text.into();
    }
    let escape = |character: char| {
        if needs_escape(character) {
            format!("\\u{:04x}", u32::from(character))
        } else {
            character.to_string()
        }
    };
    text.chars().map(escape).collect()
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
    schedule_exit(move || crate::signals::exit_process(exit_code));
    drop(flush_guard);
    result
}

/// Calls `exit` if the process still runs after 3 s.
pub fn schedule_exit(exit: impl FnOnce() + Send + 'static) {
    thread::spawn(|| {
        thread::sleep(EXIT_TIMEOUT);
        exit();
    });
}

/// Logs and returns the number of lines that were dropped since the previous call. If this warning
/// is dropped too, the count rises, so it is repeated until it is written.
pub fn report_dropped_lines() -> u64 {
    static REPORTED_COUNT: AtomicUsize = AtomicUsize::new(0);
    let total_count = (QUEUE.get()).map_or(0, |queue| queue.error_counter().dropped_lines());
    let reported_count = REPORTED_COUNT.fetch_max(total_count, Ordering::Relaxed);
    if total_count > reported_count {
        tracing::warn!(
            total_count,
            "log lines were dropped, because standard error is blocked or slow"
        );
    }
    total_count.saturating_sub(reported_count) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn libraries_log_only_for_debugging() {
        for target in ["rustls::msgs::handshake", "h2::proto::ping_pong"] {
            assert!(!create_filter(Level::INFO).would_enable(target, &Level::ERROR));
            assert!(create_filter(Level::DEBUG).would_enable(target, &Level::WARN));
            assert!(!create_filter(Level::TRACE).would_enable(target, &Level::INFO));
        }
        assert!(create_filter(Level::INFO).would_enable("morrow_node::api", &Level::INFO));
    }
}
