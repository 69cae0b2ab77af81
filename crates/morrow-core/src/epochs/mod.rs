//! Runs one machine per epoch, and replaces it at each handover. See `docs/internals/epochs.md`.
//!
//! - `answers` charges each message to its sender's budget, before anything else handles it.
//! - `routing` authorizes each peer by its identity, and translates between ids and indexes.
//! - `exchange` distributes packages and handovers, and `packages` decides when to support one.
//! - `preparation` loads the next keys, claims to be prepared, and erases the retired keys.
//! - `transition` lets the old machine finish its jobs and writes, and passes the log to the new one.
//! - `follower` holds the log in an epoch in which the member cannot vote.
//! - `generation` certifies the handover with which a new generation starts.
//! - `upgrade` has the rules for a protocol version that only another binary implements.

mod answers;
mod epoch;
mod exchange;
mod exchange_state;
mod follower;
mod generation;
mod group_keys;
mod handovers;
mod keys;
mod manager;
mod packages;
mod preparation;
mod protocol_support;
mod records;
mod role;
mod routing;
mod transition;
mod upgrade;

pub use self::manager::{EpochManager, MachineFactory, ManagerSetup};
pub use self::protocol_support::ProtocolSupport;
