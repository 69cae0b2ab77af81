//! Validators as real processes, on loopback.

mod api;
mod api_limits;
#[cfg(feature = "simulation")]
mod attacks;
mod bad_input;
mod client_connections;
mod client_support;
mod clocks;
mod commands;
#[cfg(target_os = "linux")]
mod disk_shim;
#[cfg(target_os = "linux")]
mod durability;
mod epoch_faults;
mod epochs;
mod explain;
mod faults;
mod gateway;
mod generations;
mod largest_block;
#[cfg(feature = "simulation")]
mod leadership;
mod load;
mod object_store;
mod observer;
mod payments;
mod peer_connections;
mod privacy;
#[cfg(feature = "simulation")]
mod protocol_upgrade;
mod readers;
mod reconfigure;
mod signals;
mod signatures;
mod startup;
mod submit;
mod support;
mod upgrade;
