//! Hostile validators that test the protocol, in the simulator and as devnet processes.
//!
//! An adversary wraps an honest [`Validator`](morrow_core::Validator), which follows the chain for
//! it. A [`Behavior`] drops, delays, replaces and adds that validator's messages. A [`Strategy`]
//! says which behaviors run in which views, and sets each [`Parameter`] that they read.
//!
//! Members of a [`Coalition`] coordinate in two ways. They derive each plan from public values, so
//! that all pick the same one. And they send one member the votes that they withhold from everyone
//! else, so that it holds certificates that no honest validator has. In the simulator that
//! exchange takes no time, which is equivalent to one party holding every member's key.
//!
//! An adversary is deterministic, and sees nothing but the messages that are sent to it.

mod account;
mod adversary;
mod attack;
mod behaviors;
mod coalition;
mod combiner;
mod costly_messages;
mod deadlines;
mod false_answers;
mod handover_withholder;
mod lane;
mod member;
mod observers;
mod parameter;
mod reports;
mod scheduler;
mod strategy;
mod withholding;

pub use account::SignMessage;
pub use adversary::{MemberSetup, create_adversary};
pub use behaviors::Behavior;
pub use coalition::{ActionLog, Coalition};
pub use handover_withholder::HandoverWithholder;
pub use parameter::Parameter;
pub use strategy::{Phase, Strategy, StrategyError};
