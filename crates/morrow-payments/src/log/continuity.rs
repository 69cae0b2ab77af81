//! Compares what the record has read with today's log. A generation declares what it has withdrawn, so
//! only an undeclared rollback of a quorum, or a wrong state file, can make them differ.

use anyhow::{Context, Result, ensure};
use morrow_client::SenderHistory;
use morrow_types::Height;

use super::source::LogSource;
use crate::StateFile;
use crate::engine::errors::UnconfirmedCursor;
use crate::state_file::TransactionError;

/// Fails unless the log still has the last block and the last transfer that `state_file` has read.
pub async fn check_continuity(client: &impl LogSource, state_file: &StateFile) -> Result<()> {
    Ok(compare_with_log(client, state_file).await??)
}

/// The inner error means that `state_file` may lack payments, but nothing suggests that its own are lost.
async fn compare_with_log(
    client: &impl LogSource,
    state_file: &StateFile,
) -> Result<Result<(), UnconfirmedCursor>> {
    let cursor = state_file.query(|it| Ok(it.get_cursor().clone())).await?;
    let (next_height, anchors) = (cursor.next_height, &cursor.anchors);
    let read_height = next_height.minus(1).max(anchors.last_transfer_height);
    if read_height == Height(0) {
        return Ok(Ok(()));
    }
    let latest = client.fetch_latest_header().await;
    let latest = latest.context("no validator could be reached")?;
    // While the log is shorter than the record, only its latest header shows the loss.
    state_file.check_headers(vec![latest]).await?;
    let mut is_unanswered = false;
    for &(height, timestamp_ms) in &anchors.imported_blocks {
        if !compare_block(client, state_file, height).await? {
            // A client that reaches too few members must still pay. The block stays listed for later.
            if is_unanswered {
                continue;
            }
            match client.check_block_timestamp(height, timestamp_ms).await {
                Ok(SenderHistory::Contradicted) => state_file.report_lost_blocks().await?,
                Ok(SenderHistory::Confirmed | SenderHistory::Unavailable) => {}
                Err(_) => {
                    is_unanswered = true;
                    continue;
                }
            }
        }
        // From now on, a loss of this block is also one of the last transfer.
        let removal = state_file.execute(move |engine| {
            let blocks = &mut engine.get_cursor().anchors.imported_blocks;
            Ok(blocks.remove(&(height, timestamp_ms)))
        });
        removal.await?;
    }
    let compare_block = |height| compare_block(client, state_file, height);
    let trusted_height = anchors.trusted_height.max(Height(1));
    let transfer_height = Some(anchors.last_transfer_height).filter(|it| *it >= trusted_height);
    let (timestamp_height, mut is_confirmed) =
        (cursor.get_timestamp_height(), next_height <= trusted_height);
    if let Some(height) = timestamp_height {
        is_confirmed |= compare_block(height).await?;
    }
    // A receipt can arrive before the cursor has reached its block.
    if let Some(height) = transfer_height.filter(|it| Some(*it) > timestamp_height) {
        is_confirmed &= compare_block(height).await?;
    }
    if is_confirmed {
        return Ok(Ok(()));
    }
    // A sender summary names only a height, which another payment of the key may have after a rollback.
    let transfer_timestamp = match transfer_height.filter(|_| anchors.last_transfer_ms > 0) {
        Some(height) => {
            client
                .check_block_timestamp(height, anchors.last_transfer_ms)
                .await?
        }
        None => SenderHistory::Unavailable,
    };
    if transfer_timestamp == SenderHistory::Contradicted {
        state_file.report_lost_blocks().await?;
    }
    let compare_cursor_timestamp = async {
        match timestamp_height.filter(|it| *it >= read_height) {
            Some(height) => {
                client
                    .check_block_timestamp(height, cursor.timestamp_ms)
                    .await
            }
            None => Ok(SenderHistory::Unavailable),
        }
    };
    let idle_heights = transfer_height.map_or(trusted_height, |it| it.plus(1))..next_height;
    let history = match state_file.account.is_master() {
        true => SenderHistory::Unavailable,
        false => {
            client
                .check_sender_history(state_file.get_sender(), transfer_height, idle_heights)
                .await?
        }
    };
    let error = UnconfirmedCursor(next_height.minus(1));
    match history {
        SenderHistory::Contradicted => state_file.report_lost_blocks().await.map(Ok),
        SenderHistory::Confirmed => {
            // Without the transfer's timestamp, a loss of the cursor's block may include the transfer.
            if transfer_height.is_some() && transfer_timestamp == SenderHistory::Unavailable {
                ensure!(
                    compare_cursor_timestamp.await? != SenderHistory::Contradicted,
                    error
                );
            }
            Ok(Ok(()))
        }
        // A converted state file lacks the key's transfers with explicit ids.
        SenderHistory::Unavailable => {
            let is_confirmed = compare_cursor_timestamp.await? == SenderHistory::Confirmed;
            Ok(is_confirmed.then_some(()).ok_or(error))
        }
    }
}

/// Like [`check_continuity`], but accepts a record that may only lack payments.
pub async fn search_for_lost_blocks(client: &impl LogSource, state_file: &StateFile) -> Result<()> {
    compare_with_log(client, state_file).await.map(drop)
}

/// Returns whether `error` shows that the record must not be used until the user acts.
pub fn is_refusal(error: &anyhow::Error) -> bool {
    error.is::<UnconfirmedCursor>()
        || (error.downcast_ref()).is_some_and(|it: &TransactionError| it.is_damage)
}

/// Returns false if the block at `height` is pruned.
async fn compare_block(
    client: &impl LogSource,
    state_file: &StateFile,
    height: Height,
) -> Result<bool> {
    if let Some(header) = client.fetch_header(height).await {
        state_file.check_headers(vec![header]).await?;
        return Ok(true);
    }
    ensure!(
        client.is_pruned_anywhere(height).await,
        "no validator has sent the header of block {height}, which the state file has read"
    );
    Ok(false)
}
