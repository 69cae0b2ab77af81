//! `morrow observe`. Forged, stalled and pruned sources are in `python/tests/test_observer.py`.

use std::fs;
use std::io::Write;

use morrow_client::{Client, ClientConfig, Connector, Lookup};
use morrow_types::{Genesis, TransferId};
use rustix::process::Signal;
use serde_json::Value;

use crate::disk_shim::DiskShim;
use crate::payments::Account;
use crate::peer_connections::limit_open_files;
use crate::support::*;

/// The index of the observer's directory, ports and process.
pub const OBSERVER: usize = MAX_PROCESS_COUNT - 2;
const OBSERVE: &str = "observe --directory . --data-directory";

impl TestNetwork {
    pub fn start_observer(&mut self, flags: &str) {
        fs::create_dir_all(self.get_path(OBSERVER, "")).unwrap();
        let address = self.get_address(OBSERVER, 1);
        let line = format!("{OBSERVE} observer --listen {address} {flags}");
        self.spawn(OBSERVER, self.create_client_command(&line));
        self.wait_for_log(OBSERVER, "observer started");
    }

    pub fn get_node_flag(&self, index: usize) -> String {
        format!("--node http://{}", self.get_address(index, 1))
    }

    pub fn wait_until_observer_is_whole(&self, height: u64) {
        wait_until("the observer is whole", || {
            let status = self.run_json(&format!("status {}", self.get_node_flag(OBSERVER)));
            status[0]["is_whole"] == true && status[0]["durable_height"].as_u64() >= Some(height)
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_and_receipts_equal_a_validators_after_kills_and_damage() {
    let mut network = TestNetwork::start(&[]);
    let mut receipts = Vec::new();
    for _ in 0..8 {
        network.start_observer("");
        receipts.extend(network.submit_transfers(400, 4_000).await);
        network.stop_validator(OBSERVER, Signal::KILL);
    }
    let height = get_max_height(&receipts);
    let expected = network.read_blocks(0, height);
    network.start_observer("");
    assert!(network.read_blocks(OBSERVER, height) == expected);
    assert!(network.stop_validator(OBSERVER, Signal::TERM).success());

    let mut segment = network.read_file("observer/data-0000000000.log");
    segment[1_000_000..1_000_100].fill(0);
    network.write_file("observer/data-0000000000.log", segment);
    network.start_observer("");
    assert!(network.read_blocks(OBSERVER, height) == expected);
    network.wait_until_observer_is_whole(height);
    for receipt in receipts.iter().step_by(777) {
        let (sender, id) = (
            receipt.transfer.to_ref().get_sender(),
            receipt.transfer.to_ref().get_id(),
        );
        let [expected, actual] = [0, OBSERVER].map(|index| {
            let (node, name) = (network.get_node_flag(index), format!("{id}-{index}.json"));
            network.run_json(&format!(
                "receipt {node} --genesis genesis.json --sender {sender} --id {id} --output {name}"
            ));
            network.read_file(&name)
        });
        assert_eq!(actual, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submissions_are_refused_and_expiry_claims_do_not_count() {
    let mut network = TestNetwork::start(&[]);
    network.start_observer("");
    network.wait_until_observer_is_whole(1);
    let url = format!("http://{}", network.get_address(OBSERVER, 1));
    let mut channel = Connector::new(&url, None).unwrap().open_channel();
    let transfer = network.create_transfers(1, 0).remove(0);
    let request = morrow_api::proto::SubmitRequest {
        transfer: transfer.to_ref().as_bytes().to_vec().into(),
    };
    let error = channel.submit(request).await.unwrap_err();
    assert_eq!(error.code(), tonic::Code::Unimplemented);
    assert!(channel.submit_stream(tokio_stream::empty()).await.is_err());

    let (sender, id) = (
        transfer.to_ref().get_sender(),
        TransferId::new(1_000, &[0; 10]),
    );
    let request = morrow_api::proto::GetReceiptRequest::new(&sender, &id);
    let answer = channel.get_receipt(request).await.unwrap().into_inner();
    assert_eq!(answer.expiries, None);
    assert!(matches!(answer.try_into(), Ok(morrow_api::Answer::Expired)));
    let mut list = network.read_nodes();
    list.nodes.truncate(3);
    for (second_url, is_expired) in [(list.nodes[1].url.clone(), true), (url, false)] {
        list.nodes[1].url = second_url;
        let (genesis, verifier) = Genesis::load(&network.get_genesis_path()).unwrap();
        let verifier = std::sync::Arc::new(verifier);
        let client = Client::new(
            genesis.to_network(),
            verifier,
            &list,
            ClientConfig::default(),
        );
        let lookup = client.unwrap().get_receipt(sender, id).await.unwrap();
        assert_eq!(lookup == Lookup::Expired, is_expired, "{lookup:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_validator_fills_its_disk_from_an_observer_and_distrusts_its_votes() {
    let mut network = TestNetwork::start(&[]);
    network.start_observer("");
    let height = get_max_height(&network.submit_transfers(100, 10).await);
    let expected = network.read_blocks(OBSERVER, height);
    (0..VALIDATOR_COUNT)
        .for_each(|index| assert!(network.stop_validator(index, Signal::TERM).success()));
    fs::remove_dir_all(network.get_path(3, "data")).unwrap();
    let source = network.get_node_flag(OBSERVER);
    network.read_output(&format!(
        "{OBSERVE} validator-3/data --fill-validator 3 --to-height {height} {source}"
    ));

    network.spawn(3, network.create_validator_command(3));
    network.wait_for_log(3, "the vote log is missing");
    assert_eq!(network.read_blocks(3, height), expected);
    network.start_validators(0..3);
    network.wait_until_safe_to_stop(3);
    let status: Value = network
        .run_json("status --directory . --validator 0")
        .remove(0);
    assert_eq!(status["offenders"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outage_of_the_sources_is_not_reported_as_pruning() {
    let mut network = TestNetwork::start(&[]);
    network.read_output(&format!("{OBSERVE} observer --from-height 3 --to-height 4"));
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::KILL);
    }
    network.start_observer("");
    network.wait_for_log(OBSERVER, "blocks are missing");
    let url = format!("http://{}", network.get_address(OBSERVER, 1));
    let mut channel = Connector::new(&url, None).unwrap().open_channel();
    let request = morrow_api::proto::StreamBlocksRequest {
        from_height: 1,
        to_height: Some(1),
        is_header_only: false,
    };
    let error = match channel.stream_blocks(request).await {
        Ok(response) => response.into_inner().message().await.unwrap_err(),
        Err(error) => error,
    };
    assert_eq!(error.code(), tonic::Code::Unavailable, "{error}");

    for index in 0..VALIDATOR_COUNT {
        network.spawn(index, network.create_validator_command(index));
    }
    network.wait_until_observer_is_whole(4);
}

#[test]
fn bad_usage_names_its_cause() {
    let network = TestNetwork::initialize(&[]);
    for (flags, code, cause) in [
        (
            "a --listen 0.0.0.0:0",
            2,
            "--server-certificate is required",
        ),
        ("a", 2, "--to-height"),
        (
            "a --listen 127.0.0.1:0 --fill-validator 1",
            2,
            "--to-height",
        ),
        ("a --from-height 3 --to-height 2", 2, "is below"),
        (
            "validator-1/data --to-height 1",
            1,
            "belongs to validator 1",
        ),
        (
            "a --to-height 1 --import genesis.json",
            1,
            "not a Morrow archive",
        ),
    ] {
        assert_failure(
            &network.run_client(&format!("{OBSERVE} {flags}")),
            code,
            cause,
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn zeroed_first_sector_destroys_no_other_block_of_an_observer_or_a_validator() {
    let mut network = TestNetwork::start(&[]);
    network.submit_transfers(10, 4_000).await;
    let height = get_max_height(&network.submit_transfers(400, 4_000).await);
    network.read_output(&format!("{OBSERVE} observer --to-height {height}"));
    let read_block = |network: &TestNetwork, index| {
        let node = network.get_node_flag(index);
        network.run_json(&format!(
            "follow {node} --genesis genesis.json --from-height {height} --to-height {height}"
        ))
    };
    let expected = read_block(&network, 0);
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    let segments = ["observer", "validator-0/data"].map(|directory| {
        let name = format!("{directory}/data-0000000000.log");
        let mut bytes = network.read_file(&name);
        bytes[..4096].fill(0);
        network.write_file(&name, &bytes);
        (name, bytes)
    });

    network.start_observer("");
    assert_eq!(network.read_file(&segments[0].0).len(), segments[0].1.len());
    network.wait_for_log(OBSERVER, "salvaged the intact blocks");
    assert!(read_block(&network, OBSERVER) == expected);
    network.start_validators(0..VALIDATOR_COUNT);
    assert!(read_block(&network, 0) == expected);
    for (index, (name, bytes)) in [OBSERVER, 0].into_iter().zip(segments) {
        network.wait_for_log(index, "a segment is damaged");
        assert!(network.read_file(&name)[4096..] == bytes[4096..]);
    }
}

#[test]
fn running_observer_gets_its_last_blocks_back_after_read_errors() {
    let (mut network, shim) = (TestNetwork::start(&[]), DiskShim::compile());
    network.start_observer("");
    network.wait_until_observer_is_whole(5);
    network.stop_founders(Signal::TERM);
    network.stop_validator(OBSERVER, Signal::TERM);
    shim.create_trigger();
    let line = format!(
        "{OBSERVE} observer --listen {}",
        network.get_address(OBSERVER, 1)
    );
    let command = shim.inject_read_errors(network.create_client_command(&line), "/data-0");
    network.spawn(OBSERVER, command);
    network.wait_for_log(OBSERVER, "salvage of the damaged segments incomplete");
    shim.remove_trigger();
    network.wait_for_log(OBSERVER, "salvaged the intact blocks");
    let status = network.run_json(&format!("status {}", network.get_node_flag(OBSERVER)));
    assert!(status[0]["durable_height"].as_u64() >= Some(5));
}

#[test]
fn archive_across_a_change_of_epoch_is_imported_without_a_source() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory .");
    network.wait_for_metric(0, "morrow_epoch", 1.0);
    let account = crate::payments::Account::generate(&network, "bank");
    network.run_json(&account.format_single("r1", 1));
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    let summary = network.run_json(
        "archive export --data-directory validator-0/data --genesis genesis.json --output log",
    );
    let height = summary[0]["last_height"].as_u64().unwrap();
    network.start_observer("--import log");
    wait_until("the observer has the archive's blocks and epoch", || {
        let output = network.run_client(&format!(
            "status --json {}",
            network.get_node_flag(OBSERVER)
        ));
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        status["durable_height"] == height && status["epoch"] == 1
    });

    let mut bytes = fs::read(network.directory.path().join("log")).unwrap();
    // The first handover starts at offset 68.
    bytes[100] ^= 1;
    network.write_file("log", bytes);
    let output = network.run_client("archive verify log --genesis genesis.json");
    assert_failure(&output, 1, "a handover of the archive");
}

#[test]
fn stop_signal_ends_a_blocked_start_cleanly() {
    let (mut network, shim) = (TestNetwork::initialize(&[]), DiskShim::compile());
    let line = format!("{OBSERVE} observer --listen {}", network.get_address(0, 1));
    shim.create_trigger();
    network.spawn(
        0,
        shim.inject_blocking(network.create_client_command(&line), "sync", "/observer"),
    );
    shim.wait_until_blocked();
    assert!(network.stop_validator(0, Signal::TERM).success());
}

#[test]
fn limit_on_open_files_must_cover_every_listed_client() {
    let network = TestNetwork::initialize(&[]);
    let line = format!(
        "{OBSERVE} observer --listen {} --server-certificate api.pem --server-private-key api.key{}",
        network.get_address(0, 1),
        " --allow-client client.pem".repeat(200)
    );
    let mut command = limit_open_files(&network.create_client_command(&line), 1024);
    let output = command.current_dir(&network.directory).output().unwrap();
    assert_failure(&output, 1, "API clients: 200");
}

/// With a silent node in a list of two, the first block from new sources takes 5 s.
#[test]
fn frequent_changes_of_the_sources_do_not_stop_the_observer() {
    let mut network = TestNetwork::start(&[]);
    let silent_node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut nodes = network.read_nodes();
    nodes.nodes.truncate(2);
    nodes.nodes[1].url = format!("http://{}", silent_node.local_addr().unwrap());
    network.write_file("own.json", serde_json::to_vec(&nodes).unwrap());
    network.start_observer("--nodes own.json");
    let height = network.get_metric(0, "morrow_durable_height") as u64;
    wait_until("the observer stores new blocks", || {
        network.signal_validator(OBSERVER, Signal::HUP);
        std::thread::sleep(std::time::Duration::from_secs(1));
        let status = network.run_json(&format!("status {}", network.get_node_flag(OBSERVER)));
        status[0]["durable_height"].as_u64() > Some(height)
    });
}

/// Sets the flag with which a conversion marks a state file that may have passed an announcement.
fn mark_as_converted(state_path: &std::path::Path) {
    // The sender and the count of networks precede the first one's id, height and timestamp.
    const FLAGS_OFFSET: usize = 32 + 4 + 32 + 8 + 8;
    const MAY_LACK_ANNOUNCEMENT: u8 = 32;
    let connection = rusqlite::Connection::open(state_path).unwrap();
    let mut summary: Vec<u8> =
        (connection.query_one("SELECT summary FROM account", (), |row| row.get(0))).unwrap();
    summary[FLAGS_OFFSET] |= MAY_LACK_ANNOUNCEMENT;
    let statement = "UPDATE account SET summary = ?, checksum = ?";
    (connection.execute(statement, (&summary, crc32fast::hash(&summary)))).unwrap();
}

#[test]
fn observer_with_a_permanent_gap_answers_for_a_converted_state_file() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "10000"]);
    network.start_with_retention();
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_pruned(index, 1));
    network.start_observer("");
    let node = network.get_node_flag(OBSERVER);
    wait_until("the observer is ready, with a gap", || {
        let status = &network.run_json(&format!("status {node}"))[0];
        status["is_ready"] == true && status["missing_block_count"].as_u64() > Some(0)
    });
    let account = Account::generate_with_flags(&network, "bank", "--genesis genesis.json");
    let payment = network.run_json(&account.format_single("r1", 1));
    wait_until("the observer has passed the state file's cursor", || {
        let status = &network.run_json(&format!("status {node}"))[0];
        status["durable_height"].as_u64() > payment[0]["height"].as_u64().map(|it| it + 20)
    });
    mark_as_converted(&network.directory.path().join("bank.key.state"));
    network.run_json(&account.format_command("reconcile", &node));
}

#[test]
fn reload_signal_during_the_read_of_the_genesis_file_ends_no_observer() {
    let mut network = TestNetwork::start(&[]);
    network.run_script("mkdir slow; mkfifo slow/genesis.json; cp nodes.json slow");
    let line = format!(
        "observe --directory slow --data-directory observer --listen {}",
        network.get_address(OBSERVER, 1)
    );
    fs::create_dir_all(network.get_path(OBSERVER, "")).unwrap();
    network.spawn(OBSERVER, network.create_client_command(&line));
    // This returns once the observer has opened the pipe.
    let pipe = fs::File::create(network.directory.path().join("slow/genesis.json"));
    network.signal_validator(OBSERVER, Signal::HUP);
    network.run_script("rm slow/genesis.json; cp genesis.json slow");
    (pipe.unwrap().write_all(&network.read_file("genesis.json"))).unwrap();
    network.wait_for_log(OBSERVER, "observer started");
}
