//! `change.json` in the channel: a change, the proof of its parent, and the next members' cards.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_dkg::{ChangeFile, MessageSet, ProposedChange, Roster};
use morrow_types::{Change, ChangeError, Configuration, Genesis, LogVerifier, MAX_TEXT_FILE_BYTES};

use super::network::RunningNetwork;
use super::signatures::SignatureSet;
use crate::Report;
use crate::channel::Channel;
use crate::files::{read_untrusted_file, strip_byte_order_mark};

pub const CHANGE_FILE_NAME: &str = "change.json";
/// In the channel of a change without a handover: the configuration that it replaces.
pub const PARENT_FILE_NAME: &str = "parent-configuration.json";
pub const INCOMPLETE_MESSAGE: &str =
    "the key ceremony is not complete; `morrow reconfigure step` says what it waits for";

#[derive(serde::Deserialize)]
struct ChangeField {
    change: Change,
}

/// Reads the change in `channel`, and checks it against the configuration that it replaces.
pub fn load_change(
    channel: &Path,
    genesis: &Genesis,
    verifier: &LogVerifier,
) -> Result<ProposedChange> {
    read_change_file(channel, |file| Ok(file.verify(genesis, verifier)?))
}

/// Like [`load_change`]. The change needs no handover if it replaces `parent`, or the configuration of
/// the genesis file's latest generation.
pub fn load_offline_change(
    channel: &Path,
    genesis: &Genesis,
    verifier: &LogVerifier,
    parent: Option<&Arc<Configuration>>,
) -> Result<ProposedChange> {
    let generation = genesis.get_latest_generation();
    let parents = parent
        .into_iter()
        .chain(generation.map(|it| &it.configuration));
    read_change_file(channel, |file| {
        verify_change_file(file, genesis, verifier, parents)
    })
}

/// Returns the change in `channel` if a generation of `genesis` has taken its members and its fresh key.
/// The digests in the generation and in the change then prove it and its parent. That is one of
/// `known`, of the generations' configurations, or of the channel's files.
pub(super) fn find_adopted_change(
    channel: &Path,
    genesis: &Genesis,
    known: impl IntoIterator<Item = Arc<Configuration>>,
) -> Option<ProposedChange> {
    let generations = (genesis.generations.iter()).map(|it| &it.generation.configuration);
    let read_parent = || {
        let path = channel.join(PARENT_FILE_NAME);
        let bytes = read_untrusted_file(&path, MAX_TEXT_FILE_BYTES as usize).ok()?;
        serde_json::from_slice(strip_byte_order_mark(&bytes)).ok()
    };
    let verify = |file: ChangeFile| {
        let is_adopted = generations.clone().any(|it| {
            let (change, threshold) = (file.change.clone(), it.threshold.clone());
            Configuration { change, threshold }.compute_digest() == it.change.parent
        });
        ensure!(is_adopted && file.change.has_fresh_key());
        let parent = (known.into_iter().chain(generations.clone().cloned()))
            .chain(file.parent.map(|it| it.configuration.clone()))
            .chain(read_parent())
            .find(|it| it.compute_digest() == file.change.parent)
            .context("its parent is unknown")?;
        Ok(ProposedChange::new(parent, file.change, &file.cards)?)
    };
    read_change_file(channel, verify).ok()
}

pub(super) fn verify_change_file<'a>(
    file: ChangeFile,
    genesis: &Genesis,
    verifier: &LogVerifier,
    trusted_parents: impl IntoIterator<Item = &'a Arc<Configuration>>,
) -> Result<ProposedChange> {
    if file.parent.is_some() || file.change.epoch == 1 {
        return Ok(file.verify(genesis, verifier)?);
    }
    let parent = (trusted_parents.into_iter())
        .find(|it| it.compute_digest() == file.change.parent)
        .context("no handover proves the configuration that it replaces; pass that file as --configuration to `card` and `approve`")?;
    Ok(ProposedChange::new(
        parent.clone(),
        file.change,
        &file.cards,
    )?)
}

fn read_change_file(
    channel: &Path,
    verify: impl FnOnce(ChangeFile) -> Result<ProposedChange>,
) -> Result<ProposedChange> {
    let (path, max_bytes) = (channel.join(CHANGE_FILE_NAME), MAX_TEXT_FILE_BYTES as usize);
    let bytes = read_untrusted_file(&path, max_bytes + 1)
        .with_context(|| format!("cannot load {}", path.display()))?;
    let parse = || {
        ensure!(
            bytes.len() <= max_bytes,
            "it is larger than the limit of {max_bytes} bytes"
        );
        let bytes = strip_byte_order_mark(&bytes);
        // The cards of a resharing do not parse, which would hide the cause.
        let ChangeField { change } = serde_json::from_slice(bytes)?;
        ensure!(!change.is_resharing(), ChangeError::ObsoleteResharing);
        verify(serde_json::from_slice(bytes)?)
    };
    parse().with_context(|| format!("invalid change in {}", path.display()))
}

/// Like [`load_change`], and fails unless the change follows the network's latest configuration.
pub fn load_pending_change(channel: &Path, network: &RunningNetwork) -> Result<ProposedChange> {
    let proposed = load_change(channel, &network.genesis, &network.verifier)?;
    let latest = network.fetch_configuration()?;
    ensure!(
        fetch_activated_configuration(network, channel, &proposed, &latest)?.is_none(),
        "the change is already active"
    );
    check_parent(&proposed, &latest)?;
    Ok(proposed)
}

pub fn check_parent(proposed: &ProposedChange, latest: &Configuration) -> Result<()> {
    (latest.validate_change(&proposed.change))
        .context("the change does not follow the current configuration")
}

/// Fails unless the change has a fresh key and `channel` holds a quorum of approvals.
pub fn create_roster(channel: &Path, proposed: &ProposedChange) -> Result<Arc<Roster>> {
    let approvals = SignatureSet::for_approvals(channel, proposed).read_quorum()?;
    Ok(Arc::new(proposed.create_roster(&approvals)?))
}

/// Reads the messages of the ceremony of an approved change.
pub fn read_messages(channel: &Path, proposed: &ProposedChange) -> Result<(MessageSet, Channel)> {
    let mut message_set = MessageSet::new(create_roster(channel, proposed)?);
    let channel = Channel::read(channel, &mut message_set)?;
    Ok((message_set, channel))
}

/// Returns the configuration that the ceremony in `channel` has decided, if there is one.
pub fn read_decided_configuration(
    channel: &Path,
    proposed: &ProposedChange,
) -> Option<Configuration> {
    let (message_set, _) = read_messages(channel, proposed).ok()?;
    message_set.get_decided_configuration()
}

/// Returns the configuration that `channel` has produced if it has activated, even if later changes
/// have followed it. `latest` is the network's latest configuration.
pub fn fetch_activated_configuration(
    network: &RunningNetwork,
    channel: &Path,
    proposed: &ProposedChange,
    latest: &Configuration,
) -> Result<Option<Configuration>> {
    if latest.change.epoch < proposed.change.epoch {
        return Ok(None);
    }
    // A change omits the addresses in its cards, so two attempts can differ only in their group key.
    let produced = if proposed.change.has_fresh_key() {
        read_decided_configuration(channel, proposed)
    } else {
        read_outcome(channel, proposed)?.0
    };
    match produced {
        Some(produced) if has_activated(network, &produced, latest)? => Ok(Some(produced)),
        _ => Ok(None),
    }
}

/// Returns whether `configuration` has started its epoch, which must not follow that of `latest`.
pub fn has_activated(
    network: &RunningNetwork,
    configuration: &Configuration,
    latest: &Configuration,
) -> Result<bool> {
    let epoch = configuration.change.epoch;
    if latest.change.epoch == epoch {
        return Ok(latest == configuration);
    }
    if latest.change.epoch == epoch + 1 {
        return Ok(latest.change.parent == configuration.compute_digest());
    }
    if configuration.change.replaces_shares && configuration.threshold == latest.threshold {
        return Ok(true);
    }
    let handover = network.fetch_handovers(Some(epoch))?.pop().with_context(|| {
        format!(
            "the network is in epoch {}, and no listed validator has sent the handover that shows which change started epoch {epoch}",
            latest.change.epoch
        )
    })?;
    Ok(*handover.configuration == *configuration)
}

/// Returns the next configuration if it is complete, and the state of the ceremony if there is one.
pub fn read_outcome(
    channel: &Path,
    proposed: &ProposedChange,
) -> Result<(Option<Configuration>, Option<Report>)> {
    if !proposed.change.has_fresh_key() {
        let threshold = proposed.current.threshold.clone();
        return Ok((
            Some(Configuration {
                change: proposed.change.clone(),
                threshold,
            }),
            None,
        ));
    }
    let (message_set, channel) = read_messages(channel, proposed)?;
    Ok((
        message_set.build_configuration(),
        Some(Report::new(&message_set, &channel, message_set.get_round())),
    ))
}
