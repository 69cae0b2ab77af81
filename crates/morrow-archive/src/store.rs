//! The interface to an object store, and verified reads from it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use morrow_crypto::{Digest, hash_parts};

use crate::error::{Result, StoreError};

/// The limit on one read, so that a driver can give each a short timeout.
pub(crate) const MAX_READ_BYTES: u64 = 8 << 20;

/// Named objects. Names are paths with `/`. An error says nothing about an object's existence.
pub trait ObjectStore: Send + Sync {
    /// Returns the part of `range` that exists, which is empty if the object is absent.
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// Creates or replaces an object, atomically and durably.
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// Returns the size of each child of `directory`, by the last part of its name. That of a directory is 0.
    /// The root is the empty name.
    fn list_directory(&self, directory: &str) -> io::Result<BTreeMap<String, u64>>;
}

/// A range of an object, with the digest of its bytes.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    offset: u64,
    length: u32,
    pub digest: Digest,
}

impl Extent {
    pub fn new(offset: u64, bytes: &[u8]) -> Self {
        Self {
            offset,
            length: bytes.len() as u32,
            digest: hash_parts(&[bytes]),
        }
    }

    pub fn append_bytes(object: &mut Vec<u8>, bytes: &[u8]) -> Self {
        let extent = Self::new(object.len() as u64, bytes);
        object.extend(bytes);
        extent
    }

    pub fn get_end(self) -> u64 {
        self.offset + u64::from(self.length)
    }

    pub fn read_value<T>(
        self,
        store: &dyn ObjectStore,
        name: &str,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<T> {
        Ok(read_adjacent_values(store, name, &[self], decode)?.remove(0))
    }
}

/// Reads and verifies `extents`, which are adjacent and at least one, with one request.
pub(crate) fn read_adjacent_values<T>(
    store: &dyn ObjectStore,
    name: &str,
    extents: &[Extent],
    decode: impl Fn(&[u8]) -> Option<T>,
) -> Result<Vec<T>> {
    let bytes = store.read_range(
        name,
        extents[0].offset..extents[extents.len() - 1].get_end(),
    )?;
    let mut remaining = &bytes[..];
    let decode_next = |extent: &Extent| {
        let bytes = remaining.split_off(..extent.length as usize);
        decode(bytes.filter(|it| hash_parts(&[it]) == extent.digest)?)
    };
    Option::from_iter(extents.iter().map(decode_next))
        .ok_or_else(|| StoreError::Damaged(name.to_owned()))
}

/// Writes an object, and reads all of it back.
pub(crate) fn write_verified(store: &dyn ObjectStore, name: &str, bytes: Bytes) -> Result<()> {
    store.write_object(name, bytes.clone())?;
    for (expected, index) in bytes.chunks(MAX_READ_BYTES as usize).zip(0..) {
        if store.read_range(name, index * MAX_READ_BYTES..(index + 1) * MAX_READ_BYTES)? != expected
        {
            return Err(StoreError::Damaged(name.to_owned()));
        }
    }
    Ok(())
}
