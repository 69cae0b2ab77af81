//! Turns untrusted votes and certificates of every kind into verified certificates.

mod deferral;
mod inbox;
mod jobs;
mod round;
mod state;

pub(crate) use self::jobs::TallyOutcome;
pub(crate) use self::state::{Position, Tally};
