//! The table from which a height selects the only signing domain and group key that can certify it.
//!
//! A handover with a fresh key adds a *key row*, which the previous key certifies. A new generation
//! adds a *generation row*, which can withdraw blocks, so only an operator installs it.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, GroupKey, KeyError};
use serde::{Deserialize, Serialize};

use crate::{ChangeError, Configuration, Genesis, Height, LogHeader, View};

/// One row for each possible epoch, and as many generations.
pub const MAX_TRUST_ROWS: usize = 8192;

/// The signing domain and the group key from `first_height` up to the next row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustRow {
    /// The height after the handover, or after the last block that the generation keeps.
    pub first_height: Height,
    /// The digest of the header before `first_height`. Without it, retired shares could move their
    /// handover to a later height.
    pub previous: Digest,
    /// The generation id. That of generation 0 is the network id.
    pub generation: Digest,
    /// The key that certifies the row's heights.
    pub group_key: GroupKey,
    /// The epoch whose members certify `first_height`.
    pub epoch: u64,
    /// The digest of that epoch's configuration. Without it, retired shares could certify a second
    /// handover with the same key and other members.
    pub configuration: Digest,
    /// The timestamp of the handover into `epoch`, or 0 in the first row. No earlier row certifies a
    /// later time.
    pub handover_ms: u64,
    /// The generation's minimum block time, or 0 in generation 0. It orders generations, also two
    /// that have the same parent.
    pub min_timestamp_ms: u64,
    /// Restricts the earlier heights of a log with recoveries, whose abandoned blocks have valid
    /// certificates. Empty for any other log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_segments: Vec<KeptSegment>,
}

/// The blocks between two recoveries of a release before 0.5.0. Both bounds are inclusive.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct KeptSegment {
    pub first: SegmentBound,
    pub last: SegmentBound,
}

/// The header fields that rise along a log.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct SegmentBound {
    pub height: Height,
    pub view: View,
    pub timestamp_ms: u64,
}

impl From<&LogHeader> for SegmentBound {
    fn from(header: &LogHeader) -> Self {
        Self {
            height: header.height,
            view: header.view,
            timestamp_ms: header.timestamp_ms,
        }
    }
}

impl KeptSegment {
    /// Returns whether the height, the view and the timestamp of `header` are all within the bounds.
    pub fn contains_header(&self, header: &LogHeader) -> bool {
        let Self { first, last } = self;
        (first.height..=last.height).contains(&header.height)
            && (first.view..=last.view).contains(&header.view)
            && (first.timestamp_ms..=last.timestamp_ms).contains(&header.timestamp_ms)
    }
}

/// A reason to refuse a row or a table.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TrustError {
    #[error("the trust table has more than {MAX_TRUST_ROWS} rows")]
    TooManyRows,
    #[error(
        "the trust row with first_height {height} has an invalid {field} after the previous row"
    )]
    InvalidRow { height: Height, field: &'static str },
    #[error("the group key or the configuration of height {0} conflicts with the trusted one")]
    ConflictingKey(Height),
    #[error("generation {actual} does not follow the trusted generation {trusted}")]
    ConflictingGeneration { actual: Digest, trusted: Digest },
    #[error("the trust table is for network {actual}, expected {expected}")]
    WrongNetwork { actual: Digest, expected: Digest },
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Handover(#[from] ChangeError),
}

/// The rows of one network, in the order of their adoption. The first comes from genesis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustTable {
    rows: Vec<TrustRow>,
}

impl Genesis {
    /// Returns the row of the founders, followed by the rows in `trust`.
    pub fn to_trust_table(&self) -> Result<TrustTable, TrustError> {
        let configuration = Configuration::from_genesis(self);
        let rows = vec![TrustRow {
            first_height: Height(1),
            previous: configuration.change.network,
            generation: configuration.change.network,
            group_key: self.threshold.get_group_key(),
            epoch: 0,
            configuration: configuration.compute_digest(),
            handover_ms: 0,
            min_timestamp_ms: 0,
            kept_segments: Vec::new(),
        }];
        TrustTable { rows }.with_later_rows(&self.trust)
    }

    /// Sets `trust` to the rows of `table`. The network id does not change.
    pub fn with_trust_table(mut self, table: &TrustTable) -> Self {
        self.trust = table.get_later_rows().to_vec();
        self
    }
}

impl TrustTable {
    /// Returns the table of the same network whose rows after the first are `rows`.
    pub fn with_later_rows(&self, rows: &[TrustRow]) -> Result<Self, TrustError> {
        let mut table = Self {
            rows: self.rows[..1].to_vec(),
        };
        rows.iter()
            .try_for_each(|row| table.append_row(row.clone()))?;
        Ok(table)
    }

    /// Returns every row.
    pub fn get_rows(&self) -> &[TrustRow] {
        &self.rows
    }

    /// Returns the rows that files store: all but the first.
    pub fn get_later_rows(&self) -> &[TrustRow] {
        &self.rows[1..]
    }

    /// Returns the row that certifies `height`.
    pub fn get_row(&self, height: Height) -> &TrustRow {
        &self.rows[self.find_row_index(height)]
    }

    /// Returns the row that certifies new blocks, as far as this table knows.
    pub fn get_last_row(&self) -> &TrustRow {
        &self.rows[self.rows.len() - 1]
    }

    /// Returns the genesis digest.
    pub fn get_network_id(&self) -> Digest {
        self.rows[0].generation
    }

    /// Returns the id of the latest generation.
    pub fn get_generation(&self) -> Digest {
        self.get_last_row().generation
    }

    /// Returns the number of generations before the latest.
    pub fn get_generation_number(&self) -> usize {
        let generations = self.rows.chunk_by(|a, b| a.generation == b.generation);
        generations.count() - 1
    }

    /// Returns the last height that the latest generation has kept, or 0 in generation 0.
    pub fn get_kept_height(&self) -> Height {
        let rows = self.rows.iter();
        let rows = rows.filter(|row| row.generation == self.get_generation());
        Height(rows.map(|row| row.first_height.0 - 1).min().unwrap_or(0))
    }

    /// Returns the id of each generation after the first, with the last height that it has kept.
    pub fn list_kept_heights(&self) -> Vec<(Digest, Height)> {
        let generations = self.rows.chunk_by(|a, b| a.generation == b.generation);
        let first_rows = generations.skip(1).map(|rows| &rows[0]);
        Vec::from_iter(first_rows.map(|row| (row.generation, row.first_height.minus(1))))
    }

    /// Returns whether `generation` is the latest generation or one of its ancestors.
    pub fn contains_generation(&self, generation: Digest) -> bool {
        self.rows.iter().any(|row| row.generation == generation)
    }

    /// Returns the lowest height for which `other` selects another generation.
    pub fn find_generation_change(&self, other: &Self) -> Option<Height> {
        let heights = self
            .rows
            .iter()
            .chain(&other.rows)
            .map(|row| row.first_height);
        heights
            .filter(|&it| self.get_row(it).generation != other.get_row(it).generation)
            .min()
    }

    /// Returns whether a later row shows that the log does not have `header`, even if the key of
    /// its height has certified it.
    pub fn excludes_header(&self, header: &LogHeader) -> bool {
        let index = self.find_row_index(header.height);
        self.rows[index + 1..].iter().any(|row| {
            let segments = &row.kept_segments;
            let is_kept =
                segments.is_empty() || segments.iter().any(|it| it.contains_header(header));
            // A generation certifies its own first handover.
            let is_handover = row.generation == self.rows[index].generation
                && (header.view, header.proposal)
                    == (View::from_epoch(row.epoch), row.configuration);
            !is_kept
                || header.timestamp_ms > row.handover_ms
                || (header.view.get_epoch() >= row.epoch && !is_handover)
        })
    }

    /// Returns whether a header at `height` can verify although the log lacks it. Retired shares can
    /// certify one, and `kept_segments` can miss a recovery of a release before 0.4.0.
    pub fn needs_confirmation(&self, height: Height) -> bool {
        let index = self.find_row_index(height);
        self.rows[index].group_key != self.get_last_row().group_key
            || (self.rows[index + 1..].iter()).any(|row| !row.kept_segments.is_empty())
    }

    /// Returns whether `header` is the handover that has introduced the key of a row.
    pub fn lists_handover(&self, header: &LogHeader) -> bool {
        let row = self.get_row(header.height.plus(1));
        (row.epoch, row.configuration) == (header.view.get_epoch(), header.proposal)
            && row.previous == header.compute_digest()
    }

    /// Returns the block time at which the row of `height` ended, unless it is the last row.
    pub fn get_retirement_ms(&self, height: Height) -> Option<u64> {
        let next_row = self.rows.get(self.find_row_index(height) + 1);
        next_row.map(|row| row.handover_ms)
    }

    /// Returns the row that directly follows the heights of the row of `height`, if any.
    pub fn get_next_row(&self, height: Height) -> Option<&TrustRow> {
        let later_rows = self.rows[self.find_row_index(height) + 1..].iter();
        later_rows.rev().min_by_key(|row| row.first_height)
    }

    /// Records that `group_key` follows the verified handover with `header`. Returns whether that
    /// adds a row.
    pub fn add_key(&mut self, header: &LogHeader, group_key: GroupKey) -> Result<bool, TrustError> {
        let (first_height, epoch) = (header.height.plus(1), header.view.get_epoch());
        let signer = self.get_row(header.height);
        let is_same_epoch =
            |row: &&TrustRow| (row.generation, row.epoch) == (signer.generation, epoch);
        let conflict = Err(TrustError::ConflictingKey(first_height));
        if let Some(row) = self.rows.iter().find(is_same_epoch) {
            let is_equal = (row.group_key, row.configuration) == (group_key, header.proposal)
                // A generation certifies its own first handover.
                && (row == signer || row.previous == header.compute_digest());
            return if is_equal { Ok(false) } else { conflict };
        }
        // If a generation starts directly after the handover, its key never certifies a block.
        if group_key == signer.group_key
            || self.get_row(first_height).generation != signer.generation
        {
            return Ok(false);
        }
        if signer != self.get_last_row() {
            return conflict;
        }
        self.append_row(TrustRow {
            first_height,
            previous: header.compute_digest(),
            group_key,
            epoch,
            configuration: header.proposal,
            handover_ms: header.timestamp_ms,
            kept_segments: Vec::new(),
            ..*signer
        })?;
        Ok(true)
    }

    /// Starts the generation of `row`, and drops the keys of the handovers that it withdraws.
    /// Returns false if the table has the row already.
    pub fn add_generation(&mut self, row: TrustRow) -> Result<bool, TrustError> {
        if self.rows.contains(&row) {
            return Ok(false);
        }
        if self.contains_generation(row.generation) {
            return Err(self.create_generation_conflict(row.generation));
        }
        let is_kept = |pair: &&[TrustRow]| {
            pair[0].generation != pair[1].generation || pair[1].first_height <= row.first_height
        };
        let kept_rows = self.rows.windows(2).filter(is_kept);
        let mut rows = Vec::from_iter(kept_rows.map(|pair| pair[1].clone()));
        rows.push(row);
        *self = self.with_later_rows(&rows)?;
        Ok(true)
    }

    /// Adopts `other` if it has a later generation, or more keys of the same one. Returns whether
    /// it did. Both tables must be trusted, because rows carry no proof.
    pub fn merge(&mut self, other: &Self) -> Result<bool, TrustError> {
        let (actual, expected) = (other.get_network_id(), self.get_network_id());
        if actual != expected {
            return Err(TrustError::WrongNetwork { actual, expected });
        }
        let (own_row, other_row) = (self.get_last_row(), other.get_last_row());
        let is_later = if own_row.generation == other_row.generation {
            if let Some((a, b)) = self.rows.iter().zip(&other.rows).find(|(a, b)| a != b) {
                return Err(TrustError::ConflictingKey(
                    a.first_height.min(b.first_height),
                ));
            }
            other.rows.len() > self.rows.len()
        } else if own_row.min_timestamp_ms == other_row.min_timestamp_ms {
            return Err(self.create_generation_conflict(other_row.generation));
        } else {
            other_row.min_timestamp_ms > own_row.min_timestamp_ms
        };
        if is_later {
            self.clone_from(other);
        }
        Ok(is_later)
    }

    pub(crate) fn truncate(&mut self, row_count: usize) {
        self.rows.truncate(row_count);
    }

    /// A generation can start below an earlier row, so the rows need not be sorted by height.
    fn find_row_index(&self, height: Height) -> usize {
        let index = self.rows.iter().rposition(|row| row.first_height <= height);
        index.unwrap_or(0)
    }

    fn create_generation_conflict(&self, actual: Digest) -> TrustError {
        let trusted = self.get_generation();
        TrustError::ConflictingGeneration { actual, trusted }
    }

    fn append_row(&mut self, row: TrustRow) -> Result<(), TrustError> {
        if self.rows.len() == MAX_TRUST_ROWS {
            return Err(TrustError::TooManyRows);
        }
        let (last, height) = (self.get_last_row(), row.first_height);
        let check_field = |field, is_valid: bool| {
            is_valid
                .then_some(())
                .ok_or(TrustError::InvalidRow { height, field })
        };
        if row.generation == last.generation {
            check_field("first_height", height > last.first_height)?;
            check_field("epoch", row.epoch > last.epoch)?;
            check_field(
                "min_timestamp_ms",
                row.min_timestamp_ms == last.min_timestamp_ms,
            )?;
            check_field("kept_segments", row.kept_segments.is_empty())?;
        } else {
            check_field("first_height", height > Height(0))?;
            check_field("generation", !self.contains_generation(row.generation))?;
            check_field(
                "min_timestamp_ms",
                row.min_timestamp_ms > last.min_timestamp_ms,
            )?;
        }
        self.rows.push(row);
        Ok(())
    }
}
