//! The log arrives from a source that is slow, that lies, or that has replaced its blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use morrow_client::get_unix_ms;
use rustix::process::Signal;

use super::{Account, SHORT_LIFETIME, wait_for_time};
use crate::gateway::property::hostile_api::start_hostile_api;
use crate::observer::OBSERVER;
use crate::peer_connections::proxy::Proxies;
use crate::signals::recovery::restart_with_empty_disk;
use crate::support::{TWIN, TestNetwork, VALIDATOR_COUNT, assert_failure, wait_until};

#[test]
fn block_that_takes_longer_than_a_round_of_downloads_is_read() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let receipts = runtime.block_on(network.submit_transfers(200, 4096));
    let max_transfer_count = receipts
        .iter()
        .map(|it| it.certified.header.transfer_count)
        .max();
    let proxies = Arc::new(Proxies::default());
    // The largest block takes over 10 s.
    let rate = u64::from(max_transfer_count.unwrap()) * 4096 / 10;
    proxies.bytes_per_second.store(rate, Ordering::Relaxed);
    let flags = format!(
        " --timeout 240 --node http://{}",
        proxies.start_proxy(network.get_address(0, 1))
    );
    network.run_json(&(account.format_single("r1", 1) + &flags));
}

#[test]
fn slow_read_of_the_log_ends_at_the_timeout_and_resumes_in_the_next_run() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // Each of these 30 groups takes a second on the link.
    for _ in 0..30 {
        runtime.block_on(network.submit_transfers(16, 4096));
    }
    let proxies = Arc::new(Proxies::default());
    proxies.bytes_per_second.store(16 * 4096, Ordering::Relaxed);
    let command = format!(
        "{} --timeout 10 --node http://{}",
        account.format_single("r1", 1),
        proxies.start_proxy(network.get_address(0, 1))
    );
    assert_failure(&network.run_client(&command), 1, "is unknown");
    assert!((0..20).any(|_| network.run_client(&command).status.success()));
    account.assert_paid(&network, [1]);
}

#[test]
fn state_file_that_has_read_lost_blocks_is_refused() {
    let mut network = start_with_unused_copies();
    let [behind, ahead] = ["behind", "ahead"].map(|name| Account::generate(&network, name));
    let height = network.run_json(&behind.format_single("r1", 1))[0]["height"]
        .as_u64()
        .unwrap();
    network.read_blocks(0, height + 50);
    network.run_json(&ahead.format_command("reconcile", ""));
    start_second_log(&mut network);
    for (account, min_height) in [(&ahead, 1), (&behind, height + 50)] {
        network.read_blocks(0, min_height);
        for reference in ["r2", "r1"] {
            let output = network.run_client(&account.format_single(reference, 1));
            assert_failure(&output, 1, "has replaced blocks");
        }
    }
    std::fs::remove_file(&behind.state_path).unwrap();
    network.run_json(
        &(behind.format_single("r1", 1)
            + &behind.adopt_state(&network, &format!("{}.key.state", behind.name))),
    );
    behind.assert_paid(&network, [1]);
}

fn start_with_unused_copies() -> TestNetwork {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir unused; cp -a validator-? unused");
    network.start_validators(0..VALIDATOR_COUNT);
    network
}

/// Rolls every validator back without a generation, which only a comparison of headers can show.
fn start_second_log(network: &mut TestNetwork) {
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::KILL);
    }
    network.run_script("rm -r validator-?; mv unused/* .");
    network.start_validators(0..VALIDATOR_COUNT);
}

pub fn start_with_backups(flags: &[&str]) -> TestNetwork {
    let mut network = TestNetwork::start(flags);
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    network.run_script("for path in validator-*; do cp -a $path/data $path/backup; done");
    network.start_validators(0..VALIDATOR_COUNT);
    network
}

/// Starts a new generation from the backups. `previous.json` is the genesis file before it.
pub fn restore_backups(network: &mut TestNetwork) {
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::KILL);
    }
    network.run_script(
        "for path in validator-[0-3]; do rm -r $path/data; mv $path/backup $path/data; done",
    );
    network.run_script("cp genesis.json previous.json");
    network.start_new_generation();
}

#[test]
fn archive_from_before_a_generation_supplies_its_kept_payments() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    let height = network.run_json(&account.format_single("r1", 1))[0]["height"].take();
    (0..VALIDATOR_COUNT).for_each(|it| _ = network.read_blocks(it, height.as_u64().unwrap() + 1));
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    network.run_script("for path in validator-*; do cp -a $path/data $path/backup; done");
    network.start_validators(0..VALIDATOR_COUNT);
    let height = network.run_json(&account.format_single("r2", 2))[0]["height"].take();
    network.read_blocks(0, height.as_u64().unwrap());
    network.run_json(
        "archive export --data-directory validator-0/data --genesis genesis.json --output archive",
    );
    restore_backups(&mut network);
    account.restore_state(&backup);
    let now = morrow_payments::Timestamp(morrow_client::get_unix_ms());
    let flags = format!("--genesis genesis.json --predecessor bank.key --cutover {now}");
    let successor = Account::generate_with_flags(&network, "new", &flags);
    let output = network.run_client(&successor.format_command("reconcile", "--archive archive"));
    assert_failure(&output, 1, "are imported");
    let state_file = account.open_state_file(&network, "bank.key.state").unwrap();
    assert_eq!(
        futures::executor::block_on(state_file.count_paid_references()).unwrap(),
        1
    );
}

#[test]
fn repeat_of_a_lost_payment_is_refused() {
    let mut network = start_with_unused_copies();
    let [early, late] = ["early", "late"].map(|name| Account::generate(&network, name));
    network.read_blocks(0, 50);
    network.run_json(&early.format_single("r1", 1));
    let height = network.run_json(&late.write_rows(&network, [1]))[0]["height"].take();
    start_second_log(&mut network);
    let output = network.run_client(&early.format_single("r1", 1));
    assert_failure(&output, 1, "has replaced blocks");
    network.read_blocks(0, height.as_u64().unwrap());
    let output = network.run_client(&late.write_rows(&network, [1]));
    assert_failure(&output, 1, "has replaced blocks");
}

#[test]
fn follower_takes_no_block_from_a_holder_of_the_abandoned_branch() {
    let mut network = start_with_backups(&[]);
    let height = network.get_metric(0, "morrow_durable_height") as u64 + 20;
    network.read_output(&format!(
        "observe --directory . --data-directory observer --to-height {height}"
    ));
    restore_backups(&mut network);
    network.start_observer(&format!(
        "--genesis previous.json --node http://{}",
        network.get_address(TWIN, 1)
    ));
    let read_log = |indexes: &[usize]| {
        let format_flag =
            |index: &usize| format!(" --node http://{}", network.get_address(*index, 1));
        let flags = String::from_iter(indexes.iter().map(format_flag));
        network.run_json(&format!("follow --directory . --to-height {height}{flags}"))
    };
    let expected = read_log(&[0]);
    let command = format!(
        "follow --directory . --to-height {height} --timeout 1 {}",
        network.get_node_flag(OBSERVER)
    );
    assert_failure(&network.run_client(&command), 1, "is not valid");
    assert_ne!(
        network.run_json(&(command + " --genesis previous.json")),
        expected
    );
    assert_eq!(read_log(&[OBSERVER, 1, 2, 3]), expected);
}

#[test]
fn archives_and_receipts_of_different_generations_are_not_joined() {
    let mut network = start_with_backups(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&(account.format_single("r1", 1) + " --receipt lost.json"));
    let heights =
        (0..VALIDATOR_COUNT).map(|index| network.get_metric(index, "morrow_durable_height"));
    let height = heights.fold(0.0, f64::max) as u64 + 10;
    export_archive(&network, "lost", 1, height);
    restore_backups(&mut network);
    export_archive(&network, "start", 1, height);
    export_archive(&network, "rest", height + 1, height + 5);
    for (state, flags, expected_error) in [
        ("one", "--archive lost --archive rest", Some("is not valid")),
        ("two", "--archive lost --genesis previous.json", None),
        ("two", "--archive rest", None),
        ("three", "--receipt lost.json --genesis previous.json", None),
        ("daily", "--archive start", None),
        ("daily", "--archive rest", None),
        ("current", "", None),
        ("current", "--archive lost", Some("is not valid")),
        ("current", "--receipt lost.json", Some("is not valid")),
        (
            "current",
            "--archive lost --genesis previous.json",
            Some("the current genesis file"),
        ),
        ("current", "--archive start --archive rest", None),
    ] {
        let flags = account.adopt_state(&network, state) + " " + flags;
        let command = account.format_command("reconcile", &flags);
        match expected_error {
            Some(expected) => assert_failure(&network.run_client(&command), 1, expected),
            None => drop(network.run_json(&command)),
        }
    }
    for state in ["two", "three"] {
        let summary =
            &network.run_json(&account.format_command("reconcile", &format!("--state {state}")))[0];
        assert_eq!(
            (
                summary["paid_count"].as_u64(),
                summary["lost_payments"].as_array().unwrap().len()
            ),
            (Some(0), 1)
        );
    }
    network.run_json(&(account.format_single("r1", 1) + " --state current"));
    account.assert_paid(&network, [1]);
}

fn export_archive(network: &TestNetwork, name: &str, first_height: u64, last_height: u64) {
    let range = format!("--from-height {first_height} --to-height {last_height}");
    network.read_output(&format!(
        "observe --directory . --data-directory {name}-data {range}"
    ));
    network.read_output(&format!(
        "archive export --data-directory {name}-data --genesis genesis.json --output {name} {range}"
    ));
}

/// Writes `lone.json`, in which only validator 0 is reachable.
fn write_lone_node_list(network: &TestNetwork) {
    let mut nodes = network.read_nodes();
    for (port_offset, node) in (0..).zip(&mut nodes.nodes[1..]) {
        node.url = format!("http://{}", network.get_address(TWIN, port_offset));
    }
    network.write_file("lone.json", serde_json::to_vec(&nodes).unwrap());
}

#[test]
fn client_that_reaches_one_node_pays_after_importing_a_pruned_receipt() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    let output = network.run_json(&(account.format_single("r1", 1) + " --receipt r1.json"));
    account.restore_state(&backup);
    prune_blocks(
        &mut network,
        VALIDATOR_COUNT,
        output[0]["height"].as_u64().unwrap(),
    );
    for flags in [&account.format_skip_flag(&network), "--receipt r1.json"] {
        network.run_json(&account.format_command("reconcile", flags));
    }
    write_lone_node_list(&network);
    network.run_json(&(account.format_single("r2", 2) + " --nodes lone.json --validator 0"));
}

/// A move of all validators to copies of their directories needs a generation that loses no block.
fn move_validators(network: &mut TestNetwork) {
    let height = network.get_metric(0, "morrow_durable_height") as u64;
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    network.run_script(
        "for path in validator-*; do (cd $path; cp -r data copy; rm -r data; mv copy data); done",
    );
    network.start_new_generation();
    network.read_blocks(0, height + 4);
}

#[test]
fn idle_readers_resume_after_many_generations() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let observe_log = |network: &TestNetwork| {
        let height = network.get_metric(0, "morrow_durable_height") as u64;
        network.read_output(&format!(
            "observe --directory . --data-directory observer --to-height {height}"
        ));
        height
    };
    move_validators(&mut network);
    network.run_json(&account.format_single("r1", 1));
    network.write_file("offline.state", account.read_state());
    observe_log(&network);
    (0..16).for_each(|_| move_validators(&mut network));
    let height = observe_log(&network);
    export_archive(&network, "current", height, height);
    export_archive(&network, "whole", 1, height);
    for name in ["current", "whole"] {
        network.run_json(&account.format_command(
            "reconcile",
            &format!("--state offline.state --archive {name}"),
        ));
    }
    network.run_json(&account.format_single("r2", 2));
    network.run_json(&(account.write_rows(&network, 1..=3) + " --state offline.state"));
    account.assert_paid(&network, 1..=3);
}

#[test]
fn client_that_reaches_one_node_pays_after_a_move_and_an_import() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate(&network, "bank");
    let reconcile = account.format_command("reconcile", "");
    network.run_json(&reconcile);
    move_validators(&mut network);
    let other = &account.adopt_state(&network, "other.state");
    let output = network.run_json(&(account.format_single("r1", 1) + other));
    let height = output[0]["height"].as_u64().unwrap();
    network.read_blocks(0, height + 5);
    network.run_json(&reconcile);
    prune_blocks(&mut network, VALIDATOR_COUNT, height);
    network.run_json(&reconcile);
    network.run_json(&(account.format_single("r2", 2) + other + " --receipt r2.json"));
    network.run_json(&account.format_command("reconcile", "--receipt r2.json"));
    write_lone_node_list(&network);
    let command = account.format_single("r3", 3) + " --nodes lone.json --validator 0 --timeout 10";
    network.run_json(&command);
}

/// The hostile API reports that it is ready, and serves an observer's copy of the lost blocks.
#[test]
fn hostile_member_cannot_hide_the_loss_of_a_block() {
    let mut network = start_with_backups(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.format_single("r1", 1));
    let height = network.get_metric(0, "morrow_durable_height") as u64 + 10;
    network.read_output(&format!(
        "observe --directory . --data-directory observer --to-height {height}"
    ));
    restore_backups(&mut network);
    network.read_blocks(0, height + 10);
    let (mut nodes, address) = (network.read_nodes(), network.get_address(TWIN, 0));
    network.start_observer(&format!(
        "--genesis previous.json --node http://{}",
        network.get_address(TWIN, 1)
    ));
    let observer_url = format!("http://{}", network.get_address(OBSERVER, 1));
    let _hostile_api = start_hostile_api(&address, observer_url, |_| ());
    nodes.nodes[0].url = format!("http://{address}");
    network.write_file("hostile.json", serde_json::to_vec(&nodes).unwrap());
    let command = account.format_single("r1", 1) + " --nodes hostile.json";
    let output = network.run_client(&format!("{command} --genesis previous.json"));
    assert_failure(&output, 1, "the generation ended");
    network.run_json(&command);
    account.assert_paid(&network, [1]);
}

#[test]
fn repeat_of_a_lost_payment_is_refused_during_an_outage() {
    let mut network = start_with_backups(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.format_single("r1", 1));
    restore_backups(&mut network);
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::KILL);
    }
    let command = account.format_single("r1", 1) + " --timeout 2";
    let output = network.run_client(&format!("{command} --genesis previous.json"));
    assert_failure(&output, 1, "have not confirmed");
    assert_failure(&network.run_client(&command), 1, "is unknown");
}

#[test]
fn lost_blocks_are_noticed_after_their_heights_are_pruned() {
    let mut network = start_with_backups(&SHORT_LIFETIME);
    let [lost, copied, unused, idle] =
        ["lost", "copied", "unused", "idle"].map(|name| Account::generate(&network, name));
    network.run_json(&lost.format_single("r1", 1));
    let skipping = Account::generate(&network, "skipping");
    network.run_json(&skipping.format_single("r1", 1));
    // `reconcile` refuses a skip that is not needed.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let state_file = skipping
            .open_state_file(&network, "skipping.key.state")
            .unwrap();
        let payer =
            morrow_payments::Payer::new(network.create_client(), state_file, Default::default());
        payer.skip_pruned_blocks().await.unwrap();
    });
    network.read_blocks(0, 100);
    for account in [&copied, &unused] {
        network.run_json(&account.format_command("reconcile", ""));
    }
    let lost_height = network.get_metric(0, "morrow_durable_height") as u64;
    restore_backups(&mut network);
    network
        .run_json(&(copied.format_single("r1", 1) + &copied.adopt_state(&network, "copy.state")));
    let paid_height = network.run_json(&idle.format_single("r1", 1))[0]["height"].take();
    let height = lost_height.max(paid_height.as_u64().unwrap()) + 20;
    network.read_blocks(0, height);
    prune_blocks(&mut network, VALIDATOR_COUNT, height);
    for index in 1..VALIDATOR_COUNT {
        restart_with_empty_disk(&mut network, index);
        network.wait_until_safe_to_stop(index);
    }
    // One node confirms nothing, which is no reason to withhold a recorded payment.
    network.run_json(&format!(
        "{} --node http://{}",
        idle.format_single("r1", 1),
        network.get_address(0, 1)
    ));
    assert_failure(
        &network.run_client(&copied.format_single("r1", 1)),
        1,
        "--skip-pruned",
    );
    for account in [&lost, &skipping] {
        let result = &network.run_json(&account.format_single("r1", 1))[0];
        assert!(
            result["is_recorded"] == false && result["height"].as_u64() > Some(height),
            "{result}"
        );
    }
    for account in [&unused, &idle] {
        network.run_json(&account.write_rows(&network, [1, 2]));
    }
    network.run_json(&copied.format_command("reconcile", &copied.format_skip_flag(&network)));
    network.run_json(&copied.format_single("r2", 2));
}

/// Repeats a payment that an undeclared rollback has lost, once its height is pruned. The surviving
/// log is written first, and has another payment of the key below the state file's cursor. The last
/// argument runs once the blocks are pruned.
fn repeat_payment_after_undeclared_loss(
    has_same_height: bool,
    remove_timestamps: impl FnOnce(&mut TestNetwork, &Account),
) -> std::process::Output {
    let mut network = TestNetwork::initialize(&SHORT_LIFETIME);
    network.run_script("mkdir other; cp -a validator-? other");
    let swap_logs = |network: &mut TestNetwork| {
        (0..VALIDATOR_COUNT).for_each(|index| _ = network.stop_validator(index, Signal::TERM));
        network.run_script("mkdir last; mv validator-? last; mv other/* .; mv -T last other");
        network.start_validators(0..VALIDATOR_COUNT);
    };
    network.start_validators(0..VALIDATOR_COUNT);
    let account = Account::generate(&network, "bank");
    let copy_command =
        account.format_single("r2", 2) + &account.adopt_state(&network, "copy.state");
    let paid_height = network.run_json(&copy_command)[0]["height"]
        .as_u64()
        .unwrap();

    swap_logs(&mut network);
    network.read_blocks(0, paid_height + 20);
    let lost_command = account.format_single("r1", 1);
    network.run_json(&lost_command);
    if has_same_height {
        // A client cannot choose the height of its transfer, so `last_transfer_height` is overwritten.
        set_anchors(&account.state_path, 0..1, paid_height);
    }
    let pruned_height = network.get_metric(0, "morrow_durable_height") as u64 + 20;

    swap_logs(&mut network);
    network.read_blocks(0, pruned_height);
    prune_blocks(&mut network, VALIDATOR_COUNT, pruned_height);
    remove_timestamps(&mut network, &account);
    network.run_client(&lost_command)
}

#[test]
fn undeclared_loss_is_noticed_after_its_height_is_pruned() {
    let output = repeat_payment_after_undeclared_loss(false, |_, _| ());
    assert_failure(&output, 1, "has replaced blocks");
}

#[test]
fn undeclared_loss_is_noticed_despite_a_pruned_payment_at_the_same_height() {
    let output = repeat_payment_after_undeclared_loss(true, |_, _| ());
    assert_failure(&output, 1, "has replaced blocks");
}

/// Like a converted file, this one has the timestamp of its cursor, but not that of its last transfer.
#[test]
fn undeclared_loss_is_noticed_without_the_timestamp_of_the_last_transfer() {
    let output = repeat_payment_after_undeclared_loss(true, |_, account| {
        set_anchors(&account.state_path, 1..2, 0);
    });
    assert_failure(&output, 1, "cannot confirm");
}

#[test]
fn undeclared_loss_is_noticed_after_validators_are_wiped() {
    let output = repeat_payment_after_undeclared_loss(true, |network, _| {
        for index in 1..VALIDATOR_COUNT {
            restart_with_empty_disk(network, index);
            network.wait_until_safe_to_stop(index);
        }
    });
    assert_failure(&output, 1, "has replaced blocks");
}

#[test]
fn converted_file_pays_after_a_pruned_transfer_with_an_explicit_id() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate(&network, "bank");
    let id = morrow_types::TransferId::new(get_unix_ms() + 20_000, &rand::random());
    let line = account.format_single("r1", 1);
    network.run_json(&line.replace("--reference r1", &format!("--id {id}")));
    network.run_json(&account.format_single("r2", 2));
    // A conversion leaves this state for a key whose last transfer has no entry.
    set_anchors(&account.state_path, 0..2, 0);
    let height = network.get_metric(0, "morrow_durable_height") as u64 + 5;
    network.read_blocks(0, height);
    prune_blocks(&mut network, VALIDATOR_COUNT, height);
    network.run_json(&line);
}

#[test]
fn gap_of_a_validator_without_retention_is_skipped_as_pruned() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    network.read_blocks(3, 5);
    network.stop_validator(3, Signal::TERM);
    let height = network.run_json(&account.format_single("r1", 1))[0]["height"].take();
    account.restore_state(&backup);
    prune_blocks(&mut network, 3, height.as_u64().unwrap());
    network.start_validators(3..4);
    let output = network.run_client(&account.format_single("r2", 2));
    assert_failure(&output, 1, "--skip-pruned");
    network.run_json(&account.format_command("reconcile", &account.format_skip_flag(&network)));
    network.run_json(&account.format_single("r2", 2));
}

/// Writes `value` to the nonzero fields at `indexes` of the `Anchors` in the state file at `path`.
fn set_anchors(path: &std::path::Path, indexes: std::ops::Range<usize>, value: u64) {
    // They follow the first network's `unknown_id` at this offset.
    const UNKNOWN_ID_OFFSET: usize = 92;
    let connection = rusqlite::Connection::open(path).unwrap();
    let query = "SELECT summary FROM account";
    let mut summary: Vec<u8> = connection.query_one(query, (), |row| row.get(0)).unwrap();
    let offset = UNKNOWN_ID_OFFSET + 1 + 16 * usize::from(summary[UNKNOWN_ID_OFFSET]);
    for field in &mut summary[offset..].as_chunks_mut().0[indexes] {
        assert_ne!(std::mem::replace(field, value.to_le_bytes()), [0; 8]);
    }
    let values = (&summary, crc32fast::hash(&summary));
    connection
        .execute("UPDATE account SET summary = ?, checksum = ?", values)
        .unwrap();
}

/// Makes the first `validator_count` validators prune every block up to `height`.
pub fn prune_blocks(network: &mut TestNetwork, validator_count: usize, height: u64) {
    // Retention keeps the duplicate window, which is 40 s here, and is applied at a start.
    wait_for_time(get_unix_ms() + 45_000);
    for index in 0..validator_count {
        network.stop_validator(index, Signal::TERM);
        network.edit_config(index, |it| it.retention_hours = "0.001".parse().ok());
    }
    network.start_validators(0..validator_count);
    for index in 0..validator_count {
        let command = format!("status --directory . --validator {index}");
        wait_until("the blocks are pruned", || {
            network.run_json(&command)[0]["first_height"].as_u64() > Some(height)
        });
    }
}

/// With a timeout of its own for the payment, the command would take over 75 s.
#[test]
fn wait_for_the_log_counts_toward_the_timeout() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.read_blocks(0, 1);
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    let mut command =
        network.create_client_command(&(account.format_single("r1", 1) + " --timeout 45"));
    let started_ms = get_unix_ms();
    let submission = std::thread::spawn(move || command.output().unwrap());
    wait_for_time(started_ms + 31_000);
    network.spawn(0, network.create_validator_command(0));
    assert_failure(&submission.join().unwrap(), 1, "is unknown");
    assert!(get_unix_ms() < started_ms + 72_000);
}
