//! A network directory whose validators a test starts and stops.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use morrow_client::{Client, ClientConfig, NodeList, Outcome, get_unix_ms};
use morrow_crypto::SigningKey;
use morrow_node::Config;
use morrow_types::{Genesis, Network, Receipt, Transfer, TransferFields, TransferId};
use rustix::process::{Pid, Resource, Signal, getrlimit, kill_process, setrlimit};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const VALIDATOR_COUNT: usize = 4;
/// The index of the directory and ports of a second process with a validator's key.
pub const TWIN: usize = VALIDATOR_COUNT;
/// Leaves room for a twin or for joiners.
pub const MAX_PROCESS_COUNT: usize = 10;
const PORT_COUNT: u16 = 3 * MAX_PROCESS_COUNT as u16 + 1;

pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_morrow"));
    command.args(arguments);
    command
}

pub fn to_text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Asserts the exit code, and that standard error has `expected` and no panic.
#[track_caller]
pub fn assert_failure(output: &Output, code: i32, expected: &str) {
    let error = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(code), "{error}");
    assert!(
        error.contains(expected) && !error.contains("panicked"),
        "{error}"
    );
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn send_signal(process_id: u32, signal: Signal) {
    kill_process(Pid::from_raw(process_id as i32).unwrap(), signal).unwrap();
}

/// Serializes the tests that open thousands of sockets, and raises the descriptor limit for them.
pub fn reserve_descriptors() -> MutexGuard<'static, ()> {
    static LOCK: Mutex<()> = Mutex::new(());
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct TestNetwork {
    pub directory: TempDir,
    pub base_port: u16,
    /// By index.
    children: Vec<Option<Child>>,
    /// Keeps other tests off this port range, also while no validator is running.
    _reservation: TcpListener,
}

impl TestNetwork {
    /// Reserves ports above those that `demo` picks, and a directory, but writes nothing.
    pub fn reserve() -> Self {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let (base_port, reservation) =
            std::iter::repeat_with(|| rand::random_range(640..1000) * 32)
                .filter_map(|first: u16| Some((first, bind(first + PORT_COUNT)?)))
                .find(|(first, _)| (*first..first + PORT_COUNT).all(|port| bind(port).is_some()))
                .unwrap();
        Self {
            directory: tempfile::tempdir().unwrap(),
            base_port,
            children: (0..MAX_PROCESS_COUNT).map(|_| None).collect(),
            _reservation: reservation,
        }
    }

    /// Runs `init` with `flags`.
    pub fn initialize(flags: &[&str]) -> Self {
        let network = Self::reserve();
        let output = network
            .create_network_command("init")
            .args(flags)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        network
    }

    /// Starts every validator and waits until all are ready.
    pub fn start(flags: &[&str]) -> Self {
        let mut network = Self::initialize(flags);
        network.start_validators(0..VALIDATOR_COUNT);
        network
    }

    pub fn create_network_command(&self, name: &str) -> Command {
        let mut command = create_command(&[name, "--block-interval-ms", "100"]);
        command.arg("--directory").arg(self.directory.path());
        command.args(["--base-port", &self.base_port.to_string()]);
        command
    }

    pub fn create_validator_command(&self, index: usize) -> Command {
        create_command(&[
            "validator",
            "--config",
            to_text(&self.get_path(index, "config.toml")),
        ])
    }

    /// Returns a validator command to which file modes apply, even if the test runs as root.
    pub fn create_unprivileged_command(&self, id: usize) -> Command {
        let validator = self.create_validator_command(id);
        if !rustix::process::geteuid().is_root() {
            return validator;
        }
        let mut command = Command::new("setpriv");
        command.args(["--bounding-set=-all", "--inh-caps=-all"]);
        command
            .arg(validator.get_program())
            .args(validator.get_args());
        command
    }

    pub fn start_validators(&mut self, indexes: impl Iterator<Item = usize> + Clone) {
        for index in indexes.clone() {
            self.spawn(index, self.create_validator_command(index));
        }
        indexes.for_each(|index| self.wait_until_ready(index));
    }

    pub fn spawn(&mut self, index: usize, command: Command) {
        let log = File::create(self.get_path(index, "validator.log")).unwrap();
        self.spawn_with_log(index, command, log);
    }

    pub fn spawn_with_log(&mut self, index: usize, mut command: Command, log: impl Into<Stdio>) {
        command
            .arg("--stop-on-closed-input")
            .stdin(Stdio::piped())
            .stderr(log);
        self.children[index] = Some(command.spawn().unwrap());
    }

    /// Confirms the clock to every validator, as a fixture's last block is over a day old.
    pub fn confirm_time(&self) {
        let directories = (0..MAX_PROCESS_COUNT).map(|index| self.get_path(index, "data"));
        for directory in directories.filter(|path| path.exists()) {
            morrow_node::confirm_time(&directory, std::time::SystemTime::now()).unwrap();
        }
    }

    pub fn copy_validator_to_twin(&self, index: usize) {
        let mut copy = Command::new("cp");
        copy.arg("-Rp")
            .args([self.get_path(index, ""), self.get_path(TWIN, "")]);
        assert!(copy.status().unwrap().success());
        self.edit_config(TWIN, |config| {
            config.peer.listen = self.get_address(TWIN, 0).parse().unwrap();
            config.api.listen = self.get_address(TWIN, 1).parse().unwrap();
            config.http.listen = self.get_address(TWIN, 2).parse().unwrap();
        });
    }

    pub fn signal_validator(&self, index: usize, signal: Signal) {
        send_signal(self.children[index].as_ref().unwrap().id(), signal);
    }

    pub fn stop_validator(&mut self, index: usize, signal: Signal) -> ExitStatus {
        self.signal_validator(index, signal);
        self.wait_for_exit(index)
    }

    pub fn wait_for_exit(&mut self, index: usize) -> ExitStatus {
        let child = self.children[index].as_mut().unwrap();
        wait_until("the validator exits", || {
            child.try_wait().unwrap().is_some()
        });
        self.children[index].take().unwrap().wait().unwrap()
    }

    pub fn wait_until_ready(&self, index: usize) {
        let is_ready = || {
            self.get_http(index, "/readyz")
                .is_some_and(|(code, _)| code == 200)
        };
        wait_until(&format!("validator {index} is ready"), is_ready);
    }

    #[track_caller]
    pub fn wait_until_safe_to_stop(&self, index: usize) {
        let is_safe = || matches!(self.get_http(index, "/safez"), Some((200, _)));
        wait_until(&format!("/safez of validator {index} succeeds"), is_safe);
    }

    #[track_caller]
    pub fn wait_for_metric(&self, index: usize, series: &str, expected: f64) {
        let description = format!("{series} of validator {index} is {expected}");
        wait_until(&description, || self.get_metric(index, series) == expected);
    }

    #[track_caller]
    pub fn wait_for_log(&self, index: usize, expected: &str) {
        let description = format!("validator {index} logs: {expected}");
        wait_until(&description, || self.read_log(index).contains(expected));
    }

    pub fn get_path(&self, index: usize, name: &str) -> PathBuf {
        self.directory
            .path()
            .join(format!("validator-{index}/{name}"))
    }

    /// `offset` is 0 for peers, 1 for gRPC and 2 for HTTP.
    pub fn get_address(&self, index: usize, offset: u16) -> String {
        format!("127.0.0.1:{}", self.base_port + 3 * index as u16 + offset)
    }

    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_path(index, "validator.log")).unwrap_or_default()
    }

    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut Config)) {
        let path = self.get_path(index, "config.toml");
        let mut config = Config::load(&path).unwrap();
        edit(&mut config);
        fs::write(path, config.to_toml().unwrap()).unwrap();
    }

    /// Returns the status code and the body, or `None` if the request fails.
    pub fn get_http(&self, index: usize, path: &str) -> Option<(u16, String)> {
        let mut socket = TcpStream::connect(self.get_address(index, 2)).ok()?;
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        write!(socket, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").ok()?;
        let mut response = String::new();
        socket.read_to_string(&mut response).ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
    }

    /// Returns the value of `series`, or NaN if it is absent.
    pub fn get_metric(&self, index: usize, series: &str) -> f64 {
        let (_, text) = self.get_http(index, "/metrics").unwrap_or_default();
        let mut values = text
            .lines()
            .filter_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        values
            .next()
            .map_or(f64::NAN, |value| value.parse().unwrap())
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.path().join("genesis.json")
    }

    pub fn get_network(&self) -> Network {
        Genesis::load(&self.get_genesis_path())
            .unwrap()
            .0
            .to_network()
    }

    pub fn read_nodes(&self) -> NodeList {
        NodeList::read_file(&self.directory.path().join("nodes.json")).unwrap()
    }

    pub fn create_client(&self) -> Client {
        let (genesis, verifier) = Genesis::load(&self.get_genesis_path()).unwrap();
        let config = ClientConfig {
            timeout: Some(TIMEOUT),
            ..ClientConfig::default()
        };
        Client::new(
            genesis.to_network(),
            std::sync::Arc::new(verifier),
            &self.read_nodes(),
            config,
        )
        .unwrap()
    }

    pub fn create_transfers(&self, count: usize, memo_bytes: usize) -> Vec<Transfer> {
        let (network, key) = (self.get_network(), SigningKey::from_seed([7; 32]));
        let create_transfer = |_| {
            create_fields(&key, get_unix_ms(), memo_bytes)
                .sign(&network, &key)
                .unwrap()
        };
        (0..count).map(create_transfer).collect()
    }

    /// Submits new transfers through the client library, and returns their verified receipts.
    pub async fn submit_transfers(&self, count: usize, memo_bytes: usize) -> Vec<Receipt> {
        let client = self.create_client();
        let transfers = self.create_transfers(count, memo_bytes).into_iter();
        let outcomes = futures::future::join_all(transfers.map(|t| client.submit(t))).await;
        let to_receipt = |outcome| match outcome {
            Outcome::Acknowledged(receipt) => receipt,
            other => panic!("expected a receipt, got {other:?}"),
        };
        outcomes.into_iter().map(to_receipt).collect()
    }

    /// Submits one transfer whose id is valid even if block time is ahead of the local clock.
    pub async fn submit_with_generated_id(&self) -> Receipt {
        let (client, key) = (self.create_client(), SigningKey::from_seed([7; 32]));
        let mut fields = create_fields(&key, 0, 0);
        fields.id = client.generate_id().await;
        match client
            .submit(fields.sign(client.get_network(), &key).unwrap())
            .await
        {
            Outcome::Acknowledged(receipt) => receipt,
            other => panic!("expected a receipt, got {other:?}"),
        }
    }

    /// Runs `morrow` with space-separated `arguments` in the network directory, and expects success.
    pub fn read_output(&self, arguments: &str) -> String {
        let mut command = create_command(&arguments.split(' ').collect::<Vec<_>>());
        let output = command.current_dir(&self.directory).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns the output of `follow` up to `height`, which verifies every block.
    pub fn read_blocks(&self, index: usize, height: u64) -> String {
        let output = create_command(&["follow", "--json", "--from-height", "1"])
            .args(["--to-height", &height.to_string()])
            .args(["--node", &format!("http://{}", self.get_address(index, 1))])
            .args(["--genesis", to_text(&self.get_genesis_path())])
            .output()
            .unwrap();
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }
}

impl Drop for TestNetwork {
    fn drop(&mut self) {
        for child in self.children.iter_mut().flatten() {
            let _ = child.kill();
            let _ = child.wait();
        }
        if std::thread::panicking() {
            (0..self.children.len())
                .for_each(|i| eprintln!("validator {i}:\n{}", self.read_log(i)));
        }
    }
}

pub fn create_fields(key: &SigningKey, created_ms: u64, memo_bytes: usize) -> TransferFields {
    TransferFields {
        id: TransferId::new(created_ms, &rand::random()),
        sender: key.public_key(),
        receiver: key.public_key(),
        amount: 1,
        currency: "EUR".parse().unwrap(),
        memo: vec![b'm'; memo_bytes],
    }
}

pub fn get_max_height(receipts: &[Receipt]) -> u64 {
    receipts
        .iter()
        .map(|receipt| receipt.certified.header.height.0)
        .max()
        .unwrap()
}
