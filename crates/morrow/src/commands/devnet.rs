//! `morrow devnet`.

use anyhow::{Result, bail};
use morrow_api::NODES_FILE_NAME;
use morrow_node::{CONFIG_FILE_NAME, Config, GENESIS_FILE_NAME, get_validator_directory};
use morrow_service::signals::listen_for_stop_signal;
use morrow_types::{Genesis, LaneSettings};

use crate::client::connection::read_node_list;
use crate::network::NetworkArguments;
use crate::network::cluster::Cluster;
use crate::network::process::run_on_main_thread;
use crate::output::{UsageError, print_line};

/// Run every validator of a development network as its own process, until interrupted
///
/// It writes the network as `init` does, or reuses DIR if that holds one. Each validator's
/// directory gets validator.log and validator.pid. The others continue if one is killed.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// Run the last K validators as colluding attackers
    #[cfg(feature = "simulation")]
    #[arg(long, value_name = "K", requires = "behavior")]
    byzantine: Option<u16>,
    /// What the attackers do
    #[cfg(feature = "simulation")]
    #[arg(long, value_name = "NAME", requires = "byzantine", value_parser = super::attack::create_behavior_parser())]
    behavior: Option<morrow_adversary::Behavior>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let network = &arguments.network;
    let existing_ids = check_existing_network(network)?;
    let ids = existing_ids
        .clone()
        .unwrap_or_else(|| (0..network.get_validator_count()).collect());
    let validator_count = ids.len();
    #[cfg(feature = "simulation")]
    let attackers = create_attack_commands(&arguments, validator_count)?;
    #[cfg(not(feature = "simulation"))]
    let attackers = Vec::new();
    if existing_ids.is_none() {
        network.write_development_network()?;
    }
    // All validators share this machine's clock, and a development network is often down for days.
    for &id in existing_ids.iter().flatten() {
        let directory = load_config(network, id)?.data_directory;
        if directory.exists() {
            morrow_node::confirm_time(&directory, std::time::SystemTime::now())?;
        }
    }
    let honest_count = validator_count - attackers.len();
    let commands = [vec![vec!["validator".to_owned()]; honest_count], attackers].concat();
    let first_hostile_id = ids.get(honest_count).copied().unwrap_or(usize::MAX);
    run_on_main_thread(async {
        let stop_signal = listen_for_stop_signal()?;
        let mut cluster = Cluster::start(&network.directory, ids.into_iter().zip(commands))?;
        let result = tokio::select! {
            biased;
            () = stop_signal => Ok(()),
            result = supervise_cluster(&mut cluster, network, first_hostile_id) => result,
        };
        cluster.stop().await;
        result
    })
}

#[cfg(feature = "simulation")]
fn create_attack_commands(arguments: &Arguments, count: usize) -> Result<Vec<Vec<String>>> {
    let (Some(attacker_count), Some(behavior)) = (arguments.byzantine, arguments.behavior) else {
        return Ok(Vec::new());
    };
    let Some(first_index @ 1..) = count.checked_sub(attacker_count.into()) else {
        bail!(UsageError(format!(
            "--byzantine is {attacker_count}, expected fewer than {count}"
        )));
    };
    let fault_count = morrow_types::get_fault_count(count);
    if usize::from(attacker_count) > fault_count {
        tracing::warn!(
            "{count} validators tolerate only {fault_count} attackers, so no promise holds"
        );
    }
    let colluders: Vec<String> = (first_index..count)
        .map(|index| index.to_string())
        .collect();
    let command = [
        "attack",
        "--behavior",
        behavior.get_name(),
        "--colluders",
        &colluders.join(","),
    ];
    Ok(vec![
        command.map(str::to_owned).to_vec();
        attacker_count.into()
    ])
}

/// Returns the member ids of the directory's network, if it has one. Fails if the flags disagree with it.
fn check_existing_network(arguments: &NetworkArguments) -> Result<Option<Vec<usize>>> {
    let genesis_path = arguments.directory.join(GENESIS_FILE_NAME);
    if !genesis_path.exists() {
        return Ok(None);
    }
    let (genesis, _) = Genesis::load(&genesis_path)?;
    // `reconfigure rehearse` keeps the node list equal to the current members.
    let nodes = read_node_list(&arguments.directory.join(NODES_FILE_NAME))?.nodes;
    let mut ids = Vec::from_iter(nodes.iter().map(|node| node.index.as_usize()));
    ids.sort_unstable();
    let (count, parameters) = (ids.len(), genesis.parameters);
    let base_port = load_config(arguments, ids[0])?
        .peer
        .listen
        .port()
        .saturating_sub(3 * ids[0] as u16);
    if arguments
        .validators
        .is_some_and(|flag| usize::from(flag) != count)
        || arguments.base_port.is_some_and(|flag| flag != base_port)
        || arguments.parameters.override_parameters(parameters) != parameters
    {
        bail!(UsageError(format!(
            "{} already holds a network with --validators {count} --base-port {base_port} \
             --block-interval-ms {} --delay-bound-ms {} --transfer-lifetime-ms {}; \
             omit the flags that differ, or choose another directory",
            arguments.directory.display(),
            parameters.block_interval_ms,
            parameters.delay_bound_ms,
            parameters.transfer_lifetime_ms,
        )));
    }
    let default_lanes = LaneSettings::create_default(genesis.validators.len());
    let lanes = genesis.lanes.unwrap_or(default_lanes);
    if arguments.parameters.override_lane_settings(lanes.clone())? != lanes
        || (arguments.parameters.quorum)
            .is_some_and(|flag| usize::from(flag) != genesis.threshold.get_quorum())
    {
        bail!(UsageError(format!(
            "{} already holds a network with another --quorum, --data-budget or --lane-weight; \
             omit the flags that differ, or choose another directory",
            arguments.directory.display(),
        )));
    }
    Ok(Some(ids))
}

fn load_config(arguments: &NetworkArguments, index: usize) -> Result<Config> {
    Config::load(&get_validator_directory(&arguments.directory, index).join(CONFIG_FILE_NAME))
}

/// Returns only on a failure.
async fn supervise_cluster(
    cluster: &mut Cluster,
    arguments: &NetworkArguments,
    first_hostile_id: usize,
) -> Result<()> {
    cluster.write_pid_files()?;
    for (&index, process_id) in &cluster.process_ids {
        let Config { api, http, .. } = load_config(arguments, index)?;
        let scheme = if api.tls.is_some() { "https" } else { "http" };
        let role = if index < first_hostile_id {
            ""
        } else {
            "  hostile"
        };
        print_line(format_args!(
            "validator {index}  pid {process_id}  gRPC {scheme}://{}  status http://{}{role}",
            api.listen, http.listen
        ))?;
    }
    cluster.wait_until_ready(first_hostile_id).await?;
    print_line("The network is ready. Press Ctrl-C to stop it.")?;
    loop {
        let (index, status) = cluster.wait_for_exit().await?;
        let log = cluster.get_log_path(index);
        tracing::warn!(index, %status, log = %log.display(), "validator exited");
    }
}
