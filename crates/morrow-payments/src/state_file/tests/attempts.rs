//! The start and the end of an attempt.

use super::*;

#[test]
fn cancelled_job_removes_only_its_own_attempts() {
    Fixture::load(4).run_transaction(|engine| {
        let orders = ["earlier", "own"].map(|reference| create_order(reference, 1));
        send_order(engine, &orders[0]);
        let result = engine.run_cancellable(|engine| {
            for order in &orders {
                send_order(engine, order);
            }
            Ok(None::<()>)
        });
        result.unwrap();
        assert_eq!(
            orders.map(|it| describe_decision(engine, &it)),
            ["sent", "new"]
        );
    });
}

#[test]
fn receipt_is_stored_after_another_process_has_settled_its_transfer() {
    Fixture::load(4).run_transaction(|engine| {
        let receipt = pay_order(engine, &create_order("a", 1));
        assert!(!engine.settle_transfer(&receipt, true).unwrap());
        let stored = engine.get_receipt((&receipt).into()).unwrap();
        assert_eq!(stored.map(|it| it.receipt), Some(receipt));
    });
}

#[tokio::test]
async fn imported_receipt_does_not_hide_the_loss_of_the_previous_transfer() {
    let fixture = Fixture::load(4);
    let (mut header, receipt) = fixture.run_transaction(|engine| {
        let [mut lost, mut later] = ["a", "b"].map(|it| send_order(engine, &create_order(it, 1)));
        lost.certified.header.timestamp_ms = engine.get_cursor().timestamp_ms + 10;
        later.certified.header.timestamp_ms = engine.get_cursor().timestamp_ms + 30;
        engine.settle_transfer(&lost, false).unwrap();
        (lost.certified.header, later)
    });
    let state_file = fixture.open_state_file().unwrap();
    assert!(state_file.add_receipt(receipt).await.unwrap());
    state_file.check_headers(vec![header]).await.unwrap();
    header.timestamp_ms += 10;
    let error = state_file.check_headers(vec![header]).await.unwrap_err();
    assert!(error.to_string().contains("has replaced blocks"), "{error}");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_first_block_of_a_slot_can_order_a_new_payment() {
    Fixture::load(4).run_transaction(|engine| {
        let (network, schedule) = (engine.account.network, engine.account.schedule);
        let next_slot_ms = schedule.get_start_ms(schedule.get_slot(engine.get_cursor().timestamp_ms) + 1);
        engine.advance_cursor(Height(1), Height(1000), next_slot_ms - 1).unwrap();
        let id = Settlement::from(&send_order(engine, &create_order("a", 1))).id;
        assert!(
            network.get_id_range(id.get_created_ms()).contains(&next_slot_ms),
            "known issue: the id expires before the next block, so the payment waits for the one after it"
        );
    });
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_foreign_write_lock_delays_no_job_after_a_million_changes() {
    let fixture = Fixture::load(5);
    let state_file = fixture.open_state_file().unwrap();
    let writer = rusqlite::Connection::open(&fixture.path).unwrap();
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    let changes = state_file.query(|engine| {
        pay_order(engine, &create_order("a", 1));
        (0..1 << 20).try_for_each(|_| engine.apply_change(Change::EndOfLog(0)))
    });
    changes.await.unwrap();
    let job = state_file.apply_change(Change::EndOfLog(0));
    let result = tokio::time::timeout(Duration::from_secs(2), job).await;
    assert!(
        result.is_ok(),
        "known issue: the job waits for the write lock"
    );
}

#[test]
fn payment_under_a_reference_window_keeps_the_creation_time_of_its_request() {
    let fixture = Fixture::load(4);
    let (created, id) = fixture.run_transaction(|engine| {
        engine.summary.reference_window_ms = Some(600_000);
        let created = Timestamp(engine.get_cursor().timestamp_ms);
        let order = Order {
            origin: Origin::Request { created },
            ..create_order("a", 1)
        };
        (created, Settlement::from(&pay_order(engine, &order)).id)
    });
    let entry = fixture.run_transaction(|it| it.get_entry(&crate::id::get_tag(&id)).unwrap());
    assert_eq!(entry.unwrap().created, Some(created));
}
