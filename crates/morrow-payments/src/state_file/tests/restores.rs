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

/// Returns the files that a kill of the process with `fixture` open would leave.
fn copy_open_files(fixture: &Fixture) -> Fixture {
    let killed = Fixture::load(4);
    for extension in ["state", "state-wal", "state.lock"] {
        let [from, to] = [fixture, &killed].map(|it| it.path.with_extension(extension));
        fs::copy(from, to).unwrap();
    }
    killed
}

async fn pay_reference(state_file: &StateFile, reference: &'static str) {
    let payment = state_file.execute(|engine| Ok(pay_order(engine, &create_order(reference, 1))));
    payment.await.unwrap();
}

#[tokio::test]
async fn log_of_a_killed_process_applies_only_to_its_own_file() {
    let fixture = Fixture::load(4);
    drop(fixture.open_state_file().unwrap());
    let backup = fs::read(&fixture.path).unwrap();
    let state_file = fixture.open_state_file().unwrap();
    pay_reference(&state_file, "a").await;
    for (is_restored, expected_count) in [(false, 6), (true, 5)] {
        let killed = copy_open_files(&fixture);
        let log = fs::read(killed.path.with_extension("state-wal")).unwrap();
        if is_restored {
            fs::write(&killed.path, &backup).unwrap();
        }
        assert_eq!(
            killed.run_transaction(|engine| engine.get_paid_count()),
            expected_count
        );
        let mut entries = fs::read_dir(killed.directory.path()).unwrap();
        let is_kept = entries.any(|it| fs::read(it.unwrap().path()).unwrap() == log);
        assert_eq!(is_kept, is_restored);
    }
}

#[tokio::test]
async fn schema_change_by_another_program_loses_no_payment() {
    for statement in ["CREATE TABLE replication_lock (id)", "VACUUM"] {
        let fixture = Fixture::load(4);
        let state_file = fixture.open_state_file().unwrap();
        let connection = Connection::open(&fixture.path).unwrap();
        connection.execute_batch(statement).unwrap();
        connection.execute_batch("PRAGMA wal_checkpoint").unwrap();
        pay_reference(&state_file, "a").await;
        for files in [&fixture, &copy_open_files(&fixture)] {
            assert_eq!(files.run_transaction(|engine| engine.get_paid_count()), 6);
        }
    }
}

/// Such a backup has the stamp that a schema change would give the original.
#[tokio::test]
async fn log_does_not_apply_to_a_backup_of_the_same_run() {
    let fixture = Fixture::load(4);
    let state_file = fixture.open_state_file().unwrap();
    let backup_path = fixture.directory.path().join("backup");
    let connection = Connection::open(&fixture.path).unwrap();
    (connection.execute("VACUUM INTO ?", [backup_path.to_str()])).unwrap();
    pay_reference(&state_file, "a").await;
    let killed = copy_open_files(&fixture);
    fs::copy(&backup_path, &killed.path).unwrap();
    assert_eq!(killed.run_transaction(|engine| engine.get_paid_count()), 5);
    fs::rename(&backup_path, &fixture.path).unwrap();
    fixture.assert_refused("it was replaced");
}

/// Before it reads the format version, release 0.4 deletes the log of a database that has the
/// application id `Mrrw` and a lock file that is not empty.
#[test]
fn open_file_never_looks_replaced_to_release_0_4() {
    for (version, has_reader) in [(3, false), (5, false), (5, true)] {
        let fixture = Fixture::load(version);
        let reader = has_reader.then(|| {
            let reader = Connection::open(&fixture.path).unwrap();
            let statements = "PRAGMA journal_mode = WAL; BEGIN; SELECT * FROM account";
            reader.execute_batch(statements).unwrap();
            reader
        });
        let _state_file = fixture.open_state_file().unwrap();
        let lock_bytes = fs::read(fixture.path.with_added_extension("lock")).unwrap();
        let application_id = &fs::read(&fixture.path).unwrap()[68..72];
        assert!(
            application_id != b"Mrrw" || lock_bytes.is_empty(),
            "version={version} has_reader={has_reader}"
        );
        drop(reader);
    }
}

#[tokio::test]
async fn log_of_a_killed_release_0_4_does_not_apply_to_a_converted_backup() {
    let [fixture, backup] = [(); 2].map(|()| Fixture::load(4));
    drop(backup.open_state_file().unwrap());
    let state_file = fixture.open_state_file().unwrap();
    pay_reference(&state_file, "a").await;
    let killed = copy_open_files(&fixture);
    fs::write(killed.path.with_added_extension("lock"), [0]).unwrap();
    fs::copy(&backup.path, &killed.path).unwrap();
    assert_eq!(killed.run_transaction(|engine| engine.get_paid_count()), 5);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_log_of_a_killed_release_0_3_applies_beside_a_later_lock_file() {
    let fixture = Fixture::load(4);
    fs::write(fixture.path.with_added_extension("lock"), [0x70; 4]).unwrap();
    let writer = Connection::open(&fixture.path).unwrap();
    (writer.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE logged (id)")).unwrap();
    let killed = copy_open_files(&fixture);
    drop(killed.open_state_file().unwrap());
    let reader = Connection::open(&killed.path).unwrap();
    assert!(
        reader.execute_batch("SELECT * FROM logged").is_ok(),
        "known issue: the log is set aside"
    );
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

#[test]
fn backup_is_recognized_after_a_failed_first_open() {
    let (fixture, restored) = (Fixture::load(4), Fixture::load(4));
    assert!(!fixture.run_transaction(|it| it.summary.is_backup));
    fs::remove_file(&restored.path).unwrap();
    (Connection::open(&fixture.path).unwrap())
        .execute("VACUUM INTO ?", [restored.path.to_str()])
        .unwrap();
    // The marker is read after the change of the journal mode, and before the first transaction.
    let marker_path = restored.path.with_added_extension("network");
    fs::create_dir(&marker_path).unwrap();
    restored.assert_refused("cannot read");
    fs::remove_dir(&marker_path).unwrap();
    assert!(restored.run_transaction(|it| std::mem::take(&mut it.summary.is_backup)));
    assert!(!restored.run_transaction(|it| it.summary.is_backup));
}

#[tokio::test]
async fn copy_of_a_closed_file_counts_as_a_backup_on_a_production_network() {
    let (fixture, copy) = (Fixture::load(4), Fixture::load(4));
    let mut genesis = Genesis::load(&fixture.path.with_file_name("genesis.json"))
        .unwrap()
        .0;
    genesis.key_origin = morrow_types::KeyOrigin::Ceremony;
    genesis.validators[0].name = "bank".to_owned();
    let take_backup_mark = async |files: &Fixture| {
        let state_file =
            StateFile::open(&files.path, &files.key, &genesis.to_network(), true).unwrap();
        state_file.synchronize_genesis(&genesis).await.unwrap();
        let job = state_file.execute(|it| Ok(std::mem::take(&mut it.summary.is_backup)));
        job.await.unwrap()
    };
    assert!(
        take_backup_mark(&fixture).await,
        "a converted file may be a copy"
    );
    let backup = fs::read(&fixture.path).unwrap();
    fs::copy(&fixture.path, &copy.path).unwrap();
    for (files, expected) in [(&fixture, false), (&copy, true), (&copy, false)] {
        assert_eq!(take_backup_mark(files).await, expected);
    }
    fs::write(&fixture.path, backup).unwrap();
    assert!(
        take_backup_mark(&fixture).await,
        "a restore in place keeps the inode"
    );
    assert!(!take_backup_mark(&fixture).await);
}
