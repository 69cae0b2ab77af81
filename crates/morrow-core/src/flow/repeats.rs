//! Joins a repeated submission to the pending one, so that a retry is not verified or sent again.
//!
//! Only identical bytes are joined, so a copy with a forged signature cannot capture the real
//! transfer. Only transfers that have left the submission queue of the own lane are listed, so a
//! copy that another lane withholds, or that the queue refuses, cannot either.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use morrow_types::{Transfer, TransferRef};

use crate::io::Ticket;

struct Entry {
    hash: u64,
    transfer: Transfer,
    /// A repeat keeps its own bytes, because drivers charge a client for them until they are dropped.
    /// That is their only limit: a second entry would have the same hash, and slow down every search.
    repeats: Vec<(Ticket, Transfer)>,
}

/// The transfers that are in an admission job or in an own batch, and that have no answer.
pub(crate) struct RepeatTable {
    entries: HashTable<Entry>,
    /// Secret, so that a client cannot choose transfers that collide.
    hasher: FixedState,
}

impl RepeatTable {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            entries: HashTable::new(),
            hasher: FixedState::with_seed(hash_seed),
        }
    }

    /// Lists `transfer` as pending, until [`Self::take_repeats`] is called for it.
    pub fn insert(&mut self, transfer: Transfer) {
        let entry = Entry {
            hash: self.hasher.hash_one(transfer.to_ref().as_bytes()),
            transfer,
            repeats: Vec::new(),
        };
        (self.entries).insert_unique(entry.hash, entry, |entry| entry.hash);
    }

    /// Joins a submission to a pending one with the same bytes, or else returns its `transfer`.
    pub fn try_join(&mut self, ticket: Ticket, transfer: Transfer) -> Result<(), Transfer> {
        let hash = self.hasher.hash_one(transfer.to_ref().as_bytes());
        match self
            .entries
            .find_mut(hash, |entry| entry.transfer == transfer)
        {
            Some(entry) => entry.repeats.push((ticket, transfer)),
            None => return Err(transfer),
        }
        Ok(())
    }

    /// Ends one listing of `transfer`, and returns the tickets that must get the same answer.
    pub fn take_repeats(&mut self, transfer: TransferRef) -> impl Iterator<Item = Ticket> + use<> {
        let bytes = transfer.as_bytes();
        let is_match = |entry: &Entry| entry.transfer.to_ref().as_bytes() == bytes;
        let entry = self
            .entries
            .find_entry(self.hasher.hash_one(bytes), is_match);
        let repeats = entry.map(|entry| entry.remove().0.repeats);
        (repeats.unwrap_or_default().into_iter()).map(|(ticket, _)| ticket)
    }
}
