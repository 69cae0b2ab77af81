//! Decides whether the signers of a generation are the network's admins.

use morrow_types::{Configuration, Genesis, LogVerifier, SignedGeneration};

use crate::RecoveryError;
use crate::proposal::get_default_configuration;

/// Fails unless a quorum of the admins of a known configuration has approved `signed`. The document lists
/// its own admin keys, so those prove nothing.
///
/// Known are the configuration of the kept block, that of the genesis file's latest generation, and
/// `trusted`, which the caller has from its own files.
pub fn check_admins<'a>(
    signed: &SignedGeneration,
    genesis: &Genesis,
    verifier: &LogVerifier,
    trusted: impl IntoIterator<Item = &'a Configuration>,
) -> Result<(), RecoveryError> {
    // This verifies the kept handover.
    signed.generation.verify_succession(genesis, verifier)?;
    let kept = get_default_configuration(genesis, signed.generation.kept_handover.as_deref());
    let parent = genesis.get_latest_generation();
    let is_approved = signed.is_approved_by(&kept)
        || parent.is_some_and(|it| signed.is_approved_by(&it.configuration))
        || trusted.into_iter().any(|it| signed.is_approved_by(it));
    is_approved
        .then_some(())
        .ok_or(RecoveryError::UnknownAdmins)
}
