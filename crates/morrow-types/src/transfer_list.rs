//! Many transfers in one buffer.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{TransferError, TransferRef};

/// Concatenated well-formed transfers. Cloning shares the buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransferList {
    bytes: Bytes,
    /// The end offset of each transfer.
    ends: Arc<[u32]>,
}

impl TransferList {
    /// Checks the layout of every transfer in `bytes`, which must be shorter than 4 GiB.
    pub fn decode(bytes: Bytes) -> Result<Self, TransferError> {
        let mut ends = Vec::new();
        let mut offset = 0;
        while offset < bytes.len() {
            offset += TransferRef::decode_prefix(&bytes[offset..])?
                .as_bytes()
                .len();
            ends.push(offset as u32);
        }
        Ok(Self {
            bytes,
            ends: ends.into(),
        })
    }

    /// Returns the number of transfers.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Returns whether the list has no transfer.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Returns the concatenated transfers.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the byte range of the transfers at `indexes`. Panics if they are out of bounds.
    pub fn get_byte_range(&self, indexes: Range<usize>) -> Range<usize> {
        let get_offset = |index: usize| index.checked_sub(1).map_or(0, |i| self.ends[i] as usize);
        get_offset(indexes.start)..get_offset(indexes.end)
    }

    /// Iterates over the transfers at `indexes`. Panics if they are out of bounds.
    pub fn iter_range(&self, indexes: Range<usize>) -> impl Iterator<Item = TransferRef<'_>> {
        indexes.map(|index| TransferRef(&self.bytes[self.get_byte_range(index..index + 1)]))
    }

    /// Returns the transfer at `index`.
    pub fn get(&self, index: usize) -> Option<TransferRef<'_>> {
        self.iter_range(index..self.len()).next()
    }

    /// Iterates over all transfers.
    pub fn iter(&self) -> impl Iterator<Item = TransferRef<'_>> {
        self.iter_range(0..self.len())
    }
}

impl<'a> FromIterator<TransferRef<'a>> for TransferList {
    fn from_iter<I: IntoIterator<Item = TransferRef<'a>>>(transfers: I) -> Self {
        let mut bytes = Vec::new();
        let append = |transfer: TransferRef<'_>| {
            bytes.extend_from_slice(transfer.as_bytes());
            bytes.len() as u32
        };
        let ends = transfers.into_iter().map(append).collect();
        bytes.shrink_to_fit();
        Self {
            bytes: bytes.into(),
            ends,
        }
    }
}

impl BorshSerialize for TransferList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for TransferList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::decode(Vec::<u8>::deserialize_reader(reader)?.into()).map_err(io::Error::other)
    }
}
