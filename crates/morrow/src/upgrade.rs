//! Passes the process to the binary of a later protocol version: at its start, or at a handover.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use morrow_keys::AccessDenied;
use morrow_node::{Release, check_takeover, format_check_success, select_release};
use morrow_service::signals::{ReloadSignal, exit_on_stop_signal};

use crate::network::process::NodeArguments;
use crate::output::print_line;

/// Lets the runtime deliver a stop signal that has already arrived.
const SIGNAL_DELIVERY_TIMEOUT: Duration = Duration::from_millis(2);

/// Executes the later release that has used the files which `--config` names, if there is one.
///
/// It precedes the parsing of the arguments, which may be valid only for that release.
pub fn execute_selected_release() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1));
    let Some(config_path) = find_config_path(&arguments) else {
        return Ok(());
    };
    let cause = match select_release(config_path) {
        Ok(None) => return Ok(()),
        Ok(Some(release)) => release.describe_error(&release.execute(&arguments)),
        Err(error) => format!("{error:#}"),
    };
    bail!(
        "this member's files need the binary of another protocol version, but {cause}. The command has had no effect; install that binary, and repeat it with the same flags"
    )
}

fn find_config_path(arguments: &[OsString]) -> Option<&Path> {
    let mut values = arguments
        .iter()
        .enumerate()
        .filter_map(
            |(index, argument)| match argument.as_bytes().strip_prefix(b"--config")? {
                [] => arguments.get(index + 1).map(OsString::as_os_str),
                [b'=', value @ ..] => Some(OsStr::from_bytes(value)),
                _ => None,
            },
        );
    values.next().map(Path::new)
}

/// Prints the verdict of `validator --check-protocol`. A refusal goes to standard output too, where
/// the calling validator finds it apart from any log lines.
pub fn report_takeover_check(node: &NodeArguments, protocol_version: u32) -> Result<()> {
    let result = (node.load_setup()).and_then(|setup| check_takeover(&setup, protocol_version));
    match &result {
        Ok(()) => print_line(format_check_success(protocol_version))?,
        Err(error) => print_line(format_args!("{error:#}"))?,
    }
    if let Err(error) = &result
        && error.is::<AccessDenied>()
    {
        // The calling validator must not try the PIN again.
        std::process::exit(AccessDenied::EXIT_CODE);
    }
    result
}

/// The next binary has passed its check, and then could not be executed. The service manager restarts
/// the validator, which checks the binary again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SwitchError(String);

/// The replacement of a validator that has stopped at a handover.
pub struct Switch {
    release: Release,
    arguments: Vec<OsString>,
}

impl Switch {
    /// Returns `None` if `stop_signal` has completed meanwhile. The next binary would never learn of
    /// a signal that this one has caught, so every later one ends the process.
    pub async fn prepare(
        release: Release,
        arguments: Vec<OsString>,
        stop_signal: impl Future<Output = ()>,
    ) -> Result<Option<Self>> {
        exit_on_stop_signal()?;
        ReloadSignal::defer_signal()?;
        let result = tokio::time::timeout(SIGNAL_DELIVERY_TIMEOUT, stop_signal).await;
        Ok(result.is_err().then_some(Self { release, arguments }))
    }

    /// Returns only if the binary cannot be executed.
    pub fn execute(self) -> SwitchError {
        let error = self.release.execute(&self.arguments);
        SwitchError(self.release.describe_error(&error))
    }
}

#[test]
fn config_path_is_found_among_unknown_arguments() {
    for (line, expected) in [
        ("--log-level debug validator --new 1 --config a", Some("a")),
        ("new-command --config=a=b --new", Some("a=b")),
        ("validator --configuration a", None),
        ("validator --config", None),
    ] {
        let arguments = Vec::from_iter(line.split(' ').map(OsString::from));
        assert_eq!(find_config_path(&arguments), expected.map(Path::new));
    }
}
