mod attempt_logs;
mod attempts;
mod damage;
mod files;
mod formats;
mod generations;
mod restores;
mod sizes;
mod spellings;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use morrow_crypto::{Bls, Digest, SigningKey, ThresholdSignature};
use morrow_types::{CertifiedHeader, Genesis, Height, Parameters, Transfer};
use serde_json::Value;
use tempfile::TempDir;

use super::*;
use crate::decision::{self, Decision};
use crate::{Order, Origin, Payment, Refusal, Settlement};

/// A copy of the files that a released binary wrote: five paid rows, and except in format 4 one
/// without a result.
struct Fixture {
    directory: TempDir,
    path: PathBuf,
    text: String,
    key: SigningKey,
    network: Network,
}

impl Fixture {
    fn load(version: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let source = format!(
            "{}/tests/fixtures/version-{version}",
            env!("CARGO_MANIFEST_DIR")
        );
        for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        let name = if version == 1 {
            "payments.csv.state"
        } else {
            "bank.key.state"
        };
        let path = directory.path().join(name);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let key = read_key(&directory.path().join("bank.key"));
        let network = match text.lines().rfind(|line| line.starts_with('{')) {
            Some(header) => Network {
                id: serde_json::from_value(header.parse::<Value>().unwrap()["network_id"].take())
                    .unwrap(),
                ..Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32])
                    .0
                    .to_network()
            },
            None => Genesis::load(&directory.path().join("genesis.json"))
                .unwrap()
                .0
                .to_network(),
        };
        Self {
            directory,
            path,
            text,
            key,
            network,
        }
    }

    fn open_state_file(&self) -> Result<StateFile> {
        StateFile::open(&self.path, &self.key, &self.network, true)
    }

    fn run_transaction<T>(&self, job: impl FnOnce(&mut Engine) -> T) -> T {
        let account = Arc::new(Account::new(&self.key, &self.network).unwrap());
        let mut file = Database::open(&self.path, &account, true).unwrap();
        file.run_transaction(|engine| Ok(job(engine))).unwrap()
    }

    fn read_orders(&self) -> Vec<Order> {
        let text = fs::read_to_string(self.directory.path().join("payments.csv")).unwrap();
        let parse_order = |line: &str| {
            let cells: Vec<_> = line.split(',').collect();
            let payment = Payment {
                receiver: cells[1].parse::<morrow_types::Address>().unwrap().0,
                amount: cells[2].parse().unwrap(),
                currency: cells[3].parse().unwrap(),
                memo: cells[4].into(),
            };
            Order {
                reference: cells[0].parse().unwrap(),
                payment,
                origin: Origin::Program,
                is_repeat_allowed: false,
            }
        };
        text.lines().skip(1).map(parse_order).collect()
    }

    #[track_caller]
    fn assert_refused(&self, expected: &str) {
        let message = format!("{:#}", self.open_state_file().err().unwrap());
        assert!(message.contains(expected), "{message}");
    }
}

fn read_key(path: &Path) -> SigningKey {
    let key_file: Value = fs::read_to_string(path).unwrap().parse().unwrap();
    let seed = hex::decode(key_file["secret_key"].as_str().unwrap()).unwrap();
    SigningKey::from_seed(seed.try_into().unwrap())
}

fn create_order(reference: &str, amount: u64) -> Order {
    Order {
        reference: reference.parse().unwrap(),
        payment: Payment {
            receiver: PublicKey([1; 32]),
            amount,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        },
        origin: Origin::Program,
        is_repeat_allowed: false,
    }
}

fn create_header(height: Height) -> LogHeader {
    LogHeader {
        height,
        ..borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap()
    }
}

/// The record does not verify receipts, so this one has no certificate.
fn create_receipt(transfer: Transfer, height: Height) -> Receipt {
    let header = create_header(height);
    Receipt {
        certified: CertifiedHeader {
            header,
            certificate: ThresholdSignature([0; 48]),
        },
        position: height.0 as u32,
        path: Vec::new(),
        transfer,
    }
}

/// Records an attempt, and returns the receipt that the network would send.
#[track_caller]
fn send_order(engine: &mut Engine, order: &Order) -> Receipt {
    let Decision::Send(attempt) = start_attempt(engine, order).unwrap() else {
        panic!("reference {} is not sent", order.reference);
    };
    let height =
        Height(100 + engine.get_history_mark().attempt_number + engine.summary.next_row_id);
    create_receipt(engine.account.sign_order(order, attempt).unwrap(), height)
}

#[track_caller]
fn pay_order(engine: &mut Engine, order: &Order) -> Receipt {
    let receipt = send_order(engine, order);
    assert!(engine.settle_transfer(&receipt, false).unwrap());
    receipt
}

/// Returns the decision as a word, or the message of a refusal.
fn describe_decision(engine: &mut Engine, order: &Order) -> String {
    match decision::decide_order(engine, order).unwrap() {
        Decision::Paid(_) => "paid".to_owned(),
        Decision::New(_) => "new".to_owned(),
        Decision::Send(_) => "sent".to_owned(),
        Decision::Refused { refusal, .. } => refusal.to_string(),
        Decision::Invalid(violation) => violation.to_string(),
        Decision::Rejected(cause) => cause.to_string(),
        Decision::Unknown(cause) => cause.to_string(),
    }
}

fn start_attempt(engine: &mut Engine, order: &Order) -> Result<Decision> {
    let decision = decision::decide_order(engine, order)?;
    decision::record_attempt(engine, order, decision)
}

async fn decide_order(state_file: &StateFile, order: &Order) -> Decision {
    let order = order.clone();
    state_file
        .execute(move |engine| decision::decide_order(engine, &order))
        .await
        .unwrap()
}

#[tokio::test]
async fn released_state_files_migrate_whole() {
    for version in [1, 2] {
        let fixture = Fixture::load(version);
        let error = StateFile::open(&fixture.path, &fixture.key, &fixture.network, false)
            .err()
            .unwrap();
        assert!(format!("{error:#}").contains("it is a copy"));
        drop(fixture.open_state_file().unwrap());
        assert_eq!(
            fixture.path.metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );

        let state_file =
            StateFile::open(&fixture.path, &fixture.key, &fixture.network, false).unwrap();
        assert_eq!(state_file.count_paid_references().await.unwrap(), 5);
        for order in fixture.read_orders() {
            let mut lines = fixture
                .text
                .lines()
                .map(|line| line.parse::<Value>().unwrap());
            let expected = &lines
                .rfind(|line| line[0] == order.reference.as_str())
                .unwrap()[1];
            let (id, position) = match decide_order(&state_file, &order).await {
                Decision::Paid(paid) => (
                    paid.id,
                    serde_json::json!({ "height": paid.height, "sequence": paid.sequence }),
                ),
                Decision::Send(attempt) => (attempt.id, Value::Null),
                _ => panic!("reference {} was lost", order.reference),
            };
            assert_eq!(
                (&expected["id"], &expected["ordered"]),
                (&id.to_string().into(), &position)
            );
        }
    }
}

#[tokio::test]
async fn pending_file_guards_its_contents_until_a_repeat_is_allowed() {
    let fixture = Fixture::load(2);
    let pending_path = fixture
        .path
        .with_added_extension("4aff021a14cdc51b2fa9603a.pending");
    let expected_id = fs::read_to_string(&pending_path)
        .unwrap()
        .trim()
        .parse()
        .unwrap();
    let state_file = fixture.open_state_file().unwrap();
    assert!(!pending_path.exists());

    let mut order = fixture.read_orders().pop().unwrap();
    (order.reference, order.payment.amount) = ("new-1".parse().unwrap(), 7);
    let decision = decide_order(&state_file, &order).await;
    assert!(
        matches!(decision, Decision::Refused { refusal: Refusal::Interrupted(id), .. } if id == expected_id)
    );
    let repeat = Order {
        reference: "new-2".parse().unwrap(),
        is_repeat_allowed: true,
        ..order.clone()
    };
    state_file
        .execute(move |engine| start_attempt(engine, &repeat))
        .await
        .unwrap();
    assert!(matches!(
        decide_order(&state_file, &order).await,
        Decision::New { .. }
    ));
}

#[tokio::test]
async fn migration_keeps_a_last_line_without_its_end_and_drops_a_torn_one() {
    for (removed_byte_count, expected_attempt_count) in [(1, 1), (2, 0), (100, 0)] {
        let fixture = Fixture::load(2);
        fs::write(
            &fixture.path,
            &fixture.text[..fixture.text.len() - removed_byte_count],
        )
        .unwrap();
        let state_file = fixture.open_state_file().unwrap();
        assert_eq!(state_file.count_paid_references().await.unwrap(), 5);
        assert_eq!(
            state_file.remove_expired_attempts().await.unwrap().len(),
            expected_attempt_count
        );
    }
}

#[tokio::test]
async fn migration_keeps_the_entries_of_each_network() {
    let mut fixture = Fixture::load(2);
    let (first_id, second_id) = (fixture.network.id, Digest([2; 32]));
    let second_text = fixture
        .text
        .replace(&first_id.to_string(), &second_id.to_string());
    fs::write(&fixture.path, fixture.text.clone() + &second_text).unwrap();
    for id in [first_id, second_id] {
        fixture.network.id = id;
        let state_file = fixture.open_state_file().unwrap();
        for order in &fixture.read_orders()[..5] {
            assert!(matches!(
                decide_order(&state_file, order).await,
                Decision::Paid(_)
            ));
        }
    }
    fixture.network.id = Digest([3; 32]);
    let decision = decide_order(
        &fixture.open_state_file().unwrap(),
        &fixture.read_orders()[5],
    )
    .await;
    assert!(matches!(
        decision,
        Decision::Refused {
            refusal: Refusal::UnknownOnOtherNetwork(_),
            ..
        }
    ));
}

#[test]
fn locked_foreign_or_damaged_old_file_is_refused_and_kept() {
    let fixture = Fixture::load(2);
    let (sender, other_sender) = (fixture.key.public_key().to_string(), "01".repeat(32));
    let holder = fs::File::open(&fixture.path).unwrap();
    holder.lock().unwrap();
    fixture.assert_refused("an older release");
    drop(holder);
    for (contents, expected) in [
        (fixture.text.replace(&sender, &other_sender), "is for key"),
        (fixture.text.replacen("[\"INV", "?", 1), "line 3 is damaged"),
        ("notes".to_owned(), "not a state file"),
        (String::new(), "not a state file"),
    ] {
        fs::write(&fixture.path, &contents).unwrap();
        fixture.assert_refused(expected);
        assert_eq!(fs::read_to_string(&fixture.path).unwrap(), contents);
    }
}

#[test]
fn foreign_newer_or_inconsistent_database_is_refused_on_every_run() {
    for (statements, expected) in [
        ("PRAGMA user_version = 8", "format version is 8"),
        (
            "UPDATE account SET checksum = checksum + 1",
            "it is damaged",
        ),
        ("DELETE FROM account", "it is damaged"),
    ] {
        let fixture = Fixture::load(2);
        drop(fixture.open_state_file().unwrap());
        rusqlite::Connection::open(&fixture.path)
            .unwrap()
            .execute_batch(statements)
            .unwrap();
        fixture.assert_refused(expected);
        fixture.assert_refused(expected);
    }
}

#[tokio::test]
async fn restored_backup_from_before_the_first_use_is_refused_on_another_network() {
    let fixture = Fixture::load(4);
    let path = fixture.directory.path().join("new.state");
    StateFile::create(&path, &fixture.key.public_key()).unwrap();
    let backup = fs::read(&path).unwrap();
    let use_network = async |id| {
        fs::write(&path, &backup).unwrap();
        let network = Network {
            id,
            ..fixture.network
        };
        let state_file = StateFile::open(&path, &fixture.key, &network, false).unwrap();
        state_file
            .execute(Engine::find_blocking_condition)
            .await
            .unwrap()
    };
    let [first_id, second_id] = [1, 2].map(|it| Digest([it; 32]));
    for _ in 0..2 {
        assert_eq!(use_network(first_id).await, None);
    }
    let marker = path.with_added_extension("network").metadata().unwrap();
    assert_eq!(marker.permissions().mode() & 0o777, 0o644);
    assert_eq!(
        use_network(second_id).await,
        Some(crate::engine::BlockingCondition::OtherNetwork(first_id))
    );
}

#[test]
fn database_of_another_key_is_refused() {
    let mut fixture = Fixture::load(3);
    let mut key = SigningKey::from_seed([1; 32]);
    for _ in ["format 3", "format 7"] {
        std::mem::swap(&mut fixture.key, &mut key);
        fixture.assert_refused("is for key");
        std::mem::swap(&mut fixture.key, &mut key);
        drop(fixture.open_state_file().unwrap());
    }
}

#[tokio::test]
async fn format_3_keeps_its_payments_attempts_and_receipts() {
    let fixture = Fixture::load(3);
    let state_file = StateFile::open(&fixture.path, &fixture.key, &fixture.network, false).unwrap();
    assert_eq!(state_file.count_paid_references().await.unwrap(), 5);
    let results = fs::read_to_string(fixture.directory.path().join("results.jsonl")).unwrap();
    let mut receipt_count = 0;
    for (mut order, line) in fixture.read_orders().into_iter().zip(results.lines()) {
        let expected: Value = line.parse().unwrap();
        let (id, sequence) = match decide_order(&state_file, &order).await {
            Decision::Paid(paid) => {
                let stored = state_file.execute(move |engine| engine.get_receipt(paid));
                receipt_count += stored.await.unwrap().iter().count();
                (paid.id, Some(paid.sequence))
            }
            Decision::Send(attempt) => (attempt.id, None),
            _ => panic!("reference {} was lost", order.reference),
        };
        assert_eq!(
            (&expected["id"], expected["sequence"].as_u64()),
            (&id.to_string().into(), sequence)
        );
        order.reference = format!("\u{200b}{}", order.reference.as_str())
            .parse()
            .unwrap();
        let decision = decide_order(&state_file, &order).await;
        assert!(matches!(
            decision,
            Decision::Refused {
                refusal: Refusal::OtherSpelling(_),
                ..
            }
        ));
    }
    assert_eq!(receipt_count, 1);
}

#[test]
fn next_run_removes_only_its_own_files_of_a_killed_conversion() {
    let fixture = Fixture::load(3);
    let account = Arc::new(Account::new(&fixture.key, &fixture.network).unwrap());
    let other_path = fixture.path.with_added_extension("copy");
    let list_paths = || {
        let entries = fs::read_dir(fixture.directory.path()).unwrap();
        Vec::from_iter(entries.map(|it| it.unwrap().path()))
    };
    let [own_paths, other_paths] = [&fixture.path, &other_path].map(|path| {
        let (old_paths, mut paths) = (list_paths(), Vec::new());
        let result = migration::replace_file(path, &account, |_, _| {
            paths = list_paths();
            anyhow::bail!("the conversion is killed here")
        });
        paths.retain(|it| !old_paths.contains(it));
        assert!(result.is_err() && paths.len() == 2, "{paths:?}");
        paths.iter().for_each(|it| fs::write(it, "part").unwrap());
        paths
    });
    let holder = fs::File::create(fixture.path.with_added_extension("lock")).unwrap();
    holder.lock_shared().unwrap();
    fixture.assert_refused("an older release");
    assert!(own_paths.iter().all(|it| it.exists()));
    drop(holder);
    assert_eq!(fixture.run_transaction(|it| it.get_paid_count()), 5);
    assert!(!own_paths.iter().any(|it| it.exists()), "{own_paths:?}");
    assert!(other_paths.iter().all(|it| it.exists()));
}

#[test]
fn inconsistent_or_open_format_3_is_refused_and_kept() {
    let fixture = Fixture::load(3);
    let holder = fs::File::create(fixture.path.with_added_extension("lock")).unwrap();
    holder.lock_shared().unwrap();
    fixture.assert_refused("an older release");
    drop(holder);
    let connection = rusqlite::Connection::open(&fixture.path).unwrap();
    connection
        .execute("DELETE FROM payments WHERE sequence = 1", ())
        .unwrap();
    let expected = fs::read(&fixture.path).unwrap();
    fixture.assert_refused("it is damaged");
    assert!(fs::read(&fixture.path).unwrap() == expected);
}
