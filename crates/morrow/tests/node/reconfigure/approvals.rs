//! A member steps in no other change than the one that its operator approved, and only a quorum skips a member.

use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure};

#[test]
fn member_deals_only_for_the_approved_change_of_the_current_epoch() {
    let network = TestNetwork::start(&[]);
    network.run_members(0..4, "card --directory . --output {id}.json");
    network
        .read_output("reconfigure propose --directory . --channel old 0.json 1.json 2.json 3.json");
    network.approve_change(0..3, "old");
    let (step, digest) = ("step --channel old", network.read_digest("old"));

    network.assert_member_failure(
        3,
        &format!("{step} --digest {}", "0".repeat(64)),
        "holds another",
    );
    assert_eq!(network.count_dealings("old"), 0);
    network.run_members(3..4, &format!("{step} --digest {digest}"));
    assert_eq!(network.count_dealings("old"), 1);

    network.approve_refresh("new");
    network.assert_member_failure(0, step, "most recently approved");
    network.change_parameters("cancellation");
    for id in 0..3 {
        network.assert_member_failure(id, &format!("{step} --digest {digest}"), "is superseded");
    }
    assert_eq!(network.count_dealings("old"), 1);
}

#[test]
fn ready_member_whose_validator_is_stopped_is_skipped_only_by_a_quorum() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_validator(3, Signal::KILL);
    let submit = "reconfigure submit --directory . --channel changes/1-1";
    assert_failure(
        &network.run_client(&format!("{submit} --wait 1")),
        1,
        "validator-3 (member 3)",
    );

    let (skip, submit) = (
        "skip --channel changes/1-1 --members",
        format!("{submit} --skip 3 --wait 90"),
    );
    network.assert_member_failure(0, &format!("{skip} 2,3"), "above the limit of f = 1");
    network.assert_member_failure(0, &format!("{skip} 9"), "member 9 is not in epoch 1");
    let output = network.run_members(0..2, &format!("{skip} 3"));
    assert!(
        output.contains("Skipping validator-3 (member 3) counts toward f"),
        "{output}"
    );
    network.run_members(2..3, &format!("{skip} 0"));
    assert_failure(&network.run_client(&submit), 1, "2 of 4 skip signatures");
    network.run_members(2..3, &format!("{skip} 3"));
    network.read_output(&submit);
}

#[test]
fn detached_signature_of_the_next_admin_key_makes_a_member_ready() {
    let network = TestNetwork::start(&[]);
    let admin_key = network.run_script(
        "for name in hsm other; do openssl genpkey -algorithm ed25519 -out $name.pem; done
         openssl pkey -in hsm.pem -pubout -outform DER | tail -c 32 | od -An -v -tx1 | tr -d ' \\n'",
    );
    // Returns `line` with the signature of its message by the key in `key_file`.
    let sign_line = |line: &str, key_file: &str| {
        network.run_members(3..4, &format!("{line} --write-message message.bin"));
        network.run_script(&format!(
            "openssl pkeyutl -sign -rawin -inkey {key_file} -in message.bin -out signature.bin"
        ));
        format!("{line} --signature signature.bin")
    };
    let card = "card --directory . --output {id}.json";
    network.run_members(0..3, card);
    let card = format!("{card} --admin-public-key {admin_key}");
    network.run_members(3..4, &sign_line(&card, "hsm.pem"));
    network
        .read_output("reconfigure propose --directory . --channel hsm 0.json 1.json 2.json 3.json");
    network.approve_change(0..4, "hsm");
    network.complete_ceremony(0..4, "hsm");
    network.run_members(0..4, "finish --channel hsm");

    let (ready, submit) = (
        "ready --channel hsm",
        "reconfigure submit --directory . --channel hsm --wait 90",
    );
    network.run_members(0..3, ready);
    network.assert_member_failure(
        3,
        &sign_line(ready, "other.pem"),
        "is not that of admin key",
    );
    assert_failure(&network.run_client(submit), 1, "validator-3 (member 3)");
    network.run_members(3..4, &sign_line(ready, "hsm.pem"));
    let output = network.read_output(submit);
    assert!(output.contains("Epoch 1 has a durable block."), "{output}");
}

#[test]
fn new_network_has_the_largest_guard_committee_and_a_change_sets_it() {
    let network = TestNetwork::start(&[]);
    assert_eq!(network.get_network().parameters.guard_committee_size, 62);
    network.read_output("reconfigure propose --directory . --channel c --guard-committee-size 8");
    let change = network.run_script("tr -d ' ' < c/change.json");
    assert!(change.contains("\"guard_committee_size\":8"), "{change}");
}
