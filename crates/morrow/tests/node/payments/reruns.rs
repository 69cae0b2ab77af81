//! Files that are cut, interrupted, rewritten or recurring.

use std::time::Duration;

use morrow_payments::{FilePayment, Order, Origin, Payer, Payment, PaymentStatus};
use morrow_types::Genesis;
use rustix::process::Signal;
use serde_json::json;

use super::{Account, CREATED, HEADER, SHORT_LIFETIME, set_created_to_now};
use crate::client_support::parse_json_lines;
use crate::support::{TestNetwork, assert_failure, wait_until};

impl Account {
    /// Every row has the amount 1.
    pub fn write_equal_rows(&self, network: &TestNetwork, references: &[&str]) -> String {
        let rows = references.iter().map(|it| format!("{it},KEY,1,EUR,\n"));
        self.write_csv(network, &(HEADER.to_owned() + &rows.collect::<String>()))
    }
}

#[test]
fn any_rewriting_is_refused_also_after_a_restore() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    let originals = ["1001", "2027-01-02", "Příliš žluťoučký kůň"];
    network.run_json(&account.write_equal_rows(&network, &originals));
    for is_restored in [false, true] {
        for (index, rewritten) in ["INV-1001", "2027-02-01", "Prilis zlutoucky kun"]
            .into_iter()
            .enumerate()
        {
            if is_restored {
                account.restore_state(&backup);
            }
            let mut rows = originals;
            rows[index] = rewritten;
            let output =
                network.run_client(&(account.write_equal_rows(&network, &rows) + " --json"));
            assert_failure(&output, 1, "may be the earlier payment");
            let lines = parse_json_lines(&output.stdout);
            assert!(
                lines.len() == 1 && lines[0]["reference"] == rewritten,
                "{lines:?}"
            );
        }
    }
    let command = account.write_equal_rows(&network, &["a", "b"]) + " --allow-repeat a";
    assert_failure(
        &network.run_client(&command),
        1,
        "\"b\" may be the earlier payment",
    );
    account.assert_paid(&network, [1; 3]);
    network.run_json(&(command + " --allow-repeat b"));
    account.assert_paid(&network, [1; 5]);
}

#[test]
fn recurring_file_needs_no_override_and_cannot_reuse_a_reference() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    let write_file = |rows: &[&str]| set_created_to_now(&account.write_equal_rows(&network, rows));
    network.run_json(&write_file(&["6.1", "03/04/2027", "INV-12"]));
    network.run_json(&write_file(&["6.10", "04/03/2027", "INV-13"]));
    account.restore_state(&backup);
    let command = write_file(&["6.100", "05/03/2027", "INV-14"]);
    for expected in [false, true] {
        assert_eq!(network.run_json(&command)[0]["is_recorded"], expected);
    }
    let output = network.run_client(&write_file(&["INV-15", "6.1"]));
    assert_failure(&output, 1, "before the file's creation time");
    account.assert_paid(&network, [1; 9]);
}

/// Leaves the state file as a kill between two chunks does.
async fn pay_only_first_row(network: &TestNetwork, account: &Account, references: [&str; 2]) {
    let payer = create_payer(network, account, &format!("{}.key.state", account.name));
    let file = check_equal_rows(&payer, account, &references).await;
    file.pay_chunk(&file.get_chunks()[0]).await.unwrap();
}

fn create_payer(network: &TestNetwork, account: &Account, state_name: &str) -> Payer {
    let state_file = account.open_state_file(network, state_name).unwrap();
    Payer::new(network.create_client(), state_file, Default::default())
}

/// Each row is a chunk.
async fn check_equal_rows<'a>(
    payer: &'a Payer,
    account: &Account,
    references: &[&str],
) -> FilePayment<'a> {
    let created = CREATED.parse().unwrap();
    let rows = references.iter().map(|reference| Order {
        reference: reference.parse().unwrap(),
        payment: Payment {
            receiver: account.key,
            amount: 1,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        },
        origin: Origin::File { created },
        is_repeat_allowed: false,
    });
    let chunks = Vec::from_iter(rows.map(|row| Ok([row].into())));
    FilePayment::check_file(payer, chunks, created)
        .await
        .unwrap()
}

#[test]
fn backup_sends_no_rewriting_of_a_row_that_its_original_has_in_flight() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = (0..)
        .map(|index| {
            Account::generate_with_flags(
                &network,
                &format!("bank-{index}"),
                "--genesis genesis.json",
            )
        })
        .find(|it| (20_000..30_000).contains(&it.get_remaining_slot_ms(&network)))
        .unwrap();
    let backup_path = account.state_path.with_file_name("backup.state");
    (rusqlite::Connection::open(&account.state_path).unwrap())
        .execute("VACUUM INTO ?", [backup_path.to_str()])
        .unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let names = [&format!("{}.key.state", account.name), "backup.state"];
        let [original, backup] = names.map(|it| create_payer(&network, &account, it));
        let first = check_equal_rows(&original, &account, &["INV-1"]).await;
        // The transfer reaches a validator after the backup has read the end of the log.
        let pay_late = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            first.pay_chunk(&first.get_chunks()[0]).await.unwrap()
        };
        let (_, rerun) = tokio::join!(pay_late, check_equal_rows(&backup, &account, &["1"]));
        assert!(!rerun.is_payable());
    });
    account.assert_paid(&network, [1]);
}

/// Two state files send a row and its rewriting while no block is ordered. Returns the number of payments.
fn send_rewritings_together(is_development: bool) -> usize {
    let network = TestNetwork::start(&["--transfer-lifetime-ms", "60000"]);
    let account = (0..)
        .map(|index| Account::generate(&network, &format!("bank-{index}")))
        .find(|it| it.get_remaining_slot_ms(&network) > 80_000)
        .unwrap();
    let signal_validators = |signal| (0..2).for_each(|it| network.signal_validator(it, signal));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let payers = ["first.state", "second.state"].map(|it| create_payer(&network, &account, it));
        let genesis = Genesis::load(&network.get_genesis_path()).unwrap().0;
        for payer in payers.iter().filter(|_| is_development) {
            (payer.get_state_file().synchronize_genesis(&genesis).await).unwrap();
        }
        let first = check_equal_rows(&payers[0], &account, &["INV-1"]).await;
        let second = check_equal_rows(&payers[1], &account, &["1"]).await;
        let payments = [&first, &second].map(|it| it.pay_chunk(&it.get_chunks()[0]));
        signal_validators(Signal::STOP);
        let resume_validators = async {
            for payer in &payers {
                while payer
                    .get_state_file()
                    .list_unfinished_files()
                    .await
                    .unwrap()
                    .is_empty()
                {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
            signal_validators(Signal::CONT);
        };
        tokio::join!(futures::future::try_join_all(payments), resume_validators)
            .0
            .unwrap();
    });
    account
        .list_amounts(&network.read_ordered_transfers())
        .len()
}

#[test]
fn two_state_files_that_send_together_pay_no_rewriting() {
    assert_eq!(send_rewritings_together(false), 1);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_two_state_files_without_markers_pay_no_rewriting() {
    assert!(
        send_rewritings_together(true) == 1,
        "known issue: the row is paid twice"
    );
}

#[test]
fn only_another_state_file_waits_for_the_slot_of_a_marker() {
    let network = TestNetwork::start(&["--transfer-lifetime-ms", "60000"]);
    let account = (0..)
        .map(|index| Account::generate(&network, &format!("bank-{index}")))
        .find(|it| it.get_remaining_slot_ms(&network) > 80_000)
        .unwrap();
    let (mut ids, references) = (Vec::new(), ["a", "b", "c", "d", "e", "f"]);
    for (name, row_count) in [("first.state", 3), ("first.state", 5), ("second.state", 6)] {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let payer = create_payer(&network, &account, name);
            let file = check_equal_rows(&payer, &account, &references[..row_count]).await;
            let payments = file.get_chunks().iter().map(|it| file.pay_chunk(it));
            let statuses = futures::future::try_join_all(payments).await.unwrap();
            let PaymentStatus::Paid { settlement, .. } = statuses[row_count - 1][0] else {
                panic!("{statuses:?}");
            };
            ids.push(settlement.id.get_created_ms());
        });
    }
    assert!(ids[0] == ids[1] && ids[1] < ids[2], "{ids:?}");
    account.assert_paid(&network, [1; 6]);
}

#[test]
fn file_is_paid_after_its_marker_has_expired() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = (0..)
        .map(|index| Account::generate(&network, &format!("bank-{index}")))
        .find(|it| (8000..15_000).contains(&it.get_remaining_slot_ms(&network)))
        .unwrap();
    let signal_validators = |signal| (0..4).for_each(|it| network.signal_validator(it, signal));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let payer = create_payer(&network, &account, "first.state");
        let file = check_equal_rows(&payer, &account, &["a"]).await;
        signal_validators(Signal::STOP);
        let resume_validators = async {
            let remaining_ms = account.get_remaining_slot_ms(&network);
            tokio::time::sleep(Duration::from_millis(remaining_ms + 1000)).await;
            signal_validators(Signal::CONT);
        };
        let (statuses, ()) = tokio::join!(file.pay_chunk(&file.get_chunks()[0]), resume_validators);
        let statuses = statuses.unwrap();
        assert!(
            matches!(statuses[0], PaymentStatus::Paid { .. }),
            "{statuses:?}"
        );
    });
    account.assert_paid(&network, [1]);
}

#[test]
fn file_that_has_waited_for_another_state_file_is_refused_whole() {
    assert_refused_whole(false);
}

#[test]
fn file_that_starts_in_the_slot_after_its_check_is_refused_whole() {
    assert_refused_whole(true);
}

/// Another state file pays an equal of one row after the file's check.
fn assert_refused_whole(starts_in_next_slot: bool) {
    let network = TestNetwork::start(&["--transfer-lifetime-ms", "60000"]);
    let account = (0..)
        .map(|index| Account::generate(&network, &format!("bank-{index}")))
        .find(|it| it.get_remaining_slot_ms(&network) > 80_000)
        .unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let payers = ["first.state", "second.state"].map(|it| create_payer(&network, &account, it));
        let first = account.check_rows(&payers[0], [1].into_iter()).await;
        let created = CREATED.parse().unwrap();
        let rows = [("a", 1), ("b", 2)].map(|(reference, amount)| {
            let mut row = first.get_chunks()[0].get_orders()[0].clone();
            (row.reference, row.payment.amount) = (reference.parse().unwrap(), amount);
            Ok([row].into())
        });
        let second = FilePayment::check_file(&payers[1], rows, created)
            .await
            .unwrap();
        first.pay_chunk(&first.get_chunks()[0]).await.unwrap();
        let end = payers[1].get_state_file().get_slot_end().await.unwrap();
        while starts_in_next_slot
            && payers[1]
                .get_followed_header()
                .is_none_or(|it| it.timestamp_ms < end.0)
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        second.pay_chunk(&second.get_chunks()[1]).await.unwrap();
    });
    account.assert_paid(&network, [1]);
}

#[test]
fn later_creation_time_is_refused_until_the_earlier_file_is_finished_or_abandoned() {
    let network = TestNetwork::start(&[]);
    let accounts = ["finishing", "abandoning"].map(|name| Account::generate(&network, name));
    let originals = ["01/02/2027", "02/01/2027"];
    let reruns = accounts.each_ref().map(|account| {
        tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(pay_only_first_row(&network, account, originals));
        let rerun = set_created_to_now(&account.write_equal_rows(&network, &["a", "b"]));
        assert_failure(&network.run_client(&rerun), 1, "of the unfinished file");
        // Neither of these files has an equal row, and neither finishes the first one.
        network.run_json(&account.write_rows(&network, [2]));
        network.run_json(&set_created_to_now(&account.write_rows(&network, [3])));
        let summary = network.run_json(&account.format_command("reconcile", ""));
        assert_eq!(summary[0]["unfinished_files"], json!([CREATED]));
        account.assert_paid(&network, [1, 2, 3]);
        rerun
    });
    network.run_json(&accounts[0].write_equal_rows(&network, &originals));
    accounts[0].assert_paid(&network, [1, 1, 2, 3]);
    let abandonment = accounts[1].format_command("reconcile", &format!("--abandon-file {CREATED}"));
    network.run_json(&abandonment);
    assert_failure(&network.run_client(&abandonment), 1, "no unfinished file");
    // The finished file's second row was paid after this rerun's creation time, so it may be one of its rows.
    let [overlapping, after_abandonment] = reruns;
    assert_failure(
        &network.run_client(&overlapping),
        1,
        "is not older than the file",
    );
    let next_file = set_created_to_now(&accounts[0].write_equal_rows(&network, &["a", "b"]));
    for rerun in [next_file, after_abandonment] {
        assert_eq!(network.run_json(&rerun)[0]["is_recorded"], false);
    }
}

#[test]
fn missing_or_future_creation_time_pays_nothing() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let command = account.write_rows(&network, [1]);
    for (flag, exit_code, expected) in [
        ("", 2, "--created"),
        ("--created 2000-01-01T00:00:00", 2, "with its time zone"),
        (
            "--created 2999-01-01T00:00:00Z",
            1,
            "after the latest block's time",
        ),
    ] {
        let line = command.replace(&format!("--created {CREATED}"), flag);
        assert_failure(&network.run_client(&line), exit_code, expected);
    }
    let output = network.run_client(&(account.format_single("r1", 1) + " --dry-run"));
    assert_failure(&output, 2, "--dry-run");
    account.assert_paid(&network, []);
}

#[test]
fn file_that_is_cut_at_any_byte_pays_nothing() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let files = [
        "reference,receiver,currency,amount\na,KEY,EUR,1\nINV-22,KEY,EUR,200\n",
        "receiver,amount,currency,reference\nKEY,1,EUR,a\nKEY,200,EUR,INV-22\n",
        "reference,receiver,amount,currency,memo\na,KEY,1,EUR,\n\"INV-22\",KEY,200,EUR,\"rent\"\n",
    ];
    for text in files {
        for cut in (text.find('\n').unwrap()..text.len() - 1).map(|length| &text[..length]) {
            let command = account.write_csv(&network, cut);
            // Only control totals can expose a cut between two rows.
            let flags = ["--expected-count 2", "--expected-total EUR=2.01", ""];
            for flag in &flags[..3 - usize::from(cut.ends_with('\n'))] {
                assert_failure(
                    &network.run_client(&format!("{command} {flag}")),
                    1,
                    "nothing was submitted",
                );
            }
        }
    }
    account.assert_paid(&network, []);
    network.run_json(
        &(account.write_csv(&network, files[0].trim_end()) + " --expected-total EUR=201"),
    );
    account.assert_paid(&network, [1, 200]);
}

#[test]
fn dry_run_prints_totals_that_must_cover_each_currency() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.format_single("a", 1));
    let rows = format!(
        "{HEADER}a,KEY,1,EUR,\nb,KEY,2,EUR,\nc,KEY,{0},JPY,\nd,KEY,{0},JPY,\n",
        u64::MAX
    );
    let command = account.write_csv(&network, &rows);
    let expected = json!({
        "row_count": 4,
        "totals": { "EUR": 3, "JPY": "36893488147419103230" },
        "paid_count": 1,
        "is_payable": true,
    });
    assert_eq!(
        network.run_json(&format!("{command} --dry-run")),
        [expected]
    );
    let output = network.run_client(&format!("{command} --expected-total EUR=3"));
    assert_failure(&output, 1, "which no --expected-total names");
    let output = network.run_client(&(account.write_equal_rows(&network, &["e"]) + " --dry-run"));
    assert_failure(&output, 1, "may be the earlier payment");
    account.assert_paid(&network, [1]);
}

#[test]
fn restored_state_file_pays_no_rewriting_on_the_word_of_a_validator_that_is_behind() {
    assert_lagging_validator_is_refused(TestNetwork::start(&[]), false);
}

#[test]
fn recent_block_does_not_show_that_a_validator_has_every_payment() {
    // A block then counts as recent for 30 s.
    let network = TestNetwork::start(&["--delay-bound-ms", "3000"]);
    assert_lagging_validator_is_refused(network, true);
}

fn assert_lagging_validator_is_refused(mut network: TestNetwork, may_be_recent: bool) {
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    network.read_blocks(3, 3);
    network.stop_validator(3, Signal::TERM);
    network.run_json(&account.write_equal_rows(&network, &["a"]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let header = runtime.block_on(network.submit_transfers(1, 0))[0]
        .certified
        .header;
    for index in 0..3 {
        network.stop_validator(index, Signal::TERM);
    }
    network.spawn(3, network.create_validator_command(3));
    wait_until("the validator listens", || {
        std::net::TcpStream::connect(network.get_address(3, 1)).is_ok()
    });
    wait_until("the last block is old", || {
        may_be_recent || !morrow_client::is_recent(&network.get_network(), &header)
    });
    account.restore_state(&backup);
    let flags = format!(
        " --timeout 3 --json --node http://{}",
        network.get_address(3, 1)
    );
    let output = network.run_client(&(account.write_equal_rows(&network, &["b"]) + &flags));
    assert_failure(&output, 1, "may be behind");
    assert!(parse_json_lines(&output.stdout)[0]["id"].is_null());
}

#[test]
fn pipe_is_read_alike_however_its_bytes_arrive() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.write_file(
        "rows",
        format!(
            "\u{feff}reference;receiver;amount;currency\na;{};1;EUR\n",
            account.key
        ),
    );
    let command =
        account.format_command("submit", &format!("--file /dev/stdin --created {CREATED}"));
    network.run_script(&format!(
        "(head -c 3 rows; sleep 1; tail -c +4 rows) | morrow {command}"
    ));
    account.assert_paid(&network, [1]);
}
