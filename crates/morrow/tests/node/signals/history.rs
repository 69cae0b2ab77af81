//! A wipe that `/safez` allows loses no history.

use std::sync::Arc;

use morrow_api::proto::ListTransfersRequest;
use morrow_client::Connector;
use morrow_crypto::PublicKey;
use morrow_types::{Configuration, Genesis, Height, LogPosition};
use rustix::process::Signal;

use super::recovery::restart_with_empty_disk;
use crate::epochs::Operators;
use crate::support::*;

#[test]
fn validator_with_the_longest_retention_may_restart_but_not_wipe() {
    let mut network = TestNetwork::initialize(&[]);
    for index in 1..VALIDATOR_COUNT {
        network.edit_config(index, |config| config.retention_hours = "1".parse().ok());
    }
    network.start_validators(0..VALIDATOR_COUNT);
    network.wait_for_probe_failure(0, "/safez", "0 of 2 required peers keep all blocks");
    let get_code = |path| network.get_http(0, path).unwrap().0;
    wait_until("a restart is safe", || {
        get_code("/safez?operation=restart") == 200
    });
    assert_eq!(get_code("/safez?operation=reboot"), 400);
    network.wait_until_safe_to_stop(1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_validator_fetches_earlier_handovers_and_restarts_in_the_latest_epoch() {
    let mut operators = Operators::start_network();
    for _ in 0..3 {
        let change = operators.current.create_change();
        let threshold = operators.current.threshold.clone();
        (operators.activate_under_load(Arc::new(Configuration { change, threshold }))).await;
    }
    restart_with_empty_disk(&mut operators.network, 0);
    operators.network.wait_until_safe_to_stop(0);
    for index in 0..VALIDATOR_COUNT {
        (operators.network).stop_validator(index, Signal::KILL);
    }
    let command = operators.network.create_validator_command(0);
    operators.network.spawn(0, command);
    operators.network.wait_for_metric(0, "morrow_epoch", 3.0);
    operators.network.start_validators(1..VALIDATOR_COUNT);
    let (genesis, verifier) = Genesis::load(&operators.network.get_genesis_path()).unwrap();
    let (network, connector) = (genesis.to_network(), operators.connect(0));
    for epoch in [Some(1), Some(2), None] {
        let handover = connector.get_handover(epoch, &network, &verifier).await;
        assert_eq!(handover.unwrap().unwrap().get_epoch(), epoch.unwrap_or(3));
    }
}

#[test]
fn change_that_removes_the_only_member_with_old_blocks_is_refused() {
    let mut network = start_pruned_network(4);
    let output = network.run_client("reconfigure rehearse --directory . --remove 4");
    assert_failure(&output, 1, "only a removed member stores heights 1 to");
    network.stop_validator(4, Signal::TERM);
    let output = network.run_client("reconfigure rehearse --directory . --remove 4");
    assert_failure(&output, 1, "member 4 does not answer");
}

#[test]
fn faulty_copy_of_the_last_blocks_is_unsafe_until_it_is_copied_again() {
    let mut network = start_pruned_network(4);
    let path = "/safez?operation=restart";
    network.stop_validator(4, Signal::TERM);
    network.run_script("mv validator-4 original && cp -a original validator-4 && truncate -s 100 validator-4/data/data-0000000000.log");
    network.start_validators(4..5);
    network.wait_for_probe_failure(4, path, "damaged copy");
    network.stop_validator(4, Signal::TERM);
    network.run_script("rm -r validator-4 && cp -a original validator-4");
    network.start_validators(4..5);
    wait_until("a restart is safe", || {
        (network.get_http(4, path)).is_some_and(|(code, _)| code == 200)
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_timestamps_of_pruned_blocks_are_fetched_again() {
    let mut network = start_pruned_network(5);
    network.wait_until_safe_to_stop(0);
    // A wiped validator has them only in this file.
    restart_with_empty_disk(&mut network, 0);
    network.wait_until_safe_to_stop(0);
    network.stop_validator(0, Signal::TERM);
    network.run_script("rm validator-0/data/timestamps.bin");
    network.start_validators(0..1);
    network.wait_until_ready(0);
    let read_timestamp_ms = async |index| {
        let url = format!("http://{}", network.get_address(index, 1));
        let range = LogPosition::from_height(Height(1))..LogPosition::END;
        let request = ListTransfersRequest {
            is_timestamp_only: true,
            ..ListTransfersRequest::new(&PublicKey([9; 32]), range, true)
        };
        let mut channel = Connector::new(&url, None).unwrap().open_channel();
        let response = channel.list_transfers(request).await.unwrap();
        response.into_inner().start_timestamp_ms
    };
    let expected_ms = read_timestamp_ms(1).await;
    assert!(expected_ms > 0);
    let wait_for_timestamp = async {
        while read_timestamp_ms(0).await != expected_ms {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_timestamp)
        .await
        .unwrap();
}

#[test]
fn new_key_pays_after_every_validator_was_wiped_with_pruned_history() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "10000"]);
    network.start_with_retention();
    wait_until("every validator has pruned", || {
        (0..VALIDATOR_COUNT).all(|index| network.get_metric(index, "morrow_first_height") > 1.0)
    });
    for index in 0..VALIDATOR_COUNT {
        network.wait_until_safe_to_stop(index);
        restart_with_empty_disk(&mut network, index);
        network.wait_until_safe_to_stop(index);
    }
    let account = network.read_output("keygen --output new.key");
    network.read_output(&format!(
        "submit --directory . --key new.key --reference first --receiver {} --amount 1 --currency EUR --timeout 120",
        account.trim()
    ));
}

#[test]
fn validator_is_unsafe_to_restart_until_it_has_fetched_the_sender_index() {
    let mut network = start_pruned_network(5);
    network.stop_validator(0, Signal::TERM);
    // Directories with the names of its temporary files fail every download from height 1 on.
    network.run_script(
        "cd validator-0/data && rm senders-* && seq -f senders-0000000001-%010.0f.bin.tmp 9999 | xargs mkdir",
    );
    network.start_validators(0..1);
    let path = "/safez?operation=restart";
    network.wait_for_probe_failure(0, path, "still fetching the sender index");
    network.run_script("rmdir validator-0/data/senders-0000000001-*.tmp");
    wait_until("a restart is safe", || {
        network
            .get_http(0, path)
            .is_some_and(|(code, _)| code == 200)
    });
}

/// Member 4 is stopped so that members 1 to 3 cannot fetch the index again before the handover.
#[test]
fn change_is_refused_if_index_holders_are_wiped_after_its_proposal() {
    let mut network = start_pruned_network(5);
    // `propose` must not find older blocks on member 4 than on member 0, which stops pruning.
    network.stop_validator(0, Signal::TERM);
    network.edit_config(0, |config| config.retention_hours = None);
    network.start_validators(0..1);
    wait_until("member 4 has pruned as far as member 0", || {
        network.get_metric(4, "morrow_first_height") >= network.get_metric(0, "morrow_first_height")
    });
    network.read_output("reconfigure rehearse --directory . --remove 4 --no-submit");

    for index in 1..5 {
        network.stop_validator(index, Signal::TERM);
    }
    network.run_script("rm validator-[123]/data/senders-*");
    network.start_validators(1..4);
    let output =
        network.run_client("reconfigure submit --directory . --channel changes/1-1 --wait 90");
    assert_failure(&output, 1, "--allow-history-loss");
    network
        .read_output("reconfigure submit --directory . --channel changes/1-1 --allow-history-loss");
}

#[test]
fn removed_member_with_all_blocks_does_not_hide_a_lack_of_index_holders() {
    let mut network = TestNetwork::start(&["--transfer-lifetime-ms", "1000"]);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 3 --no-submit");
    for index in 0..3 {
        network.stop_validator(index, Signal::TERM);
        network.edit_config(index, |config| {
            config.retention_hours = "0.001".parse().ok()
        });
    }
    network.start_validators(0..3);
    wait_until("the remaining members have pruned", || {
        (0..3).all(|index| network.get_metric(index, "morrow_first_height") > 1.0)
    });
    for index in 1..3 {
        network.stop_validator(index, Signal::TERM);
    }
    // Members 0 and 3 hold the index now, and only member 0 is certain to hold it afterwards.
    let output = network.run_client("reconfigure submit --directory . --channel changes/1-1");
    assert_failure(&output, 1, "sender index");
}

#[test]
fn safe_change_of_a_pruned_network_is_submitted_through_one_node() {
    let mut network = start_pruned_network(5);
    network.stop_validator(0, Signal::TERM);
    network.edit_config(0, |config| config.retention_hours = None);
    network.start_validators(0..1);
    wait_until("member 4 has pruned as far as member 0", || {
        network.get_metric(4, "morrow_first_height") >= network.get_metric(0, "morrow_first_height")
    });
    network.read_output("reconfigure rehearse --directory . --remove 4 --no-submit");
    let submit = format!(
        "reconfigure submit --genesis genesis.json --channel changes/1-1 {}",
        network.get_node_flag(1)
    );

    // Members that are down are no holders, although member 1 still has their last claims.
    for index in [0, 2, 3] {
        network.stop_validator(index, Signal::TERM);
        network.wait_for_status_field(1, &format!("/peers/{index}/is_healthy"), false.into());
    }
    assert_failure(&network.run_client(&submit), 1, "sender index");
    network.start_validators([0, 2, 3].into_iter());
    wait_until("member 1 accepts the change", || {
        network.run_client(&submit).status.success()
    });
}

/// Starts five validators, and waits until the first `pruning_count` of them have pruned blocks.
fn start_pruned_network(pruning_count: usize) -> TestNetwork {
    let mut network =
        TestNetwork::initialize(&["--transfer-lifetime-ms", "1000", "--validators", "5"]);
    for index in 0..pruning_count {
        network.edit_config(index, |config| {
            config.retention_hours = "0.001".parse().ok()
        });
    }
    network.start_validators(0..5);
    wait_until("the validators with a period have pruned", || {
        (0..pruning_count).all(|index| network.get_metric(index, "morrow_first_height") > 1.0)
    });
    network
}
