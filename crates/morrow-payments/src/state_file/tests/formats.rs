//! The conversion of formats 4 to 6.

use rusqlite::Connection;

use super::*;

#[test]
fn formats_4_to_6_keep_their_payments_attempts_receipts_and_cursor() {
    for (version, expected_receipts) in [(4, &[1][..]), (5, &[1, 2]), (6, &[1, 2])] {
        let fixture = Fixture::load(version);
        let holder = fs::File::create(fixture.path.with_added_extension("lock")).unwrap();
        holder.lock_shared().unwrap();
        fixture.assert_refused("an older release");
        drop(holder);
        drop(StateFile::open(&fixture.path, &fixture.key, &fixture.network, false).unwrap());
        let results = fs::read_to_string(fixture.directory.path().join("results.jsonl")).unwrap();
        let verifier = Genesis::load(&fixture.directory.path().join("genesis.json"))
            .unwrap()
            .1;
        fixture.run_transaction(|engine| {
            assert_eq!(engine.get_paid_count(), 5);
            let mut receipts = Vec::new();
            for (order, line) in fixture.read_orders().iter().zip(results.lines()) {
                let (id, sequence) = match decision::decide_order(engine, order).unwrap() {
                    Decision::Paid(paid) => {
                        assert!(engine.get_cursor().next_height > paid.height);
                        if let Some(stored) = engine.get_receipt(paid).unwrap() {
                            stored.receipt.verify(&fixture.network, &verifier).unwrap();
                            receipts.push(paid.sequence);
                        }
                        (paid.id, Some(paid.sequence))
                    }
                    Decision::Send(attempt) => (attempt.id, None),
                    _ => panic!("reference {} was lost", order.reference),
                };
                let expected: Value = line.parse().unwrap();
                assert_eq!(expected["id"], id.to_string());
                assert_eq!(expected["sequence"].as_u64(), sequence);
            }
            assert_eq!(receipts, expected_receipts);
        });
    }
}

#[tokio::test]
async fn unused_file_of_format_5_opens_without_its_marker() {
    let fixture = Fixture::load(5);
    let key = read_key(&fixture.directory.path().join("unused.key"));
    let path = fixture.directory.path().join("unused.key.state");
    let state_file = StateFile::open(&path, &key, &fixture.network, false).unwrap();
    assert!(!state_file.has_network().await.unwrap());
}

#[test]
fn damaged_format_5_is_refused_and_not_converted() {
    for statement in [
        "DELETE FROM payments WHERE sequence = 3",
        "UPDATE payments SET reference = 'other' WHERE sequence = 3",
        "DELETE FROM index_nodes",
    ] {
        let fixture = Fixture::load(5);
        Connection::open(&fixture.path)
            .unwrap()
            .execute_batch(statement)
            .unwrap();
        fixture.assert_refused("it is damaged");
        let connection = Connection::open(&fixture.path).unwrap();
        let version = connection.pragma_query_value(None, "user_version", |row| row.get(0));
        assert_eq!(version, Ok(5));
    }
}

#[tokio::test]
async fn format_6_keeps_its_lost_payment_and_the_mark_of_its_killed_gateway() {
    let fixture = Fixture::load(6);
    let state_file = fixture.open_state_file().unwrap();
    let lost = state_file.list_lost_payments(Vec::new()).await.unwrap();
    assert!(
        (lost.iter().map(|it| (it.reference.as_deref(), it.sequence)))
            .eq([(Some("lost"), Some(6))])
    );
    let omissions = state_file.get_omissions().await.unwrap();
    assert!(omissions.has_unrecorded_attempts && omissions.generations.len() == 1);
}

#[test]
fn converted_digest_that_includes_a_deadline_is_no_conflict() {
    let fixture = Fixture::load(5);
    let mut order = fixture.read_orders().remove(0);
    fixture.run_transaction(|engine| {
        let Decision::Paid(paid) = decision::decide_order(engine, &order).unwrap() else {
            panic!("reference {} was lost", order.reference);
        };
        // It differs from today's digest of the stored receipt, as one with a deadline does.
        let entry = engine.get_entry(&crate::id::get_tag(&paid.id)).unwrap();
        engine.replace_entry(entry.unwrap(), |it| it.digest = [0; 16]);
        assert_eq!(describe_decision(engine, &order), "paid");
        order.payment.amount += 1;
        assert_ne!(describe_decision(engine, &order), "paid");
    });
}

const DEADLINE_MS: u64 = 1_900_000_000_000;

/// Returns the decision for a repeat with `deadline_ms` and `extra_amount`, of a converted payment that has a
/// deadline and no stored receipt.
fn decide_converted_repeat(deadline_ms: u64, extra_amount: u64) -> String {
    let fixture = Fixture::load(5);
    let mut order = fixture.read_orders().remove(4);
    let set_deadline = |order: &mut Order, deadline_ms| {
        let memo = morrow_types::Memo {
            expires_at_ms: Some(deadline_ms),
            ..morrow_types::Memo::decode(&order.payment.memo)
        };
        order.payment.memo = memo.encode().unwrap();
    };
    set_deadline(&mut order, DEADLINE_MS);
    fixture.run_transaction(|engine| {
        let Decision::Paid(paid) = decision::decide_order(engine, &order).unwrap() else {
            panic!("reference {} was lost", order.reference);
        };
        let tag = crate::id::get_tag(&paid.id);
        let entry = engine.get_entry(&tag).unwrap().unwrap();
        assert!(entry.transfer.is_none() && engine.get_receipt(paid).unwrap().is_none());
        // The digest of release 0.4.1
        let Payment {
            receiver,
            amount,
            currency,
            memo,
        } = &order.payment;
        let digest = morrow_crypto::hash_parts(&[
            paid.id.as_bytes(),
            &receiver.0,
            &amount.to_le_bytes(),
            currency.as_bytes(),
            memo,
        ]);
        engine.replace_entry(entry, |it| it.digest = digest.0.as_chunks().0[0]);
        set_deadline(&mut order, deadline_ms);
        order.payment.amount += extra_amount;
        describe_decision(engine, &order)
    })
}

#[test]
fn converted_digest_without_a_stored_receipt_is_no_conflict() {
    assert_eq!(decide_converted_repeat(DEADLINE_MS, 0), "paid");
    assert_ne!(decide_converted_repeat(DEADLINE_MS, 1), "paid");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_converted_digest_is_no_conflict_for_another_deadline() {
    let decision = decide_converted_repeat(DEADLINE_MS + 1, 0);
    assert_eq!(decision, "paid", "known issue: the equal request conflicts");
}

#[test]
fn announcement_that_an_earlier_release_has_stored_as_a_payment_is_applied() {
    let fixture = Fixture::load(5);
    let cutover = crate::Timestamp(1);
    let paid_count = fixture.run_transaction(|engine| {
        let account = engine.account.clone();
        let retirement = crate::rotation::Retirement {
            cutover,
            successor: Some(PublicKey([2; 32])),
        };
        let order = retirement.create_announcement(&account).unwrap();
        let id = account.schedule.derive_id(1, &account.cutover_tag);
        let transfer = order.payment.to_fields(account.sender, id);
        let transfer = transfer
            .sign_with(&account.network, |it| fixture.key.sign(it))
            .unwrap();
        engine.insert_entry(crate::engine::Entry {
            settlement: Some((&create_receipt(transfer.clone(), Height(1))).into()),
            transfer: Some(transfer),
            ..crate::engine::Entry::from_payment(engine.network_number, id, &order.payment)
        });
        engine.get_paid_count()
    });
    fixture.run_transaction(|engine| {
        assert_eq!(engine.find_passed_cutover(cutover), Some(cutover));
        assert_eq!(engine.get_paid_count(), paid_count - 1);
    });
}

#[test]
fn conversion_records_until_when_a_second_payment_may_be_missing() {
    for version in [5, 6] {
        Fixture::load(version).run_transaction(|engine| {
            let cursor_ms = engine.get_cursor().timestamp_ms;
            assert!(cursor_ms > 0 && engine.summary.reuse_ignored_until_ms == cursor_ms);
        });
    }
}

#[test]
fn conversion_asks_for_the_announcements_that_a_skip_may_have_passed() {
    // The file of format 6 trusts the blocks before a generation, as it would after a skip.
    for (version, expected) in [(4, true), (5, false), (6, true)] {
        let end = Fixture::load(version).run_transaction(|it| it.get_unchecked_announcement_end());
        assert_eq!(end.is_some(), expected, "version={version}");
    }
}
