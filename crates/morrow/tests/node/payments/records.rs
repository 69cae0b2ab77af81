//! Restored, copied and second state files.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use morrow_payments::{FilePayment, Order, Origin, Payer, PayerConfig, Payment, PaymentStatus};
use rustix::process::Signal;

use super::{Account, CREATED, HEADER, SHORT_LIFETIME, wait_for_time};
use crate::support::{TestNetwork, assert_failure};

impl Account {
    pub fn create_payer(&self, network: &TestNetwork, timeout: Duration) -> Payer {
        let config = PayerConfig {
            timeout: Some(timeout),
            ..PayerConfig::default()
        };
        let state_file = self.open_state_file(network, &format!("{}.key.state", self.name));
        let (state_file, genesis) = (
            state_file.unwrap(),
            morrow_types::Genesis::load(&network.get_genesis_path()),
        );
        futures::executor::block_on(state_file.synchronize_genesis(&genesis.unwrap().0)).unwrap();
        Payer::new(network.create_client(), state_file, config)
    }

    /// Checks the file that [`Self::write_rows`] writes for `amounts`, and sends nothing.
    pub async fn check_rows<'a>(
        &self,
        payer: &'a Payer,
        amounts: impl Iterator<Item = u64>,
    ) -> FilePayment<'a> {
        let created = CREATED.parse().unwrap();
        let orders = amounts.map(|amount| Order {
            reference: format!("r{amount}").parse().unwrap(),
            payment: Payment {
                receiver: self.key,
                amount,
                currency: "EUR".parse().unwrap(),
                memo: Vec::new(),
            },
            origin: Origin::File { created },
            is_repeat_allowed: false,
        });
        let check = FilePayment::check_file(payer, [Ok(orders.collect())], created);
        check.await.unwrap()
    }
}

#[test]
fn restored_state_file_pays_nothing_again() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let (backup, slot_end_ms) = (account.read_state(), account.get_slot_end_ms(&network));
    let commands = [3, 2500].map(|row_count| account.write_rows(&network, 1..=row_count));
    network.run_json(&commands[1]);
    account.restore_state(&backup);
    network.run_json(&commands[0]);

    wait_for_time(slot_end_ms);
    for command in &commands {
        account.restore_state(&backup);
        network.run_json(command);
    }
    account.assert_paid(&network, 1..=2500);
    account.restore_state(&backup);
    assert_failure(
        &network.run_client(&account.format_single("r1", 2)),
        1,
        "other contents",
    );
    let summary = network.run_json(&account.format_command("reconcile", ""));
    assert_eq!(summary[0]["paid_count"], 2500);
}

#[test]
fn second_state_file_pays_nothing_again() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let (command, slot_end_ms) = (
        account.write_rows(&network, 1..=3),
        account.get_slot_end_ms(&network),
    );
    assert_failure(
        &network.run_client(&format!("{command} --state other")),
        1,
        "it is missing",
    );
    network.run_json(&(command.clone() + &account.adopt_state(&network, "other")));
    wait_for_time(slot_end_ms);
    network.run_json(&command);
    network.run_json(&(command.clone() + &account.adopt_state(&network, "third")));
    account.assert_paid(&network, 1..=3);
}

#[test]
fn copies_pay_once_while_the_attempts_of_both_are_in_flight() {
    // Without a quorum, a new process sends only within ten delay bounds of the last block.
    let mut network =
        TestNetwork::start(&["--transfer-lifetime-ms=10000", "--delay-bound-ms=1000"]);
    let account = Account::generate_before_slot_end(&network, "bank");
    let (command, slot_end_ms) = (
        account.write_rows(&network, 1..=20),
        account.get_slot_end_ms(&network),
    );
    fs::copy(&account.state_path, network.directory.path().join("copy")).unwrap();
    for index in 2..4 {
        network.stop_validator(index, Signal::TERM);
    }
    let spawn_client = |line: &str| {
        let mut command = network.create_client_command(line);
        command.stdout(Stdio::null()).spawn().unwrap()
    };
    let wait_for_attempts = |index| {
        crate::support::wait_until(&format!("validator {index} has all attempts"), || {
            network.get_metric(index, "morrow_pending_transfers") >= 20.0
        });
    };
    // A file waits for a current log, so only single payments are sent during the outage.
    let spawn_singles = |flags: String| {
        let singles = (1..=20).map(|amount| account.format_single(&format!("r{amount}"), amount));
        Vec::from_iter(singles.map(|line| spawn_client(&format!("{line} {flags}"))))
    };
    let mut clients = spawn_singles(network.get_node_flag(0));
    wait_for_attempts(0);
    wait_for_time(slot_end_ms);
    clients.extend(spawn_singles(network.get_node_flag(1) + " --state copy"));
    wait_for_attempts(1);
    clients.extend(
        ["", " --state copy --validator 1"].map(|flags| spawn_client(&(command.clone() + flags))),
    );
    network.start_validators(2..4);
    let statuses: Vec<_> = clients.iter_mut().map(|it| it.wait().unwrap()).collect();
    assert!(statuses.iter().all(|it| it.success()), "{statuses:?}");
    account.assert_paid(&network, 1..=20);
}

#[test]
fn copy_pays_once_while_the_attempts_of_a_file_are_in_flight() {
    // Without a quorum, a new process sends only within ten delay bounds of the last block.
    let mut network =
        TestNetwork::start(&["--transfer-lifetime-ms=10000", "--delay-bound-ms=1000"]);
    let account = Account::generate_before_slot_end(&network, "bank");
    let slot_end_ms = account.get_slot_end_ms(&network);
    fs::copy(&account.state_path, network.directory.path().join("copy")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let payer = account.create_payer(&network, Duration::from_secs(120));
    let file = runtime.block_on(account.check_rows(&payer, 1..=20));
    for index in 2..4 {
        network.stop_validator(index, Signal::TERM);
    }
    let wait_for_attempts = |network: &TestNetwork, count| {
        crate::support::wait_until(&format!("{count} attempts are pending"), || {
            let get_count = |index| network.get_metric(index, "morrow_pending_transfers");
            get_count(0) + get_count(1) >= count
        });
    };
    std::thread::scope(|scope| {
        let payment = scope.spawn(|| runtime.block_on(file.pay_chunk(&file.get_chunks()[0])));
        wait_for_attempts(&network, 20.0);
        wait_for_time(slot_end_ms);
        let clients = Vec::from_iter((1..=20).map(|amount| {
            let line = account.format_single(&format!("r{amount}"), amount);
            let line = format!("{line} --state copy {}", network.get_node_flag(1));
            let mut command = network.create_client_command(&line);
            command.stdout(Stdio::null()).spawn().unwrap()
        }));
        wait_for_attempts(&network, 40.0);
        network.start_validators(2..4);
        let statuses = payment.join().unwrap().unwrap();
        let is_paid = |status: &PaymentStatus| matches!(status, PaymentStatus::Paid { .. });
        assert!(statuses.iter().all(is_paid), "{statuses:?}");
        for mut client in clients {
            assert!(client.wait().unwrap().success());
        }
    });
    account.assert_paid(&network, 1..=20);
}

#[test]
fn reference_is_not_paid_again_on_a_successor_network() {
    let [network, successor] = [(); 2].map(|()| TestNetwork::start(&[]));
    let account = Account::generate(&network, "bank");
    let directory_flag = format!("--directory {}", successor.directory.path().display());
    let redirect = |command: String| command.replace("--directory .", &directory_flag);
    network.run_json(&account.write_rows(&network, [1]));
    let output = network.run_client(&redirect(account.write_rows(&network, 1..=2)));
    assert_failure(
        &output,
        1,
        &format!("was paid on network {}", network.get_network().id),
    );
    network.run_json(&redirect(account.format_command(
        "reconcile",
        &format!("--switch-network {}", network.get_network().id),
    )));
    network.run_json(&redirect(account.write_rows(&network, [2])));
    account.assert_paid(&successor, [2]);
}

#[test]
fn restored_state_file_does_not_pay_a_rewritten_reference() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let (backup, slot_end_ms) = (account.read_state(), account.get_slot_end_ms(&network));
    let write_rows = |references: &[&str]| {
        let rows = references
            .iter()
            .map(|reference| format!("{reference},KEY,1,EUR,\n"));
        account.write_csv(&network, &(HEADER.to_owned() + &rows.collect::<String>()))
    };
    network.run_json(&write_rows(&["2027-01-05", "2027-03", "1.10", "Müller"]));
    for start_ms in [0, slot_end_ms] {
        wait_for_time(start_ms);
        for reference in ["1/5/2027", "46392", "Mar-27", "1.1", "MÃ¼ller"] {
            account.restore_state(&backup);
            let output = network.run_client(&write_rows(&[reference]));
            assert_failure(&output, 1, "may be the earlier payment");
        }
    }
    account.assert_paid(&network, [1; 4]);
}
