//! Tests of the public interface.

mod abandonment;
mod archive;
mod archived_heights;
mod blocks;
mod chain;
mod damage;
mod directory_id;
mod files;
mod fixtures;
mod lookups;
mod lost_files;
mod memory_disk;
mod model;
mod power_loss;
mod read_errors;
mod retention;
mod senders;
mod votes;
