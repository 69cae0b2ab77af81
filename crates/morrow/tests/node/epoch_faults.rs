//! What a handover waits for, and who may read the log, when not every member cooperates.

use std::fs;
use std::sync::Arc;

use morrow_api::proto;
use morrow_crypto::SigningKey;
use morrow_keys::save_epoch_keys;
use morrow_node::Config;
use morrow_types::Configuration;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::epochs::{JOINER, Operators};
use crate::support::*;

impl TestNetwork {
    /// Returns the value at the JSON `pointer` in the status of member `id`, or null.
    fn read_status_field(&self, id: usize, pointer: &str) -> Value {
        let body = self.get_http(id, "/status.json").unwrap_or_default().1;
        let report: Value = serde_json::from_str(&body).unwrap_or_default();
        report["status"]
            .pointer(pointer)
            .cloned()
            .unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_for_status_field(&self, id: usize, pointer: &str, expected: Value) {
        wait_until(&format!("{pointer} of member {id} is {expected}"), || {
            self.read_status_field(id, pointer) == expected
        });
    }

    #[track_caller]
    pub fn wait_for_more_blocks(&self, id: usize, count: u32) {
        let get_height = || self.get_metric(id, "morrow_durable_height");
        let target = get_height() + f64::from(count);
        wait_until("the log has grown", || get_height() >= target);
    }
}

impl Operators {
    async fn submit_change(&self, configuration: &Arc<Configuration>, skipped: &[u16]) {
        let package = self.sign_package(configuration, skipped);
        self.connect(1).submit_package(&package).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopped_member_delays_the_handover_until_a_quorum_skips_it() {
    let mut operators = Operators::start_network();
    let configuration = operators.prepare_replacement();
    let network = &mut operators.network;
    network.stop_validator(3, Signal::KILL);
    network.spawn(JOINER, network.create_validator_command(JOINER));
    operators.submit_change(&configuration, &[]).await;
    let network = &operators.network;
    network.wait_for_status_field(2, "/packages/0/unprepared", json!([3]));
    network.wait_for_more_blocks(2, 120);
    assert_eq!(network.get_metric(2, "morrow_epoch"), 0.0);

    operators.submit_change(&configuration, &[3]).await;
    let network = &mut operators.network;
    network.wait_for_status_field(2, "/unconfirmed_members", json!([3]));
    network.submit_transfers(1, 0).await;

    // While no peer can prove the handover, only the flag keeps member 3 from voting in epoch 0.
    let peers = [0, 1, 2, JOINER];
    peers
        .iter()
        .for_each(|id| network.signal_validator(*id, Signal::STOP));
    let mut command = network.create_validator_command(3);
    command.args(["--min-epoch", "1"]);
    network.spawn(3, command);
    network.wait_for_status_field(3, "/participation", json!("below-min-epoch"));
    assert_eq!(network.read_status_field(3, "/voting/state"), "following");
    peers
        .iter()
        .for_each(|id| network.signal_validator(*id, Signal::CONT));
    network.wait_until_safe_to_stop(3);
    network.wait_for_metric(2, "morrow_unconfirmed_members", 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joiner_without_a_vote_log_is_not_prepared_and_names_no_leader() {
    let mut operators = Operators::start_network();
    let configuration = operators.prepare_replacement();
    let network = &mut operators.network;
    fs::remove_dir_all(network.get_path(JOINER, "data")).unwrap();
    network.spawn(JOINER, network.create_validator_command(JOINER));
    operators.submit_change(&configuration, &[]).await;
    let network = &operators.network;
    network.wait_for_status_field(JOINER, "/has_history", json!(true));
    network.wait_for_more_blocks(1, 20);
    assert_eq!(
        network.read_status_field(JOINER, "/packages/0/preparation"),
        "lost-votes"
    );
    let status = operators.connect(JOINER).get_status().await.unwrap();
    assert_eq!(
        (status.epoch, status.leader, &*status.participation),
        (0, None, "joiner")
    );

    operators
        .submit_change(&configuration, &[JOINER as u16])
        .await;
    operators.network.wait_until_safe_to_stop(JOINER);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_is_unsafe_while_the_next_epoch_has_no_spare_member_and_preparation_is_withdrawn() {
    let mut operators = Operators::start_network();
    let mut configuration = operators.prepare_replacement();
    Arc::make_mut(&mut configuration).change.activation_ms = u64::MAX / 2;
    operators.network.wait_until_safe_to_stop(1);
    operators
        .submit_change(&configuration, &[JOINER as u16])
        .await;
    let network = &mut operators.network;
    wait_until("/safez names the skipped joiner", || {
        let response = network.get_http(1, "/safez");
        response.is_some_and(|(code, reason)| code == 503 && reason.contains("absent from it: [4]"))
    });
    network.spawn(JOINER, network.create_validator_command(JOINER));
    network.wait_for_status_field(1, "/packages/0/skipped", json!([]));
    network.wait_until_safe_to_stop(1);

    // Without recent blocks, the joiner cannot tell that it still holds the whole log.
    for id in [2, 3] {
        network.stop_validator(id, Signal::KILL);
    }
    network.wait_for_status_field(JOINER, "/packages/0/preparation", json!("missing-blocks"));
    network.wait_for_status_field(1, "/packages/0/skipped", json!([JOINER]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_member_reads_no_later_block_from_a_wiped_validator() {
    let mut operators = Operators::start_network();
    let configuration = operators.prepare_replacement();
    let network = &mut operators.network;
    network.stop_validator(0, Signal::KILL);
    network.spawn(JOINER, network.create_validator_command(JOINER));
    operators.submit_change(&configuration, &[]).await;
    operators.network.wait_until_safe_to_stop(JOINER);
    let later_height = get_max_height(&operators.network.submit_transfers(1, 0).await);
    let next = Arc::new(Configuration {
        change: configuration.create_change(),
        threshold: configuration.threshold.clone(),
    });
    operators.current = configuration;
    operators.submit_change(&next, &[]).await;

    let network = &mut operators.network;
    network.wait_for_metric(1, "morrow_epoch", 2.0);
    network.spawn(0, network.create_validator_command(0));
    network.stop_validator(1, Signal::KILL);
    fs::remove_dir_all(network.get_path(1, "data")).unwrap();
    network.start_validators(1..2);
    network.wait_for_more_blocks(1, 50);
    assert!(network.get_metric(0, "morrow_durable_height") < later_height as f64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joiner_of_an_abandoned_change_reads_nothing_under_another_joiners_id() {
    let mut operators = Operators::start_network();
    let mut rival = operators.prepare_replacement();
    let network = &mut operators.network;
    network.spawn(JOINER, network.create_validator_command(JOINER));
    Arc::make_mut(&mut rival).change.members[3].identity =
        SigningKey::from_seed([5; 32]).public_key();
    operators.submit_change(&rival, &[]).await;
    let network = &operators.network;
    network.wait_for_metric(JOINER, "morrow_durable_height", 0.0);
    network.wait_for_more_blocks(1, 50);
    assert_eq!(network.get_metric(JOINER, "morrow_durable_height"), 0.0);
    assert_eq!(network.get_metric(JOINER, "morrow_pending_changes"), 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn identity_of_an_unsubmitted_change_receives_no_batch() {
    let mut operators = Operators::start_network();
    operators.identities[3] = SigningKey::from_seed([6; 32]);
    let mut change = operators.current.create_change();
    change.members[3].identity = operators.identities[3].public_key();
    let (configuration, keys) = operators.deal_fresh_key(change);
    let network = &mut operators.network;
    for id in [0, 3] {
        network.stop_validator(id, Signal::TERM);
        let config = Config::load(&network.get_path(id, "config.toml")).unwrap();
        save_epoch_keys(&config.to_key_directory(), &configuration, &keys[id]).unwrap();
    }
    network.start_validators(0..1);

    // Without a quorum, member 0 admits the identity that only its own key file lists.
    fs::remove_file(network.get_path(3, "validator.key")).unwrap();
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_metric(3, "morrow_epoch", 0.0);
    network.stop_validator(2, Signal::KILL);
    let network = &operators.network;
    network.wait_for_metric(3, "morrow_connected_peers", 1.0);
    let count_batches = |id| {
        let series = r#"morrow_peer_messages_total{direction="received",kind="batch"}"#;
        network.get_metric(id, series).max(0.0)
    };
    let transfer = network.create_transfers(1, 0).remove(0);
    let request = proto::SubmitRequest {
        transfer: transfer.to_bytes(),
    };
    let mut channel = operators.connect(0).open_channel();
    tokio::spawn(async move { channel.submit(request).await });
    wait_until("member 1 has the batch", || count_batches(1) > 0.0);
    network.signal_validator(0, Signal::TERM);
    network.wait_for_metric(3, "morrow_connected_peers", 0.0);
    assert_eq!(count_batches(3), 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_that_has_finalized_the_handover_does_not_confirm_the_old_epoch() {
    let (mut operators, shim) = (
        Operators::start_network(),
        crate::disk_shim::DiskShim::compile(),
    );
    let configuration = operators.prepare_replacement();
    let network = &mut operators.network;
    network.stop_validator(2, Signal::TERM);
    network.spawn(
        2,
        shim.inject_blocking(network.create_validator_command(2), "sync", "epochs"),
    );
    network.wait_until_ready(2);
    // The handover waits for the joiner, and member 2 then cannot store it.
    let package = operators.sign_package(&configuration, &[]);
    operators.connect(2).submit_package(&package).await.unwrap();
    shim.create_trigger();
    let network = &mut operators.network;
    network.spawn(JOINER, network.create_validator_command(JOINER));
    shim.wait_until_blocked();
    let request = morrow_api::proto::GetStatusRequest {
        nonce: vec![0; 32].into(),
    };
    let status = operators
        .connect(2)
        .open_channel()
        .get_status(request)
        .await
        .unwrap()
        .into_inner();
    assert_eq!((status.epoch, status.signature.unwrap().epoch), (0, 1));
}
