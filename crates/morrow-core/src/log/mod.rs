//! The log: from a finalized proposal to a durable block and the answers to clients.
//!
//! A stored vote leaves once the block's batches, its proposal and its finalization are synced.
//! The block follows from those, so its own record is written off the critical path, after a
//! quorum of stored votes has made it durable.

mod block_sync;
mod catch_up;
mod handover;
mod jobs;
mod sequencer;

mod state;

pub(crate) use self::block_sync::{MAX_PENDING_BLOCKS, MAX_STORED_VOTE_LEAD};
pub(crate) use self::catch_up::{DownloadLag, LiveData};
pub(crate) use self::jobs::LogOutcome;
pub(crate) use self::sequencer::Expansion;
pub(crate) use self::state::Log;
