//! Repeated, misordered and forged steps of `morrow recover`, with one genesis file for each member.

use std::ops::Range;

use rustix::process::Signal;

use super::{PROPOSE, format_step};
use crate::disk_shim::compile_shim;
use crate::observer::OBSERVER;
use crate::support::*;
use crate::upgrade::extract_fixture;

impl TestNetwork {
    fn start_with_separate_genesis_files() -> Self {
        let mut network = Self::initialize(&[]);
        network.run_script(
            "for path in validator-?; do cp genesis.json $path; sed -i s,../genesis,genesis, $path/config.toml; done",
        );
        network.start_validators(0..4);
        network
    }

    fn run_steps(&self, step: &str, ids: Range<usize>) {
        ids.for_each(|id| _ = self.read_output(&format_step(step, id)));
    }

    #[track_caller]
    fn assert_step_failure(&self, step: &str, id: usize, expected: &str) {
        assert_failure(&self.run_client(&format_step(step, id)), 1, expected);
    }

    fn read_json_file(&self, name: &str) -> serde_json::Value {
        serde_json::from_slice(&self.read_file(name)).unwrap()
    }

    /// Prepares the stopped members `ids` in a new channel, and returns their common height.
    fn prepare_at_common_height(&mut self, ids: Range<usize>) -> u64 {
        self.run_script("rm -rf channel");
        self.run_steps("prepare", ids.clone());
        let read_height = |id| {
            self.read_json_file(&format!("channel/report-{id}.json"))["summary"]["voted_height"]
                .as_u64()
        };
        let height = ids.clone().filter_map(read_height).max().unwrap();
        self.run_steps(&format!("prepare --catch-up-to {height}"), ids.clone());
        self.spawn_validators(ids.clone());
        for id in ids.clone() {
            self.wait_for_metric(id, "morrow_durable_height", height as f64);
        }
        for id in ids.clone() {
            self.stop_validator(id, Signal::TERM);
        }
        self.run_steps("prepare", ids);
        height
    }

    /// Takes steps 3 to 6, and returns the new row of the trust table.
    fn complete_recovery(&self, ids: Range<usize>, flags: &str) -> serde_json::Value {
        let id = self.propose_generation(flags);
        self.run_steps(&format!("approve --id {id}"), ids.clone());
        self.run_steps(&format!("install --id {id}"), ids);
        self.run_script("cp validator-0/genesis.json .");
        let genesis = self.read_json_file("genesis.json");
        genesis["trust"].as_array().unwrap().last().unwrap().clone()
    }

    /// Snapshots the stopped founders. A hard link keeps the creation time of each vote log.
    fn take_snapshots(&self) {
        self.run_script("for id in 0 1 2 3; do cp -a validator-$id $id; mv $id/data/votes.log $id.log; ln validator-$id/data/votes.log $id/data; done");
    }

    fn restore_snapshots(&self) {
        self.run_script("for id in 0 1 2 3; do cat $id.log > $id/data/votes.log; rm -r validator-$id; mv $id validator-$id; done");
    }

    /// Applies `edit` to the proposal. Returns its description and its id.
    fn forge_proposal(&self, edit: impl FnOnce(&mut serde_json::Value)) -> (String, String) {
        let mut generation = self.read_json_file("channel/generation.json");
        edit(&mut generation);
        self.write_file("channel/generation.json", generation.to_string());
        let text = String::from_utf8(self.run_client(&format_step("approve", 0)).stdout).unwrap();
        let id = text.rsplit_once("Id: ").unwrap().1.trim().to_owned();
        (text, id)
    }
}

/// Returns a stopped network whose members have all approved the generation with the returned id.
fn create_approved_network() -> (TestNetwork, String) {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.stop_founders(Signal::TERM);
    network.prepare_at_common_height(0..4);
    let id = network.propose_generation("");
    network.run_steps(&format!("approve --id {id}"), 0..4);
    (network, id)
}

/// A validator that is far behind also stores the latest blocks first.
#[test]
fn member_with_a_gap_below_the_kept_block_does_not_approve() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.back_up_founders();
    let height = network.write_receipt("receipt.json");
    network.read_blocks(3, height + 2);
    network.stop_founders(Signal::TERM);
    let height = network.prepare_at_common_height(0..4);
    network.restore_data("0-2");
    network.spawn_validators(3..4);
    let node = network.get_node_flag(3);
    for id in 0..3 {
        network.read_output(&format!(
            "observe {node} --genesis genesis.json --data-directory validator-{id}/data --fill-validator {id} --from-height {height} --to-height {height}"
        ));
    }
    network.stop_validator(3, Signal::TERM);
    network.run_steps("prepare", 0..3);
    let approve = format!("approve --id {}", network.propose_generation(""));
    network.assert_step_failure(&approve, 0, "lacks the kept blocks");
    network.run_steps(&format!("{approve} --allow-missing-blocks"), 0..1);

    network.spawn_validators(0..4);
    (0..4).for_each(|id| _ = network.read_blocks(id, height));
    network.stop_founders(Signal::TERM);
    network.complete_recovery(0..3, "");
    network.run_script("rm -r validator-3/data; cp genesis.json validator-3");
    network.start_validators(0..4);
    network.check_common_log();
}

#[test]
fn repeated_recovery_does_not_return_to_a_replaced_key() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_founders(Signal::TERM);
    network.run_script("cp validator-0/epochs/*/configuration.json fresh.json");
    network.prepare_at_common_height(0..4);
    network.propose_generation("");
    let mut stolen = network.read_json_file("channel/generation.json")["configuration"].take();
    let first_row = network.complete_recovery(0..4, "--configuration fresh.json");

    network.run_script("rm -r channel");
    network.run_steps("prepare", 0..4);
    network.propose_generation("");
    let (_, id) = network.forge_proposal(|generation| {
        stolen["change"]["epoch"] = generation["configuration"]["change"]["epoch"].take();
        generation["configuration"] = stolen;
    });
    let forged_approval = network.run_client(&format_step(&format!("approve --id {id}"), 0));
    let second_row = network.complete_recovery(0..4, "");
    assert_eq!(second_row["group_key"], first_row["group_key"]);
    assert_failure(&forged_approval, 1, "an earlier generation has replaced");
    network.start_validators(0..4);
    network.check_common_log();
}

#[test]
fn proposer_cannot_undo_a_kept_change_of_parameters() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.change_parameters("change");
    network.stop_founders(Signal::TERM);
    network.prepare_at_common_height(0..4);
    network.propose_generation("--kept-height 0");
    let outdated = network.read_json_file("channel/generation.json")["configuration"].take();
    network.propose_generation("");
    let (_, id) = network.forge_proposal(|generation| generation["configuration"] = outdated);
    network.assert_step_failure(&format!("approve --id {id}"), 0, "configuration is neither");
}

#[test]
fn proposer_cannot_hide_the_later_blocks_of_a_member() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.write_receipt("receipt.json");
    network.stop_founders(Signal::TERM);
    network.run_script("rm -r validator-[0-2]/data");
    network.run_steps("prepare", 0..4);
    network.propose_generation("--kept-height 0");
    let (description, _) = network.forge_proposal(|generation| {
        for field in ["durable_height", "voted_height"] {
            generation["reports"][3][field] = 0.into();
        }
    });
    for expected in [r#""validator-2": height 0"#, r#""validator-3": NO REPORT"#] {
        assert!(description.contains(expected), "{description}");
    }
}

#[test]
fn proposer_cannot_hide_later_blocks_behind_an_earlier_report() {
    let mut network = TestNetwork::start(&[]);
    network.write_receipt("receipt.json");
    network.stop_founders(Signal::TERM);
    network.run_script("mv validator-0/data later; rm -r validator-[1-3]/data");
    network.run_steps("prepare", 0..4);
    network.propose_generation("");
    network.run_script("rm -r validator-0/data; mv later validator-0/data");
    network.run_steps("prepare", 0..1);
    let (description, _) = network.forge_proposal(|_| ());
    assert!(
        description.contains(r#""validator-0": ABANDONS"#),
        "{description}"
    );
}

#[test]
fn reports_of_unused_ids_do_not_outvote_the_members() {
    let (network, id) = create_approved_network();
    let mut report = network.read_json_file("channel/report-3.json");
    let bound = serde_json::json!({"height": 1, "view": 1, "timestamp_ms": 1});
    report["segments"] = serde_json::json!([{"first": bound, "last": bound}]);
    for member in 100..105 {
        report["summary"]["member"] = member.into();
        network.write_file(&format!("channel/report-{member}.json"), report.to_string());
    }
    assert_eq!(network.propose_generation(""), id);
}

#[test]
fn share_that_loads_after_the_start_votes_for_the_first_block() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_founders(Signal::TERM);
    network.run_script("cp validator-0/epochs/*/configuration.json fresh.json");
    network.prepare_at_common_height(0..4);
    network.complete_recovery(0..4, "--configuration fresh.json");
    network.run_script("for id in 2 3; do mv validator-$id/epochs epochs-$id; done");
    network.spawn_validators(0..4);
    (2..4).for_each(|id| network.wait_for_unready_reason(id, "cannot vote"));
    network.run_script("for id in 2 3; do mv -T epochs-$id validator-$id/epochs; done");
    network.write_receipt("receipt.json");
}

#[test]
fn proposer_cannot_widen_the_segments_of_an_old_log() {
    let mut network = extract_fixture("recoveries-v4");
    network.prepare_at_common_height(0..4);
    network.propose_generation("");
    let (_, id) = network.forge_proposal(|generation| {
        for segment in generation["kept_segments"].as_array_mut().unwrap() {
            segment["first"]["timestamp_ms"] = 0.into();
        }
    });
    network.assert_step_failure(&format!("approve --id {id}"), 0, "kept_segments");
    network.run_steps(&format!("approve --id {id} --allow-other-segments"), 0..1);
}

#[test]
fn prepare_restarts_the_wait_only_in_a_new_channel() {
    let network = TestNetwork::initialize(&[]);
    let read_prepared_ms = || {
        network.run_steps("prepare", 0..1);
        network.read_json_file("channel/report-0.json")["summary"]["prepared_ms"].as_u64()
    };
    let first_ms = read_prepared_ms();
    assert_eq!(read_prepared_ms(), first_ms);
    network.run_script("rm -r channel; sleep 0.01");
    assert!(read_prepared_ms() > first_ms);
}

#[test]
fn approval_waits_until_no_gateway_relies_on_the_last_block() {
    let network = TestNetwork::initialize(&[]);
    let started_at = std::time::Instant::now();
    network.read_output("recover rehearse --directory .");
    assert!(started_at.elapsed().as_millis() > morrow_types::MAX_BLOCK_RELIANCE_MS.into());
}

#[test]
fn repeated_propose_keeps_the_approved_generation() {
    let (network, id) = create_approved_network();
    network.run_steps(&format!("install --id {id}"), 0..2);
    assert_eq!(network.propose_generation(""), id);
    let output = network.run_client(&format!("{PROPOSE} --kept-height 0"));
    assert_failure(&output, 1, "a quorum has approved");
    network.run_steps(&format!("install --id {id}"), 2..4);
}

#[test]
fn member_neither_approves_nor_installs_a_generation_before_one_that_it_has_approved() {
    let (mut network, earlier_id) = create_approved_network();
    network.run_script("mv channel/generation.json earlier.json");
    let later_id = network.propose_generation("");
    network.run_steps(&format!("approve --id {later_id}"), 0..1);
    network.run_script("mv earlier.json channel/generation.json");
    for step in ["approve", "install"] {
        network.assert_step_failure(
            &format!("{step} --id {earlier_id}"),
            0,
            "has approved another generation",
        );
    }
    // It joins the earlier one only after a quorum has started that without it.
    network.run_steps(&format!("install --id {earlier_id}"), 1..4);
    network.run_script("cp validator-1/genesis.json . && cp genesis.json validator-0");
    network.start_validators(0..4);
    network.check_common_log();
}

#[test]
fn generation_does_not_keep_a_key_that_the_member_is_replacing() {
    let (network, id) = create_approved_network();
    network.read_output("reconfigure card --offline --genesis genesis.json --output card.json --config validator-0/config.toml");
    for step in ["approve", "install"] {
        network.assert_step_failure(&format!("{step} --id {id}"), 0, "may be stolen");
    }
    network.run_script("rm validator-0/offline-change.json");
    network.run_steps(&format!("install --id {id}"), 0..1);
}

#[test]
fn key_of_a_pending_online_change_does_not_count_as_the_offline_one() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_founders(Signal::TERM);
    network.run_script("cp validator-0/epochs/*/configuration.json pending.json");
    network.prepare_at_common_height(0..4);
    network.read_output("reconfigure card --offline --genesis genesis.json --output card.json --config validator-0/config.toml");
    let id = network.propose_generation("--configuration pending.json");
    network.assert_step_failure(&format!("approve --id {id}"), 0, "may be stolen");
}

#[test]
fn repeated_recovery_does_not_take_the_key_of_a_change_that_was_pending() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.run_script("cp validator-0/epochs/*/configuration.json pending.json");
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_founders(Signal::TERM);
    network.run_script("for path in validator-0/epochs/*/configuration.json; do cmp -s $path pending.json || cp $path fresh.json; done");
    network.prepare_at_common_height(0..4);
    network.complete_recovery(0..4, "--configuration fresh.json");

    network.run_script("rm -r channel");
    network.run_steps("prepare", 0..4);
    let id = network.propose_generation("--configuration pending.json");
    network.assert_step_failure(&format!("approve --id {id}"), 0, "may be stolen");
    network.complete_recovery(0..4, "");
}

#[test]
fn offline_removal_is_not_approved_while_a_client_has_no_member() {
    let (network, _) = create_approved_network();
    network.read_output("reconfigure card --offline --genesis genesis.json --output card.json --config validator-0/config.toml");
    network.edit_config(0, |config| {
        config.api.tls = Some(morrow_node::ApiTlsConfig {
            certificate: "api.pem".into(),
            private_key: "api.key".into(),
            clients: vec!["unnamed.pem".into()],
            client_members: Default::default(),
        })
    });
    let card = network.read_json_file("validator-0/offline-change.json")["cards"][0].take();
    let (_, id) = network.forge_proposal(|generation| {
        let cards = [serde_json::json!({ "current": card, "next": card })];
        let change = &mut generation["configuration"]["change"];
        change["key"] = serde_json::json!({ "first_epoch": 1, "quorum": 3, "cards": cards });
        change["members"].as_array_mut().unwrap().pop();
    });
    network.assert_step_failure(&format!("approve --id {id}"), 0, "api.tls.client_members");
}

#[test]
fn repeated_prepare_does_not_end_the_installed_generation() {
    let (mut network, id) = create_approved_network();
    network.run_steps(&format!("install --id {id}"), 0..4);
    for id in 0..2 {
        network.assert_step_failure("prepare", id, "is already installed");
    }
    network.start_validators(0..4);
}

#[test]
fn start_with_the_new_genesis_file_completes_the_installation() {
    let (mut network, id) = create_approved_network();
    network.run_script(&format!(
        "for path in . validator-?; do morrow recover install --genesis $path/genesis.json --channel channel --id {id}; done"
    ));
    network.start_validators(0..4);
    network.check_common_log();
}

#[test]
fn fill_with_the_new_genesis_file_keeps_the_prepared_vote_log() {
    let (mut network, id) = create_approved_network();
    network.run_steps(&format!("install --id {id}"), 0..2);
    network.spawn_validators(0..2);
    network.wait_for_unready_reason(0, "generation");
    network.read_output(&format!(
        "observe {} --genesis validator-0/genesis.json --data-directory validator-2/data --fill-validator 2 --to-height 1",
        network.get_node_flag(0)
    ));
    network.run_steps(&format!("install --id {id}"), 2..3);
    network.start_validators(2..3);
}

/// Member 3 and the observer have blocks of the first restore, and miss the second.
#[test]
fn second_restore_of_one_backup_abandons_the_generation_of_the_first() {
    let mut network = TestNetwork::start_with_separate_genesis_files();
    network.write_receipt("kept.json");
    network.stop_founders(Signal::TERM);
    network.prepare_at_common_height(0..4);
    network.run_script("mkdir backup; cp -a genesis.json validator-[0-2] backup");
    network.complete_recovery(0..4, "");
    network.start_validators(0..4);
    let observe = "observe --directory . --data-directory observer --to-height";
    network.read_output(&format!("{observe} {}", network.write_receipt("lost.json")));
    network.stop_founders(Signal::TERM);

    network.run_script("mv genesis.json first.json; rm -r validator-[0-2]; mv backup/* .");
    network.prepare_at_common_height(0..3);
    let id = network.complete_recovery(0..3, "")["generation"].take();
    network.run_script("cp genesis.json validator-3");
    let refusal = network.create_validator_command(3).output().unwrap();
    assert_failure(&refusal, 1, "which may have receipts");
    let message = String::from_utf8(refusal.stderr).unwrap();
    let flag = message.rsplit_once("recover install ").unwrap().1;
    let flag = flag.split_once('`').unwrap().0;
    network.run_steps(
        &format!("install --id {} {flag}", id.as_str().unwrap()),
        3..4,
    );
    network.start_validators(0..4);
    network.check_common_log();
    let observe = format!("{observe} {}", network.write_receipt("latest.json"));
    network.read_output(&observe);
    network.run_script("ls observer/abandoned-*.archive validator-3/data/abandoned-*.archive");
    assert!(network.is_receipt_valid("kept.json") && !network.is_receipt_valid("lost.json"));
    let output = network.run_client(&format!("{observe} --genesis first.json"));
    assert!(!output.status.success());
    network.read_output(&observe);
}

#[test]
fn vote_logs_that_are_newer_or_older_than_the_blocks_resume_in_a_generation() {
    let mut network = TestNetwork::start(&[]);
    network.write_receipt("kept.json");
    network.back_up_founders();
    network.write_receipt("lost.json");
    network.stop_founders(Signal::TERM);
    network.run_script(
        "for path in validator-?; do (cd $path; mv backup/votes.log .; mv data/votes.log backup; rm -r data; mv backup data); done",
    );
    network.start_new_generation();
    network.write_receipt("later.json");
    network.stop_founders(Signal::TERM);
    network.run_script("for path in validator-?; do mv $path/votes.log $path/data; done");
    network.start_new_generation();
    network.check_common_log();
    let validity = ["kept.json", "lost.json", "later.json"].map(|it| network.is_receipt_valid(it));
    assert_eq!(validity, [true, false, true]);
}

/// A log with a recovery of release 0.4.0 can also have two handovers into one epoch.
#[test]
fn generation_takes_no_handover_from_the_other_side_of_a_fork() {
    let mut network = TestNetwork::start(&[]);
    network.stop_founders(Signal::TERM);
    network.take_snapshots();
    network.start_validators(0..4);
    network.change_parameters("other-change");
    network.stop_founders(Signal::TERM);
    network.run_steps("prepare", 0..1);
    let other_report = network.read_json_file("channel/report-0.json");
    network.restore_snapshots();
    network.start_validators(0..4);
    network.change_parameters("kept-change");
    network.stop_founders(Signal::TERM);

    network.prepare_at_common_height(0..4);
    network.write_file("channel/report-0.json", other_report.to_string());
    network.propose_generation("");
    let mut handover = other_report["handover"].clone();
    let (_, id) =
        network.forge_proposal(|it| std::mem::swap(&mut it["kept_handover"], &mut handover));
    network.assert_step_failure(&format!("approve --id {id}"), 1, "kept_handover");
    assert!(handover == network.read_json_file("channel/report-1.json")["handover"]);
}

#[test]
fn reader_of_an_abandoned_epoch_stops_at_the_new_generation() {
    let mut network = TestNetwork::start(&[]);
    network.back_up_founders();
    network.read_output("reconfigure rehearse --directory .");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.run_script("mkdir reader; cp genesis.json nodes.json reader");
    network.read_output("genesis update --directory reader");
    network.stop_founders(Signal::TERM);
    network.restore_data("0-3");
    network.start_new_generation();
    let output = network.run_client("genesis update --directory reader");
    assert!(!output.status.success());
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(error.contains("the generation ended"), "{error}");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_generation_voids_the_receipts_of_the_other_side_of_a_fork() {
    let mut network = TestNetwork::start(&[]);
    network.stop_founders(Signal::TERM);
    network.take_snapshots();
    network.start_validators(0..4);
    let height = network.write_receipt("other-side.json");
    network.stop_founders(Signal::TERM);
    network.restore_snapshots();
    network.start_validators(0..4);
    network.read_blocks(0, height);
    network.stop_founders(Signal::TERM);
    network.start_new_generation();
    assert!(network.read_ordered_transfers().is_empty());
    assert!(
        !network.is_receipt_valid("other-side.json"),
        "known issue: the receipt verifies, although the log lacks its transfer"
    );
}

#[test]
fn prepare_does_not_take_an_empty_mount_point_for_the_archive() {
    let network = TestNetwork::initialize(&[]);
    network.run_script(r#"mkdir -m 700 store; printf '\n[archive]\nurl = "file://%s/store"\n' "$PWD" >> validator-0/config.toml"#);
    network.assert_step_failure("prepare", 0, "the archive has no objects");
    network.run_steps("prepare --abandon-archived-up-to 0", 0..1);
    network.run_script(r#"printf %s "$PWD/store" > validator-0/data/archive-directory"#);
    network.assert_step_failure(
        "prepare --abandon-archived-up-to 0",
        0,
        "has uploaded to it",
    );
}

#[test]
fn run_on_a_backup_does_not_fill_an_empty_store_before_prepare() {
    let mut network = TestNetwork::start(&["--transfer-lifetime-ms", "10000"]);
    wait_until("a whole object is stored", || {
        network.get_metric(0, "morrow_durable_height") > 110.0
    });
    network.back_up_founders();
    network.stop_founders(Signal::TERM);
    network.restore_data("0-3");
    network.run_script(r#"mkdir -m 700 store; printf '\n[archive]\nurl = "file://%s/store"\n' "$PWD" >> validator-0/config.toml"#);
    network.spawn_validators(0..4);
    network.wait_for_log(0, "uploads begin once the network has made a new block");
    network.stop_founders(Signal::TERM);
    network.assert_step_failure("prepare", 0, "the archive has no objects");
    network.run_script("sed '/^.archive.$/,$d' validator-0/config.toml >validator-0/copy.toml");
    network.read_output("recover prepare --config validator-0/copy.toml --channel channel");
}

#[test]
fn slow_clock_and_unpruned_observer_fill_no_empty_store_before_prepare() {
    let mut network = TestNetwork::start(&["--transfer-lifetime-ms", "10000"]);
    network.wait_for_more_blocks(0, 110);
    network.back_up_founders();
    network.stop_founders(Signal::TERM);
    network.restore_data("0-3");
    network.run_script(r#"mkdir -m 700 store observed; ln -s -- -3600 clock; printf '\n[archive]\nurl = "file://%s/store"\n' "$PWD" >> validator-0/config.toml"#);
    let (shim, root) = (
        compile_shim("clock_shim.c"),
        network.directory.path().to_owned(),
    );
    let mut command = network.create_validator_command(0);
    command.env("LD_PRELOAD", shim.path().join("shim.so"));
    command.env("CLOCK_LINK", root.join("clock"));
    network.spawn(0, command);
    network.spawn_validators(1..4);
    network.start_observer(&format!(
        "--archive-url file://{}/observed --archive-key observer.key",
        root.display()
    ));
    for index in [0, OBSERVER] {
        network.wait_for_log(index, "uploads begin once the network has made a new block");
    }
    assert_eq!(
        network.run_script("find store observed -name '*.archive'"),
        ""
    );
}

#[test]
fn step_fails_on_a_read_error_and_keeps_the_vote_log() {
    let mut network = TestNetwork::start(&[]);
    network.stop_founders(Signal::TERM);
    let votes = network.read_file("validator-0/data/votes.log");
    for pattern in [
        "data/directory-id",
        "directory-id-*",
        "data/data-0000000000.log",
    ] {
        // A read at the start of that file gives EIO.
        network.run_script(&format!(
            "path=$(echo validator-0/{pattern}); mv $path intact; ln -s /proc/self/mem $path"
        ));
        network.assert_step_failure("prepare", 0, "repeat this command once the volume works");
        network.run_script(&format!(
            "mv intact validator-0/{pattern}; test ! -e validator-0/data/votes.lost"
        ));
        assert!(network.read_file("validator-0/data/votes.log") == votes);
    }
    network.run_steps("prepare", 0..1);
}

#[test]
fn prepared_member_waits_for_its_id_directory() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir validator-0/id-directory");
    network.start_validators(0..4);
    network.stop_founders(Signal::TERM);
    network.run_steps("prepare", 0..1);
    let votes = network.read_file("validator-0/data/votes.log");
    network.run_script("cd validator-0; mv id-directory volume; mkdir id-directory");
    network.assert_step_failure("prepare", 0, "mount that id directory");
    network.spawn_validators(0..1);
    network.wait_for_log(0, "mount that id directory");
    network.run_script("test ! -e validator-0/data/votes.lost");
    assert!(network.read_file("validator-0/data/votes.log") == votes);
    network.stop_validator(0, Signal::KILL);

    let mut command = network.create_validator_command(0);
    command.arg("--recover");
    network.spawn(0, command);
    network.wait_for_log(0, "validator started");
}
