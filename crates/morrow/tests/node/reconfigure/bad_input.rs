//! Bad and stale input gets an error that names the cause, and changes nothing.

use morrow_keys::SealingConfig;
use serde_json::json;

use crate::support::{TestNetwork, assert_failure};

#[track_caller]
fn assert_refusal(network: &TestNetwork, line: &str, code: i32, expected: &str) {
    let list_files = || {
        network.run_script(
            "find . -name data -prune -o -type f ! -name validator.log ! -name 'directory-id-*' ! -name 'vote-serial-*' -exec cksum {} + | sort",
        )
    };
    let files = list_files();
    assert_failure(
        &network.run_client(&format!("reconfigure {line}")),
        code,
        expected,
    );
    assert_eq!(list_files(), files, "{line}");
}

#[test]
fn invalid_changes_are_refused() {
    let network = TestNetwork::start(&[]);
    network.run_members(0..4, "card --directory . --output {id}.json");
    network.write_file(
        "edited.json",
        String::from_utf8(network.read_file("3.json"))
            .unwrap()
            .replace("validator-3", "other"),
    );
    for (flags, code, expected) in [
        ("", 2, "alters nothing"),
        ("--guard-committee-size 63", 2, "63 is not in 1..=62"),
        ("--block-interval-ms 1", 1, "block_interval_ms is 1"),
        (
            "--protocol-version 9 --lane-weight 0=2",
            2,
            "must alter nothing else",
        ),
        ("--protocol-version 65536", 1, "protocol_version is 65536"),
        ("--lane-weight 7=2", 1, "member 7 does not exist"),
        ("--lane-weight 1=0", 1, "lane weight is 0"),
        ("--lane-rate-cap 1", 2, "expected ID=RATE"),
        ("0.json 1.json 2.json", 1, "member 3 has sent no card"),
        ("0.json 1.json 2.json --remove 3", 1, "member count is 3"),
        ("0.json 1.json 2.json edited.json", 1, "invalid signature"),
        ("genesis.json", 1, "invalid card genesis.json"),
    ] {
        assert_refusal(
            &network,
            &format!("propose --directory . --channel c {flags}"),
            code,
            expected,
        );
    }
    assert_refusal(
        &network,
        "rehearse --directory . --add 2 --remove 0,1",
        1,
        "limit of f = 1",
    );
    assert_refusal(
        &network,
        "rehearse --directory . --add 1 --remove 9",
        1,
        "--remove 9",
    );
    assert_refusal(
        &network,
        "card --directory . --config validator-0/config.toml --output genesis.json",
        1,
        "is not a card",
    );
}

#[test]
fn unapproved_altered_and_superseded_changes_are_refused() {
    let network = TestNetwork::start(&[]);
    network.run_members(0..4, "card --directory . --output {id}.json");
    network
        .read_output("reconfigure propose --directory . --channel a 0.json 1.json 2.json 3.json");
    network.read_output("reconfigure propose --directory . --channel b --delay-bound-ms 123");
    let member = "--config validator-0/config.toml";
    let approve = format!("approve --directory . --channel a {member}");
    assert_refusal(&network, &approve, 2, "nothing was signed");
    assert_refusal(
        &network,
        &format!("{approve} --digest {}", "0".repeat(64)),
        1,
        "nothing was signed",
    );
    network.approve_change(0..2, "a");
    network.approve_change(0..4, "b");
    network.write_file(
        "a/admin-approval-2.sig",
        network.read_file("b/admin-approval-2.sig"),
    );
    assert_eq!(
        network.read_change_status("a")["missing_approvals"],
        json!([2, 3])
    );
    let format_step = || {
        format!(
            "step --channel a {member} --digest {}",
            network.read_digest("a")
        )
    };
    assert_refusal(
        &network,
        &format_step(),
        1,
        "Missing: validator-2 (member 2), validator-3",
    );
    network.approve_change(2..3, "a");
    assert_refusal(
        &network,
        &format!("ready --channel a {member}"),
        1,
        "not complete",
    );
    assert_refusal(
        &network,
        "submit --directory . --channel b --skip-late",
        1,
        "0 of 4 readiness",
    );
    assert_refusal(
        &network,
        &format!("ready --channel b {member} --signature b/admin-approval-0.sig"),
        1,
        "is not that of admin key",
    );

    let mut file: serde_json::Value =
        serde_json::from_slice(&network.read_file("a/change.json")).unwrap();
    file["cards"].as_array_mut().unwrap().pop();
    network.write_file("a/change.json", file.to_string());
    assert_refusal(
        &network,
        &format!("step --channel a {member}"),
        1,
        "member 3 has sent no card",
    );

    network.run_members(3..4, "card --directory . --output other.json");
    let card: serde_json::Value = serde_json::from_slice(&network.read_file("other.json")).unwrap();
    file["cards"].as_array_mut().unwrap().push(card.clone());
    network.write_file("a/change.json", file.to_string());
    assert_refusal(
        &network,
        &format!("step --channel a {member}"),
        1,
        "keys differ",
    );
    file["change"]["key"]["cards"][3] =
        json!({"current": card["keys"]["encryption_keys"], "next": card["next_encryption_key"]});
    network.write_file("a/change.json", file.to_string());
    assert_refusal(&network, &format_step(), 1, "0 of 4 approval");

    network.run_members(0..4, "ready --channel b");
    let text = String::from_utf8(network.read_file("b/change.json")).unwrap();
    network.write_file("b/change.json", text.replace(": 123,", ": 124,"));
    assert_refusal(
        &network,
        "submit --directory . --channel b",
        1,
        "0 of 4 approval",
    );
    network.write_file(
        "b/change.json",
        format!("\u{feff}{}", text.replace('\n', "\r\n")),
    );
    network.read_output("reconfigure submit --directory . --channel b --wait 90");
    network.read_output("reconfigure submit --directory . --channel b --wait 90");
    assert_refusal(
        &network,
        "approve --directory . --channel b --member 0",
        1,
        "already active",
    );
    for command in [&approve, "submit --directory . --channel a"] {
        assert_refusal(&network, command, 1, "the network is in epoch 1");
    }
    assert_eq!(network.read_change_status("a")["stage"], "superseded");
}

#[test]
fn faulty_sealing_command_leaves_the_key_file_intact() {
    let network = TestNetwork::initialize(&[]);
    let seal = "seal --config validator-0/config.toml";
    assert_refusal(&network, seal, 1, "no [sealing] table");
    for (seal_command, unseal_command, expected) in [
        ("false", "cat", "false ended with exit status: 1"),
        ("cat", "cat", "unencrypted"),
        ("base64", "cat", "does not reverse"),
        ("yes", "cat", "above the limit"),
    ] {
        let sealing = SealingConfig {
            seal_command: vec![seal_command.into()],
            unseal_command: vec![unseal_command.into()],
            timeout_seconds: None,
        };
        network.edit_config(0, |config| config.sealing = Some(sealing));
        assert_refusal(&network, seal, 1, expected);
    }
}

#[test]
fn pipe_or_link_in_place_of_the_change_file_is_refused() {
    let network = TestNetwork::initialize(&[]);
    network.run_script("mkdir pipe link && mkfifo pipe/change.json && ln -s ../validator-0/validator.key link/change.json");
    network.assert_member_failure(0, "step --channel pipe", "not a regular file");
    network.assert_member_failure(0, "step --channel link", "symbolic link");
}

#[test]
fn growth_that_may_leave_no_correct_holder_of_a_block_is_refused() {
    let network = TestNetwork::start(&[]);
    let output =
        network.run_client("reconfigure rehearse --directory . --add 4 --remove 0 --no-submit");
    assert_failure(&output, 1, "certain to store a block");
}
