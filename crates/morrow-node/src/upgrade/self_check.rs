//! Decides whether this binary could take over from the earlier one that is running.

use anyhow::{Context, Result};
use morrow_storage::{FileDisk, open_reader, read_epochs};

use super::release::check_own_version;
use crate::{Setup, check_setup};

/// Fails unless this binary speaks `protocol_version`, and can use the member's configuration, keys
/// and data. It takes no lock and converts no file, because the earlier binary still needs them.
pub fn check_takeover(setup: &Setup, protocol_version: u32) -> Result<()> {
    check_own_version(protocol_version)?;
    check_setup(setup)?;
    let directory = &setup.config.data_directory;
    check_data(setup).with_context(|| format!("cannot take over {}", directory.display()))
}

fn check_data(setup: &Setup) -> Result<()> {
    let open_disk = || FileDisk::open_read_only(&setup.config.data_directory);
    read_epochs(open_disk()?, &setup.network)?;
    open_reader(open_disk()?, &setup.network)?;
    Ok(())
}
