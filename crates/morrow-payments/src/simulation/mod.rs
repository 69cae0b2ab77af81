//! Runs gateways and commands on two copies of a state file, with crashes, failed commits, restores,
//! skipped blocks, generations and reference windows. `MORROW_SEED_COUNT` selects a longer run.

mod disk;
mod network;
mod process;
mod scenarios;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use disk::{AttemptLog, Version};
use morrow_crypto::{Bls, PublicKey, SigningKey};
use morrow_types::{Genesis, Height, Memo, Parameters, Receipt, Transfer};
use network::Validators;
use process::Process;
use rand::prelude::*;

use crate::account::Account;
use crate::decision::{Decision, decide_order, find_state, record_attempt};
use crate::engine::summary::Summary;
use crate::engine::{Change, Engine, LogPage, Outcomes};
use crate::id::{TagKey, get_tag};
use crate::{
    LostPayment, Order, Origin, Payment, PaymentPolicy, ReferenceState, Settlement, Timestamp,
};

const SEED_COUNT: u64 = 2000;
const WEAKENING_SEED_COUNT: u64 = 1000;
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
    NoAttemptLog,
    RedatedRequest,
    UnenforcedDeadline,
    /// A generation starts within the slot of two spellings that it withdraws.
    EarlyGeneration,
}

#[derive(Clone, Copy, PartialEq)]
enum Workload {
    Mixed,
    /// Every run has reference windows, most requests reuse a reference, and rollbacks exceed a window.
    ReusedReferences,
}

struct File {
    version: Version,
    processes: [Option<Process>; PROCESSES_PER_FILE],
    /// What was signed with this file since its last restore, in this generation.
    sent: Vec<Transfer>,
    /// By service id.
    attempt_logs: BTreeMap<u64, AttemptLog>,
    /// How many of `sent` precede the last deletion of the attempt logs.
    unlogged_count: usize,
}

struct Simulation {
    random: StdRng,
    weakening: Option<Weakening>,
    workload: Workload,
    has_spellings: bool,
    /// Whether requests have creation times, and each file can get a reference window.
    has_window: bool,
    key: SigningKey,
    validators: Validators,
    files: Vec<File>,
    backups: Vec<Version>,
    /// The memo of each one is its index. With a window, several can have one reference.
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

    /// Iterates over the transfers whose attempts were stored.
    fn iter_logged_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.sent.iter().skip(self.unlogged_count)
    }

    fn stop_processes(&mut self) {
        (self.processes, self.sent, self.unlogged_count) = Default::default();
    }
}

impl Simulation {
    /// Returns the number of payments.
    fn run(
        genesis: &Genesis,
        seed: u64,
        workload: Workload,
        weakening: Option<Weakening>,
    ) -> Result<usize> {
        let (mut random, key) = (StdRng::seed_from_u64(seed), SigningKey::from_seed([7; 32]));
        let has_window = random.random_bool(0.3) || workload == Workload::ReusedReferences;
        let version = Version::new(Summary {
            reference_window_ms: (has_window && random.random()).then_some(WINDOW_MS),
            ..Summary::new(key.public_key())
        });
        let create_file = |_| File {
            version: version.clone(),
            processes: Default::default(),
            sent: Vec::new(),
            attempt_logs: BTreeMap::new(),
            unlogged_count: 0,
        };
        let mut simulation = Self {
            files: (0..random.random_range(1..=2)).map(create_file).collect(),
            backups: vec![version],
            validators: Validators::new(genesis),
            orders: Vec::new(),
            rejected_memos: BTreeSet::new(),
            has_spellings: random.random(),
            has_window,
            random,
            weakening,
            workload,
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
        match (random.random_range(0..210), &mut file.processes[index]) {
            (0, _) => {
                self.files.push(file);
                return self.start_generation();
            }
            (1..3, _) => self.backups.push(file.version.clone()),
            (3, _) => {
                file.version = self.backups.choose(random).unwrap().clone();
                file.stop_processes();
            }
            (4..9, process) => {
                *process = None;
                if file.processes.iter().all(Option::is_none) && random.random_bool(0.3) {
                    (file.attempt_logs, file.unlogged_count) = (BTreeMap::new(), file.sent.len());
                }
            }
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
                self.check_lookup(process.start_job(&file.version, true))?;
                self.check_lost_list(process.start_job(&file.version, true))?;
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
            (200..208, Some(process)) if !is_locked && index > 0 => {
                let log = file.attempt_logs.get_mut(&process.service_id).unwrap();
                let first_segment = log.end_segment();
                (process.start_job(&file.version, false)).advance_service_mark(first_segment)?;
                process.start_commit(&file.version);
                let (is_stored, is_reported) = (random.random_bool(0.8), random.random_bool(0.8));
                process.finish_commit(&mut file.version, is_stored, is_reported);
                if is_stored && is_reported {
                    log.delete_segments(first_segment);
                }
            }
            (208.., Some(process)) if !is_locked && self.has_window => {
                process.run_transaction(&mut file.version, |engine| {
                    engine.summary.reference_window_ms = Some(WINDOW_MS);
                });
            }
            _ => {}
        }
        self.files.push(file);
        Ok(())
    }

    fn start_process(&self, file: &mut File, index: usize) -> Result<()> {
        let running_ids = Vec::from_iter(file.processes.iter().flatten().map(|it| it.service_id));
        let account = Account::new(&self.key, &self.validators.network).unwrap();
        account.set_log_gaps(self.validators.gaps.clone());
        let process = file.processes[index].insert(Process::start(account, &file.version));
        let service_id = process.service_id;
        process.run_transaction(&mut file.version, |engine| {
            let marks = engine.list_other_services();
            for &(id, first_segment) in &marks {
                let log = file.attempt_logs.get(&id);
                let attempts = log.map(|it| it.read_attempts(first_segment));
                engine.import_attempts(
                    id,
                    attempts.unwrap_or_default(),
                    running_ids.contains(&id),
                )?;
            }
            for (id, log) in file
                .attempt_logs
                .extract_if(.., |id, _| !running_ids.contains(id))
            {
                if !marks.iter().any(|it| it.0 == id) {
                    engine.import_unmarked_attempts(log.read_attempts(0).attempts)?;
                }
            }
            if index > 0 {
                file.attempt_logs.insert(service_id, AttemptLog::new());
                engine.set_service_id(service_id);
            }
            match self.weakening {
                Some(Weakening::IgnoredGeneration) => Ok(()),
                _ => engine.apply_change(Change::Trust(self.validators.verifier.clone())),
            }
        })?;
        self.check_pending_transfers(file, index)
    }

    /// A new process with a stricter policy must not call a transfer both invalid and absent.
    fn check_pending_transfers(&self, file: &mut File, index: usize) -> Result<()> {
        let tag_key = TagKey::new(&self.key);
        let is_pending = |transfer: &&Transfer| {
            let (validators, id) = (&self.validators, transfer.to_ref().get_id());
            *validators.network.get_id_range(id.get_created_ms()).end() > validators.clock_ms
                && validators.find_receipt(id).is_none()
                // An attempt under a spelling's own tag is found once the log has been read.
                && get_tag(&id) == tag_key.derive_tag(&self.get_order(transfer).reference.normalize())
        };
        let pending = file.iter_logged_transfers().filter(is_pending);
        let orders = Vec::from_iter(pending.map(|it| self.get_order(it)));
        let engine = (file.processes[index].as_mut().unwrap()).start_job(&file.version, true);
        let policy = PaymentPolicy::new(Some([].into()), BTreeMap::new(), false);
        for order in orders {
            let decision = decide_order(engine, order)?.apply_policy(order, &policy);
            let state = find_state(engine, &order.reference, order.origin)?;
            ensure!(
                !matches!(decision, Decision::Invalid(_)) || state != Some(ReferenceState::Absent),
                "a pending payment is refused"
            );
        }
        Ok(())
    }

    fn get_order(&self, transfer: &Transfer) -> &Order {
        let body = Memo::decode(transfer.to_ref().get_memo()).body;
        &self.orders[str::from_utf8(body).unwrap().parse::<usize>().unwrap()]
    }

    fn iter_uses(&self, reference: &str) -> impl Iterator<Item = &Order> {
        (self.orders.iter()).filter(move |it| it.reference.as_str() == reference)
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
        let max_lost_count = match self.workload {
            Workload::Mixed => 10,
            Workload::ReusedReferences => 40,
        };
        let lost_count = self.random.random_range(0..max_lost_count);
        let lost = self.validators.start_generation(lost_count, delay_ms);
        for mut file in std::mem::take(&mut self.files) {
            let is_stored = |it: &Settlement| {
                let mut rows = file.version.rows.iter();
                rows.any(|row| {
                    row.settlement == Some(*it)
                        && row.row_id >= file.version.summary.first_row_id
                        && !file.version.summary.removed_rows.contains(&row.row_id)
                })
            };
            let is_sent = |it: &Receipt| {
                file.iter_logged_transfers()
                    .any(|sent| *sent == it.transfer)
            };
            let expected = Vec::from_iter((lost.iter()).filter_map(|receipt| {
                let is_stored = is_stored(&receipt.into());
                (is_stored || is_sent(receipt)).then_some((receipt, is_stored))
            }));
            let forgotten_before_ms = file.version.summary.forgotten_before_ms;
            file.stop_processes();
            self.start_process(&mut file, 0)?;
            let engine = (file.processes[0].as_mut().unwrap()).start_job(&file.version, true);
            let listed = engine.list_lost_payments(Vec::new())?;
            for (receipt, is_stored) in expected {
                let reference = self.get_order(&receipt.transfer).reference.as_str();
                let needs_id = is_stored && self.iter_uses(reference).count() == 1;
                let is_match = |it: &LostPayment| {
                    (!needs_id && it.reference.as_deref() == Some(reference))
                        || (is_stored && it.id == receipt.transfer.to_ref().get_id())
                };
                let is_forgotten = !is_stored
                    && receipt.certified.header.timestamp_ms < forgotten_before_ms
                    && engine.summary.has_forgotten_losses;
                ensure!(
                    listed.iter().any(is_match) || is_forgotten,
                    "a lost payment is not listed"
                );
            }
            self.files.push(file);
        }
        Ok(())
    }

    /// Returns a new order, or a recent one. Two in a row can be spellings of one reference.
    fn choose_order(&mut self) -> Order {
        let count = self.orders.len();
        if count == 0 || self.random.random_bool(0.2) {
            let reuse_probability = match self.workload {
                Workload::Mixed => 0.3,
                Workload::ReusedReferences => 0.9,
            };
            let old_receipt = (self.validators.iter_receipts())
                .filter(|it| {
                    it.certified.header.timestamp_ms + WINDOW_MS < self.validators.clock_ms
                })
                .choose(&mut self.random)
                .filter(|_| self.has_window && self.random.random_bool(reuse_probability));
            let reused = (old_receipt.map(|it| self.get_order(&it.transfer).reference.as_str()))
                .filter(|it| self.iter_uses(it).count() == 1);
            let text = match reused.map(str::to_owned) {
                Some(text) => text,
                None if self.has_spellings && self.random.random_bool(0.2) => format!("R{count}"),
                None => format!("r{}", count + 1),
            };
            let created =
                Timestamp(self.validators.clock_ms + self.random.random_range(0..400_000));
            self.orders.push(Order {
                reference: text.parse().unwrap(),
                payment: Payment {
                    receiver: PublicKey([1; 32]),
                    amount: 1,
                    currency: "EUR".parse().unwrap(),
                    memo: count.to_string().into(),
                },
                origin: match self.has_window {
                    true => Origin::Request { created },
                    false => Origin::Program,
                },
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
            engine if engine.can_defer_attempts() => {
                let decision = decide(engine)?;
                if let Decision::Send(_) = decision
                    && let Some(attempt) = engine.defer_attempt(&decision.get_tag().unwrap())
                    && self.weakening != Some(Weakening::NoAttemptLog)
                {
                    let attempt = attempt.clone();
                    (file.attempt_logs.get_mut(&process.service_id).unwrap())
                        .append_attempt(attempt);
                }
                decision
            }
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
        let (reference, expected) = (
            order.reference.as_str(),
            self.find_payment(&order).map(Settlement::from),
        );
        let is_reused = self.iter_uses(reference).count() > 1;
        // Without a window, all uses of a reference are one payment.
        if is_reused && engine.summary.reference_window_ms.is_none() {
            return Ok(());
        }
        let is_right = match find_state(engine, &order.reference, order.origin)? {
            Some(ReferenceState::Paid(settlement)) => expected == Some(settlement),
            Some(ReferenceState::Absent | ReferenceState::Attempted) => {
                expected.is_none_or(|it| it.height >= engine.get_cursor().next_height)
            }
            Some(ReferenceState::Refused(_)) => engine.can_forget_payments(),
            None => true,
        };
        ensure!(is_right, "a lookup is wrong");
        Ok(())
    }

    fn check_lost_list(&self, engine: &mut Engine) -> Result<()> {
        let cursor = engine.get_cursor().clone();
        for lost in engine.list_lost_payments(Vec::new())? {
            let Some(reference) = lost.reference.filter(|_| !lost.may_be_repaid) else {
                continue;
            };
            // The user may have skipped the blocks below `trusted_height`.
            let read_heights = cursor.anchors.trusted_height..cursor.next_height;
            let is_paid = |order| {
                (self.find_payment(order))
                    .is_some_and(|it| read_heights.contains(&it.certified.header.height))
            };
            ensure!(
                !self.iter_uses(&reference).all(is_paid),
                "a paid reference is listed as lost"
            );
        }
        Ok(())
    }

    fn find_payment(&self, order: &Order) -> Option<&Receipt> {
        let body = Memo::decode(&order.payment.memo).body;
        (self.validators.iter_receipts())
            .find(|it| Memo::decode(it.transfer.to_ref().get_memo()).body == body)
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
    run_seeds(Workload::Mixed, 10);
}

#[test]
fn no_schedule_confuses_the_uses_of_a_reference() {
    run_seeds(Workload::ReusedReferences, 5);
}

fn run_seeds(workload: Workload, min_mean_paid_count: u64) {
    let seed_count =
        std::env::var("MORROW_SEED_COUNT").map_or(SEED_COUNT, |it| it.parse().unwrap());
    let genesis = create_genesis();
    let run = |seed| {
        Simulation::run(&genesis, seed, workload, None)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    let paid_count: usize = (0..seed_count).map(run).sum();
    assert!(
        paid_count as u64 > min_mean_paid_count * seed_count,
        "{paid_count}"
    );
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
        (Weakening::NoAttemptLog, "not listed"),
        (Weakening::NoAttemptLog, "pending payment is refused"),
        (Weakening::RedatedRequest, "paid twice"),
        (Weakening::UnenforcedDeadline, "rejected"),
        (Weakening::EarlyGeneration, "paid twice"),
    ] {
        let mut errors = (0..WEAKENING_SEED_COUNT).filter_map(|seed| {
            Simulation::run(&genesis, seed, Workload::Mixed, Some(weakening)).err()
        });
        assert!(
            errors.any(|it| it.to_string().contains(expected)),
            "{weakening:?}"
        );
    }
}
