//! `/readyz` and the deadline of a payment, while the network or the gateway's own output is slow.

use std::thread::sleep;
use std::time::{Duration, Instant};

use super::*;

#[test]
fn readiness_uses_the_block_interval_of_the_current_epoch() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.read_output("reconfigure propose --directory . --channel c --block-interval-ms 6000");
    network.approve_change(0..4, "c");
    network.run_members(0..4, "ready --channel c");
    network.read_output("reconfigure submit --directory . --channel c --wait 60");
    let gateway = GatewayProcess::start(&network, &account, "");
    let started_at = Instant::now();
    while started_at.elapsed() < Duration::from_secs(13) {
        assert_eq!(
            gateway.client.try_request("GET /readyz", "").unwrap().0,
            200
        );
        sleep(Duration::from_millis(200));
    }
}

#[test]
fn blocked_standard_error_stops_neither_payments_nor_reloads_nor_the_exit() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::spawn(&network, &account, 0, "");
    gateway.stop(Signal::KILL);
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![0; capacity]).unwrap();
    let flags = format!("--listen {} --token-file token", gateway.client.address);
    let mut command = network.create_client_command(&account.format_command("gateway", &flags));
    gateway.child = command.stderr(writer).spawn().unwrap();
    gateway.client.pay_until_acknowledged(1..=1);
    network.write_file("token", "renewed");
    send_signal(gateway.child.id(), Signal::HUP);
    gateway.client.wait_for_status("GET /v1/payments/r1", 401);
    assert!(gateway.stop(Signal::TERM).success());
}
