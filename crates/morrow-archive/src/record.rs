//! Small signed objects. A store that returns an outdated one causes no wrong answer to a client.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{PublicKey, Signature, SignedMessage, hash_parts, verify_signature};
use morrow_types::encode;

use crate::error::{Result, StoreError};
use crate::store::{MAX_READ_BYTES, write_verified};
use crate::{Archive, Publisher};

const RECORD_FORMAT_VERSION: u32 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    version: u32,
    signer: PublicKey,
    signature: Signature,
    payload: Vec<u8>,
}

/// `name` begins with the generation, which determines the network.
fn encode_message(version: u32, name: &str, payload: &[u8]) -> Vec<u8> {
    encode(&(
        "morrow/v1/archive-record",
        version,
        name,
        hash_parts(&[payload]),
    ))
}

impl Archive {
    /// Returns `None` if the record is absent or altered, and an error if another key has signed it.
    pub(crate) fn read_exclusive_record<T: BorshDeserialize>(
        &self,
        name: &str,
    ) -> Result<Option<T>> {
        let is_signed = |record: &Record| {
            verify_signature(&SignedMessage {
                key: record.signer,
                signature: record.signature,
                message: &encode_message(record.version, name, &record.payload),
            })
        };
        let bytes = self.store.read_range(name, 0..MAX_READ_BYTES)?;
        let Some(record) = borsh::from_slice(&bytes).ok().filter(is_signed) else {
            return Ok(None);
        };
        let (name, version) = (name.to_owned(), record.version);
        if record.signer != self.signer {
            return Err(StoreError::OtherSigner {
                name,
                actual: record.signer,
                expected: self.signer,
            });
        }
        if version != RECORD_FORMAT_VERSION {
            return Err(StoreError::UnsupportedVersion { name, version });
        }
        Ok(borsh::from_slice(&record.payload).ok())
    }

    /// Returns `None` unless the archive's key has signed the record.
    pub(crate) fn read_record<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>> {
        match self.read_exclusive_record(name) {
            Err(StoreError::OtherSigner { .. }) => Ok(None),
            result => result,
        }
    }
}

impl Publisher {
    pub(crate) fn write_record(&self, name: &str, value: &impl BorshSerialize) -> Result<()> {
        let (version, payload) = (RECORD_FORMAT_VERSION, encode(value));
        let record = Record {
            version,
            signer: self.key.public_key(),
            signature: self.key.sign(&encode_message(version, name, &payload)),
            payload,
        };
        write_verified(&*self.archive.store, name, encode(&record).into())
    }
}
