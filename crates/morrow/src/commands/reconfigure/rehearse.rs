//! `morrow reconfigure rehearse`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use morrow_api::{NODES_FILE_NAME, NodeList};
use morrow_ceremony::reconfigure::{
    RunningNetwork, SkippedMembers, compute_confirmation_code, create_timeout_error,
    list_unprepared_members, load_change, poll_activation, submit_change,
};
use morrow_ceremony::{format_json, replace_file};
use morrow_node::{
    CONFIG_FILE_NAME, Config, GENESIS_FILE_NAME, Host, get_validator_directory, read_hosts_file,
    write_development_joiner,
};
use morrow_types::{Change, MAX_VALIDATORS, MIN_VALIDATORS, MemberId, get_fault_count};
use rayon::prelude::*;

use crate::commands::dkg::rehearse::{run_command, step_until_complete};
use crate::output::{UsageError, print_line};

/// How long the user has to start the next members' validators.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Run every member's steps on a running development network, each in its own process
///
/// Without --add and --remove it only replaces the group key. It updates DIR with its genesis.json, and returns once the new epoch
/// has a durable block. After 15 s it skips up to f members whose validators are not prepared. If more
/// are missing, it runs the joiners until that block.
#[derive(clap::Args)]
#[command(after_long_help = include_str!("../help/reconfigure_rehearse.txt"))]
pub struct Arguments {
    /// The network directory, from `init` or `dkg rehearse`
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The number of members to add
    #[arg(long, value_name = "K", default_value_t = 0)]
    add: u16,
    /// The ids of the members to remove, at most f
    #[arg(long, value_name = "I,J,...", value_delimiter = ',')]
    remove: Vec<u16>,
    /// The votes in a certificate [default: the current quorum, or n - f if the member count changes]
    #[arg(long, value_name = "Q")]
    quorum: Option<u16>,
    /// For a network from `init --hosts`: the host of each joiner, one per line
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Stop before `reconfigure submit`, so that the new key files can be copied to other hosts
    #[arg(long)]
    no_submit: bool,
    /// How long to wait for the new epoch's first durable block
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
}

struct Rehearsal {
    directory: PathBuf,
    /// Relative to `directory`, in which every command runs.
    channel: String,
    current_ids: Vec<u16>,
    joiner_ids: Vec<u16>,
    next_ids: Vec<u16>,
    quorum: Option<u16>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (directory, start) = (std::path::absolute(&arguments.directory)?, Instant::now());
    let mut nodes: NodeList = serde_json::from_str(&morrow_types::read_text_file(
        &directory.join(NODES_FILE_NAME),
    )?)?;
    let network = RunningNetwork::open(
        &directory.join(GENESIS_FILE_NAME),
        &directory.join(NODES_FILE_NAME),
    )?;
    let current = network.fetch_configuration()?;
    check_member_counts(&current.change, &arguments)?;
    let current_ids = Vec::from_iter(current.change.members.iter().map(|member| member.id.0));
    let joiner_ids = Vec::from_iter((current.change.next_member_id.0..).take(arguments.add.into()));
    let next_ids = current_ids
        .iter()
        .chain(&joiner_ids)
        .copied()
        .filter(|id| !arguments.remove.contains(id))
        .collect();
    let epoch = current.change.epoch + 1;
    let mut channels = (1..).map(|attempt| format!("changes/{epoch}-{attempt}"));
    let channel = channels
        .find(|name| !directory.join(name).exists())
        .context("no channel name is free")?;
    let mut rehearsal = Rehearsal {
        directory,
        channel,
        current_ids,
        joiner_ids,
        next_ids,
        quorum: arguments.quorum,
    };
    // A member is often removed because its files are lost.
    let directory = rehearsal.directory.clone();
    rehearsal
        .current_ids
        .retain(|&id| !arguments.remove.contains(&id) || get_config_path(&directory, id).exists());

    let addresses = rehearsal.create_joiners(arguments.hosts.as_deref(), &mut nodes)?;
    if let Err(error) = rehearsal.prepare_change(&network, &addresses, &arguments.remove) {
        for &id in &rehearsal.joiner_ids {
            fs::remove_dir_all(get_validator_directory(&directory, id.into()))?;
        }
        return Err(error);
    }
    let (channel, seconds) = (
        directory.join(&rehearsal.channel),
        start.elapsed().as_secs_f64(),
    );
    print_line(format_args!(
        "Made a group key for members {:?} in {seconds:.1} s. The channel is {}",
        rehearsal.next_ids,
        channel.display()
    ))?;
    let save_nodes = |nodes: &NodeList| {
        replace_file(&directory, NODES_FILE_NAME, format_json(nodes)?.as_bytes())
    };
    save_nodes(&nodes)?;
    if arguments.no_submit {
        return print_line(
            "Copy each validator-I/epochs and each joiner's directory to its host, start the joiners, and run `morrow reconfigure submit`.",
        );
    }
    rehearsal.activate_change(&network, Duration::from_secs(arguments.timeout.into()))?;
    let genesis = network
        .genesis
        .with_trust_table(&network.verifier.get_table());
    replace_file(&directory, GENESIS_FILE_NAME, genesis.to_json().as_bytes())?;
    nodes
        .nodes
        .retain(|node| rehearsal.next_ids.contains(&node.index.0));
    save_nodes(&nodes)?;
    print_line(format_args!("Epoch {epoch} has a durable block."))
}

/// Refuses before any file is written what `propose` would refuse later.
fn check_member_counts(current: &Change, arguments: &Arguments) -> Result<()> {
    for (position, &id) in arguments.remove.iter().enumerate() {
        ensure!(
            current.find_member(MemberId(id)).is_some()
                && !arguments.remove[..position].contains(&id),
            "--remove {id} is repeated, or is not a member of epoch {}",
            current.epoch
        );
    }
    let (count, limit) = (
        arguments.remove.len(),
        get_fault_count(current.members.len()),
    );
    ensure!(
        count <= limit,
        morrow_types::ChangeError::TooManyRemovals { count, limit }
    );
    let next_count = current.members.len() - count + usize::from(arguments.add);
    ensure!(
        (MIN_VALIDATORS..=MAX_VALIDATORS).contains(&next_count),
        "the change leaves {next_count} members, expected {MIN_VALIDATORS} to {MAX_VALIDATORS}"
    );
    Ok(())
}

fn get_config_path(directory: &Path, id: u16) -> PathBuf {
    get_validator_directory(directory, id.into()).join(CONFIG_FILE_NAME)
}

impl Rehearsal {
    /// Writes the joiners' directories, adds them to `nodes`, and returns their peer addresses.
    fn create_joiners(
        &self,
        hosts_path: Option<&Path>,
        nodes: &mut NodeList,
    ) -> Result<Vec<String>> {
        let config = Config::load(&get_config_path(&self.directory, self.next_ids[0]))?;
        let hosts: Vec<Option<Host>> = match hosts_path {
            Some(path) => read_hosts_file(path)?.into_iter().map(Some).collect(),
            None if config.api.tls.is_some() => Vec::new(),
            None => vec![None; self.joiner_ids.len()],
        };
        let (count, expected) = (hosts.len(), self.joiner_ids.len());
        ensure!(
            count == expected,
            UsageError(format!(
                "--hosts lists {count} hosts, expected one for each of {expected} joiners"
            ))
        );
        let mut directories = self
            .joiner_ids
            .iter()
            .map(|&id| get_validator_directory(&self.directory, id.into()));
        if let Some(path) = directories.find(|path| path.exists()) {
            bail!(
                "{} remains from a change that is not active; submit that change or delete the directory",
                path.display()
            );
        }
        let mut addresses = Vec::new();
        for (&id, host) in self.joiner_ids.iter().zip(hosts) {
            let base_port = (config.peer.listen.port().checked_sub(3 * self.next_ids[0]))
                .context("peer.listen does not follow the ports of `init`")?;
            let (node, address) = write_development_joiner(
                &self.directory,
                base_port,
                MemberId(id),
                host,
                config.archive.as_ref(),
            )?;
            nodes.nodes.retain(|other| other.index != node.index);
            nodes.nodes.push(node);
            addresses.push(address);
        }
        Ok(addresses)
    }

    fn prepare_change(
        &self,
        network: &RunningNetwork,
        addresses: &[String],
        removed: &[u16],
    ) -> Result<()> {
        let channel = &self.channel;
        fs::create_dir_all(self.directory.join(channel))?;
        self.run_members("card", &self.next_ids, |id| {
            let position = self.joiner_ids.iter().position(|&joiner| joiner == id);
            let flags = position
                .map(|position| format!("--name validator-{id} --address {}", addresses[position]));
            format!(
                "--directory . --output {channel}/card-{id}.json {}",
                flags.unwrap_or_default()
            )
        })?;
        let mut command = self.create_command(&format!(
            "reconfigure propose --directory . --channel {channel}"
        ))?;
        command.args(removed.iter().map(|id| format!("--remove={id}")));
        command.args(self.quorum.map(|quorum| format!("--quorum={quorum}")));
        // `propose` cannot know what a stopped validator retains, but its configuration is here.
        let retention = self.find_max_retention(removed)?;
        if !removed.is_empty()
            && retention.is_finite()
            && retention <= self.find_max_retention(&self.next_ids)?
        {
            command.arg("--allow-history-loss");
        }
        run_command(
            command.args(
                self.next_ids
                    .iter()
                    .map(|id| format!("{channel}/card-{id}.json")),
            ),
        )?;
        let proposed = load_change(
            &self.directory.join(channel),
            &network.genesis,
            &network.verifier,
        )?;
        let digest = proposed.compute_digest();
        let code_flags = (proposed.iter_cards())
            .map(|(_, card)| format!(" --confirm {}", compute_confirmation_code(card)));
        let code_flags = String::from_iter(code_flags);
        self.run_members("approve", &self.current_ids, |_| {
            format!("--directory . --channel {channel} --digest {digest}{code_flags}")
        })?;
        step_until_complete(|| {
            self.run_members("step", &self.next_ids, |_| {
                format!("--channel {channel} --json")
            })
        })?;
        for name in ["finish", "ready"] {
            self.run_members(name, &self.next_ids, |_| format!("--channel {channel}"))?;
        }
        Ok(())
    }

    /// Returns the longest retention period, in hours, of the current members among `ids`.
    fn find_max_retention(&self, ids: &[u16]) -> Result<f64> {
        let mut ids = ids.iter().filter(|id| self.current_ids.contains(id));
        ids.try_fold(0.0, |max_hours: f64, &id| {
            let config = Config::load(&get_config_path(&self.directory, id))?;
            Ok(max_hours.max(config.retention_hours.unwrap_or(f64::INFINITY)))
        })
    }

    fn activate_change(&self, network: &RunningNetwork, timeout: Duration) -> Result<()> {
        let mut joiners = Vec::new();
        let result = self.submit_until_active(network, timeout, &mut joiners);
        for mut joiner in joiners {
            // `wait` closes standard input, which stops the validator.
            joiner.wait()?;
        }
        result
    }

    /// After each deadline, skips up to f late members, or else starts the `joiners`.
    fn submit_until_active(
        &self,
        network: &RunningNetwork,
        timeout: Duration,
        joiners: &mut Vec<Child>,
    ) -> Result<()> {
        let (channel, start) = (self.directory.join(&self.channel), Instant::now());
        let next = submit_change(
            network,
            &channel,
            &SkippedMembers::Listed(Vec::new()),
            false,
        )?;
        while !poll_activation(
            network,
            &next,
            PREPARATION_TIMEOUT.min(timeout.saturating_sub(start.elapsed())),
        )? {
            if start.elapsed() >= timeout {
                return Err(create_timeout_error(network, &next, timeout));
            }
            let late_members = list_unprepared_members(network, &next)?.unwrap_or_default();
            let late_ids = Vec::from_iter(late_members.iter().map(|member| member.id));
            if (1..=get_fault_count(self.next_ids.len())).contains(&late_ids.len()) {
                let ids = Vec::from_iter(late_ids.iter().map(ToString::to_string)).join(",");
                tracing::warn!(
                    members = ids,
                    "skipping the members whose validators are not prepared"
                );
                self.run_members("skip", &self.next_ids, |_| {
                    format!("--channel {} --members {ids}", self.channel)
                })?;
                // This fails if the late members have meanwhile prepared and the change is active.
                if let Err(error) =
                    submit_change(network, &channel, &SkippedMembers::Listed(late_ids), false)
                {
                    tracing::warn!("{error:#}");
                }
            } else if joiners.is_empty()
                && late_ids.iter().any(|id| self.joiner_ids.contains(&id.0))
            {
                tracing::warn!(
                    "running the joiners until the first durable block; blocks then stop until you start them"
                );
                for &id in &self.joiner_ids {
                    joiners.push(self.spawn_validator(id)?);
                }
            }
        }
        Ok(())
    }

    /// The process exits at once if the user has started this validator, which locks its directory.
    fn spawn_validator(&self, id: u16) -> Result<Child> {
        let mut command = self.create_command("validator --stop-on-closed-input --config")?;
        let log = File::create(
            self.directory
                .join(&self.channel)
                .join(format!("validator-{id}.log")),
        )?;
        Ok(command
            .arg(get_config_path(&self.directory, id))
            .stdin(Stdio::piped())
            .stderr(log)
            .spawn()?)
    }

    /// Runs one process per member, one per core at a time, and returns their standard outputs.
    fn run_members(
        &self,
        name: &str,
        ids: &[u16],
        get_flags: impl Fn(u16) -> String + Sync,
    ) -> Result<Vec<Vec<u8>>> {
        let start = Instant::now();
        let run_member = |&id: &u16| {
            let mut command =
                self.create_command(&format!("reconfigure {name} {} --config", get_flags(id)))?;
            run_command(command.arg(get_config_path(&self.directory, id)))
                .with_context(|| format!("`reconfigure {name}` failed for member {id}"))
        };
        let outputs = ids.par_iter().with_max_len(1).map(run_member).collect();
        tracing::info!(
            elapsed_ms = start.elapsed().as_millis(),
            "ran `reconfigure {name}`"
        );
        outputs
    }

    fn create_command(&self, arguments: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .current_dir(&self.directory)
            .args(arguments.split_whitespace());
        Ok(command)
    }
}
