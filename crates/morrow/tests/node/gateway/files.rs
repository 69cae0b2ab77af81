//! A file is checked against the payments that a gateway on its state file has in flight.

use morrow_client::get_unix_ms;
use rusqlite::Connection;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

use super::shared_file::lock_state_file;
use super::*;
use crate::payments::{HEADER, SHORT_LIFETIME};
use crate::support::assert_failure;

/// Leaves a payment of the amount 1 in the socket of validator 3, which is paused. Also returns a
/// connection whose write lock keeps that attempt out of the state file, and the command that pays a file with that payment under another reference.
fn start_delayed_payment(
    network: &TestNetwork,
    account: &Account,
) -> (GatewayProcess, Connection, String) {
    let format_node = |index| format!(" --node http://{}", network.get_address(index, 1));
    let gateway = GatewayProcess::start(network, account, &(format_node(3) + " --timeout 2"));
    let writer = lock_state_file(account);
    network.signal_validator(3, Signal::STOP);
    assert_eq!(gateway.client.pay_reference("1001", 1).0, 504);
    let rows = format!("{HEADER}INV-1001,{},1,EUR,\n", "ab".repeat(32));
    let nodes = String::from_iter((0..3).map(format_node));
    (gateway, writer, account.write_csv(network, &rows) + &nodes)
}

/// Returns once every thread has stopped or exited. Until then, one can still take the write lock.
fn interrupt_gateway(gateway: &GatewayProcess, signal: Signal) {
    send_signal(gateway.child.id(), signal);
    if [Signal::STOP, Signal::KILL].contains(&signal) {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&gateway.child)), options).unwrap();
    }
}

#[test]
fn row_that_equals_a_payment_in_flight_at_a_running_paused_or_killed_gateway_is_refused() {
    let network = TestNetwork::start(&[]);
    for (name, signal) in [
        ("running", Signal::CONT),
        ("paused", Signal::STOP),
        ("killed", Signal::KILL),
    ] {
        let account = (0..)
            .map(|index| Account::generate(&network, &format!("{name}-{index}")))
            .find(|it| it.get_remaining_slot_ms(&network) > 200_000)
            .unwrap();
        let (gateway, writer, command) = start_delayed_payment(&network, &account);
        interrupt_gateway(&gateway, signal);
        drop(writer);
        let output = network.run_client(&command);
        network.signal_validator(3, Signal::CONT);
        if signal == Signal::CONT {
            gateway.client.wait_for_lookup("1001", 200);
        } else {
            drop(gateway);
            let gateway = GatewayProcess::start(&network, &account, "");
            assert_eq!(gateway.client.pay_reference("1001", 1).0, 200);
        }
        account.assert_paid(&network, [1]);
        assert_failure(&output, 1, "may be the earlier payment \"1001\"");
    }
}

#[test]
fn file_is_not_paid_while_an_id_of_a_killed_or_paused_gateway_without_its_attempt_log_is_valid() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    for (name, signal) in [("killed", Signal::KILL), ("paused", Signal::STOP)] {
        let account = (0..)
            .map(|index| Account::generate(&network, &format!("{name}-{index}")))
            .find(|it| (15_000..25_000).contains(&it.get_remaining_slot_ms(&network)))
            .unwrap();
        let slot_end_ms = account.get_slot_end_ms(&network);
        let (gateway, writer, command) = start_delayed_payment(&network, &account);
        interrupt_gateway(&gateway, signal);
        drop(writer);
        network.run_script("rm ./*.state-attempts-*");
        network.run_json(&command);
        assert!(get_unix_ms() >= slot_end_ms, "{name}");
        network.signal_validator(3, Signal::CONT);
        account.assert_paid(&network, [1]);
    }
}
