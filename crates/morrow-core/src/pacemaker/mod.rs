//! All timing of consensus: when a block is due, when a turn times out, and whose turns are skipped.
//!
//! [`Pacemaker`] takes events from consensus and tells it which timeouts have ended. It lies below
//! `voting` and holds no key, so it cannot sign, and no fault in it can affect safety.

mod accusations;
mod agreed_list;
mod backoff;
pub(crate) mod delays;

pub(crate) mod flow;
mod mode;
mod ready;
mod round_trips;
mod schedule;
mod skip_list;
mod state;
mod ticks;

mod timing;
mod turn_samples;
mod turns;

pub use self::mode::Mode;
pub use self::skip_list::{SkipOutput, SkipPolicy};
pub(crate) use self::state::Pacemaker;
pub(crate) use self::ticks::Ticks;
pub use self::timing::{GUARD_AGE, Timing, get_committee_size, get_rank_count};
