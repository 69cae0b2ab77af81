//! Key backups and observers that precede a generation.

use rustix::process::Signal;

use crate::observer::OBSERVER;
use crate::support::*;

/// The members' files are the same as if every disk had failed before the change, so only the admins
/// can know of it.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_key_backups_from_before_a_handover_resume_no_retired_shares() {
    let mut network = TestNetwork::start(&[]);
    network.stop_founders(Signal::TERM);
    network.run_script("mkdir backup; cp -a validator-? genesis.json backup");
    network.start_validators(0..VALIDATOR_COUNT);
    network.read_output("reconfigure rehearse --directory .");
    (0..VALIDATOR_COUNT).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.stop_founders(Signal::TERM);
    network.run_script("rm -r validator-? genesis.json; mv backup/* .");
    let output = network.run_client("recover rehearse --directory .");
    if output.status.success() {
        network.start_validators(0..VALIDATOR_COUNT);
        network.write_receipt("retired.json");
        assert!(
            !network.is_receipt_valid("retired.json"),
            "known issue: the retired shares certify blocks"
        );
    }
}

#[test]
fn observer_that_was_paused_during_a_generation_takes_no_withdrawn_block() {
    let mut network = TestNetwork::start(&[]);
    network.back_up_founders();
    let height = network.write_receipt("lost.json");
    network.run_script("mkdir old; cp genesis.json nodes.json old");
    network.read_output(&format!(
        "observe --directory old --data-directory stale --to-height {height}"
    ));
    network.stop_founders(Signal::TERM);
    let sources = [TWIN, 0, 1].map(|index| network.get_node_flag(index));
    network.start_observer(&sources.join(" "));
    network.signal_validator(OBSERVER, Signal::STOP);
    network.restore_data("0-3");
    network.start_new_generation();
    let expected = network.read_blocks(0, height);

    // The first source follows only itself, so it keeps serving the withdrawn blocks.
    let address = network.get_address(TWIN, 1);
    let line = format!(
        "observe --directory old --data-directory stale --listen {address} {}",
        sources[0]
    );
    let command = network.create_client_command(&line);
    network.spawn_with_log(TWIN, command, std::process::Stdio::null());
    let withdrawn = network.read_output(&format!(
        "follow --genesis old/genesis.json {} --from-height 1 --to-height {height} --json",
        sources[0]
    ));
    assert!(withdrawn != expected);
    network.signal_validator(OBSERVER, Signal::CONT);
    assert_eq!(network.wait_for_exit(OBSERVER).code(), Some(1));
    assert!(network.read_log(OBSERVER).contains("the generation ended"));
    let export =
        "archive export --data-directory observer --genesis old/genesis.json --output old.archive";
    assert_failure(&network.run_client(export), 1, "holds no block");

    network.start_observer(&sources.join(" "));
    assert!(network.read_blocks(OBSERVER, height) == expected);
}
