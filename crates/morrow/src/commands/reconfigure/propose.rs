//! `morrow reconfigure propose`.

use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use morrow_dkg::{ChangeFile, MemberCard, compute_sharing_digest};
use morrow_node::create_public_file;
use morrow_types::{Change, EpochMember, LanePolicy, MemberId, read_text_file};

use super::change_file::{CHANGE_FILE_NAME, check_protocol_version};
use super::description::{describe_change, describe_tolerance, format_members};
use super::network::{RunningNetwork, get_configuration};
use crate::client::connection::ConnectionArguments;
use crate::commands::dkg::roster::format_json;
use crate::network::parse_lane_weight;
use crate::output::{UsageError, print_line};

/// Write a change to a new channel directory, for the members to approve
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory through which members will exchange this change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The card of every next member. Cards add members, replace keys, and refresh all shares
    #[arg(value_name = "CARD")]
    cards: Vec<PathBuf>,
    /// The ids of the members to remove, at most f
    #[arg(
        long,
        value_name = "I,J,...",
        value_delimiter = ',',
        requires = "cards"
    )]
    remove: Vec<u16>,
    /// Proceed although up to f next members have no fresh card
    #[arg(long, requires = "cards")]
    allow_absent: bool,
    /// The earliest time of the handover, in UTC, such as 2030-01-31T22:00:00Z [default: now]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    activation_time: Option<SystemTime>,
    #[command(flatten)]
    settings: SettingArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
struct SettingArguments {
    /// The next time between blocks
    #[arg(long, value_name = "MS")]
    block_interval_ms: Option<u64>,
    /// The next bound on one message delay
    #[arg(long, value_name = "MS")]
    delay_bound_ms: Option<u64>,
    /// The next version of the peer protocol
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u32>,
    /// The next limit on the data of all lanes together, in bytes per second
    #[arg(long, value_name = "RATE")]
    data_budget: Option<u64>,
    /// The weight of a member's lane, from 1 to 100. Repeat it for several members
    #[arg(long, value_name = "ID=WEIGHT", value_parser = parse_lane_weight)]
    lane_weight: Vec<(u16, u16)>,
    /// The limit on a member's lane in bytes per second, or `none`. Repeat it for several members
    #[arg(long, value_name = "ID=RATE", value_parser = parse_rate_cap)]
    lane_rate_cap: Vec<(u16, Option<u32>)>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let cards: Vec<_> = arguments
        .cards
        .iter()
        .map(|path| load_card(path))
        .collect::<Result<_>>()?;
    let network = RunningNetwork::open(&arguments.connection)?;
    let parent = network.fetch_handover()?;
    let current = get_configuration(&network.genesis, parent.as_deref());
    let mut change = current.create_change();
    for &id in &arguments.remove {
        find_member(&mut change, id).context("invalid --remove")?;
        change.members.retain(|member| member.id.0 != id);
    }
    for (card, path) in cards.iter().zip(&arguments.cards) {
        // An older card must not restore replaced keys, or readmit a departed member.
        if card.sharing == compute_sharing_digest(&current) {
            apply_card(&mut change, card)
                .with_context(|| format!("cannot use {}", path.display()))?;
        }
    }
    change.reshares = !cards.is_empty();
    arguments.settings.apply_settings(&mut change)?;
    ensure!(
        change != current.create_change(),
        UsageError("the change alters nothing; pass cards or a new setting".into())
    );
    let activation_time = arguments.activation_time.unwrap_or_else(SystemTime::now);
    change.activation_ms = activation_time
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
    let absent = proposed.list_absent_members();
    ensure!(
        absent.is_empty() || arguments.allow_absent,
        "no fresh card from {}. --allow-absent proceeds, but {}",
        format_members(&absent),
        describe_tolerance(&proposed.change, absent.len())
    );
    create_public_file(&arguments.channel.join(CHANGE_FILE_NAME), text)?;
    print_line(describe_change(&proposed))
}

impl SettingArguments {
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
        for &(id, weight) in &self.lane_weight {
            find_member(change, id)
                .context("invalid --lane-weight")?
                .lane
                .weight = weight;
        }
        for &(id, rate) in &self.lane_rate_cap {
            find_member(change, id)
                .context("invalid --lane-rate-cap")?
                .lane
                .max_bytes_per_second = rate;
        }
        check_protocol_version(change.protocol_version)
    }
}

fn load_card(path: &Path) -> Result<MemberCard> {
    let text = read_text_file(path)?;
    let parse = || {
        let card: MemberCard = serde_json::from_str(&text)?;
        anyhow::Ok(card.validate().map(|()| card)?)
    };
    parse().with_context(|| format!("invalid card {}", path.display()))
}

fn apply_card(change: &mut Change, card: &MemberCard) -> Result<()> {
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

fn parse_rate_cap(text: &str) -> Result<(u16, Option<u32>)> {
    let (id, rate) = text.split_once('=').context("expected ID=RATE")?;
    Ok((
        id.parse()?,
        (!rate.eq_ignore_ascii_case("none"))
            .then(|| rate.parse())
            .transpose()?,
    ))
}
