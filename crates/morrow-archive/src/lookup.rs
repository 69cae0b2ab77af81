//! Finds an archived transfer by its sender and id, or proves that it was never ordered.

use std::ops::Range;

use morrow_crypto::PublicKey;
use morrow_storage::Lookup;
use morrow_types::{ClockState, Height, Receipt, TransferId, TransferKey};
use rangemap::RangeSet;

use crate::Archive;
use crate::archive::intersect_ranges;
use crate::catalog::{ARCHIVE_SUFFIX, Object};
use crate::error::{Result, StoreError, ignore_damage};

/// A lookup passes over this many directories whose catalogs are lost, and then fails.
const MAX_SKIPPED_DIRECTORIES: usize = 64;

impl Archive {
    /// Searches every block that can hold `id`. If those continue above the archive, `search_from`
    /// gets the first further height, and returns the result of the stored blocks from there on.
    pub fn find_transfer(
        &self,
        sender: &PublicKey,
        id: &TransferId,
        search_from: impl FnOnce(Height) -> Lookup,
    ) -> Result<Lookup> {
        // The coverage only grows, so this must precede the search.
        let is_incomplete = self.lacks_expected_heights()?;
        match self.search_covered_heights(sender, id, search_from)? {
            Lookup::Pruned if is_incomplete => Ok(Lookup::Incomplete),
            lookup => Ok(lookup),
        }
    }

    fn search_covered_heights(
        &self,
        sender: &PublicKey,
        id: &TransferId,
        search_from: impl FnOnce(Height) -> Lookup,
    ) -> Result<Lookup> {
        let covered = self.get_covered_heights()?;
        let mut search = Search {
            archive: self,
            readable: covered.clone(),
            covered,
            skipped_count: 0,
            sender,
            id,
            key: TransferKey::new(sender, id),
            absence: Lookup::Expired,
        };
        let Some(end_height) = search.covered.last().map(|it| it.end) else {
            return Ok(Lookup::Pruned);
        };
        let (start_ms, end_ms) = self.network.get_id_range(id.get_created_ms()).into_inner();
        let start = search.find_object_before(start_ms)?;
        let start_height = start.as_ref().map_or(1, |it| it.entry.heights.start);
        match search
            .search_heights(start_height..end_height, end_ms)?
            .unwrap_or_else(|| search_from(Height(end_height)))
        {
            found @ Lookup::Found(_) => return Ok(found),
            Lookup::Expired => {}
            gap => search.record_gap(gap),
        }
        // The id has not expired in the first searched block, so that lists every earlier holder.
        if let Some(object) = start {
            let clock = ClockState::decode(&self.network, &object.load_table()?.lane_indexes);
            for heights in clock.early_ranges.iter_heights(id.get_created_ms()) {
                if let Some(found) =
                    search.search_heights(*heights.start()..heights.end() + 1, u64::MAX)?
                {
                    return Ok(found);
                }
            }
        }
        Ok(search.absence)
    }
}

struct Search<'a> {
    archive: &'a Archive,
    covered: RangeSet<u64>,
    /// The covered heights, without those that this search has found in no catalog.
    readable: RangeSet<u64>,
    skipped_count: usize,
    sender: &'a PublicKey,
    id: &'a TransferId,
    key: TransferKey,
    /// The result if no block has the transfer. It is `Expired` while no block was skipped.
    absence: Lookup,
}

impl<'a> Search<'a> {
    /// A repair can still find the transfer, so `Incomplete` prevails.
    fn record_gap(&mut self, gap: Lookup) {
        if self.absence != Lookup::Incomplete {
            self.absence = gap;
        }
    }

    /// Returns the last object whose first block precedes `time_ms`. Blocks are nearly periodic, so
    /// the secant method needs few catalogs. Every third later step bisects, which bounds the worst case.
    fn find_object_before(&mut self, time_ms: u64) -> Result<Option<Object<'a>>> {
        let (mut heights, mut found) = (1..u64::MAX, None);
        // The height and the timestamp of each probed block.
        let mut probes: Vec<[f64; 2]> = Vec::new();
        let mut skipped_height = None;
        for step in 1.. {
            let mut ranges = self
                .readable
                .overlapping(&heights)
                .map(|it| intersect_ranges(it, &heights));
            let Some(first) = ranges.next().filter(|it| !it.is_empty()) else {
                break;
            };
            let (low, high) = (first.start, ranges.next_back().unwrap_or(first).end - 1);
            let guess = match probes[..] {
                [] => high,
                [_] => {
                    skipped_height.map_or(low, |it: u64| u64::midpoint(it.clamp(low, high), high))
                }
                _ if step > 6 && step % 3 == 0 => u64::midpoint(low, high),
                [.., [other_height, other_ms], [height, probe_ms]] => {
                    let blocks_per_ms = (height - other_height) / (probe_ms - other_ms);
                    ((height + (time_ms as f64 - probe_ms) * blocks_per_ms) as u64).clamp(low, high)
                }
            };
            let guess = self.find_readable_height(guess..high + 1).unwrap_or(high);
            // Without this directory the start can be earlier, which only makes the search longer.
            let Some(object) = self.load_object(guess)? else {
                skipped_height = Some(guess);
                continue;
            };
            probes.push(
                [object.entry.heights.start, object.entry.first_timestamp_ms].map(|it| it as f64),
            );
            if object.entry.first_timestamp_ms < time_ms {
                (heights.start, found) = (object.heights.end.min(heights.end), Some(object));
            } else {
                heights.end = object.heights.start.clamp(heights.start, guess);
            }
        }
        Ok(found)
    }

    /// Returns `None` if no catalog has `height`, and then excludes the uncataloged heights of its directory.
    fn load_object(&mut self, height: u64) -> Result<Option<Object<'a>>> {
        match self.archive.find_object(height) {
            Err(StoreError::Damaged(_)) if self.skipped_count < MAX_SKIPPED_DIRECTORIES => {
                self.skipped_count += 1;
                let catalog = self.archive.read_catalog(height)?;
                let directory = self.archive.get_directory_heights(height);
                (catalog.gaps(&directory)).for_each(|it| self.readable.remove(it));
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Returns the first object at `heights` that a catalog has.
    fn find_nearby_object(&mut self, heights: Range<u64>) -> Result<Option<Object<'a>>> {
        while let Some(height) = self.find_readable_height(heights.clone()) {
            if let Some(object) = self.load_object(height)? {
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    fn find_readable_height(&self, heights: Range<u64>) -> Option<u64> {
        let range = self.readable.overlapping(heights.start..u64::MAX).next()?;
        intersect_ranges(range, &heights).next()
    }

    /// Returns `Expired` after a block that is later than `end_ms`, or `None` if `heights` end first.
    fn search_heights(&mut self, mut heights: Range<u64>, end_ms: u64) -> Result<Option<Lookup>> {
        while !heights.is_empty() {
            let object = self.find_nearby_object(heights.clone())?;
            if !object
                .as_ref()
                .is_some_and(|it| it.heights.contains(&heights.start))
            {
                let skipped =
                    heights.start..object.as_ref().map_or(heights.end, |it| it.heights.start);
                self.record_gap(match self.covered.overlaps(&skipped) {
                    true => Lookup::Incomplete,
                    false => Lookup::Pruned,
                });
            }
            let Some(object) = object else { break };
            match ignore_damage(self.search_object(&object))? {
                Some(Some(receipt)) => return Ok(Some(Lookup::Found(receipt))),
                Some(None) => {}
                None => self.record_gap(Lookup::Incomplete),
            }
            let entry = &object.entry;
            if entry.first_timestamp_ms > end_ms
                || (object.has_last_block() && entry.last_timestamp_ms > end_ms)
            {
                return Ok(Some(Lookup::Expired));
            }
            heights.start = object.heights.end;
        }
        Ok(None)
    }

    fn search_object(&self, object: &Object) -> Result<Option<Receipt>> {
        if !object.entry.id_seconds.contains(&self.key.second.into()) {
            return Ok(None);
        }
        for number in object.find_frames(&object.load_table()?.keys, &self.key.hash)? {
            let frame = object.load_frame(number)?;
            let found = frame.iter_transfers().find(|(position, transfer)| {
                transfer.get_id() == *self.id
                    && transfer.get_sender() == *self.sender
                    && object.heights.contains(&position.height.0)
            });
            if let Some((position, _)) = found {
                let receipts = frame.create_receipts(&[position]);
                return Ok(receipts
                    .ok_or_else(|| StoreError::Damaged(object.get_name(ARCHIVE_SUFFIX)))?
                    .pop());
            }
        }
        Ok(None)
    }
}
