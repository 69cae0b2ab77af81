//! Remembers across restarts that the directory has lost batches, whose reports peers still count.

use morrow_types::{Checkpoint, LogRecord, View};

use crate::directory::Directory;
use crate::error::Result;
use crate::frame::FrameKind;
use crate::log_file::{LogFile, read_values};

pub(crate) const FILE_NAME: &str = "batch-loss";

/// Returns the highest view that the vote log `log` had at the latest loss, and records a new loss.
pub(crate) fn restore_loss_view(
    directory: &Directory,
    log: &[LogRecord],
    checkpoint: Option<&Checkpoint>,
    has_lost_frames: bool,
) -> Result<Option<View>> {
    let stored = read_values::<View>(directory, FILE_NAME, FrameKind::BatchLoss)?;
    let stored = stored.map(|(mut views, _)| views.pop());
    // The prune floor rises only after the sync of a later block.
    let block_view = checkpoint.map_or(View(0), |block| block.certified.header.view);
    let are_segments_stale = (log.iter())
        .any(|record| matches!(record, LogRecord::PruneFloor(floor) if *floor > block_view));
    let is_new_loss = has_lost_frames || are_segments_stale || stored == Some(None);
    let highest_view = log.iter().filter_map(LogRecord::get_view).max();
    let Some(view) = highest_view.filter(|_| is_new_loss) else {
        return Ok(stored.flatten());
    };
    let fill = |file: &mut LogFile| file.append_value(FrameKind::BatchLoss, &view).map(drop);
    LogFile::create(directory, FILE_NAME, 0, fill)?;
    Ok(Some(view))
}
