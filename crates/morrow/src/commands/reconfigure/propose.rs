//! `morrow reconfigure propose`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use morrow_ceremony::reconfigure::{
    ChangeRequest, KeyStore, Settings, describe_change, propose_change, publish_change,
};
use morrow_types::MemberId;

use super::{open_epoch_source, open_network, parse_member_id};
use crate::client::connection::ConnectionArguments;
use crate::network::parse_lane_weight;
use crate::output::print_line;

/// Publish a change for the members to approve. It withdraws this member's earlier proposal
#[derive(clap::Args)]
pub struct Arguments {
    /// Write the change to this new directory instead. CARD must then have the next members' cards
    #[arg(long, value_name = "DIR")]
    channel: Option<PathBuf>,
    /// Replace the group key and every share. A card, --remove and --quorum imply it
    #[arg(long, conflicts_with = "channel")]
    refresh: bool,
    /// A validator that sends no card within this time counts as absent
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    card_timeout: u32,
    /// The cards of joiners, and of members that change their keys or names
    #[arg(value_name = "CARD")]
    cards: Vec<PathBuf>,
    /// The ids of the members to remove, at most f
    #[arg(long, value_name = "I,J,...", value_delimiter = ',', value_parser = parse_member_id)]
    remove: Vec<MemberId>,
    /// Take the current epoch from the data directory, for the fresh key of `morrow recover`
    #[arg(long, group = "addresses", requires_all = ["config", "channel"])]
    offline: bool,
    /// With --offline: the current epochs/DIGEST/configuration.json, if the data directories precede it
    #[arg(long, value_name = "FILE", requires = "offline")]
    configuration: Option<PathBuf>,
    /// The configuration file of the proposer's validator
    #[arg(long, value_name = "FILE", required_unless_present = "channel")]
    config: Option<PathBuf>,
    /// Proceed although too few next members store the oldest blocks, or their sender index
    #[arg(long)]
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
    /// The next size of a guarded view's committee. 62 makes five views certain up to 378 validators
    #[arg(long, value_name = "SIZE", value_parser = clap::value_parser!(u64).range(1..=62))]
    guard_committee_size: Option<u64>,
    /// The next version of the peer protocol
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u32>,
    /// The next limit on the data of all lanes together, in bytes per second
    #[arg(long, value_name = "RATE")]
    data_budget: Option<u64>,
    /// The votes in a certificate. [default: the current quorum, or n - f if the member count changes]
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
            guard_committee_size: settings.guard_committee_size,
            protocol_version: settings.protocol_version,
            data_budget: settings.data_budget,
            quorum: settings.quorum,
            lane_weights: settings.lane_weight,
            lane_rate_caps: settings.lane_rate_cap,
        },
    };
    let (config, connection) = (arguments.config.as_deref(), &arguments.connection);
    let proposed = if let Some(channel) = &arguments.channel {
        let source = open_epoch_source(
            config.filter(|_| arguments.offline),
            arguments.configuration.as_deref(),
            connection,
        )?;
        propose_change(&source, channel, &request)?
    } else {
        let has_fresh_key = arguments.refresh
            || request.settings.quorum.is_some()
            || !request.card_paths.is_empty()
            || !request.removed_members.is_empty();
        let card_timeout =
            has_fresh_key.then(|| Duration::from_secs(arguments.card_timeout.into()));
        let store = KeyStore::open(config.expect("the parser requires --channel or --config"))?;
        publish_change(open_network(connection)?, &store, &request, card_timeout)?
    };
    print_line(describe_change(&proposed))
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

#[cfg(test)]
mod tests {
    use clap::Parser;

    /// The check of the sender index recommends that flag for such a change too.
    #[test]
    fn change_that_only_adds_members_can_allow_history_loss() {
        let line =
            "morrow reconfigure propose --directory . --config c --allow-history-loss 4.json";
        assert!(crate::CommandLine::try_parse_from(line.split(' ')).is_ok());
    }
}
