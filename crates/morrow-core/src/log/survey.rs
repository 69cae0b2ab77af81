//! The state of the survey in which a validator learns which branch its peers are on.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Network, ValidatorIndex, ValidatorSet};

use crate::io::{Context, DeltaPercent};

/// How long after its first message a member gets to show its branch. One without a share shows none.
const SURVEY_TIMEOUT: DeltaPercent = DeltaPercent(1000);

pub(super) struct BranchSurvey {
    /// The members that have sent their header, or a message that would have followed it.
    pub responders: ValidatorSet,
    /// The members that have sent their header.
    pub header_senders: ValidatorSet,
    pub is_complete: bool,
    /// The members that have sent a message of any epoch.
    contacts: ValidatorSet,
    /// Element k is the time at which the timeouts of k contacts have passed.
    deadlines: Vec<Duration>,
    /// The members whose latest header, verified or not, conflicts with the log.
    pub conflicting_peers: ValidatorSet,
    /// When each member's next header may be verified.
    pub next_check_at: BTreeMap<ValidatorIndex, Duration>,
}

impl BranchSurvey {
    pub fn new(io: &Context, is_open: bool) -> Self {
        Self {
            responders: ValidatorSet::default(),
            header_senders: ValidatorSet::default(),
            is_complete: !is_open,
            contacts: ValidatorSet::default(),
            deadlines: vec![io.now + io.get_delay(SURVEY_TIMEOUT)],
            conflicting_peers: ValidatorSet::default(),
            next_check_at: BTreeMap::new(),
        }
    }

    #[inline]
    pub fn record_contact(&mut self, network: &Network, peer: ValidatorIndex, now: Duration) {
        if !self.is_complete && self.contacts.insert(peer) {
            self.deadlines
                .push(now + network.get_delay(SURVEY_TIMEOUT.0));
        }
    }

    /// Returns whether the survey is incomplete, and fewer than `peer_count` contacts have timed out.
    pub fn is_open(&self, io: &Context, peer_count: usize) -> bool {
        !self.is_complete
            && self
                .deadlines
                .get(peer_count)
                .is_none_or(|deadline| io.now < *deadline)
    }
}
