//! Runs the validators under virtual time, with clients that retry and hostile members that replay.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use morrow_core::{Input, Machine, MemberInput, MemberOutput, Now, Output, Sender, Ticket};
use morrow_crypto::Model;
use morrow_storage::{BlockReader, MemoryDisk};
use morrow_types::{
    Configuration, Envelope, Height, MemberId, Message, Subject, Transfer, TransferFields,
    TransferId, encode, get_default_quorum,
};
use xxhash_rust::xxh3::Xxh3;

use super::RecoveryScenario;
use super::archives::ARCHIVE_INTERVAL_MS;
use super::history::History;
use super::process::Node;
use super::setup::Setup;
use crate::random::create_stream;
use crate::time::{MILLISECOND, to_unix_ms};

const STEP_MS: u64 = 5;
const MAX_DELAY_MS: u64 = 15;
const SUBMISSION_INTERVAL_MS: u64 = 50;

pub(super) struct Cluster {
    pub scenario: RecoveryScenario,
    pub random: Rng,
    pub nodes: Vec<Node>,
    pub setup: Setup,
    /// The latest one that the operators have approved, whether or not its epoch has begun.
    pub configuration: Arc<Configuration>,
    /// Those of `configuration`, or of the current proposal. They are a quorum.
    pub honest_members: Vec<usize>,
    pub hostile_members: Range<usize>,
    /// Everyone who is or was an honest member. A backup can bring a removed one back.
    pub participants: BTreeSet<usize>,
    pub history: History,
    pub trace: Xxh3,
    pub interrupted_step_count: u64,
    /// By member, its side of the current partition.
    pub sides: Vec<bool>,
    /// See [`super::Disaster::hides_certificates`].
    pub hides_certificates: bool,
    /// While it is set, hostile members send only the blocks up to this height, with their certificates.
    pub released_height: Option<Height>,
    time_ms: u64,
    /// By arrival time and a random tie-breaker, each with its sender and its recipient.
    in_flight: BTreeMap<(u64, u64), (usize, usize, Envelope)>,
    /// What hostile members have received, in any generation.
    recorded: Vec<Message>,
    pub transfers: Vec<Transfer>,
    pub has_store_faults: bool,
    /// Whether the operators keep their archives configured during the current recovery.
    pub restores_archives: bool,
}

/// Returns the height of the block that `message` holds or helps to certify.
fn get_block_height(message: &Message) -> Option<Height> {
    let subject = match message {
        Message::BlockChunk(chunk) => return Some(chunk.certified.header.height),
        Message::Certificate(certificate) => certificate.subject,
        Message::Vote(vote) => vote.subject,
        _ => return None,
    };
    let Subject::Stored { height, .. } = subject else {
        return None;
    };
    Some(height)
}

impl Cluster {
    pub fn new(scenario: RecoveryScenario) -> Self {
        let setup = Setup::new(&scenario);
        let (genesis, network) = (setup.create_genesis(), setup.keys.network);
        let count = setup.keys.identities.len();
        let honest_count = get_default_quorum(scenario.validators);
        let create_node = |member: MemberId| {
            let node = Node {
                member,
                genesis: genesis.clone(),
                is_attacking: (honest_count..network.validator_count).contains(&member.as_usize()),
                disk: MemoryDisk::new(),
                store: Arc::default(),
                backups: Vec::new(),
                process: None,
            };
            node.initialize_disk();
            node
        };
        Self {
            scenario,
            random: create_stream(scenario.seed, "recovery"),
            nodes: (0..count as u16).map(MemberId).map(create_node).collect(),
            configuration: setup.keys.genesis.clone(),
            setup,
            honest_members: Vec::from_iter(0..honest_count),
            hostile_members: honest_count..network.validator_count,
            participants: BTreeSet::from_iter(0..honest_count),
            history: History::new(&network),
            trace: Xxh3::new(),
            interrupted_step_count: 0,
            sides: vec![false; count],
            hides_certificates: false,
            released_height: None,
            time_ms: 0,
            in_flight: BTreeMap::new(),
            recorded: Vec::new(),
            transfers: Vec::new(),
            has_store_faults: false,
            restores_archives: false,
        }
    }

    pub fn read_clocks(&self) -> Now {
        Now {
            monotonic: Duration::from_millis(self.time_ms),
            unix_ms: to_unix_ms(self.time_ms * MILLISECOND),
        }
    }

    pub fn draw_bytes(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.random.u8(..))
    }

    pub fn open_reader(&self, index: usize) -> BlockReader {
        let node = &self.nodes[index];
        morrow_storage::open_reader(node.disk.clone(), &node.genesis.to_network())
            .expect("the disk has no fault")
    }

    pub fn start_node(&mut self, index: usize) {
        if self.nodes[index].process.is_none() {
            let (seed, now) = (self.draw_bytes(), self.read_clocks());
            self.nodes[index].start_process(&self.setup, seed, now, self.scenario.weaken);
        }
    }

    pub fn start_all(&mut self) {
        (self
            .participants
            .clone()
            .into_iter()
            .chain(self.hostile_members.clone()))
        .for_each(|index| self.start_node(index));
    }

    pub fn cut_power(&mut self, index: usize) {
        self.nodes[index].process = None;
        self.nodes[index].disk.lose_power(self.random.u64(..));
        (self.in_flight).retain(|_, (from, to, _)| *from != index && *to != index);
    }

    pub fn cut_all(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.cut_power(index));
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    pub fn run_up_to(&mut self, max_duration_ms: u64) {
        let duration_ms = self.random.u64(..=max_duration_ms);
        self.run_for(duration_ms);
    }

    /// Heals the partition, and returns whether every honest member stores `height` within `timeout_ms`.
    pub fn wait_for_height(&mut self, height: Height, timeout_ms: u64) -> bool {
        let has_height = |node: &Node| {
            (node.process.as_ref()).is_some_and(|it| it.storage.reader.get_height() >= height)
        };
        self.sides.fill(false);
        (0..timeout_ms / STEP_MS).any(|_| {
            self.run_step();
            (self.honest_members.iter()).all(|index| has_height(&self.nodes[*index]))
        })
    }

    fn run_step(&mut self) {
        self.time_ms += STEP_MS;
        while let Some(entry) =
            (self.in_flight.first_entry()).filter(|it| it.key().0 <= self.time_ms)
        {
            let (from, to, message) = entry.remove();
            (self.trace).update(&encode(&(self.time_ms, from, to, &message.message)));
            let node = &self.nodes[from];
            let from = Sender {
                member: node.member,
                identity: self.setup.keys.identities[from].public_key(),
            };
            self.handle_input(to, Input::Message { from, message });
        }
        for index in 0..self.nodes.len() {
            let log_index = self.random.usize(..2);
            let Some(process) = &mut self.nodes[index].process else {
                continue;
            };
            let is_due = process.machine.get_deadline() <= Duration::from_millis(self.time_ms);
            for input in process
                .sync_log(log_index)
                .into_iter()
                .chain(is_due.then_some(Input::Tick))
            {
                self.handle_input(index, input);
            }
        }
        if self.scenario.has_archives && self.time_ms.is_multiple_of(ARCHIVE_INTERVAL_MS) {
            self.run_archives();
        }
        if self.time_ms.is_multiple_of(SUBMISSION_INTERVAL_MS) {
            self.submit_transfers();
            self.replay_message();
        }
    }

    /// Submits a new transfer, and repeats an earlier one.
    fn submit_transfers(&mut self) {
        let (index, account) = (
            self.random.usize(..self.nodes.len()),
            Model::derive_public_key(1),
        );
        let fields = TransferFields {
            id: TransferId::new(self.read_clocks().unix_ms, &[0; 10]),
            sender: account,
            receiver: account,
            amount: 1,
            currency: "EUR".parse().expect("the currency is valid"),
            memo: Vec::new(),
        };
        let network = self.nodes[index].genesis.to_network();
        let transfer = fields.sign_with(&network, |message| Model::sign_as(&account, message));
        self.transfers.push(transfer.expect("the fields are valid"));
        let positions = [
            self.transfers.len() - 1,
            self.random.usize(..self.transfers.len()),
        ];
        let submissions = (self.time_ms..)
            .map(Ticket)
            .zip(positions.map(|it| self.transfers[it].clone()));
        self.handle_input(index, Input::Submit(submissions.collect()));
    }

    /// A member that does not cooperate can open connections in any generation and epoch.
    fn replay_message(&mut self) {
        let from = self.hostile_members.start;
        let to = self.honest_members[self.random.usize(..self.honest_members.len())];
        if self.released_height.is_some()
            && let Some(generation) = self.nodes[to].genesis.get_latest_generation()
            && self.nodes[from].genesis.get_latest_generation() != Some(generation)
            && let Some(message) = self.random.choice(&self.recorded).cloned()
        {
            let envelope = Envelope::new(generation.configuration.change.epoch, message);
            self.schedule_delivery(from, to, envelope);
        }
    }

    fn handle_input(&mut self, index: usize, input: MemberInput) {
        let now = self.read_clocks();
        let Some(process) = &mut self.nodes[index].process else {
            return;
        };
        process.machine.handle(now, input);
        let mut outputs = Vec::from_iter(std::iter::from_fn(|| process.machine.poll_output()));
        // A job's result causes further writes, which must follow these.
        outputs.sort_by_key(|output| matches!(output, Output::Job(_)));
        outputs
            .into_iter()
            .for_each(|output| self.apply_output(index, output));
    }

    fn apply_output(&mut self, index: usize, output: MemberOutput) {
        let node = &mut self.nodes[index];
        let process = node
            .process
            .as_mut()
            .expect("only a running process has outputs");
        let table = process.peers.clone();
        let peers = (table.iter())
            .flat_map(|it| it.configuration.change.iter_member_ids())
            .map(|id| id.as_usize())
            .filter(|it| *it != index);
        if !self.hostile_members.contains(&index) {
            (self.history).observe_output(node.member, node.genesis.generations.len(), &output);
        }
        match output {
            Output::Send { to, message } => self.send_message(index, to.as_usize(), &message),
            Output::Broadcast(message) => {
                peers.for_each(|to| self.send_message(index, to, &message))
            }
            Output::BroadcastExcept { excluded, message } => peers
                .filter(|to| !excluded.contains(&MemberId(*to as u16)))
                .for_each(|to| self.send_message(index, to, &message)),
            Output::WriteLog(record) => {
                (process.storage.vote_log.append(&record)).expect("the disk has no fault");
                process.written_counts[0] += 1;
            }
            Output::WriteData(record) => {
                if let Err(error) = process.storage.data_log.append(&record) {
                    (self.history).add_violation(super::RecoveryCheck::Fork, error.to_string());
                }
                process.written_counts[1] += 1;
            }
            Output::ServeBlock {
                to,
                height,
                position,
            } => {
                let reader = &process.storage.reader;
                let chunk = reader.read_chunk(height, position).unwrap_or_default();
                let held_height = reader.find_held_height(height);
                let answer =
                    Envelope::from_stored_chunk(height, chunk, held_height, reader.get_height());
                self.send_message(index, to.as_usize(), &answer);
            }
            Output::Job(job) => {
                self.handle_input(index, Input::JobDone(job.run(&*self.setup.keys.verifier)))
            }
            Output::Peers(table) => process.peers = Some(table),
            _ => {}
        }
    }

    pub fn send_message(&mut self, from: usize, to: usize, envelope: &Envelope) {
        let (height, is_to_honest) = (
            get_block_height(&envelope.message),
            !self.hostile_members.contains(&to),
        );
        // The handshake names the generation.
        let [own_side, other_side] = [from, to].map(|index| {
            (
                self.sides[index],
                self.nodes[index].genesis.generations.len(),
            )
        });
        let is_withheld = self.hostile_members.contains(&from)
            && (self.released_height).is_some_and(|released| height.is_none_or(|it| it > released));
        let is_hidden = self.hides_certificates && is_to_honest && height.is_some();
        let is_admitted = self.admits_peer(from, to) && self.admits_peer(to, from);
        if own_side == other_side && is_admitted && !is_withheld && !is_hidden {
            if !is_to_honest
                && (height.is_some() || matches!(envelope.message, Message::Certificate(_)))
            {
                self.recorded.push(envelope.message.clone());
            }
            self.schedule_delivery(from, to, envelope.clone());
        }
    }

    fn admits_peer(&self, index: usize, peer: usize) -> bool {
        let (node, peer) = (&self.nodes[index], self.nodes[peer].member);
        let table = node.process.as_ref().and_then(|it| it.peers.as_ref());
        table.is_none_or(|table| self.setup.ceremonies.admits_peer(table, node.member, peer))
    }

    pub fn schedule_delivery(&mut self, from: usize, to: usize, envelope: Envelope) {
        let arrival_ms = self.time_ms + self.random.u64(1..=MAX_DELAY_MS);
        (self.in_flight).insert((arrival_ms, self.random.u64(..)), (from, to, envelope));
    }
}
