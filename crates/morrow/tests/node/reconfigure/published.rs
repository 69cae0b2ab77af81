//! Changes that validators carry out after one proposal and the admins' approvals.

use std::io::Read;
use std::process::Stdio;

use morrow_dkg::ChangeFile;
use morrow_types::MemberId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{TestNetwork, assert_failure, wait_until};

impl TestNetwork {
    /// Returns the digest of the change.
    pub fn publish_change(&self, proposer: usize, flags: &str) -> String {
        let text = self.run_members(
            proposer..proposer + 1,
            &format!("propose --directory . {flags}"),
        );
        text.split_once("Digest: ").unwrap().1.trim().to_owned()
    }

    pub fn approve_digest(&self, ids: std::ops::Range<usize>, digest: &str) {
        self.run_members(ids, &format!("approve --directory . --digest {digest}"));
    }

    #[track_caller]
    pub(super) fn wait_until_unready(&self, expected: Value) {
        wait_until("only the expected members are not ready", || {
            self.run_json("reconfigure status --directory .")[0]["missing_readiness"] == expected
        });
    }

    /// Writes the card of member 4 to `4.json`, and returns its confirmation code.
    fn write_joiner_card(&self) -> String {
        let address = self.get_address(4, 0);
        self.read_output(&format!(
            "reconfigure join --genesis genesis.json --address {address} --output validator-4"
        ));
        let line = format!("card --directory . --output 4.json --name joiner --address {address}");
        let text = self.run_members(4..5, &line);
        text.split_once("confirmation code: ")
            .unwrap()
            .1
            .trim()
            .to_owned()
    }

    pub fn wait_for_durable_epoch(&self, epoch: u64) {
        self.read_output(&format!(
            "reconfigure wait --directory . --epoch {epoch} --timeout 120"
        ));
    }

    fn list_ceremonies(&self, id: usize) -> Vec<String> {
        let entries = self
            .get_path(id, "ceremonies")
            .read_dir()
            .into_iter()
            .flatten();
        entries
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn member_whose_admin_has_not_approved_deals_nothing_and_gets_its_share_after_the_handover() {
    let mut network = TestNetwork::start(&[]);
    let digest = network.publish_change(1, "--refresh");
    // Member 0 would coordinate the first round.
    network.approve_digest(1..4, &digest);
    network.wait_until_unready(json!([0]));
    assert!(network.list_ceremonies(0).is_empty());
    network.stop_validator(0, Signal::KILL);
    network.run_members(
        1..3,
        &format!("skip --directory . --digest {digest} --members 0"),
    );
    assert_eq!(
        network.run_json("reconfigure status --directory .")[0]["stage"],
        "readiness"
    );
    network.run_members(
        3..4,
        &format!("skip --directory . --digest {digest} --members 0"),
    );
    network.wait_for_durable_epoch(1);

    network.terminate_validators(1..4);
    network.start_validators(0..4);
    network.wait_for_log(0, "Wrote the share of member 0 for epoch 1");
    network.wait_until_only_current_secrets_remain(0);
    network.stop_validator(3, Signal::KILL);
    network.submit_transfers(1, 0).await;

    let digest = network.publish_change(0, "--refresh --card-timeout 15");
    network.approve_digest(0..3, &digest);
    network.wait_until_unready(json!([3]));
    network.run_members(
        0..3,
        &format!("skip --directory . --digest {digest} --members 3"),
    );
    network.wait_for_durable_epoch(2);
    wait_until("the superseded ceremony is deleted", || {
        network.list_ceremonies(0) == [format!("2-{digest}")]
    });
}

#[test]
fn change_waits_for_the_backup_and_survives_crashes_and_its_withdrawal() {
    let mut network = TestNetwork::start(&[]);
    let backup = network.directory.path().join("backup");
    let script = format!(
        "cp -R \"$MORROW_KEY_DIRECTORY/epochs\" {}/epochs",
        backup.display()
    );
    network.edit_config(2, |config| {
        config.backup_command = ["sh", "-c", &script].map(String::from).into()
    });
    let digest = network.publish_change(0, "--refresh");
    network.approve_digest(0..4, &digest);
    wait_until("the ceremony starts", || {
        !network.list_ceremonies(3).is_empty()
    });
    for id in 0..4 {
        network.stop_validator(id, Signal::KILL);
    }
    network.start_validators(0..4);
    network.wait_for_log(2, "backup_command failed");
    network.wait_until_unready(json!([2]));

    network.publish_change(0, "--lane-weight 1=2");
    wait_until("a ready member publishes the change again", || {
        network.run_json("reconfigure status --directory .").len() == 2
    });
    std::fs::create_dir(&backup).unwrap();
    network.wait_for_durable_epoch(1);
    network.run_script("cmp backup/epochs/*/validator.key validator-2/epochs/*/validator.key");
}

/// No member can publish the withdrawn change again before its handover.
#[test]
fn skipped_member_gets_its_share_although_every_other_has_proposed_another_change() {
    let mut network = TestNetwork::start(&[]);
    let activation_time = std::time::SystemTime::now() + std::time::Duration::from_secs(30);
    let time = humantime::format_rfc3339_seconds(activation_time);
    let digest = network.publish_change(1, &format!("--refresh --activation-time {time}"));
    network.stop_validator(0, Signal::KILL);
    network.approve_digest(1..4, &digest);
    network.wait_until_unready(json!([0]));
    network.run_members(
        1..4,
        &format!("skip --directory . --digest {digest} --members 0"),
    );
    (1..4).for_each(|id| {
        network.wait_for_status_field(id, "/packages/0/preparation", "prepared".into())
    });
    for id in 1..4 {
        network.publish_change(id, &format!("--lane-weight {id}=2"));
    }
    network.terminate_validators(1..4);
    network.start_validators(1..4);
    network.wait_for_durable_epoch(1);
    network.start_validators(0..1);
    network.wait_for_log(0, "Wrote the share of member 0 for epoch 1");
}

#[test]
fn admin_refuses_a_card_whose_secret_its_validator_lacks() {
    let network = TestNetwork::start(&[]);
    let digest = network.publish_change(0, "--refresh");
    network.run_script("rm validator-1/cards/*");
    network.assert_member_failure(
        1,
        &format!("approve --directory . --digest {digest}"),
        "it is forged or its secret is lost",
    );
    let replacement = network.publish_change(0, "--lane-weight 1=2");
    network.assert_member_failure(
        2,
        &format!("approve --directory . --digest {digest}"),
        "is not pending",
    );
    network.approve_digest(0..4, &replacement);
    network.wait_for_durable_epoch(1);
    assert!((0..4).all(|id| network.list_ceremonies(id).is_empty()));
}

#[test]
fn new_admin_key_must_sign_the_member_record_before_the_handover() {
    let network = TestNetwork::start(&[]);
    let publish = "member publish --directory . --config validator-1/config.toml";
    network.read_output(&format!(
        "{publish} --address {}",
        network.get_address(1, 0)
    ));
    let text = network.run_members(1..2, "card --directory . --new-identity --output 1.json");
    let code = text.split_once("confirmation code: ").unwrap().1.trim();
    let digest = network.publish_change(0, "1.json");
    network.approve_digest(0..4, &format!("{digest} --confirm {code}"));
    network.wait_for_log(1, "the next admin key has signed no member record");
    network.wait_until_unready(json!([1]));
    network.wait_for_metric(0, "morrow_unprepared_members", 1.0);
    assert_eq!(network.get_metric(0, "morrow_pending_changes"), 1.0);
    assert!(
        network
            .get_metric(0, "morrow_change_activation_timestamp_seconds")
            .is_finite()
    );
    let report: Value =
        serde_json::from_str(&network.get_http(0, "/status.json").unwrap().1).unwrap();
    assert_eq!(report["unsubmitted_changes"][0]["unready"], json!([1]));
    network.read_output(&format!("{publish} --next-admin-key"));
    network.wait_for_durable_epoch(1);
    assert_eq!(
        network.run_json("member list --directory .")[1]["record"]["address"],
        network.get_address(1, 0)
    );
    assert_eq!(
        network.run_json("member list --directory .")[1]["record"]["version"],
        1
    );
}

#[test]
fn next_record_inherits_nothing_and_never_silently_reverts_the_current_one() {
    let network = TestNetwork::start(&[]);
    let publish = "member publish --directory . --config validator-1/config.toml";
    let address = network.get_address(1, 0);
    network.read_output(&format!(
        "{publish} --address 127.0.0.1:1 --api-url http://127.0.0.1:2"
    ));
    // This change keeps the admin key, and has the later activation time.
    let scheduled = network.publish_change(
        2,
        "--lane-weight 2=2 --activation-time 2090-01-01T00:00:00Z",
    );
    network.approve_digest(0..4, &scheduled);
    network.read_output("keygen --output admin.key");
    let text = network.run_members(
        1..2,
        "card --directory . --admin-key admin.key --output 1.json",
    );
    let code = text.split_once("confirmation code: ").unwrap().1.trim();
    let flags = format!("{} --confirm {code}", network.publish_change(0, "1.json"));
    network.approve_digest(1..4, &flags);

    let publish_next =
        "member publish --directory . --member 1 --admin-key admin.key --next-admin-key";
    assert_failure(&network.run_client(publish_next), 2, "--api-url");
    network.read_output(&format!(
        "{publish_next} --address 127.0.0.1:1 --api-url http://127.0.0.1:2"
    ));
    let edit = format!("--address {address} --api-url=");
    assert_failure(
        &network.run_client(&format!("{publish} {edit}")),
        1,
        "is in effect, but only until the handover",
    );
    let read_record = || network.run_json("member list --directory .")[1]["record"].take();
    assert_eq!(read_record()["address"], address);
    network.read_output(&format!("{publish_next} {edit}"));
    network.read_output(publish);
    network.approve_digest(0..1, &flags);
    network.wait_for_durable_epoch(1);
    let record = read_record();
    assert_eq!(
        [&record["address"], &record["api_url"]],
        [&json!(address), &Value::Null]
    );
}

#[test]
fn record_version_exceeds_those_of_every_earlier_epoch_and_generation() {
    let mut network = TestNetwork::start(&[]);
    let publish_record = |network: &TestNetwork, member: usize| {
        let address = network.get_address(member, 0);
        network.read_output(&format!(
            "member publish --directory . --config validator-{member}/config.toml --address {address}"
        ));
        network.run_json("member list --directory .")[member]["record"]["version"]
            .as_u64()
            .unwrap()
    };
    assert_eq!([(); 2].map(|()| publish_record(&network, 0)), [1, 2]);
    network.approve_digest(0..4, &network.publish_change(0, "--lane-weight 1=2"));
    network.wait_for_durable_epoch(1);
    // No validator holds an earlier record of members 1 and 2, as if each had been lost.
    let first_version = publish_record(&network, 1);
    assert!(first_version > 2);
    let last_version = publish_record(&network, 1);
    assert_eq!(last_version, first_version + 1);
    network.stop_founders(Signal::TERM);
    network.start_new_generation();
    assert!(publish_record(&network, 2) > last_version);
}

#[test]
fn skipped_member_repeats_its_failed_backup_after_the_handover() {
    let network = TestNetwork::start(&[]);
    let marker = network.directory.path().join("backup/done");
    network.edit_config(3, |config| {
        config.backup_command = vec!["touch".into(), marker.display().to_string()]
    });
    let digest = network.publish_change(0, "--refresh");
    network.approve_digest(0..4, &digest);
    network.wait_for_log(3, "backup_command failed");
    network.wait_until_unready(json!([3]));
    network.run_members(
        0..3,
        &format!("skip --directory . --digest {digest} --members 3"),
    );
    network.wait_for_durable_epoch(1);
    network.wait_until_only_current_secrets_remain(3);
    network.run_script("mkdir backup");
    wait_until("the backup succeeds", || marker.exists());
}

#[test]
fn member_that_has_lost_its_key_files_receives_a_share_like_a_joiner() {
    replace_lost_keys("validator.key");
}

#[test]
fn member_that_has_lost_its_id_files_too_receives_a_share_like_a_joiner() {
    replace_lost_keys("validator.key directory-id-* vote-serial-*");
}

fn replace_lost_keys(lost_files: &str) {
    let mut network = TestNetwork::start(&[]);
    network.pay_transfers();
    network.wait_for_metric(3, "morrow_voting", 1.0);
    network.wait_for_more_blocks(3, 3);
    network.stop_validator(3, Signal::TERM);
    network.run_script(&format!("cd validator-3; rm {lost_files}"));
    let text = network.run_members(
        3..4,
        "card --directory . --member 3 --new-identity --output 3.json",
    );
    let code = text.split_once("confirmation code: ").unwrap().1.trim();
    let flags = format!("{} --confirm {code}", network.publish_change(0, "3.json"));
    network.approve_digest(0..3, &flags);
    network.approve_digest(3..4, &format!("{flags} --next-admin-key"));
    network.run_members(3..4, "receive --directory .");
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_durable_epoch(1);
    network.wait_until_safe_to_stop(3);
}

#[test]
fn receive_uses_its_own_node_list() {
    let network = TestNetwork::start(&[]);
    let (address, api_address) = (network.get_address(4, 0), network.get_address(1, 1));
    network.read_output(&format!(
        "reconfigure join --genesis genesis.json --address {address} --output validator-4"
    ));
    let text = network.run_members(
        4..5,
        &format!("card --node http://{api_address} --genesis genesis.json --output 4.json --name joiner --address {address}"),
    );
    let code = text.split_once("confirmation code: ").unwrap().1.trim();
    let digest = network.publish_change(1, "--remove 0 4.json");
    network.approve_digest(1..5, &format!("{digest} --confirm {code}"));
    let output =
        network.run_client("reconfigure receive --directory . --config validator-4/config.toml");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn validator_replaces_a_card_whose_secret_it_has_lost() {
    let mut network = TestNetwork::start(&[]);
    network.publish_change(0, "--refresh");
    // As after restoring the keys from a backup that is older than the proposal.
    network.stop_validator(1, Signal::KILL);
    network.run_script("rm -r validator-1/cards");
    network.start_validators(1..2);
    network.publish_change(0, "--refresh");
    // The name of a card's secret has the public key, and so has the document of the card.
    let script = "for key in $(ls -R validator-1/cards | grep -oE '[0-9a-f]{32,}'); do
        cat validator-0/data/documents/* | od -An -v -tx1 | tr -d ' \\n' | grep -o $key; done";
    wait_until("validator 0 has the new card", || {
        !network
            .run_script(&format!("({script}) || true"))
            .is_empty()
    });

    let digest = network.publish_change(0, "--refresh");
    let output = network.run_client(&format!(
        "reconfigure approve --directory . --digest {digest} --config validator-1/config.toml"
    ));
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn record_published_at_an_outdated_validator_is_refused_or_takes_effect() {
    let mut network = TestNetwork::start(&[]);
    let publish = "member publish --config validator-3/config.toml --address";
    for port in [1, 2] {
        network.read_output(&format!("{publish} 127.0.0.1:{port} --directory ."));
    }
    network.terminate_validators(0..4);
    network.run_script("rm -rf validator-3/{data,member-records}");
    network.spawn(3, network.create_validator_command(3));
    wait_until("validator 3 answers", || {
        network.get_http(3, "/metrics").is_some()
    });
    let (address, api_address) = (network.get_address(3, 0), network.get_address(3, 1));
    let output = network.run_client(&format!(
        "{publish} {address} --genesis genesis.json --node http://{api_address}"
    ));

    network.start_validators(0..3);
    let record = &network.run_json("member list --directory .")[3]["record"];
    assert!(
        !output.status.success() || record["address"] == address,
        "the record is {record} after {output:?}"
    );
}

#[test]
fn wiped_validator_alone_extends_the_latest_record_and_gives_it_to_a_quorum() {
    let mut network = TestNetwork::start(&[]);
    let publish = "member publish --config validator-3/config.toml";
    let (address, api_url) = (
        network.get_address(3, 0),
        format!("http://{}", network.get_address(3, 1)),
    );
    for flags in [
        format!("--address {address}"),
        format!("--api-url {api_url}"),
    ] {
        network.read_output(&format!("{publish} --directory . {flags}"));
    }
    network.stop_validator(3, Signal::KILL);
    network.run_script("rm -rf validator-3/{data,member-records}");
    network.spawn(3, network.create_validator_command(3));
    wait_until("validator 3 answers", || {
        network.get_http(3, "/metrics").is_some()
    });
    let nodes = json!({"format_version": 1, "nodes": [{"index": 3, "url": api_url}]});
    network.write_file("own-node.json", nodes.to_string());
    network.read_output(&format!(
        "{publish} --address 127.0.0.1:1 --genesis genesis.json --nodes own-node.json"
    ));

    network.stop_validator(3, Signal::KILL);
    let record = &network.run_json("member list --directory .")[3]["record"];
    assert_eq!(
        [&record["version"], &record["address"], &record["api_url"]],
        [&json!(3), &json!("127.0.0.1:1"), &json!(api_url)]
    );
}

#[test]
fn validator_without_documents_does_not_deny_a_pending_change() {
    let mut network = TestNetwork::start(&[]);
    network.publish_change(0, "--lane-weight 1=2");
    network.terminate_validators(0..4);
    // A joiner's validator is in this state until its handover.
    network.run_script("rm -r validator-3/data");
    network.spawn(3, network.create_validator_command(3));
    wait_until("validator 3 answers", || {
        network.get_http(3, "/metrics").is_some()
    });
    let output = network.run_client(&format!(
        "reconfigure status --genesis genesis.json --node http://{}",
        network.get_address(3, 1)
    ));
    assert!(output.stdout.is_empty(), "{output:?}");
    assert_failure(&output, 1, "cannot tell whether a change is pending");
}

#[test]
fn node_that_is_listed_as_another_member_cannot_confirm_a_record() {
    let network = TestNetwork::start(&[]);
    // The entry of member 0 answers as member 3, and claims that a quorum holds the record.
    let url = format!("http://{}", network.get_address(3, 1));
    let nodes = json!({"format_version": 1, "nodes": [{"index": 0, "url": url}]});
    network.run_script(&format!("echo '{nodes}' > other-nodes.json"));
    let output = network.run_client(
        "member publish --config validator-3/config.toml --genesis genesis.json --nodes other-nodes.json --address 127.0.0.1:1",
    );
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && error.contains("0 validators confirm"),
        "{output:?}"
    );
}

#[test]
fn node_without_a_listed_id_confirms_a_record_only_for_itself() {
    let network = TestNetwork::start(&[]);
    let output = network.run_client(&format!(
        "member publish --member 3 --write-message message.bin --genesis genesis.json {} --address 127.0.0.1:1",
        network.get_node_flag(3)
    ));
    assert_failure(&output, 1, "1 validators confirm");
}

#[test]
fn receive_ends_after_a_rival_change_and_takes_part_in_every_approved_one() {
    let network = TestNetwork::start(&[]);
    let code = network.write_joiner_card();
    network.publish_change(1, "4.json");
    let line = "reconfigure receive --directory . --config validator-4/config.toml";
    let mut command = network.create_client_command(line);
    let mut receive = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    receive
        .stdout
        .as_mut()
        .unwrap()
        .read_exact(&mut [0])
        .unwrap();
    network.approve_digest(0..4, &network.publish_change(2, "--lane-weight 2=2"));
    network.wait_for_durable_epoch(1);
    wait_until("receive exits", || receive.try_wait().unwrap().is_some());
    assert_failure(
        &receive.wait_with_output().unwrap(),
        1,
        "have it proposed again",
    );

    let digests = [(1, 2090), (2, 2089)].map(|(proposer, year)| {
        let digest = network.publish_change(
            proposer,
            &format!("4.json --activation-time {year}-01-01T00:00:00Z"),
        );
        network.approve_digest(0..5, &format!("{digest} --confirm {code}"));
        digest
    });
    let text = network.read_output(line);
    for digest in digests {
        assert!(
            text.contains(&format!("State: ready (change {digest})")),
            "{text}"
        );
    }
}

#[test]
fn member_returns_after_every_peer_has_replaced_its_identity() {
    let mut network = TestNetwork::start(&[]);
    let flags = String::from_iter((0..3).map(|id| {
        let text = network.run_members(
            id..id + 1,
            "card --directory . --new-identity --output {id}.json",
        );
        format!(
            " --confirm {}",
            text.split_once("confirmation code: ").unwrap().1.trim()
        )
    }));
    let digest = network.publish_change(1, "0.json 1.json 2.json");
    network.stop_validator(3, Signal::TERM);
    network.approve_digest(0..3, &format!("{digest}{flags}"));
    network.wait_until_unready(json!([3]));
    network.run_members(
        0..3,
        &format!("skip --directory . --digest {digest} --members 3"),
    );
    network.wait_for_durable_epoch(1);
    (0..3).for_each(|id| network.wait_until_only_current_secrets_remain(id));

    network.start_validators(3..4);
    network.wait_for_log(3, "Wrote the share of member 3 for epoch 1");
    network.wait_until_only_current_secrets_remain(3);
}

#[test]
fn code_of_a_joiner_does_not_confirm_the_keys_of_a_member() {
    let network = TestNetwork::start(&[]);
    let code = network.write_joiner_card();
    network.run_members(0..4, "card --directory . --output {id}.json");
    network.read_output(
        "reconfigure propose --directory . --channel forged --remove 2 0.json 1.json 3.json 4.json",
    );
    let mut file: ChangeFile =
        serde_json::from_slice(&network.read_file("forged/change.json")).unwrap();
    let change = &mut file.change;
    (change.members[3].id, change.next_member_id) = (MemberId(2), MemberId(4));
    change.members.swap(2, 3);
    change.key.as_mut().unwrap().cards.swap(2, 3);
    network.write_file("forged/change.json", serde_json::to_vec(&file).unwrap());
    let digest = network.read_digest("forged");
    network.assert_member_failure(
        0,
        &format!("approve --directory . --channel forged --digest {digest} --confirm {code}"),
        "was written for another member",
    );
}

#[test]
fn edited_client_list_counts_for_a_removal_only_after_its_reload() {
    let mut network = TestNetwork::reserve();
    network.write_file("hosts", "127.0.0.1\n".repeat(5));
    let output =
        (network
            .create_network_command("init")
            .args(["--hosts", "hosts", "--validators", "5"]))
        .current_dir(&network.directory)
        .output();
    assert!(output.unwrap().status.success());
    let mut members = Default::default();
    network.edit_config(1, |config| {
        members = std::mem::take(&mut config.api.tls.as_mut().unwrap().client_members);
    });
    network.start_validators(0..5);
    network.edit_config(1, |config| {
        config.api.tls.as_mut().unwrap().client_members = members
    });
    network.approve_digest(0..4, &network.publish_change(0, "--remove 4"));
    network.wait_for_log(1, "has not loaded its edited configuration");
    network.wait_until_unready(json!([1]));
    network.signal_validator(1, Signal::HUP);
    network.wait_for_durable_epoch(1);
}

#[test]
fn change_of_identity_completes_after_a_failure_of_the_key_service() {
    let mut network = TestNetwork::initialize(&[]);
    let marker = network.directory.path().join("outage");
    let unseal = format!(
        "case $MORROW_KEY_LABEL in *card*) test ! -e {} || exit 1;; esac; base64 -d",
        marker.display()
    );
    network.run_script(&format!(
        "cat >> validator-3/config.toml <<'END'\n[sealing]\nseal_command = ['base64']\nunseal_command = ['sh', '-c', '{unseal}']\nEND"
    ));
    network.start_validators(0..4);
    let text = network.run_members(3..4, "card --directory . --new-identity --output 3.json");
    let code = text.split_once("confirmation code: ").unwrap().1.trim();
    let flags = format!("{} --confirm {code}", network.publish_change(0, "3.json"));
    network.approve_digest(3..4, &flags);
    network.write_file("outage", "");
    network.approve_digest(0..3, &flags);
    network.wait_for_log(3, "cannot carry out an approved change");
    network.run_script("rm outage");
    network.wait_for_durable_epoch(1);
}

#[test]
fn skipped_member_gets_its_share_after_a_generation_that_abandons_the_refresh() {
    let mut network = TestNetwork::start(&[]);
    // Only a member with a card from the previous change can be absent.
    network.approve_digest(0..4, &network.publish_change(0, "--refresh"));
    network.wait_for_durable_epoch(1);
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.back_up_founders();
    network.terminate_validators(3..4);
    let digest = network.publish_change(0, "--refresh --card-timeout 3");
    network.approve_digest(0..3, &digest);
    network.wait_until_unready(json!([3]));
    network.run_members(
        0..3,
        &format!("skip --directory . --digest {digest} --members 3"),
    );
    network.wait_for_durable_epoch(2);
    (0..3).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.terminate_validators(0..3);
    network.run_script("mv validator-3 absent; for path in validator-?; do rm -r $path/data; mv $path/backup $path/data; done");
    network.read_output("recover rehearse --directory .");
    network.run_script("mv absent validator-3");
    network.start_validators(0..3);
    network.spawn(3, network.create_validator_command(3));
    network.read_blocks(
        3,
        network.get_metric(0, "morrow_durable_height") as u64 + 100,
    );
    network.wait_for_metric(3, "morrow_voting", 1.0);
    network.stop_validator(0, Signal::KILL);
    network.pay_transfers();
}

#[test]
fn id_directory_keeps_the_records_for_a_read_only_key_directory() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir validator-3/id-directory");
    network.start_validators(0..4);
    let address = network.get_address(3, 0);
    network.read_output(&format!(
        "member publish --directory . --config validator-3/config.toml --address {address}"
    ));
    wait_until("the record is saved", || {
        (network.get_path(3, "id-directory/member-records/3")).exists()
    });
    network.terminate_validators(0..4);
    network.run_script("rm -rf validator-3/{data,member-records}");
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_log(3, "restored a member record");
}
