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
//!
//! # Why it is safe
//!
//! | Rule | Reason | `--weaken` |
//! |---|---|---|
//! | A copied or restored vote log casts no vote until a quorum of intact peers has answered. | The original may have voted since. | `resume-copies` |
//! | A height selects the only generation that can certify it. | Abandoned blocks have valid signatures. | `any-generation` |
//! | An admin neither approves nor installs a generation below a block that its validator holds or can sequence. | Hostile members may be alone in having a certificate. Its voters include an honest member of every quorum. | `ignore-stored-votes` |
//! | An installation counts only the admin keys of a configuration that it already knows. | The proposer writes the list of admin keys. | |
//! | A member neither approves nor starts a generation that resumes before one which it has approved. | Readers stop for the latest approved one, whose quorum a hostile member can hide. | |
//! | A prepared validator takes blocks and casts stored votes only up to a height that its admin has named or approved. | Hostile members could release lost blocks one at a time, to void each proposal. | `follow-after-prepare` |
//! | Only a vote log that holds the member's nonce from the document starts intact. | A member that installs again after a loss could vote twice. The nonces also give two restores of one backup different ids. | `vote-log-at-install` |
//! | The first block has the proposer's time, which approvers check. | Ids that abandoned blocks had expired must stay expired. | `reset-block-time` |
//! | The first block is an empty handover, for which validators vote after installation. Its certificate elects the first leader. | The proposer can try many ids, but cannot compute that signature. | `known-first-seed` |
//! | An archive has a prefix for each generation. | It would serve abandoned blocks. | `shared-archive-prefix` |
//!
//! Members sign their reports, because a proposer could otherwise hide a line with `ABANDONS`.
//! Each generation of 150 members adds at least 170 KB to a validator's `genesis.json`, whose limit
//! is 16 MiB.
//!
//! Transfers keep their signing domain, and the duplicate window carries over. So a retry of a kept
//! transfer gets its receipt, and that of an abandoned one is ordered once.
//!
//! `morrow sim recover --count 100` checks these rules with two disasters in each seed, power cuts,
//! partitions and f hostile members.
//! `--weaken NAME` removes one rule, `--changes` adds changes of members, and `--archives` faulty
//! object stores.
//!
//! # A log that a release before 0.5.0 has recovered
//!
//! Receipts that such a recovery abandoned still verify. Its first generation therefore records the
//! heights, views and timestamps of each kept range, which approvers check against their blocks.
//! Verifiers refuse all other old blocks. The bound of a pruned block has only its timestamp, which
//! wrong clocks can defeat. A recovery that no block lists is found only as an outage.

mod admins;
mod entry;
mod error;
mod proposal;
mod removals;
mod report;
mod segments;
mod validator;
mod voted_height;

pub use admins::check_admins;
pub use entry::enter_generation;
pub use error::RecoveryError;
pub use proposal::{ProposalOptions, is_repeated_proposal, propose_generation};
pub use removals::check_removals;
pub use report::Report;
pub use validator::{ArchivedRange, Consent, StoppedValidator};
