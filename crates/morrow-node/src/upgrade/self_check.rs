//! Decides whether this binary could take over from the earlier one that is running.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use morrow_keys::list_card_files;
use morrow_storage::{FileDisk, VoteLog, open_reader, read_epochs};
use morrow_types::{ClockState, Configuration, EpochRecord, LogHeader, LogRecord, View};

use super::release::check_own_version;
use crate::Setup;
use crate::check::check_voting_setup;

/// A recovery of release 0.4.x skips at least this many views.
const RECOVERY_VIEW_GAP: u64 = 1 << 30;
/// No later protocol resumes from lost votes without a generation.
const LAST_RECOVERING_PROTOCOL: u32 = 5;
/// No network completes a resharing and an upgrade in this time.
const MAX_ABSENCE_MS: u64 = 5_000;

/// Fails unless this binary speaks `protocol_version`, and can use the member's configuration, keys
/// and data. It takes no lock and converts no file, because the earlier binary still needs them.
pub fn check_takeover(setup: &Setup, protocol_version: u32) -> Result<()> {
    check_own_version(protocol_version)?;
    check_voting_setup(setup)?;
    let (directory, network) = (&setup.config.data_directory, &setup.network);
    let check_data = || {
        let open_disk = || FileDisk::open_read_only(directory);
        // The validator may be running. Each read includes what the previous one has shown to be past.
        let votes = VoteLog::read_records(open_disk()?, network)?;
        let last_header = check_last_block(setup, open_disk()?)?;
        let records = read_epochs(open_disk()?, network)?;
        let handovers = EpochRecord::list_handovers(&records);
        let current =
            (handovers.last()).map_or(setup.keyring.get_genesis(), |it| &it.configuration);
        check_pending_changes(&records, current)?;
        if protocol_version == LAST_RECOVERING_PROTOCOL + 1 {
            // After the handover, only peers of the new protocol can confirm votes or supply blocks.
            let is_before_handover = current.change.protocol_version <= LAST_RECOVERING_PROTOCOL;
            if is_before_handover {
                check_vote_log(&votes, last_header.map_or(View(0), |it| it.view))?;
            }
            let age_ms = (UNIX_EPOCH.elapsed()?.as_millis() as u64)
                .saturating_sub(last_header.map_or(0, |it| it.timestamp_ms));
            let max_age_ms = MAX_ABSENCE_MS + 2 * current.change.parameters.block_interval_ms;
            check_resharing_cards(setup, current, is_before_handover && age_ms > max_age_ms)?;
        }
        anyhow::Ok(())
    };
    check_data().with_context(|| format!("cannot take over {}", directory.display()))
}

fn check_pending_changes(records: &[EpochRecord], current: &Configuration) -> Result<()> {
    let digest = current.compute_digest();
    let is_pending_resharing = |record: &EpochRecord| {
        matches!(record, EpochRecord::Package(package)
            if package.configuration.change.parent == digest
                && package.configuration.change.is_resharing())
    };
    ensure!(
        !records.iter().any(is_pending_resharing),
        "a resharing for epoch {} is pending, which this release cannot activate. Let it activate, or replace it with a change of parameters, and then propose the upgrade again",
        current.change.epoch + 1
    );
    Ok(())
}

/// No validator of this release votes on such a log, so an unattended switch would halt the network.
/// Returns the block's header.
fn check_last_block(setup: &Setup, disk: FileDisk) -> Result<Option<LogHeader>> {
    let network = &setup.network;
    let reader = open_reader(disk, network)?;
    let chunk = reader.read_chunk(reader.get_height(), 0)?;
    let lists_recovery = (chunk.as_ref())
        .is_some_and(|chunk| ClockState::decode(network, &chunk.lane_indexes).lists_recovery());
    ensure!(
        !lists_recovery || network.generation != network.id,
        "the log lists a recovery from lost state, and so needs a generation. Upgrade by a joint restart instead, with `morrow recover`"
    );
    Ok(chunk.map(|it| it.certified.header))
}

/// The earlier release keeps a result for a minute, and a due handover directly follows a recovery.
/// So the check fails from the loss of the votes until a block shows whether they needed one.
fn check_vote_log(votes: &[LogRecord], last_view: View) -> Result<()> {
    let is_intact = |it: &LogRecord| matches!(it, LogRecord::VoteFloor(Some(_)));
    ensure!(
        votes.iter().any(is_intact),
        "the vote log is lost or copied, so the log may need a recovery. The check passes once this validator votes again"
    );
    let is_recovery_view = |view: View| {
        view.get_epoch() == last_view.get_epoch() && view >= last_view.plus(RECOVERY_VIEW_GAP)
    };
    ensure!(
        !(votes.iter().filter_map(LogRecord::get_view)).any(is_recovery_view),
        "a recovery from lost state has started, and no block lists it yet"
    );
    Ok(())
}

/// Only the earlier release can compute a share from a resharing, and it runs no more after the switch.
/// A member that `is_behind` cannot know yet whether one has used its card.
fn check_resharing_cards(setup: &Setup, current: &Configuration, is_behind: bool) -> Result<()> {
    let (keyring, change) = (&setup.keyring, &current.change);
    let cards = list_card_files(&setup.config.to_key_directory())?;
    let Some(card) = cards.iter().find(|it| it.get_encryption_key().is_none()) else {
        return Ok(());
    };
    let path = card.get_path().display();
    ensure!(
        change.key.is_some()
            || change.find_member(keyring.member).is_none()
            || keyring.find_signer(current).is_some(),
        "this member lacks the share of a resharing, which only the earlier release can finish. Run its `reconfigure step` and `finish`. To switch without that share, delete {path} and any other card"
    );
    ensure!(
        !is_behind,
        "this member may have missed a resharing with its card {path}, which only the earlier release can finish. The check passes once this validator has a current block"
    );
    Ok(())
}

#[test]
fn vote_log_is_refused_from_its_loss_until_a_block_follows_the_recovery() {
    let (last_view, recovery_view) = (View(40), View(2 * RECOVERY_VIEW_GAP + 17));
    let floor = LogRecord::VoteFloor(Some(View(3)));
    let create_vote = |view| LogRecord::Vote(morrow_types::Subject::Nullify { view });
    for (votes, last_view, is_accepted) in [
        (vec![floor.clone(), create_vote(View(42))], last_view, true),
        (vec![], last_view, false),
        (vec![LogRecord::VoteFloor(None)], last_view, false),
        (
            vec![create_vote(recovery_view), floor.clone()],
            last_view,
            false,
        ),
        (vec![create_vote(recovery_view), floor], recovery_view, true),
    ] {
        assert_eq!(
            check_vote_log(&votes, last_view).is_ok(),
            is_accepted,
            "{votes:?}"
        );
    }
}
