//! Timing policy: the timing numbers, the mode, and the times that follow from them.

pub(crate) mod delays;
pub(crate) mod flow;
mod mode;
mod ticks;
mod timing;

pub use self::mode::Mode;
pub(crate) use self::mode::Policy;
pub(crate) use self::ticks::Ticks;
pub use self::timing::{GUARD_AGE, Timing, get_committee_size, get_rank_count, scale_timeout};
