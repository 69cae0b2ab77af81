//! Bounds for a log in which a release before 0.5.0 has resumed from lost state.
//!
//! Such a recovery kept the signing domain, so the certificates of the blocks that it abandoned are
//! valid in the first generation. Each run of blocks between two recoveries is a *segment*. An
//! abandoned block lies outside the heights, views or timestamps of every segment.
//!
//! Blocks list the recoveries from release 0.4.0 on. An earlier one shows only as an outage, because
//! the abandoned blocks and the restore took time. A further split never excludes a kept block, so
//! such a log is split at its longest outages.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use morrow_storage::{BlockReader, StorageError};
use morrow_types::{
    Checkpoint, ClockState, Height, KeptSegment, LogHeader, Network, ProposalVersion, SegmentBound,
    View,
};

/// Each adds a segment to the genesis file.
const MAX_OUTAGE_COUNT: usize = 64;
const MAX_PROPOSAL_SEARCH_COUNT: u64 = 1024;
const TIMESTAMPS_PER_READ: u64 = 1 << 16;

/// Returns the heights from which the listed recoveries have resumed, unless a generation has
/// already excluded their blocks.
fn list_recovery_heights(network: &Network, last_block: &Checkpoint) -> Vec<Height> {
    let clock = ClockState::decode(network, &last_block.lane_indexes);
    let heights = clock.recoveries.iter_heights();
    Vec::from_iter(heights.filter(|_| network.generation == network.id))
}

fn skip_damaged_block<T>(
    result: Result<Option<T>, StorageError>,
) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Damaged(_)) => Ok(None),
        result => result,
    }
}

/// Returns whether the lowest stored blocks show that a release before 0.4.0 has run this generation.
pub(crate) fn may_have_unlisted_recovery(
    network: &Network,
    reader: &BlockReader,
) -> Result<bool, StorageError> {
    if network.generation != network.id {
        return Ok(false);
    }
    // Only the proposal names its version, and a fetched block has none.
    for offset in 0..MAX_PROPOSAL_SEARCH_COUNT {
        let height = reader.get_first_stored_height().plus(offset);
        if let Some(finality) = skip_damaged_block(reader.read_finality(height))? {
            return Ok(finality.proposal.version < ProposalVersion::V4);
        }
    }
    Ok(false)
}

/// Returns the last height before each of the longest outages up to `last_height`.
fn list_outage_heights(
    network: &Network,
    reader: &BlockReader,
    Height(last_height): Height,
) -> Result<Vec<Height>, StorageError> {
    let min_gap_ms = 2 * network.parameters.block_interval_ms;
    let mut outages = BTreeSet::new();
    for start in (1..last_height).step_by(TIMESTAMPS_PER_READ as usize) {
        let end = last_height.min(start + TIMESTAMPS_PER_READ);
        let timestamps_ms = reader.read_timestamps_ms(start..end + 1)?;
        for (height, pair) in (start..).zip(timestamps_ms.windows(2)) {
            let gap_ms = pair[1].saturating_sub(pair[0]);
            if pair[0] > 0 && gap_ms > min_gap_ms {
                outages.insert((Reverse(gap_ms), Height(height)));
            }
            if outages.len() > MAX_OUTAGE_COUNT {
                outages.pop_last();
            }
        }
    }
    Ok(Vec::from_iter(outages.into_iter().map(|it| it.1)))
}

/// Returns `default` with as much of the block at its height as `reader` knows. A timestamp outlives
/// its pruned block, and a view does not.
fn read_bound(reader: &BlockReader, default: SegmentBound) -> Result<SegmentBound, StorageError> {
    if let Some(certified) = skip_damaged_block(reader.read_header(default.height))? {
        return Ok(SegmentBound::from(&certified.header));
    }
    read_timestamp_bound(reader, default)
}

fn read_timestamp_bound(
    reader: &BlockReader,
    default: SegmentBound,
) -> Result<SegmentBound, StorageError> {
    Ok(SegmentBound {
        timestamp_ms: (reader.read_timestamp_ms(default.height)?).unwrap_or(default.timestamp_ms),
        ..default
    })
}

/// Returns the narrowest segment from `first` to `last` that `reader` proves. `tip` ends the log.
fn read_segment(
    reader: &BlockReader,
    (first, last): (Height, Height),
    tip: &LogHeader,
) -> Result<KeptSegment, StorageError> {
    let lowest = SegmentBound {
        height: first,
        view: View(0),
        timestamp_ms: 0,
    };
    let highest = SegmentBound {
        height: last,
        ..tip.into()
    };
    Ok(KeptSegment {
        first: read_bound(reader, lowest)?,
        last: read_bound(reader, highest)?,
    })
}

/// Returns the segments up to `last_block`, or none if the log needs none.
pub(crate) fn read_segments(
    network: &Network,
    reader: &BlockReader,
    last_block: &Checkpoint,
    splits_at_outages: bool,
) -> Result<Vec<KeptSegment>, StorageError> {
    let tip = &last_block.certified.header;
    let recovery_heights = list_recovery_heights(network, last_block);
    let outage_heights = match splits_at_outages {
        true => BTreeSet::from_iter(list_outage_heights(network, reader, tip.height)?),
        false if recovery_heights.is_empty() => return Ok(Vec::new()),
        false => BTreeSet::new(),
    };
    let omits_first_view = splits_at_outages && recovery_heights.first() != Some(&Height(0));
    let (mut segments, mut first_height) = (Vec::new(), Height(1));
    for last_height in recovery_heights.into_iter().chain([tip.height]) {
        if first_height > last_height {
            continue;
        }
        let KeptSegment { mut first, last } =
            read_segment(reader, (first_height, last_height), tip)?;
        if omits_first_view && first_height == Height(1) {
            first.view = View(0);
        }
        // These bounds keep the outer views, so members with different retention periods agree.
        for &height in outage_heights.range(first_height..last_height) {
            let last = read_timestamp_bound(reader, SegmentBound { height, ..last })?;
            segments.push(KeptSegment { first, last });
            let height = height.plus(1);
            first = read_timestamp_bound(reader, SegmentBound { height, ..first })?;
        }
        segments.push(KeptSegment { first, last });
        first_height = last_height.plus(1);
    }
    Ok(segments)
}

/// Returns the first height after a listed recovery for which `segments` have no earliest time. They
/// then exclude none of the blocks that it has abandoned.
pub(crate) fn find_unbounded_height(
    network: &Network,
    last_block: &Checkpoint,
    segments: &[KeptSegment],
) -> Option<Height> {
    let is_bounded = |height: &Height| {
        (segments.iter()).any(|it| it.first.height == *height && it.first.timestamp_ms > 0)
    };
    let heights = list_recovery_heights(network, last_block).into_iter();
    heights.map(|it| it.plus(1)).find(|it| !is_bounded(it))
}

/// Returns whether `segments` cover the log up to `last_block`, end at each listed recovery, and
/// exclude no block that `reader` knows.
pub(crate) fn matches_segments(
    network: &Network,
    reader: &BlockReader,
    last_block: &Checkpoint,
    segments: &[KeptSegment],
) -> Result<bool, StorageError> {
    let recovery_heights = list_recovery_heights(network, last_block);
    if segments.is_empty() {
        return Ok(recovery_heights.is_empty());
    }
    let mut last_heights = vec![Height(0)];
    for KeptSegment { first, last } in segments {
        let is_adjacent = last_heights.last() == Some(&first.height.minus(1));
        if !is_adjacent || !(Height(1)..=last.height).contains(&first.height) {
            return Ok(false);
        }
        last_heights.push(last.height);
        for end in [read_bound(reader, *first)?, read_bound(reader, *last)?] {
            if !(first.view..=last.view).contains(&end.view)
                || !(first.timestamp_ms..=last.timestamp_ms).contains(&end.timestamp_ms)
            {
                return Ok(false);
            }
        }
    }
    Ok(
        last_heights.last() == Some(&last_block.certified.header.height)
            && recovery_heights.iter().all(|it| last_heights.contains(it)),
    )
}
