//! Whether this validator may vote, and the one gate through which its votes are signed and logged.

mod restart;
mod voter;

pub use self::restart::VotingState;
pub(crate) use self::restart::{OwnVoteOutcome, Restart, TipRelation};
pub(crate) use self::voter::{VoteFloors, Voter};
