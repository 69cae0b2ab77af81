//! A damaged file is refused, or else answers as one of its intact versions.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;

use super::*;
use crate::ReferenceState;
use crate::state_file::session::Session;

const PAGE_BYTES: usize = 4096;
/// Enough for the index to have several runs and pages.
const ROUND_SIZE: usize = 150;

/// The cursor's height, and the state of every reference.
type Answers = (Height, Vec<Option<ReferenceState>>);

struct History {
    fixture: Fixture,
    account: Arc<Account>,
    orders: Vec<Order>,
    /// The file after each round, and its answers.
    versions: Vec<(Vec<u8>, Answers)>,
}

impl History {
    /// Each round pays the attempts of the round before, and records new ones.
    fn create() -> Self {
        let fixture = Fixture::load(3);
        let template = fixture.read_orders().remove(0);
        let create_order = |index| Order {
            reference: format!("R{index}").parse().unwrap(),
            ..template.clone()
        };
        let mut history = Self {
            account: Account::new(&fixture.key, &fixture.network).unwrap().into(),
            orders: (0..3 * ROUND_SIZE).map(create_order).collect(),
            fixture,
            versions: Vec::new(),
        };
        for round in 0..3 {
            let (path, account) = (&history.fixture.path, &history.account);
            let mut file = Database::open(path, account, false).unwrap();
            file.run_transaction(|engine| history.run_round(engine, round))
                .unwrap();
            drop(file);
            let bytes = fs::read(path).unwrap();
            let answers = history.read_answers(&bytes).unwrap();
            history.versions.push((bytes, answers));
        }
        history
    }

    fn run_round(&self, engine: &mut Engine, round: usize) -> Result<()> {
        let height = Height(round as u64 + 1);
        for (index, order) in self.orders[..(round + 1) * ROUND_SIZE].iter().enumerate() {
            if let Decision::Send(attempt) = start_attempt(engine, order)?
                && index < round * ROUND_SIZE
            {
                let receipt = Receipt {
                    position: index as u32,
                    ..create_receipt(self.account.sign_order(order, attempt)?, height)
                };
                assert!(engine.settle_transfer(&receipt, false)?);
            }
        }
        engine.advance_cursor(height, height.plus(1), 0)
    }

    /// It commits nothing, so that thousands of trials need no sync.
    fn read_answers(&self, bytes: &[u8]) -> Result<Answers> {
        let path = self.fixture.directory.path().join("trial");
        fs::write(&path, bytes)?;
        Session::open(Connection::open(path)?, self.account.clone())?.run_job(|engine| {
            let states = (self.orders.iter())
                .map(|it| decision::find_state(engine, &it.reference, Origin::Program));
            let states = states.collect::<Result<_>>()?;
            Ok((engine.get_cursor().next_height, states))
        })
    }

    /// Returns whether the file with `bytes` is refused.
    fn check_file(&self, bytes: &[u8]) -> bool {
        let result = self.read_answers(bytes);
        let is_intact = |answers: &Answers| self.versions.iter().any(|it| it.1 == *answers);
        assert!(
            result.as_ref().ok().is_none_or(is_intact),
            "the answers are those of no version"
        );
        result.is_err()
    }
}

#[test]
fn flipped_bit_changes_no_answer() {
    let (history, mut random) = (History::create(), StdRng::seed_from_u64(1));
    let mut refused_count = 0;
    for _ in 0..1500 {
        let mut bytes = history.versions[2].0.clone();
        let bit_index = random.random_range(0..8 * bytes.len());
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        refused_count += usize::from(history.check_file(&bytes));
    }
    assert!((500..1500).contains(&refused_count), "{refused_count}");
}

#[test]
fn page_of_another_version_changes_no_answer() {
    let (history, mut refused_count) = (History::create(), 0);
    for (base, _) in &history.versions {
        for (other, _) in history.versions.iter().filter(|it| it.0 != *base) {
            for offset in (0..base.len().min(other.len())).step_by(PAGE_BYTES) {
                let end = offset + PAGE_BYTES;
                let torn_copy = [&base[..offset], &other[offset..]].concat();
                let lost_write = [&base[..offset], &other[offset..end], &base[end..]].concat();
                refused_count += [torn_copy, lost_write]
                    .iter()
                    .filter(|it| history.check_file(it))
                    .count();
            }
        }
    }
    assert!(refused_count > 50, "{refused_count}");
}

#[test]
fn row_of_another_copy_is_not_taken_for_a_payment() {
    let [first, second] = ["first", "second"].map(|reference| {
        let fixture = Fixture::load(4);
        fixture.run_transaction(|engine| pay_order(engine, &create_order(reference, 1)));
        fixture
    });
    let connection = Connection::open(&first.path).unwrap();
    connection
        .execute("ATTACH ? AS other", [second.path.to_str()])
        .unwrap();
    connection
        .execute_batch("REPLACE INTO row_pages SELECT * FROM other.row_pages")
        .unwrap();
    drop(connection);
    first.run_transaction(|engine| {
        let error =
            decision::find_state(engine, &"first".parse().unwrap(), Origin::Program).unwrap_err();
        assert!(format!("{error:#}").contains("its index key"), "{error:#}");
    });
}

#[tokio::test]
async fn failure_is_remembered_after_a_later_transaction_succeeds() {
    let fixture = Fixture::load(4);
    let state_file = fixture.open_state_file().unwrap();
    assert_eq!(state_file.find_unready_cause(), None);
    let failure = state_file.execute(|_| Err::<(), _>(anyhow::anyhow!("disk full")));
    failure.await.unwrap_err();
    state_file.count_paid_references().await.unwrap();
    assert_eq!(
        state_file.find_unready_cause(),
        Some(UnreadyCause::TransactionFailed)
    );
}

/// A running statement reports a read that has failed with `EIO` as `SQLITE_CORRUPT`.
#[test]
fn read_error_does_not_refuse_the_file_permanently() {
    let fixture = Fixture::load(4);
    let account = Arc::new(Account::new(&fixture.key, &fixture.network).unwrap());
    for code in [rusqlite::ffi::SQLITE_CORRUPT, rusqlite::ffi::SQLITE_ERROR] {
        let mut file = Database::open(&fixture.path, &account, true).unwrap();
        let error = rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), None);
        let result: Result<()> = file.run_transaction(|_| Err(error.into()));
        result.unwrap_err();
        let count = file.run_transaction(|engine| Ok(engine.get_paid_count()));
        assert_eq!(count.unwrap(), 5);
    }
}
