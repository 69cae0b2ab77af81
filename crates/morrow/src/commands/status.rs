//! `morrow status`.

use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use crate::client::connection::NodeArguments;
use crate::client::run_async;
use crate::output::{print_json, print_line};

/// Print one validator's own report of its state
#[derive(clap::Args)]
#[command(after_long_help = include_str!("help/status.txt"))]
pub struct Arguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    nodes: NodeArguments,
    /// The genesis file of the network that the node must be in [default: DIR/genesis.json]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

#[derive(Serialize)]
struct StatusReport {
    network_id: String,
    generation: String,
    validator: u32,
    is_ready: bool,
    is_voting: bool,
    is_whole: bool,
    is_safe_to_stop: bool,
    epoch: u64,
    members: Vec<u32>,
    participation: String,
    unconfirmed_members: Vec<u32>,
    protocol_version: u32,
    prepared_protocol_versions: Vec<u32>,
    upgrade_problem: Option<String>,
    view: u64,
    leader: Option<u32>,
    first_height: u64,
    finalized_height: u64,
    durable_height: u64,
    pending_transfer_count: u64,
    missing_block_count: u64,
    offenders: Vec<u32>,
    mode: String,
    backoff_ms: u64,
    upload_bytes_per_second: u64,
    data_usage_bytes_per_second: u64,
    lane_guaranteed_bytes_per_second: u64,
    lane_budget_bytes_per_second: u64,
    lane_usage_bytes_per_second: u64,
    is_work_divided: bool,
    is_too_slow: bool,
    skipped_proposers: Vec<u32>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let status = run_async(1, arguments.nodes.get_status(&arguments.genesis))?;
    let report = StatusReport {
        network_id: hex::encode(&status.network_id),
        generation: hex::encode(if status.generation.is_empty() {
            status.network_id
        } else {
            status.generation
        }),
        validator: status.validator_index,
        is_ready: status.is_ready,
        is_voting: status.is_voting,
        is_whole: status.is_whole,
        is_safe_to_stop: status.is_safe_to_stop,
        epoch: status.epoch,
        members: status.members,
        participation: status.participation,
        unconfirmed_members: status.unconfirmed_members,
        protocol_version: status.protocol_version,
        prepared_protocol_versions: status.prepared_protocol_versions,
        upgrade_problem: Some(status.upgrade_problem).filter(|problem| !problem.is_empty()),
        view: status.view,
        leader: status.leader,
        first_height: status.first_height,
        finalized_height: status.finalized_height,
        durable_height: status.durable_height,
        pending_transfer_count: status.pending_transfer_count,
        missing_block_count: status.missing_block_count,
        offenders: status.offenders,
        mode: status.mode,
        backoff_ms: status.backoff_ms,
        upload_bytes_per_second: status.upload_bytes_per_second,
        data_usage_bytes_per_second: status.data_usage_bytes_per_second,
        lane_guaranteed_bytes_per_second: status.lane_guaranteed_bytes_per_second,
        lane_budget_bytes_per_second: status.lane_budget_bytes_per_second,
        lane_usage_bytes_per_second: status.lane_usage_bytes_per_second,
        is_work_divided: status.is_work_divided,
        is_too_slow: status.is_too_slow,
        skipped_proposers: status.skipped_proposers,
    };
    if arguments.json {
        return print_json(&report);
    }
    let describe = |is_true, name| format!("{}{name}", if is_true { "" } else { "not " });
    let readiness = describe(report.is_ready, "ready");
    let voting = describe(report.is_voting, "voting");
    let wholeness = describe(report.is_whole, "whole");
    let safety = if report.is_safe_to_stop { "yes" } else { "no" };
    print_line(format_args!(
        "validator          {} ({readiness}, {voting}, {wholeness})\n\
         safe to stop one   {safety}\n\
         network            {}\n\
         generation         {}\n\
         epoch              {} ({} members)\n\
         participation      {}\n\
         not seen in epoch  {:?}\n\
         protocol           {} (prepared for {:?})\n\
         upgrade problem    {}\n\
         view               {} (leader {})\n\
         first height       {}\n\
         finalized height   {}\n\
         durable height     {}\n\
         pending transfers  {}\n\
         missing blocks     {}\n\
         mode               {}\n\
         timeout backoff    {} ms\n\
         data budget        {} bytes/s, {} used\n\
         own lane           {} bytes/s guaranteed, {} allowed now, {} used\n\
         load               {}, {}\n\
         skipped proposers  {:?}\n\
         offenders          {:?}",
        report.validator,
        report.network_id,
        report.generation,
        report.epoch,
        report.members.len(),
        report.participation.escape_debug(),
        report.unconfirmed_members,
        report.protocol_version,
        report.prepared_protocol_versions,
        (report.upgrade_problem.as_deref().unwrap_or("none")).escape_debug(),
        report.view,
        report
            .leader
            .map_or("unknown".to_owned(), |id| id.to_string()),
        report.first_height,
        report.finalized_height,
        report.durable_height,
        report.pending_transfer_count,
        report.missing_block_count,
        report.mode.escape_debug(),
        report.backoff_ms,
        report.upload_bytes_per_second,
        report.data_usage_bytes_per_second,
        report.lane_guaranteed_bytes_per_second,
        report.lane_budget_bytes_per_second,
        report.lane_usage_bytes_per_second,
        describe(report.is_too_slow, "above capacity"),
        describe(report.is_work_divided, "divided among peers"),
        report.skipped_proposers,
        report.offenders,
    ))
}
