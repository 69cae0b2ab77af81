//! `morrow recover`, and the restores that must not resume without it.

mod earlier_readers;
mod outdated_copies;
mod procedure;

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use rustix::process::Signal;

use crate::client_support::parse_json_lines;
use crate::support::*;
use crate::upgrade::{extract_fixture, extract_network};

impl TestNetwork {
    /// Starts a new generation on the stopped founders, and waits until all are ready.
    pub fn start_new_generation(&mut self) {
        self.read_output("recover rehearse --directory .");
        self.start_validators(0..VALIDATOR_COUNT);
    }

    pub fn stop_founders(&mut self, signal: Signal) {
        for index in 0..VALIDATOR_COUNT {
            self.stop_validator(index, signal);
        }
    }

    fn spawn_validators(&mut self, indexes: impl Iterator<Item = usize>) {
        indexes.for_each(|index| self.spawn(index, self.create_validator_command(index)));
    }

    /// Copies the data directories of the stopped founders, and starts them again.
    pub fn back_up_founders(&mut self) {
        self.stop_founders(Signal::TERM);
        self.run_script("for path in validator-?; do cp -a $path/data $path/backup; done");
        self.start_validators(0..VALIDATOR_COUNT);
    }

    /// `ids` is a character class.
    fn restore_data(&self, ids: &str) {
        self.run_script(&format!(
            "for path in validator-[{ids}]; do rm -r $path/data; cp -a $path/backup $path/data; done"
        ));
    }

    fn wait_for_unready_reason(&self, index: usize, expected: &str) {
        wait_until(expected, || {
            (self.get_http(index, "/readyz")).is_some_and(|(_, body)| body.contains(expected))
        });
    }

    /// Writes the receipt of a new transfer to the file `name`, and returns its height.
    fn write_receipt(&self, name: &str) -> u64 {
        let key = format!("{}.key", rand::random::<u64>());
        self.read_output(&format!("keygen --output {key} --genesis genesis.json"));
        self.run_script(&format!("rm -f {name}"));
        let receiver = "11".repeat(32);
        let line = format!(
            "submit --directory . --key {key} --reference r --receiver {receiver} --amount 1 --currency EUR --receipt {name}"
        );
        self.run_json(&line)[0]["height"].as_u64().unwrap()
    }

    fn is_receipt_valid(&self, name: &str) -> bool {
        let output = self.run_client(&format!("verify {name} --genesis genesis.json"));
        output.status.success()
    }

    /// Prepares the stopped founders, and gives each every block that one has voted for. A stop can
    /// leave their heights unequal, and the last block without a certificate.
    fn catch_up_prepared_founders(&mut self) {
        let voted_heights = (0..VALIDATOR_COUNT).map(|id| {
            self.read_output(&format_step("prepare", id));
            let report: serde_json::Value =
                serde_json::from_slice(&self.read_file(&format!("channel/report-{id}.json")))
                    .unwrap();
            report["summary"]["voted_height"].as_u64().unwrap()
        });
        let height = voted_heights.max().unwrap();
        for id in 0..VALIDATOR_COUNT {
            self.read_output(&format_step(&format!("prepare --catch-up-to {height}"), id));
        }
        self.spawn_validators(0..VALIDATOR_COUNT);
        for id in 0..VALIDATOR_COUNT {
            self.wait_for_metric(id, "morrow_durable_height", height as f64);
        }
        self.stop_founders(Signal::TERM);
    }

    /// Returns the id of the proposed generation.
    fn propose_generation(&self, flags: &str) -> String {
        let output = self.read_output(format!("{PROPOSE} {flags}").trim_end());
        output.rsplit_once("Id: ").unwrap().1.trim().to_owned()
    }

    /// Checks that every founder serves one log up to a new transfer, and can be stopped.
    fn check_common_log(&self) {
        let height = self.write_receipt("latest.json");
        let expected = self.read_blocks(0, height);
        for index in 0..VALIDATOR_COUNT {
            self.wait_until_safe_to_stop(index);
            assert!(self.read_blocks(index, height) == expected);
            assert_eq!(self.get_metric(index, "morrow_offenders"), 0.0);
        }
    }
}

const PROPOSE: &str = "recover propose --genesis genesis.json --channel channel";

fn format_step(step: &str, id: usize) -> String {
    format!("recover {step} --config validator-{id}/config.toml --channel channel")
}

#[test]
fn restored_backups_resume_only_in_a_generation_that_voids_the_lost_receipts() {
    let mut network = TestNetwork::start(&[]);
    network.write_receipt("kept.json");
    network.back_up_founders();
    let lost_height = network.write_receipt("lost.json");
    network.stop_founders(Signal::TERM);
    network.run_script("cp -a validator-3/data abandoned; cp genesis.json first.json");
    network.restore_data("0-3");
    network.spawn_validators(0..4);
    for index in 0..4 {
        network.wait_for_unready_reason(index, "start a new generation with `morrow recover`");
        assert!(network.get_metric(index, "morrow_durable_height") < lost_height as f64);
    }
    let output = network.run_client("recover rehearse --directory .");
    assert_failure(&output, 1, "every validator must be stopped");

    network.stop_founders(Signal::TERM);
    assert!(network.is_receipt_valid("lost.json"));
    network.start_new_generation();
    network.check_common_log();
    let validity = ["kept.json", "lost.json", "latest.json"].map(|it| network.is_receipt_valid(it));
    assert_eq!(validity, [true, false, true]);

    // An outdated genesis file must not take the data directory back to the ended generation.
    network.stop_validator(3, Signal::TERM);
    network.run_script("mv genesis.json second.json; cp first.json genesis.json");
    let output = network.create_validator_command(3).output().unwrap();
    assert_failure(&output, 1, "the genesis file is outdated");

    network.run_script(
        "mv second.json genesis.json; rm -r validator-3/data; mv abandoned validator-3/data",
    );
    network.start_validators(3..4);
    network.check_common_log();
    let archive = network.run_script("ls validator-3/data/abandoned-*.archive");
    let summary = network.run_json(&format!(
        "archive verify {} --genesis first.json",
        archive.trim()
    ));
    assert!(summary[0]["last_height"].as_u64() >= Some(lost_height));
}

/// Member 3 is hostile: it reports blocks that do not exist, and then stays silent.
#[test]
fn one_current_copy_keeps_a_receipt_that_the_other_approvers_have_lost() {
    let mut network = TestNetwork::start(&[]);
    network.back_up_founders();
    let height = network.write_receipt("receipt.json");
    network.read_blocks(2, height);
    network.stop_founders(Signal::TERM);
    // As copies, the validators cast no consensus vote, and certify their finalized blocks.
    network.run_script(
        "for data in validator-?/data; do cp -a $data copy; rm -r $data; mv copy $data; done",
    );
    network.spawn_validators(0..4);
    network.wait_for_unready_reason(2, "start a new generation");
    network.stop_founders(Signal::TERM);
    network.restore_data("013");

    for id in 0..4 {
        network.read_output(&format_step("prepare", id));
        if id == 1 {
            assert_failure(
                &network.run_client(PROPOSE),
                1,
                "2 members have a valid report",
            );
        }
    }
    network.run_script(
        r#"sed -i 's/"voted_height": [0-9]*/"voted_height": 999999/' channel/report-3.json"#,
    );
    let id = network.propose_generation("--kept-height 0");
    let output = network.run_client(&format_step(&format!("approve --id {id}"), 2));
    assert_failure(&output, 1, "they may have receipts");

    let stale_id = id;
    let id = network.propose_generation("");
    let approve = format!("approve --id {id}");
    assert_failure(
        &network.run_client(&format_step("approve", 2)),
        2,
        "pass its id",
    );
    let output = network.run_client(&format_step(&format!("approve --id {stale_id}"), 2));
    assert_failure(&output, 1, "but --id is");
    network.read_output(&format_step(&approve, 2));
    let install = format!("install --id {id}");
    assert_failure(
        &network.run_client(&format_step(&install, 2)),
        1,
        "a quorum is 3",
    );
    for id in 0..2 {
        assert_failure(
            &network.run_client(&format_step(&approve, id)),
            1,
            "lacks that block",
        );
    }
    network.spawn_validators(0..3);
    network.wait_for_unready_reason(2, "voting has ended");
    let kept_height = network.get_metric(2, "morrow_durable_height");
    for id in 0..2 {
        network.wait_for_metric(id, "morrow_durable_height", kept_height);
    }
    for id in 0..3 {
        network.stop_validator(id, Signal::TERM);
        network.read_output(&format_step(&approve, id));
    }
    for id in [0, 1, 2, 2] {
        network.read_output(&format_step(&install, id));
    }
    network.start_validators(0..3);
    assert!(network.write_receipt("next.json") > height);
    assert!(network.is_receipt_valid("receipt.json"));
    network.start_validators(3..4);
    network.check_common_log();
}

#[test]
fn killed_network_keeps_every_block_through_repeated_generations_and_a_wipe() {
    let mut network = TestNetwork::start(&[]);
    for _ in 0..3 {
        let height = network.write_receipt("receipt.json");
        network.stop_founders(Signal::KILL);
        network.start_new_generation();
        assert!(network.is_receipt_valid("receipt.json"));
        assert!(network.write_receipt("next.json") > height);
    }
    network.stop_validator(0, Signal::KILL);
    network.run_script("rm -r validator-0/data");
    network.start_validators(0..1);
    network.check_common_log();
}

#[test]
fn data_from_before_a_change_resumes_with_its_shares_and_changes_again() {
    let mut network = TestNetwork::start(&[]);
    network.write_receipt("kept.json");
    network.back_up_founders();
    network.read_output("reconfigure rehearse --directory .");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.write_receipt("lost.json");
    network.stop_founders(Signal::TERM);
    network.run_script("cp -a validator-3/data abandoned");
    network.restore_data("0-3");
    network.read_output("recover rehearse --directory .");
    network.run_script("rm -r validator-3/data; mv abandoned validator-3/data");
    network.start_validators(0..4);
    network.check_common_log();
    network.read_output("reconfigure rehearse --directory .");
    network.write_receipt("later.json");

    network.stop_founders(Signal::TERM);
    network.start_new_generation();
    network.check_common_log();
    let validity = ["kept.json", "lost.json", "later.json"].map(|it| network.is_receipt_valid(it));
    assert_eq!(validity, [true, false, true]);
}

#[test]
fn log_with_recoveries_of_version_4_opens_whole_after_one_generation() {
    let mut network = extract_fixture("recoveries-v4");
    network.spawn_validators(0..1);
    network.wait_for_unready_reason(0, "lists a recovery of an earlier release");
    network.stop_validator(0, Signal::TERM);
    network.read_output("recover rehearse --directory .");
    network.run_script("rm -r validator-3/data; mv abandoned-data validator-3/data");
    network.start_validators(0..4);
    network.check_common_log();

    let blocks = parse_json_lines(network.read_blocks(3, 120).as_bytes());
    let transfers = blocks
        .iter()
        .flat_map(|it| it["transfers"].as_array().unwrap());
    assert_eq!(transfers.count(), 3);
    for name in ["kept-1", "kept-2", "kept-3", "abandoned-1", "abandoned-2"] {
        let is_valid = network.is_receipt_valid(&format!("{name}.json"));
        assert_eq!(is_valid, name.starts_with("kept"), "{name}");
    }
}

/// Only validator 0 has the last blocks of this fixture, and the others have their finalizations.
#[test]
fn network_of_version_1_keeps_its_blocks_and_evidence_in_a_new_generation() {
    let mut network = extract_network();
    let export = |network: &TestNetwork, id| {
        network.read_output(&format!(
            "evidence export --config validator-{id}/config.toml"
        ))
    };
    let expected = export(&network, 0);
    assert!(!expected.is_empty());
    network.run_script("rm -r validator-1/data");
    network.start_new_generation();
    network.check_common_log();
    crate::upgrade::check_blocks(&network, 1);
    assert_eq!(export(&network, 0), expected);
    wait_until("the wiped validator has the evidence", || {
        !export(&network, 1).is_empty()
    });
}

#[test]
fn power_cut_under_load_and_more_than_f_wipes_lose_no_receipt() {
    let mut network = TestNetwork::start(&[]);
    let line = format!(
        "bench load --directory . --rate 500 --duration 6 --seed 1 --id-time-ms {}",
        UNIX_EPOCH.elapsed().unwrap().as_millis()
    );
    let mut command = network.create_client_command(&format!("{line} --history history.jsonl"));
    let load = std::thread::spawn(move || command.output().unwrap());
    wait_until("the load has receipts", || {
        let history = std::fs::read_to_string(network.directory.path().join("history.jsonl"));
        history.is_ok_and(|text| text.matches("acknowledged").count() > 500)
    });
    (0..4).for_each(|index| network.signal_validator(index, Signal::KILL));
    (0..4).for_each(|index| _ = network.wait_for_exit(index));
    network.run_script("rm -r validator-[01]/data");
    network.start_new_generation();
    load.join().unwrap();
    // The generation has stopped the first run. The second fails unless every transfer gets a receipt.
    network.read_output(&format!("{line} --history repeated.jsonl"));
    let [earlier, repeated] = ["history.jsonl", "repeated.jsonl"].map(|name| {
        let results = parse_json_lines(&network.read_file(name)).into_iter();
        let receipts = results.filter(|it| it["status"] == "acknowledged");
        BTreeSet::from_iter(
            receipts.map(|it| (it["id"].to_string(), it["sequence"].as_u64().unwrap())),
        )
    });
    assert!(earlier.len() > 500, "{} receipts", earlier.len());
    assert!(earlier.is_subset(&repeated));
    network.check_common_log();
    for index in 0..4 {
        let node = network.get_node_flag(index);
        for name in ["history.jsonl", "repeated.jsonl"] {
            network.read_output(&format!(
                "bench check --genesis genesis.json {node} --history {name}"
            ));
        }
    }
}

#[test]
fn generation_ends_the_halt_after_a_wipe_while_f_validators_abstain() {
    // The abstention lasts for a few views, so a long block interval leaves time for the wipe.
    let mut network = TestNetwork::reserve();
    network.read_output(&format!(
        "init --directory . --block-interval-ms 2000 --base-port {}",
        network.base_port
    ));
    network.start_validators(0..4);
    network.write_receipt("kept.json");
    network.stop_validator(0, Signal::KILL);
    let mut command = network.create_validator_command(0);
    command.arg("--recover");
    network.spawn(0, command);
    wait_until("validator 0 abstains", || {
        (network.get_http(0, "/status.json")).is_some_and(|(_, body)| body.contains("abstaining"))
    });
    network.stop_validator(1, Signal::KILL);
    network.run_script("rm -r validator-1/data");
    network.spawn_validators(1..2);
    for index in 0..4 {
        network.wait_for_unready_reason(index, "start a new generation with `morrow recover`");
    }
    network.stop_founders(Signal::TERM);
    network.start_new_generation();
    network.check_common_log();
    assert!(network.is_receipt_valid("kept.json"));
}

/// Like a snapshot, a hard link keeps the creation time of the vote log.
#[test]
fn undeclared_rollback_of_a_quorum_is_named_as_a_fork_and_repaired() {
    let mut network = TestNetwork::start(&[]);
    network.stop_founders(Signal::TERM);
    network.run_script("for id in 0 1 2; do cp -a validator-$id $id; ln -f validator-$id/data/votes.log $id/data; done");
    network.start_validators(0..4);
    let height = network.write_receipt("original.json");
    network.read_blocks(3, height + 100);
    network.stop_founders(Signal::TERM);
    network.run_script("for id in 0 1 2; do rm -r validator-$id; mv $id validator-$id; done");
    network.start_validators(0..3);
    network.read_blocks(0, height);
    network.spawn_validators(3..4);
    wait_until("a validator names the fork", || {
        (0..4).any(|index| network.read_log(index).contains("the log has forked"))
    });

    network.stop_founders(Signal::KILL);
    network.run_script("rm -r validator-[012]/data");
    network.start_new_generation();
    network.check_common_log();
    assert!(network.is_receipt_valid("original.json"));
}

/// Only validator 3 keeps the sender index of the pruned blocks, and a client needs f + 1 = 2 answers.
fn create_network_with_one_index_holder() -> TestNetwork {
    leave_one_index_holder(initialize_with_short_lifetime())
}

fn initialize_with_short_lifetime() -> TestNetwork {
    TestNetwork::initialize(&["--transfer-lifetime-ms", "10000"])
}

fn leave_one_index_holder(mut network: TestNetwork) -> TestNetwork {
    for name in ["idle", "used"] {
        network.read_output(&format!(
            "keygen --output {name}.key --genesis genesis.json"
        ));
    }
    network.start_with_retention();
    let height =
        parse_json_lines(network.read_output(&format_payment("used")).as_bytes())[0]["height"]
            .as_f64()
            .unwrap();
    wait_until("every validator has pruned", || {
        (0..VALIDATOR_COUNT).all(|index| network.get_metric(index, "morrow_first_height") > height)
    });
    network.stop_founders(Signal::TERM);
    network.run_script("rm -f validator-[012]/data/senders-* used.key.state*");
    network
}

fn format_payment(key_name: &str) -> String {
    let receiver = morrow_crypto::SigningKey::from_seed([8; 32]).public_key();
    format!(
        "submit --directory . --key {key_name}.key --reference r --receiver {receiver} --amount 1 --currency EUR --timeout 20 --json"
    )
}

#[test]
fn generation_restores_a_sender_index_with_f_holders() {
    let mut network = create_network_with_one_index_holder();
    network.start_new_generation();
    network.read_output(&format_payment("idle"));
    let refusal = String::from_utf8(network.run_client(&format_payment("used")).stderr).unwrap();
    let advice = refusal
        .split('`')
        .nth(1)
        .unwrap()
        .trim_start_matches("morrow ");
    assert_failure(
        &network.run_client(&format!("{advice} --directory . --key used.key")),
        1,
        "pruned",
    );
}

#[test]
fn sender_index_is_installed_only_with_its_confirmed_digest() {
    let mut network = create_network_with_one_index_holder();
    network.catch_up_prepared_founders();
    network.run_script("rm -f validator-[012]/data/senders-*");
    let run_step = |index: usize, step: &str| {
        network.run_client(&format!(
            "recover {step} --channel channel --config validator-{index}/config.toml"
        ))
    };
    let get_last_word = |text: &str| text.split_whitespace().last().unwrap().to_owned();
    assert_failure(&run_step(0, "export-index"), 1, "has no sender index");
    (0..4).for_each(|index| assert!(run_step(index, "prepare").status.success()));
    let digest = get_last_word(&String::from_utf8(run_step(3, "export-index").stdout).unwrap());
    let propose = |flags: &str| {
        get_last_word(&network.read_output(&format!(
            "recover propose --genesis genesis.json --channel channel{flags}"
        )))
    };
    let flag = format!(" --sender-index {digest}");
    assert_failure(
        &run_step(0, &format!("approve --id {}{flag}", propose(""))),
        1,
        "does not list",
    );
    let id = propose(&flag);
    assert_failure(&run_step(0, &format!("approve --id {id}")), 1, &flag);
    (0..3).for_each(|index| {
        assert!(
            run_step(index, &format!("approve --id {id}{flag}"))
                .status
                .success()
        )
    });
    assert!(run_step(0, &format!("install --id {id}")).status.success());
    assert!(run_step(0, "export-index").status.success());
    network.run_script(&format!("echo >> channel/sender-index-{digest}.bin"));
    assert_failure(
        &run_step(1, &format!("install --id {id}")),
        1,
        "another digest",
    );
}

#[test]
fn member_with_an_index_or_an_archive_approves_no_copy_that_omits_a_sender() {
    let network = initialize_with_short_lifetime();
    network.run_script("mkdir store");
    let url = network.get_store_url().parse().unwrap();
    network.edit_config(0, |it| {
        it.archive = Some(morrow_node::ArchiveConfig::new(url))
    });
    let mut network = leave_one_index_holder(network);
    network.catch_up_prepared_founders();
    network.run_script("rm -f validator-[012]/data/senders-*");
    for id in 0..VALIDATOR_COUNT {
        network.read_output(&format_step("prepare", id));
    }
    let export_index = |id| {
        let output = network.read_output(&format_step("export-index", id));
        let digests = output.lines().filter_map(|it| it.strip_prefix("Digest: "));
        Vec::from_iter(digests).join(" --sender-index ")
    };
    let true_copy = network.read_file(&format!("channel/sender-index-{}.bin", export_index(3)));
    type CopyFile = (morrow_crypto::Digest, u64, Vec<u64>, Vec<(u64, u64)>);
    let mut file: CopyFile = borsh::from_slice(&true_copy).unwrap();
    file.3.clear();
    let bytes = morrow_types::encode(&file);
    let digest = morrow_crypto::hash_parts(&[&bytes]);
    let path = format!("channel/sender-index-{digest}.bin");
    std::fs::write(network.directory.path().join(path), bytes).unwrap();

    let mut flags = format!("--sender-index {digest}");
    let id = network.propose_generation(&flags);
    for member in [0, 3] {
        let step = format_step(&format!("approve --id {id} {flags}"), member);
        assert_failure(&network.run_client(&step), 1, "omit a sender");
    }
    // Member 0 has only its archive, and its copy completes the false one.
    flags += &format!(" --sender-index {}", export_index(0));
    let id = network.propose_generation(&flags);
    for member in [0, 1, 3] {
        network.read_output(&format_step(&format!("approve --id {id} {flags}"), member));
    }
}
