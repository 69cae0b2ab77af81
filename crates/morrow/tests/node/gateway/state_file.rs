//! Backups and restarts of a gateway's state file.

use morrow_payments::{Order, Origin, Payer, Payment, Timestamp};
use rusqlite::{Connection, OpenFlags};

use super::*;
use crate::payments::SHORT_LIFETIME;
use crate::payments::sources::{prune_blocks, restore_backups, start_with_backups};

const COUNT_RECEIPTS: &str = "SELECT ifnull(sum(receipt_count), 0) FROM receipt_groups";

/// Takes a backup as docs/integrate/payments.md describes.
pub fn back_up_state(path: &std::path::Path) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let backup_path = directory.path().join("backup");
    let connection = Connection::open(path).unwrap();
    connection
        .execute("VACUUM INTO ?", [backup_path.to_str()])
        .unwrap();
    fs::read(backup_path).unwrap()
}

#[test]
fn reader_blocks_no_payment_and_a_live_backup_replaces_a_killed_gateways_file() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::start(&network, &account, "--timeout 10");
    let reader =
        Connection::open_with_flags(&account.state_path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    reader
        .query_one("SELECT count(*) FROM row_pages", (), |_| Ok(()))
        .unwrap();
    assert_eq!(gateway.client.pay_reference("r1", 1).0, 200);
    drop(reader);
    let clients = [gateway.client.clone()];
    faults::run_under_load(
        &mut network,
        &account,
        &clients,
        |network, wait_for_progress| {
            for _ in 0..3 {
                wait_for_progress();
                let backup = back_up_state(&account.state_path);
                wait_for_progress();
                gateway.stop(Signal::KILL);
                account.restore_state(&backup);
                gateway = GatewayProcess::start(network, &account, "");
            }
        },
    );
}

#[test]
fn start_after_a_kill_reads_little_of_the_state_file() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.write_rows(&network, 1..=30_000));
    // On a busy machine, `submit` can exit before it has read its last blocks. The first gateway
    // would then add their payments to the write-ahead log, which the second must read.
    network.run_json(&account.format_command("reconcile", ""));
    GatewayProcess::start(&network, &account, "").stop(Signal::KILL);
    let gateway = GatewayProcess::start(&network, &account, "");
    let counters = fs::read_to_string(format!("/proc/{}/io", gateway.child.id())).unwrap();
    let read_bytes = counters
        .lines()
        .find_map(|line| line.strip_prefix("rchar: "));
    let read_bytes: u64 = read_bytes.unwrap().parse().unwrap();
    let file_bytes = account.state_path.metadata().unwrap().len();
    assert!(read_bytes < file_bytes / 2, "{read_bytes} of {file_bytes}");
}

#[test]
fn damaged_receipt_is_fetched_again() {
    const AMOUNT: u64 = 19_088_743;
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::start(&network, &account, "");
    let expected = gateway.client.pay_until_acknowledged(AMOUNT..=AMOUNT);
    gateway.stop(Signal::TERM);
    let mut state = account.read_state();
    let offset = state.windows(8).position(|it| it == AMOUNT.to_le_bytes());
    state[offset.unwrap()] ^= 1;
    account.restore_state(&state);
    let gateway = GatewayProcess::start(&network, &account, "");
    assert_eq!(
        gateway.client.pay_until_acknowledged(AMOUNT..=AMOUNT),
        expected
    );
}

#[test]
fn outage_does_not_lift_the_refusal_of_another_networks_state_file() {
    let [other, mut network] = [(); 2].map(|()| TestNetwork::start(&[]));
    let account = Account::generate(&network, "bank");
    let directory_flag = format!("--directory {}", other.directory.path().display());
    let command = account.format_command("reconcile", "");
    network.run_json(&command.replace("--directory .", &directory_flag));
    let gateway = GatewayProcess::spawn(&network, &account, 0, "--timeout 2");
    let assert_refused = || {
        gateway
            .client
            .assert_error(PAYMENT, &format_payment(1), 504, "--switch-network");
    };
    wait_until("the refusal is logged", || {
        gateway.read_log().contains("--switch-network")
    });
    for index in 0..4 {
        network.stop_validator(index, Signal::KILL);
    }
    // The gateway's next read of the log fails within this time.
    let end_ms = morrow_client::get_unix_ms() + 10_000;
    wait_until("the read of the log has failed", || {
        assert_refused();
        morrow_client::get_unix_ms() > end_ms
    });
    network.start_validators(0..4);
    assert_refused();
    account.assert_paid(&network, []);
}

#[test]
fn command_stores_the_receipts_that_it_reads_for_a_stopped_gateway() {
    let network = TestNetwork::start(&[]);
    for (name, flags, expected_count) in [("bank", "", 4), ("small", "--no-stored-receipts", 0)] {
        let account = Account::generate(&network, name);
        GatewayProcess::start(&network, &account, flags).stop(Signal::TERM);
        network.run_json(&account.write_rows(&network, 1..=3));
        let copy_flags = account.adopt_state(&network, &format!("{name}-copy.state"));
        network.run_json(&(account.format_single("r4", 4) + &copy_flags));
        network.run_json(&account.format_command("reconcile", ""));
        let connection = Connection::open(&account.state_path).unwrap();
        let count = connection.query_one(COUNT_RECEIPTS, (), |row| row.get(0));
        assert_eq!(count, Ok(expected_count));
    }
}

#[test]
fn rebuilt_file_stores_the_receipts_of_the_earlier_payments() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.write_rows(&network, 1..=3));
    fs::remove_file(&account.state_path).unwrap();
    network.run_json(&account.format_command(
        "reconcile",
        &format!("--adopt-state {}", network.get_network().id),
    ));
    network.run_json(&account.write_rows(&network, 4..=5));
    let connection = Connection::open(&account.state_path).unwrap();
    let count = connection.query_one(COUNT_RECEIPTS, (), |row| row.get(0));
    assert_eq!(count, Ok(3));
}

#[test]
fn backup_from_before_the_first_gateway_stores_its_receipts() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.write_rows(&network, 1..=1));
    let backup = account.read_state();
    let mut gateway = GatewayProcess::start(&network, &account, "");
    gateway.client.pay_until_acknowledged(2..=4);
    gateway.stop(Signal::TERM);
    account.restore_state(&backup);
    network.run_json(&account.format_command("reconcile", ""));
    let connection = Connection::open(&account.state_path).unwrap();
    let count = connection.query_one(COUNT_RECEIPTS, (), |row| row.get(0));
    assert_eq!(count, Ok(3));
}

/// A receipt usually arrives before the state file has read its block. On a loaded machine, that
/// read can time out, which the process must then report.
#[test]
fn key_pays_after_the_block_of_a_payment_just_before_an_exit_is_pruned() {
    const WARNING: &str = "before validators prune these payments";
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let mut accounts = Vec::new();
    for index in 0..4 {
        let account = Account::generate(&network, &format!("gateway-{index}"));
        let mut gateway = GatewayProcess::start(&network, &account, "");
        gateway.client.pay_until_acknowledged(1..=1);
        assert!(gateway.stop(Signal::TERM).success());
        accounts.extend((!gateway.read_log().contains(WARNING)).then_some(account));

        let account = Account::generate(&network, &format!("submit-{index}"));
        let mut command = network.create_client_command(&account.format_single("r1", 1));
        let output = command
            .stdout(File::create("/dev/full").unwrap())
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1));
        let has_warned = String::from_utf8_lossy(&output.stderr).contains(WARNING);
        accounts.extend((!has_warned).then_some(account));
    }
    assert!(!accounts.is_empty());
    let height = network.get_metric(0, "morrow_durable_height") as u64 + 5;
    network.read_blocks(0, height);
    prune_blocks(&mut network, 4, height);
    for account in accounts {
        network.run_json(&account.format_single("r2", 2));
    }
}

#[test]
fn reload_during_an_outage_does_not_change_whether_receipts_are_served() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::start(&network, &account, "");
    let expected = (200, gateway.client.pay_until_acknowledged(1..=1).remove(0));
    for index in 2..4 {
        network.stop_validator(index, Signal::KILL);
    }
    gateway.reload_config();
    assert_eq!(
        gateway.client.request_json(PAYMENT, &format_payment(1)),
        expected
    );
    assert_eq!(gateway.client.look_up("r1"), expected);

    for index in 0..2 {
        network.stop_validator(index, Signal::KILL);
    }
    gateway.reload_config();
    assert_eq!(gateway.client.look_up("r1").0, 503);
    gateway.stop(Signal::KILL);
    let gateway = GatewayProcess::spawn(&network, &account, 0, "--timeout 2");
    gateway.reload_config();
    assert_eq!(gateway.client.look_up("r1").0, 503);
}

#[test]
fn gateway_that_missed_a_whole_recovery_withholds_a_lost_payment() {
    check_gateway_after_missed_recovery(start_with_backups(&[]));
}

/// With the default block interval, the gateway relies on a block for the full 3 s.
#[test]
fn gateway_that_missed_a_whole_recovery_withholds_a_lost_payment_of_one_second_blocks() {
    let mut network = TestNetwork::reserve();
    network.read_output(&format!(
        "init --directory . --block-interval-ms 1000 --base-port {}",
        network.base_port
    ));
    network.start_validators(0..4);
    network.back_up_founders();
    check_gateway_after_missed_recovery(network);
}

fn check_gateway_after_missed_recovery(mut network: TestNetwork) {
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::start(&network, &account, "");
    gateway.client.pay_until_acknowledged(1..=1);
    send_signal(gateway.child.id(), Signal::STOP);
    restore_backups(&mut network);
    for index in 0..4 {
        network.stop_validator(index, Signal::KILL);
    }
    send_signal(gateway.child.id(), Signal::CONT);
    assert_eq!(gateway.client.look_up("r1").0, 503);
    network.start_validators(0..4);
    wait_until("the gateway exits", || {
        gateway.child.try_wait().unwrap().is_some()
    });
    assert_eq!(gateway.child.wait().unwrap().code(), Some(1));
    assert!(
        gateway
            .read_log()
            .contains("the generation ended at height")
    );
    for index in 0..4 {
        network.stop_validator(index, Signal::KILL);
    }
    let gateway = GatewayProcess::spawn(&network, &account, 0, "--timeout 2");
    gateway.reload_config();
    assert_eq!(gateway.client.look_up("r1").0, 503);
    network.start_validators(0..4);
    gateway.client.pay_until_acknowledged(1..=1);
    account.assert_paid(&network, [1]);
}

#[test]
fn stored_receipt_verifies_with_only_a_genesis_file_from_before_a_refresh() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.write_file("old-genesis.json", network.read_file("genesis.json"));
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    let mut gateway = GatewayProcess::start(&network, &account, "");
    let expected = gateway.client.pay_until_acknowledged(1..=1).remove(0);
    gateway.stop(Signal::TERM);
    let output = network
        .read_output("receipt --genesis old-genesis.json --key bank.key --reference r1 --json");
    assert_eq!(
        serde_json::from_str::<Value>(&output).unwrap()["sequence"],
        expected["sequence"]
    );
}

#[test]
fn stored_receipt_is_found_by_its_reference_without_a_node() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let format_command = |reference| {
        account.format_command(
            "receipt",
            &format!("--reference {reference} --output {reference}.json"),
        )
    };
    // This precedes the first gateway, which fetches the receipt in the background.
    network.run_json(&account.write_rows(&network, [2]));
    network.stop_founders(Signal::KILL);
    let output = network.run_client(&format_command("r2"));
    crate::support::assert_failure(&output, 1, "lacks its receipt");
    network.start_validators(0..4);

    let mut gateway = GatewayProcess::start(&network, &account, "");
    let expected = gateway.client.pay_until_acknowledged(1..=1).remove(0);
    gateway.stop(Signal::TERM);
    network.stop_founders(Signal::KILL);
    assert_eq!(
        network.run_json(&format_command("r1"))[0]["status"],
        "verified"
    );
    assert_eq!(
        serde_json::from_slice::<Value>(&network.read_file("r1.json")).unwrap(),
        expected
    );
    let output = network.run_client(&format_command("r3"));
    crate::support::assert_failure(&output, 1, "but the log may");
}

#[test]
fn first_gateway_stores_the_receipts_of_earlier_files() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.write_rows(&network, 1..=1500));
    network.run_json(&account.format_command("reconcile", ""));
    let _gateway = GatewayProcess::start(&network, &account, "");
    let connection = Connection::open(&account.state_path).unwrap();
    wait_until("every receipt is stored", || {
        connection.query_one(COUNT_RECEIPTS, (), |row| row.get(0)) == Ok(1500)
    });
}

#[test]
fn earlier_receipt_is_not_given_up_while_a_listed_node_is_unreachable() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate(&network, "bank");
    let height = network.run_json(&account.write_rows(&network, [1]))[0]["height"].as_u64();
    prune_blocks(&mut network, 1, height.unwrap());
    network.run_json(&account.format_command("reconcile", ""));
    let flags = [0, crate::support::TWIN].map(|it| network.get_node_flag(it));
    let mut gateway = GatewayProcess::spawn(&network, &account, 0, &flags.join(" "));
    wait_until("the first fetch ends", || {
        gateway.read_log().contains("earlier payments")
    });
    gateway.stop(Signal::TERM);
    let _gateway = GatewayProcess::start(&network, &account, "");
    let connection = Connection::open(&account.state_path).unwrap();
    wait_until("the receipt is stored", || {
        connection.query_one(COUNT_RECEIPTS, (), |row| row.get(0)) == Ok(1)
    });
}

#[test]
fn gateway_of_a_successor_stores_the_receipts_of_its_predecessor() {
    let network = TestNetwork::start(&[]);
    let old = Account::generate(&network, "old");
    network.run_json(&old.write_rows(&network, 1..=3));
    let cutover = Timestamp(morrow_client::get_unix_ms() + 3_600_000);
    let flags = format!("--genesis genesis.json --predecessor old.key --cutover {cutover}");
    let new = Account::generate_with_flags(&network, "new", &flags);
    let _gateway = GatewayProcess::spawn(&network, &new, 0, "");
    let connection = Connection::open(&old.state_path).unwrap();
    wait_until("every receipt is stored", || {
        connection.query_one(COUNT_RECEIPTS, (), |row| row.get(0)) == Ok(3)
    });
}

#[test]
fn two_million_attempts_shed_new_references_without_an_outage() {
    let network = TestNetwork::start(&["--transfer-lifetime-ms", "3600000"]);
    let mut accounts = (0..).map(|index| Account::generate(&network, &format!("bank-{index}")));
    let account = (accounts.find(|it| it.get_remaining_slot_ms(&network) > 1_800_000)).unwrap();
    let create_order = |amount: u64| Order {
        reference: format!("r{amount}").parse().unwrap(),
        payment: Payment {
            receiver: morrow_crypto::PublicKey([0xab; 32]),
            amount,
            currency: "EUR".parse().unwrap(),
            memo: "é".into(),
        },
        origin: Origin::Program,
        is_repeat_allowed: false,
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let state_file = account.open_state_file(&network, &format!("{}.key.state", account.name));
        let payer = Payer::new(
            network.create_client(),
            state_file.unwrap(),
            Default::default(),
        );
        payer.read_log().await.unwrap();
        // One poll queues the job that records the attempts, and signs nothing.
        let mut payment = Box::pin(payer.pay_orders((1..=2_000_000).map(create_order).collect()));
        assert!(futures::poll!(&mut payment).is_pending());
        let attempts = payer.get_state_file().remove_expired_attempts().await;
        assert_eq!(attempts.unwrap().len(), 2_000_000);
    });
    let gateway = GatewayProcess::start(&network, &account, "");
    let body = format_payment(2_000_001);
    gateway
        .client
        .assert_error(PAYMENT, &body, 429, "overloaded");
    // A repeat is sent, and its payment leaves room for one new reference.
    for reference_number in [1, 2_000_001] {
        gateway
            .client
            .pay_until_acknowledged(reference_number..=reference_number);
    }
}
