//! `morrow confirm-time`.

use std::path::PathBuf;
use std::time::SystemTime;

use morrow_node::Config;

use crate::output::print_line;

/// State that this machine's clock is right, after an outage of over a day or a forward step
///
/// Block time follows the clocks once a quorum's operators have done so. It never goes back, so read
/// TIME from another source than this machine. The validator may be running or stopped.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's config.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The present time in UTC, to within two minutes, such as 2027-03-01T09:30:00Z
    #[arg(value_parser = humantime::parse_rfc3339_weak)]
    time: SystemTime,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config)?;
    morrow_node::confirm_time(&config.data_directory, arguments.time)?;
    print_line(format_args!(
        "Confirmed that the time is {}",
        humantime::format_rfc3339_seconds(arguments.time)
    ))
}
