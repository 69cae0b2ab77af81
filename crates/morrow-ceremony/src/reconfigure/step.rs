//! One step of a member in a resharing.

use std::path::Path;

use anyhow::{Result, ensure};
use morrow_crypto::Digest;
use morrow_dkg::{DealingRefusal, LocalEpoch, Participant, ProposedChange, StepOptions};
use morrow_types::MemberId;

use super::addresses::publish_addresses;
use super::card_secret::OwnCard;
use super::change_file::create_roster;
use super::current_epoch::confirm_epoch;
use super::description::format_members;
use super::key_store::{KeyStore, LocalChange};
use super::signatures::SignatureSet;
use crate::channel::Channel;
use crate::member_directory::{MemberDirectory, MemberState};
use crate::report::{Report, describe_tolerance};
use crate::step::advance_member;

/// The operator's decisions for one step.
pub struct StepRequest {
    /// The change to deal for. The default is the one that this member approved most recently.
    pub digest: Option<Digest>,
    /// Whether to deal although the validator stores no new block.
    pub assumes_current_epoch: bool,
    /// The next members that, as agreed, have no fresh card.
    pub absent_members: Vec<MemberId>,
    /// The round, and the late files to skip.
    pub options: StepOptions,
}

/// A member's locked state in one resharing, with the messages of the channel.
pub(super) struct Session {
    pub state: MemberState,
    pub channel: Channel,
    /// `None` if the member only deals.
    pub recipient: Option<(OwnCard, Participant)>,
}

impl Session {
    /// Fails unless a quorum has approved the change. From then on the member's card serves no other.
    pub fn open(store: &KeyStore, channel: &Path, change: &LocalChange) -> Result<Self> {
        let proposed = &change.proposed;
        let roster = create_roster(channel, proposed)?;
        // Once the change is active, refusing a used card would only leave the member without a share.
        let card = if change.is_active() {
            store.find_card(proposed)?
        } else {
            store.find_usable_card(proposed)?
        };
        ensure!(
            card.is_some() || store.keys.find_share(&proposed.current).is_some(),
            store.describe_missing_card(&format!(
                "this member has no share of epoch {}, and {} has the secret of no card in the change",
                proposed.current.change.epoch,
                store.directory.display()
            ))
        );
        let create_recipient = |mut card: OwnCard| {
            card.bind_to_change(&store.config, proposed)?;
            let participant = Participant::with_identity(
                &roster,
                card.secret.decryption.clone(),
                card.secret.identity.clone(),
            )?;
            anyhow::Ok((card, participant))
        };
        let recipient = card.map(create_recipient).transpose()?;
        store.record_cards(proposed)?;
        let directory =
            MemberDirectory::create(&store.get_ceremony_directory(proposed.compute_digest()))?;
        directory.save_roster(&roster)?;
        let mut state = MemberState::open(directory, roster)?;
        let channel = Channel::read(channel, &mut state.message_set)?;
        if let Some(share) = store.keys.find_share(&proposed.current)
            && let Some(dealer) =
                (state.message_set.get_roster()).find_dealer(share.keys.identity.public_key())
        {
            state.adopt_messages(&channel, dealer)?;
        }
        Ok(Self {
            state,
            channel,
            recipient,
        })
    }
}

/// Writes whatever this member owes to the resharing in `channel_path`.
pub fn step_resharing(
    store: &KeyStore,
    channel_path: &Path,
    request: &StepRequest,
) -> Result<Report> {
    let change = store.load_change(channel_path)?;
    let proposed = &change.proposed;
    let approved_digest = check_request(store, &change, request)?;
    if !change.is_active() {
        SignatureSet::for_approvals(channel_path, proposed).read_quorum()?;
        check_reused_cards(store, proposed, request)?;
    }
    let Session {
        mut state,
        channel,
        recipient,
    } = Session::open(store, channel_path, &change)?;
    let share = store.keys.find_share(&proposed.current);
    let dealing = share.map(|share| {
        state
            .message_set
            .deal_share(&share.keys.identity, &share.keys.share)
    });
    let (mut dealing_kind, mut refusal) = (None, None);
    if let Some(dealing) = dealing.transpose()?.flatten() {
        proposed.check_new_keys()?;
        proposed.check_absent_members(&store.list_recorded_reuses(proposed)?)?;
        let card_owner = recipient.as_ref().map(|(card, _)| card.member);
        let has_foreign_card = share.is_some_and(|share| {
            card_owner != Some(share.member) && proposed.find_card(share.member).is_some()
        });
        refusal = find_refusal(store, &change, request, approved_digest, has_foreign_card)?;
        if refusal.is_none() {
            dealing_kind = Some(dealing.get_kind());
            state.store_messages(vec![dealing])?;
        }
    }
    if share.is_some() {
        publish_addresses(&store.config, channel_path, proposed);
    }

    let participant = recipient.as_ref().map(|(_, participant)| participant);
    let mut report = advance_member(&mut state, participant, &channel, request.options)?;
    report.signed.splice(..0, dealing_kind);
    let is_next_member =
        (store.keys.get_member()).is_some_and(|id| proposed.change.find_member(id).is_some());
    if let Some(refusal) = refusal {
        report
            .blocking_condition
            .get_or_insert(describe_refusal(store, &refusal));
    } else if recipient.is_none() && is_next_member {
        report.blocking_condition = Some(store.describe_missing_card(
            "the change has no card whose secret this member holds, so it will get no share",
        ));
    }
    Ok(report)
}

/// Returns why this member may not deal. It waits for a new block only if nothing else forbids it.
fn find_refusal(
    store: &KeyStore,
    change: &LocalChange,
    request: &StepRequest,
    approved_digest: Option<Digest>,
    has_foreign_card: bool,
) -> Result<Option<DealingRefusal>> {
    let proposed = &change.proposed;
    let check_dealing = |local| proposed.check_dealing(local, approved_digest, has_foreign_card);
    let mut result = check_dealing(LocalEpoch {
        epoch: change.latest_epoch,
        is_confirmed: request.assumes_current_epoch,
    });
    if result == Err(DealingRefusal::StaleValidator) {
        result = check_dealing(confirm_epoch(store, &proposed.current.change)?);
    }
    Ok(result.err())
}

fn describe_refusal(store: &KeyStore, refusal: &DealingRefusal) -> String {
    match refusal {
        DealingRefusal::NotApproved(_) => {
            "this member deals only after `morrow reconfigure approve --config`, or with --digest"
                .to_owned()
        }
        DealingRefusal::StaleValidator => format!(
            "{refusal}. Start the validator, check the clock of this machine, and repeat this command"
        ),
        DealingRefusal::ForeignCard => store.describe_missing_card(&format!(
            "this member does not deal and will get no share, because {refusal}. Unless you wrote that card, tell the other members to stop"
        )),
        DealingRefusal::NotCurrent(_) => format!("this member does not deal, because {refusal}"),
    }
}

/// Checks that the channel holds the change that the operator expects, and returns its digest.
fn check_request(
    store: &KeyStore,
    change: &LocalChange,
    request: &StepRequest,
) -> Result<Option<Digest>> {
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
    // Joiners and members outside the approving quorum also accept the lower fault tolerance.
    let absent_members = proposed.list_absent_members();
    ensure!(
        absent_members
            .iter()
            .all(|member| request.absent_members.contains(&member.id)),
        "the change has no fresh card from {}. If the members agreed to that, pass their ids with --absent, but {}",
        format_members(&absent_members),
        describe_tolerance(proposed.change.members.len(), absent_members.len())
    );
    Ok(approved_digest)
}

fn check_reused_cards(
    store: &KeyStore,
    proposed: &ProposedChange,
    request: &StepRequest,
) -> Result<()> {
    let mut members = store.list_reused_cards(proposed)?;
    members.retain(|member| !request.absent_members.contains(&member.id));
    ensure!(
        members.is_empty(),
        "the card of {} has already served another change, or may be older than a change that kept the shares, so its secret may be erased; propose the change again with new cards. If their owners are absent, remove them. If the cards are unused, or the change leaves only four members, you can instead pass their ids with --absent, but {}",
        format_members(&members),
        describe_tolerance(
            proposed.change.members.len(),
            members.len() + request.absent_members.len()
        )
    );
    Ok(())
}
