//! The transport on real loopback sockets, without a machine.

use std::sync::Arc;
use std::time::{Duration, Instant};

use morrow_core::{Input, PeerTable};
use morrow_crypto::{Bls, Digest, SigningKey};
use morrow_types::{
    Batch, BatchId, Channel, CompactStatements, Configuration, Envelope, Genesis, MemberId,
    Message, Parameters, Report, TransferFields, TransferId, TransferList, ValidatorIndex, View,
    encode,
};
use prometheus::IntCounter;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsStream;

use super::handshake::{Connection, Inbound, Purpose};
use super::path::Route;
use super::*;
use crate::metrics::Metrics;

const TIMEOUT: Duration = Duration::from_secs(60);
const VALIDATOR_COUNT: usize = 4;

struct TestNetwork {
    genesis: Genesis,
    identities: Vec<SigningKey>,
}

/// The mesh of one channel of validator 0.
struct Endpoint {
    roster: Arc<PeerRoster>,
    peer_addresses: PeerAddresses,
    address: String,
    mesh: Mesh,
    other_mesh: Mesh,
    disconnects: IntCounter,
}

impl Handshaker {
    pub(super) fn from_genesis(genesis: &Genesis, index: MemberId, identity: &SigningKey) -> Self {
        let configuration = Arc::new(Configuration::from_genesis(genesis));
        let roster = PeerRoster::new(configuration, index, vec![identity.clone()]);
        Self::new(genesis.to_network().id, Arc::new(roster))
    }

    pub(super) async fn connect(
        &self,
        socket: TcpStream,
        peer: MemberId,
        channel: Channel,
    ) -> anyhow::Result<Connection> {
        let stream = self
            .authenticate_peer(socket, peer, Purpose::Link(Route::Direct))
            .await?;
        self.open_channel(stream, peer, channel, Route::Direct)
            .await
    }
}

impl TestNetwork {
    fn new(seed: u8) -> Self {
        let (genesis, keys) =
            Genesis::deal::<Bls>(VALIDATOR_COUNT, 3, Parameters::default(), [seed; 32]);
        let identities = keys.identities;
        Self {
            genesis,
            identities,
        }
    }

    fn create_handshaker(&self, index: u16) -> Handshaker {
        let identity = &self.identities[usize::from(index)];
        Handshaker::from_genesis(&self.genesis, MemberId(index), identity)
    }

    /// Starts validator `index`, which dials the validators in `addresses`.
    async fn start_endpoint(&self, index: u16, channel: Channel, addresses: &[String]) -> Endpoint {
        let max_tunnels = crate::descriptors::get_max_tunnels();
        (self.start_limited_endpoint(index, channel, addresses, max_tunnels)).await
    }

    async fn start_limited_endpoint(
        &self,
        index: u16,
        channel: Channel,
        addresses: &[String],
        max_tunnels: usize,
    ) -> Endpoint {
        let (metrics, network) = (Metrics::new().unwrap(), self.genesis.to_network());
        let [(mut control, control_handle), (mut bulk, bulk_handle)] =
            [Channel::Control, Channel::Bulk]
                .map(|c| Mesh::new(c, &network, metrics.get_traffic_metrics(c)).unwrap());
        control.share_copy_queues(&mut bulk);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let setup = ConnectorSetup {
            handshaker: self.create_handshaker(index),
            registry: Arc::new(Registry::new(VALIDATOR_COUNT)),
            meshes: [control_handle, bulk_handle],
            get_delay_bound: Box::new(|| TIMEOUT / 8),
            max_tunnels,
        };
        let roster = setup.handshaker.roster.clone();
        let peer_addresses = Connector::spawn(setup, listener, addresses, &metrics);
        let (mesh, other_mesh) = match channel {
            Channel::Control => (control, bulk),
            Channel::Bulk => (bulk, control),
        };
        Endpoint {
            roster,
            peer_addresses,
            address,
            mesh,
            other_mesh,
            disconnects: metrics.get_traffic_metrics(channel).disconnects,
        }
    }

    /// Returns a batch whose encoded message has exactly `message_bytes`.
    fn create_batch(&self, message_bytes: usize) -> Envelope {
        let create_message = |transfers| {
            let id = BatchId {
                lane: ValidatorIndex(1),
                index: 1,
                digest: Digest::ZERO,
            };
            Envelope::new(
                0,
                Message::Batch(Arc::new(Batch {
                    parent_index: 0,
                    id,
                    parent: Digest::ZERO,
                    transfers,
                })),
            )
        };
        let key = &self.identities[0];
        let create_transfer = |memo_bytes| {
            let fields = TransferFields {
                id: TransferId::new(1, &[0; 10]),
                sender: key.public_key(),
                receiver: key.public_key(),
                amount: 1,
                currency: "EUR".parse().unwrap(),
                memo: vec![0; memo_bytes],
            };
            fields.sign(&self.genesis.to_network(), key).unwrap()
        };
        let list_bytes = message_bytes - encode(&create_message(TransferList::default())).len();
        let unit = create_transfer(2000);
        let unit_bytes = unit.to_bytes().len();
        let last = create_transfer(2000 + list_bytes % unit_bytes);
        let units = std::iter::repeat_n(unit.to_ref(), list_bytes / unit_bytes - 1);
        create_message(units.chain([last.to_ref()]).collect())
    }
}

impl Endpoint {
    async fn connect(
        &self,
        handshaker: &Handshaker,
        channel: Channel,
    ) -> anyhow::Result<Connection> {
        let socket = TcpStream::connect(&self.address).await?;
        handshaker.connect(socket, MemberId(0), channel).await
    }

    /// Runs one turn. A malformed message is `None`.
    fn run_turn(&mut self) -> Vec<(u16, Option<Envelope>)> {
        let mut inputs = Vec::new();
        self.other_mesh
            .wait(Duration::ZERO, Duration::ZERO)
            .unwrap();
        self.other_mesh
            .receive(|_| panic!("an input arrived on the other channel"));
        self.other_mesh.flush();
        self.mesh
            .wait(Duration::from_millis(5), Duration::ZERO)
            .unwrap();
        self.mesh.receive(|input| match input {
            Input::Message { from, message } => inputs.push((from.member.0, Some(message))),
            Input::Malformed { from } => inputs.push((from.member.0, None)),
            _ => unreachable!(),
        });
        self.mesh.flush();
        inputs
    }

    fn receive_inputs(&mut self, count: usize) -> Vec<(u16, Option<Envelope>)> {
        let (mut inputs, deadline) = (Vec::new(), Instant::now() + TIMEOUT);
        while inputs.len() < count {
            assert!(
                Instant::now() < deadline,
                "received {} inputs",
                inputs.len()
            );
            inputs.extend(self.run_turn());
        }
        inputs
    }
}

fn create_ready(view: u64) -> Envelope {
    Envelope::new(0, Message::Ready(View(view)))
}

fn spawn_writer(mut connection: Connection, bytes: Vec<u8>) {
    tokio::spawn(async move {
        // The other end closes the connection in the tests of oversized frames.
        let _ = connection.stream.write_all(&bytes).await;
        let _ = connection.stream.flush().await;
        std::future::pending::<()>().await;
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn handshake_names_each_mismatch() {
    let network = TestNetwork::new(1);
    let endpoint = network.start_endpoint(0, Channel::Control, &[]).await;
    let expect_error = async |handshaker: Handshaker, expected: &str| {
        let error = endpoint
            .connect(&handshaker, Channel::Control)
            .await
            .err()
            .unwrap();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    };
    expect_error(TestNetwork::new(2).create_handshaker(1), "another network").await;

    let mut outsider = TestNetwork::new(1);
    outsider.identities[1] = SigningKey::from_seed([9; 32]);
    expect_error(
        outsider.create_handshaker(1),
        "does not list this validator",
    )
    .await;

    let mut other_genesis = TestNetwork::new(1);
    other_genesis.genesis.parameters.block_interval_ms += 1;
    expect_error(other_genesis.create_handshaker(1), "another genesis").await;

    let mut other_version = network.create_handshaker(1);
    let version = *other_version.versions.end();
    other_version.versions = version + 1..=version + 2;
    expect_error(other_version, "wire format version").await;

    let mut newer_build = network.create_handshaker(1);
    newer_build.versions = version..=version + 2;
    assert!(
        endpoint
            .connect(&newer_build, Channel::Control)
            .await
            .is_ok()
    );

    let socket = TcpStream::connect(&endpoint.address).await.unwrap();
    let handshaker = network.create_handshaker(1);
    let result = handshaker
        .connect(socket, MemberId(2), Channel::Control)
        .await;
    assert!(
        result
            .err()
            .unwrap()
            .to_string()
            .contains("belongs to validator 0")
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn largest_frame_passes_and_longer_ones_are_refused() {
    let network = TestNetwork::new(1);
    let mut endpoint = network.start_endpoint(0, Channel::Bulk, &[]).await;
    let limit = Channel::Bulk.get_max_message_bytes();
    let largest = network.create_batch(limit);
    let cases = [
        (frame::encode_frame(&largest).to_vec(), Some(largest)),
        (
            frame::encode_frame(&network.create_batch(limit + 1)).to_vec(),
            None,
        ),
        (u32::MAX.to_le_bytes().to_vec(), None),
        (vec![1, 0, 0, 0, 0xff], None),
        (frame::encode_frame(&create_ready(1)).to_vec(), None),
    ];
    for (bytes, expected) in cases {
        let connection = endpoint
            .connect(&network.create_handshaker(1), Channel::Bulk)
            .await;
        spawn_writer(connection.unwrap(), bytes);
        assert!(endpoint.receive_inputs(1) == [(1, expected)]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flooding_peer_gets_one_bounded_read_per_turn() {
    let network = TestNetwork::new(1);
    let mut endpoint = network.start_endpoint(0, Channel::Control, &[]).await;
    let frame = frame::encode_frame(&create_ready(1));
    let flooder = endpoint
        .connect(&network.create_handshaker(1), Channel::Control)
        .await;
    spawn_writer(flooder.unwrap(), frame.repeat(10_000_000));
    endpoint.receive_inputs(10_000);

    let honest = endpoint
        .connect(&network.create_handshaker(2), Channel::Control)
        .await;
    spawn_writer(honest.unwrap(), frame.to_vec());
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let inputs = endpoint.run_turn();
        // One read of 8 KiB can complete a TLS record of 16 KiB.
        assert!(inputs.len() * frame.len() <= 24 * 1024);
        assert!(Instant::now() < deadline);
        if inputs.iter().any(|(from, _)| *from == 2) {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_peer_misses_messages_but_gets_the_others_whole_and_in_order() {
    let network = TestNetwork::new(1);
    let mut receiver = network.start_endpoint(0, Channel::Control, &[]).await;
    let addresses = [receiver.address.clone()];
    let mut sender = network
        .start_endpoint(1, Channel::Control, &addresses)
        .await;
    let deadline = Instant::now() + TIMEOUT;
    while receiver.run_turn().is_empty() {
        assert!(Instant::now() < deadline);
        sender.mesh.send(Destination::All, &create_ready(0));
        sender.run_turn();
    }

    let messages = (1..=200_000).map(create_ready);
    messages.for_each(|message| sender.mesh.send(Destination::All, &message));
    let queued_count = crate::MIB / frame::encode_frame(&create_ready(0)).len();
    let mut received = Vec::new();
    while received.len() < queued_count {
        assert!(Instant::now() < deadline);
        sender.run_turn();
        let messages = receiver
            .run_turn()
            .into_iter()
            .map(|(_, message)| message.unwrap());
        received.extend(messages.filter(|message| *message != create_ready(0)));
    }
    let expected = (1..=queued_count as u64).map(create_ready);
    assert!(received.into_iter().eq(expected));
}

/// Sends `count` answers of 1 MiB to a validator that allows a peer 1.5 MB/s, and returns their time.
async fn measure_answers(count: usize, is_requested: bool) -> Duration {
    let network = TestNetwork::new(1);
    let mut endpoint = network.start_endpoint(0, Channel::Bulk, &[]).await;
    let mut configuration = Configuration::from_genesis(&network.genesis);
    configuration.change.set_data_budget(1_000_000);
    endpoint.mesh.enter_epoch(&configuration);
    let handshaker = network.create_handshaker(1);
    let _control = (endpoint.connect(&handshaker, Channel::Control).await).unwrap();
    let bulk = endpoint.connect(&handshaker, Channel::Bulk).await.unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while endpoint.other_mesh.get_link(1).is_none() {
        assert!(
            Instant::now() < deadline,
            "the control channel did not open"
        );
        endpoint.run_turn();
    }
    let Message::Batch(batch) = network.create_batch(1 << 20).message else {
        unreachable!();
    };
    let request = Envelope::new(
        0,
        Message::GetBatch {
            id: batch.id,
            base_index: batch.id.index,
        },
    );
    for _ in 0..count * usize::from(is_requested) {
        (endpoint.other_mesh).send(Destination::Peer(MemberId(1)), &request);
    }
    let answer = frame::encode_frame(&Envelope::new(
        0,
        Message::FetchedBatch {
            batch,
            ancestors: Vec::new(),
        },
    ));
    let started_at = Instant::now();
    spawn_writer(bulk, answer.repeat(count));
    endpoint.receive_inputs(count);
    started_at.elapsed()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unrequested_answer_delays_the_next_read() {
    assert!(measure_answers(2, false).await > Duration::from_secs(3));
}

/// At the peer's rate, these answers would take longer than `TIMEOUT`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requested_answers_do_not_count_toward_the_rate_limit() {
    assert!(measure_answers(100, true).await < TIMEOUT);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peers_that_flood_together_share_one_bulk_limit() {
    let network = TestNetwork::new(1);
    let mut endpoint = network.start_endpoint(0, Channel::Bulk, &[]).await;
    let mut configuration = Configuration::from_genesis(&network.genesis);
    configuration.change.set_data_budget(4_000_000);
    endpoint.mesh.enter_epoch(&configuration);
    let frame = frame::encode_frame(&network.create_batch(100_000));
    let started_at = Instant::now();
    for peer in 1..4 {
        let handshaker = network.create_handshaker(peer);
        let connection = endpoint.connect(&handshaker, Channel::Bulk).await;
        spawn_writer(connection.unwrap(), frame.repeat(120));
    }
    endpoint.receive_inputs(360);
    // A peer's own limit passes its 12 MB within 1 s. Its guarantee of 2.25 MB/s takes over 3 s.
    let elapsed = started_at.elapsed();
    assert!(elapsed > Duration::from_secs(2), "elapsed={elapsed:?}");
}

/// Returns validator 0's control mesh, and validator 1's connection to it.
async fn connect_control() -> (Endpoint, Connection) {
    let network = TestNetwork::new(1);
    let endpoint = network.start_endpoint(0, Channel::Control, &[]).await;
    let handshaker = network.create_handshaker(1);
    let connection = endpoint.connect(&handshaker, Channel::Control).await;
    (endpoint, connection.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_frames_before_a_close_are_delivered_and_a_truncated_one_is_not() {
    let frame = frame::encode_frame(&create_ready(1));
    for sends_close_notify in [true, false] {
        let (mut endpoint, mut connection) = connect_control().await;
        let bytes = [&frame[..], &frame[..frame.len() - 1]].concat();
        connection.stream.write_all(&bytes).await.unwrap();
        connection.stream.flush().await.unwrap();
        if sends_close_notify {
            connection.stream.shutdown().await.unwrap();
        } else {
            drop(connection);
        }
        let (mut inputs, deadline) = (Vec::new(), Instant::now() + TIMEOUT);
        while endpoint.disconnects.get() == 0 {
            assert!(Instant::now() < deadline);
            inputs.extend(endpoint.run_turn());
        }
        assert_eq!(inputs, [(1, Some(create_ready(1)))]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_member_is_disconnected_unheard_and_then_refused() {
    let (mut endpoint, mut connection) = connect_control().await;
    let frame = frame::encode_frame(&create_ready(1));
    connection.stream.write_all(&frame).await.unwrap();
    connection.stream.flush().await.unwrap();
    endpoint.receive_inputs(1);

    let network = TestNetwork::new(1);
    let mut configuration = Configuration::from_genesis(&network.genesis);
    configuration.change.members.remove(1);
    endpoint.roster.set_table(Arc::new(PeerTable {
        configuration: Arc::new(configuration),
        non_member_peers: Vec::new(),
    }));
    spawn_writer(connection, frame.to_vec());
    let deadline = Instant::now() + TIMEOUT;
    while endpoint.disconnects.get() == 0 {
        assert!(Instant::now() < deadline);
        assert_eq!(endpoint.run_turn(), []);
    }
    let result = endpoint
        .connect(&network.create_handshaker(1), Channel::Control)
        .await;
    assert!(format!("{:#}", result.err().unwrap()).contains("does not list this validator"));
}

/// rustls updates its keys after 2^24 records, and the other end must answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_pass_in_both_directions_after_key_updates() {
    let (mut endpoint, mut connection) = connect_control().await;
    for view in 1..=40 {
        let message = create_ready(view);
        let frame = frame::encode_frame(&message);
        let TlsStream::Client(stream) = &mut connection.stream else {
            unreachable!();
        };
        stream.get_mut().1.refresh_traffic_keys().unwrap();
        stream.write_all(&frame).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(endpoint.receive_inputs(1), [(1, Some(message.clone()))]);

        endpoint.mesh.send(Destination::All, &message);
        endpoint.run_turn();
        let mut received = vec![0; frame.len()];
        let read = tokio::time::timeout(TIMEOUT, stream.read_exact(&mut received));
        read.await.unwrap().unwrap();
        assert_eq!(received, frame);
    }
}

/// epoll keeps a closed descriptor's registration while a duplicate of it is open.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_link_is_deregistered() {
    let network = TestNetwork::new(1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
    let accepted = listener.accept().await.unwrap().0;
    let duplicate = socket2::SockRef::from(&accepted).try_clone().unwrap();
    let [acceptor, dialer] = [0, 1].map(|index| network.create_handshaker(index));
    let (accepted, _dialed) = tokio::join!(
        acceptor.accept(accepted, async {}),
        dialer.connect(socket.unwrap(), MemberId(0), Channel::Control)
    );
    let peer = MemberId(1);
    let registration = Registry::new(2).register(
        peer,
        Channel::Control,
        registry::Candidate::new_direct(0, true),
    );
    let Inbound::Link(Connection {
        stream, admission, ..
    }) = accepted.unwrap()
    else {
        panic!("expected a link")
    };
    let link = link::Link::new(
        stream,
        Channel::Control,
        Route::Direct,
        registration.unwrap(),
        admission,
    );
    let metrics = Metrics::new()
        .unwrap()
        .get_traffic_metrics(Channel::Control);
    let (mut mesh, handle) =
        Mesh::new(Channel::Control, &network.genesis.to_network(), metrics).unwrap();
    handle.attach(peer, link.unwrap());
    mesh.wait(Duration::ZERO, Duration::ZERO).unwrap();

    let inode = format!("ino:{:x} ", rustix::fs::fstat(&duplicate).unwrap().st_ino);
    let is_registered = || {
        let files = std::fs::read_dir("/proc/self/fdinfo").unwrap();
        let mut texts = files.filter_map(|file| std::fs::read_to_string(file.ok()?.path()).ok());
        texts.any(|text| text.contains(&inode))
    };
    assert!(is_registered());
    duplicate.shutdown(std::net::Shutdown::Read).unwrap();
    mesh.receive(|_| {});
    assert!(!is_registered());
}

/// Returns the control endpoints of validators 1 and 0, with both of their links open.
async fn connect_endpoints(network: &TestNetwork) -> (Endpoint, Endpoint) {
    let mut receiver = network.start_endpoint(0, Channel::Control, &[]).await;
    let addresses = [receiver.address.clone()];
    let mut sender = network
        .start_endpoint(1, Channel::Control, &addresses)
        .await;
    let deadline = Instant::now() + TIMEOUT;
    while sender.other_mesh.get_link(0).is_none() || receiver.other_mesh.get_link(1).is_none() {
        assert!(Instant::now() < deadline, "the bulk channel did not open");
        assert_eq!((sender.run_turn(), receiver.run_turn()), (vec![], vec![]));
    }
    (sender, receiver)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn echoes_are_exact_after_a_full_queue_has_dropped_reports() {
    let (mut sender, mut receiver) = connect_endpoints(&TestNetwork::new(1)).await;
    let create_report = |number: u64| {
        let create_ids = |index: u64| {
            let roots = (0..200).map(|lane| BatchId::create_root(ValidatorIndex(lane)));
            Vec::from_iter(roots.map(|root| BatchId { index, ..root }))
        };
        let mut compact = CompactStatements::default();
        for id in create_ids(number) {
            compact.available.push_position(&id);
            let checksum = compact.checksum.get_or_insert_default();
            checksum.toggle_digest(&compact.key, &id.digest);
        }
        let report = Report {
            number: Some(number),
            held: create_ids(number + 1),
            available: Vec::new(),
            compact: Some(compact),
        };
        Envelope::new(0, Message::Report(Arc::new(report)))
    };
    let mut exchange_reports = |numbers: std::ops::Range<u64>| {
        for number in numbers.clone() {
            sender.mesh.send(Destination::All, &create_report(number));
        }
        sender.mesh.send(Destination::All, &create_ready(1));
        let (mut inputs, deadline) = (Vec::new(), Instant::now() + TIMEOUT);
        while (inputs.pop_if(|input| *input == (1, Some(create_ready(1))))).is_none() {
            assert!(Instant::now() < deadline, "`Ready` did not arrive");
            sender.run_turn();
            inputs.extend(receiver.run_turn());
        }
        for (number, input) in numbers.zip(&inputs) {
            assert!(
                *input == (1, Some(create_report(number))),
                "report {number} differs"
            );
        }
        inputs.len()
    };
    assert!((100..200).contains(&exchange_reports(0..200)));
    assert_eq!(exchange_reports(200..210), 10);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_stop_while_the_bulk_link_is_loaded_in_both_directions() {
    let (mut sender, mut receiver) = connect_endpoints(&TestNetwork::new(1)).await;
    (sender.mesh.get_link(0).unwrap().loss).record_count(Instant::now(), 1);
    for (received_bytes, expects_copies) in [(0, true), (1 << 30, false)] {
        // Each check of a link resets its counts. Three of the control link span one of the bulk link.
        for _ in 0..3 {
            sender.mesh.get_link(0).unwrap().load.sent_bytes = 1 << 30;
            while sender.mesh.get_link(0).unwrap().load.sent_bytes >= 1 << 30 {
                let load = &mut sender.other_mesh.get_link(0).unwrap().load;
                (load.sent_bytes, load.received_bytes) = (1 << 30, received_bytes);
                assert_eq!((sender.run_turn(), receiver.run_turn()), (vec![], vec![]));
            }
        }
        let loss = &sender.mesh.get_link(0).unwrap().loss;
        assert_eq!(loss.is_lossy(Instant::now()), expects_copies);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_replace_delayed_messages_only_after_a_loss() {
    let (mut sender, mut receiver) = connect_endpoints(&TestNetwork::new(1)).await;
    // A link that does not write stands for a connection that waits for a retransmission.
    let mut exchange_messages = |lost_count, is_blocked, sent: &[u64], expected: &[u64]| {
        let link = sender.mesh.get_link(0).unwrap();
        link.loss.record_count(Instant::now(), lost_count);
        link.is_write_blocked = is_blocked;
        for view in sent {
            sender.mesh.send(Destination::All, &create_ready(*view));
        }
        sender.mesh.flush();
        sender.other_mesh.flush();
        let expected: Vec<_> = (expected.iter())
            .map(|view| (1, Some(create_ready(*view))))
            .collect();
        assert_eq!(receiver.receive_inputs(expected.len()), expected);
        assert!((0..10).all(|_| receiver.run_turn().is_empty()));
    };
    exchange_messages(0, true, &[1], &[]);
    exchange_messages(0, false, &[2], &[1, 2]);
    exchange_messages(1, true, &[3, 4], &[3, 4]);
    exchange_messages(1, false, &[5], &[5]);
    let (deadline, after_trial) = (
        Instant::now() + TIMEOUT,
        Instant::now() + Duration::from_secs(20),
    );
    while !sender.mesh.get_link(0).unwrap().loss.is_lossy(after_trial) {
        assert!(
            Instant::now() < deadline,
            "the receiver did not announce the useful copies"
        );
        assert_eq!((sender.run_turn(), receiver.run_turn()), (vec![], vec![]));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_are_malformed_if_truncated_or_on_the_control_channel() {
    let network = TestNetwork::new(1);
    let mut endpoint = network.start_endpoint(0, Channel::Control, &[]).await;
    let handshaker = network.create_handshaker(1);
    for channel in [Channel::Control, Channel::Bulk] {
        let connection = endpoint.connect(&handshaker, channel).await.unwrap();
        spawn_writer(connection, frame::encode_copies_frame(&[0xff; 24]).to_vec());
        assert_eq!(endpoint.receive_inputs(1), [(1, None)]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rerouted_link_delivers_its_last_messages_unless_the_peer_has_restarted() {
    let (direct, relayed) = (Route::Direct, Route::Relayed(MemberId(2)));
    for (routes, has_restarted) in [
        ([relayed, direct], false),
        ([direct, relayed], false),
        ([relayed, direct], true),
    ] {
        let network = TestNetwork::new(1);
        let mut endpoint = network.start_endpoint(0, Channel::Control, &[]).await;
        let encode_ready = |view| frame::encode_frame(&create_ready(view));
        let (mut handshaker, mut streams) = (network.create_handshaker(1), Vec::new());
        for route in routes {
            let socket = TcpStream::connect(&endpoint.address).await.unwrap();
            let stream = handshaker.authenticate_peer(socket, MemberId(0), Purpose::Link(route));
            let run_turns = async {
                loop {
                    endpoint.run_turn();
                    tokio::task::yield_now().await;
                }
            };
            let stream =
                tokio::select! { stream = stream => stream.unwrap(), never = run_turns => never };
            let connection = handshaker.open_channel(stream, MemberId(0), Channel::Control, route);
            let mut stream = connection.await.unwrap().stream;
            stream.write_all(&encode_ready(1)).await.unwrap();
            endpoint.receive_inputs(1);
            streams.push(stream);
            // This passes a check of the links, and the window of a simultaneous dial.
            let deadline = Instant::now() + Duration::from_secs(1);
            while Instant::now() < deadline {
                endpoint.run_turn();
            }
            if has_restarted {
                handshaker = network.create_handshaker(1);
            }
        }
        // It fails if the listener's reset arrives first.
        let _ = streams[0].write_all(&encode_ready(2)).await;
        streams[1].write_all(&encode_ready(3)).await.unwrap();
        let inputs = endpoint.receive_inputs(if has_restarted { 1 } else { 2 });
        assert_eq!(inputs.contains(&(1, Some(create_ready(2)))), !has_restarted);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_opens_tunnels_only_to_its_neighbors() {
    let network = TestNetwork::new(1);
    let target = network.start_endpoint(0, Channel::Control, &[]).await;
    let relay = network
        .start_endpoint(
            2,
            Channel::Control,
            &[
                target.address.clone(),
                target.address.clone(),
                String::new(),
                target.address.clone(),
            ],
        )
        .await;
    let handshaker = network.create_handshaker(1);
    let is_confirmed = async |request: (u16, u8)| {
        let socket = TcpStream::connect(&relay.address).await.unwrap();
        let mut stream = handshaker
            .authenticate_peer(socket, MemberId(2), Purpose::Tunnel)
            .await
            .unwrap();
        stream.write_all(&encode(&request)).await.unwrap();
        stream.read_u8().await.is_ok()
    };
    let deadline = Instant::now() + TIMEOUT;
    while !is_confirmed((0, 0)).await {
        assert!(Instant::now() < deadline);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    for request in [(0, 2), (1, 0), (2, 0), (3, 0), (u16::MAX, 0)] {
        assert!(!is_confirmed(request).await, "{request:?}");
    }
}

/// Validator 2, whose two slots hold control tunnels from validator 1 to 0.
struct FullRelay {
    network: TestNetwork,
    _target: Endpoint,
    relay: Endpoint,
    tunnels: Vec<TlsStream<TcpStream>>,
}

impl FullRelay {
    async fn start() -> Self {
        let network = TestNetwork::new(1);
        let target = network.start_endpoint(0, Channel::Control, &[]).await;
        let addresses = [target.address.clone()];
        let mut full = Self {
            relay: (network.start_limited_endpoint(2, Channel::Control, &addresses, 2)).await,
            network,
            _target: target,
            tunnels: Vec::new(),
        };
        let deadline = Instant::now() + TIMEOUT;
        while full.tunnels.len() < 2 {
            assert!(Instant::now() < deadline);
            full.tunnels.extend(full.open_tunnel(1, 0, false).await);
            // The relay takes two requests a second.
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        full
    }

    async fn open_stream(&self, requester: u16) -> TlsStream<TcpStream> {
        let socket = TcpStream::connect(&self.relay.address).await.unwrap();
        let handshaker = self.network.create_handshaker(requester);
        let handshake = handshaker.authenticate_peer(socket, MemberId(2), Purpose::Tunnel);
        handshake.await.unwrap()
    }

    async fn open_tunnel(
        &self,
        requester: u16,
        target: u16,
        is_bulk: bool,
    ) -> Option<TlsStream<TcpStream>> {
        let mut stream = self.open_stream(requester).await;
        stream.write_all(&encode(&(target, is_bulk))).await.unwrap();
        stream.read_u8().await.ok().map(|_| stream)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_relay_evicts_a_tunnel_only_for_a_valid_request() {
    let mut full = FullRelay::start().await;
    // The check of an address names no target.
    drop(full.open_stream(3).await);
    assert!(full.open_tunnel(3, u16::MAX, false).await.is_none());
    let closure = tokio::time::timeout(Duration::from_millis(500), full.tunnels[1].read_u8());
    assert!(closure.await.is_err(), "the relay has evicted a tunnel");
    assert!(full.open_tunnel(3, 0, false).await.is_some());
    assert!(full.tunnels[1].read_u8().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn known_issue_control_tunnels_leave_a_slot_for_a_bulk_tunnel() {
    let full = FullRelay::start().await;
    assert!(full.open_tunnel(1, 0, true).await.is_some(), "known issue");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listener_returns_padding_at_a_limited_rate() {
    let network = TestNetwork::new(1);
    let listener = network.start_endpoint(0, Channel::Control, &[]).await;
    let handshaker = network.create_handshaker(1);
    let open_stream = async |_| {
        let socket = TcpStream::connect(&listener.address).await.unwrap();
        let purpose = Purpose::Link(Route::Direct);
        (handshaker
            .authenticate_peer(socket, MemberId(0), purpose)
            .await)
            .unwrap()
    };
    let mut streams = futures::future::join_all((0..50).map(open_stream)).await;
    let exchanges = streams.iter_mut().map(handshake::exchange_padding);
    let results = futures::future::join_all(exchanges).await;
    let passed_count = results.iter().flatten().count();
    assert!(
        (4..50).contains(&passed_count),
        "passed_count={passed_count}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tunnel_opens_while_no_shared_permit_is_free() {
    let network = TestNetwork::new(1);
    let mut target = network.start_endpoint(0, Channel::Control, &[]).await;
    let mut relay = network
        .start_endpoint(1, Channel::Control, &[target.address.clone()])
        .await;
    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [
        silent_listener.local_addr().unwrap().to_string(),
        relay.address.clone(),
    ];
    let mut requester = network
        .start_limited_endpoint(2, Channel::Control, &addresses, 0)
        .await;
    let deadline = Instant::now() + TIMEOUT * 2;
    while requester.mesh.get_link(0).is_none() {
        assert!(Instant::now() < deadline, "no tunnel has opened");
        for endpoint in [&mut target, &mut relay, &mut requester] {
            endpoint.run_turn();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_confirms_no_tunnel_to_an_address_without_the_targets_key() {
    let network = TestNetwork::new(1);
    let service = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [String::new(), service.local_addr().unwrap().to_string()];
    let mut relay = network
        .start_endpoint(0, Channel::Control, &addresses)
        .await;
    // The target's inbound links make it a neighbor, and end the relay's own dials.
    let (target, mut links) = (network.create_handshaker(1), Vec::new());
    for channel in [Channel::Bulk, Channel::Control] {
        links.push(relay.connect(&target, channel).await.unwrap());
    }
    spawn_writer(
        links.pop().unwrap(),
        frame::encode_frame(&create_ready(1)).to_vec(),
    );
    relay.receive_inputs(1);
    let socket = TcpStream::connect(&relay.address).await.unwrap();
    let requester = network.create_handshaker(2);
    let handshake = requester.authenticate_peer(socket, MemberId(0), Purpose::Tunnel);
    let mut stream = handshake.await.unwrap();
    stream.write_all(&encode(&(1_u16, false))).await.unwrap();
    // The relay keeps trying to authenticate the service, and closes each attempt that fails.
    let refuse_handshakes = async {
        for _ in 0..8 {
            drop(service.accept().await.unwrap());
        }
    };
    tokio::select! {
        answer = stream.read_u8() => panic!("the relay answered {answer:?}"),
        () = refuse_handshakes => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn configured_address_is_dialed_beside_an_outdated_record() {
    let network = TestNetwork::new(1);
    let outdated = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = network.start_endpoint(0, Channel::Control, &[]).await;
    let records = [(MemberId(1), outdated.local_addr().unwrap().to_string())];
    (endpoint.peer_addresses).set_published(records.into(), Default::default());
    (endpoint.peer_addresses).update_all(&[String::new(), peer.local_addr().unwrap().to_string()]);
    for listener in [outdated, peer] {
        (tokio::time::timeout(TIMEOUT, listener.accept())
            .await
            .unwrap())
        .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_from_before_the_first_link_arrives_first() {
    let network = TestNetwork::new(1);
    let mut receiver = network.start_endpoint(0, Channel::Control, &[]).await;
    let addresses = [receiver.address.clone()];
    let mut sender = network
        .start_endpoint(1, Channel::Control, &addresses)
        .await;
    sender.mesh.send(Destination::All, &create_ready(1));
    while sender.mesh.get_link(0).is_none() {
        sender.run_turn();
    }
    sender.mesh.send(Destination::All, &create_ready(2));
    sender.run_turn();
    assert_eq!(receiver.receive_inputs(1)[0], (1, Some(create_ready(1))));
}

/// Validator 0 dials validator 1 at the address of `victim_index`.
async fn check_backoff_of_wrong_address(victim_index: u16) {
    let network = TestNetwork::new(1);
    let [handshaker, victim] = [0, victim_index].map(|index| network.create_handshaker(index));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let names = [listener.local_addr().unwrap().to_string()];
    let (purpose, get_delay_bound) = (Purpose::Link(Route::Direct), || TIMEOUT / 8);
    let mut dialer =
        dialer::Dialer::new(&handshaker, MemberId(1), &names, purpose, &get_delay_bound);
    let accept_handshakes = async {
        let started_at = Instant::now();
        for _ in 0..3 {
            let (socket, _) = listener.accept().await.unwrap();
            assert!(victim.accept(socket, async {}).await.is_err());
        }
        started_at.elapsed()
    };
    tokio::select! {
        _ = dialer.open_stream() => panic!("the wrong validator was accepted"),
        elapsed = accept_handshakes => assert!(elapsed >= Duration::from_secs(3), "{elapsed:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn address_of_another_validator_is_dialed_ever_less_often() {
    check_backoff_of_wrong_address(2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn own_address_is_dialed_ever_less_often() {
    check_backoff_of_wrong_address(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stall_of_the_mesh_thread_loses_no_message() {
    let network = TestNetwork::new(1);
    let mut receiver = network.start_endpoint(0, Channel::Control, &[]).await;
    let mut addresses = vec![receiver.address.clone()];
    let mut relay = network
        .start_endpoint(1, Channel::Control, &addresses)
        .await;
    addresses.push(relay.address.clone());
    let mut sender = network
        .start_endpoint(2, Channel::Control, &addresses)
        .await;
    let run_turns = |endpoints: &mut [&mut Endpoint], duration| {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            endpoints
                .iter_mut()
                .for_each(|endpoint| drop(endpoint.run_turn()));
        }
    };
    // It is above the time that makes a link delayed, and below the time that closes it.
    let stall_time = Duration::from_secs(2);
    run_turns(&mut [&mut receiver, &mut relay, &mut sender], stall_time);
    let get_address = |sender: &mut Endpoint| {
        sender
            .mesh
            .get_link(0)
            .unwrap()
            .socket
            .local_addr()
            .unwrap()
    };
    let expected_address = get_address(&mut sender);
    (sender.mesh).send(Destination::Peer(MemberId(0)), &create_ready(1));
    run_turns(&mut [&mut relay, &mut sender], stall_time);
    let has_kept_route = get_address(&mut sender) == expected_address;
    (sender.mesh).send(Destination::Peer(MemberId(0)), &create_ready(2));
    sender.run_turn();
    let mut inputs = receiver.receive_inputs(1);
    (0..20).for_each(|_| inputs.extend(receiver.run_turn()));
    assert!(
        inputs.contains(&(2, Some(create_ready(1)))),
        "inputs={inputs:?}"
    );
    assert!(has_kept_route);
}
