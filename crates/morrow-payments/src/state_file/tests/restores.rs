//! Backups, and the journals that a kill leaves beside a restored file.

use rusqlite::Connection;

use super::*;

#[test]
fn reader_of_a_closed_file_blocks_no_payment() {
    let fixture = Fixture::load(4);
    drop(fixture.open_state_file().unwrap());
    let reader = Connection::open(&fixture.path).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    let count_rows = || reader.query_one("SELECT count(*) FROM row_pages", (), |row| row.get(0));
    assert_eq!(count_rows(), Ok(1));
    let order = create_order("a", 1);
    fixture.run_transaction(|engine| pay_order(engine, &order));
    assert_eq!(
        fixture.run_transaction(|engine| describe_decision(engine, &order)),
        "paid"
    );
    assert_eq!(count_rows(), Ok(1));
}

#[tokio::test]
async fn log_of_a_killed_process_applies_only_to_its_own_file() {
    let fixture = Fixture::load(4);
    drop(fixture.open_state_file().unwrap());
    let backup = fs::read(&fixture.path).unwrap();
    let state_file = fixture.open_state_file().unwrap();
    let payment = state_file.execute(|engine| Ok(pay_order(engine, &create_order("a", 1))));
    payment.await.unwrap();
    for (is_restored, expected_count) in [(false, 6), (true, 5)] {
        let killed = Fixture::load(4);
        for extension in ["state", "state-wal", "state.lock"] {
            let [from, to] = [&fixture, &killed].map(|it| it.path.with_extension(extension));
            fs::copy(from, to).unwrap();
        }
        if is_restored {
            fs::write(&killed.path, &backup).unwrap();
        }
        assert_eq!(
            killed.run_transaction(|engine| engine.get_paid_count()),
            expected_count
        );
    }
}

#[test]
fn rollback_journal_of_a_replaced_file_is_not_applied() {
    let (primary, standby) = (Fixture::load(4), Fixture::load(4));
    primary.run_transaction(|engine| {
        for index in 0..500 {
            pay_order(engine, &create_order(&format!("row-{index}"), 1));
        }
    });
    let journal_path = standby.path.with_extension("state-journal");
    let connection = Connection::open(&standby.path).unwrap();
    // Without syncs, the journal is valid before the commit.
    connection
        .execute_batch("PRAGMA synchronous = OFF; BEGIN; PRAGMA user_version = 4")
        .unwrap();
    let journal = fs::read(&journal_path).unwrap();
    drop(connection);
    fs::write(journal_path, journal).unwrap();
    fs::copy(&primary.path, &standby.path).unwrap();
    let order = create_order("row-499", 1);
    assert_eq!(
        standby.run_transaction(|engine| describe_decision(engine, &order)),
        "paid"
    );
}

/// Returns whether a file that has read block 100 is refused for good after the header of another
/// block, whose time is `offset_ms` later.
async fn is_refused_after_header(height: u64, offset_ms: i64) -> bool {
    const TIMESTAMP_MS: u64 = 1_900_000_000_000;
    let fixture = Fixture::load(4);
    fixture.run_transaction(|engine| {
        engine
            .advance_cursor(Height(1), Height(101), TIMESTAMP_MS)
            .unwrap();
        engine.advance_cursor(Height(101), Height(105), 0).unwrap();
    });
    let header = LogHeader {
        timestamp_ms: TIMESTAMP_MS.strict_add_signed(offset_ms),
        ..create_header(Height(height))
    };
    let result = fixture
        .open_state_file()
        .unwrap()
        .check_headers(vec![header])
        .await;
    assert_eq!(fixture.open_state_file().is_err(), result.is_err());
    result.is_err()
}

#[tokio::test]
async fn header_that_contradicts_the_last_read_block_refuses_the_file() {
    for (height, offset_ms, expected) in [
        (99, -1, false),
        (100, 0, false),
        (101, 1, false),
        (99, 1, true),
        (100, 1, true),
        (101, -1, true),
    ] {
        assert_eq!(
            is_refused_after_header(height, offset_ms).await,
            expected,
            "height={height}"
        );
    }
}

#[tokio::test]
async fn header_that_contradicts_a_payment_above_the_cursor_refuses_the_file() {
    let fixture = Fixture::load(4);
    let mut header = fixture.run_transaction(|engine| {
        let mut receipt = send_order(engine, &create_order("a", 1));
        receipt.certified.header.height = engine.get_cursor().next_height.plus(5);
        receipt.certified.header.timestamp_ms = engine.get_cursor().timestamp_ms + 5;
        engine.settle_transfer(&receipt, false).unwrap();
        receipt.certified.header
    });
    let state_file = fixture.open_state_file().unwrap();
    state_file.check_headers(vec![header]).await.unwrap();
    header.timestamp_ms += 1;
    assert!(state_file.check_headers(vec![header]).await.is_err());
    fixture.assert_refused("has replaced blocks");
}

#[tokio::test]
async fn file_of_format_4_is_compared_with_its_last_block_until_the_user_skips_it() {
    let fixture = Fixture::load(4);
    let mut header = fixture.run_transaction(|engine| LogHeader {
        timestamp_ms: engine.get_cursor().timestamp_ms,
        ..create_header(engine.get_cursor().next_height.minus(1))
    });
    let state_file = fixture.open_state_file().unwrap();
    state_file.check_headers(vec![header]).await.unwrap();
    header.timestamp_ms += 1;
    let error = state_file.check_headers(vec![header]).await.unwrap_err();
    assert!(error.to_string().contains("--skip-pruned"), "{error}");
    state_file
        .execute(|it| it.skip_blocks(Height(1)))
        .await
        .unwrap();
    state_file.check_headers(vec![header]).await.unwrap();
}
