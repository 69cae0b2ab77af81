//! The set of the senders of many blocks, with which a listing skips them.
//!
//! Level 0 covers a directory. Summaries are derived data: without one, a listing uses the level below.

use std::collections::BTreeSet;

use itertools::Itertools;
use morrow_crypto::PublicKey;

use crate::catalog::INDEX_SUFFIX;
use crate::error::{Result, ignore_damage};
use crate::index::{Index, IndexEntry};
use crate::store::write_verified;
use crate::{Archive, Publisher};

/// By default, the highest level covers four years.
pub(crate) const LEVEL_COUNT: u32 = 4;
/// Blocks with more senders get no index in their summary. This many take 256 MiB of memory.
const MAX_SENDER_COUNT: usize = 1 << 25;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SummaryId {
    level: u32,
    first_height: u64,
    pub end_height: u64,
}

impl Archive {
    /// Returns the summary of `level` around `height`, if the archive covers all of its heights.
    pub(crate) fn find_summary(&self, height: u64, level: u32) -> Option<SummaryId> {
        let span = self.get_span(
            height,
            self.options.directory_heights * self.options.summary_fanout.pow(level),
        );
        let is_covered = self.lock_state().covered.gaps(&span).next().is_none();
        is_covered.then_some(SummaryId {
            level,
            first_height: span.start,
            end_height: span.end,
        })
    }

    /// Returns the names of the summary's record, and of the object with its pages.
    pub(crate) fn get_summary_names(&self, id: SummaryId) -> [String; 2] {
        let heights = id.first_height..id.end_height;
        [".summary", ".senders"].map(|suffix| self.get_object_name(&heights, suffix))
    }

    /// Returns whether the summary proves that `sender` has no transfer in its blocks.
    pub(crate) fn excludes_sender(&self, id: SummaryId, sender: &PublicKey) -> Result<bool> {
        let [record_name, pages_name] = self.get_summary_names(id);
        let matches = match self.read_record::<Option<Index>>(&record_name)? {
            Some(Some(index)) => {
                ignore_damage(index.find_frames(&*self.store, &pages_name, &sender.0))?
            }
            Some(None) => return Ok(false),
            None => None,
        };
        (self.lock_state().suspect_summaries).extend(matches.is_none().then_some(id));
        Ok(matches.is_some_and(|it| it.is_empty()))
    }

    pub(crate) fn list_summaries(&self, height: u64) -> BTreeSet<SummaryId> {
        (0..LEVEL_COUNT)
            .filter_map(|level| self.find_summary(height, level))
            .collect()
    }
}

impl Publisher {
    /// Writes one sender summary that is due or damaged. Returns whether there was one.
    pub fn update_summary(&self) -> Result<bool> {
        let Some(id) = self.archive.lock_state().suspect_summaries.pop_first() else {
            return Ok(false);
        };
        ignore_damage(self.load_senders(id)).map(|_| true)
    }

    /// Reads the summary, or else writes it. Returns `None` if it has too many senders.
    fn load_senders(&self, id: SummaryId) -> Result<Option<Vec<IndexEntry>>> {
        let (store, [record_name, pages_name]) =
            (&*self.archive.store, self.archive.get_summary_names(id));
        if let Some(index) = self.archive.read_record::<Option<Index>>(&record_name)?
            && let Some(senders) = ignore_damage(
                index
                    .map(|it| it.read_entries(store, &pages_name))
                    .transpose(),
            )?
        {
            return Ok(senders);
        }
        let (senders, mut pages) = (self.merge_senders(id)?, Vec::new());
        let index = senders
            .clone()
            .map(|it| Index::append_pages(&mut pages, it));
        write_verified(store, &pages_name, pages.into())?;
        self.write_record(&record_name, &index)?;
        Ok(senders)
    }

    fn merge_senders(&self, id: SummaryId) -> Result<Option<Vec<IndexEntry>>> {
        let (archive, mut senders, mut height) = (&self.archive, Vec::new(), id.first_height);
        while height < id.end_height {
            let entries = match id
                .level
                .checked_sub(1)
                .and_then(|level| archive.find_summary(height, level))
            {
                Some(child) => {
                    height = child.end_height;
                    self.load_senders(child)?
                }
                None => {
                    let object = archive.find_object(height)?;
                    height = object.heights.end;
                    let entries = (object.read_table()?.senders)
                        .read_entries(&*archive.store, &object.get_name(INDEX_SUFFIX));
                    Some(archive.report_damage(height - 1, entries)?)
                }
            };
            let Some(entries) = entries else {
                return Ok(None);
            };
            let entries = entries.into_iter().map(|it| it.with_frame_number(0));
            senders = entries.merge(senders).dedup().collect();
            if senders.len() > MAX_SENDER_COUNT {
                return Ok(None);
            }
        }
        Ok(Some(senders))
    }
}
