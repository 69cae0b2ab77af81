//! Lists the payments that the rule for files needs, and tracks the rows of unfinished files.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use anyhow::Result;
use morrow_types::TransferId;
use rangemap::RangeInclusiveSet;

use super::{Engine, Entry, RowBounds};
use crate::file_rule::EarlierPayment;
use crate::{Reference, Timestamp};

const ROWS_PER_PAGE: u64 = 65_536;

/// The start of the next page of a scan.
#[derive(Clone, Copy)]
pub enum HistoryScan {
    /// The attempts, and then the payments that a block from this time on may hold.
    Since(Timestamp),
    /// Those payments, from this row id on.
    Rows(u64),
    /// Then the payments of unfinished files, from this row id on.
    Unfinished(u64),
}

/// Separates the entries that exist at one time from later ones.
#[derive(Clone, Copy)]
pub struct HistoryMark {
    row_id: u64,
    pub attempt_number: u64,
}

impl Engine {
    pub fn get_history_mark(&self) -> HistoryMark {
        HistoryMark {
            // The ids of later rows change if another process stores its own first.
            row_id: self.stored_summary.next_row_id,
            attempt_number: self.attempts.get_next_number(),
        }
    }

    /// Returns the block times at which `entry` was, or may be, ordered.
    pub(super) fn get_order_times(&self, entry: &Entry) -> RangeInclusive<u64> {
        let id_range = self.account.network.get_id_range(entry.id.get_created_ms());
        (entry.timestamp_ms).map_or(id_range, |it| it..=it)
    }

    pub fn describe_entry(&self, entry: &Entry) -> EarlierPayment {
        let (start_ms, end_ms) = self.get_order_times(entry).into_inner();
        EarlierPayment {
            reference: entry.reference.clone(),
            id: entry.id,
            fingerprint: entry.fingerprint,
            settlement: entry.settlement,
            times: Timestamp(start_ms)..=Timestamp(end_ms),
            unfinished_file: entry.unfinished_file,
        }
    }

    /// Returns the start of the next page, if any. A scan can also visit some earlier entries.
    pub fn visit_history_page(
        &mut self,
        scan: HistoryScan,
        mut visit: impl FnMut(EarlierPayment),
    ) -> Result<Option<HistoryScan>> {
        let (row_ids, next_page) = match scan {
            HistoryScan::Since(time) => {
                self.visit_attempts(0, &mut visit);
                let id_ms =
                    (time.0).saturating_sub(self.account.network.parameters.transfer_lifetime_ms);
                (
                    0..0,
                    HistoryScan::Rows(self.find_first_row(RowBounds {
                        id_ms,
                        ..RowBounds::default()
                    })?),
                )
            }
            HistoryScan::Rows(row_id)
                if row_id + ROWS_PER_PAGE < self.stored_summary.next_row_id =>
            {
                (
                    row_id..row_id + ROWS_PER_PAGE,
                    HistoryScan::Rows(row_id + ROWS_PER_PAGE),
                )
            }
            HistoryScan::Rows(row_id) => {
                (row_id..self.summary.next_row_id, HistoryScan::Unfinished(0))
            }
            HistoryScan::Unfinished(row_id) => match self.find_unfinished_page(row_id) {
                Some(row_ids) => (row_ids.clone(), HistoryScan::Unfinished(row_ids.end)),
                None => return Ok(None),
            },
        };
        self.visit_rows(row_ids, visit)?;
        Ok(Some(next_page))
    }

    /// Visits the entries that were added after `mark`.
    pub fn visit_new_payments(
        &mut self,
        mark: HistoryMark,
        mut visit: impl FnMut(EarlierPayment),
    ) -> Result<()> {
        self.visit_attempts(mark.attempt_number, &mut visit);
        self.visit_rows(mark.row_id..self.summary.next_row_id, visit)
    }

    /// Marks the entries of unfinished files as finished if their id `is_listed`.
    pub fn finish_file_rows(&mut self, is_listed: impl Fn(&TransferId) -> bool) -> Result<()> {
        self.finish_attempts(|attempt| is_listed(&attempt.id));
        for (row_ids, _) in self.summary.unfinished_rows.clone() {
            let mut finished = Vec::new();
            for row_id in row_ids {
                finished.extend(
                    self.read_row(row_id)?
                        .filter(|it| is_listed(&it.id))
                        .map(|_| row_id),
                );
            }
            for run in finished.chunk_by(|previous, next| previous + 1 == *next) {
                (self.summary.unfinished_rows).remove(run[0]..run[0] + run.len() as u64);
            }
        }
        Ok(())
    }

    /// Marks the attempts of a converted state file, and the payments of their slots, as one unfinished
    /// file. Formats 1 to 5 did not record whether an interrupted file had sent them.
    pub fn mark_attempts_as_unfinished_file(&mut self) -> Result<()> {
        let (attempts, network) = (self.attempts.list_from(0), self.account.network);
        let get_times = |entry: &Entry| network.get_id_range(entry.id.get_created_ms());
        let times = RangeInclusiveSet::from_iter(attempts.iter().map(get_times));
        let (Some(first), Some(created)) = (
            times.first(),
            attempts
                .iter()
                .map(|it| Timestamp(*get_times(it).start()))
                .max(),
        ) else {
            return Ok(());
        };
        let bounds = RowBounds {
            id_ms: (first.start()).saturating_sub(network.parameters.transfer_lifetime_ms),
            ..RowBounds::default()
        };
        for row_id in self.find_first_row(bounds)?..self.summary.next_row_id {
            if (self.read_row(row_id)?).is_some_and(|it| times.overlaps(&get_times(&it))) {
                (self.summary.unfinished_rows).insert(row_id..row_id + 1, created);
            }
        }
        for attempt in attempts {
            self.replace_entry(attempt, |it| it.unfinished_file = Some(created));
        }
        tracing::warn!(
            "the state file has attempts without a result, which count as an unfinished file that was created at {created}. Run an interrupted file again. If there is none, run `morrow reconcile --abandon-file {created}`"
        );
        Ok(())
    }

    /// Returns the creation times of the unfinished files.
    pub fn list_unfinished_files(&self) -> BTreeSet<Timestamp> {
        let rows = self
            .summary
            .unfinished_rows
            .iter()
            .map(|(_, created)| *created);
        let attempts = self
            .attempts
            .iter_recorded()
            .filter_map(|it| it.unfinished_file);
        rows.chain(attempts).collect()
    }

    /// Returns whether a file with the creation time `created` was unfinished.
    pub fn abandon_file(&mut self, created: Timestamp) -> bool {
        let was_unfinished = self.list_unfinished_files().contains(&created);
        let rows = std::mem::take(&mut self.summary.unfinished_rows).into_iter();
        self.summary.unfinished_rows = rows.filter(|(_, time)| *time != created).collect();
        self.finish_attempts(|attempt| attempt.unfinished_file == Some(created));
        was_unfinished
    }

    fn finish_attempts(&mut self, is_finished: impl Fn(&Entry) -> bool) {
        for attempt in self.attempts.list_from(0) {
            if attempt.unfinished_file.is_some() && is_finished(&attempt) {
                self.replace_entry(attempt, |it| it.unfinished_file = None);
            }
        }
    }

    fn visit_attempts(&self, first_number: u64, mut visit: impl FnMut(EarlierPayment)) {
        let attempts = self.attempts.list_from(first_number);
        for attempt in attempts.iter().filter(|it| !self.is_expired(it)) {
            visit(self.describe_entry(attempt));
            for (text, competitor) in &attempt.competitors {
                visit(EarlierPayment {
                    reference: Some(Reference(text.clone())),
                    fingerprint: Some(competitor.fingerprint),
                    unfinished_file: None,
                    ..self.describe_entry(attempt)
                });
            }
        }
    }

    fn visit_rows(
        &mut self,
        row_ids: Range<u64>,
        mut visit: impl FnMut(EarlierPayment),
    ) -> Result<()> {
        for row_id in row_ids {
            self.read_row(row_id)?
                .inspect(|row| visit(self.describe_entry(row)));
        }
        Ok(())
    }

    fn find_unfinished_page(&self, first_row_id: u64) -> Option<Range<u64>> {
        let (range, _) = (self.summary.unfinished_rows)
            .overlapping(first_row_id..u64::MAX)
            .next()?;
        let start = range.start.max(first_row_id);
        Some(start..range.end.min(start + ROWS_PER_PAGE))
    }
}
