//! Commands sync each file that they create and each directory that leads to it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::io::Errno;
use rustix::process::Signal;

use crate::disk_shim::DiskShim;
use crate::support::*;

fn format_call(name: &str, path: &Path, byte_count: u64) -> String {
    format!("{name} {} {byte_count}", path.metadata().unwrap().ino())
}

#[track_caller]
pub fn assert_synced(calls: &[String], path: &Path) {
    let expected = format_call("sync", path, 0);
    assert!(calls.contains(&expected), "{path:?} was not synced");
}

fn assert_tree_synced(calls: &[String], path: &Path) {
    assert_synced(calls, path);
    for entry in fs::read_dir(path).into_iter().flatten() {
        assert_tree_synced(calls, &entry.unwrap().path());
    }
}

#[test]
fn keys_genesis_and_ceremony_files_are_durable_in_new_directories() {
    let shim = DiskShim::compile();
    for line in [
        "keygen --output a/b/bank.key",
        "init --directory a/b",
        "dkg card --directory a/b --name bank --address 127.0.0.1:7000",
        "dkg rehearse --directory a/b --validators 4",
    ] {
        let network = TestNetwork::reserve();
        let calls = shim.record_calls(network.create_client_command(line));
        assert_tree_synced(&calls, network.directory.path());
    }
}

#[test]
fn lock_file_is_synced_before_it_is_truncated() {
    let (shim, network) = (DiskShim::compile(), TestNetwork::initialize(&[]));
    let command = network.create_client_command("keygen --genesis genesis.json --output bank.key");
    let calls = shim.record_calls(command);
    let path = network.directory.path().join("bank.key.state.lock");
    let [write_index, truncation_index] = ["write", "truncate"].map(|name| {
        let call = format_call(name, &path, 4);
        calls.iter().rposition(|it| *it == call).unwrap()
    });
    assert!(calls[write_index..truncation_index].contains(&format_call("sync", &path, 0)));
}

#[test]
fn failed_sync_leaves_no_partial_key_file() {
    let (shim, network) = (DiskShim::compile(), TestNetwork::reserve());
    let command = network.create_client_command("keygen --output bank.key");
    let mut command = shim.inject_sync_error(command, "/", Errno::NOSPC);
    shim.create_trigger();
    assert_failure(&command.output().unwrap(), 1, "No space left on device");
    assert_eq!(fs::read_dir(&network.directory).unwrap().count(), 0);
    assert!(command.output().unwrap().status.success());
}

#[test]
fn ceremony_step_syncs_what_a_killed_run_may_have_left() {
    let (shim, network) = (DiskShim::compile(), TestNetwork::reserve());
    let line = "dkg card --directory member --name bank --address 127.0.0.1:7000";
    assert!(network.run_client(line).status.success());
    let calls = shim.record_calls(network.create_client_command(line));
    for name in ["member", "member/messages"] {
        assert_synced(&calls, &network.directory.path().join(name));
    }
}

#[test]
fn receipts_archives_and_the_state_file_are_durable() {
    let (shim, network) = (DiskShim::compile(), TestNetwork::start(&[]));
    let root = network.directory.path();
    let key = network.run_json("keygen --output bank.key").remove(0);
    let key = key["public_key"].as_str().unwrap();
    let submit = "submit --directory . --key bank.key";
    let export = "archive export --data-directory validator-0/data --genesis genesis.json";
    for line in [
        format!(
            "{submit} --reference a --receiver {key} --currency EUR --amount 1 --receipt receipt.json"
        ),
        format!("{export} --output blocks.archive"),
        "reconfigure card --directory . --config validator-0/config.toml --output card.json".into(),
    ] {
        let calls = shim.record_calls(network.create_client_command(&line));
        assert_synced(&calls, &root.join(line.rsplit(' ').next().unwrap()));
        assert_synced(&calls, root);
    }

    let rows = format!("reference,receiver,amount,currency,memo\nr1,{key},2,EUR,\n");
    network.write_file("rows.csv", rows);
    let line = format!(
        "{submit} --file rows.csv --created {}",
        crate::payments::CREATED
    );
    shim.create_trigger();
    let command = network.create_client_command(&line);
    let output = shim
        .inject_sync_error(command, "bank.key.state", Errno::IO)
        .output();
    assert_failure(&output.unwrap(), 1, "cannot use state file");
    assert_eq!(network.read_ordered_transfers().len(), 1);
    let calls = shim.record_calls(network.create_client_command(&line));
    assert_synced(&calls, &root.join("bank.key.state"));
    // The deletion of the journal commits a transaction.
    assert_eq!(calls.last(), Some(&format_call("sync", root, 0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_manifest_is_logged_and_rebuilt() {
    let mut network = TestNetwork::start(&[]);
    let height = get_max_height(&network.submit_transfers(10, 0).await);
    let blocks = network.read_blocks(0, height);
    assert!(!network.read_log(0).contains("manifest"));
    network.stop_validator(0, Signal::KILL);
    fs::remove_file(network.get_path(0, "data/manifest")).unwrap();
    network.start_validators(0..1);
    assert!(network.read_log(0).contains("the manifest is missing"));
    assert_eq!(network.read_blocks(0, height), blocks);
}
