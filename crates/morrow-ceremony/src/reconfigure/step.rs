//! One step of a member in the key ceremony of a change.

use std::path::Path;

use anyhow::{Result, ensure};
use morrow_crypto::Digest;
use morrow_dkg::{Participant, StepOptions};

use super::addresses::publish_addresses;
use super::card_secret::OwnCard;
use super::change_file::create_roster;
use super::key_store::{KeyStore, LocalChange};
use crate::channel::Channel;
use crate::member_directory::MemberState;
use crate::report::Report;
use crate::step::advance_member;

/// The operator's decisions for one step.
pub struct StepRequest {
    /// The expected change. The default is the one that this member approved most recently.
    pub digest: Option<Digest>,
    /// The round, and the late files to skip.
    pub options: StepOptions,
}

/// A member's locked state in one ceremony, with the messages of the channel.
pub(super) struct Session {
    pub state: MemberState,
    pub channel: Channel,
    /// `None` if the member leaves, or lacks the secret of its card.
    pub recipient: Option<(OwnCard, Participant)>,
}

impl Session {
    /// Fails unless a quorum has approved the change.
    pub fn open(store: &KeyStore, channel: &Path, change: &LocalChange) -> Result<Self> {
        let proposed = &change.proposed;
        let roster = create_roster(channel, proposed)?;
        let card = store.find_card(&proposed.change)?;
        ensure!(
            card.is_some() || store.keys.find_share(&proposed.current).is_some(),
            store.describe_missing_card(&format!(
                "this member has no share of epoch {}, and {} has the secret of no card in the change",
                proposed.current.change.epoch,
                store.directory.display()
            ))
        );
        let create_recipient = |card: OwnCard| {
            let participant = card.create_participant(&roster)?;
            anyhow::Ok((card, participant))
        };
        let recipient = card.map(create_recipient).transpose()?;
        let mut state =
            store.open_ceremony(proposed.compute_digest(), proposed.change.epoch, roster)?;
        let channel = Channel::read(channel, &mut state.message_set)?;
        Ok(Self {
            state,
            channel,
            recipient,
        })
    }
}

/// Writes whatever this member owes to the ceremony in `channel_path`.
pub fn step_ceremony(
    store: &KeyStore,
    channel_path: &Path,
    request: &StepRequest,
) -> Result<Report> {
    let change = store.load_change(channel_path)?;
    let proposed = &change.proposed;
    check_request(store, &change, request)?;
    let Session {
        mut state,
        channel,
        recipient,
    } = Session::open(store, channel_path, &change)?;
    publish_addresses(&store.config, channel_path, proposed);
    let participant = recipient.as_ref().map(|(_, participant)| participant);
    let mut report = advance_member(&mut state, participant, &channel, request.options)?;
    let is_next_member =
        (store.keys.get_member()).is_some_and(|id| proposed.change.find_member(id).is_some());
    if recipient.is_none() && is_next_member {
        report.blocking_condition = Some(store.describe_missing_card(
            "the change has no card whose secret this member holds, so it will get no share",
        ));
    }
    Ok(report)
}

/// Checks that the channel holds the change that the operator expects.
fn check_request(store: &KeyStore, change: &LocalChange, request: &StepRequest) -> Result<()> {
    let proposed = &change.proposed;
    let (source, approved_digest) = match request.digest {
        None if !change.is_active() => (
            "this member most recently approved",
            store.read_approved_digest(proposed.change.epoch)?,
        ),
        digest => ("--digest is", digest),
    };
    if let Some(expected) = approved_digest {
        // The message omits the channel's digest, which an operator could copy without reading the change.
        ensure!(
            expected == proposed.compute_digest(),
            "{source} change {expected}, but the channel holds another; `morrow reconfigure status` describes it"
        );
    }
    Ok(())
}
