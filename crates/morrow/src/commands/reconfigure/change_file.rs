//! `change.json` in the channel: a change, the proof of its parent, and the next members' cards.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_crypto::GroupVerifier;
use morrow_dkg::{Board, ChangeFile, ProposedChange, ResharingError, Roster};
use morrow_types::{Configuration, Genesis, PROTOCOL_VERSIONS, read_text_file};

use super::network::{RunningNetwork, get_configuration};
use super::signatures::SignatureSet;
use crate::commands::dkg::channel::Channel;
use crate::commands::dkg::report::Report;

pub const CHANGE_FILE_NAME: &str = "change.json";
pub const INCOMPLETE_MESSAGE: &str =
    "the resharing is not complete; `morrow reconfigure step` says what it waits for";

pub fn load_change(
    channel: &Path,
    genesis: &Genesis,
    verifier: &GroupVerifier,
) -> Result<ProposedChange> {
    let path = channel.join(CHANGE_FILE_NAME);
    let text = read_text_file(&path)?;
    let parse =
        || anyhow::Ok(serde_json::from_str::<ChangeFile>(&text)?.verify(genesis, verifier)?);
    parse().with_context(|| format!("invalid change in {}", path.display()))
}

/// Like [`load_change`], and fails unless the change follows the network's latest configuration.
pub fn load_pending_change(channel: &Path, network: &RunningNetwork) -> Result<ProposedChange> {
    let proposed = load_change(channel, &network.genesis, &network.verifier)?;
    let latest = get_configuration(&network.genesis, network.fetch_handover()?.as_deref());
    ensure!(
        latest.change != proposed.change,
        "the change is already active"
    );
    latest
        .validate_change(&proposed.change)
        .context("the change does not follow the current configuration")?;
    Ok(proposed)
}

/// Fails unless the change reshares and `channel` holds a quorum of approvals.
pub fn create_roster(channel: &Path, proposed: &ProposedChange) -> Result<Arc<Roster>> {
    let resharing = proposed
        .resharing
        .as_ref()
        .ok_or(ResharingError::KeepsShares)?;
    let approvals = SignatureSet::for_approvals(channel, proposed).read_quorum()?;
    Ok(Arc::new(resharing.create_roster(&approvals)?))
}

/// Returns the next configuration if it is decided, and the state of the resharing if there is one.
pub fn read_outcome(
    channel: &Path,
    proposed: &ProposedChange,
) -> Result<(Option<Configuration>, Option<Report>)> {
    if proposed.resharing.is_none() {
        let threshold = proposed.current.threshold.clone();
        return Ok((
            Some(Configuration {
                change: proposed.change.clone(),
                threshold,
            }),
            None,
        ));
    }
    let mut board = Board::new(create_roster(channel, proposed)?);
    let channel = Channel::read(channel, &mut board)?;
    Ok((
        board.build_configuration(),
        Some(Report::new(&board, &channel, board.get_round())),
    ))
}

pub fn check_protocol_version(version: u32) -> Result<()> {
    ensure!(
        PROTOCOL_VERSIONS.contains(&version),
        "protocol_version is {version}, but this binary implements {} to {}; upgrade it first",
        PROTOCOL_VERSIONS.start(),
        PROTOCOL_VERSIONS.end()
    );
    Ok(())
}
