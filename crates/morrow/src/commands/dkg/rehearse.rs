//! `morrow dkg rehearse`.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use morrow_ceremony::CARD_FILE_NAME;
use morrow_ceremony::genesis::load_roster;
use morrow_keys::create_public_file;
use morrow_node::{CONFIG_FILE_NAME, GENESIS_FILE_NAME, NetworkLayout, get_validator_directory};
use morrow_storage::create_directory;
use morrow_types::{Genesis, LaneSettings, Parameters};
use rayon::prelude::*;

use crate::network::NetworkArguments;
use crate::output::print_line;

const CEREMONY_DIRECTORY_NAME: &str = "ceremony";
/// A ceremony with no fault needs one pass per message kind, and one to see the last of them.
const MAX_PASS_COUNT: usize = 10;

/// Run a whole ceremony on this machine, each step of each member in its own process
///
/// It leaves the layout of `init`, and the ceremony's public files in DIR/ceremony. One machine
/// has seen every share, so the result is for practice only.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    network: NetworkArguments,
}

struct Rehearsal {
    member_count: usize,
    /// Holds the members' private directories, which are deleted afterwards.
    work_directory: PathBuf,
    roster: PathBuf,
    channel: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (network, start) = (&arguments.network, Instant::now());
    let (parameters, layout) = (
        network.parameters.get_parameters()?,
        network.create_layout()?,
    );
    let lanes = (network.parameters).get_lane_settings(network.get_validator_count())?;
    network
        .parameters
        .get_quorum(network.get_validator_count())?;
    let directory = std::path::absolute(&network.directory)?;
    let ceremony_directory = directory.join(CEREMONY_DIRECTORY_NAME);
    layout.check_unused(&directory)?;
    ensure!(
        !ceremony_directory.exists(),
        "{} already exists, and nothing is overwritten; choose another directory",
        ceremony_directory.display()
    );
    create_directory(&directory, 0o777)?;
    let work_directory = tempfile::tempdir_in(&directory)?;
    let public_directory = work_directory.path().join(CEREMONY_DIRECTORY_NAME);
    let rehearsal = Rehearsal {
        member_count: network.get_validator_count(),
        work_directory: work_directory.path().to_owned(),
        roster: public_directory.join("roster.json"),
        channel: public_directory.join("channel"),
    };
    create_directory(&rehearsal.channel, 0o777)?;

    rehearsal.assemble_roster(&layout, &parameters, lanes, network.parameters.quorum)?;
    step_until_complete(|| {
        rehearsal.run_members("step", |command, _| {
            command
                .arg("--json")
                .arg("--channel")
                .arg(&rehearsal.channel);
        })
    })?;
    let genesis = rehearsal.finish_members()?;
    rehearsal.install_validators(&layout, &directory)?;
    fs::rename(&public_directory, &ceremony_directory)?;
    create_public_file(&directory.join(GENESIS_FILE_NAME), genesis.to_json())?;
    print_line(format_args!(
        "Wrote network {} with {} validators to {} in {:.1} s",
        genesis.to_network().id,
        rehearsal.member_count,
        network.directory.display(),
        start.elapsed().as_secs_f64()
    ))
}

impl Rehearsal {
    fn assemble_roster(
        &self,
        layout: &NetworkLayout,
        parameters: &Parameters,
        lanes: Option<LaneSettings>,
        quorum: Option<u16>,
    ) -> Result<()> {
        let addresses = layout.create_config(0).peer.addresses;
        self.run_members("card", |command, index| {
            command.arg(format!("--name=validator-{index}"));
            command.arg(format!("--address={}", addresses[index]));
        })?;
        let mut command = create_command("roster")?;
        command.arg("--output").arg(&self.roster).args([
            format!("--block-interval-ms={}", parameters.block_interval_ms),
            format!("--delay-bound-ms={}", parameters.delay_bound_ms),
            format!("--transfer-lifetime-ms={}", parameters.transfer_lifetime_ms),
        ]);
        command.args(quorum.map(|quorum| format!("--quorum={quorum}")));
        if let Some(lanes) = lanes {
            let budget = lanes.data_budget_bytes_per_second;
            command.arg(format!("--data-budget={budget}"));
            for (index, weight) in lanes.weights.iter().enumerate() {
                command.arg(format!("--lane-weight={index}={weight}"));
            }
        }
        let directories = (0..self.member_count).map(|index| self.get_member_directory(index));
        run_command(command.args(directories.map(|path| path.join(CARD_FILE_NAME))))?;
        let ceremony_id = load_roster(&self.roster)?.get_id();
        self.run_members("join", |command, _| {
            command.arg("--roster").arg(&self.roster);
            command.arg(format!("--ceremony-id={ceremony_id}"));
        })?;
        Ok(())
    }

    /// Returns the genesis, after checking that all members hold the same and that it passes the audit.
    fn finish_members(&self) -> Result<Genesis> {
        let get_output = |index| get_validator_directory(&self.work_directory, index);
        self.run_members("finish", |command, index| {
            command.arg("--channel").arg(&self.channel);
            command.arg("--output").arg(get_output(index));
        })?;
        let genesis_path = get_output(0).join(GENESIS_FILE_NAME);
        let (genesis, _) = Genesis::load(&genesis_path)?;
        for index in 1..self.member_count {
            let (other, _) = Genesis::load(&get_output(index).join(GENESIS_FILE_NAME))?;
            ensure!(
                other == genesis,
                "members 0 and {index} have different genesis files"
            );
        }
        let mut command = create_command("verify")?;
        command.arg("--roster").arg(&self.roster);
        command.arg("--channel").arg(&self.channel);
        run_command(command.arg("--genesis").arg(genesis_path))?;
        Ok(genesis)
    }

    /// In the layout of `init`, validators share one genesis file and may serve their API over TLS.
    fn install_validators(&self, layout: &NetworkLayout, directory: &Path) -> Result<()> {
        for index in 0..self.member_count {
            let source = get_validator_directory(&self.work_directory, index);
            fs::remove_file(source.join(GENESIS_FILE_NAME))?;
            fs::remove_file(source.join(CONFIG_FILE_NAME))?;
            let config = layout.create_config(index).to_toml()?;
            create_public_file(&source.join(CONFIG_FILE_NAME), config)?;
            fs::rename(source, get_validator_directory(directory, index))?;
        }
        layout.write_client_files(directory)
    }

    /// Runs one process per member, one per core at a time, and returns their standard outputs.
    fn run_members(
        &self,
        name: &str,
        add_arguments: impl Fn(&mut Command, usize) + Sync,
    ) -> Result<Vec<Vec<u8>>> {
        let start = Instant::now();
        let run_member = |index| {
            let mut command = create_command(name)?;
            command
                .arg("--directory")
                .arg(self.get_member_directory(index));
            add_arguments(&mut command, index);
            run_command(&mut command).with_context(|| format!("member {index}"))
        };
        let outputs = ((0..self.member_count).into_par_iter().with_max_len(1))
            .map(run_member)
            .collect::<Result<_>>()?;
        let elapsed_ms = start.elapsed().as_millis();
        tracing::info!(elapsed_ms, "every member ran `dkg {name}`");
        Ok(outputs)
    }

    fn get_member_directory(&self, index: usize) -> PathBuf {
        self.work_directory.join(format!("member-{index}"))
    }
}

/// Repeats `run_pass`, which returns the JSON report of each member's step.
pub fn step_until_complete(run_pass: impl Fn() -> Result<Vec<Vec<u8>>>) -> Result<()> {
    for _ in 0..MAX_PASS_COUNT {
        for report in run_pass()? {
            if serde_json::from_slice::<serde_json::Value>(&report)?["stage"] == "complete" {
                return Ok(());
            }
        }
    }
    bail!("the ceremony is not complete after {MAX_PASS_COUNT} steps of each member")
}

fn create_command(name: impl AsRef<OsStr>) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("dkg").arg(name);
    Ok(command)
}

pub fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().context("cannot start a process")?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{}: {}",
        output.status,
        error.trim()
    );
    Ok(output.stdout)
}
