//! Keeps two validators connected through a third while their own link is broken.
//!
//! The *requester* authenticates to the *relay* with TLS, and names a *target*. The relay connects to
//! an address at which it has authenticated the target, and confirms. Both then discard that TLS session,
//! and the relay copies bytes between its two sockets. Through this *tunnel* the requester and the
//! target run their ordinary handshake, so the relay can delay or drop, but neither read nor forge.
//!
//! - `addresses` authenticates the addresses that tunnels dial.
//! - `requester` decides when a link needs a tunnel, and races the relays.
//! - `selector` orders the relays that are tried.
//! - `server` is the relay's side, with its limits.
//!
//! `journal/relays.md` has the options and the measurements.

mod addresses;
mod requester;
mod selector;
mod server;

#[cfg(test)]
pub use server::CONTROL_BYTE_RATE;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::MemberId;
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

pub use self::addresses::AuthenticatedAddress;
pub use self::server::RelayServer;

const REQUEST_BYTES: usize = 3;
/// The relay's only answer. It refuses by closing the connection.
const CONFIRMATION: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
struct TunnelRequest {
    target: MemberId,
    /// Selects the budget that the tunnel's bytes are charged to.
    is_bulk: bool,
}

/// Call after the confirmation. Nobody sends before the requester has read it, so the session has
/// buffered no byte of the tunnel.
fn discard_session(stream: TlsStream<TcpStream>) -> TcpStream {
    match stream {
        TlsStream::Client(stream) => stream.into_inner().0,
        TlsStream::Server(stream) => stream.into_inner().0,
    }
}
