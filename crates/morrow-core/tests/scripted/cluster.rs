//! A seeded in-memory driver with real storage code, a fixed delay and a message filter.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use morrow_core::{
    DiskGate, EpochKeys, EpochManager, Event, Input, Keyring, LaneLimits, Machine, ManagerSetup,
    MemberInput, MemberOutput, Now, Output, Refusal, Sender, Status, Ticket, Timing, Validator,
    elect_committee,
};
use morrow_crypto::{KeySet, Model, ShareCollector, ShareSigner, Signer, Verifier};
use morrow_storage::{MemoryDisk, Opened, Options, Resolution};
use morrow_types::*;

const DELAY: Duration = Duration::from_millis(10);
const START_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Receipt(Receipt),
    Conflict(Receipt),
    Expired,
    Unknown,
    Refused(Refusal),
}

pub struct Process {
    pub validator: DiskGate,
    pub storage: Opened,
    log_counts: (u64, u64),
    data_counts: (u64, u64),
    /// The end time and the count of each running sync of the vote log.
    log_syncs: VecDeque<(Duration, u64)>,
}

pub struct Node {
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    pub signer: Arc<ShareSigner<Model>>,
    pub events: Vec<Event>,
    pub is_log_held: bool,
    pub is_data_held: bool,
    /// How long after a sync of the vote log the validator learns of it.
    pub log_sync_time: Duration,
    /// The error of the wall clock.
    pub clock_error_ms: i64,
    pub has_erased_keys: Arc<AtomicBool>,
}

/// Holds the keys of genesis, which no scripted test replaces.
struct GenesisKeyring {
    keys: EpochKeys,
    has_erased_keys: Arc<AtomicBool>,
}

impl Keyring for GenesisKeyring {
    fn load_keys(&self, configuration: &Configuration) -> Option<EpochKeys> {
        let mut keys = self.keys.clone();
        keys.signer
            .take_if(|_| configuration.change.replaces_shares);
        Some(keys)
    }

    fn erase_retired_keys(&self, _: &Configuration) {
        self.has_erased_keys.store(true, Ordering::Relaxed);
    }
}

type Filter = Box<dyn FnMut(usize, usize, &Message) -> bool>;

pub struct Cluster {
    pub network: Network,
    pub genesis: Arc<Configuration>,
    /// The configuration that a new peer table must have, if not that of genesis.
    pub expected_configuration: Option<Arc<Configuration>>,
    /// What the keyrings hold. Jobs run with `verifier`, which a test may replace.
    genesis_verifier: Arc<KeySet<Model>>,

    pub verifier: KeySet<Model>,
    log_verifier: LogVerifier,
    pub nodes: Vec<Node>,
    /// Every message that a validator emitted, before the filter. A broadcast has no recipient.
    pub sent: Vec<(usize, Option<usize>, Message)>,
    pub answers: BTreeMap<Ticket, Answer>,
    pub job_count: usize,
    /// For the validators that start later.
    pub storage_options: Options,
    pub max_outage_ms: Option<u64>,
    pub timing: Timing,
    /// The Ed25519 signatures that all validators have verified.
    pub signature_count: usize,
    /// How long every job takes.
    pub job_duration: Duration,
    running_jobs: VecDeque<(Duration, usize, morrow_core::Job)>,
    filter: Filter,
    in_flight: VecDeque<(Duration, usize, usize, Message)>,
    time: Duration,
    counter: u64,
}

pub fn to_index(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}

pub fn to_member(index: usize) -> MemberId {
    MemberId(index as u16)
}

impl Cluster {
    pub fn start_all(count: usize) -> Self {
        let mut cluster = Self::new(count, Parameters::default());
        (0..count).for_each(|index| cluster.start(index));
        cluster
    }

    pub fn new(count: usize, parameters: Parameters) -> Self {
        let (genesis, keys) =
            Genesis::deal::<Model>(count, get_default_quorum(count), parameters, [7; 32]);
        let network = genesis.to_network();
        let create_node = |index: usize| {
            let disk = MemoryDisk::new();
            morrow_storage::initialize(disk.clone(), &network, to_index(index)).unwrap();
            let signer = ShareSigner::new(
                &genesis.threshold,
                index as u16,
                &keys.shares[index],
                &keys.identities[index],
            );
            Node {
                process: None,
                disk,
                signer: Arc::new(signer.unwrap()),
                events: Vec::new(),
                is_log_held: false,
                is_data_held: false,
                log_sync_time: Duration::ZERO,
                clock_error_ms: 0,
                has_erased_keys: Arc::default(),
            }
        };
        let create_verifier =
            || KeySet::new(&genesis.threshold, &genesis.get_identities()).unwrap();
        Self {
            network,
            genesis: Arc::new(Configuration::from_genesis(&genesis)),
            genesis_verifier: Arc::new(create_verifier()),
            verifier: create_verifier(),
            log_verifier: LogVerifier::for_curve::<Model>(genesis.to_trust_table().unwrap())
                .unwrap(),
            nodes: (0..count).map(create_node).collect(),
            sent: Vec::new(),
            answers: BTreeMap::new(),
            job_count: 0,
            storage_options: Options::default(),
            max_outage_ms: None,
            timing: Timing::default(),
            signature_count: 0,
            job_duration: Duration::ZERO,
            running_jobs: VecDeque::new(),
            filter: Box::new(|_, _, _| true),
            expected_configuration: None,
            in_flight: VecDeque::new(),
            time: Duration::ZERO,
            counter: 0,
        }
    }

    pub fn get_now(&self) -> Now {
        Now {
            monotonic: self.time,
            unix_ms: START_MS + self.time.as_millis() as u64,
        }
    }

    /// Delivers only the messages for which `filter(from, to, message)` holds.
    pub fn set_filter(&mut self, filter: impl FnMut(usize, usize, &Message) -> bool + 'static) {
        self.filter = Box::new(filter);
    }

    pub fn heal(&mut self) {
        self.set_filter(|_, _, _| true);
    }

    pub fn start(&mut self, index: usize) {
        self.counter += 1;
        let seed = morrow_crypto::hash_parts(&[&self.counter.to_le_bytes()]).0;
        let (now, node) = (self.read_clocks(index), &mut self.nodes[index]);
        let mut storage = morrow_storage::open(
            node.disk.clone(),
            &self.network,
            to_index(index),
            self.storage_options,
        )
        .unwrap();
        let timing = self.timing;
        let setup = ManagerSetup {
            network: self.network,
            log_verifier: Arc::new(self.log_verifier.clone()),
            member: to_member(index),
            seed,
            generation: None,
            recover: false,
            min_epoch: 0,
            max_epoch: None,
            protocol: Default::default(),
            retention_ms: self.storage_options.retention_ms,
            max_outage_ms: self.max_outage_ms,
            genesis: self.genesis.clone(),
            keyring: Arc::new(GenesisKeyring {
                keys: EpochKeys {
                    verifier: self.genesis_verifier.clone(),
                    signer: Some(node.signer.clone()),
                },
                has_erased_keys: node.has_erased_keys.clone(),
            }),
            create_machine: Box::new(move |start| {
                let limits = LaneLimits::new(&start.config.network);
                Box::new(Validator::with_rules(start, timing, limits))
            }),
        };
        let manager = EpochManager::new(setup, std::mem::take(&mut storage.restored), now);
        let validator = DiskGate::new(Box::new(manager), now);
        node.process = Some(Process {
            validator,
            storage,
            log_counts: (0, 0),
            data_counts: (0, 0),
            log_syncs: VecDeque::new(),
        });
    }

    pub fn cut_power(&mut self, index: usize) {
        self.nodes[index].process = None;
        self.nodes[index].disk.lose_power(self.counter);
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.nodes[index]
            .process
            .as_ref()
            .unwrap()
            .validator
            .get_status(self.get_now())
    }

    pub fn get_first_leader(&self) -> usize {
        elect_committee(&self.network.initial_seed, self.nodes.len(), 1)[0].as_usize()
    }

    /// Hands `message` to `to` at once, past the filter.
    pub fn inject(&mut self, from: usize, to: usize, message: Message) {
        self.handle(
            to,
            Input::Message {
                from: Sender::from(&self.genesis.change.members[from]),
                message: Envelope::new(0, message),
            },
        );
    }

    pub fn sign_vote(&self, signer: usize, subject: Subject) -> Vote {
        Vote {
            subject,
            shares: Arc::new(
                self.nodes[signer]
                    .signer
                    .sign(&subject.to_vote_statement(&self.network)),
            ),
        }
    }

    /// Forms a certificate with everyone's keys.
    pub fn certify(&self, subject: Subject) -> Arc<Certificate> {
        let statement = subject.to_certificate_statement(&self.network);
        let mut collector = ShareCollector::new(statement.clone(), self.network.quorum);
        for (index, node) in self.nodes.iter().enumerate() {
            collector.add(index as u16, Arc::new(node.signer.sign(&statement)), false);
        }
        let outcome = self
            .verifier
            .check_shares(collector.take_job([1; 32]).unwrap());
        Arc::new(Certificate {
            subject,
            signature: collector.complete(outcome).combined.unwrap(),
        })
    }

    pub fn create_fields(&mut self) -> TransferFields {
        self.counter += 1;
        let mut random = [0; 10];
        random[2..].copy_from_slice(&self.counter.to_be_bytes());
        let (id, account) = (
            TransferId::new(self.get_now().unix_ms, &random),
            Model::derive_public_key(1),
        );
        TransferFields {
            id,
            sender: account,
            receiver: account,
            amount: 1,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        }
    }

    pub fn sign_transfer(&self, fields: &TransferFields) -> Transfer {
        fields
            .sign_with(&self.network, |message| {
                Model::sign_as(&fields.sender, message)
            })
            .unwrap()
    }

    pub fn create_transfer(&mut self) -> Transfer {
        let fields = self.create_fields();
        self.sign_transfer(&fields)
    }

    pub fn create_large_transfer(&mut self) -> Transfer {
        let fields = TransferFields {
            memo: vec![7; MAX_MEMO_BYTES],
            ..self.create_fields()
        };
        self.sign_transfer(&fields)
    }

    pub fn submit(&mut self, index: usize, transfer: &Transfer) -> Ticket {
        self.counter += 1;
        let ticket = Ticket(self.counter);
        self.handle(index, Input::Submit(vec![(ticket, transfer.clone())]));
        ticket
    }

    pub fn wait_for_answer(&mut self, ticket: Ticket) -> Answer {
        self.run_until(|cluster| cluster.answers.contains_key(&ticket));
        self.answers[&ticket].clone()
    }

    pub fn wait_for_receipt(&mut self, ticket: Ticket) -> Receipt {
        let Answer::Receipt(receipt) = self.wait_for_answer(ticket) else {
            panic!("expected a receipt, got {:?}", self.answers[&ticket]);
        };
        receipt.verify(&self.network, &self.verifier).unwrap();
        receipt
    }

    /// Returns every transfer in the stored log of `index`.
    pub fn read_log(&self, index: usize) -> Vec<Transfer> {
        let reader = &self.nodes[index].process.as_ref().unwrap().storage.reader;
        let mut log = Vec::new();
        for height in (1..=reader.get_height().0).map(Height) {
            let (start, header) = (
                log.len(),
                reader.read_header(height).unwrap().unwrap().header,
            );
            while log.len() - start < header.transfer_count as usize {
                let chunk = reader
                    .read_chunk(height, (log.len() - start) as u32)
                    .unwrap()
                    .unwrap();
                log.extend(chunk.transfers.iter().map(TransferRef::to_transfer));
            }
        }
        log
    }

    pub fn list_votes(&self, signer: usize) -> Vec<Subject> {
        let to_subject = |(from, _, message): &(usize, _, Message)| match message {
            Message::Vote(vote) if *from == signer => Some(vote.subject),
            _ => None,
        };
        self.sent.iter().filter_map(to_subject).collect()
    }

    pub fn list_certified(&self, index: usize) -> Vec<Subject> {
        let to_subject = |event: &Event| match event {
            Event::Certified(certificate) => Some(certificate.subject),
            _ => None,
        };
        self.nodes[index]
            .events
            .iter()
            .filter_map(to_subject)
            .collect()
    }

    pub fn run_for(&mut self, milliseconds: u64) {
        (0..milliseconds).for_each(|_| self.step());
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.time + Duration::from_secs(60);
        while !is_done(self) {
            assert!(
                self.time < deadline,
                "the condition does not hold after 60 s"
            );
            self.step();
        }
    }

    fn step(&mut self) {
        self.time += Duration::from_millis(1);
        while let Some((_, from, to, message)) =
            self.in_flight.pop_front_if(|entry| entry.0 <= self.time)
        {
            self.inject(from, to, message);
        }
        while let Some((_, index, job)) =
            self.running_jobs.pop_front_if(|entry| entry.0 <= self.time)
        {
            self.run_job(index, job);
        }
        for index in 0..self.nodes.len() {
            self.sync_logs(index);
            if self.nodes[index]
                .process
                .as_ref()
                .is_some_and(|process| process.validator.get_deadline() <= self.time)
            {
                self.handle(index, Input::Tick);
            }
        }
    }

    fn sync_logs(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some(process) = &mut node.process else {
            return;
        };
        let mut inputs = Vec::new();
        if !node.is_log_held && process.log_counts.0 > process.log_counts.1 {
            process.storage.vote_log.sync().unwrap();
            process.log_counts.1 = process.log_counts.0;
            (process.log_syncs).push_back((self.time + node.log_sync_time, process.log_counts.0));
        }
        while let Some((_, count)) = process.log_syncs.pop_front_if(|sync| sync.0 <= self.time) {
            inputs.push(Input::LogSynced { count });
        }
        if !node.is_data_held && process.data_counts.0 > process.data_counts.1 {
            process.storage.data_log.sync().unwrap();
            process.data_counts.1 = process.data_counts.0;
            let inventory = process.storage.reader.get_inventory();
            inputs.push(Input::Inventory(inventory.into()));
            inputs.push(Input::DataSynced {
                count: process.data_counts.0,
            });
        }
        inputs
            .into_iter()
            .for_each(|input| self.handle(index, input));
    }

    fn read_clocks(&self, index: usize) -> Now {
        let mut now = self.get_now();
        now.unix_ms = (now.unix_ms).saturating_add_signed(self.nodes[index].clock_error_ms);
        now
    }

    pub fn handle(&mut self, index: usize, input: MemberInput) {
        let now = self.read_clocks(index);
        let Some(process) = &mut self.nodes[index].process else {
            return;
        };
        process.validator.handle(now, input);
        let outputs: Vec<MemberOutput> =
            std::iter::from_fn(|| process.validator.poll_output()).collect();
        let mut jobs = Vec::new();
        for output in outputs {
            match output {
                Output::Job(job) => jobs.push(job),
                output => self.apply_output(index, output),
            }
        }
        for job in jobs {
            self.job_count += 1;
            if self.job_duration.is_zero() {
                self.run_job(index, job);
            } else {
                self.running_jobs
                    .push_back((self.time + self.job_duration, index, job));
            }
        }
    }

    fn run_job(&mut self, index: usize, job: morrow_core::Job) {
        let output = job.run(&self.verifier);
        self.signature_count += output.get_work().signature_count;
        self.handle(index, Input::JobDone(output));
    }

    fn apply_output(&mut self, index: usize, output: MemberOutput) {
        let process = self.nodes[index].process.as_mut().unwrap();
        match output {
            Output::Peers(table) => {
                let expected = self.expected_configuration.as_ref();
                assert_eq!(&table.configuration, expected.unwrap_or(&self.genesis));
            }
            Output::Send { to, message } => self.send(index, Some(to.as_usize()), message.message),
            Output::Broadcast(message) => self.send(index, None, message.message),
            Output::BroadcastExcept { excluded, message } => {
                for to in (0..self.nodes.len()).filter(|to| *to != index) {
                    if !excluded.contains(&to_member(to)) {
                        self.send(index, Some(to), message.message.clone());
                    }
                }
            }
            Output::WriteLog(record) => {
                process.storage.vote_log.append(&record).unwrap();
                process.log_counts.0 += 1;
            }
            Output::WriteData(record) => {
                process.storage.data_log.append(&record).unwrap();
                process.data_counts.0 += 1;
            }
            Output::ServeBlock {
                to,
                height,
                position,
            } => {
                let reader = &process.storage.reader;
                let chunk = reader.read_chunk(height, position).unwrap();
                let answer = Envelope::from_stored_chunk(
                    height,
                    chunk,
                    reader.find_held_height(height),
                    reader.get_height(),
                );
                self.send(index, Some(to.as_usize()), answer.message);
            }
            Output::Durable { block, receipts } => {
                for (ticket, position) in receipts {
                    self.answer(
                        ticket,
                        Answer::Receipt(block.get_receipt(position).unwrap()),
                    );
                }
            }
            Output::Lookup { ticket, transfer } => {
                let answer = match process.storage.reader.resolve(&transfer).unwrap() {
                    Resolution::Receipt(receipt) => Answer::Receipt(receipt),
                    Resolution::Conflict(receipt) => Answer::Conflict(receipt),
                    Resolution::Expired => Answer::Expired,
                    Resolution::Pruned | Resolution::Unknown => Answer::Unknown,
                };
                self.answer(ticket, answer);
            }
            Output::Refuse { ticket, refusal } => self.answer(ticket, Answer::Refused(refusal)),
            Output::Event(event) => self.nodes[index]
                .events
                .push(event.map_peers(MemberId::to_address)),
            Output::Job(_) => unreachable!("`handle` runs jobs after the other outputs"),
        }
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        assert_eq!(
            self.answers.insert(ticket, answer),
            None,
            "{ticket:?} is answered twice"
        );
    }

    fn send(&mut self, from: usize, recipient: Option<usize>, message: Message) {
        assert!(encode(&message).len() <= message.get_channel().get_max_message_bytes());
        for to in (0..self.nodes.len())
            .filter(|to| *to != from && recipient.is_none_or(|only| only == *to))
        {
            if (self.filter)(from, to, &message) {
                self.in_flight
                    .push_back((self.time + DELAY, from, to, message.clone()));
            }
        }
        self.sent.push((from, recipient, message));
    }
}
