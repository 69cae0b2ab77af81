//! The flags that choose the level and the format of logs.

use std::sync::OnceLock;

use morrow_service::logging;
use tracing::Level;

static FLAGS: OnceLock<[String; 2]> = OnceLock::new();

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

pub fn initialize(arguments: &Arguments) {
    let (format, format_name) = match arguments.log_format {
        LogFormat::Text => (logging::LogFormat::Text, "text"),
        LogFormat::Json => (logging::LogFormat::Json, "json"),
    };
    logging::initialize_logging(arguments.log_level, format);
    let level_name = arguments.log_level.as_str().to_lowercase();
    FLAGS.get_or_init(|| {
        [
            format!("--log-level={level_name}"),
            format!("--log-format={format_name}"),
        ]
    });
}

/// Returns the flags that make another process log as this one does.
pub fn list_flags() -> &'static [String] {
    FLAGS
        .get()
        .expect("logging is initialized before any command runs")
}
