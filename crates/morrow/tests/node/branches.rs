//! Copied data directories, and the branches that a recovery from them abandons.

use morrow_ceremony::reconfigure::RunningNetwork;
use morrow_client::Connector;
use morrow_types::Genesis;
use rustix::process::Signal;

use crate::observer::OBSERVER;
use crate::support::*;

fn stop_validators(network: &mut TestNetwork) {
    for index in 0..4 {
        assert!(network.stop_validator(index, Signal::TERM).success());
    }
}

fn move_validators(network: &mut TestNetwork) {
    stop_validators(network);
    network.run_script(
        "for data in validator-?/data; do cp -a $data copy && rm -r $data && mv copy $data; done",
    );
    network.start_validators(0..4);
}

fn recover_from_genesis(network: &mut TestNetwork) {
    network.run_script("rm -r validator-?/data");
    for index in 0..4 {
        let mut command = network.create_validator_command(index);
        command.arg("--accept-lost-votes");
        network.spawn(index, command);
    }
    (0..4).for_each(|index| network.wait_until_ready(index));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn network_resumes_after_every_data_directory_is_copied() {
    let mut network = TestNetwork::start(&[]);
    let height = get_max_height(&network.submit_transfers(5, 0).await);
    let blocks = network.read_blocks(0, height);
    move_validators(&mut network);
    network.submit_transfers(5, 0).await;
    assert!(network.read_blocks(3, height) == blocks);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_with_abandoned_blocks_stores_no_other_branch_and_exits() {
    let mut network = TestNetwork::start(&[]);
    network.start_observer("");
    network.wait_until_observer_is_whole(1);
    network.stop_validator(OBSERVER, Signal::TERM);
    let later_height = get_max_height(&network.submit_transfers(1, 0).await) + 1;
    stop_validators(&mut network);
    recover_from_genesis(&mut network);
    network.read_blocks(0, later_height);

    network.read_output(&format!(
        "archive export --data-directory validator-0/data --genesis genesis.json --from-height {later_height} --output later"
    ));
    let import = format!(
        "observe --directory . --data-directory observer --import later --from-height {later_height} --to-height {later_height}"
    );
    assert_failure(&network.run_client(&import), 1, "are on different branches");

    // With itself as its only source, the observer keeps serving the abandoned blocks.
    let [stale, first, second] = [OBSERVER, 0, 1].map(|index| network.get_node_flag(index));
    network.start_observer(&stale);
    network.read_output(&format!(
        "observe --genesis genesis.json {stale} {first} {second} --data-directory new --to-height {later_height}"
    ));
    network.stop_validator(OBSERVER, Signal::TERM);
    network.start_observer("");
    assert_eq!(network.wait_for_exit(OBSERVER).code(), Some(1));
    assert!((network.read_log(OBSERVER)).contains("the sources have abandoned the stored block"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_that_was_paused_during_a_recovery_takes_no_abandoned_block() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("observe --directory . --data-directory stale --to-height 3");
    stop_validators(&mut network);
    let sources = [TWIN, 0, 1].map(|index| network.get_node_flag(index));
    network.start_observer(&sources.join(" "));
    network.wait_for_log(OBSERVER, "block stream failed");
    network.signal_validator(OBSERVER, Signal::STOP);
    recover_from_genesis(&mut network);
    let expected = network.read_blocks(0, 3);

    // The first source follows only itself, so it keeps serving the abandoned blocks.
    let line = format!(
        "observe --directory . --data-directory stale --listen {} {}",
        network.get_address(TWIN, 1),
        sources[0]
    );
    let command = network.create_client_command(&line);
    network.spawn_with_log(TWIN, command, std::process::Stdio::null());
    assert!(network.read_blocks(TWIN, 3) != expected);
    network.signal_validator(OBSERVER, Signal::CONT);
    assert!(network.read_blocks(OBSERVER, 3) == expected);
}

/// Returns a network that has resumed from genesis, and whose observer serves an abandoned epoch 1.
fn serve_abandoned_handover() -> TestNetwork {
    let mut network = TestNetwork::start(&[]);
    network.run_script("for id in 0 1 2 3; do cp -p validator-$id/validator.key $id.key; done");
    network.read_output("reconfigure rehearse --directory .");
    network.wait_for_metric(0, "morrow_epoch", 1.0);
    let height = network.get_metric(0, "morrow_durable_height") + 1.0;
    network.read_output(&format!(
        "observe --directory . --data-directory observer --to-height {height}"
    ));
    stop_validators(&mut network);
    network.run_script("for id in 0 1 2 3; do mv $id.key validator-$id/validator.key; done");
    recover_from_genesis(&mut network);
    network.start_observer(&network.get_node_flag(OBSERVER));
    wait_until("the observer serves the abandoned handover", || {
        fetch_epoch(&network, &[OBSERVER]) == Ok(1)
    });
    network
}

/// Returns the epoch that `reconfigure` takes from the nodes at `indexes`, or its error.
fn fetch_epoch(network: &TestNetwork, indexes: &[usize]) -> Result<u64, String> {
    let (genesis, verifier) = Genesis::load(&network.get_genesis_path()).unwrap();
    let urls = indexes
        .iter()
        .map(|index| format!("http://{}", network.get_address(*index, 1)));
    let connectors = urls
        .map(|url| Connector::new(&url, None).unwrap())
        .collect();
    let configuration = RunningNetwork {
        genesis,
        verifier,
        connectors,
    }
    .fetch_configuration();
    (configuration.map(|it| it.change.epoch)).map_err(|error| format!("{error:#}"))
}

#[test]
fn reconfigure_ignores_the_handover_of_an_abandoned_branch() {
    let network = serve_abandoned_handover();
    assert_eq!(fetch_epoch(&network, &[OBSERVER, 0, 1, 2, 3]), Ok(0));
}

#[test]
fn reconfigure_refuses_a_disputed_handover_while_no_branch_has_a_majority() {
    let mut network = serve_abandoned_handover();
    stop_validators(&mut network);
    network.spawn(0, network.create_validator_command(0));
    // A call ignores a node that answers a second after the other, so it may have to be repeated.
    wait_until("the handover is refused", || {
        fetch_epoch(&network, &[OBSERVER, 0]).is_err_and(|it| it.contains("different branches"))
    });
}
