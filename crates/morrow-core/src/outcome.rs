//! The results of all jobs. A job whose result has no variant here does not compile.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{Evidence, Handover, Package, ValidatorIndex};

use crate::health::DuplicateInstanceOutcome;
use crate::io::{HasOutcome, Job};
use crate::keyring::EpochKeys;
use crate::lanes::LaneOutcome;
use crate::log::LogOutcome;
use crate::sync::DownloadOutcome;
use crate::tally::TallyOutcome;
use crate::voting::OwnVoteOutcome;

/// A job's result, by the component that started the job.
#[derive(derive_more::From)]
pub(crate) enum Outcome {
    Tally(TallyOutcome),
    Lanes(LaneOutcome),
    Log(LogOutcome),
    Download(DownloadOutcome),
    OwnVote(OwnVoteOutcome),
    DuplicateInstance(DuplicateInstanceOutcome),
    Evidence(EvidenceOutcome),
    Change(ChangeOutcome),
}

/// A peer and its proof of misbehavior, if that has verified.
pub(crate) struct EvidenceOutcome(pub Option<(ValidatorIndex, Arc<Evidence>)>);

/// The result of a job of the epoch manager. `None` is a document that did not verify.
pub(crate) enum ChangeOutcome {
    Package(Option<Arc<Package>>),
    Handover(Option<Arc<Handover>>),
    Keys {
        configuration: Digest,
        keys: Option<EpochKeys>,
        is_prepared: bool,
    },
    KeysErased,
}

impl HasOutcome for Job {
    type Outcome = Outcome;
}
