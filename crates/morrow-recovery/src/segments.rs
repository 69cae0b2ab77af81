//! Bounds for a log in which release 0.4.0 or earlier has resumed from lost state.
//!
//! Such a recovery kept the signing domain, so the certificates of the blocks that it abandoned are
//! valid in the first generation. Each run of blocks between two recoveries is a *segment*. An
//! abandoned block lies outside the heights, views or timestamps of every segment.

use morrow_storage::BlockReader;
use morrow_types::{Checkpoint, ClockState, Height, KeptSegment, Network, SegmentBound, View};

/// Returns the first and the last height of each segment of the log that ends with `last_block`.
/// Returns none unless that log lists a recovery, and is still in its first generation.
fn list_segment_heights(network: &Network, last_block: &Checkpoint) -> Vec<(Height, Height)> {
    let clock = ClockState::decode(network, &last_block.lane_indexes);
    if !clock.lists_recovery() || network.generation != network.id {
        return Vec::new();
    }
    let ends = (clock.recoveries.iter_heights()).chain([last_block.certified.header.height]);
    let heights = ends.scan(Height(0), |previous, last| {
        Some((std::mem::replace(previous, last).plus(1), last))
    });
    heights.filter(|(first, last)| first <= last).collect()
}

/// Returns `None` if the block at `height` is missing, pruned or unreadable.
fn read_bound(reader: &BlockReader, height: Height) -> Option<SegmentBound> {
    let header = reader.read_header(height).ok()??.header;
    Some(SegmentBound {
        height,
        view: header.view,
        timestamp_ms: header.timestamp_ms,
    })
}

/// Returns the segments up to `last_block`. A bound whose block `reader` lacks excludes no kept block.
pub(crate) fn read_segments(
    network: &Network,
    reader: &BlockReader,
    last_block: &Checkpoint,
) -> Vec<KeptSegment> {
    let header = &last_block.certified.header;
    let read_or = |height, view, timestamp_ms| {
        read_bound(reader, height).unwrap_or(SegmentBound {
            height,
            view,
            timestamp_ms,
        })
    };
    let segments = list_segment_heights(network, last_block).into_iter();
    Vec::from_iter(segments.map(|(first, last)| KeptSegment {
        first: read_or(first, View(0), 0),
        last: read_or(last, header.view, header.timestamp_ms),
    }))
}

/// Returns whether `segments` cover the log up to `last_block`, and exclude no block of `reader`.
pub(crate) fn matches_segments(
    network: &Network,
    reader: &BlockReader,
    last_block: &Checkpoint,
    segments: &[KeptSegment],
) -> bool {
    let heights = segments.iter().map(|it| (it.first.height, it.last.height));
    let includes_ends = |KeptSegment { first, last }: &KeptSegment| {
        let ends = [first.height, last.height].map(|height| read_bound(reader, height));
        ends.iter().flatten().all(|end| {
            (first.view..=last.view).contains(&end.view)
                && (first.timestamp_ms..=last.timestamp_ms).contains(&end.timestamp_ms)
        })
    };
    heights.eq(list_segment_heights(network, last_block)) && segments.iter().all(includes_ends)
}
