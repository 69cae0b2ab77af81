//! Replaces the process with the binary of a later protocol version.
//!
//! `docs/operate/upgrades.md` is the manual.
//!
//! - `installation` finds the binaries, and `trusted_path` decides whether one may be executed.
//! - `release` runs a binary's check or executes it, and `self_check` is that check in this binary.
//! - `monitor` repeats the checks while the validator runs, and decides when to switch.
//! - `version_file` records the version that has used a member's files, for the next start.
//!
//! # Rules
//!
//! | Step | Rule | Reason |
//! |---|---|---|
//! | Preparation | A member is prepared only while the next binary's check passes. The validator runs the check as its own child, with the arguments of the switch. | The check then has the same user, sandbox and limits. Only the next binary knows what it cannot take over. |
//! | Switch | The validator syncs the handover, casts no vote in the new epoch, stops and calls `exec`. It passes on no socket, lock or key, and no one-time flag such as `--recover`. | A switch is then an ordinary start, and so is the start after a crash during it. If `exec` fails, the exit code is 75, and the unit restarts the earlier binary. |
//! | Start | A binary records its version in the file `protocol-version`, in the data and key directories, before it converts anything, and after a switch also before it unseals. An earlier binary that finds it executes the recorded version's binary, with unchanged arguments. | The earlier binary may be unable to read any other file, or the arguments. The key directory outlives a wipe. |
//! | Upgrade notice | When a handshake shows different versions, the later side sends the first handover that ended the earlier side's version. One valid notice is enough. | Hostile members can give the certificate to a few members only. Once those have switched, neither version has a quorum without the hostile ones. |
//!
//! An installed release cannot be changed, so every later one keeps these contracts:
//!
//! | Contract | Content |
//! |---|---|
//! | Arguments | `validator` accepts `--config`, `--log-level`, `--log-format`, `--min-epoch`, `--portable-arithmetic` and `--stop-on-closed-input`. |
//! | Check | With `--check-protocol N` added, it prints only `prepared for protocol N` and exits with 0, or prints its cause and fails, with 77 after a wrong PIN. It binds, locks and converts nothing. |
//! | Files | It starts unattended on the previous protocol's configuration, genesis, keys and data. The previous binary refuses unknown settings, so no new one can be required. |
//! | Selection | `data_directory`, `key_file` and `releases_directory` keep their meaning. `protocol-version` holds the version twice, with a space between, so that damage is detected. If `MORROW_SELECTED_PROTOCOL` is `PID:N` with its own process id, it fails unless it speaks N. |
//! | Handshake | TLS with identity keys and the 45-byte hello stay. Versions are compared before the network id. The earlier side then sends the byte 1, and the later side a little-endian `u32` length and the handover, of at most 1 MiB, in its original encoding. |
//! | Sequencing | New rules apply by the version of each proposal, and not by the epoch's `protocol_version`, which a joint restart leaves unchanged. |
//!
//! # Tests
//!
//! A build with the `simulation` feature announces the version in `MORROW_SIMULATED_PROTOCOL`, and
//! so stands in for a later release. `scripts/check-live-upgrade` takes a loaded network through
//! real releases. The simulator has the scenarios `upgrade` and `withhold-upgrade`.

mod installation;
mod monitor;
mod release;
mod self_check;
mod trusted_path;
mod version_file;

use morrow_types::WIRE_FORMAT_VERSION;

pub use self::installation::{check_installed_release, record_selected_version, select_release};
pub use self::monitor::{ReleaseMonitor, ReleaseReports};
pub use self::release::{Release, ReleaseError, format_check_success};
pub use self::self_check::check_takeover;
pub use self::version_file::record_protocol_version;

/// Returns the version of the peer protocol that this process speaks.
///
/// With the `simulation` feature, `MORROW_SIMULATED_PROTOCOL` overrides it, so that tests can
/// upgrade to versions that do not exist yet.
pub fn get_protocol_version() -> u32 {
    #[cfg(feature = "simulation")]
    if let Ok(Ok(version)) = std::env::var("MORROW_SIMULATED_PROTOCOL").map(|text| text.parse()) {
        return version;
    }
    WIRE_FORMAT_VERSION
}
