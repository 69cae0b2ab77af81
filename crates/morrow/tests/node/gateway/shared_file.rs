//! Processes that share a state file neither damage it nor block a gateway.

use std::process::{Command, Stdio};
use std::time::Duration;

use rusqlite::Connection;

use super::*;
use crate::payments::sources::{prune_blocks, restore_backups, start_with_backups};
use crate::payments::{SHORT_LIFETIME, wait_for_time};
use crate::support::assert_failure;

/// A hard link stands for a container that mounts only the file.
const LINK_SCRIPT: &str = "mkdir container; ln bank.key.state container/";
const LINK_FLAG: &str = " --state container/bank.key.state";

#[test]
fn second_path_is_refused_while_the_first_is_open() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_script(&format!(
        "{LINK_SCRIPT}; ln -s container/bank.key.state symbolic"
    ));
    let mut gateway = GatewayProcess::start(&network, &account, LINK_FLAG);
    let command = account.format_single("r1", 1);
    assert_failure(&network.run_client(&command), 1, "under another path");
    network.run_json(&(account.format_single("r2", 2) + " --state symbolic"));
    gateway.client.pay_until_acknowledged(3..=3);
    gateway.stop(Signal::TERM);
    network.run_json(&command);
    account.assert_paid(&network, 1..=3);
}

#[test]
fn log_of_a_killed_gateway_is_not_applied_after_another_path_has_written() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_script(LINK_SCRIPT);
    let mut gateway = GatewayProcess::start(&network, &account, LINK_FLAG);
    let receipts = gateway.client.pay_until_acknowledged(1..=300);
    gateway.stop(Signal::KILL);
    network.run_json(&account.write_rows(&network, 301..=900));
    let gateway = GatewayProcess::start(&network, &account, LINK_FLAG);
    assert!(gateway.client.pay_until_acknowledged(1..=300) == receipts);
    assert_eq!(gateway.client.look_up("r900").0, 200);
    assert_paid_once(&network, &account, 900, &receipts);
}

#[test]
fn backup_that_is_moved_over_an_open_file_is_refused_and_stays_intact() {
    let network = TestNetwork::start(&[]);
    for (name, signal) in [("stopped", Signal::TERM), ("killed", Signal::KILL)] {
        let account = Account::generate(&network, name);
        let mut gateway = GatewayProcess::start(&network, &account, "");
        gateway.client.pay_until_acknowledged(1..=300);
        let backup_path = account.state_path.with_extension("backup");
        (Connection::open(&account.state_path).unwrap())
            .execute("VACUUM INTO ?", [backup_path.to_str()])
            .unwrap();
        gateway.client.pay_until_acknowledged(301..=301);
        fs::rename(backup_path, &account.state_path).unwrap();
        let command = account.format_single("r302", 302);
        assert_failure(&network.run_client(&command), 1, "was replaced while");
        gateway.stop(signal);
        network.run_json(&command);
        let gateway = GatewayProcess::start(&network, &account, "");
        gateway.client.pay_until_acknowledged(1..=301);
        account.assert_paid(&network, 1..=302);
    }
}

fn is_write_locked(account: &Account) -> bool {
    let connection = Connection::open(&account.state_path).unwrap();
    connection.busy_timeout(Duration::from_secs(1)).unwrap();
    connection.execute_batch("BEGIN IMMEDIATE").is_err()
}

/// Returns false if the process has exited instead.
fn suspend_process(process_id: u32, signal: Signal) -> bool {
    let has_state = |state| {
        let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
        status.contains(state)
    };
    std::thread::sleep(Duration::from_millis(30));
    send_signal(process_id, signal);
    wait_until("the command stops", || {
        has_state("(stopped)") || has_state("(zombie)")
    });
    has_state("(stopped)")
}

/// Returns once the command has printed its first results, which are those of an earlier run. It
/// runs as the last arguments of `launcher`.
fn start_large_file(
    network: &TestNetwork,
    account: &Account,
    launcher: &[&str],
) -> (String, Child) {
    network.run_json(&account.write_rows(network, 101..=4196));
    let line = account.write_rows(network, 101..=30_000);
    let mut command = network.create_client_command(&format!("{line} --json"));
    if let [program, arguments @ ..] = launcher {
        let client = std::mem::replace(&mut command, Command::new(program));
        command
            .args(arguments)
            .arg(client.get_program())
            .args(client.get_args());
        command.current_dir(network.directory.path());
    }
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = child.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    std::thread::spawn(move || std::io::copy(&mut output, &mut std::io::sink()));
    (line, child)
}

#[test]
fn terminal_suspends_a_command_only_between_its_transactions() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--timeout 20");
    let (_, mut child) = start_large_file(&network, &account, &[]);
    for amount in 1..=5 {
        assert!(suspend_process(child.id(), Signal::TSTP));
        assert_eq!(
            gateway
                .client
                .request_json(PAYMENT, &format_payment(amount))
                .0,
            200
        );
        send_signal(child.id(), Signal::CONT);
    }
    assert!(child.wait().unwrap().success());
    account.assert_paid(&network, (1..=5).chain(101..=30_000));
}

#[test]
fn command_that_is_stopped_in_a_transaction_delays_no_payment() {
    check_stopped_command(&[]);
}

#[test]
fn process_1_that_is_stopped_in_a_transaction_delays_no_payment() {
    let launcher = ["unshare", "--map-current-user", "--pid", "--kill-child"];
    let probe = Command::new(launcher[0])
        .args(&launcher[1..])
        .arg("true")
        .status();
    if !probe.is_ok_and(|it| it.success()) {
        eprintln!("skipped, because this user cannot create a process namespace");
        return;
    }
    check_stopped_command(&launcher);
}

fn check_stopped_command(launcher: &[&str]) {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--timeout 20");
    let (line, mut child) = start_large_file(&network, &account, launcher);
    let process_id = match launcher {
        [] => child.id(),
        _ => {
            let path = format!("/proc/{0}/task/{0}/children", child.id());
            fs::read_to_string(path).unwrap().trim().parse().unwrap()
        }
    };
    loop {
        assert!(suspend_process(process_id, Signal::STOP));
        if is_write_locked(&account) {
            break;
        }
        send_signal(process_id, Signal::CONT);
    }
    assert_eq!(gateway.client.pay_reference("r1", 1).0, 200);
    assert!(is_write_locked(&account));
    // The gateway's unstored changes are limited, so the command must not keep the lock.
    std::thread::sleep(Duration::from_secs(25));
    let is_released = (0..60).any(|_| !is_write_locked(&account));
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(is_released);
    network.run_json(&line);
    account.assert_paid(&network, (1..=1).chain(101..=30_000));
}

pub fn lock_state_file(account: &Account) -> Connection {
    let writer = Connection::open(&account.state_path).unwrap();
    writer.busy_timeout(TIMEOUT).unwrap();
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    writer
}

#[test]
fn payments_that_were_never_stored_are_not_repeated_after_a_kill() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let slot_end_ms = account.get_slot_end_ms(&network);
    let mut gateway = GatewayProcess::start(&network, &account, "");
    let writer = lock_state_file(&account);
    let receipts = gateway.client.pay_until_acknowledged(1..=300);
    wait_for_time(slot_end_ms + 2000);
    assert_eq!(
        gateway.client.try_request("GET /readyz", "").unwrap().0,
        200
    );
    assert!(gateway.client.pay_until_acknowledged(1..=300) == receipts);
    gateway.stop(Signal::KILL);
    drop(writer);
    let gateway = GatewayProcess::start(&network, &account, "");
    assert!(gateway.client.pay_until_acknowledged(1..=300) == receipts);
    assert_paid_once(&network, &account, 300, &receipts);
}

#[test]
fn pruned_blocks_of_a_killed_gateway_are_skipped_only_with_its_attempt_log_or_a_confirmation() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let [logged, account] = ["logged", "bank"].map(|it| Account::generate(&network, it));
    let receipts = [&logged, &account].map(|account| {
        let mut gateway = GatewayProcess::start(&network, account, "");
        let _writer = lock_state_file(account);
        let receipt = gateway.client.pay_until_acknowledged(1..=1).remove(0);
        gateway.stop(Signal::KILL);
        receipt
    });
    network.run_script("rm bank.key.state-attempts-*");
    prune_blocks(
        &mut network,
        4,
        receipts[1]["header"]["height"].as_u64().unwrap(),
    );
    let command = account.format_command("reconcile", &account.format_skip_flag(&network));
    assert_failure(
        &network.run_client(&command),
        1,
        "--ignore-unrecorded-attempts",
    );
    network.run_json(&(command + " --ignore-unrecorded-attempts"));
    network.run_json(&account.format_single("r2", 2));

    let command = logged.format_command("reconcile", &logged.format_skip_flag(&network));
    assert_eq!(
        network.run_json(&command)[0]["unknown_references"],
        json!(["r1"])
    );
}

#[test]
fn generation_lists_the_payments_that_a_killed_gateway_has_only_in_its_attempt_log() {
    let mut network = start_with_backups(&[]);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::start(&network, &account, "");
    let writer = lock_state_file(&account);
    gateway.client.pay_until_acknowledged(1..=20);
    gateway.stop(Signal::KILL);
    drop(writer);
    restore_backups(&mut network);
    let reconcile = || {
        network
            .run_json(&account.format_command("reconcile", ""))
            .remove(0)
    };
    let summary = reconcile();
    assert_eq!(summary["lost_payments"].as_array().unwrap().len(), 20);
    assert_eq!(
        summary["first_withdrawn_heights"].as_array().unwrap().len(),
        1
    );
    let gateway = GatewayProcess::start(&network, &account, "");
    gateway.client.pay_until_acknowledged(1..=20);
    assert_eq!(reconcile()["lost_payments"], json!([]));
    account.assert_paid(&network, 1..=20);
}

/// A gateway needs one commit after it has reached the end of the log.
#[test]
fn readiness_names_a_foreign_write_lock() {
    let mut network = TestNetwork::initialize(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::spawn(&network, &account, 0, "");
    gateway.client.wait_for_status("GET /healthz", 200);
    let writer = lock_state_file(&account);
    network.start_validators(0..4);
    wait_until("the lock is named", || {
        let (status, body) = gateway.client.try_request("GET /readyz", "").unwrap();
        assert_eq!(status, 503);
        body.contains("write lock")
    });
    drop(writer);
    gateway.client.wait_for_status("GET /readyz", 200);
}
