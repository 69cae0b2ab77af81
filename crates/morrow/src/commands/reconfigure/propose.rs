//! `morrow reconfigure propose`.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use morrow_ceremony::reconfigure::{ChangeRequest, Settings, describe_change, propose_change};
use morrow_types::MemberId;

use super::{open_epoch_source, parse_member_id};
use crate::client::connection::ConnectionArguments;
use crate::network::parse_lane_weight;
use crate::output::print_line;

/// Write a change to a new channel directory, for the members to approve
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory through which members will exchange this change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The cards of the next members, of which at most f may be absent. Any card replaces the group key
    #[arg(value_name = "CARD")]
    cards: Vec<PathBuf>,
    /// The ids of the members to remove, at most f
    #[arg(long, value_name = "I,J,...", value_delimiter = ',', requires = "cards", value_parser = parse_member_id)]
    remove: Vec<MemberId>,
    /// Take the current epoch from the data directory, for the fresh key of `morrow recover`
    #[arg(long, group = "addresses", requires = "config")]
    offline: bool,
    /// With --offline: the validator's configuration file
    #[arg(long, value_name = "FILE", requires = "offline")]
    config: Option<PathBuf>,
    /// Proceed although only a removed member stores the oldest blocks
    #[arg(long, requires = "remove")]
    allow_history_loss: bool,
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
    /// The votes in a certificate. It needs a fresh key, and so the members' cards [default: the current quorum, or n - f if the member count changes]
    #[arg(long, value_name = "Q")]
    quorum: Option<u16>,
    /// The weight of a member's lane, from 1 to 100. Repeat it for several members
    #[arg(long, value_name = "ID=WEIGHT", value_parser = parse_lane_weight)]
    lane_weight: Vec<(u16, u16)>,
    /// The limit on a member's lane in bytes per second, or `none`. Repeat it for several members
    #[arg(long, value_name = "ID=RATE", value_parser = parse_rate_cap)]
    lane_rate_cap: Vec<(u16, Option<u32>)>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let settings = arguments.settings;
    let request = ChangeRequest {
        card_paths: arguments.cards,
        removed_members: arguments.remove,
        allows_history_loss: arguments.allow_history_loss,
        activation_time: arguments.activation_time.unwrap_or_else(SystemTime::now),
        settings: Settings {
            block_interval_ms: settings.block_interval_ms,
            delay_bound_ms: settings.delay_bound_ms,
            protocol_version: settings.protocol_version,
            data_budget: settings.data_budget,
            quorum: settings.quorum,
            lane_weights: settings.lane_weight,
            lane_rate_caps: settings.lane_rate_cap,
        },
    };
    let source = open_epoch_source(arguments.config.as_deref(), &arguments.connection)?;
    print_line(describe_change(&propose_change(
        &source,
        &arguments.channel,
        &request,
    )?))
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
