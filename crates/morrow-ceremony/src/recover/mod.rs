//! The start of a new generation. `morrow-recovery` has the rules, and `docs/operate/recovery.md` is the manual.

mod archived_blocks;
mod channel;
mod description;
mod member;

pub use self::channel::RecoveryChannel;
pub use self::description::add_advice;
pub use self::member::{ApprovalOverrides, PrepareOptions, RecoveringMember};
