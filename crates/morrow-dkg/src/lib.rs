//! The key ceremony: Joint-Feldman over signed files, with no broadcast channel.
//!
//! | Message | Author | Content |
//! |---|---|---|
//! | dealing | each member | Commitments to a random polynomial, and two encryptions of each member's share |
//! | review | each member | The dealings whose share is valid, and a complaint for each other one |
//! | proposal | the round's coordinator | A transcript: a set of dealings and their sum |
//! | approval | each member | At most one transcript per round |
//! | accusation | each member | A dealing whose verifiable encryption for an absent member is invalid |
//! | reveal | each member | Its share of a dealing that a complaint or accusation proves dishonest |
//! | signature | each member | The transcript that a quorum approved in the round |
//! | seed share | each member | Its share of `seed(0)`, once a quorum has signed in one round |
//!
//! Approvals and signatures are the two phases of a single-decision consensus with locks, so at
//! most one transcript is ever decided, whatever the channel delays, drops or shows to whom.
//!
//! The next members of a [`ProposedChange`] run the same ceremony for their fresh key. Their last
//! message only confirms that key, and is no share of any seed.
//!
//! The crate does no IO. A [`MessageSet`] holds the messages that one party has received, and
//! [`Participant::step`] returns the messages that a member owes. `docs/operate/ceremony.md` is the manual.

mod change_card;
mod change_documents;
mod change_file;
mod coordinator;
mod dealing;
mod encryption;
mod genesis;
mod key_exchange;
mod message;
mod message_set;
mod participant;
mod progress;
mod proposed_change;
mod roster;
mod secret;
#[cfg(test)]
mod tests;
mod transcript;
mod validation;
mod verifiable_encryption;
mod version_1;

pub use change_card::ChangeCard;
pub use change_documents::{ChangeProposal, MemberProgress, SignedReadiness};
pub use change_file::ChangeFile;
pub use dealing::DealingError;
pub use genesis::AuditError;
pub use message::{MAX_MESSAGE_BYTES, Message, MessageError, Round};
pub use message_set::MessageSet;
pub use participant::{BlockingCondition, Participant, Step, StepBatch, StepOptions};
pub use progress::{Progress, Stage};
pub use proposed_change::{ProposalError, ProposedChange};
pub use roster::{Card, Roster, RosterError, RosterFile};
pub use secret::MemberSecret;
pub use transcript::TranscriptError;
pub use validation::{Fault, Offense};

/// The version of cards, rosters and messages in new ceremonies.
pub const FORMAT_VERSION: u32 = 2;

fn hash_value(domain: &str, value: &impl borsh::BorshSerialize) -> morrow_crypto::Digest {
    morrow_crypto::hash_parts(&[&morrow_types::encode(&(domain, value))])
}

fn hash_to_scalar(digest: &[u8; 32]) -> morrow_crypto::Scalar {
    let mut bytes = zeroize::Zeroizing::new([0; 64]);
    for (counter, half) in (0..).zip(bytes.as_chunks_mut().0) {
        *half = morrow_crypto::hash_parts(&[digest, &[counter]]).0;
    }
    morrow_crypto::Field::from_wide_bytes(&bytes)
}
