//! One child process per validator of a network directory.
//!
//! A child stops when its standard input is closed, so none outlives this process, even after SIGKILL.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use morrow_api::NODES_FILE_NAME;
use morrow_client::{Connector, NodeList};
use morrow_node::{CONFIG_FILE_NAME, Config, GENESIS_FILE_NAME, get_validator_directory};
use morrow_service::sockets::bind_listener;
use morrow_types::Genesis;
use tokio::process::{ChildStdin, Command};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const LOG_FILE_NAME: &str = "validator.log";
const PID_FILE_NAME: &str = "validator.pid";
const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Cluster {
    directory: PathBuf,
    /// Process ids, by member id.
    pub process_ids: BTreeMap<usize, u32>,
    inputs: BTreeMap<usize, ChildStdin>,
    exits: JoinSet<(usize, std::io::Result<ExitStatus>)>,
}

impl Cluster {
    /// Starts each member id with its subcommand and flags.
    pub fn start(
        directory: &Path,
        commands: impl IntoIterator<Item = (usize, Vec<String>)>,
    ) -> Result<Self> {
        let mut cluster = Self {
            directory: directory.to_owned(),
            process_ids: BTreeMap::new(),
            inputs: BTreeMap::new(),
            exits: JoinSet::new(),
        };
        let commands = Vec::from_iter(commands);
        // A running network keeps its logs and process id files, and is not mistaken for this one.
        for (index, _) in &commands {
            let path = get_validator_directory(directory, *index).join(CONFIG_FILE_NAME);
            Config::load(&path)
                .and_then(|config| bind_listener("api.listen", config.api.listen))
                .with_context(|| format!("validator {index} did not start"))?;
        }
        for (index, command) in commands {
            (cluster.start_child(index, &command))
                .with_context(|| format!("cannot start validator {index}"))?;
        }
        Ok(cluster)
    }

    /// Waits until each validator with an id below `id_limit` is ready or was killed. Fails if one
    /// exits with an error first.
    pub async fn wait_until_ready(&mut self, id_limit: usize) -> Result<()> {
        let nodes = NodeList::read_file(&self.directory.join(NODES_FILE_NAME))?.nodes;
        let (genesis, _) = Genesis::load(&self.directory.join(GENESIS_FILE_NAME))?;
        let network_id = genesis.to_network().id;
        for node in nodes.iter().filter(|node| node.index.as_usize() < id_limit) {
            let connector = Connector::from_node(node)?;
            while self.inputs.contains_key(&node.index.as_usize()) {
                tokio::select! {
                    biased;
                    exit = self.wait_for_exit() => self.check_startup_exit(exit?)?,
                    () = wait_for_ready_status(&connector, &network_id.0) => break,
                }
            }
        }
        Ok(())
    }

    /// Waits until a child exits, and returns its index and status. Fails if none is running.
    pub async fn wait_for_exit(&mut self) -> Result<(usize, ExitStatus)> {
        let exit = self.exits.join_next().await;
        let (index, status) = exit.context("every validator has exited")??;
        self.inputs.remove(&index);
        Ok((index, status?))
    }

    /// Stops every child, and kills those that do not exit in time.
    pub async fn stop(mut self) {
        self.inputs.clear();
        let all_exits = async { while self.exits.join_next().await.is_some() {} };
        if timeout(STOP_TIMEOUT, all_exits).await.is_err() {
            self.exits.shutdown().await;
        }
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        get_validator_directory(&self.directory, index).join(LOG_FILE_NAME)
    }

    /// Writes each process id into the directory of its validator.
    pub fn write_pid_files(&self) -> Result<()> {
        for (&index, process_id) in &self.process_ids {
            let path = get_validator_directory(&self.directory, index).join(PID_FILE_NAME);
            fs::write(&path, format!("{process_id}\n"))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    fn start_child(&mut self, index: usize, arguments: &[String]) -> Result<()> {
        let log_path = self.get_log_path(index);
        let log = File::options().create(true).append(true).open(&log_path);
        let mut child = Command::new(std::env::current_exe()?)
            .args(arguments)
            .args(["--stop-on-closed-input", "--config"])
            .arg(log_path.with_file_name(CONFIG_FILE_NAME))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log.with_context(|| format!("cannot open {}", log_path.display()))?)
            .kill_on_drop(true)
            .spawn()?;
        self.process_ids.extend(child.id().map(|id| (index, id)));
        self.inputs
            .extend(child.stdin.take().map(|input| (index, input)));
        self.exits.spawn(async move { (index, child.wait().await) });
        Ok(())
    }

    fn check_startup_exit(&self, (index, status): (usize, ExitStatus)) -> Result<()> {
        if status.code().is_some_and(|code| code != 0) {
            let log = fs::read_to_string(self.get_log_path(index))?;
            let cause = log.rsplit_once("error: ").map_or("", |(_, cause)| cause);
            bail!("validator {index} did not start: {}", cause.trim_end());
        }
        tracing::warn!(index, %status, "validator exited");
        Ok(())
    }
}

async fn wait_for_ready_status(connector: &Connector, network_id: &[u8]) {
    while !(connector.get_status().await)
        .is_ok_and(|status| status.is_ready && status.network_id == network_id)
    {
        sleep(READY_POLL_INTERVAL).await;
    }
}
