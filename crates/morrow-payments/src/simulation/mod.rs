//! Runs gateways and commands on two copies of a state file, with crashes, failed commits, restores,
//! skipped blocks and generations. `MORROW_SEED_COUNT` selects a longer run.

mod disk;
mod network;
mod process;

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use disk::Version;
use morrow_crypto::{Bls, PublicKey, SigningKey};
use morrow_types::{Genesis, Height, Memo, Parameters, Receipt, Transfer};
use network::Validators;
use process::Process;
use rand::prelude::*;

use crate::account::Account;
use crate::decision::{Decision, decide_order, find_state, record_attempt};
use crate::engine::summary::Summary;
use crate::engine::{Change, Engine, LogPage, Outcomes};
use crate::{Order, Origin, Payment, ReferenceState, Settlement, Timestamp};

const SEED_COUNT: u64 = 1000;
const STEP_COUNT: usize = 600;
/// Each file has two gateways and a command.
const PROCESSES_PER_FILE: usize = 3;
const WINDOW_MS: u64 = 600_000;

/// A rule that the engine's surroundings break.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    UnconfirmedListing,
    CursorWithoutRows,
    IdFromClock,
    IgnoredGeneration,
    NoServiceMark,
    RedatedRequest,
    UnenforcedDeadline,
    /// A generation starts within the slot of two spellings that it withdraws.
    EarlyGeneration,
}

struct File {
    version: Version,
    processes: [Option<Process>; PROCESSES_PER_FILE],
    /// What was signed with this file since its last restore, in this generation.
    sent: Vec<Transfer>,
}

struct Simulation {
    random: StdRng,
    weakening: Option<Weakening>,
    has_spellings: bool,
    key: SigningKey,
    validators: Validators,
    files: Vec<File>,
    backups: Vec<Version>,
    /// The memo of each one is its reference.
    orders: Vec<Order>,
    rejected_memos: BTreeSet<Vec<u8>>,
}

impl File {
    fn is_locked(&self) -> bool {
        self.processes
            .iter()
            .flatten()
            .any(|it| it.commit.is_some())
    }
}

impl Simulation {
    /// Returns the number of payments.
    fn run(genesis: &Genesis, seed: u64, weakening: Option<Weakening>) -> Result<usize> {
        let (mut random, key) = (StdRng::seed_from_u64(seed), SigningKey::from_seed([7; 32]));
        let version = Version::new(Summary {
            reference_window_ms: random.random_bool(0.3).then_some(WINDOW_MS),
            ..Summary::new(key.public_key())
        });
        let create_file = |_| File {
            version: version.clone(),
            processes: Default::default(),
            sent: Vec::new(),
        };
        let mut simulation = Self {
            files: (0..random.random_range(1..=2)).map(create_file).collect(),
            backups: vec![version],
            validators: Validators::new(genesis),
            orders: Vec::new(),
            rejected_memos: BTreeSet::new(),
            has_spellings: random.random(),
            random,
            weakening,
            key,
        };
        simulation.validators.enforces_deadlines = weakening != Some(Weakening::UnenforcedDeadline);
        (0..STEP_COUNT).try_for_each(|_| simulation.run_step())?;
        Ok(simulation.validators.iter_receipts().count())
    }

    fn run_step(&mut self) -> Result<()> {
        let file_index = self.random.random_range(0..self.files.len());
        let index = self.random.random_range(0..PROCESSES_PER_FILE);
        let mut file = self.files.swap_remove(file_index);
        let (random, is_locked) = (&mut self.random, file.is_locked());
        match (random.random_range(0..200), &mut file.processes[index]) {
            (0, _) => {
                self.files.push(file);
                return self.start_generation();
            }
            (1..3, _) => self.backups.push(file.version.clone()),
            (3, _) => {
                file.version = self.backups.choose(random).unwrap().clone();
                (file.processes, file.sent) = Default::default();
            }
            (4..9, process) => *process = None,
            (9..35, _) => self.append_block()?,
            (_, None) if !is_locked => self.start_process(&mut file, index)?,
            (35..90, Some(_)) => self.pay_order(&mut file, index)?,
            (90..125, Some(process)) => {
                self.read_page(process.start_job(&file.version, true))?;
                if !is_locked && process.start_job(&file.version, true).needs_service_mark() {
                    process.run_transaction(&mut file.version, Engine::add_service_mark)?;
                }
            }
            (125..140, Some(process)) => {
                self.deliver_outcome(process.start_job(&file.version, true), &file.sent)?
            }
            (140..155, Some(process)) => {
                self.check_lookup(process.start_job(&file.version, true))?
            }
            (155.., Some(process)) if process.commit.is_some() => {
                let row_count = file.version.rows.len();
                process.finish_commit(
                    &mut file.version,
                    random.random_bool(0.8),
                    random.random_bool(0.8),
                );
                if self.weakening == Some(Weakening::CursorWithoutRows) {
                    file.version.rows[row_count..]
                        .iter_mut()
                        .for_each(|it| it.tag = [0; _]);
                }
            }
            (155..165, Some(process)) if !is_locked => process.start_commit(&file.version),
            (165..175, Some(process)) if !is_locked => {
                process.run_transaction(&mut file.version, Engine::remove_service_mark)?;
                file.processes[index].take_if(|_| random.random());
            }
            (175..180, Some(_)) if !is_locked => self.skip_blocks(&mut file, index)?,
            _ => {}
        }
        self.files.push(file);
        Ok(())
    }

    fn start_process(&self, file: &mut File, index: usize) -> Result<()> {
        let is_alone = file.processes.iter().all(Option::is_none);
        let account = Account::new(&self.key, &self.validators.network).unwrap();
        let process = file.processes[index].insert(Process::start(account, &file.version));
        process.run_transaction(&mut file.version, |engine| {
            if is_alone {
                engine.record_killed_services(|_| false);
            }
            if index > 0 {
                engine.set_service_id(rand::random());
            }
            match self.weakening {
                Some(Weakening::IgnoredGeneration) => Ok(()),
                _ => engine.apply_change(Change::Trust(self.validators.verifier.clone())),
            }
        })
    }

    fn append_block(&mut self) -> Result<()> {
        self.validators.received.shuffle(&mut self.random);
        (self.validators)
            .append_block(self.random.random_range(1..80_000), || self.random.random());
        let is_rejected = |it: &Receipt| {
            self.rejected_memos
                .contains(it.transfer.to_ref().get_memo())
        };
        ensure!(
            !self.validators.iter_receipts().any(is_rejected),
            "a rejected request is paid"
        );
        let mut references = BTreeSet::new();
        let is_first = |it: &Receipt| {
            references.insert(Memo::decode(it.transfer.to_ref().get_memo()).body.to_vec())
        };
        ensure!(
            self.validators.iter_receipts().all(is_first),
            "a reference is paid twice"
        );
        Ok(())
    }

    fn start_generation(&mut self) -> Result<()> {
        let is_early = !self.has_spellings || self.weakening == Some(Weakening::EarlyGeneration);
        let delay_ms = if is_early { 1 } else { 400_000 };
        let lost = (self.validators).start_generation(self.random.random_range(0..10), delay_ms);
        for mut file in std::mem::take(&mut self.files) {
            let is_stored = |it: &Settlement| {
                let mut rows = file.version.rows.iter();
                rows.any(|row| {
                    row.settlement == Some(*it)
                        && row.row_id >= file.version.summary.first_row_id
                        && !file.version.summary.removed_rows.contains(&row.row_id)
                })
            };
            let expected = Vec::from_iter(lost.iter().map(Settlement::from).filter(is_stored));
            (file.processes, file.sent) = Default::default();
            self.start_process(&mut file, 0)?;
            let process = file.processes[0].as_mut().unwrap();
            let listed = process
                .start_job(&file.version, true)
                .list_lost_payments()?;
            let is_listed = |lost: &Settlement| listed.iter().any(|it| it.id == lost.id);
            ensure!(
                expected.iter().all(is_listed),
                "a lost payment is not listed"
            );
            self.files.push(file);
        }
        Ok(())
    }

    /// Returns a new order, or a recent one. Two in a row can be spellings of one reference.
    fn choose_order(&mut self) -> Order {
        let count = self.orders.len();
        if count == 0 || self.random.random_bool(0.2) {
            let text = match self.has_spellings && self.random.random_bool(0.2) {
                true => format!("R{count}"),
                false => format!("r{}", count + 1),
            };
            let created =
                Timestamp(self.validators.clock_ms + self.random.random_range(0..400_000));
            let window_ms = self.backups[0].summary.reference_window_ms;
            self.orders.push(Order {
                reference: text.parse().unwrap(),
                payment: Payment {
                    receiver: PublicKey([1; 32]),
                    amount: 1,
                    currency: "EUR".parse().unwrap(),
                    memo: text.into(),
                },
                origin: window_ms.map_or(Origin::Program, |_| Origin::Request { created }),
                is_repeat_allowed: false,
            });
        }
        let recent_count = *[3, 3, usize::MAX].choose(&mut self.random).unwrap();
        let mut order = (self.orders.iter().rev().take(recent_count))
            .choose(&mut self.random)
            .unwrap()
            .clone();
        let deadline_ms =
            (self.validators.clock_ms / 100_000 + self.random.random_range(0..3)) * 100_000;
        let memo = Memo {
            expires_at_ms: self.random.random_bool(0.3).then_some(deadline_ms),
            ..Memo::decode(&order.payment.memo)
        };
        order.payment.memo = memo.encode().unwrap();
        order.payment.amount += u64::from(self.random.random_bool(0.1));
        if self.weakening == Some(Weakening::RedatedRequest) {
            order.origin = Origin::Request {
                created: Timestamp(self.validators.clock_ms),
            };
        }
        order
    }

    fn pay_order(&mut self, file: &mut File, index: usize) -> Result<()> {
        let (order, is_locked) = (self.choose_order(), file.is_locked());
        let decide = |engine: &mut Engine| {
            let decision = decide_order(engine, &order)?;
            let decision = decision.apply_deadline(&order, engine.get_cursor().timestamp_ms);
            record_attempt(engine, &order, decision)
        };
        let process = file.processes[index].as_mut().unwrap();
        let decision = match process.start_job(&file.version, true) {
            engine if engine.can_defer_attempts() => decide(engine)?,
            _ if is_locked => return Ok(()),
            _ => process.run_transaction(&mut file.version, decide)?,
        };
        let engine = process.start_job(&file.version, true);
        match decision {
            Decision::Send(mut attempt) => {
                if self.weakening == Some(Weakening::IdFromClock) {
                    let (schedule, tag) = (engine.account.schedule, decision.get_tag().unwrap());
                    attempt.id =
                        schedule.derive_id(schedule.get_slot(self.validators.clock_ms), &tag);
                }
                let transfer = engine.account.sign_order(&order, attempt)?;
                file.sent.push(transfer.clone());
                self.validators.received.push(transfer);
            }
            Decision::Rejected(_) => _ = self.rejected_memos.insert(order.payment.memo),
            Decision::Paid(settlement) => {
                let is_match = |it: &&Receipt| {
                    Settlement::from(*it) == settlement
                        && it.transfer.to_ref().get_amount() == order.payment.amount
                };
                let expected = self.find_payment(&order).filter(is_match);
                let stored = engine.get_receipt(settlement)?;
                ensure!(
                    expected.is_some() && stored.as_ref().map(|it| &it.receipt) == expected,
                    "an answer is wrong"
                );
            }
            _ => {}
        }
        Ok(())
    }

    fn check_lookup(&mut self, engine: &mut Engine) -> Result<()> {
        let order = self.choose_order();
        let expected = self.find_payment(&order).map(Settlement::from);
        let is_right = match find_state(engine, &order.reference, order.origin)? {
            Some(ReferenceState::Paid(settlement)) => expected == Some(settlement),
            Some(ReferenceState::Absent | ReferenceState::Attempted) => {
                expected.is_none_or(|it| it.height >= engine.get_cursor().next_height)
            }
            Some(ReferenceState::Refused(_)) => engine.can_forget_payments(),
            None => true,
        };
        ensure!(is_right, "an answer is wrong");
        Ok(())
    }

    fn find_payment(&self, order: &Order) -> Option<&Receipt> {
        (self.validators.iter_receipts()).find(|it| {
            Memo::decode(it.transfer.to_ref().get_memo()).body
                == order.reference.as_str().as_bytes()
        })
    }

    /// The source may be behind, and may withhold the header.
    fn read_page(&mut self, engine: &mut Engine) -> Result<()> {
        let first_height = engine.get_cursor().next_height;
        let unread = (self.validators.log.get(first_height.0 as usize - 1..)).unwrap_or_default();
        let is_latest = self.random.random_bool(0.7);
        let blocks = match is_latest {
            true => unread,
            false => &unread[..self.random.random_range(0..=unread.len())],
        };
        let mut receipts = Vec::from_iter(blocks.iter().flat_map(|it| it.receipts.clone()));
        receipts.pop_if(|_| self.weakening == Some(Weakening::UnconfirmedListing));
        let header = (blocks.last().map(|it| it.header)).filter(|_| self.random.random_bool(0.9));
        let page = LogPage {
            first_height,
            next_height: first_height.plus(blocks.len() as u64),
            receipts,
            header,
            stores_receipts: true,
        };
        engine.apply_change(Change::Page(page.into()))?;
        (header.filter(|_| is_latest)).map_or(Ok(()), |it| {
            engine.apply_change(Change::EndOfLog(it.timestamp_ms))
        })
    }

    fn deliver_outcome(&mut self, engine: &mut Engine, sent: &[Transfer]) -> Result<()> {
        let Some(transfer) = sent.iter().rev().take(8).choose(&mut self.random) else {
            return Ok(());
        };
        let (validators, id) = (&self.validators, transfer.to_ref().get_id());
        let receipt = validators.find_receipt(id);
        let is_expired = receipt.is_none()
            && *validators.network.get_id_range(id.get_created_ms()).end() < validators.clock_ms;
        engine.apply_change(Change::Outcomes(Outcomes {
            receipts: Vec::from_iter(receipt.cloned()),
            expired_ids: Vec::from_iter(is_expired.then_some(id)),
            stores_receipts: true,
        }))
    }

    /// The user skips the unread blocks if only this file has paid in them.
    fn skip_blocks(&self, file: &mut File, index: usize) -> Result<()> {
        let process = file.processes[index].as_mut().unwrap();
        process.run_transaction(&mut file.version, |engine| {
            let next_height = engine.get_cursor().next_height;
            let is_known = |it: &Receipt| {
                it.certified.header.height < next_height || file.sent.contains(&it.transfer)
            };
            if self.validators.iter_receipts().all(is_known) {
                if self.weakening == Some(Weakening::NoServiceMark) {
                    engine.ignore_unrecorded_attempts();
                }
                engine.skip_blocks(Height(self.validators.log.len() as u64 + 1))?;
            }
            Ok(())
        })
    }
}

fn create_genesis() -> Genesis {
    Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]).0
}

#[test]
fn no_schedule_pays_a_reference_twice_or_gives_a_wrong_answer() {
    let seed_count =
        std::env::var("MORROW_SEED_COUNT").map_or(SEED_COUNT, |it| it.parse().unwrap());
    let genesis = create_genesis();
    let run = |seed| {
        Simulation::run(&genesis, seed, None)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    let paid_count: usize = (0..seed_count).map(run).sum();
    assert!(paid_count as u64 > 10 * seed_count, "{paid_count}");
}

#[test]
fn each_weakening_is_caught() {
    let genesis = create_genesis();
    for (weakening, expected) in [
        (Weakening::UnconfirmedListing, "paid twice"),
        (Weakening::CursorWithoutRows, "paid twice"),
        (Weakening::IdFromClock, "paid twice"),
        (Weakening::IgnoredGeneration, "not listed"),
        (Weakening::NoServiceMark, "paid twice"),
        (Weakening::RedatedRequest, "paid twice"),
        (Weakening::UnenforcedDeadline, "rejected"),
        (Weakening::EarlyGeneration, "paid twice"),
    ] {
        let mut errors = (0..SEED_COUNT)
            .filter_map(|seed| Simulation::run(&genesis, seed, Some(weakening)).err());
        assert!(
            errors.any(|it| it.to_string().contains(expected)),
            "{weakening:?}"
        );
    }
}
