//! Drafts a change and writes it to a new channel.

use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use morrow_dkg::{ChangeFile, ProposedChange, ResharingCard};
use morrow_keys::create_public_file;
use morrow_types::{Change, EpochMember, LanePolicy, MemberId};

use super::change_file::CHANGE_FILE_NAME;
use super::description::format_members;
use super::history::check_history;
use super::network::{RunningNetwork, get_configuration};
use crate::InvalidArgument;
use crate::files::{format_json, load_json};
use crate::report::describe_tolerance;

/// The differences from the current configuration.
pub struct ChangeRequest {
    /// The card of every next member, or none to keep the members and the shares.
    pub card_paths: Vec<PathBuf>,
    /// The members that leave.
    pub removed_members: Vec<MemberId>,
    /// Whether up to f next members may lack a fresh card.
    pub allows_absent_members: bool,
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
    /// The version of the peer protocol.
    pub protocol_version: Option<u32>,
    /// The limit on the data of all lanes together, in bytes per second.
    pub data_budget: Option<u64>,
    /// Lane weights by member id.
    pub lane_weights: Vec<(u16, u16)>,
    /// Limits in bytes per second by member id. `None` removes a limit.
    pub lane_rate_caps: Vec<(u16, Option<u32>)>,
}

/// Writes the change that `request` makes to the network's current configuration to `channel`.
pub fn propose_change(
    network: &RunningNetwork,
    channel: &Path,
    request: &ChangeRequest,
) -> Result<ProposedChange> {
    let cards: Vec<_> = request
        .card_paths
        .iter()
        .map(|path| load_card(path))
        .collect::<Result<_>>()?;
    let parent = network.fetch_handover()?;
    let current = get_configuration(&network.genesis, parent.as_deref());
    let mut change = current.create_change();
    for &id in &request.removed_members {
        find_member(&mut change, id.0).context("invalid --remove")?;
        change.members.retain(|member| member.id != id);
    }
    for (card, path) in cards.iter().zip(&request.card_paths) {
        // An older card must not restore replaced keys, or readmit a departed member.
        if card.is_fresh(&current) {
            apply_card(&mut change, card)
                .with_context(|| format!("cannot use {}", path.display()))?;
        }
    }
    change.replaces_shares = !cards.is_empty();
    request.settings.apply_settings(&mut change)?;
    ensure!(
        change != current.create_change(),
        InvalidArgument("the change alters nothing; pass cards or a new setting".into())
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
    let text = format_json(&file)?;
    let proposed = file.verify(&network.genesis, &network.verifier)?;
    proposed.check_new_keys()?;
    proposed.check_absent_members(&[])?;
    let absent = proposed.list_absent_members();
    ensure!(
        absent.is_empty() || request.allows_absent_members,
        "no fresh card from {}. --allow-absent proceeds, but {}",
        format_members(&absent),
        describe_tolerance(proposed.change.members.len(), absent.len())
    );
    if !request.allows_history_loss {
        check_history(
            network,
            &current.change,
            &proposed.change,
            &request.removed_members,
        )?;
    }
    create_public_file(&channel.join(CHANGE_FILE_NAME), text)?;
    Ok(proposed)
}

impl Settings {
    fn apply_settings(&self, change: &mut Change) -> Result<()> {
        let parameters = &mut change.parameters;
        parameters.block_interval_ms = self
            .block_interval_ms
            .unwrap_or(parameters.block_interval_ms);
        parameters.delay_bound_ms = self.delay_bound_ms.unwrap_or(parameters.delay_bound_ms);
        change.protocol_version = self.protocol_version.unwrap_or(change.protocol_version);
        if let Some(budget) = self.data_budget {
            change.set_data_budget(budget);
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

fn load_card(path: &Path) -> Result<ResharingCard> {
    load_json(path, "card", |card: ResharingCard| {
        Ok(card.validate().map(|()| card)?)
    })
}

fn apply_card(change: &mut Change, card: &ResharingCard) -> Result<()> {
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
