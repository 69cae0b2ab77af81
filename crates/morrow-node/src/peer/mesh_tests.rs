//! The listener of one validator of 150, while idle sockets and aborted handshakes compete.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use morrow_crypto::Bls;
use morrow_types::{Channel, Genesis, MemberId, Parameters, get_default_quorum};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{Connector, Handshaker, Mesh, Registry};
use crate::metrics::Metrics;

const TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const VALIDATOR_COUNT: usize = 150;
const CHANNELS: [Channel; 2] = [Channel::Control, Channel::Bulk];
const IDLE_COUNT: u64 = 200;
const ABORTED_COUNT: u64 = 1_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mesh_of_149_peers_completes_among_idle_sockets_and_aborted_handshakes() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let quorum = get_default_quorum(VALIDATOR_COUNT);
    let (genesis, keys) =
        Genesis::deal::<Bls>(VALIDATOR_COUNT, quorum, Parameters::default(), [1; 32]);
    let create_handshaker = |index: MemberId| {
        Handshaker::from_genesis(&genesis, index, &keys.identities[index.as_usize()])
    };
    let (metrics, network) = (Metrics::new().unwrap(), genesis.to_network());
    let [(_control, control_handle), (_bulk, bulk_handle)] =
        CHANNELS.map(|c| Mesh::new(c, &network, metrics.get_traffic_metrics(c)).unwrap());
    let registry = Arc::new(Registry::new(VALIDATOR_COUNT));
    let setup = super::ConnectorSetup {
        handshaker: create_handshaker(MemberId(0)),
        registry: registry.clone(),
        meshes: [control_handle, bulk_handle],
        get_delay_bound: Box::new(|| Duration::from_secs(1)),
        max_tunnels: crate::descriptors::get_max_tunnels(),
    };
    let listener =
        morrow_service::sockets::bind_listener("peer.listen", ([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    Connector::spawn(setup, listener, &[], &metrics);

    let connect = async || TcpStream::connect(address).await.unwrap();
    let _idle_sockets = join_all((0..IDLE_COUNT).map(|_| connect())).await;
    let abort_handshakes = async {
        for _ in 0..ABORTED_COUNT {
            let client_hello_prefix = b"\x16\x03\x01\x02\x00\x01";
            connect()
                .await
                .write_all(client_hello_prefix)
                .await
                .unwrap();
        }
    };
    let dial = async |peer| {
        let (handshaker, mut connections) = (create_handshaker(peer), Vec::new());
        while let Some(&channel) = CHANNELS.get(connections.len()) {
            match handshaker
                .connect(connect().await, MemberId(0), channel)
                .await
            {
                Ok(connection) => connections.push(connection),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
        connections
    };
    let peers = || (1..VALIDATOR_COUNT as u16).map(MemberId);
    let counters = metrics.get_listener_metrics("peer");
    let complete_mesh = async {
        let (_connections, ()) = tokio::join!(join_all(peers().map(dial)), abort_handshakes);
        while !peers().all(|peer| registry.is_connected(peer))
            || counters.failures.get() < IDLE_COUNT + ABORTED_COUNT
            || counters.pending.get() > 0
        {
            sleep(RETRY_DELAY).await;
        }
    };
    timeout(TIMEOUT, complete_mesh)
        .await
        .expect("the mesh completes and every bad socket is closed");
}
