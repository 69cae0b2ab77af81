//! Flow control: one cost model, one budget for each lane and one for each peer.
//!
//! Data is admitted before it is verified, stored or forwarded. An excess therefore waits at its
//! source, where the client can take it to another lane, and not in the queues of slow validators.
//!
//! - `cost` prices a batch or a message in bytes.
//! - `allocation` divides the network's data budget among the lanes.
//! - `lane_budgets` applies each lane's rate, window and share of memory.
//! - `congestion` narrows the own lane's window while its batches are late.
//! - `pending_batches` measures how fast the own batches become durable.
//! - `submissions` holds the transfers that wait for the own lane's budget.
//! - `peer_budgets` charges every message to its sender, and paces the answers.
//! - `write_pacer` limits the packets that a driver sends on the bulk channel.

mod allocation;
mod congestion;
pub(crate) mod cost;
mod lane_budgets;
mod lane_credit;
mod limits;
mod peer_budgets;
mod pending_batches;
mod submissions;
mod write_pacer;

pub(crate) use self::lane_budgets::LaneBudgets;
pub use self::lane_credit::LaneCredit;
pub use self::limits::LaneLimits;
pub(crate) use self::pending_batches::get_congestion_delay;

pub(crate) use self::peer_budgets::{MAX_QUEUED_ANSWERS, PeerBudgets, measure_answer};
pub(crate) use self::submissions::SubmissionQueue;
pub use self::write_pacer::WritePacer;
