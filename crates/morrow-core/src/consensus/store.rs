//! The certificates and proposals of views that are not yet pruned.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::{Digest, ThresholdSignature};
use morrow_types::{Certificate, LogRecord, Proposal, Subject, View};

use crate::io::Context;

struct StoredProposal {
    proposal: Arc<Proposal>,
    is_logged: bool,
}

pub(crate) struct ViewStore {
    certificates: BTreeMap<View, Vec<Arc<Certificate>>>,
    proposals: BTreeMap<(View, Digest), StoredProposal>,
    /// The highest view that has ended, and its seed.
    ended: (View, ThresholdSignature),
    /// The highest finalized view and its proposal.
    finalized: (View, Digest),
    /// The view before the epoch's first, whose seed is `initial_seed`.
    root_view: View,
    initial_seed: ThresholdSignature,
    /// When each finalization of this run arrived.
    pub(super) finalized_at: BTreeMap<View, Duration>,
}

impl ViewStore {
    pub(super) fn restore(io: &Context, log: &[LogRecord]) -> Self {
        let mut store = Self {
            certificates: BTreeMap::new(),
            proposals: BTreeMap::new(),
            ended: (io.network.get_root().0, io.network.initial_seed),
            finalized: io.network.get_root(),
            root_view: io.network.get_root().0,
            initial_seed: io.network.initial_seed,
            finalized_at: BTreeMap::new(),
        };
        for record in log {
            match record {
                LogRecord::Certificate(certificate) => {
                    store.insert_certificate(Arc::clone(certificate))
                }
                LogRecord::Proposal(proposal) => {
                    let stored = StoredProposal {
                        proposal: Arc::clone(proposal),
                        is_logged: true,
                    };
                    store
                        .proposals
                        .insert((proposal.view, proposal.compute_digest()), stored);
                }
                _ => {}
            }
        }
        store
    }

    pub(super) fn insert_certificate(&mut self, certificate: Arc<Certificate>) {
        let Some(view) = certificate.subject.get_view() else {
            return;
        };
        if let Some(seed) = certificate.signature.seed.filter(|_| view > self.ended.0) {
            self.ended = (view, seed);
        }
        if let Subject::Finalize { proposal, .. } = certificate.subject {
            self.finalized = self.finalized.max((view, proposal));
        }
        self.certificates.entry(view).or_default().push(certificate);
    }

    /// Returns the first view that has not ended, and the seed that elects its leader.
    pub(super) fn get_next_view(&self) -> (View, ThresholdSignature) {
        (self.ended.0.plus(1), self.ended.1)
    }

    /// Returns the seed of a view whose certificate is held.
    pub(super) fn get_seed(&self, view: View) -> Option<ThresholdSignature> {
        let seed = self
            .iter_certificates(view..=view)
            .find_map(|certificate| certificate.signature.seed);
        seed.or((view == self.root_view).then_some(self.initial_seed))
    }

    /// Returns the notarized block that a new one extends, or the view whose certificate is missing.
    pub(super) fn find_parent(&self) -> Result<(View, Digest), View> {
        let mut view = self.ended.0;
        loop {
            if let Some(parent) = self.get_notarized(view) {
                return Ok((view, parent));
            }
            if !self.is_certified(Subject::Nullify { view }) {
                return Err(view);
            }
            view = view.minus(1);
        }
    }

    /// Returns when this run learned that the block of `view` is final.
    pub fn get_finality_time(&self, view: View) -> Option<Duration> {
        self.finalized_at
            .range(view..)
            .next()
            .map(|(_, time)| *time)
    }

    pub fn get_finalized_view(&self) -> View {
        self.finalized.0
    }

    pub fn count_proposals(&self) -> usize {
        self.proposals.len()
    }

    pub fn iter_certificates(
        &self,
        views: RangeInclusive<View>,
    ) -> impl Iterator<Item = &Arc<Certificate>> {
        let last = *views.end();
        let entries = self
            .certificates
            .range(*views.start()..)
            .take_while(move |(view, _)| **view <= last);
        entries.flat_map(|(_, certificates)| certificates)
    }

    fn iter_subjects(&self, view: View) -> impl Iterator<Item = Subject> {
        self.certificates
            .get(&view)
            .into_iter()
            .flatten()
            .map(|certificate| certificate.subject)
    }

    /// Returns the certificate that opened the current view. A finalization tells a peer the most.
    pub fn get_entry_certificate(&self) -> Option<&Arc<Certificate>> {
        let view = self.ended.0;
        let finalization = self.get_finalization_from(view);
        finalization.or_else(|| {
            self.iter_certificates(view..=view)
                .find(|c| c.subject.ends_view())
        })
    }

    /// Returns the lowest finalization of `view` or a later one.
    pub fn get_finalization_from(&self, view: View) -> Option<&Arc<Certificate>> {
        let mut certificates = self.iter_certificates(view..=self.finalized.0);
        certificates.find(|certificate| matches!(certificate.subject, Subject::Finalize { .. }))
    }

    /// A finalization implies the notarization of the same proposal.
    pub(super) fn get_notarized(&self, view: View) -> Option<Digest> {
        if view == self.finalized.0 {
            return Some(self.finalized.1);
        }
        self.iter_subjects(view).find_map(|subject| match subject {
            Subject::Notarize { proposal, .. } | Subject::Finalize { proposal, .. } => {
                Some(proposal)
            }
            _ => None,
        })
    }

    pub(super) fn is_certified(&self, subject: Subject) -> bool {
        subject
            .get_view()
            .is_some_and(|view| self.iter_subjects(view).any(|other| other == subject))
    }

    pub(super) fn get_candidate(&self, view: View, rank: u8) -> Option<Digest> {
        self.iter_subjects(view).find_map(|subject| match subject {
            Subject::Endorse {
                rank: other,
                proposal,
                ..
            } if other == rank => Some(proposal),
            _ => None,
        })
    }

    pub(super) fn insert_proposal(&mut self, digest: Digest, proposal: Arc<Proposal>) {
        let key = (proposal.view, digest);
        self.proposals.entry(key).or_insert(StoredProposal {
            proposal,
            is_logged: false,
        });
    }

    pub fn get_proposal(&self, view: View, digest: &Digest) -> Option<&Arc<Proposal>> {
        self.proposals
            .get(&(view, *digest))
            .map(|stored| &stored.proposal)
    }

    /// Writes a held proposal to the vote log, once.
    pub(super) fn log_proposal(&mut self, io: &mut Context, view: View, digest: &Digest) {
        if let Some(stored) = self
            .proposals
            .get_mut(&(view, *digest))
            .filter(|stored| !stored.is_logged)
        {
            stored.is_logged = true;
            io.write_log(LogRecord::Proposal(Arc::clone(&stored.proposal)));
        }
    }

    pub(super) fn prune(&mut self, floor: View) {
        self.certificates = self.certificates.split_off(&floor);
        self.finalized_at = self.finalized_at.split_off(&floor);
        self.proposals = self.proposals.split_off(&(floor, Digest::ZERO));
    }
}
