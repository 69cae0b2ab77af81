//! The log arrives from a source that is slow, that lies, or that has replaced its blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustix::process::Signal;

use super::Account;
use crate::peer_connections::proxy::Proxies;
use crate::support::{TestNetwork, VALIDATOR_COUNT, assert_failure};

#[test]
fn block_that_takes_longer_than_a_round_of_downloads_is_read() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let receipts = runtime.block_on(network.submit_transfers(200, 4096));
    let max_transfer_count = receipts
        .iter()
        .map(|it| it.certified.header.transfer_count)
        .max();
    let proxies = Arc::new(Proxies::default());
    // The largest block takes over 10 s.
    let rate = u64::from(max_transfer_count.unwrap()) * 4096 / 10;
    proxies.bytes_per_second.store(rate, Ordering::Relaxed);
    let flags = format!(
        " --timeout 240 --node http://{}",
        proxies.start_proxy(network.get_address(0, 1))
    );
    network.run_json(&(account.format_single("r1", 1) + &flags));
}

#[test]
fn state_file_that_has_read_lost_blocks_is_refused() {
    let mut network = start_with_backups();
    let [behind, ahead] = ["behind", "ahead"].map(|name| Account::generate(&network, name));
    let height = network.run_json(&behind.format_single("r1", 1))[0]["height"]
        .as_u64()
        .unwrap();
    network.read_blocks(0, height + 50);
    network.run_json(&ahead.format_command("reconcile", ""));
    restore_backups(&mut network);
    for (account, min_height) in [(&ahead, 1), (&behind, height + 50)] {
        network.read_blocks(0, min_height);
        for reference in ["r2", "r1"] {
            let output = network.run_client(&account.format_single(reference, 1));
            assert_failure(&output, 1, "has replaced blocks");
        }
    }
    std::fs::remove_file(&behind.state_path).unwrap();
    network.run_json(&(behind.format_single("r1", 1) + " --adopt-state"));
    behind.assert_paid(&network, [1]);
}

fn start_with_backups() -> TestNetwork {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("for path in validator-*; do cp -a $path/data $path/backup; done");
    network.start_validators(0..VALIDATOR_COUNT);
    network
}

fn restore_backups(network: &mut TestNetwork) {
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::KILL);
    }
    network.run_script(
        "for path in validator-*; do rm -r $path/data; mv $path/backup $path/data; done",
    );
    for index in 0..VALIDATOR_COUNT {
        let mut command = network.create_validator_command(index);
        command.arg("--accept-lost-votes");
        network.spawn(index, command);
    }
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_ready(index));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_lost_payment_stays_acknowledged_until_reconcile() {
    let mut network = start_with_backups();
    let account = Account::generate(&network, "bank");
    let height = network.run_json(&account.format_single("r1", 1))[0]["height"].take();
    restore_backups(&mut network);
    network.read_blocks(0, height.as_u64().unwrap());
    let output = network.run_client(&account.format_single("r1", 1));
    assert!(!output.status.success(), "known issue");
}
