//! The reasons for which a state file must not be used.

use anyhow::{Result, ensure};
use morrow_crypto::PublicKey;
use morrow_types::Height;

/// The context of every error that damage has caused.
#[derive(Debug, thiserror::Error)]
#[error(
    "it is damaged. Replace it with a backup, or move it away and run `morrow reconcile --adopt-state`; the log then supplies the payments that it lacks on this network"
)]
pub struct Damaged;

#[derive(Debug, thiserror::Error)]
#[error(
    "the network has replaced blocks that the state file has read, as after a restore of all validators, so the file may lack payments and report lost ones. Remove any node that still serves the lost blocks from the list, move the file away, and run `morrow reconcile --adopt-state` to rebuild it from the log"
)]
pub struct LostBlocks;

#[derive(Debug, thiserror::Error)]
#[error(
    "the validators cannot confirm that the log still has the blocks that the state file has read, up to height {0}. If the network has lost blocks since, as after a restore of all validators, move the file away and run `morrow reconcile --adopt-state`. Otherwise run `morrow reconcile` with an --archive of that height, or with --skip-pruned {next_height}",
    next_height = .0.plus(1)
)]
pub struct UnconfirmedCursor(pub Height);

#[derive(Debug, thiserror::Error)]
#[error(
    "it is in generation {0}, which is not the latest one of the genesis file. Start again with the current genesis file"
)]
pub struct OtherGeneration(pub morrow_crypto::Digest);

/// Returns a [`Damaged`] error with `cause`.
pub fn create_damage_error(cause: String) -> anyhow::Error {
    anyhow::Error::msg(cause).context(Damaged)
}

pub fn check_sender(sender: &PublicKey, expected: &PublicKey) -> Result<()> {
    ensure!(
        sender == expected,
        "it is for key {sender}, expected {expected}"
    );
    Ok(())
}
