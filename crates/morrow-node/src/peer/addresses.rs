//! The addresses of the peers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_service::sockets::select_congestion_control;
use morrow_types::{MAX_MEMBER_IDS, MemberId};
use rand::seq::IteratorRandom;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::watch;

use crate::lock::Mutex;

/// The address to dial for each member. Open connections are authenticated, and outlast a change.
#[derive(Clone)]
pub struct PeerAddresses {
    /// By member id. An empty address is not dialed.
    selected: Vec<watch::Sender<String>>,
    sources: Arc<Mutex<AddressSources>>,
}

/// In order of precedence.
#[derive(Default)]
struct AddressSources {
    records: BTreeMap<MemberId, String>,
    configured: Vec<String>,
    cards: BTreeMap<MemberId, String>,
}

impl PeerAddresses {
    pub(super) fn new(configured: &[String]) -> Self {
        let addresses = Self {
            selected: (0..MAX_MEMBER_IDS)
                .map(|_| watch::Sender::default())
                .collect(),
            sources: Arc::default(),
        };
        addresses.update_all(configured);
        addresses
    }

    /// Sets the value of `peer.addresses`.
    pub fn update_all(&self, configured: &[String]) {
        self.edit_sources(|sources| sources.configured = configured.to_vec());
    }

    /// Sets the addresses in the members' records, and in the cards of approved changes.
    pub fn set_published(
        &self,
        records: BTreeMap<MemberId, String>,
        cards: BTreeMap<MemberId, String>,
    ) {
        self.edit_sources(|sources| (sources.records, sources.cards) = (records, cards));
    }

    fn edit_sources(&self, edit: impl FnOnce(&mut AddressSources)) {
        let mut sources = self.sources.lock();
        edit(&mut sources);
        for (id, sender) in (0..).map(MemberId).zip(&self.selected) {
            let address = (sources.records.get(&id))
                .or(sources
                    .configured
                    .get(id.as_usize())
                    .filter(|it| !it.is_empty()))
                .or(sources.cards.get(&id))
                .map_or("", String::as_str);
            if *sender.borrow() != address {
                sender.send_replace(address.to_owned());
            }
        }
    }

    pub(super) fn subscribe_to_address(&self, peer: MemberId) -> watch::Receiver<String> {
        self.selected[peer.as_usize()].subscribe()
    }

    /// Makes one attempt. A name's address is drawn at random, so repeated attempts try them all.
    pub(super) async fn connect_socket(&self, peer: MemberId) -> Result<TcpStream> {
        let name = self.selected[peer.as_usize()].borrow().clone();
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
