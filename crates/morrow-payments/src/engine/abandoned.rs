//! Withdraws the payments that a recovery before release 0.5.0 has abandoned. A generation's
//! `kept_segments` exclude their blocks, but do not show where the branches part.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::Result;
use morrow_types::{Height, KeptSegment};

use super::{Engine, Entry};

#[derive(Clone, Copy, PartialEq)]
enum BlockState {
    Kept,
    Abandoned,
    /// Only the block's slot is known, which has times of both kinds.
    Undecided,
}

/// Classifies the block at `height`, whose timestamp is in `times_ms`. One that extends the last
/// segment counts as kept, because the generation withdraws it by its height.
fn classify_block(
    segments: &[KeptSegment],
    height: Height,
    times_ms: RangeInclusive<u64>,
) -> BlockState {
    let kept_ms = match segments.iter().find(|it| height <= it.last.height) {
        Some(KeptSegment { first, last }) => first.timestamp_ms..=last.timestamp_ms,
        None => (segments.last()).map_or(0, |it| it.last.timestamp_ms + 1)..=u64::MAX,
    };
    if kept_ms.contains(times_ms.start()) && kept_ms.contains(times_ms.end()) {
        BlockState::Kept
    } else if times_ms.end() < kept_ms.start() || times_ms.start() > kept_ms.end() {
        BlockState::Abandoned
    } else {
        BlockState::Undecided
    }
}

/// Returns whether the block at `height`, whose timestamp is in `times_ms`, may be on either side of the
/// recovery that starts its segment.
fn spans_recovery(
    segments: &[KeptSegment],
    height: Height,
    times_ms: &RangeInclusive<u64>,
) -> bool {
    (segments.windows(2)).any(|pair| {
        let KeptSegment { first, last } = pair[1];
        (pair[0].last.height.plus(1)..=last.height).contains(&height)
            && *times_ms.start() < first.timestamp_ms
            && *times_ms.end() >= first.timestamp_ms
    })
}

impl Engine {
    /// Each withdrawn payment stays an attempt until the log decides it, because it may be kept, or
    /// have been ordered again.
    pub(super) fn withdraw_abandoned_blocks(&mut self, segments: &[KeptSegment]) -> Result<()> {
        let Some(last_height) = segments.last().map(|it| it.last.height) else {
            return Ok(());
        };
        let cursor = self.get_cursor().clone();
        let abandoned_anchor = (cursor.iter_anchor_blocks())
            .filter(|&(height, ms)| classify_block(segments, height, ms..=ms) != BlockState::Kept)
            .map(|(height, _)| height)
            .min();
        let (mut rows, mut recovery_row_ids) = (Vec::new(), BTreeSet::new());
        for row_id in self.summary.first_row_id..self.summary.next_row_id {
            let row = self.read_row(row_id)?;
            if let Some(row) = row.filter(|it| it.network_number == self.network_number) {
                let anchor = (cursor.iter_anchor_blocks()).find(|it| it.0 == row.get_height());
                let times_ms = self.read_block_times(&row, anchor.map(|it| it.1))?;
                if row.reference.is_some() && spans_recovery(segments, row.get_height(), &times_ms)
                {
                    recovery_row_ids.insert(row_id);
                }
                let state = classify_block(segments, row.get_height(), times_ms);
                rows.push((row_id, row.get_height(), state));
            }
        }

        let mut entries = Vec::new();
        if let Some(anchor_height) = abandoned_anchor {
            // The file has read an abandoned branch, so it returns to its last kept payment before that.
            let list_heights = |state| rows.iter().filter(move |it| it.2 == state).map(|it| it.1);
            let end_height = list_heights(BlockState::Abandoned).fold(anchor_height, Height::min);
            let kept_heights = list_heights(BlockState::Kept).filter(|it| *it < end_height);
            let first_height = kept_heights.max().unwrap_or_default().plus(1);
            entries = self.withdraw_payments(first_height)?;
            self.get_cursor().withdraw_blocks(first_height);
        }
        // Formats 1 to 3 have rows that no anchor ties to the log, and their cursor starts at height 1.
        let next_height = self.get_cursor().next_height;
        let read_rows = (rows.iter()).filter(|(row_id, height, _)| {
            *height < next_height && recovery_row_ids.contains(row_id)
        });
        // The file does not record which of these rows its read has confirmed, so only a receipt can.
        for entry in self.withdraw_rows(read_rows.map(|it| it.0), Height(0))? {
            self.insert_entry(Entry {
                needs_proof: true,
                ..entry.into_attempt()
            });
        }
        let unproven_rows = rows.into_iter().filter(|&(_, height, state)| match state {
            BlockState::Kept => false,
            BlockState::Abandoned => true,
            BlockState::Undecided => (next_height..=last_height).contains(&height),
        });
        entries.extend(self.withdraw_rows(unproven_rows.map(|it| it.0), Height(0))?);
        for entry in entries.into_iter().filter(|it| it.reference.is_some()) {
            self.insert_entry(entry.into_attempt());
        }
        Ok(())
    }

    /// Returns the possible times of the block of `row`. A converted row has none of its own.
    fn read_block_times(
        &mut self,
        row: &Entry,
        anchor_ms: Option<u64>,
    ) -> Result<RangeInclusive<u64>> {
        let mut timestamp_ms = row.timestamp_ms;
        if let Some(settlement) = row.settlement.filter(|_| timestamp_ms.is_none()) {
            let stored = self.get_receipt(settlement)?;
            timestamp_ms = stored.map(|it| it.receipt.certified.header.timestamp_ms);
        }
        let slot_ms = self.get_order_times(row);
        let anchor_ms = anchor_ms.filter(|it| slot_ms.contains(it));
        Ok((timestamp_ms.or(anchor_ms)).map_or(slot_ms, |it| it..=it))
    }
}
