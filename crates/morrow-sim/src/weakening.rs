//! Naive designs that replace one defence each, to show that its attack is real.

use std::sync::atomic::{AtomicU64, Ordering};

use morrow_core::{
    BoundaryRules, Config, GuardRules, Justification, LaneLimits, ManagerSetup, Timing, Validator,
};
use morrow_types::{Network, Restored, ValidatorIndex, ValidatorSet};
use serde::{Deserialize, Serialize};

use crate::skip_lists::{FullSkipList, LocalSkipList};

/// A naive design.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
    strum::EnumMessage,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Weakening {
    /// Shares are summed with no random weights
    SummedBatch,
    /// A certificate's signature and seed are checked as one sum
    SummedCertificate,
    /// Shares are interpolated unchecked, and only the result is verified
    UnverifiedInterpolation,
    /// A failed batch is halved until the invalid shares are found
    Bisection,
    /// A peer's certificate is accepted without verification
    UnverifiedCertificates,
    /// No transfer's signature is verified
    UnverifiedTransfers,
    /// A block orders an id of any age
    UnlimitedLifetime,
    /// The duplicate window is not restored after a restart
    VolatileWindow,
    /// A duplicate submission is dropped without an answer
    UnansweredDuplicates,
    /// A submission that storage does not hold yet is answered as expired, and ordered all the same
    EagerExpiry,
    /// A durable block reaches the driver without its transfers
    TruncatedBlocks,
    /// A receipt carries the signature of the finalization instead of the durability certificate
    FinalizationReceipts,
    /// Validators serve no stored blocks
    NoBlockService,
    /// Members do not tell each other that they are prepared for a change
    NoEpochStatus,
    /// Each report repeats all earlier echoes
    CumulativeReports,
    /// Invalid input is dropped without naming its sender
    NoAttribution,
    /// A leader that times out is named as an offender
    BlamedTimeouts,
    /// Every running validator reports that it is whole and safe to stop
    RunningMeansWhole,
    /// Storage keeps only the blocks of the duplicate window, whatever the retention period
    WindowRetention,
    /// Every data directory is a copy of validator 0's
    ClonedDataDirectory,
    /// Validators draw randomness from outside the run
    AmbientRandomness,
    /// A certificate needs 2f + 1 shares instead of n - f
    #[serde(rename = "quorum-2f-plus-1")]
    #[strum(serialize = "quorum-2f-plus-1")]
    Quorum2fPlus1,
    /// Every view has one leader, however many views have failed
    NoGuard,
    /// Each validator keeps its own skip list of up to n / 2 proposers
    LocalSkipList,
    /// Every proposer is on the skip list
    FullSkipList,
    /// A committee member may pass over a rank that has no closure
    UnjustifiedEndorsement,
    /// A validator votes for a candidate without waiting for a quorum to confirm it
    UnconfirmedCandidate,
    /// The view timeout keeps running while a view is guarded
    StaleViewTimeout,
    /// The vote log is reported as synced, and written back a second later
    VoteBeforeSync,
    /// The data log is reported as synced, and written back a second later
    AckBeforeDurable,
    /// Clients date ids by their own clock alone, wherever block time is
    LocalIdClock,
    /// f + 1 reports make a batch available
    WeakAvailability,
    /// A lane may have any number of unordered batches, and each is reported at once
    UnboundedLanes,
    /// All lanes draw on one pool of 1 MiB, first come first served
    SharedLanePool,
    /// One validator allows less memory than owners use
    SmallReceiverWindow,
    /// The statements of a restarted validator's earlier process still count
    StaleStatements,
    /// The seed of a block's parent shuffles its lanes
    ParentLaneSeed,
    /// The finalized descendants of a handover are sequenced
    HandoverDescendants,
    /// A handover gets stored votes before the lower blocks have their certificates
    EarlyHandover,
    /// A validator that lost its state votes in the next epoch as if it had not
    ForgottenEpoch,
    /// A validator votes for a handover that no honest member reports
    UnreportedHandover,
    /// A member counts as prepared once it holds the package
    UncheckedPreparation,
    /// Each epoch starts with an empty duplicate window
    ForgottenWindow,
    /// The seed of genesis elects the first leader of every epoch
    GenesisSeed,
    /// A member erases its share as soon as it has loaded the next one
    ErasureAtPreparation,
    /// Every connected peer may read every block
    UnrestrictedReads,
    /// Any known group key may certify any height
    AnyListedKey,
    /// A validator that has lost its data directory trusts the key of genesis again
    ForgottenKeys,
    /// A fetched handover is stored although it lacks the links of earlier keys
    UncheckedLinks,
    /// A certificate of a later epoch is verified under the last known key
    BlamedUnknownKeys,
}

impl Weakening {
    /// Replaces the part of `validator`'s consensus that is this weakening's seam, if there is one.
    pub(crate) fn weaken_consensus(
        self,
        validator: &mut Validator,
        config: &Config,
        timing: &Timing,
    ) {
        let mut rules = GuardRules::default();
        match self {
            Self::LocalSkipList => {
                let list = LocalSkipList::new(config.network, config.index, timing.skip_views);
                validator.replace_skip_list(Box::new(list));
            }
            Self::UnjustifiedEndorsement => {
                rules.find_justification = |ranks, digest| {
                    if ranks.iter().any(|rank| rank.candidate == Some(*digest)) {
                        Some(Justification::Candidate)
                    } else {
                        Some(Justification::Closures)
                    }
                }
            }
            Self::FullSkipList => validator.replace_skip_list(Box::new(FullSkipList)),
            Self::UnconfirmedCandidate => rules.get_confirmation_threshold = |_| 1,
            Self::StaleViewTimeout => rules.restarts_timeout = false,
            _ => {}
        }
        validator.replace_guard_rules(rules);
    }

    /// Changes what a process starts with, if that is this weakening's seam.
    pub(crate) fn weaken_start(self, setup: &mut ManagerSetup, restored: &mut Restored) {
        static START_COUNT: AtomicU64 = AtomicU64::new(0);
        match self {
            Self::VolatileWindow => {
                (restored.window.iter_mut()).for_each(|block| block.keys.clear())
            }
            Self::AmbientRandomness => {
                let count = START_COUNT.fetch_add(1, Ordering::Relaxed);
                setup.seed[..8].copy_from_slice(&count.to_le_bytes());
            }
            _ => {}
        }
    }

    /// Returns the boundary rules, which differ from Morrow's if they are this weakening's seam.
    pub(crate) fn to_boundary_rules(self) -> BoundaryRules {
        let mut rules = BoundaryRules::default();
        match self {
            Self::HandoverDescendants => {
                rules.get_next_parent = |_, proposal| (proposal.view, proposal.compute_digest())
            }
            Self::EarlyHandover => rules.max_uncertified_blocks = u64::MAX,
            Self::ForgottenWindow => rules.get_window_time_ms = |_| u64::MAX / 2,
            Self::ForgottenEpoch => rules.is_loss_resolved = |_, _| true,
            Self::UncheckedLinks => rules.has_complete_links = |_, _| true,
            Self::BlamedUnknownKeys => rules.needs_later_key = |_, _, _| false,
            _ => {}
        }
        rules
    }

    /// Returns the lane limits of `validator`, which differ from Morrow's if they are this weakening's seam.
    pub(crate) fn to_lane_limits(self, network: &Network, validator: ValidatorIndex) -> LaneLimits {
        let mut limits = LaneLimits::new(network);
        match self {
            Self::WeakAvailability => {
                limits.availability_threshold = network.get_honest_threshold()
            }
            Self::UnboundedLanes => {
                (limits.unordered_count, limits.base_window_bytes) = (1 << 20, 1 << 30);
                limits.receiver_rate_percent = 1 << 20;
            }
            Self::SharedLanePool => {
                limits.get_guaranteed_memory = |_| 0;
                limits.pool_bytes = 2 << 20;
            }
            Self::SmallReceiverWindow if validator.0 == 0 => limits.pool_bytes = 0,
            Self::StaleStatements => limits.select_withdrawn = |_| ValidatorSet::default(),
            Self::ParentLaneSeed => limits.choose_lane_seed = |_, parent_seed| parent_seed,
            _ => {}
        }
        limits
    }

    /// Returns the replacement for a part of the key set, if that is this weakening's seam.
    pub(crate) fn to_crypto_weakening(self) -> Option<morrow_crypto::Weakening> {
        match self {
            Self::SummedBatch => Some(morrow_crypto::Weakening::SummedBatch),
            Self::SummedCertificate => Some(morrow_crypto::Weakening::SummedCertificate),
            Self::UnverifiedInterpolation => {
                Some(morrow_crypto::Weakening::UnverifiedInterpolation)
            }
            Self::Bisection => Some(morrow_crypto::Weakening::Bisection),
            _ => None,
        }
    }
}
