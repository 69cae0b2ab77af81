//! The state of the survey in which a validator learns which branch its peers are on.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{ValidatorIndex, ValidatorSet};

use crate::io::{DeltaPercent, Io};

/// The survey also ends after this time, because the members may be down or have been replaced.
const SURVEY_TIMEOUT: DeltaPercent = DeltaPercent(1000);

pub(super) struct BranchSurvey {
    /// The members that have sent their header, or a message that would have followed it.
    pub responders: ValidatorSet,
    pub deadline: Duration,
    /// The members whose latest header, verified or not, conflicts with the log.
    pub conflicting_peers: ValidatorSet,
    /// When each member's next header may be verified.
    pub next_check_at: BTreeMap<ValidatorIndex, Duration>,
}

impl BranchSurvey {
    pub fn new(io: &Io, is_open: bool) -> Self {
        Self {
            responders: ValidatorSet::default(),
            deadline: match is_open {
                true => io.now + io.get_delay(SURVEY_TIMEOUT),
                false => Duration::ZERO,
            },
            conflicting_peers: ValidatorSet::default(),
            next_check_at: BTreeMap::new(),
        }
    }
}
