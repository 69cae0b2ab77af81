//! The spellings of a reference in the files and transfers of earlier releases.

use morrow_types::TransferId;
use serde_json::json;

use super::*;

const START_MS: u64 = 1_900_000_000_000;

impl Fixture {
    /// Appends an entry of format 2 with the amount 1.
    fn append_entry(&mut self, network_id: Digest, reference: &str, is_paid: bool) {
        let sequence = self.text.lines().count();
        let id = TransferId::new(START_MS, &[sequence as u8; 10]);
        let digest = create_order(reference, 1)
            .payment
            .hash_contents(id.as_bytes());
        let ordered = is_paid.then(|| json!({ "height": 9, "sequence": sequence }));
        let header = json!({ "format_version": 2, "network_id": network_id, "sender": self.key.public_key() });
        let entry = json!([reference, { "id": id, "digest": digest, "ordered": ordered }]);
        self.text += &format!("{header}\n{entry}\n");
        fs::write(&self.path, &self.text).unwrap();
    }
}

#[test]
fn converted_payment_outlives_an_earlier_attempt_at_its_reference() {
    for (attempted, is_on_other_network) in [("rent-17", false), ("RENT-17", true)] {
        let mut fixture = Fixture::load(2);
        let paid_id = fixture.network.id;
        if is_on_other_network {
            fixture.network.id = Digest([2; 32]);
        }
        fixture.append_entry(fixture.network.id, attempted, false);
        fixture.append_entry(paid_id, "RENT-17", true);
        fixture.run_transaction(|engine| {
            engine
                .advance_cursor(Height(1), Height(99), 2 * START_MS)
                .unwrap();
            assert!(engine.list_attempts().unwrap().is_empty());
        });
        fixture.network.id = paid_id;
        fixture.run_transaction(|engine| {
            let [paid, other] =
                ["RENT-17", "Rent-17"].map(|it| describe_decision(engine, &create_order(it, 1)));
            assert_eq!(paid, "paid");
            assert!(other.contains("another spelling"), "{other}");
        });
    }
}

#[test]
fn converted_attempt_stays_paid_with_and_without_padding() {
    for (version, sent_index) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        let fixture = Fixture::load(version);
        let mut orders = [(); 2].map(|()| fixture.read_orders().remove(5));
        orders[1].reference = format!("{}  ", orders[0].reference.as_str())
            .parse()
            .unwrap();
        fixture.run_transaction(|engine| {
            let receipt = pay_order(engine, &orders[sent_index]);
            assert!(!engine.settle_transfer(&receipt, false).unwrap());
            assert_eq!(orders.map(|it| describe_decision(engine, &it)), ["paid"; 2]);
            assert_eq!(engine.get_cursor().unknown_id, None);
        });
    }
}

#[test]
fn log_or_stored_receipt_restores_the_spelling_that_format_3_lost() {
    let receipt =
        Fixture::load(3).run_transaction(|engine| pay_order(engine, &create_order("qR7", 1)));
    let Settlement {
        id,
        height,
        sequence,
        ..
    } = (&receipt).into();
    let payment = Payment::from(receipt.transfer.to_ref());
    for (name, is_stored) in [
        (None, false),
        (None, true),
        (Some("Qr7"), false),
        (Some("Qr7"), true),
    ] {
        let fixture = Fixture::load(3);
        let connection = rusqlite::Connection::open(&fixture.path).unwrap();
        let insert = "INSERT INTO payments (tag, reference, id, digest, fingerprint, height, sequence, needs_proof, network)
            SELECT ?, ?, ?, ?, ?, ?, ?, 0, number FROM networks";
        let values = (
            crate::id::get_tag(&id),
            name,
            id.as_bytes(),
            payment.compute_digest(&id),
            payment.compute_fingerprint(),
            height.0,
            sequence,
        );
        connection.execute(insert, values).unwrap();
        connection
            .execute_batch("UPDATE networks SET paid_count = 6")
            .unwrap();
        let insert = "INSERT INTO receipts (network, sequence, receipt) SELECT number, ?, ? FROM networks WHERE ?";
        connection
            .execute(
                insert,
                (sequence, morrow_types::encode(&receipt), is_stored),
            )
            .unwrap();
        drop(connection);
        fixture.run_transaction(|engine| {
            if !is_stored {
                engine.settle_transfer(&receipt, false).unwrap();
            }
            let decisions =
                ["Qr7", "qR7"].map(|it| describe_decision(engine, &create_order(it, 1)));
            assert_eq!(
                decisions,
                ["new", "paid"],
                "name={name:?}, is_stored={is_stored}"
            );
        });
    }
}

#[tokio::test]
async fn payment_of_unknown_spelling_is_given_to_no_reference_until_it_is_named() {
    for has_attempt in [false, true] {
        let (fixture, mut other) = (Fixture::load(4), create_order("Qr7", 1));
        let id =
            Settlement::from(&Fixture::load(4).run_transaction(|it| send_order(it, &other))).id;
        let fields = other.payment.to_fields(fixture.key.public_key(), id);
        let receipt = create_receipt(
            fields.sign(&fixture.network, &fixture.key).unwrap(),
            Height(99),
        );
        fixture.run_transaction(|engine| {
            if has_attempt {
                send_order(engine, &other);
            }
            engine.settle_transfer(&receipt, false).unwrap();
            for is_repeat_allowed in [false, true] {
                other.is_repeat_allowed = is_repeat_allowed;
                assert!(describe_decision(engine, &other).contains("--assume-paid"));
            }
        });
        let (state_file, original) = (fixture.open_state_file().unwrap(), create_order("qR7", 1));
        state_file
            .confirm_spelling(original.reference.clone())
            .await
            .unwrap();
        state_file
            .confirm_spelling(other.reference.clone())
            .await
            .unwrap_err();
        drop(state_file);
        fixture.run_transaction(|engine| {
            assert_eq!(
                [original, other].map(|it| describe_decision(engine, &it)),
                ["paid", "new"]
            );
        });
    }
}

#[tokio::test]
async fn spelling_that_shares_an_id_stays_unknown_after_its_blocks_are_skipped() {
    for [forgotten, remaining] in [["inv-a", "INV-A"], ["INV-A", "inv-a"]] {
        let fixture = Fixture::load(4);
        fixture.run_transaction(|engine| {
            send_order(engine, &create_order("inv-a", 1));
            let order = create_order("INV-A", 2);
            send_order(engine, &order);
            let state = decision::find_state(engine, &order.reference, Origin::Program).unwrap();
            assert_eq!(state, Some(crate::ReferenceState::Attempted));
            engine.skip_blocks(Height(1000)).unwrap();
        });
        let (state_file, reference) = (
            fixture.open_state_file().unwrap(),
            Reference(remaining.into()),
        );
        assert_eq!(state_file.remove_expired_attempts().await.unwrap().len(), 2);
        state_file
            .forget_attempt(Reference(forgotten.into()))
            .await
            .unwrap();
        let unknown = state_file.remove_expired_attempts().await.unwrap();
        assert_eq!(unknown, std::slice::from_ref(&reference));
        let state = state_file
            .execute(move |engine| decision::find_state(engine, &reference, Origin::Program));
        assert_eq!(state.await.unwrap(), None);
    }
}

#[tokio::test]
async fn confirmation_of_a_spelling_fails_for_an_ordinary_payment() {
    let fixture = Fixture::load(5);
    let (state_file, reference) = (
        fixture.open_state_file().unwrap(),
        fixture.read_orders().remove(0).reference,
    );
    let error = state_file.confirm_spelling(reference).await.unwrap_err();
    assert!(error.to_string().contains("omit --assume-paid"), "{error}");
}
