//! The Morrow validator as a state machine with no clock, socket, thread or OS randomness.
//!
//! A transfer passes through the modules in this order:
//!
//! 1. `lanes` admits it, sends it to every validator in a batch, and tracks who holds the batch.
//! 2. `consensus` finalizes a cut through the lanes. `tally` turns its votes into certificates.
//! 3. `chain` expands the cut into a block, collects the stored votes, and answers the client.
//!
//! `restart` decides when voting may resume, and `chain::sync` fetches blocks that were missed.
//! [`Validator`] connects them, and [`Machine`] is the interface that a driver sees.

#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod chain;
mod consensus;
mod context;
mod election;
mod fetch;
mod health;
mod job;
mod job_cache;
mod lanes;
mod machine;
mod outbox;
mod peers;
mod probe;
mod restart;
mod status;
mod tally;
mod timing;
mod validator;

pub use chain::{BodyInput, BodyOutput};
pub use election::elect_committee;
pub use job::{Job, JobOutput, Priority, Work};
pub use job_cache::{JobCache, NoCache};
pub use lanes::encode_fragments;
pub use machine::{Event, Input, Machine, Now, Output, Refusal, Ticket};
pub use status::{PeerStatus, Status, VotingState};
pub use timing::{GUARD_AGE, LATE_BLOCK_DELAY, Timing, scale_timeout};
pub use validator::{Config, Validator};
