//! Validators that lose their data directories.

use std::fs;
use std::num::NonZeroU32;

use morrow_client::get_unix_ms;
use morrow_crypto::SigningKey;
use morrow_storage::{FileDisk, Options};
use morrow_types::{MAX_ID_LEAD_MS, MAX_MEMO_BYTES, ValidatorIndex};
use rustix::process::Signal;

use crate::support::*;

pub fn restart_with_empty_disk(network: &mut TestNetwork, index: usize) {
    network.stop_validator(index, Signal::KILL);
    fs::remove_dir_all(network.get_path(index, "data")).unwrap();
    network.spawn(index, network.create_validator_command(index));
}

#[test]
fn wiped_validator_with_every_block_names_the_leases_as_its_unsafe_reason() {
    let mut network = TestNetwork::start(&[]);
    restart_with_empty_disk(&mut network, 0);
    wait_until("/safez names the leases", || {
        // On a busy machine, the leases can end before the validator has caught up.
        if matches!(network.get_http(0, "/safez"), Some((200, _))) {
            restart_with_empty_disk(&mut network, 0);
        }
        network.is_probe_failing(0, "/safez", "waits until their leases have ended")
    });
}

/// Wipes every validator, each as soon as `wait_for_signal` returns for the previous one.
async fn check_wipes_in_turn(wait_for_signal: impl Fn(&TestNetwork, usize)) {
    let mut network = TestNetwork::initialize(&[]);
    for index in 0..VALIDATOR_COUNT {
        network.edit_config(index, |config| {
            config.limits.peer_block_mib_per_second = NonZeroU32::MIN;
        });
    }
    network.start_validators(0..VALIDATOR_COUNT);
    let mut height = 0;
    for _ in 0..10 {
        height = get_max_height(&network.submit_transfers(100, MAX_MEMO_BYTES).await);
    }
    let blocks = network.read_blocks(0, height);
    for index in 0..VALIDATOR_COUNT {
        restart_with_empty_disk(&mut network, index);
        wait_for_signal(&network, index);
        let own_height = network.get_metric(index, "morrow_durable_height") as u64;
        assert!(
            own_height >= height,
            "signal at height {own_height} of {height}"
        );
    }
    network.submit_transfers(10, 0).await;
    for index in 0..VALIDATOR_COUNT {
        assert!(network.read_blocks(index, height) == blocks);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wipes_gated_on_the_wiped_validators_signal_lose_nothing() {
    check_wipes_in_turn(TestNetwork::wait_until_safe_to_stop).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wipes_gated_on_the_next_validators_signal_lose_nothing() {
    check_wipes_in_turn(|network, index| {
        network.wait_for_metric(index, "morrow_healthy", 1.0);
        network.wait_until_safe_to_stop((index + 1) % VALIDATOR_COUNT);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wipes_gated_on_voting_without_missing_blocks_lose_nothing() {
    check_wipes_in_turn(|network, index| {
        network.wait_for_metric(index, "morrow_voting", 1.0);
        network.wait_for_metric(index, "morrow_missing_blocks", 0.0);
    })
    .await;
}

/// The shortest retention period of a configuration is an hour, so this prunes through the library.
fn prune_to_duplicate_window(network: &TestNetwork, index: usize) -> u64 {
    let disk = FileDisk::open(network.get_path(index, "data")).unwrap();
    let options = Options {
        retention_ms: Some(1),
        ..Options::default()
    };
    let validator = ValidatorIndex(index as u16);
    let opened = morrow_storage::open(disk, &network.get_network(), validator, options).unwrap();
    opened.reader.get_first_height().0
}

#[test]
fn wiped_validator_reports_history_that_its_peers_have_pruned() {
    let start_ms = get_unix_ms();
    let mut network = TestNetwork::start(&["--transfer-lifetime-ms", "1000"]);
    let prunable_ms = get_unix_ms() + MAX_ID_LEAD_MS + 4_000;
    wait_until("blocks have left the duplicate window", || {
        get_unix_ms() > prunable_ms
    });
    let mut first_height = u64::MAX;
    for index in 0..3 {
        network.stop_validator(index, Signal::TERM);
        first_height = first_height.min(prune_to_duplicate_window(&network, index));
        network.start_validators(index..index + 1);
    }
    assert!(first_height > 1);

    restart_with_empty_disk(&mut network, 3);
    network.wait_for_log(3, "every peer has pruned");
    // Only one peer may hold its oldest blocks, which allows a restart and no wipe.
    for name in ["morrow_whole", "morrow_safe_to_stop"] {
        network.wait_for_metric(3, name, 1.0);
    }
    let pruned_count = network.get_metric(3, "morrow_peer_pruned_blocks");
    assert_eq!(pruned_count as u64, first_height - 1);
    assert_eq!(network.run_status_command(3)["first_height"], first_height);

    let fields = create_fields(&SigningKey::from_seed([7; 32]), start_ms, 0);
    let output = network.run_client(&format!(
        "receipt --genesis genesis.json --node http://{} --sender {} --id {} --json",
        network.get_address(3, 1),
        fields.sender,
        fields.id
    ));
    assert_failure(&output, 1, "the validator has pruned the blocks");
}
