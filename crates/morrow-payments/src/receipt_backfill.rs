//! Fetches the receipts of the payments that a state file had before a service began to store receipts.

use anyhow::Result;
use futures::stream::{self, StreamExt};
use morrow_types::Receipt;

use crate::engine::Engine;
use crate::log::check_pruned;
use crate::{Payer, Settlement, StateFile};

const ROWS_PER_PAGE: u64 = 1024;
/// It leaves most of the payer's fetches to requests.
const MAX_CONCURRENT_FETCHES: usize = 8;

impl Payer {
    /// Stores each earlier receipt that a validator still has, also of the predecessors. Returns whether none is left to fetch.
    /// Otherwise a later call continues at the first page with a failure.
    pub async fn fetch_earlier_receipts(&self) -> Result<bool> {
        let mut is_complete = true;
        for state_file in self.iter_state_files() {
            is_complete &= self.fetch_unchecked_receipts(state_file).await?;
        }
        Ok(is_complete)
    }

    async fn fetch_unchecked_receipts(&self, state_file: &StateFile) -> Result<bool> {
        let job = state_file.query(|it| Ok(it.summary.unchecked_receipt_rows.clone()));
        let (row_ids, mut is_complete, mut pruned_count) = (job.await?, true, 0);
        for start in row_ids.clone().step_by(ROWS_PER_PAGE as usize) {
            let end = row_ids.end.min(start + ROWS_PER_PAGE);
            let job = state_file.query(move |it| list_payments_without_receipt(it, start..end));
            let mut receipts = Vec::<Receipt>::new();
            let settlements = job.await?;
            let check_all_pruned = async |settlements: &[Settlement]| match settlements
                .iter()
                .map(|it| it.height)
                .max()
            {
                Some(height) => check_pruned(self.get_client(), height).await,
                None => Ok(true),
            };
            let (mut missing, mut pruning) =
                (settlements.clone(), check_all_pruned(&settlements).await);
            if pruning.is_err() {
                let results = stream::iter(settlements)
                    .map(|it| self.request_receipt(it))
                    .buffered(MAX_CONCURRENT_FETCHES);
                let results: Vec<_> = results.collect().await;
                let mut is_failure = results.iter().map(Result::is_err);
                missing.retain(|_| is_failure.next() == Some(true));
                receipts.extend(results.into_iter().flatten());
                pruning = check_all_pruned(&missing).await;
            }
            // A node that has not answered may have the blocks.
            is_complete &= matches!(pruning, Ok(true));
            pruned_count += if is_complete { missing.len() } else { 0 };
            if receipts.is_empty() && end < row_ids.end {
                continue;
            }
            let job = state_file.execute(move |engine| {
                receipts.iter().for_each(|it| engine.put_receipt(it));
                let rows = &mut engine.summary.unchecked_receipt_rows;
                if is_complete {
                    rows.start = rows.start.max(end);
                }
                Ok(())
            });
            job.await?;
        }
        if pruned_count > 0 {
            tracing::warn!(
                "the receipts of {pruned_count} earlier payments are neither stored nor retained by a validator; `morrow archive receipt` builds them from an archive"
            );
        }
        Ok(is_complete)
    }
}

fn list_payments_without_receipt(
    engine: &mut Engine,
    row_ids: std::ops::Range<u64>,
) -> Result<Vec<Settlement>> {
    let mut settlements = Vec::new();
    for row_id in row_ids {
        let row = engine.read_row(row_id)?;
        if let Some(row) = row.filter(|it| it.network_number == engine.network_number)
            && let Some(settlement) = row.settlement
            && engine.get_receipt(settlement)?.is_none()
        {
            settlements.push(settlement);
        }
    }
    Ok(settlements)
}
