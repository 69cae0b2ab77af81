//! Tests of the public interface.

mod archive;
mod blocks;
mod chain;
mod damage;
mod files;
mod fixtures;
mod lookups;
mod memory_disk;
mod model;
mod power_loss;
mod retention;
mod senders;
mod votes;
