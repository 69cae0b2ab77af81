//! One validator of Commonware's threshold Simplex on loopback, for `baseline/measure-simplex`.
//!
//! A block is a random digest with no body. Every key derives from a fixed seed, so this is only a benchmark.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use clap::Parser;
use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Config, Engine, Floor, ForwardPolicy, Plan, SkipBudget, SkipPolicy,
        elector::{Random, RandomVersion},
        scheme::bls12381_threshold::vrf,
        types::{Activity, Context},
    },
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{
    ChaCha20Poly1305, Sha256,
    bls12381::primitives::variant::MinSig,
    ed25519::{PrivateKey, PublicKey},
    sha256::Digest,
};
use commonware_p2p::{Address, AddressableManager, authenticated::lookup};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Clock, Quota, Runner, Spawner, Supervisor, buffer::paged::CacheRef, tokio,
};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZDuration, NZU16, NZU32, NZUsize, channel::oneshot, ordered::Map};
use rand::{SeedableRng, rngs::StdRng};

type Scheme = vrf::Scheme<PublicKey, MinSig>;

const NAMESPACE: &[u8] = b"baseline";
const PROPOSAL_DELAY: Duration = Duration::from_secs(1);
const MAX_MESSAGE_BYTES: u32 = 64 * 1024;

/// Runs one validator and prints each finalized view on its own line.
#[derive(Parser)]
struct Arguments {
    /// Number of validators.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    validators: u16,
    /// Index of this validator, below --validators.
    #[arg(long)]
    index: u16,
    /// Validator I listens on this port plus I.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1024..=64000))]
    base_port: u16,
    /// Directory of the vote journal.
    #[arg(long)]
    directory: PathBuf,
}

#[derive(Clone)]
struct Application {
    runtime: Arc<tokio::Context>,
}

impl Automaton for Application {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, _: Self::Context) -> oneshot::Receiver<Digest> {
        let (sender, receiver) = oneshot::channel();
        self.runtime.child("propose").spawn(|runtime| async move {
            runtime.sleep(PROPOSAL_DELAY).await;
            // The engine drops the receiver when the view ends first.
            let _ = sender.send(Digest::from(rand::random::<[u8; 32]>()));
        });
        receiver
    }

    async fn verify(&mut self, _: Self::Context, _: Digest) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        sender.send(true).expect("the receiver is in scope");
        receiver
    }
}

impl CertifiableAutomaton for Application {}

impl Relay for Application {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// The leader's vote carries the digest, and there is no body to send.
    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Application {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        if let Activity::Finalization(finalization) = activity {
            println!("{}", finalization.view().get());
        }
        Feedback::Ok
    }
}

fn get_address(arguments: &Arguments, index: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, arguments.base_port + index).into()
}

fn create_network_config(
    arguments: &Arguments,
    signer: PrivateKey,
) -> lookup::Config<commonware_stream::SakeCups<PrivateKey, ChaCha20Poly1305>> {
    let handshake = Sake {
        signer,
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::recommended(
        Cups::new(handshake, cups::Version::V1),
        NAMESPACE,
        get_address(arguments, arguments.index),
        NZUsize!(usize::from(arguments.validators)),
        MAX_MESSAGE_BYTES,
        NZUsize!(1024),
    );
    // All peers share one address, and the mesh has to be complete before the measurement starts.
    config.allow_private_ips = true;
    config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(1024));
    config.allowed_handshake_rate_per_subnet = Quota::per_second(NZU32!(1024));
    config.peer_connection_cooldown = Duration::from_secs(1);
    config.dial_frequency = Duration::from_millis(100);
    config
}

async fn run_validator(runtime: tokio::Context, arguments: Arguments) -> anyhow::Result<()> {
    let index = usize::from(arguments.index);
    let fixture = vrf::fixture::<MinSig, _>(
        &mut StdRng::seed_from_u64(0),
        NAMESPACE,
        arguments.validators.into(),
    );
    let network_config = create_network_config(&arguments, fixture.private_keys[index].clone());
    let (mut network, mut oracle) = lookup::Network::new(runtime.child("network"), network_config);
    let peers: Vec<(PublicKey, Address)> = (fixture.participants.iter().zip(0..))
        .map(|(key, peer_index)| (key.clone(), get_address(&arguments, peer_index).into()))
        .collect();
    oracle.track(0, Map::try_from(peers)?);
    let [votes, certificates, resolver] =
        [0, 1, 2].map(|channel| network.register(channel, Quota::per_second(NZU32!(32))));

    let application = Application {
        runtime: Arc::new(runtime.child("application")),
    };
    let config = Config {
        scheme: fixture.schemes[index].clone(),
        elector: Random::<Sha256>::new(RandomVersion::V1),
        blocker: oracle,
        automaton: application.clone(),
        relay: application.clone(),
        reporter: application,
        track_historical_votes: false,
        strategy: Sequential,
        partition: "votes".into(),
        mailbox_size: NZUsize!(1024),
        epoch: Epoch::new(0),
        floor: Floor::Genesis(Digest::from([0; 32])),
        replay_buffer: NZUsize!(1 << 20),
        write_buffer: NZUsize!(1 << 16),
        page_cache: CacheRef::new(NZU16!(4096), NZUsize!(256)),
        // Long timeouts keep a loaded machine from adding nullify votes to the cost of a view.
        leader_timeout: Duration::from_secs(8),
        certification_timeout: Duration::from_secs(10),
        timeout_retry: Duration::from_secs(5),
        view_retention: ViewDelta::new(10),
        skip: SkipPolicy::Enabled {
            timeout: Duration::from_secs(30),
            budget: SkipBudget::Participants,
        },
        fetch_timeout: NZDuration!(Duration::from_secs(2)),
        fetch_retry_delay: Duration::from_millis(100),
        forward: ForwardPolicy::Disabled,
    };
    drop(fixture);
    let engine = Engine::new(runtime.child("engine"), config);
    network.start();
    Ok(engine.start(votes, certificates, resolver).await?)
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    anyhow::ensure!(
        arguments.index < arguments.validators,
        "--index {} must be below --validators {}",
        arguments.index,
        arguments.validators
    );
    let config = tokio::Config::new().with_storage_directory(&arguments.directory);
    tokio::Runner::new(config).start(|runtime| run_validator(runtime, arguments))
}
