//! Measures a running network: [`load`] sends transfers and times their receipts, [`check`] compares
//! the receipts with the log, and [`explain`] splits a slow transfer's latency into stages.

pub mod check;
pub mod explain;
mod fingerprint;
pub mod load;

pub use fingerprint::Fingerprint;
