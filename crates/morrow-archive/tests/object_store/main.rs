//! The archive over a store in memory. A data directory that never prunes gives the expected answers.

mod age;
#[allow(dead_code)]
#[path = "../../../morrow-storage/tests/storage/chain.rs"]
mod chain;
mod faults;
mod format;
mod handovers;
mod repairs;
mod restore;
mod retention;
mod retired_keys;
mod support;
mod trust;
