//! Verifies the durability certificates of a whole log, across its keys and generations.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock};

use morrow_crypto::{CertificateVerifier, Curve, Digest, GroupKey, GroupVerifier, KeyError};

use crate::confirmed_digests::ConfirmedDigests;
use crate::{
    Certificate, CertifiedHeader, ChangeError, ClockState, EpochRecord, Generation, Handover,
    Height, KeyLink, LogHeader, MAX_EARLIER_LINKS, MAX_ID_LEAD_MS, Network, ProofError, Subject,
    TrustError, TrustTable, hash_lane_indexes,
};

/// Checks the durability certificate of a header.
pub trait HeaderVerifier: Send + Sync {
    /// Succeeds if a quorum of `network` has certified the header.
    fn verify_header(
        &self,
        network: &Network,
        certified: &CertifiedHeader,
    ) -> Result<(), ProofError>;

    /// Returns the latest creation time of an id at `height`, if its key or generation has ended.
    fn get_max_created_ms(&self, _height: Height) -> Option<u64> {
        None
    }
}

/// One group key, in `network.generation`. The caller must know that both belong to the height.
impl<T: CertificateVerifier + ?Sized> HeaderVerifier for T {
    fn verify_header(
        &self,
        network: &Network,
        certified: &CertifiedHeader,
    ) -> Result<(), ProofError> {
        certified.verify_signature(network.generation, self)
    }
}

/// The result of [`LogVerifier::classify_header`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeaderClass {
    /// The header verifies under the trust table.
    Kept,
    /// No further handover can make the header valid.
    Abandoned,
    /// The header needs the key of a missing handover, which may itself be abandoned.
    UnknownKey,
}

/// Validates a group key and prepares it for verification.
pub type KeyLoader =
    Arc<dyn Fn(&GroupKey) -> Result<Arc<dyn CertificateVerifier>, KeyError> + Send + Sync>;

/// A [`TrustTable`] with prepared keys. All holders of a reference see each key that it learns,
/// whereas a clone learns separately.
pub struct LogVerifier {
    load_key: KeyLoader,
    state: RwLock<Arc<PreparedTable>>,
    /// The number of first rows that come from a file or a store, or that the nodes have confirmed.
    /// Retired shares may have certified the others.
    trusted_row_count: AtomicUsize,
    /// By the digest of a row's last header, the latest creation time of an early id up to it.
    early_ids: Mutex<BTreeMap<Digest, u64>>,
    /// The genesis file's latest generation. After a later one, no node may serve its members.
    pub(crate) generation: Option<Arc<Generation>>,
}

struct PreparedTable {
    table: TrustTable,
    /// Has the key of every row.
    keys: BTreeMap<GroupKey, Arc<dyn CertificateVerifier>>,
    /// The highest epoch of the last row, or of a header that verifies under it.
    epoch: AtomicU64,
    confirmed_digests: Mutex<ConfirmedDigests>,
}

impl PreparedTable {
    fn new(
        table: TrustTable,
        previous: Option<&Self>,
        load_key: &KeyLoader,
    ) -> Result<Self, KeyError> {
        let mut keys = previous.map_or_else(BTreeMap::new, |it| it.keys.clone());
        for row in table.get_rows() {
            if let Entry::Vacant(entry) = keys.entry(row.group_key) {
                entry.insert(load_key(&row.group_key)?);
            }
        }
        let epoch = table.get_last_row().epoch.into();
        Ok(Self {
            table,
            keys,
            epoch,
            confirmed_digests: Mutex::default(),
        })
    }

    fn lock_confirmed_digests(&self) -> MutexGuard<'_, ConfirmedDigests> {
        (self.confirmed_digests.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    fn verify_certified(&self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        let (header, row) = (
            &certified.header,
            self.table.get_row(certified.header.height),
        );
        let (height, epoch) = (header.height, header.view.get_epoch());
        match certified.verify_signature(row.generation, &*self.keys[&row.group_key]) {
            Ok(()) if self.table.excludes_header(header) => Err(ProofError::Withdrawn(height)),
            result if row != self.table.get_last_row() => result,
            // A handover has the first view of its epoch, but the key of the previous one.
            Ok(()) if header.view.get_offset() > 0 => {
                self.epoch.fetch_max(epoch, Ordering::Relaxed);
                Ok(())
            }
            Err(_) if epoch > self.epoch.load(Ordering::Relaxed) => {
                Err(ProofError::UnknownKey { height, epoch })
            }
            result => result,
        }
    }
}

impl LogVerifier {
    /// Prepares the BLS12-381 keys of `table`.
    pub fn new(table: TrustTable) -> Result<Self, KeyError> {
        let load_key: KeyLoader = Arc::new(|key| Ok(Arc::new(GroupVerifier::new(key)?)));
        Self::with_key_loader(table, load_key)
    }

    /// Like [`Self::new`], for the curve `C`.
    pub fn for_curve<C: Curve>(table: TrustTable) -> Result<Self, KeyError> {
        Self::with_key_loader(
            table,
            Arc::new(|key| Ok(Arc::new(GroupVerifier::<C>::for_curve(key)?))),
        )
    }

    /// Like [`Self::new`], for any verifier.
    pub fn with_key_loader(table: TrustTable, load_key: KeyLoader) -> Result<Self, KeyError> {
        let trusted_row_count = table.get_rows().len().into();
        let state = RwLock::new(Arc::new(PreparedTable::new(table, None, &load_key)?));
        Ok(Self {
            load_key,
            state,
            trusted_row_count,
            early_ids: Mutex::default(),
            generation: None,
        })
    }

    /// Returns the document of the latest generation in the genesis file, if that has one.
    pub fn get_generation_document(&self) -> Option<&Generation> {
        self.generation.as_deref()
    }

    /// Returns the table, with every key learned so far.
    pub fn get_table(&self) -> TrustTable {
        self.get_state().table.clone()
    }

    /// Verifies the certificate under the generation and the key that the header's height selects.
    pub fn verify_certified(&self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        self.get_state().verify_certified(certified)
    }

    /// Returns the latest epoch that is known to have started. The last row has its key.
    pub fn get_epoch(&self) -> u64 {
        self.get_state().epoch.load(Ordering::Relaxed)
    }

    /// Records that an earlier process has verified `epoch` under the same table.
    pub fn restore_epoch(&self, epoch: u64) {
        self.get_state().epoch.fetch_max(epoch, Ordering::Relaxed);
    }

    /// Returns whether only a missing handover could make `certified` valid. It costs a pairing only
    /// for a header of an unknown epoch.
    pub fn may_lack_key(&self, certified: &CertifiedHeader) -> bool {
        certified.header.view.get_epoch() > self.get_epoch()
            && matches!(
                self.verify_certified(certified),
                Err(ProofError::UnknownKey { .. })
            )
    }

    /// Returns whether the verified `handover` has the link of each recent key of its generation. No
    /// certificate covers that list, so check it before the handover is stored and served to others.
    pub fn has_complete_links(&self, handover: &Handover) -> bool {
        let (state, height) = (self.get_state(), handover.certified.header.height);
        let generation = state.table.get_row(height).generation;
        let rows = state.table.get_rows().iter();
        let rows = rows.filter(|row| row.generation == generation && row.first_height <= height);
        let key_rows = Vec::from_iter(rows.skip(1));
        let mut links = handover.list_earlier_links().into_iter().rev();
        (key_rows.iter().rev().take(MAX_EARLIER_LINKS)).all(|row| {
            links
                .next()
                .is_some_and(|it| it.get_first_height() == row.first_height)
        })
    }

    /// Adopts the keys of `handover` and of its earlier links, each after its verification. Returns
    /// whether the table has changed. The keys before an invalid link stay.
    pub fn add_handover(&self, handover: &Handover) -> Result<bool, TrustError> {
        handover.verify_contents()?;
        let mut has_changed = false;
        for link in handover.list_earlier_links() {
            if !link.is_bound_to_header() {
                return Err(ChangeError::InvalidHandover.into());
            }
            has_changed |= self.add_certified_key(&link.certified, link.group_key)?;
        }
        let group_key = handover.configuration.threshold.get_group_key();
        Ok(self.add_certified_key(&handover.certified, group_key)? || has_changed)
    }

    /// Verifies under the write lock. Otherwise another call could retire the signing key between
    /// the verification and the insertion.
    fn add_certified_key(
        &self,
        certified: &CertifiedHeader,
        group_key: GroupKey,
    ) -> Result<bool, TrustError> {
        self.update_table(|current, table| {
            (current.verify_certified(certified)).map_err(|_| ChangeError::InvalidHandover)?;
            let header = &certified.header;
            let has_changed = table.add_key(header, group_key)?;
            if table.get_row(header.height) == table.get_last_row() {
                current
                    .epoch
                    .fetch_max(header.view.get_epoch(), Ordering::Relaxed);
            }
            Ok(has_changed)
        })
    }

    /// Adopts those of `links` that follow the table's last row, each after its verification.
    pub fn add_later_links(
        &self,
        links: impl IntoIterator<Item = KeyLink>,
    ) -> Result<(), TrustError> {
        let epoch = self.get_state().table.get_last_row().epoch;
        for link in links.into_iter().filter(|link| link.get_epoch() > epoch) {
            if !link.is_bound_to_header() {
                return Err(ChangeError::InvalidHandover.into());
            }
            self.add_certified_key(&link.certified, link.group_key)?;
        }
        Ok(())
    }

    /// Adopts the keys of the handovers in an epoch log, with one verification for each new key.
    pub fn add_stored_handovers(&self, records: &[EpochRecord]) -> Result<(), TrustError> {
        let handovers = records.iter().filter_map(EpochRecord::get_handover);
        let links = handovers.flat_map(|handover| handover.list_key_links());
        self.add_later_links(
            BTreeMap::from_iter(links.map(|link| (link.get_epoch(), link))).into_values(),
        )
    }

    /// Returns whether `certificate` is a durability certificate under the row of its height.
    pub fn verify_durability(&self, Certificate { subject, signature }: &Certificate) -> bool {
        let Subject::Stored { height, .. } = *subject else {
            return false;
        };
        let state = self.get_state();
        let row = state.table.get_row(height);
        state.keys[&row.group_key]
            .verify_certificate(&subject.to_statement(row.generation, false), signature)
    }

    /// Decides whether the log has a stored header, whose certificate was valid when it was stored.
    /// `other_keys` are those of handovers that may be abandoned too.
    pub fn classify_header(
        &self,
        certified: &CertifiedHeader,
        other_keys: &[GroupKey],
    ) -> HeaderClass {
        let (state, header) = (self.get_state(), &certified.header);
        let row = state.table.get_last_row();
        match state.verify_certified(certified) {
            Ok(()) => return HeaderClass::Kept,
            Err(ProofError::UnknownKey { .. })
                if header.height > row.first_height && header.timestamp_ms >= row.handover_ms => {}
            Err(_) => return HeaderClass::Abandoned,
        }
        let mut ended = Vec::from_iter(state.table.get_rows().iter().map(|row| row.generation));
        ended.dedup();
        ended.pop();
        let other_keys = other_keys
            .iter()
            .filter_map(|key| (self.load_key)(key).ok());
        let is_ended = (state.keys.values().cloned().chain(other_keys)).any(|key| {
            ended
                .iter()
                .any(|id| certified.verify_signature(*id, &*key).is_ok())
        });
        match is_ended {
            true => HeaderClass::Abandoned,
            false => HeaderClass::UnknownKey,
        }
    }

    /// Returns the minimum block time of the generation that `height` selects.
    pub fn get_min_timestamp_ms(&self, height: Height) -> u64 {
        self.get_state().table.get_row(height).min_timestamp_ms
    }

    /// Applies [`TrustTable::merge`].
    pub fn merge_table(&self, other: &TrustTable) -> Result<bool, TrustError> {
        self.update_table(|_, table| {
            let has_changed = table.merge(other)?;
            if has_changed {
                (self.trusted_row_count).store(table.get_rows().len(), Ordering::Relaxed);
            }
            Ok(has_changed)
        })
    }

    /// Returns the number of rows, which grows with each learned key.
    pub fn count_rows(&self) -> usize {
        self.get_state().table.get_rows().len()
    }

    /// Records that the nodes have confirmed every key that was learned so far.
    pub fn trust_learned_keys(&self) {
        self.trust_first_rows(self.count_rows());
    }

    /// Like [`Self::trust_learned_keys`], for the keys of the first `row_count` rows.
    pub fn trust_first_rows(&self, row_count: usize) {
        self.trusted_row_count
            .fetch_max(row_count, Ordering::Relaxed);
    }

    /// Returns the table without the keys that were learned since [`Self::trust_learned_keys`].
    pub fn get_trusted_table(&self) -> TrustTable {
        let mut table = self.get_table();
        table.truncate(self.trusted_row_count.load(Ordering::Relaxed));
        table
    }

    /// Returns whether the table shows that `group_key` was retired before `epoch`.
    pub fn is_retired_before(&self, group_key: GroupKey, epoch: u64) -> bool {
        let state = self.get_state();
        let row = state.table.get_last_row();
        row.epoch <= epoch && row.group_key != group_key
    }

    /// If a header at `height` needs a confirmation, returns the lowest height from there on whose header
    /// is known to be in the log, with its digest. The next row pins one such header.
    pub fn find_confirmed_digest(&self, height: Height) -> Option<(Height, Digest)> {
        let state = self.get_state();
        let table = &state.table;
        if !table.needs_confirmation(height) {
            return None;
        }
        let row = table.get_next_row(height)?;
        let confirmed = state.lock_confirmed_digests().find_next(height);
        (confirmed.filter(|it| it.0 < row.first_height))
            .or(Some((row.first_height.minus(1), row.previous)))
    }

    /// Records that the log has the headers with `digests`. A change of the table discards them.
    pub fn add_confirmed_digests(&self, digests: impl IntoIterator<Item = (Height, Digest)>) {
        let state = self.get_state();
        let mut confirmed = state.lock_confirmed_digests();
        for (height, digest) in digests {
            confirmed.insert(height, digest);
        }
    }

    /// Reads the early ids from the `lane_indexes` of a row's last block. Any other is ignored.
    pub fn add_last_block(&self, network: &Network, header: &LogHeader, lane_indexes: &[u64]) {
        let (state, digest) = (self.get_state(), header.compute_digest());
        if (state.table.get_next_row(header.height)).is_some_and(|row| row.previous == digest)
            && hash_lane_indexes(lane_indexes) == header.lanes_digest
        {
            let ranges = ClockState::decode(network, lane_indexes).early_ranges;
            (self.lock_early_ids()).insert(digest, ranges.get_last_created_ms());
        }
    }

    fn lock_early_ids(&self) -> MutexGuard<'_, BTreeMap<Digest, u64>> {
        self.early_ids
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    fn get_state(&self) -> Arc<PreparedTable> {
        let state = self.state.read().unwrap_or_else(PoisonError::into_inner);
        state.clone()
    }

    /// `update` returns whether it has changed the table. An error changes nothing.
    fn update_table(
        &self,
        update: impl FnOnce(&PreparedTable, &mut TrustTable) -> Result<bool, TrustError>,
    ) -> Result<bool, TrustError> {
        let mut state = self.state.write().unwrap_or_else(PoisonError::into_inner);
        let mut table = state.table.clone();
        let has_changed = update(&state, &mut table)?;
        if has_changed {
            *state = Arc::new(PreparedTable::new(table, Some(&state), &self.load_key)?);
        }
        Ok(has_changed)
    }
}

impl HeaderVerifier for LogVerifier {
    fn verify_header(
        &self,
        network: &Network,
        certified: &CertifiedHeader,
    ) -> Result<(), ProofError> {
        let state = self.get_state();
        if network.id != state.table.get_network_id() {
            return Err(ProofError::InvalidCertificate(certified.header.height));
        }
        state.verify_certified(certified)
    }

    fn get_max_created_ms(&self, height: Height) -> Option<u64> {
        let state = self.get_state();
        let last_digest = state.table.get_next_row(height)?.previous;
        let early_ms = self.lock_early_ids().get(&last_digest).copied();
        let retirement_ms = state.table.get_retirement_ms(height)?;
        early_ms.max(Some(retirement_ms.saturating_add(MAX_ID_LEAD_MS)))
    }
}

impl Clone for LogVerifier {
    fn clone(&self) -> Self {
        let state = self.get_state();
        let copy = PreparedTable {
            table: state.table.clone(),
            keys: state.keys.clone(),
            epoch: state.epoch.load(Ordering::Relaxed).into(),
            confirmed_digests: Mutex::default(),
        };
        Self {
            load_key: self.load_key.clone(),
            generation: self.generation.clone(),
            trusted_row_count: self.trusted_row_count.load(Ordering::Relaxed).into(),
            early_ids: self.lock_early_ids().clone().into(),
            state: RwLock::new(Arc::new(copy)),
        }
    }
}

impl std::fmt::Debug for LogVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_state().table.fmt(formatter)
    }
}
