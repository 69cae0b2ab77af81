//! Drafts a change and writes it to a new channel.

use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use morrow_dkg::{ChangeCard, ChangeFile, ProposalError, ProposedChange};
use morrow_keys::create_public_file;
use morrow_types::{Change, Configuration, EpochMember, LanePolicy, MemberCards, MemberId};

use super::EpochSource;
use super::change_file::{CHANGE_FILE_NAME, PARENT_FILE_NAME, verify_change_file};
use super::history::check_history;
use crate::InvalidArgument;
use crate::files::{format_json, load_json, replace_file};

/// The differences from the current configuration.
pub struct ChangeRequest {
    /// The cards of the next members that are present, or none to keep the members and the key.
    pub card_paths: Vec<PathBuf>,
    /// The members that leave.
    pub removed_members: Vec<MemberId>,
    /// Whether the members that leave may be the only ones that store old blocks.
    pub allows_history_loss: bool,
    /// The earliest time of the handover.
    pub activation_time: SystemTime,
    /// The next parameters.
    pub settings: Settings,
}

/// New values of parameters. Each `None` keeps the current value.
pub struct Settings {
    /// The time between blocks.
    pub block_interval_ms: Option<u64>,
    /// The bound on one message delay.
    pub delay_bound_ms: Option<u64>,
    /// See [`morrow_types::Parameters::guard_committee_size`].
    pub guard_committee_size: Option<u64>,
    /// The version of the peer protocol.
    pub protocol_version: Option<u32>,
    /// The limit on the data of all lanes together, in bytes per second.
    pub data_budget: Option<u64>,
    /// The number of shares in a certificate. If the member count changes, `None` selects n - f.
    pub quorum: Option<u16>,
    /// Lane weights by member id.
    pub lane_weights: Vec<(u16, u16)>,
    /// Limits in bytes per second by member id. `None` removes a limit.
    pub lane_rate_caps: Vec<(u16, Option<u32>)>,
}

/// Writes the change that `request` makes to the network's current configuration to `channel`.
pub fn propose_change(
    source: &EpochSource,
    channel: &Path,
    request: &ChangeRequest,
) -> Result<ProposedChange> {
    let (file, proposed) = draft_change(source, request, |current| {
        load_cards(&request.card_paths, current)
    })?;
    create_public_file(&channel.join(CHANGE_FILE_NAME), format_json(&file)?)?;
    if file.parent.is_none() && file.change.epoch > 1 {
        replace_file(
            channel,
            PARENT_FILE_NAME,
            format_json(&proposed.current)?.as_bytes(),
        )?;
    }
    Ok(proposed)
}

/// Applies `request` and the result of `get_cards` to the current configuration.
pub(super) fn draft_change(
    source: &EpochSource,
    request: &ChangeRequest,
    get_cards: impl FnOnce(&Configuration) -> Result<Vec<ChangeCard>>,
) -> Result<(ChangeFile, ProposedChange)> {
    let (current, parent) = source.fetch_parent()?;
    let cards = get_cards(&current)?;
    let mut change = current.create_change();
    for &id in &request.removed_members {
        find_member(&mut change, id.0).context("invalid --remove")?;
        change.members.retain(|member| member.id != id);
    }
    for card in &cards {
        // An older card could restore replaced keys, or readmit a departed member.
        ensure!(
            card.is_fresh(&current),
            ProposalError::OutdatedCard(card.keys.name.clone())
        );
        apply_card(&mut change, card)
            .with_context(|| format!("cannot use the card of {}", card.keys.name))?;
    }
    if !cards.is_empty() {
        change.set_fresh_key(select_member_cards(&current.change, &change, &cards)?);
        if change.members.len() == current.change.members.len() {
            change.set_quorum(current.get_quorum() as u16)?;
        }
    }
    request.settings.apply_settings(&mut change)?;
    ensure!(
        change != current.create_change(),
        InvalidArgument("the change alters nothing; pass cards, --refresh or a new setting".into())
    );
    ensure!(
        change.protocol_version <= current.change.protocol_version
            || change.alters_only_protocol_version(&current.change),
        InvalidArgument("a change that raises --protocol-version must alter nothing else; propose the rest as another change".into())
    );
    change.activation_ms = request
        .activation_time
        .duration_since(UNIX_EPOCH)?
        .as_millis()
        .try_into()?;

    let file = ChangeFile {
        change,
        parent,
        cards,
    };
    let proposed = verify_change_file(
        file.clone(),
        source.get_genesis(),
        source.get_verifier(),
        [&current],
    )?;
    if let EpochSource::Network(network) = source
        && !request.allows_history_loss
    {
        check_history(
            network,
            &current.change,
            &proposed.change,
            &request.removed_members,
        )?;
    }
    Ok((file, proposed))
}

impl Settings {
    fn apply_settings(&self, change: &mut Change) -> Result<()> {
        let parameters = &mut change.parameters;
        parameters.block_interval_ms = self
            .block_interval_ms
            .unwrap_or(parameters.block_interval_ms);
        parameters.delay_bound_ms = self.delay_bound_ms.unwrap_or(parameters.delay_bound_ms);
        parameters.guard_committee_size =
            (self.guard_committee_size).unwrap_or(parameters.guard_committee_size);
        change.protocol_version = self.protocol_version.unwrap_or(change.protocol_version);
        if let Some(budget) = self.data_budget {
            change.set_data_budget(budget);
        }
        if let Some(quorum) = self.quorum {
            change
                .set_quorum(quorum)
                .context("--quorum requires the members' cards")?;
        }
        for &(id, weight) in &self.lane_weights {
            find_member(change, id)
                .context("invalid --lane-weight")?
                .lane
                .weight = weight;
        }
        for &(id, rate) in &self.lane_rate_caps {
            find_member(change, id)
                .context("invalid --lane-rate-cap")?
                .lane
                .max_bytes_per_second = rate;
        }
        Ok(())
    }
}

pub(super) fn load_cards(paths: &[PathBuf], current: &Configuration) -> Result<Vec<ChangeCard>> {
    paths.iter().map(|path| load_card(path, current)).collect()
}

fn load_card(path: &Path, current: &Configuration) -> Result<ChangeCard> {
    load_json(path, "card", |fields: serde_json::Value| {
        ensure!(
            fields.get("sharing").is_none(),
            "an earlier release wrote it for a resharing; its member must write a new card"
        );
        Ok(())
    })?;
    load_json(path, "card", |card: ChangeCard| {
        Ok(card.validate(current).map(|()| card)?)
    })
}

/// Returns each next member's fresh cards, or else those that follow from `current`.
fn select_member_cards(
    current: &Change,
    next: &Change,
    cards: &[ChangeCard],
) -> Result<Vec<MemberCards>, ProposalError> {
    let select_cards = |member: &EpochMember| match cards
        .iter()
        .find(|card| card.keys.identity == member.identity)
    {
        Some(card) => Ok(card.to_member_cards()?),
        None => (current.find_cards(member.id))
            .map(MemberCards::to_absent_successor)
            .ok_or(ProposalError::MissingCard(member.id)),
    };
    next.members.iter().map(select_cards).collect()
}

fn apply_card(change: &mut Change, card: &ChangeCard) -> Result<()> {
    let create_member = |id, lane| EpochMember {
        id,
        name: card.keys.name.clone(),
        identity: card.keys.identity,
        admin_key: card.admin_key,
        lane,
    };
    let name = &card.keys.name;
    let has_name = |other: &EpochMember| {
        Some(other.id) != card.member && other.name.eq_ignore_ascii_case(name)
    };
    ensure!(
        !change.members.iter().any(has_name),
        "another member has the name {name}"
    );
    match card.member {
        Some(id) => {
            let member = find_member(change, id.0)?;
            *member = create_member(id, member.lane);
        }
        None => {
            change
                .members
                .push(create_member(change.next_member_id, LanePolicy::default()));
            change.next_member_id = change.next_member_id.plus(1);
        }
    }
    Ok(())
}

fn find_member(change: &mut Change, id: u16) -> Result<&mut EpochMember> {
    (change
        .members
        .iter_mut()
        .find(|member| member.id == MemberId(id)))
    .with_context(|| format!("member {id} does not exist or is removed"))
}
