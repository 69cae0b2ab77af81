//! What one epoch's exchange of packages and handovers tracks about each peer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{EpochStatus, MemberId, Message};

#[derive(Default)]
pub(super) struct Exchange {
    /// The peers that may have something new, and whether each claims a later epoch. They are
    /// asked in turn, so false claims delay a request but cannot prevent it.
    pub sources: BTreeMap<MemberId, bool>,
    pub last_source: MemberId,
    pub next_request_at: Duration,
    /// The peers whose next answer is verified.
    pub asked: BTreeSet<MemberId>,
    /// By peer and message kind.
    pub next_answer_at: BTreeMap<(MemberId, &'static str), Duration>,
    pub announced: Arc<EpochStatus>,
    pub announced_at: Duration,
    pub early_messages: Vec<(MemberId, u64, Message)>,
    pub early_bytes: BTreeMap<MemberId, usize>,
}

impl Exchange {
    pub fn has_sources(&self) -> bool {
        !self.sources.is_empty()
    }

    pub fn pop_source(&mut self) -> Option<(MemberId, bool)> {
        let mut sources = self
            .sources
            .range(self.last_source.plus(1)..)
            .chain(&self.sources);
        self.last_source = *sources.next()?.0;
        self.sources.remove_entry(&self.last_source)
    }
}
