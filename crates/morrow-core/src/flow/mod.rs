//! Flow control: one cost model, one controller, and a budget for each lane and for each peer.
//!
//! Data is admitted before it is verified, stored or forwarded. An excess therefore waits at its
//! source, where the client can take it to another lane, and not in the queues of slow validators.
//!
//! - `cost` prices a batch or a message in bytes.
//! - `controller` turns the `signals` and the peers' `network_credit` into an allowance.
//! - `allocation` divides the allowed rate among the lanes.
//! - `lane_budgets` applies each lane's rate, window and share of memory.
//! - `submissions` holds the transfers that wait for the own lane's budget.
//! - `lane_credit` tells clients what that queue takes.
//! - `repeats` joins a repeated submission to the pending one.
//! - `peer_budgets` charges every message to its sender, and paces the answers.
//! - `write_pacer` limits the packets that a driver sends on the bulk channel.

mod allocation;
mod controller;
pub(crate) mod cost;
mod lane_budgets;
mod lane_credit;
mod limits;
mod network_credit;
mod peer_budgets;
mod repeats;
mod signals;
mod submissions;
mod write_pacer;

pub(crate) use self::controller::{Allowance, FlowController};
pub(crate) use self::lane_budgets::LaneBudgets;
pub use self::lane_credit::LaneCredit;
pub use self::limits::LaneLimits;
pub(crate) use self::peer_budgets::{MAX_QUEUED_ANSWERS, PeerBudgets, measure_answer};
pub(crate) use self::repeats::RepeatTable;
pub(crate) use self::signals::LoadSignals;
pub(crate) use self::submissions::SubmissionQueue;
pub use self::write_pacer::WritePacer;
