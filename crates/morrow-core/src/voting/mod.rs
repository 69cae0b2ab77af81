//! Whether this validator may vote, and the one gate through which its votes are signed and logged.

mod phase;
mod restart;
mod voter;

pub(crate) use self::phase::VoteState;
pub use self::restart::VotingState;
pub(crate) use self::restart::{OwnVoteOutcome, Restart};
pub(crate) use self::voter::Voter;
