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
//!
//! # Guarantees
//!
//! With at most f dishonest members, whatever the channel does:
//!
//! - A roster yields at most one genesis, and no honest member is blamed.
//! - The dishonest members learn neither the group secret nor an honest share.
//! - Nobody knows the first leader before the key is decided.
//! - Every honest member can then obtain its share, even if skipped.
//!
//! The ceremony completes if late, absent and dishonest members total at most f. A dishonest
//! coordinator can waste two rounds, and a dishonest dealer one.
//! The last dealer can bias the key, which does not help to predict or forge signatures. The design
//! has had no external audit.
//!
//! # Cryptography
//!
//! The protocol is Joint-Feldman over BLS12-381, with exactly `quorum` coefficients per dealer,
//! never written to disk. A dealing commits in G2 for the group key and in G1 for the public
//! shares, under one Schnorr proof.
//! Each file is signed with the ceremony id. `seed(0)` is the threshold signature over the
//! transcript's digest, which covers the roster, the dealings and the key.
//!
//! Shares are encrypted with HPKE (X25519, HKDF-SHA256, ChaCha20-Poly1305). Each ceremony, dealer
//! and member has its own key: a hash of the Diffie-Hellman point between the card and an ephemeral
//! key whose secret the dealer proves it knows.
//! A complaint publishes that point with a Chaum-Pedersen proof, and so opens only one share.
//! Format version 1 lacks this separation, so it can only be verified.
//!
//! Before skipping a member, each signer checks that it can decrypt its shares, and otherwise
//! writes an `accusation` against the dealer. The check uses a *verifiable encryption*, without
//! which nobody can be skipped:
//!
//! 1. In each of 224 repetitions, the dealer draws a nonzero `r` and derives the mask `k = H(r X)`
//!    for each card `X`.
//! 2. A hash of every `r G` and `k G` selects 32 repetitions. The dealer publishes `share + k` for
//!    those, and `r` for the others.
//! 3. A verifier recomputes each `k G`, from `r` or from the member's public share.
//!
//! One true mask suffices to decrypt, so a cheater must predict the exact selection: a probability
//! below 2^-128 per member and attempt.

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
