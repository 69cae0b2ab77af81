//! The configured addresses of the peers.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use morrow_service::sockets::select_congestion_control;
use morrow_types::{MAX_MEMBER_IDS, MemberId};
use rand::seq::IteratorRandom;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::watch;

/// By member id, the address to dial. Open connections are authenticated, and outlast a change.
#[derive(Clone)]
pub struct PeerAddresses(Vec<watch::Sender<String>>);

/// Returns an address for every possible member. An empty one is not dialed.
fn pad_addresses(addresses: &[String]) -> impl Iterator<Item = String> {
    (0..MAX_MEMBER_IDS).map(|id| addresses.get(id).cloned().unwrap_or_default())
}

impl PeerAddresses {
    pub(super) fn new(addresses: &[String]) -> Self {
        Self(pad_addresses(addresses).map(watch::Sender::new).collect())
    }

    pub fn update_all(&self, addresses: &[String]) {
        for (sender, address) in self.0.iter().zip(pad_addresses(addresses)) {
            if *sender.borrow() != address {
                sender.send_replace(address);
            }
        }
    }

    pub(super) fn subscribe_to_address(&self, peer: MemberId) -> watch::Receiver<String> {
        self.0[peer.as_usize()].subscribe()
    }

    /// Makes one attempt. A name's address is drawn at random, so repeated attempts try them all.
    pub(super) async fn connect_socket(&self, peer: MemberId) -> Result<TcpStream> {
        let name = self.0[peer.as_usize()].borrow().clone();
        let address = lookup_host(&name).await?.choose(&mut rand::rng());
        open_socket(address.with_context(|| format!("{name} has no address"))?).await
    }
}

pub(super) async fn open_socket(address: SocketAddr) -> Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    select_congestion_control(&socket);
    Ok(socket)
}
