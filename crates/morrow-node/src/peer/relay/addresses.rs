//! Finds the socket addresses that the two hops of a tunnel dial.
//!
//! A member chooses the address in its record, and an inbound link proves nothing about it. So a
//! tunnel leads only to a socket address at which TLS has just authenticated that member. One task
//! for each member does that, which also bounds the lookups that requesters can cause.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use morrow_types::MemberId;
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::peer::Connector;
use crate::peer::addresses::open_socket;
use crate::peer::handshake::Purpose;

/// How long an authenticated address is dialed. The member may have moved after that.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(10);

/// Where one member was last authenticated.
#[derive(Default)]
pub struct AuthenticatedAddress {
    /// With the end of its lifetime.
    latest: watch::Sender<Option<(SocketAddr, Instant)>>,
    request: Notify,
}

impl Connector {
    /// Authenticates `peer` at one of `names` whenever a tunnel needs that.
    pub(in crate::peer) async fn authenticate_address(&self, peer: MemberId, names: &[String]) {
        let state = &self.authenticated_addresses[peer.as_usize()];
        // The peer closes a request for a tunnel without a warning if it names no target.
        let mut dialer = self.create_dialer(peer, names, Purpose::Tunnel);
        state.latest.send_replace(None);
        loop {
            state.request.notified().await;
            let authentication = async { Ok(dialer.open_stream().await.get_ref().0.peer_addr()?) };
            if let Ok(address) = self.apply_timeout(authentication).await {
                (state.latest).send_replace(Some((address, Instant::now() + ADDRESS_LIFETIME)));
            }
            dialer.clear_failures();
        }
    }

    /// Waits without a limit until `peer` is authenticated at some address, and connects to it.
    pub(super) async fn connect_socket(&self, peer: MemberId) -> Result<TcpStream> {
        let state = &self.authenticated_addresses[peer.as_usize()];
        let mut receiver = state.latest.subscribe();
        loop {
            let latest = *receiver.borrow_and_update();
            if let Some((address, _)) = latest.filter(|(_, end)| Instant::now() < *end) {
                let result = open_socket(address).await;
                if result.is_err() {
                    state.latest.send_replace(None);
                }
                return result;
            }
            state.request.notify_one();
            receiver.changed().await?;
        }
    }
}
