//! Key backups and observers that precede a generation.

use rustix::process::Signal;

use super::format_step;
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
fn member_that_the_generation_lacks_erases_its_share_once_a_peer_proves_its_removal() {
    let mut network = TestNetwork::start(&[]);
    network.stop_validator(3, Signal::TERM);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 3");
    network.start_validators(4..5);
    network.write_receipt("first.json");
    for id in [0, 1, 2, 4] {
        network.stop_validator(id, Signal::TERM);
    }
    network.run_script("mv validator-3 removed");
    network.read_output("recover rehearse --directory .");
    network.run_script("mv removed validator-3");
    network.spawn_validators(3..4);
    network.wait_for_unready_reason(3, "cannot vote");
    assert_eq!(network.count_sharings(3), 1);
    network.spawn_validators([0, 1, 2, 4].into_iter());
    wait_until("the share is erased", || network.count_sharings(3) == 0);
}

#[test]
fn approver_with_evidence_of_a_removal_refuses_the_earlier_members() {
    let mut network = TestNetwork::start(&[]);
    network.stop_founders(Signal::TERM);
    network.run_script("mkdir backup; cp -a validator-? genesis.json backup");
    network.start_validators(0..VALIDATOR_COUNT);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 3");
    network.start_validators(4..5);
    network.run_script("cp genesis.json updated.json");
    network.read_output("genesis update --directory . --genesis updated.json");
    for id in 0..5 {
        network.stop_validator(id, Signal::KILL);
    }
    network.run_script(
        "rm -r validator-[0-3] genesis.json; mv backup/* .; rm -r validator-[0-3]/data",
    );
    for id in 0..3 {
        network.read_output(&format_step("prepare", id));
    }
    let approve = format!("approve --id {}", network.propose_generation(""));
    let run_step = |step: &str, id| network.run_client(&format_step(step, id));

    // The joiner's report has the handover.
    network.read_output(&format_step("prepare", 4));
    assert_failure(&run_step(&approve, 0), 1, "brings back member 3");
    network.run_script("rm channel/report-4.json; cp updated.json genesis.json");
    assert_failure(&run_step(&approve, 0), 1, "change into epoch 1");
    network.read_output(&format_step(
        &format!("{approve} --allow-removed-members"),
        0,
    ));
}

#[test]
fn approver_with_evidence_of_a_replaced_admin_key_refuses_the_earlier_one() {
    let mut network = TestNetwork::start(&[]);
    network.stop_founders(Signal::TERM);
    network.run_script("mkdir backup; cp -a validator-[0-2] backup");
    network.start_validators(0..VALIDATOR_COUNT);
    network.read_output("keygen --output admin.key");
    let card = network.run_members(
        3..4,
        "card --directory . --output card.json --admin-key admin.key",
    );
    let code = card.split_whitespace().last().unwrap();
    let digest = network.publish_change(0, "card.json");
    network.approve_digest(0..4, &format!("{digest} --confirm {code}"));
    network.wait_for_durable_epoch(1);
    network.wait_until_only_current_secrets_remain(3);
    network.stop_founders(Signal::KILL);
    network.run_script("rm -r validator-[0-2]; mv backup/* .; rm -r validator-[0-2]/data");
    for id in 0..3 {
        network.read_output(&format_step("prepare", id));
    }
    let approve = format!("approve --id {}", network.propose_generation(""));
    network.read_output(&format_step("prepare", 3));
    assert_failure(
        &network.run_client(&format_step(&approve, 0)),
        1,
        "brings back member 3",
    );
}

#[test]
fn observer_imports_the_kept_blocks_of_an_archive_with_withdrawn_ones() {
    let mut network = TestNetwork::start(&[]);
    let kept_height = network.write_receipt("kept.json");
    network.read_blocks(0, kept_height);
    network.back_up_founders();
    network.read_blocks(0, network.write_receipt("lost.json") + 2);
    network.stop_founders(Signal::TERM);
    network.read_output(
        "archive export --data-directory validator-0/data --genesis genesis.json --output old.archive",
    );
    network.restore_data("0-3");
    network.read_output("recover rehearse --directory .");
    network.read_output(&format!(
        "observe --directory . --data-directory copy --import old.archive --to-height {kept_height}"
    ));
}

#[test]
fn upload_passes_the_withdrawn_blocks_of_its_files() {
    let mut network = TestNetwork::start(&[]);
    network.read_blocks(0, network.write_receipt("kept.json"));
    network.back_up_founders();
    let lost_height = network.write_receipt("lost.json") + 20;
    network.read_blocks(0, lost_height);
    network.stop_founders(Signal::TERM);
    for (name, height) in [("old", 1), ("withdrawn", lost_height)] {
        network.read_output(&format!(
            "archive export --data-directory validator-0/data --genesis genesis.json --from-height {height} --output {name}.archive"
        ));
    }
    network.restore_data("0-3");
    network.read_output("recover rehearse --directory .");
    network.run_script("mkdir store");
    let output = network.read_output(&format!(
        "archive upload withdrawn.archive old.archive --genesis genesis.json --archive-key archive.key --archive-url {}",
        network.get_store_url()
    ));
    let genesis = morrow_types::Genesis::load(&network.get_genesis_path())
        .unwrap()
        .0;
    let kept_height = genesis.to_trust_table().unwrap().get_kept_height();
    assert_eq!(
        output.trim(),
        format!("The archive has heights 1 to {kept_height}")
    );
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
