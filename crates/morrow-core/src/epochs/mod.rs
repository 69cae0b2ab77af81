//! Runs one machine per epoch, and replaces it at each handover. See `docs/epochs.md`.
//!
//! - `exchange` distributes packages and handovers, and `packages` decides when to support one.
//! - `routing` translates between member ids and the validator indexes of the current epoch.
//! - `transition` lets the old machine finish its jobs and writes, and passes its log to the new one.
//! - `follower` stands in for the validator in an epoch in which the member cannot vote.

mod exchange;
mod exchange_state;
mod follower;
mod keys;
mod manager;
mod packages;
mod records;
mod routing;
mod transition;

pub use self::keys::{EpochKeys, Keyring};
pub use self::manager::{EpochManager, MachineFactory, ManagerSetup};
