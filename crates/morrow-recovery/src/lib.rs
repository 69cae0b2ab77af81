//! The rules by which a network starts a new [generation](morrow_types::Generation).
//!
//! 1. [`StoppedValidator::prepare`] ends a member's voting for good, and returns its [`Report`].
//! 2. [`propose_generation`] turns a quorum of reports into a document.
//! 3. [`StoppedValidator::check_proposal`] decides whether the member's admin may sign it.
//! 4. [`StoppedValidator::accept_generation`] records the consent to a signed document, and
//!    [`enter_generation`] moves the data directory to it.
//!
//! A certified block has the stored votes of a quorum, so every quorum of approvers includes an
//! honest member that voted for it. Unless that member has lost its disk, it refuses a document
//! that lacks the block.
//!
//! The crate has no clock, randomness or file of its own, so `morrow recover` and the simulator run
//! the same code. `docs/operate/recovery.md` is the manual.

mod entry;
mod error;
mod proposal;
mod report;
mod segments;
mod validator;
mod voted_height;

pub use entry::enter_generation;
pub use error::RecoveryError;
pub use proposal::{ProposalOptions, is_repeated_proposal, propose_generation};
pub use report::Report;
pub use validator::{Consent, StoppedValidator};
