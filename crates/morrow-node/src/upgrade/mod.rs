//! Replaces the process with the binary of a later protocol version.
//!
//! An installed release cannot be changed, so all later ones must keep what it expects of them.
//! `docs/operate/upgrades.md` lists those contracts.
//!
//! - `installation` finds the binaries, and `trusted_path` decides whether one may be executed.
//! - `release` runs a binary's check or executes it, and `self_check` is that check in this binary.
//! - `monitor` repeats the checks while the validator runs, and decides when to switch.
//! - `version_file` records the version that has used a member's files, for the next start.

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
