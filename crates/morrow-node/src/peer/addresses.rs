//! The addresses of the peers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use morrow_service::sockets::select_congestion_control;
use morrow_types::{MAX_MEMBER_IDS, MemberId};
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::lock::Mutex;

/// The addresses to dial for each member. Open connections are authenticated, and outlast a change.
#[derive(Clone)]
pub struct PeerAddresses {
    /// By member id.
    selected: Vec<watch::Sender<Vec<String>>>,
    sources: Arc<Mutex<AddressSources>>,
}

/// A record and `peer.addresses` can each be outdated, so both are dialed. A card is the last resort.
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
            let known = [
                sources.records.get(&id),
                sources.configured.get(id.as_usize()),
            ];
            let mut addresses = Vec::from_iter(known.into_iter().flatten().cloned());
            addresses.retain(|address| !address.is_empty());
            addresses.dedup();
            if addresses.is_empty() {
                addresses.extend(sources.cards.get(&id).filter(|it| !it.is_empty()).cloned());
            }
            if *sender.borrow() != addresses {
                sender.send_replace(addresses);
            }
        }
    }

    pub(super) fn subscribe_to_addresses(&self, peer: MemberId) -> watch::Receiver<Vec<String>> {
        self.selected[peer.as_usize()].subscribe()
    }
}

pub(super) async fn open_socket(address: SocketAddr) -> Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    select_congestion_control(&socket);
    Ok(socket)
}
