//! Two gateways and `submit` share a key, and every answer is compared with the log.
//!
//! A seed draws the requests, kills, rollbacks and bit flips, the pauses of an honest validator and
//! the step at which a member joins. Validator 1's API is hostile, and all validators prune.

mod clients;
mod history;
pub mod hostile_api;

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use clients::Request;
use history::{Answer, Operation, check_history};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::state_file::back_up_state;
use super::*;

/// The state files: one for each gateway, and then that of `submit`.
const COPY_COUNT: usize = 3;
const SUBMIT: usize = 2;
const HOSTILE: usize = 1;
const LAGGING: usize = 2;
const MIN_STEP_COUNT: u32 = 24;
const MAX_DURATION: Duration = Duration::from_secs(400);
/// A slot lasts 35 s. The rest allows for block time to trail the test's clock.
const MAX_ATTEMPT_AGE: Duration = Duration::from_secs(40);
/// An older backup may lack payments in pruned blocks.
const MAX_USABLE_BACKUP_AGE: Duration = Duration::from_secs(10);

/// `MORROW_FIRST_SEED` and `MORROW_SEED_COUNT` select other scenarios.
#[test]
fn every_answer_of_two_gateways_and_submit_is_true() {
    for seed in crate::payments::read_seeds(1) {
        eprintln!("seed {seed}");
        let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "5000"]);
        network.start_with_retention();
        let (mut nodes, address) = (network.read_nodes(), network.get_address(8, 0));
        let honest_url =
            std::mem::replace(&mut nodes.nodes[HOSTILE].url, format!("http://{address}"));
        let _hostile_api = hostile_api::start_hostile_api(&address, honest_url, |_| ());
        network.write_file("clients.json", serde_json::to_vec(&nodes).unwrap());
        // Another key's gateway streams the log before it is pruned.
        let recorder =
            GatewayProcess::spawn(&network, &Account::generate(&network, "recorder"), 2, "");
        let ((sender, receiver), blocks) = (
            std::sync::mpsc::channel(),
            recorder.client.stream_blocks("from_height=1"),
        );
        let reader =
            thread::spawn(move || blocks.into_iter().try_for_each(|block| sender.send(block)));

        let mut scenario = Scenario::new(network, seed);
        scenario.run_steps();
        let height = scenario.get_durable_height() as usize;
        let blocks = Vec::from_iter(receiver.into_iter().take(height + 10));
        reader.join().unwrap().unwrap_err();
        check_history(&scenario.operations, &blocks, MAX_ATTEMPT_AGE);
        eprintln!("{:?}", scenario.count_answers());
    }
}

struct Scenario {
    /// A gateway that refuses a damaged file is `None`.
    gateways: [Option<GatewayProcess>; 2],
    network: TestNetwork,
    account: Account,
    random: ChaCha8Rng,
    backups: Vec<(Instant, Vec<u8>)>,
    operations: Vec<Operation>,
}

impl Scenario {
    fn new(network: TestNetwork, seed: u64) -> Self {
        let account = Account::generate(&network, "bank");
        let empty_state = account.read_state();
        let mut scenario = Self {
            gateways: [None, None],
            network,
            account,
            random: ChaCha8Rng::seed_from_u64(seed),
            backups: vec![(Instant::now(), empty_state.clone())],
            operations: Vec::new(),
        };
        (0..COPY_COUNT).for_each(|index| scenario.replace_state(index, &empty_state));
        scenario
    }

    /// Runs until ten steps after the first pruning, and until each kind of answer has occurred.
    fn run_steps(&mut self) {
        let (started_at, join_step) = (
            Instant::now(),
            self.random.random_range(1..MIN_STEP_COUNT / 2),
        );
        let (mut step, mut pruned_step_count) = (0, 0);
        while step < MIN_STEP_COUNT || pruned_step_count < 10 || self.count_answers().len() < 6 {
            assert!(
                started_at.elapsed() < MAX_DURATION,
                "{:?}",
                self.count_answers()
            );
            step += 1;
            if step == join_step {
                self.network
                    .read_output("reconfigure rehearse --directory . --add 1");
                self.network.start_validators(4..5);
            }
            pruned_step_count +=
                u32::from(self.network.get_metric(0, "morrow_first_height") > 20.0);
            self.run_step(step);
            // A file that has missed pruned blocks would never give a missing kind of answer.
            if step % MIN_STEP_COUNT == 0 && self.count_answers().len() < 6 {
                self.pay_with_each_file(&format!("step-{step}"));
            }
        }
        self.pay_with_each_file("last");
    }

    fn pay_with_each_file(&mut self, prefix: &str) {
        let create_request = |copy_index| Request {
            copy_index,
            reference: format!("{prefix}-{copy_index}"),
            amount: Some(1),
            is_batch: false,
        };
        wait_until("each state file pays a new reference", || {
            let operations = self.run_requests((0..COPY_COUNT).map(create_request).collect());
            let (paid, stopped): (Vec<_>, Vec<_>) =
                (operations.iter().filter(|it| it.amount.is_some()))
                    .map(|it| (it.copy_index, matches!(it.answer, Answer::Paid(..))))
                    .partition(|(_, is_paid)| *is_paid);
            // On a slow machine a file can miss pruned blocks, and then needs a backup of another.
            if let Some((source_index, _)) = paid.first() {
                let backup = back_up_state(&self.get_state_path(*source_index));
                stopped
                    .iter()
                    .for_each(|(index, _)| self.replace_state(*index, &backup));
            }
            stopped.is_empty()
        });
    }

    fn run_step(&mut self, step: u32) {
        let copy_index = self.random.random_range(0..COPY_COUNT as u32) as usize;
        let current = back_up_state(&self.get_state_path(copy_index));
        let (fault, number) = (
            self.random.random_range(0..12),
            self.random.random::<u32>() as usize,
        );
        let mut needs_repair = false;
        match fault {
            0..3 => {
                let (taken_at, backup) = self.backups[number % self.backups.len()].clone();
                self.replace_state(copy_index, &backup);
                needs_repair = taken_at.elapsed() > MAX_USABLE_BACKUP_AGE;
            }
            3..6 => {
                // Most bytes of a small file are unused zeros, so the flips avoid those.
                let mut damaged = current.clone();
                let mut bytes = Vec::from_iter(damaged[4096..].iter_mut().filter(|it| **it != 0));
                for _ in 0..self.random.random_range(1..20) {
                    let index = self.random.random::<u32>() as usize % bytes.len();
                    *bytes[index] ^= 1 << (number % 8);
                }
                self.replace_state(copy_index, &damaged);
                needs_repair = true;
            }
            6 => self.restart_gateway(copy_index),
            7 => self.network.signal_validator(LAGGING, Signal::STOP),
            _ => {}
        }
        let requests = (0..3 * COPY_COUNT)
            .map(|index| self.draw_request(step, index % COPY_COUNT))
            .collect();
        self.run_requests(requests);
        self.network.signal_validator(LAGGING, Signal::CONT);
        if needs_repair {
            self.replace_state(copy_index, &current);
        }
        self.backups.push((Instant::now(), current));
    }

    /// Requests for one number race each other, in two spellings and with two amounts.
    fn draw_request(&mut self, step: u32, copy_index: usize) -> Request {
        let random = &mut self.random;
        let number = [step, random.random_range(1..=step)][usize::from(random.random_bool(0.4))];
        let letter = if random.random_bool(0.25) { 'R' } else { 'r' };
        let amount = 1 + u64::from(random.random_bool(0.2));
        Request {
            copy_index,
            reference: format!("{letter}{number}"),
            amount: (copy_index == SUBMIT || random.random_bool(0.6)).then_some(amount),
            is_batch: random.random_bool(0.3),
        }
    }

    /// Runs `requests` concurrently. A lookup at another gateway follows each payment at once.
    fn run_requests(&mut self, requests: Vec<Request>) -> &[Operation] {
        let run_with_lookup = |request: Request| {
            let lookup = Request {
                copy_index: (request.copy_index + 1) % 2,
                amount: None,
                ..request.clone()
            };
            let lookup = request.amount.map(|_| lookup);
            Vec::from_iter(
                [request]
                    .into_iter()
                    .chain(lookup)
                    .map(|it| self.run_request(it)),
            )
        };
        let operations: Vec<Operation> = thread::scope(|scope| {
            let threads = Vec::from_iter(
                requests
                    .into_iter()
                    .map(|it| scope.spawn(|| run_with_lookup(it))),
            );
            threads
                .into_iter()
                .flat_map(|it| it.join().unwrap())
                .collect()
        });
        let first_index = self.operations.len();
        self.operations.extend(operations);
        &self.operations[first_index..]
    }

    fn run_request(&self, request: Request) -> Operation {
        let (durable_height, started_at) = (self.get_durable_height(), Instant::now());
        let answer = match self.gateways.get(request.copy_index) {
            Some(Some(gateway)) => request.send_to_gateway(&gateway.client, &self.account),
            Some(None) => Answer::Unknown,
            None => request.run_submit(&self.network, &self.account, &format_flags(SUBMIT)),
        };
        Operation {
            copy_index: request.copy_index,
            reference: request.reference,
            amount: request.amount,
            period: started_at..Instant::now(),
            durable_height,
            answer,
        }
    }

    /// Kills the file's gateway, which leaves its write-ahead log behind.
    fn replace_state(&mut self, copy_index: usize, bytes: &[u8]) {
        self.gateways.get_mut(copy_index).map(Option::take);
        fs::write(self.get_state_path(copy_index), bytes).unwrap();
        self.restart_gateway(copy_index);
    }

    fn restart_gateway(&mut self, copy_index: usize) {
        if let Some(gateway) = self.gateways.get_mut(copy_index) {
            *gateway = None;
            let flags = format_flags(copy_index);
            *gateway =
                GatewayProcess::try_spawn(&self.network, &self.account, copy_index as u16, &flags)
                    .ok();
        }
    }

    fn count_answers(&self) -> BTreeMap<Answer, [usize; COPY_COUNT]> {
        let mut counts = BTreeMap::<_, [usize; COPY_COUNT]>::new();
        for operation in &self.operations {
            counts.entry(operation.answer.get_kind()).or_default()[operation.copy_index] += 1;
        }
        counts
    }

    fn get_state_path(&self, copy_index: usize) -> PathBuf {
        self.network
            .directory
            .path()
            .join(format!("copy-{copy_index}"))
    }

    fn get_durable_height(&self) -> u64 {
        self.network.get_metric(0, "morrow_durable_height") as u64
    }
}

fn format_flags(copy_index: usize) -> String {
    let preferred = [HOSTILE, LAGGING, HOSTILE][copy_index];
    format!("--nodes clients.json --state copy-{copy_index} --validator {preferred} --timeout 5")
}
