//! Decides whether this binary could take over from the earlier one that is running.

use anyhow::{Context, Result, ensure};
use morrow_storage::{FileDisk, open_reader, read_epochs};
use morrow_types::{ClockState, EpochRecord};

use super::release::check_own_version;
use crate::Setup;
use crate::check::check_voting_setup;

/// Fails unless this binary speaks `protocol_version`, and can use the member's configuration, keys
/// and data. It takes no lock and converts no file, because the earlier binary still needs them.
pub fn check_takeover(setup: &Setup, protocol_version: u32) -> Result<()> {
    check_own_version(protocol_version)?;
    check_voting_setup(setup)?;
    let directory = &setup.config.data_directory;
    let check_data = || {
        check_pending_changes(setup, FileDisk::open_read_only(directory)?)?;
        check_last_block(setup, FileDisk::open_read_only(directory)?)
    };
    check_data().with_context(|| format!("cannot take over {}", directory.display()))
}

fn check_pending_changes(setup: &Setup, disk: FileDisk) -> Result<()> {
    let records = read_epochs(disk, &setup.network)?;
    let handovers = EpochRecord::list_handovers(&records);
    let current = (handovers.last()).map_or(setup.keyring.get_genesis(), |it| &it.configuration);
    let digest = current.compute_digest();
    let is_pending_resharing = |record: &EpochRecord| {
        matches!(record, EpochRecord::Package(package)
            if package.configuration.change.parent == digest
                && package.configuration.change.is_resharing())
    };
    ensure!(
        !records.iter().any(is_pending_resharing),
        "a resharing for epoch {} is pending, which this release cannot activate. Let it activate, or replace it with a change of parameters, and then propose the upgrade again",
        current.change.epoch + 1
    );
    Ok(())
}

/// No validator of this release votes on such a log, so an unattended switch would halt the network.
fn check_last_block(setup: &Setup, disk: FileDisk) -> Result<()> {
    let network = &setup.network;
    let reader = open_reader(disk, network)?;
    let lists_recovery = (reader.read_chunk(reader.get_height(), 0)?)
        .is_some_and(|chunk| ClockState::decode(network, &chunk.lane_indexes).lists_recovery());
    ensure!(
        !lists_recovery || network.generation != network.id,
        "the log lists a recovery from lost state, and so needs a generation. Upgrade by a joint restart instead, with `morrow recover`"
    );
    Ok(())
}
