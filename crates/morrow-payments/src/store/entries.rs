//! Encodes a list of entries. Each starts with flags that tell which of its fields follow.

use std::io::{Error, Result};

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::PublicKey;
use morrow_types::{Height, Transfer, TransferId};

use crate::engine::Entry;
use crate::payment::FieldDigests;
use crate::{Payment, Reference, Settlement};

const HAS_REFERENCE: u16 = 1;
const IS_EXACT: u16 = 1 << 1;
/// The transfer replaces the id and the digests.
const HAS_TRANSFER: u16 = 1 << 2;
const HAS_RANDOM_ID: u16 = 1 << 3;
const HAS_FINGERPRINT: u16 = 1 << 4;
const HAS_FIELD_DIGESTS: u16 = 1 << 5;
const IS_PAID: u16 = 1 << 6;
const HAS_NEW_CONTEXT: u16 = 1 << 7;
const HAS_CREATION_TIME: u16 = 1 << 8;
/// It is also a bit of a transfer's length.
const HAS_NEW_SENDER: u16 = 1 << 15;

/// The fields that an entry mostly shares with the previous one.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Context {
    network_number: u32,
    height: Height,
    timestamp_ms: Option<u64>,
}

pub struct EntryCodec {
    /// That of the previous payment, or at first of the state file.
    sender: PublicKey,
    context: Context,
}

impl EntryCodec {
    pub fn new(sender: PublicKey) -> Self {
        Self {
            sender,
            context: Context::default(),
        }
    }

    pub fn encode_entry(&mut self, entry: &Entry, bytes: &mut Vec<u8>) -> Result<()> {
        let context = Context {
            network_number: entry.network_number,
            height: entry.get_height(),
            timestamp_ms: entry.timestamp_ms,
        };
        let new_context =
            (std::mem::replace(&mut self.context, context) != context).then_some(context);
        let new_sender = (entry.settlement.map(|it| it.sender))
            .filter(|it| std::mem::replace(&mut self.sender, *it) != *it);
        let flags = [
            (HAS_NEW_SENDER, new_sender.is_some()),
            (HAS_REFERENCE, entry.reference.is_some()),
            (IS_EXACT, entry.is_exact),
            (HAS_TRANSFER, entry.transfer.is_some()),
            (HAS_RANDOM_ID, entry.has_random_id()),
            (HAS_FINGERPRINT, entry.fingerprint.is_some()),
            (HAS_FIELD_DIGESTS, entry.field_digests.is_some()),
            (IS_PAID, entry.settlement.is_some()),
            (HAS_NEW_CONTEXT, new_context.is_some()),
            (HAS_CREATION_TIME, entry.created.is_some()),
        ];
        (flags.iter().map(|(flag, is_set)| flag * u16::from(*is_set)))
            .sum::<u16>()
            .serialize(bytes)?;
        write_present(new_context, bytes)?;
        write_present(new_sender, bytes)?;
        if let Some(transfer) = &entry.transfer {
            encode_transfer(&mut self.sender, transfer, bytes)?;
        } else {
            (entry.id.as_bytes(), entry.digest).serialize(bytes)?;
            write_present(entry.fingerprint, bytes)?;
            write_present(entry.field_digests.map(|it| it.0), bytes)?;
        }
        write_present(entry.has_random_id().then_some(entry.tag), bytes)?;
        // `Reference::as_str` would omit the account.
        write_present(entry.reference.as_ref().map(|it| &*it.0), bytes)?;
        write_present(entry.created, bytes)?;
        match entry.settlement {
            Some(settlement) => settlement.sequence.serialize(bytes),
            None => (entry.needs_proof, entry.unfinished_file, &entry.competitors).serialize(bytes),
        }
    }

    pub fn decode_entry(&mut self, bytes: &mut &[u8]) -> Result<Entry> {
        let flags = u16::deserialize(bytes)?;
        let has_flag = |flag| flags & flag != 0;
        self.context = read_present(has_flag(HAS_NEW_CONTEXT), bytes)?.unwrap_or(self.context);
        self.sender = read_present(has_flag(HAS_NEW_SENDER), bytes)?.unwrap_or(self.sender);
        let Context {
            network_number,
            height,
            timestamp_ms,
        } = self.context;
        let mut entry = if has_flag(HAS_TRANSFER) {
            let transfer = decode_transfer(&mut self.sender, bytes)?;
            let (id, payment) = (transfer.to_ref().get_id(), Payment::from(transfer.to_ref()));
            Entry {
                transfer: Some(transfer),
                ..Entry::from_payment(network_number, id, &payment)
            }
        } else {
            let (id, digest) = BorshDeserialize::deserialize(bytes)?;
            Entry {
                fingerprint: read_present(has_flag(HAS_FINGERPRINT), bytes)?,
                field_digests: read_present(has_flag(HAS_FIELD_DIGESTS), bytes)?.map(FieldDigests),
                ..Entry::new(
                    network_number,
                    TransferId::from_bytes(id).map_err(Error::other)?,
                    digest,
                )
            }
        };
        entry.tag = read_present(has_flag(HAS_RANDOM_ID), bytes)?.unwrap_or(entry.tag);
        entry.reference = read_present(has_flag(HAS_REFERENCE), bytes)?.map(Reference);
        entry.created = read_present(has_flag(HAS_CREATION_TIME), bytes)?;
        (entry.is_exact, entry.timestamp_ms) = (has_flag(IS_EXACT), timestamp_ms);
        if has_flag(IS_PAID) {
            entry.settlement = Some(Settlement {
                sender: self.sender,
                id: entry.id,
                height,
                sequence: u64::deserialize(bytes)?,
            });
        } else {
            (entry.needs_proof, entry.unfinished_file, entry.competitors) =
                BorshDeserialize::deserialize(bytes)?;
        }
        Ok(entry)
    }
}

/// A transfer starts with its id and its sender, which is omitted if it equals `previous_sender`.
pub fn encode_transfer(
    previous_sender: &mut PublicKey,
    transfer: &Transfer,
    bytes: &mut Vec<u8>,
) -> Result<()> {
    let transfer = transfer.to_ref();
    let new_sender =
        Some(transfer.get_sender()).filter(|it| std::mem::replace(previous_sender, *it) != *it);
    let rest = &transfer.as_bytes()[size_of::<TransferId>() + size_of::<PublicKey>()..];
    let length = rest.len() as u16 | new_sender.map_or(0, |_| HAS_NEW_SENDER);
    (transfer.get_id().as_bytes(), length).serialize(bytes)?;
    write_present(new_sender, bytes)?;
    bytes.extend_from_slice(rest);
    Ok(())
}

pub fn decode_transfer(sender: &mut PublicKey, bytes: &mut &[u8]) -> Result<Transfer> {
    let (id, length) = <([u8; 16], u16)>::deserialize(bytes)?;
    *sender = read_present(length & HAS_NEW_SENDER != 0, bytes)?.unwrap_or(*sender);
    let rest = bytes
        .split_off(..usize::from(length & !HAS_NEW_SENDER))
        .unwrap_or_default();
    Transfer::decode([&id[..], &sender.0, rest].concat().into()).map_err(Error::other)
}

fn write_present(value: Option<impl BorshSerialize>, bytes: &mut Vec<u8>) -> Result<()> {
    value.map_or(Ok(()), |it| it.serialize(bytes))
}

fn read_present<T: BorshDeserialize>(is_present: bool, bytes: &mut &[u8]) -> Result<Option<T>> {
    is_present.then(|| T::deserialize(bytes)).transpose()
}
