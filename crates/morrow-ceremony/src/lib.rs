//! What an operator does to create a network's keys ([`genesis`]) or to change them ([`reconfigure`]).
//!
//! `morrow-dkg` has the protocol and its rules, and does no IO. This crate adds the member's private
//! files, the calls to running validators, and the **channel**: the untrusted directory through
//! which members exchange files. Each public function is one command, and can be interrupted and
//! repeated.

mod channel;
mod files;
pub mod genesis;
mod member_config;
mod member_directory;
pub mod member_record;
pub mod reconfigure;
pub mod recover;
mod report;
mod step;

pub use files::{format_json, replace_file, replace_genesis_file};
pub use member_directory::CARD_FILE_NAME;
pub use report::Report;

/// An error in the caller's arguments, as opposed to one in files or on the network.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidArgument(pub String);
