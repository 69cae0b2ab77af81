//! Single payments that are interrupted and repeated.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use morrow_client::Client;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_payments::{
    FilePayment, Order, Origin, Payer, PayerConfig, Payment, PaymentStatus, ReferenceState,
    Refusal, StateFile, Timestamp,
};
use rustix::process::Signal;
use tokio::time::timeout;

use super::Account;
use crate::support::{TestNetwork, assert_failure};

#[test]
fn payment_without_a_reference_or_an_id_is_refused() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let command = account.format_single("r1", 1).replace("--reference r1", "");
    assert_failure(&network.run_client(&command), 2, "--reference");
    account.assert_paid(&network, []);
}

#[test]
fn concurrent_equal_payments_with_closed_output_are_each_paid_once() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let commands: Vec<_> = (0..8)
        .map(|index| account.format_single(&format!("r{index}"), 500))
        .collect();
    let spawn = |command: &String| {
        let writer = std::io::pipe().unwrap().1;
        let mut command = network.create_client_command(command);
        command
            .stdout(writer)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let children: Vec<_> = commands.iter().chain(&commands).map(spawn).collect();
    for child in children {
        let output = child.wait_with_output().unwrap();
        assert!(
            !String::from_utf8_lossy(&output.stderr).contains("error"),
            "{output:?}"
        );
    }
    for command in &commands {
        assert_eq!(network.run_json(command)[0]["is_recorded"], true);
    }
    let later = network.run_json(&account.format_single("next-month", 500));
    assert_eq!(later[0]["is_recorded"], false);
    account.assert_paid(&network, [500; 9]);
}

fn create_payer(network: &TestNetwork, client: Client) -> Payer {
    let key = SigningKey::from_seed([9; 32]);
    let path = network.directory.path().join("state");
    StateFile::create(&path, &key.public_key()).unwrap();
    let state_file = StateFile::open(&path, &key, &network.get_network(), false).unwrap();
    Payer::new(client, state_file, PayerConfig::default())
}

fn create_order(index: u64, amount: u64) -> Arc<[Order]> {
    Arc::new([Order {
        reference: format!("r{index}").parse().unwrap(),
        payment: Payment {
            receiver: PublicKey([1; 32]),
            amount,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        },
        origin: Origin::Program,
        is_repeat_allowed: false,
    }])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn abandoned_repeats_share_one_submission() {
    let network = TestNetwork::start(&[]);
    let client = network.create_client();
    let payer = create_payer(&network, client.clone());
    payer.read_log().await.unwrap();
    (2..4).for_each(|index| network.signal_validator(index, Signal::STOP));
    for _ in 0..10 {
        let payment = payer.pay_orders(create_order(1, 1));
        assert!(timeout(Duration::from_millis(300), payment).await.is_err());
    }
    assert_eq!(client.get_snapshot().await.pending_count, 1);
    (2..4).for_each(|index| network.signal_validator(index, Signal::CONT));
    let statuses = payer.pay_orders(create_order(1, 1)).await.unwrap();
    assert!(
        matches!(statuses[0], PaymentStatus::Paid { .. }),
        "{statuses:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tasks_that_share_a_payer_agree_on_each_reference() {
    let network = TestNetwork::start(&[]);
    let payer = create_payer(&network, network.create_client());
    let pay = async |index, amount| {
        let statuses = payer.pay_orders(create_order(index, amount)).await;
        statuses.unwrap().remove(0)
    };
    let check_reference = async |index| {
        let (first, repeat, edit) = tokio::join!(pay(index, 1), pay(index, 1), pay(index, 2));
        let state = payer.look_up_reference(format!("r{index}").parse().unwrap(), Origin::Program);
        let ReferenceState::Paid(settlement) = state.await.unwrap() else {
            panic!("r{index} is not paid")
        };
        let receipt = payer.fetch_receipt(settlement).await.unwrap();
        for (status, amount) in [(first, 1), (repeat, 1), (edit, 2)] {
            let is_ordered = receipt.transfer.to_ref().get_amount() == amount;
            match status {
                PaymentStatus::Paid { settlement, .. } if is_ordered => {
                    assert_eq!(settlement.sequence, receipt.get_sequence())
                }
                PaymentStatus::Refused(
                    Refusal::PaidWithOtherContents { .. } | Refusal::PendingWithOtherContents(_),
                ) if !is_ordered => {}
                other => panic!("r{index} with amount {amount} has status {other:?}"),
            }
        }
    };
    futures::future::join_all((0..200).map(|index| check_reference(index).boxed_local())).await;
    assert_eq!(network.submit_transfers(1, 0).await[0].get_sequence(), 201);
    assert_eq!(
        payer
            .look_up_reference("other".parse().unwrap(), Origin::Program)
            .await
            .unwrap(),
        ReferenceState::Absent
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn call_that_is_cancelled_while_the_state_file_is_busy_records_nothing() {
    let network = TestNetwork::start(&[]);
    let payer = create_payer(&network, network.create_client());
    payer.read_log().await.unwrap();
    let writer = rusqlite::Connection::open(network.directory.path().join("state")).unwrap();
    writer.busy_timeout(crate::support::TIMEOUT).unwrap();
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert!(
        payer
            .pay_orders(create_order(1, 1))
            .now_or_never()
            .is_none()
    );
    drop(writer);
    assert_eq!(
        payer
            .get_state_file()
            .remove_expired_attempts()
            .await
            .unwrap(),
        []
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn default_timeout_follows_the_latest_epoch() {
    let network = TestNetwork::start(&["--delay-bound-ms", "100"]);
    let payer = create_payer(&network, network.create_client());
    payer.read_log().await.unwrap();
    assert_eq!(payer.get_timeout(), Duration::from_secs(60));
    network.read_output("reconfigure propose --directory . --channel c --block-interval-ms 10000");
    network.approve_change(0..4, "c");
    network.run_members(0..4, "ready --channel c");
    network.read_output("reconfigure submit --directory . --channel c --wait 60");
    crate::support::wait_until("the timeout is ten attempts of 10.8 s", || {
        payer.get_timeout() == Duration::from_secs(108)
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rewriting_that_is_paid_after_the_check_of_a_file_still_refuses_its_row() {
    let network = TestNetwork::start(&[]);
    let (payer, created) = (
        create_payer(&network, network.create_client()),
        Timestamp(0),
    );
    let mut files = Vec::new();
    for index in 1..=2 {
        let row = Order {
            origin: Origin::File { created },
            ..create_order(index, 1)[0].clone()
        };
        files.push(
            FilePayment::check_file(&payer, [Ok([row].into())], created)
                .await
                .unwrap(),
        );
    }
    let mut statuses = Vec::new();
    for file in files {
        assert!(file.is_payable());
        statuses.extend(file.pay_chunk(&file.get_chunks()[0]).await.unwrap());
    }
    let [first, second] = &statuses[..] else {
        panic!("{statuses:?}")
    };
    assert!(matches!(first, PaymentStatus::Paid { .. }), "{first:?}");
    assert!(
        matches!(second, PaymentStatus::Refused(Refusal::EqualPayment { .. })),
        "{second:?}"
    );
}

#[test]
fn repeat_with_another_deadline_prints_the_ordered_memo() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let [first, repeat] = ["2100", "2101"].map(|year| {
        let flag = format!(" --expires-at {year}-01-01T00:00:00Z");
        network.run_json(&(account.format_single("r1", 1) + &flag))[0]["memo"].take()
    });
    assert!(first.is_string() && repeat == first, "{first} {repeat}");
}
