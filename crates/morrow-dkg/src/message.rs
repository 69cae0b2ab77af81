//! The signed files that members exchange.
//!
//! A file is `"morrow-dkg"`, a `u32` version, the ceremony id, the author's index, the body and an
//! Ed25519 signature, in Borsh encoding.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{
    Digest, Signature, SignedMessage, SignedShares, SigningKey, hash_parts, verify_signature,
};
use morrow_types::{ValidatorIndex, encode};

use crate::dealing::Dealing;
use crate::key_exchange::Disclosure;
use crate::transcript::Transcript;
use crate::{Roster, version_1};

/// The limit on one file. A dealing has about 1.25 KiB for each member.
pub const MAX_MESSAGE_BYTES: usize = 1024 * 1024;
/// The limit on the entries of one review or reveal, which keeps it below [`MAX_MESSAGE_BYTES`].
pub const MAX_ENTRY_COUNT: usize = morrow_types::MAX_VALIDATORS;

const MAGIC: [u8; 10] = *b"morrow-dkg";

/// One attempt to agree on a transcript. Operators choose when to start the next one.
pub type Round = u16;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Dealing(Arc<Dealing>),
    Review(Review),
    Proposal(Round, Arc<Transcript>),
    Approval(Ballot),
    Reveal(Vec<RevealedShare>),
    Signature(Ballot),
    SeedShare(Arc<SignedShares>),
    Accusation(Accusation),
}

/// The author's verdicts on well-formed dealings, each named by its message digest.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Review {
    pub accepted: Vec<Digest>,
    pub complaints: Vec<Complaint>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub dealing: Digest,
    /// Opens only what this dealing's dealer encrypted to the author.
    pub key: Disclosure,
}

/// The claim, which anyone can check, that the verifiable encryption for `recipient` is invalid.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Accusation {
    pub dealing: Digest,
    pub recipient: ValidatorIndex,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RevealedShare {
    pub dealing: Digest,
    pub share: [u8; 32],
}

/// Ordered by round first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub round: Round,
    pub transcript: Digest,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 10],
    version: u32,
    ceremony: Digest,
    author: ValidatorIndex,
}

/// A message with a valid signature of a member of this ceremony.
#[derive(Clone)]
pub struct Message {
    pub(crate) author: ValidatorIndex,
    pub(crate) body: Body,
    /// Omits the signature, so that a second signature does not make a second message.
    digest: Digest,
    bytes: Arc<[u8]>,
}

/// A reason to ignore a file. None of them blames a member, because the channel can cause them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum MessageError {
    #[error("it is larger than the limit of {MAX_MESSAGE_BYTES} bytes")]
    TooLarge,
    #[error("it is not a ceremony message")]
    Malformed,
    #[error("it has format version {0} but the roster has another")]
    Version(u32),
    #[error("it belongs to ceremony {0}")]
    OtherCeremony(Digest),
    #[error("its signature is invalid: it is incomplete, damaged or forged")]
    InvalidSignature,
}

impl Message {
    pub(crate) fn sign(
        roster: &Roster,
        author: ValidatorIndex,
        identity: &SigningKey,
        body: Body,
    ) -> Self {
        let header = Header {
            magic: MAGIC,
            version: roster.get_version(),
            ceremony: roster.get_id(),
            author,
        };
        let mut bytes = encode(&header);
        bytes.extend(encode(&body));
        let digest = hash_parts(&[&bytes]);
        bytes.extend(identity.sign(&get_signed_bytes(&digest)).0);
        Self {
            author,
            body,
            digest,
            bytes: bytes.into(),
        }
    }

    /// Authenticates and parses the contents of a file.
    pub fn decode(roster: &Roster, bytes: &[u8]) -> Result<Self, MessageError> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(MessageError::TooLarge);
        }
        let (content, signature) = bytes.split_last_chunk().ok_or(MessageError::Malformed)?;
        let mut body = content;
        let header = (Header::deserialize(&mut body).ok())
            .filter(|header| header.magic == MAGIC)
            .ok_or(MessageError::Malformed)?;
        if header.version != roster.get_version() {
            return Err(MessageError::Version(header.version));
        }
        if header.ceremony != roster.get_id() {
            return Err(MessageError::OtherCeremony(header.ceremony));
        }
        let party = roster.parties.get(header.author.as_usize());
        let digest = hash_parts(&[content]);
        if !verify_signature(&SignedMessage {
            key: party.ok_or(MessageError::Malformed)?.identity,
            signature: Signature(*signature),
            message: &get_signed_bytes(&digest),
        }) {
            return Err(MessageError::InvalidSignature);
        }
        let body = if roster.is_version_1() {
            version_1::decode_body(body)
        } else {
            borsh::from_slice(body)
        };
        let body = body.map_err(|_| MessageError::Malformed)?;
        Ok(Self {
            author: header.author,
            body,
            digest,
            bytes: bytes.into(),
        })
    }

    /// Returns the contents of the file.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the digest that identifies the message.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns the member that signed the message.
    pub fn get_author(&self) -> ValidatorIndex {
        self.author
    }

    /// Returns whether the message asks the other members to reveal their shares of a dealing.
    pub fn has_complaint(&self) -> bool {
        matches!(&self.body, Body::Review(review) if !review.complaints.is_empty())
    }

    /// Returns the message's kind, as it appears in file names.
    pub fn get_kind(&self) -> &'static str {
        match self.body {
            Body::Dealing(_) => "dealing",
            Body::Review(_) => "review",
            Body::Proposal(..) => "proposal",
            Body::Approval(_) => "approval",
            Body::Reveal(_) => "reveal",
            Body::Signature(_) => "signature",
            Body::SeedShare(_) => "seed-share",
            Body::Accusation(_) => "accusation",
        }
    }

    /// Returns a name that differs between messages, so that an equivocation replaces no file.
    pub fn get_file_name(&self) -> String {
        let digest = hex::encode(&self.digest.0[..16]);
        format!("{}-{:03}-{digest}.dkg", self.get_kind(), self.author.0)
    }

    pub(crate) fn get_round(&self) -> Option<Round> {
        match self.body {
            Body::Proposal(round, _) => Some(round),
            Body::Approval(ballot) | Body::Signature(ballot) => Some(ballot.round),
            _ => None,
        }
    }
}

/// Iterates over the first entry for each dealing, which bounds the work that one reveal causes.
pub fn iter_distinct_reveals(shares: &[RevealedShare]) -> impl Iterator<Item = &RevealedShare> {
    let mut dealings = BTreeSet::new();
    shares
        .iter()
        .filter(move |share| dealings.insert(share.dealing))
}

fn get_signed_bytes(digest: &Digest) -> Vec<u8> {
    encode(&("morrow/v1/dkg-message", digest))
}
