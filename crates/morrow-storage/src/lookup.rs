//! Finds a transfer by its sender and id, or proves that it was never ordered.

use morrow_crypto::PublicKey;
use morrow_types::{ClockState, Height, Receipt, Transfer, TransferId, TransferKey};

use crate::BlockReader;
use crate::error::Result;
use crate::index::IndexEntry;
use crate::layout::{BlockHead, decode_key_entry};
use crate::receipt::read_receipt;
use crate::store::{Store, to_damage_error};

/// What the stored blocks say about one `(sender, id)`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "a receipt is the common result")]
pub enum Lookup {
    /// The transfer is in the log.
    Found(Receipt),
    /// Every block of the id's range is held and lacks it, and a later block exists.
    Expired,
    /// No stored block has it, and the id's range is not over yet.
    Pending,
    /// A block that may be in the id's range is missing or damaged.
    Incomplete,
    /// Retention has removed a block that may be in the id's range.
    Pruned,
}

/// The answer to a submitted transfer that is a duplicate or is past its lifetime.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// A transfer with the same contents is in the log.
    Receipt(Receipt),
    /// A transfer with the same sender and id but other contents is in the log.
    Conflict(Receipt),
    /// The transfer is not in the log and never will be.
    Expired,
    /// Retention has removed the blocks that would tell.
    Pruned,
    /// Storage cannot tell yet. The client should retry.
    Unknown,
}

impl Lookup {
    /// Compares the ordered contents with those of the submitted `transfer`.
    pub fn into_resolution(self, transfer: &Transfer) -> Resolution {
        match self {
            Self::Found(receipt)
                if receipt.transfer.to_ref().get_contents() == transfer.to_ref().get_contents() =>
            {
                Resolution::Receipt(receipt)
            }
            Self::Found(receipt) => Resolution::Conflict(receipt),
            Self::Expired => Resolution::Expired,
            Self::Pruned => Resolution::Pruned,
            Self::Pending | Self::Incomplete => Resolution::Unknown,
        }
    }
}

impl BlockReader {
    /// Searches the blocks whose timestamps can order `id`, and those that may hold it as an early id.
    pub fn find_transfer(&self, sender: &PublicKey, id: &TransferId) -> Result<Lookup> {
        let search = Search::new(&self.store, sender, id);
        // Nearly every transfer is in one of the first blocks after its creation time.
        let pivot = self.store.find_last_block(|height| {
            let is_old = |entry: IndexEntry| Ok(entry.timestamp_ms < id.get_created_ms());
            Ok(self.store.read_block(height, is_old)? == Some(true))
        })?;
        let mut result = search.search_upward(pivot)?;
        for search_earlier in [Search::search_downward, Search::search_early_ranges] {
            let (Some(pivot), false) = (pivot, matches!(result, Lookup::Found(_))) else {
                break;
            };
            result = match (search_earlier(&search, pivot)?, result) {
                (Lookup::Expired, later) | (Lookup::Incomplete, later @ Lookup::Pruned) => later,
                (earlier, _) => earlier,
            };
        }
        Ok(result)
    }

    /// Continues a search that has excluded every block below `height`.
    pub fn find_transfer_from(
        &self,
        sender: &PublicKey,
        id: &TransferId,
        height: Height,
    ) -> Result<Lookup> {
        Search::new(&self.store, sender, id).search_upward(height.0.checked_sub(1))
    }

    /// Looks up `transfer` and compares its contents with the ordered ones.
    pub fn resolve(&self, transfer: &Transfer) -> Result<Resolution> {
        let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
        Ok(self.find_transfer(&sender, &id)?.into_resolution(transfer))
    }
}

/// Each direction returns `Expired` only if it read consecutive heights up to a block at or beyond
/// its end of the id's range. Timestamps increase with height, so no other block can matter.
struct Search<'a> {
    store: &'a Store,
    sender: &'a PublicKey,
    id: &'a TransferId,
    key: TransferKey,
}

impl<'a> Search<'a> {
    fn new(store: &'a Store, sender: &'a PublicKey, id: &'a TransferId) -> Self {
        Self {
            store,
            sender,
            id,
            key: TransferKey::new(sender, id),
        }
    }

    /// Searches the blocks above `pivot`, or all blocks if there is none.
    fn search_upward(&self, pivot: Option<u64>) -> Result<Lookup> {
        let range = self.store.network.get_id_range(self.id.get_created_ms());
        let mut expected_height = pivot.unwrap_or(0) + 1;
        let mut gap = None;
        loop {
            let catalog = self.store.get_catalog();
            let run = catalog.find_next_run(expected_height);
            if expected_height < catalog.first_height {
                gap = Some(Lookup::Pruned);
            } else if run.as_ref().map_or(catalog.height + 1, |run| *run.start()) > expected_height
            {
                gap.get_or_insert(Lookup::Incomplete);
            }
            drop(catalog);
            let Some(run) = run else {
                return Ok(gap.unwrap_or(Lookup::Pending));
            };
            expected_height = run.end() + 1;
            let blocks = run.clone().zip(self.store.peek_entries(run)?);
            match self.search_run(blocks, |timestamp_ms| timestamp_ms > *range.end())? {
                Some(Lookup::Expired) => return Ok(gap.unwrap_or(Lookup::Expired)),
                Some(lookup) => return Ok(lookup),
                None => {}
            }
        }
    }

    /// Searches the blocks from `pivot` downward.
    fn search_downward(&self, pivot: u64) -> Result<Lookup> {
        let range = self.store.network.get_id_range(self.id.get_created_ms());
        let mut expected_height = pivot;
        let mut result = Lookup::Expired;
        while expected_height > 0 {
            let catalog = self.store.get_catalog();
            let run = catalog.find_previous_run(expected_height);
            // A pinned block may lie far below, with pruned ones in between.
            let lowest_height = catalog.first_height.min(expected_height);
            let Some(run) = run.filter(|run| *run.end() >= lowest_height) else {
                return Ok(match expected_height < catalog.first_height {
                    true => Lookup::Pruned,
                    false => Lookup::Incomplete,
                });
            };
            drop(catalog);
            if *run.end() != expected_height {
                result = Lookup::Incomplete;
            }
            expected_height = run.start() - 1;
            let entries = self.store.peek_entries(run.clone())?;
            let blocks = run.rev().zip(entries.into_iter().rev());
            match self.search_run(blocks, |timestamp_ms| timestamp_ms <= *range.start())? {
                Some(Lookup::Expired) => break,
                Some(lookup) => return Ok(lookup),
                None => {}
            }
        }
        Ok(result)
    }

    /// Searches the early ranges of `pivot`. The id is early only for blocks up to that one, and
    /// has not expired there, so those ranges cover every block that holds it as an early id.
    fn search_early_ranges(&self, pivot: u64) -> Result<Lookup> {
        let store = self.store;
        let clock = store.read_block(pivot, |entry| {
            let head = &store.load_head(pivot, entry)?.head;
            Ok(ClockState::decode(&store.network, &head.lane_indexes))
        })?;
        let Some(clock) = clock else {
            return Ok(Lookup::Pruned);
        };
        let mut result = Lookup::Expired;
        for heights in clock.early_ranges.iter_heights(self.id.get_created_ms()) {
            let (mut height, last_height) = heights.into_inner();
            while height <= last_height {
                let catalog = store.get_catalog();
                let run = catalog.find_next_run(height);
                if !catalog.is_retained(height) && !catalog.held.contains(&height) {
                    result = Lookup::Pruned;
                } else if !catalog.held.contains(&height) && result == Lookup::Expired {
                    result = Lookup::Incomplete;
                }
                drop(catalog);
                let Some(run) = run.filter(|run| *run.start() <= last_height) else {
                    break;
                };
                let run = *run.start()..=last_height.min(*run.end());
                height = run.end() + 1;
                let blocks = run.clone().zip(store.peek_entries(run)?);
                if let Some(lookup) = self.search_run(blocks, |_| false)? {
                    return Ok(lookup);
                }
            }
        }
        Ok(result)
    }

    /// Returns `Expired` after a block whose timestamp `is_last`, or `None` if `blocks` end first.
    fn search_run(
        &self,
        blocks: impl Iterator<Item = (u64, Option<IndexEntry>)>,
        is_last: impl Fn(u64) -> bool,
    ) -> Result<Option<Lookup>> {
        for (height, entry) in blocks {
            let search =
                |entry: IndexEntry| Ok((entry.timestamp_ms, self.find_receipt(height, entry)?));
            let timestamp_ms = match entry {
                // The entry that ends a search is compared with its block.
                Some(entry) if !entry.may_hold(&self.key) && !is_last(entry.timestamp_ms) => {
                    entry.timestamp_ms
                }
                _ => match self.store.read_block(height, search)? {
                    Some((timestamp_ms, None)) => timestamp_ms,
                    Some((_, Some(receipt))) => return Ok(Some(Lookup::Found(receipt))),
                    None => return Ok(Some(Lookup::Pruned)),
                },
            };
            if is_last(timestamp_ms) {
                return Ok(Some(Lookup::Expired));
            }
        }
        Ok(None)
    }

    fn find_receipt(&self, height: u64, entry: IndexEntry) -> Result<Option<Receipt>> {
        let loaded = self.store.load_head(height, entry)?;
        let Some(position) = find_position(self.store, &loaded.head, &self.key)? else {
            return Ok(None);
        };
        let receipt = read_receipt(self.store, &loaded, position)?;
        let receipt = receipt.ok_or_else(|| to_damage_error(entry.head))?;
        let transfer = receipt.transfer.to_ref();
        let is_match = transfer.get_sender() == *self.sender && transfer.get_id() == *self.id;
        Ok(is_match.then_some(receipt))
    }
}

fn find_position(store: &Store, head: &BlockHead, key: &TransferKey) -> Result<Option<u32>> {
    let page_count = head.pages.partition_point(|page| page.first_key <= *key);
    let Some(page) = head.pages[..page_count].last() else {
        return Ok(None);
    };
    store.read_key_page(page, |entries| {
        let index = entries.binary_search_by_key(key, |entry| decode_key_entry(entry).0);
        index.ok().map(|index| decode_key_entry(&entries[index]).1)
    })
}
