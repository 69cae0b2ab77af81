//! Single payments that are interrupted and repeated.

use std::process::Stdio;

use futures::FutureExt;
use morrow_crypto::SigningKey;
use morrow_payments::{
    Order, Origin, Payer, PayerConfig, Payment, PaymentStatus, Record, ReferenceState, Refusal,
};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tasks_that_share_a_payer_agree_on_each_reference() {
    let network = TestNetwork::start(&[]);
    let (key, path) = (
        SigningKey::from_seed([9; 32]),
        network.directory.path().join("state"),
    );
    let receiver = key.public_key();
    Record::create(&path, &receiver).unwrap();
    let record = Record::open(&path, &key, &network.get_network(), false).unwrap();
    let payer = Payer::new(network.create_client(), record, PayerConfig::default());
    let pay = async |index: u64, amount| {
        let order = Order {
            reference: format!("r{index}").parse().unwrap(),
            payment: Payment {
                receiver,
                amount,
                currency: "EUR".parse().unwrap(),
                memo: Vec::new(),
            },
            origin: Origin::Program,
            is_repeat_allowed: false,
        };
        payer.pay_orders([order].into()).await.unwrap().remove(0)
    };
    let check_reference = async |index| {
        let (first, repeat, edit) = tokio::join!(pay(index, 1), pay(index, 1), pay(index, 2));
        let state = payer.look_up_reference(format!("r{index}").parse().unwrap());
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
                PaymentStatus::Refused(Refusal::OtherContents) if !is_ordered => {}
                other => panic!("r{index} with amount {amount} has status {other:?}"),
            }
        }
    };
    futures::future::join_all((0..200).map(|index| check_reference(index).boxed_local())).await;
    assert_eq!(network.submit_transfers(1, 0).await[0].get_sequence(), 201);
    assert_eq!(
        payer
            .look_up_reference("other".parse().unwrap())
            .await
            .unwrap(),
        ReferenceState::Absent
    );
}
