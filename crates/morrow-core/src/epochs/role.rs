//! The machine of the current epoch: a validator, or a follower.

use std::time::Duration;

use morrow_types::Transfer;

use super::follower::PassiveMember;
use crate::io::{Context, Input, Now, Output, Ticket};
use crate::log::Log;
use crate::validator::{EpochMachine, MemberState};
use crate::voting::VoteState;

pub(super) enum Role {
    Voter(Box<dyn EpochMachine>),
    PassiveMember(Box<PassiveMember>),
}

impl Role {
    #[inline]
    pub fn handle_input(&mut self, now: Now, input: Input) {
        match self {
            Self::Voter(machine) => machine.handle(now, input),
            Self::PassiveMember(follower) => follower.handle_input(now, input),
        }
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<Output> {
        match self {
            Self::Voter(machine) => machine.poll_output(),
            Self::PassiveMember(follower) => follower.io.pop_output(),
        }
    }

    #[inline]
    pub fn get_deadline(&self) -> Duration {
        match self {
            Self::Voter(machine) => machine.get_deadline(),
            Self::PassiveMember(follower) => follower.io.get_next_timer().0,
        }
    }

    pub fn get_io(&self) -> &Context {
        match self {
            Self::Voter(machine) => machine.get_validator().get_io(),
            Self::PassiveMember(follower) => &follower.io,
        }
    }

    /// Every record is written through this, so that one count covers each log.
    pub fn get_io_mut(&mut self) -> &mut Context {
        match self {
            Self::Voter(machine) => machine.get_validator_mut().get_io_mut(),
            Self::PassiveMember(follower) => &mut follower.io,
        }
    }

    pub fn get_log(&self) -> &Log {
        match self {
            Self::Voter(machine) => machine.get_validator().get_log(),
            Self::PassiveMember(follower) => &follower.log,
        }
    }

    pub fn get_vote_state(&self) -> VoteState {
        match self {
            Self::Voter(machine) => machine.get_validator().get_vote_state(),
            Self::PassiveMember(follower) => follower.votes,
        }
    }

    pub fn has_history(&self, now: Now) -> bool {
        match self {
            Self::Voter(machine) => machine.get_validator().has_history(now),
            Self::PassiveMember(follower) => follower.has_history(now),
        }
    }

    /// Also returns the submissions that have no answer.
    pub fn into_state(self) -> (MemberState, Vec<(Ticket, Transfer)>) {
        match self {
            Self::Voter(machine) => machine.into_validator().into_state(),
            Self::PassiveMember(follower) => (follower.into_state(), Vec::new()),
        }
    }
}
