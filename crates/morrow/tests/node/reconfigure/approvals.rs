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
