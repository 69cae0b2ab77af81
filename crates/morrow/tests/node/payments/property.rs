//! Whatever happens to `submit` and its files, no reference is paid twice, and no payment is
//! reported that the log lacks. Reference `rN` has the amount N, plus `EDIT` in an edited row.
//! `RN` is another reference, whose amount is N plus `SPELLING`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Output, Stdio};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tempfile::TempDir;

use super::{Account, HEADER, SHORT_LIFETIME, read_seeds, wait_for_time};
use crate::client_support::parse_json_lines;
use crate::disk_shim::compile_shim;
use crate::support::TestNetwork;

const EDIT: u64 = 1000;
const SPELLING: u64 = 500;
const STEP_COUNT: u64 = 24;
const THREAD_COUNT: u64 = 6;

struct Fixture {
    network: TestNetwork,
    shim: TempDir,
}

/// A started `submit`, and the reference and amount of each of its rows.
struct Submission {
    child: Child,
    rows: Vec<(String, u64)>,
}

impl Fixture {
    fn start() -> Self {
        Self {
            network: TestNetwork::start(&SHORT_LIFETIME),
            shim: compile_shim("payments/kill_shim.c"),
        }
    }

    /// A `kill_step` of 0 lets the command finish.
    fn spawn_client(&self, line: &str, kill_step: u64) -> Child {
        let mut command = self
            .network
            .create_client_command(&format!("{line} --json"));
        command.env("LD_PRELOAD", self.shim.path().join("shim.so"));
        command.env("KILL_STEP", kill_step.to_string());
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }
}

fn run_in_parallel<T: Send>(task: impl Fn(u64) -> Vec<T> + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let task = &task;
        let threads: Vec<_> = (0..THREAD_COUNT)
            .map(|index| scope.spawn(move || task(index)))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    })
}

/// The command migrates a state file, resumes its attempt and pays a new reference.
#[test]
fn kill_at_every_step_and_rerun_pays_once() {
    let fixture = Fixture::start();
    let network = &fixture.network;
    let accounts = run_in_parallel(|index| {
        let mut accounts = Vec::new();
        for kill_step in (index + 1..).step_by(THREAD_COUNT as usize) {
            let account = Account::generate(network, &format!("bank-{kill_step}"));
            account.write_old_state(network, morrow_client::get_unix_ms());
            let line = account.write_rows(network, 1..=2);
            let output = fixture
                .spawn_client(&line, kill_step)
                .wait_with_output()
                .unwrap();
            if output.status.code().is_some() {
                assert!(output.status.success(), "{output:?}");
                break;
            }
            for extension in ["state-journal", "state-wal", "state-shm"] {
                if let Ok(metadata) = account.state_path.with_extension(extension).metadata() {
                    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
                }
            }
            network.run_json(&line);
            accounts.push(account);
        }
        accounts
    });
    assert!(accounts.len() > 50, "only {} kills", accounts.len());
    let transfers = network.read_ordered_transfers();
    for account in accounts {
        assert_eq!(account.list_amounts(&transfers), [1, 2], "{}", account.name);
    }
}

/// `MORROW_FIRST_SEED` and `MORROW_SEED_COUNT` select other scenarios.
#[test]
fn seeded_scenarios_never_pay_twice_or_report_an_unpaid_reference() {
    let fixture = Fixture::start();
    let scenarios = run_in_parallel(|index| {
        let seeds = read_seeds(12)
            .skip(index as usize)
            .step_by(THREAD_COUNT as usize);
        seeds.map(|seed| Scenario::run(&fixture, seed)).collect()
    });
    let transfers = fixture.network.read_ordered_transfers();
    scenarios
        .iter()
        .for_each(|scenario| scenario.check_log(&transfers));
}

/// One key with two state files.
struct Scenario<'a> {
    fixture: &'a Fixture,
    /// Its name contains the seed.
    account: Account,
    random: ChaCha8Rng,
    backups: Vec<Vec<u8>>,
    /// Each acknowledged line, with the amount that was asked for.
    reports: Vec<(Value, u64)>,
}

impl<'a> Scenario<'a> {
    fn run(fixture: &'a Fixture, seed: u64) -> Self {
        let account = Account::generate_before_slot_end(&fixture.network, &format!("seed-{seed}"));
        let slot_end_ms = account.get_slot_end_ms(&fixture.network);
        let mut scenario = Self {
            fixture,
            backups: vec![account.read_state()],
            account,
            random: ChaCha8Rng::seed_from_u64(seed),
            reports: Vec::new(),
        };
        for copy in 0..2 {
            fixture
                .network
                .write_file(&scenario.get_state_name(copy), &scenario.backups[0]);
        }
        let slot_end_step = scenario.random.random_range(4..STEP_COUNT / 2);
        for step in 1..=STEP_COUNT {
            if step == slot_end_step {
                wait_for_time(slot_end_ms - scenario.random.random_range(0..600));
            }
            scenario.disturb_state_file();
            let process_count = scenario.random.random_range(1..=2);
            let submissions: Vec<_> = (0..process_count)
                .map(|_| scenario.start_submission(step))
                .collect();
            for submission in submissions {
                scenario.finish_submission(submission);
            }
        }
        scenario.pay_remaining_references();
        scenario
    }

    fn get_state_name(&self, copy: u64) -> String {
        format!("{}.copy-{copy}", self.account.name)
    }

    /// A backup after a kill can be torn, and a restore leaves the replaced file's journal behind.
    fn disturb_state_file(&mut self) {
        let copy = self.random.random_range(0..2);
        let path = self
            .fixture
            .network
            .directory
            .path()
            .join(self.get_state_name(copy));
        let backup_index = self.random.random::<u32>() as usize % self.backups.len();
        match self.random.random_range(0..10) {
            0..3 => self.backups.extend(fs::read(path).ok()),
            3..7 => fs::write(path, &self.backups[backup_index]).unwrap(),
            7 if path.exists() => fs::remove_file(path).unwrap(),
            _ => {}
        }
    }

    /// Submits some of the references up to `rSTEP`, some of them edited.
    fn start_submission(&mut self, step: u64) -> Submission {
        let random = &mut self.random;
        let mut rows = Vec::new();
        let required_number = random.random_range(1..=step);
        let density = [0.0, 0.2, 0.6][random.random_range(0..3)];
        for number in 1..=step {
            if number == required_number || random.random_bool(density) {
                rows.push(match random.random_range(0..40) {
                    0 => (format!("r{number}"), number + EDIT),
                    1 => (format!("R{number}"), number + SPELLING),
                    _ => (format!("r{number}"), number),
                });
            }
        }
        let line = match &rows[..] {
            [(reference, amount)] => self.account.format_single(reference, *amount),
            rows => {
                let lines = rows
                    .iter()
                    .map(|(reference, amount)| format!("{reference},KEY,{amount},EUR,\n"));
                let text = HEADER.to_owned() + &lines.collect::<String>();
                let line_end = ["\n", "\r\n"][random.random_range(0..2)];
                self.account
                    .write_csv(&self.fixture.network, &text.replace('\n', line_end))
            }
        };
        let kill_step = random.random_range(1..120) * u64::from(random.random_bool(0.5));
        let copy = random.random_range(0..2);
        let line =
            line + &(self.account).adopt_state(&self.fixture.network, &self.get_state_name(copy));
        Submission {
            child: self.fixture.spawn_client(&line, kill_step),
            rows,
        }
    }

    fn finish_submission(&mut self, Submission { child, rows }: Submission) -> Output {
        let output = child.wait_with_output().unwrap();
        assert!(
            matches!(output.status.code(), None | Some(0 | 1)),
            "{output:?}"
        );
        let mut lines = parse_json_lines(&output.stdout);
        lines.retain(|line| line["status"] == "acknowledged");
        assert!(
            !output.status.success() || lines.len() == rows.len(),
            "{output:?}"
        );
        for line in lines {
            let row = rows
                .iter()
                .find(|(reference, _)| line["reference"] == *reference);
            let amount = row.unwrap().1;
            self.reports.push((line, amount));
        }
        output
    }

    /// With the unused state file from `keygen`, each reference is paid or refused as edited.
    fn pay_remaining_references(&mut self) {
        for number in 1..=STEP_COUNT {
            let reference = format!("r{number}");
            let output = self.finish_submission(Submission {
                child: (self.fixture)
                    .spawn_client(&self.account.format_single(&reference, number), 0),
                rows: vec![(reference, number)],
            });
            let is_edited = String::from_utf8_lossy(&output.stderr).contains("other contents");
            assert!(output.status.success() || is_edited, "{output:?}");
        }
    }

    fn check_log(&self, transfers: &[Value]) {
        let name = &self.account.name;
        let mut numbers: Vec<_> = self
            .account
            .list_amounts(transfers)
            .iter()
            .map(|amount| amount % EDIT)
            .collect();
        numbers.sort_unstable();
        assert!(
            numbers.is_sorted_by(|left, right| left < right),
            "{name}: {numbers:?}"
        );
        numbers.retain(|number| *number < SPELLING);
        assert_eq!(numbers, Vec::from_iter(1..=STEP_COUNT), "{name}");
        for (line, amount) in &self.reports {
            let is_reported = |transfer: &Value| {
                transfer["amount"] == *amount
                    && ["sequence", "sender", "id"]
                        .iter()
                        .all(|field| transfer[field] == line[field])
            };
            assert!(
                transfers.iter().any(is_reported),
                "{name} reported {line} for {amount}"
            );
        }
    }
}
