//! Compares what the record has read with today's log. A network that is restored from backups uses
//! the heights of its lost blocks again.

use anyhow::{Context, Result, bail, ensure};
use morrow_client::SenderHistory;
use morrow_types::{BranchPosition, Height, LogHeader, RecoveryHistory};

use super::source::LogSource;
use crate::StateFile;
use crate::state_file::{TransactionError, UnconfirmedCursor, find_branch_end};

/// Fails unless the log still has the last block and the last transfer that `state_file` has read.
pub async fn check_continuity(client: &impl LogSource, state_file: &StateFile) -> Result<()> {
    Ok(compare_with_log(client, state_file).await??)
}

/// The inner error means that `state_file` may lack payments, but nothing suggests that its own are lost.
async fn compare_with_log(
    client: &impl LogSource,
    state_file: &StateFile,
) -> Result<Result<(), UnconfirmedCursor>> {
    let cursor = state_file.execute(|it| Ok(it.get_cursor().clone())).await?;
    let (next_height, anchors) = (cursor.next_height, &cursor.anchors);
    let read_height = next_height.minus(1).max(anchors.last_transfer_height);
    if read_height == Height(0) {
        return Ok(Ok(()));
    }
    let latest = client.fetch_latest_header().await;
    let latest = latest.context("no validator could be reached")?;
    // While the log is shorter than the record, only its latest header shows the loss.
    state_file.check_headers(vec![latest]).await?;
    let mut recoveries = fetch_recoveries(client, &latest).await?;
    let imported_heights = anchors.imported_blocks.keys().map(|it| it.0);
    if (imported_heights.chain([read_height])).any(|it| recoveries.is_branch_evicted(it)) {
        Box::pin(client.restore_evicted_recoveries(&mut recoveries)).await;
    }
    let branch_end = anchors.find_branch_end(&recoveries);
    let mut is_unanswered = false;
    for (&(height, timestamp_ms), &branch_id) in &anchors.imported_blocks {
        // Without a recovery below it, a block that too few members answer for stays listed for a
        // later comparison. A client that reaches only one node must still pay.
        // The entry's own branch counts, because an archive can have changed that of the file.
        let is_optional = height <= find_branch_end(&recoveries, branch_id);
        if is_optional && is_unanswered {
            continue;
        }
        if !compare_block(
            client,
            state_file,
            height,
            (!is_optional).then_some(&recoveries),
        )
        .await?
        {
            match client.check_block_timestamp(height, timestamp_ms).await {
                Ok(SenderHistory::Contradicted) => state_file.report_lost_blocks().await?,
                Ok(SenderHistory::Unavailable) => ensure!(is_optional, UnconfirmedCursor(height)),
                Ok(SenderHistory::Confirmed) => {}
                Err(_) if is_optional => {
                    is_unanswered = true;
                    continue;
                }
                Err(error) => return Err(error),
            }
        }
        // From now on, a loss of this block is also one of the last transfer.
        let removal = state_file.execute(move |tables| {
            let blocks = &mut tables.get_cursor().anchors.imported_blocks;
            Ok(blocks.remove(&(height, timestamp_ms)))
        });
        removal.await?;
    }
    let compare_block = |height| {
        compare_block(
            client,
            state_file,
            height,
            (height > branch_end).then_some(&recoveries),
        )
    };
    // The user's word does not cover a later recovery.
    let trusted_height = anchors.trusted_height.clamp(Height(1), branch_end.plus(1));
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
    let idle_heights = transfer_height.map_or(trusted_height, |it| it.plus(1))..next_height;
    let history =
        client.check_sender_history(state_file.get_sender(), transfer_height, idle_heights);
    let error = UnconfirmedCursor(next_height.minus(1));
    let cursor_height = timestamp_height.filter(|it| (read_height..=branch_end).contains(it));
    let compare_cursor_timestamp = || async move {
        match cursor_height {
            Some(height) => {
                client
                    .check_block_timestamp(height, cursor.timestamp_ms)
                    .await
            }
            None => Ok(SenderHistory::Unavailable),
        }
    };
    match history.await? {
        SenderHistory::Contradicted => state_file.report_lost_blocks().await.map(Ok),
        // After a recovery below it, the transfer at that height may be another one.
        _ if transfer_height > Some(branch_end) => bail!(error),
        // The same holds after a loss that no block certifies.
        SenderHistory::Confirmed => {
            let Some(height) = transfer_height else {
                return Ok(Ok(()));
            };
            let history = match anchors.last_transfer_ms {
                0 => SenderHistory::Unavailable,
                timestamp_ms => client.check_block_timestamp(height, timestamp_ms).await?,
            };
            match history {
                SenderHistory::Contradicted => state_file.report_lost_blocks().await?,
                SenderHistory::Confirmed => {}
                // The loss of the cursor's block may include the transfer.
                SenderHistory::Unavailable => ensure!(
                    compare_cursor_timestamp().await? != SenderHistory::Contradicted,
                    error
                ),
            }
            Ok(Ok(()))
        }
        // A converted record lacks the key's transfers with explicit ids.
        SenderHistory::Unavailable => {
            let is_confirmed = compare_cursor_timestamp().await? == SenderHistory::Confirmed;
            Ok(is_confirmed.then_some(()).ok_or(error))
        }
    }
}

/// Records the branch of the block with `header`, up to which `state_file` has read the log.
pub async fn record_branch(
    client: &impl LogSource,
    state_file: &StateFile,
    header: &LogHeader,
) -> Result<()> {
    let (header, recoveries) = (*header, fetch_recoveries(client, header).await?);
    let update = state_file.execute(move |tables| {
        tables.get_cursor().anchors.set_branch(&header, recoveries);
        Ok(())
    });
    update.await
}

async fn fetch_recoveries(client: &impl LogSource, header: &LogHeader) -> Result<RecoveryHistory> {
    let recoveries = client.fetch_recoveries(header).await;
    recoveries.with_context(|| format!("no validator has sent block {}", header.height))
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

/// Returns false if the block at `height` is pruned. A hostile node can still serve a lost block, so
/// its branch is also compared with any `recoveries`.
async fn compare_block(
    client: &impl LogSource,
    state_file: &StateFile,
    height: Height,
    recoveries: Option<&RecoveryHistory>,
) -> Result<bool> {
    if let Some(header) = client.fetch_header(height).await {
        state_file.check_headers(vec![header]).await?;
        if let Some(latest) = recoveries {
            let position = BranchPosition {
                height,
                recoveries: fetch_recoveries(client, &header).await?,
                ..BranchPosition::default()
            };
            ensure!(
                !latest.is_block_undecidable(&position),
                UnconfirmedCursor(height)
            );
            if latest.excludes_block(&position) {
                state_file.report_lost_blocks().await?;
            }
        }
        return Ok(true);
    }
    ensure!(
        client.is_pruned_anywhere(height).await,
        "no validator has sent the header of block {height}, which the state file has read"
    );
    Ok(false)
}
