//! An open-loop load generator.
//!
//! A pool signs the schedule ahead of time, one task hands each transfer to the client library when
//! it is due, and a recorder thread collects the outcomes.

mod client_pool;
mod generator;
mod measurement;
mod recorder;
mod report;
mod run;
mod schedule;
mod signer;
mod slowest;

pub use client_pool::choose_client_count;
pub use generator::{TrafficConfig, generate_schedule};
pub use measurement::Measurement;
pub use recorder::{Record, Recorder};
pub use report::{BankReport, GeneratorReport, Percentiles, Report};
pub use run::{LoadConfig, run_load};
pub use schedule::{Payment, Schedule, ScheduledSend, Shard};
pub use signer::Signer;
pub use slowest::{AttemptReport, SlowTransfer};
