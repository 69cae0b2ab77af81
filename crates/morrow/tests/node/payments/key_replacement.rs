//! `keygen --predecessor` with explicit ids, concurrent runs, symbolic links and `reconcile`.

use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use morrow_client::get_unix_ms;
use morrow_payments::Timestamp;
use morrow_types::TransferId;
use rustix::process::Signal;
use serde_json::json;

use super::sources::{restore_backups, start_with_backups};
use super::{Account, CREATED, SHORT_LIFETIME};
use crate::client_support::parse_json_lines;
use crate::disk_shim::compile_shim;
use crate::support::{TestNetwork, assert_failure, send_signal, wait_until};

fn format_rotation(old: &Account, delay_ms: i64) -> String {
    format!(
        "--genesis genesis.json --predecessor {}.key --cutover {}",
        old.name,
        Timestamp(get_unix_ms().saturating_add_signed(delay_ms))
    )
}

fn replace_key_flag(command: &str, old: &Account, new_name: &str) -> String {
    command.replace(&format!("{}.key", old.name), &format!("{new_name}.key"))
}

#[test]
fn id_that_was_paid_before_a_rotation_is_not_paid_by_the_successor() {
    let network = TestNetwork::start(&[]);
    // The last case rotates twice, and requests the second cutover before the first.
    let cases: [&[i64]; 3] = [&[0], &[-540_000], &[86_400_000, 0]];
    for (index, delays_ms) in cases.into_iter().enumerate() {
        let mut accounts = (0..).map(|it| Account::generate(&network, &format!("{index}-{it}")));
        let old = (accounts
            .find(|it| (60_000..240_000).contains(&it.get_remaining_slot_ms(&network))))
        .unwrap();
        let id = TransferId::new(get_unix_ms(), &[1; 10]);
        let command = (old.format_single("r", 1)).replace("--reference r", &format!("--id {id}"));
        let original = network.run_json(&command);
        let mut successors: Vec<Account> = Vec::new();
        for &delay_ms in delays_ms {
            let previous = successors.last().unwrap_or(&old);
            let (name, flags) = (
                format!("{}-next", previous.name),
                format_rotation(previous, delay_ms),
            );
            successors.push(Account::generate_with_flags(&network, &name, &flags));
        }
        for successor in successors {
            let output = network.run_client(&replace_key_flag(&command, &old, &successor.name));
            successor.assert_paid(&network, []);
            assert_failure(&output, 1, "only the predecessor");
        }
        assert_eq!(network.run_json(&command), original);
    }
}

#[test]
fn cutover_in_the_past_or_over_90_days_ahead_is_refused_and_changes_no_file() {
    let network = TestNetwork::initialize(&[]);
    let old = Account::generate(&network, "old");
    let read_files = || ["old.key", "old.key.state"].map(|name| network.read_file(name));
    let format_command = |delay_days: i64| {
        let flags = format_rotation(&old, delay_days * 86_400_000);
        format!("keygen --output new.key {flags}")
    };
    let expected = read_files();
    for (delay_days, message) in [
        (45 * 365, "more than 90 days from now"),
        (91, "more than 90 days from now"),
        (-1, "has passed"),
        (-365, "has passed"),
    ] {
        let output = network.run_client(&format_command(delay_days));
        assert_failure(&output, 2, message);
        assert!(read_files() == expected);
    }
    network.read_output(&format_command(90));
}

#[test]
fn concurrent_rotations_leave_one_usable_successor() {
    let network = TestNetwork::start(&[]);
    for index in 0..5 {
        let old = Account::generate(&network, &format!("old-{index}"));
        let payment = old.format_single("r1", 1);
        network.run_json(&payment);
        let children = ["a", "b", "c"].map(|suffix| {
            let name = format!("new-{index}{suffix}");
            let line = format!(
                "keygen --output {name}.key {}",
                format_rotation(&old, 86_400_000)
            );
            let mut command = network.create_client_command(&line);
            let child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
            (name, child.unwrap())
        });
        let names = Vec::from_iter(
            (children.into_iter())
                .filter_map(|(name, mut child)| child.wait().unwrap().success().then_some(name)),
        );
        assert_eq!(names.len(), 1, "{names:?}");
        for name in [&old.name, &names[0]] {
            let results = network.run_json(&replace_key_flag(&payment, &old, name));
            assert_eq!(results[0]["is_recorded"], true);
        }
    }
}

#[test]
fn symbolic_link_to_a_successor_finds_the_predecessor() {
    let network = TestNetwork::start(&[]);
    let old = Account::generate(&network, "keys/old");
    let payment = old.format_single("r1", 1);
    network.run_json(&payment);
    Account::generate_with_flags(&network, "keys/new", &format_rotation(&old, 86_400_000));
    let link_path = network.directory.path().join("current.key");
    std::os::unix::fs::symlink("keys/new.key", link_path).unwrap();
    let command = replace_key_flag(&payment, &old, "current") + " --state keys/new.key.state";
    assert_eq!(network.run_json(&command)[0]["is_recorded"], true);
}

#[test]
fn reconcile_of_a_successor_lists_and_abandons_the_file_of_its_predecessor() {
    let network = TestNetwork::start(&[]);
    let old = Account::generate(&network, "old");
    network.run_json(&old.format_single("r1", 1));
    let mut command = network.create_client_command(&old.write_rows(&network, 2..30_000));
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    let state_file = old.open_state_file(&network, "old.key.state").unwrap();
    wait_until("the file has an attempt", || {
        let files = futures::executor::block_on(state_file.list_unfinished_files());
        !files.unwrap().is_empty()
    });
    send_signal(child.id(), Signal::KILL);
    child.wait().unwrap();
    drop(state_file);

    let new = Account::generate_with_flags(&network, "new", &format_rotation(&old, 0));
    let summary = network.run_json(&new.format_command("reconcile", ""));
    assert_eq!(summary[0]["unfinished_files"], json!([CREATED]));
    assert_ne!(summary[0]["paid_count"], 0);
    let abandonment = new.format_command("reconcile", &format!("--abandon-file {CREATED}"));
    assert_eq!(
        network.run_json(&abandonment)[0]["unfinished_files"],
        json!([])
    );
    assert_failure(&network.run_client(&abandonment), 1, "no unfinished file");
}

#[test]
fn lost_payment_of_a_predecessor_is_listed_until_the_successor_repays_it() {
    let mut network = start_with_backups(&SHORT_LIFETIME);
    let old = Account::generate(&network, "old");
    let payment = old.format_single("r1", 1);
    network.run_json(&payment);
    let new = Account::generate_with_flags(&network, "new", &format_rotation(&old, 0));
    restore_backups(&mut network);
    let list_lost_payments =
        || network.run_json(&new.format_command("reconcile", ""))[0]["lost_payments"].take();
    assert_eq!(list_lost_payments()[0]["reference"], "r1");
    network.run_json(&(replace_key_flag(&payment, &old, "new") + " --timeout 90"));
    assert_eq!(list_lost_payments(), json!([]));
    old.assert_paid(&network, []);
    new.assert_paid(&network, [1]);
}

#[test]
fn lost_payment_of_a_replaced_master_key_names_its_account_until_it_is_repaid() {
    let mut network = start_with_backups(&SHORT_LIFETIME);
    let old = Account::generate_with_flags(&network, "old", "--accounts");
    let payments = ["a", "b"].map(|name| old.format_single("r1", 1) + " --account " + name);
    for payment in &payments {
        network.run_json(payment);
    }
    let new =
        Account::generate_with_flags(&network, "new", &(format_rotation(&old, 0) + " --accounts"));
    restore_backups(&mut network);
    network.run_json(&(replace_key_flag(&payments[0], &old, "new") + " --timeout 90"));
    let output = network.read_output(new.format_command("reconcile", "").trim());
    let lines = Vec::from_iter(output.lines().filter(|line| line.starts_with("lost")));
    assert!(
        lines.len() == 1 && lines[0].contains("\"r1\" of account b"),
        "{output}"
    );
}

#[test]
fn more_than_64_predecessors_are_refused_before_any_cutover() {
    let network = TestNetwork::initialize(&[]);
    let format_keygen = |name: &str, indexes: std::ops::Range<usize>| {
        let flags = String::from_iter(indexes.map(|it| format!(" --predecessor {it}.key")));
        let cutover = Timestamp(get_unix_ms());
        format!("keygen --output {name}.key --genesis genesis.json --cutover {cutover}{flags}")
    };
    for index in 0..64 {
        Account::generate(&network, &index.to_string());
    }
    network.read_output(&format_keygen("64", 0..32));
    let expected = network.read_file("32.key");
    let output = network.run_client(&format_keygen("new", 32..65));
    assert_failure(&output, 1, "more than 64 predecessors");
    assert_eq!(network.read_file("32.key"), expected);
    network.read_output(&format_keygen("new", 33..65));
}

#[test]
fn rotation_that_is_killed_is_finished_by_the_same_command() {
    let (network, shim) = (
        TestNetwork::start(&[]),
        compile_shim("payments/kill_shim.c"),
    );
    let accounts = ["a", "b"].map(|name| Account::generate(&network, &format!("template/{name}")));
    let payments = accounts.each_ref().map(|it| it.format_single(&it.name, 1));
    payments.iter().for_each(|it| drop(network.run_json(it)));
    let flags = format_rotation(&accounts[0], 86_400_000) + " --predecessor template/b.key";
    let rename_keys = |line: &str| {
        line.replace("template/a.key", "keys/a.key")
            .replace("template/b.key", "keys/b.key")
    };
    let keygen = rename_keys(&format!("keygen --output keys/new.key {flags}"));
    for step in (1..).step_by(3) {
        network.run_script("rm -rf keys; cp -a template keys");
        let mut command = network.create_client_command(&keygen);
        command.env("LD_PRELOAD", shim.path().join("shim.so"));
        let output = command.env("KILL_STEP", step.to_string()).output().unwrap();
        if output.status.signal().is_none() {
            assert!(output.status.success() && step > 1, "{output:?}");
            break;
        }
        // It fails if the kill came after the last key file.
        let later = Timestamp(get_unix_ms() + 2 * 86_400_000);
        let cutover = keygen
            .split_whitespace()
            .skip_while(|it| *it != "--cutover")
            .nth(1)
            .unwrap();
        let output = network.run_client(&(keygen.replace(cutover, &later.to_string()) + " --json"));
        if output.status.success() {
            let result = parse_json_lines(&output.stdout).remove(0);
            let actual: Timestamp = result["cutover"].as_str().unwrap().parse().unwrap();
            assert!(actual >= later, "step {step}");
        } else {
            assert_failure(&output, 1, "already exists; nothing was changed");
        }
        for (account, payment) in accounts.iter().zip(&payments) {
            let results = network.run_json(&replace_key_flag(payment, account, "keys/new"));
            assert_eq!(results[0]["is_recorded"], true, "step {step}");
        }
    }
}
