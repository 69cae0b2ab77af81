//! The signed, bounded documents that validators replicate outside the log.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{
    Digest, PublicKey, Signature, SignedMessage, SigningKey, hash_parts, verify_signature,
};

use crate::encode;

/// What a document is about. A key has at most one current document for each topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Topic {
    /// From an admin key: a [`crate::MemberRecord`].
    Record,
}

impl Topic {
    /// Returns the limit on the body of a document.
    pub fn get_max_body_bytes(self) -> usize {
        match self {
            Self::Record => 32 * 1024,
        }
    }
}

/// Names a document and all its versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DocumentKey {
    /// The subject.
    pub topic: Topic,
    /// The key that signs the document.
    pub author: PublicKey,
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
    /// Chosen by the author.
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
        let revision = self.compute_revision();
        encode(&("morrow/v1/document", network, self.key, revision))
    }

    /// Checks the size and the signature, but not whether the author is a member's key.
    pub fn verify(&self, network: Digest) -> Result<(), DocumentError> {
        let (length, limit) = (self.body.len(), self.key.topic.get_max_body_bytes());
        if length > limit {
            return Err(DocumentError::TooLarge { length, limit });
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
