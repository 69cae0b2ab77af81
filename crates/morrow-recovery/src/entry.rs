//! Moves a data directory to the generation that its genesis file names.

use std::iter::once;

use morrow_storage::{AbandonedBlocks, Disk, UnopenedDirectory};
use morrow_types::{
    CertifiedHeader, EpochRecord, Generation, GenerationEnd, Genesis, LogRecord, LogVerifier,
    LoggedGeneration, MemberId, ValidatorIndex, View,
};

use crate::RecoveryError;

/// Archives what the latest generation of `genesis` has abandoned on `disk`, and replaces a vote log
/// of an earlier generation. Every start calls it before it opens `disk`. It can be interrupted.
pub fn enter_generation(
    disk: impl Disk + 'static,
    genesis: &Genesis,
    verifier: &LogVerifier,
    validator: ValidatorIndex,
) -> Result<Option<AbandonedBlocks>, RecoveryError> {
    let network = genesis.to_network();
    let directory = UnopenedDirectory::new(disk, &network, validator);
    let votes = directory.read_vote_log()?;
    let (logged, table) = (LogRecord::find_generation(&votes), verifier.get_table());
    let logged_id = logged.map_or(network.id, |it| it.id);
    // Two restores of one backup make sibling generations. As for readers, the later one prevails.
    let is_sibling = !table.contains_generation(logged_id);
    let is_earlier = (logged.and_then(|it| it.min_timestamp_ms))
        .is_some_and(|time_ms| time_ms < table.get_last_row().min_timestamp_ms);
    if is_sibling && !is_earlier {
        return Err(RecoveryError::UnknownGeneration(logged_id));
    }
    if network.generation == network.id {
        return Ok(None);
    }
    let generation = (genesis.get_latest_generation())
        .filter(|it| it.compute_id() == network.generation)
        .ok_or(RecoveryError::MissingDocument(network.generation))?;

    let handovers = EpochRecord::list_handovers(&directory.read_epochs()?);
    let keys = handovers
        .iter()
        .map(|it| it.configuration.threshold.get_group_key());
    let keys = Vec::from_iter(keys);
    let verifier = verifier.clone();
    for handover in &handovers {
        // An abandoned handover adds no key.
        let _ = verifier.add_handover(handover);
    }
    let is_abandoned = |certified: &CertifiedHeader| {
        if is_sibling {
            verifier.verify_certified(certified).is_err()
        } else {
            verifier.is_abandoned(certified, &keys)
        }
    };
    let is_log_outdated = logged_id != network.generation;
    // The blocks can come from another backup than the vote log.
    let mut last_headers =
        (directory.read_last_header()?.into_iter()).chain(handovers.last().map(|it| it.certified));
    let abandoned = ((is_log_outdated && !votes.is_empty())
        || last_headers.any(|it| is_abandoned(&it)))
    .then(|| directory.abandon_blocks(is_abandoned))
    .transpose()?;
    if is_log_outdated {
        let floor = is_unused(&votes, generation, MemberId(validator.0)).then_some(View(0));
        let logged = LoggedGeneration {
            id: network.generation,
            min_timestamp_ms: Some(generation.min_timestamp_ms),
        };
        let records = once(LogRecord::Generation(logged))
            .chain(floor.map(|view| LogRecord::VoteFloor(Some(view))));
        directory.replace_vote_log(records.collect())?;
    }
    Ok(abandoned)
}

/// Returns whether `votes` prove that `member` has accepted `generation`, and has cast no vote in it.
/// Any other member may have installed it before, and then have lost its disk.
fn is_unused(votes: &[LogRecord], generation: &Generation, member: MemberId) -> bool {
    let report = generation.find_report(member);
    (GenerationEnd::find_latest(votes).zip(report)).is_some_and(|(end, report)| {
        end.nonce == Some(report.nonce) && end.accepted_generation == Some(generation.compute_id())
    })
}
