//! The signed, bounded documents that validators replicate outside the log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{
    Digest, PublicKey, Signature, SignedMessage, SigningKey, hash_parts, verify_signature,
};

use crate::package::{APPROVAL_DOMAIN, SKIP_DOMAIN};
use crate::{MemberId, encode};

/// Identifies one revision of one document.
pub type DocumentId = [u8; 16];

/// What a document is about. A key has at most one current document for each topic.
///
/// `epoch` is the one that a change would start, and `change` the digest that admins approve.
/// A topic follows those whose documents permit its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Topic {
    /// From an admin key: a [`crate::MemberRecord`].
    Record,
    /// From an identity key, with no body: asks every validator for a card.
    CardRequest { epoch: u64 },
    /// From an identity key: its member's card for unchanged keys.
    Card { epoch: u64 },
    /// From an identity key: a change with its cards.
    Proposal { epoch: u64 },
    /// From a current or next admin key, with no body. The signature is that of a package's approval.
    Approval { epoch: u64, change: Digest },
    /// From a next identity key: its member's round and readiness.
    Progress { epoch: u64, change: Digest },
    /// From a next identity key: one message of the key ceremony.
    Ceremony {
        epoch: u64,
        change: Digest,
        body_digest: Digest,
    },
    /// From a next admin key: a [`SkipStatement`]. The signature is that of a package's skip list.
    Skip {
        epoch: u64,
        change: Digest,
        body_digest: Digest,
    },
}

impl Topic {
    /// Returns the limit on the body of a document.
    pub fn get_max_body_bytes(self) -> usize {
        match self {
            Self::CardRequest { .. } | Self::Approval { .. } => 0,
            Self::Card { .. } | Self::Progress { .. } | Self::Skip { .. } => 2 * 1024,
            Self::Record => 32 * 1024,
            // A dealing for 640 members has about 810 KiB.
            Self::Proposal { .. } | Self::Ceremony { .. } => 880 * 1024,
        }
    }
}

/// An admin's consent that a configuration activates without some of its members.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SkipStatement {
    /// The digest of the next configuration.
    pub configuration: Digest,
    /// In ascending order.
    pub members: Vec<MemberId>,
}

/// What validators send each other to replicate documents.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DocumentMessage {
    /// The digest of the sender's documents. A recipient with another digest sends a query.
    Summary(Digest),
    /// Lists the sender's documents, and asks for others.
    Query(Vec<DocumentId>),
    /// Some of the documents that a query lacks.
    Answer(Vec<Arc<Document>>),
    /// Asks which records of the sender's member the recipient holds. It has the number of a round.
    RecordQuery(u64),
    /// That number, and the digest of those records.
    RecordAnswer(u64, Digest),
}

/// Names a document and all its versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DocumentKey {
    /// The subject.
    pub topic: Topic,
    /// The key that signs the document.
    pub author: PublicKey,
}

impl DocumentKey {
    /// Computes the id of one revision.
    pub fn compute_id(self, revision: Revision) -> DocumentId {
        let digest = hash_parts(&[&encode(&(self, revision))]);
        std::array::from_fn(|index| digest.0[index])
    }

    /// For an immutable document, returns the key of all those that share its quota.
    pub fn to_group(mut self) -> Option<Self> {
        match &mut self.topic {
            Topic::Approval { change: digest, .. }
            | Topic::Ceremony {
                body_digest: digest,
                ..
            }
            | Topic::Skip {
                body_digest: digest,
                ..
            } => *digest = Digest::ZERO,
            _ => return None,
        }
        Some(self)
    }
}

/// Orders the documents of one key. The digest decides between two that have one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    /// The author's version number.
    pub version: u64,
    /// The digest of the body.
    pub digest: Digest,
}

/// A statement of one key. It replaces every document with the same key and a lower [`Revision`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Document {
    /// The topic and the author.
    pub key: DocumentKey,
    /// Chosen by the author. An immutable document has version 0.
    pub version: u64,
    /// The encoding of the topic's type.
    pub body: Vec<u8>,
    /// A plain Ed25519 signature over [`Self::get_signed_bytes`].
    pub signature: Signature,
}

/// A reason to refuse a document.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DocumentError {
    #[error("the document has {length} bytes, above the limit of {limit}")]
    TooLarge { length: usize, limit: usize },
    #[error("the document's signature is invalid, or for another network")]
    InvalidSignature,
    #[error("key {0} may not sign this document in the current epoch")]
    UnknownAuthor(PublicKey),
    #[error("key {0} has used up its quota for such documents")]
    QuotaExceeded(PublicKey),
    #[error("the document has version {0}, but a later one is already published")]
    Superseded(u64),
    #[error("the document is invalid: {0}")]
    InvalidBody(String),
}

impl Document {
    /// Returns a document whose `signature` the caller must set.
    pub fn new(topic: Topic, author: PublicKey, version: u64, body: Vec<u8>) -> Self {
        Self {
            key: DocumentKey { topic, author },
            version,
            body,
            signature: Signature([0; 64]),
        }
    }

    /// Returns the document that `key` signs for the network with the genesis digest `network`.
    pub fn sign(
        network: Digest,
        topic: Topic,
        key: &SigningKey,
        version: u64,
        body: Vec<u8>,
    ) -> Self {
        let mut document = Self::new(topic, key.public_key(), version, body);
        document.signature = key.sign(&document.get_signed_bytes(network));
        document
    }

    /// Computes the value that orders this document among those of its key.
    pub fn compute_revision(&self) -> Revision {
        Revision {
            version: self.version,
            digest: hash_parts(&[&self.body]),
        }
    }

    /// Returns the bytes that the author signs.
    pub fn get_signed_bytes(&self, network: Digest) -> Vec<u8> {
        match self.key.topic {
            Topic::Approval { change, .. } => encode(&(APPROVAL_DOMAIN, change)),
            Topic::Skip { .. } => [&encode(&SKIP_DOMAIN)[..], &self.body].concat(),
            _ => encode(&(
                "morrow/v1/document",
                network,
                self.key,
                self.compute_revision(),
            )),
        }
    }

    /// Checks the size and the signature, but not whether the author is a member's key.
    pub fn verify(&self, network: Digest) -> Result<(), DocumentError> {
        let (length, limit) = (self.body.len(), self.key.topic.get_max_body_bytes());
        if length > limit {
            return Err(DocumentError::TooLarge { length, limit });
        }
        let has_other_body = matches!(
            self.key.topic,
            Topic::Ceremony { body_digest, .. } | Topic::Skip { body_digest, .. }
                if body_digest != self.compute_revision().digest
        );
        if has_other_body || (self.key.to_group().is_some() && self.version != 0) {
            return Err(DocumentError::InvalidBody(
                "it alters an immutable document".into(),
            ));
        }
        let is_valid = verify_signature(&SignedMessage {
            key: self.key.author,
            signature: self.signature,
            message: &self.get_signed_bytes(network),
        });
        is_valid
            .then_some(())
            .ok_or(DocumentError::InvalidSignature)
    }

    /// Decodes the body.
    pub fn decode_body<T: BorshDeserialize>(&self) -> Result<T, DocumentError> {
        borsh::from_slice(&self.body).map_err(|error| DocumentError::InvalidBody(error.to_string()))
    }
}
