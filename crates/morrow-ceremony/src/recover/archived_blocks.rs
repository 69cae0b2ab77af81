//! What a member's archive contributes to a recovery. It outlives a lost disk, and its blocks have receipts.

use anyhow::{Context, Result, bail, ensure};
use morrow_node::OpenArchive;
use morrow_recovery::ArchivedRange;
use morrow_storage::{BlockReader, Opened};
use morrow_types::{Height, LogPosition, LogVerifier};

pub(super) const ARCHIVE_ADVICE: &str = "cannot read the archive, which may have later blocks than the data directory; repeat this command once it is available, or move away a record that stays unreadable. To give up every block that only it has, run this command with a copy of the configuration, in the same directory, that lacks [archive]. Do not start the validator with that copy, because it would prune blocks that are not uploaded";

/// Stores the archive's latest blocks. Fails if it lists later ones, unless they end at `abandoned_height`.
pub(super) fn restore_archived_blocks(
    OpenArchive { archive, .. }: &OpenArchive,
    storage: &mut Opened,
    verifier: &LogVerifier,
    abandoned_height: Option<Height>,
) -> Result<()> {
    // Such a member may have had more blocks, so an empty store is more likely the wrong one.
    // `Publisher::defer_first_object` keeps it empty while the validator runs.
    let (reader, has_consent) = (&storage.reader, abandoned_height.is_some());
    let has_lost_blocks = reader.get_height() == Height(0)
        || reader.get_first_height() > Height(1)
        || reader.lacked_votes_at_start();
    ensure!(
        !has_lost_blocks || has_consent || archive.has_any_generation().context(ARCHIVE_ADVICE)?,
        "the archive has no objects; check its URL, and mount its volume. If it really is empty, pass --abandon-archived-up-to 0"
    );
    let unknown =
        (archive.list_unknown_generations(&verifier.get_table())).context(ARCHIVE_ADVICE)?;
    let unknown = unknown.into_iter().max_by_key(|it| it.last_height);
    let mut last_height = unknown.map(|it| it.last_height);
    // That generation may have abandoned the blocks that this would restore.
    if unknown.is_none() || has_consent {
        let restoration = archive
            .restore_latest_blocks(storage, verifier)
            .context(ARCHIVE_ADVICE)?;
        if let Some(Height(height)) = restoration.restored_height {
            tracing::info!(height, "restored the latest blocks from the archive");
        }
        last_height = last_height.max(restoration.unrestored_height);
    }
    let Some(last_height) = last_height.filter(|it| Some(*it) != abandoned_height) else {
        return Ok(());
    };
    let cause = match unknown {
        Some(generation) => format!(
            "the archive has blocks of generation {} up to height {}, so the genesis file is outdated; take the current one from any member, ledger, observer or payer, and repeat this command",
            generation.id, generation.last_height
        ),
        None => format!(
            "the archive lists blocks up to height {last_height}, but damaged or missing objects let this validator restore only height {}; restore those objects, or run the validator beside a member that has the blocks, and repeat this command",
            storage.reader.get_height()
        ),
    };
    bail!(
        "{cause}. Those blocks may have receipts. To give them up, pass --abandon-archived-up-to {last_height}"
    )
}

/// Returns the archived blocks. See `Archive::find_present_heights`.
pub(super) fn list_archived_ranges(
    OpenArchive { archive, .. }: &OpenArchive,
    blocks: &BlockReader,
    start_ms: u64,
) -> Result<Vec<ArchivedRange>> {
    let ranges = archive.find_present_heights(blocks, start_ms)?.into_iter();
    Ok(Vec::from_iter(ranges.map(|heights| {
        let first_height = Height(heights.start);
        let chunk = archive.read_chunk(LogPosition::from_height(first_height));
        ArchivedRange {
            heights: first_height..=Height(heights.end - 1),
            first_timestamp_ms: (chunk.ok().flatten()).map(|it| it.certified.header.timestamp_ms),
        }
    })))
}
