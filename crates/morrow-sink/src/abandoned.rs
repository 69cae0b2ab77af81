//! Finds the stored blocks that a recovery before release 0.5.0 has abandoned. They can lie below
//! the generation whose `kept_segments` exclude them.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use morrow_types::{Height, KeptSegment, TrustRow, TrustTable};
use tokio_postgres::Transaction;

use crate::rows::to_system_time;

type Block = (Height, SystemTime);

fn excludes_block(row: &TrustRow, (height, time): Block) -> bool {
    let contains_block = |KeptSegment { first, last }: &KeptSegment| {
        (first.height..=last.height).contains(&height)
            && (to_system_time(first.timestamp_ms)..=to_system_time(last.timestamp_ms))
                .contains(&time)
    };
    !row.kept_segments.is_empty()
        && time < to_system_time(row.min_timestamp_ms)
        && !row.kept_segments.iter().any(contains_block)
}

/// Returns the first height to withdraw, if `table` excludes the last stored block.
pub async fn find_abandoned_height(
    transaction: &Transaction<'_>,
    table: &TrustTable,
    last_block: Option<Block>,
) -> Result<Option<Height>> {
    let mut rows = table.get_rows().iter();
    let excluding_row = last_block.and_then(|block| rows.find(|it| excludes_block(it, block)));
    let (Some(row), Some(mut abandoned)) = (excluding_row, last_block) else {
        return Ok(None);
    };
    ensure!(
        (row.kept_segments[1..].iter()).all(|it| it.first.timestamp_ms > 0),
        "a recovery before release 0.5.0 may have abandoned earlier blocks too; fill an empty database"
    );
    // The successors of an abandoned block are abandoned too, so the kept rows are a prefix.
    let query = "SELECT coalesce(max(sequence), 0) FROM transfers";
    let last_sequence: i64 = transaction.query_one(query, &[]).await?.try_get(0)?;
    let (mut low, mut high, mut kept_height) = (1, last_sequence, Height(0));
    while low <= high {
        let middle = low + (high - low) / 2;
        let query = "SELECT sequence, height, ordered_at FROM transfers
            WHERE sequence >= $1 ORDER BY sequence LIMIT 1";
        let found = transaction.query_one(query, &[&middle]).await?;
        let height = Height(found.try_get::<_, i64>(1)?.cast_unsigned());
        let block = (height, found.try_get(2)?);
        if excludes_block(row, block) {
            (abandoned, high) = (block, middle - 1);
        } else {
            (kept_height, low) = (height, found.try_get::<_, i64>(0)? + 1);
        }
    }
    // The blocks after the last kept row may be pruned, so the sink resumes at the recovery. The next
    // block's first sequence number confirms that no transfer lies between.
    let ends = row.kept_segments.iter().map(|it| it.last);
    let earlier_ends =
        ends.filter(|it| it.height < abandoned.0 && to_system_time(it.timestamp_ms) < abandoned.1);
    let kept_height = (earlier_ends.map(|it| it.height)).fold(kept_height, Height::max);
    Ok(Some(kept_height.plus(1)))
}
