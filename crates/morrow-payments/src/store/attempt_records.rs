//! Encodes the records of an attempt log, each as `length (4) | entries | checksum (4)`.

use std::io::Result;

use morrow_crypto::PublicKey;
use morrow_types::encode;

use super::entries::EntryCodec;
use super::page::{add_checksum, strip_checksum};
use crate::engine::Entry;

/// The attempts of one job.
pub struct AttemptRecord {
    codec: EntryCodec,
    bytes: Vec<u8>,
}

impl AttemptRecord {
    pub fn new(sender: PublicKey) -> Self {
        Self {
            codec: EntryCodec::new(sender),
            bytes: Vec::new(),
        }
    }

    pub fn add_attempt(&mut self, attempt: &Entry) -> Result<()> {
        self.codec.encode_entry(attempt, &mut self.bytes)
    }

    /// The result is valid only in the log of `service_id`.
    pub fn into_bytes(self, service_id: u64) -> Vec<u8> {
        encode(&add_checksum(service_id, self.bytes))
    }

    /// Returns the attempts of the first record in `bytes`, or `None` if it is truncated or damaged.
    pub fn decode_next(
        sender: PublicKey,
        service_id: u64,
        bytes: &mut &[u8],
    ) -> Option<Vec<Entry>> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let mut contents = strip_checksum(service_id, record)?;
        let (mut codec, mut attempts) = (EntryCodec::new(sender), Vec::new());
        while !contents.is_empty() {
            attempts.push(codec.decode_entry(&mut contents).ok()?);
        }
        *bytes = rest;
        Some(attempts)
    }
}
