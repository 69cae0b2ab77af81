//! Fetches a chain of finalized proposals with one request.
//!
//! Only durable blocks can be downloaded, and f hostile validators can keep any number of finalized
//! ones from becoming durable while one honest validator is absent. That validator must then sequence
//! them all. Each proposal names only its parent, so `GetProposal` takes a round trip for each.
//! That request continues meanwhile, because these answers share the bulk channel with batches.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{Message, Network, Proposal, STATEMENT_BYTES, ValidatorIndex, View};

use super::store::ViewStore;
use crate::fetch::Fetcher;
use crate::io::Context;

/// A chain is requested if its first view is more than this above the last sequenced one.
const MAX_SINGLE_FETCH_VIEWS: u64 = 8;
/// The most proposals in one answer.
const MAX_CHAIN_LENGTH: usize = 64;
/// An answer also ends with the proposal at which its cuts reach this size.
const MAX_CHAIN_CUT_BYTES: usize = 128 << 10;

/// Holds at most one request, whose key is the view and the digest of the chain's first proposal.
pub(super) struct AncestorFetcher {
    fetcher: Fetcher<(View, Digest)>,
    /// No proposal up to this view is needed.
    base_view: View,
}

impl AncestorFetcher {
    pub fn new(network: &Network) -> Self {
        Self {
            fetcher: Fetcher::new(network, 1),
            base_view: View(0),
        }
    }

    /// Requests the missing finalized proposal `key` and its ancestors above `base_view`. An open
    /// request is kept, or every answer to `GetProposal` would make its answer unrequested.
    pub fn request_chain(&mut self, io: &Context, key: (View, Digest), base_view: View) {
        self.raise_base_view(base_view);
        if key.0 > self.base_view.plus(MAX_SINGLE_FETCH_VIEWS)
            && self.fetcher.iter_keys().next().is_none()
        {
            self.fetcher.request(key, None, io.now);
        }
    }

    pub fn raise_base_view(&mut self, base_view: View) {
        self.base_view = self.base_view.max(base_view);
        self.fetcher.retain(|(view, _)| *view > self.base_view);
    }

    pub fn cancel_request(&mut self) {
        self.fetcher.retain(|_| false);
    }

    pub fn poll_request(&mut self, io: &mut Context) {
        let base_view = self.base_view;
        self.fetcher
            .poll(io, |(view, digest)| Message::GetAncestors {
                view,
                digest,
                base_view,
            });
    }

    /// Adds `proposals` to `store` if they are the whole requested chain, and returns whether they are.
    pub fn receive_chain(
        &mut self,
        io: &Context,
        store: &mut ViewStore,
        from: ValidatorIndex,
        proposals: &[Arc<Proposal>],
    ) -> bool {
        let requested = self.fetcher.iter_keys().next().copied();
        let Some(mut key) = requested.filter(|key| self.fetcher.has_asked(key, from)) else {
            return false;
        };
        let mut proposals = proposals.iter();
        let find_proposal = |(view, digest)| {
            (proposals.next()).filter(|it| it.view == view && it.compute_digest() == digest)
        };
        let Some(chain) = collect_chain(key, self.base_view, find_proposal) else {
            return false;
        };
        self.fetcher.complete(io, &key, from);
        for proposal in chain {
            let (_, digest) = std::mem::replace(&mut key, (proposal.parent_view, proposal.parent));
            store.insert_proposal(digest, proposal);
        }
        true
    }
}

/// Returns the proposal `key` and its ancestors, down to `base_view` or to a limit. Returns `None` if
/// `find_proposal` lacks one of them: with short answers, a hostile peer would be the fastest source
/// and supply one proposal per round trip.
pub(super) fn collect_chain<'a>(
    mut key: (View, Digest),
    base_view: View,
    mut find_proposal: impl FnMut((View, Digest)) -> Option<&'a Arc<Proposal>>,
) -> Option<Vec<Arc<Proposal>>> {
    let (mut chain, mut cut_bytes) = (Vec::new(), 0);
    while key.0 > base_view && chain.len() < MAX_CHAIN_LENGTH && cut_bytes < MAX_CHAIN_CUT_BYTES {
        let proposal = find_proposal(key)?;
        key = (proposal.parent_view, proposal.parent);
        cut_bytes += proposal.cut.len() * STATEMENT_BYTES;
        chain.push(Arc::clone(proposal));
    }
    (!chain.is_empty()).then_some(chain)
}
