//! What a connection is for. The dialer names it in an ALPN entry, which TLS later authenticates.

use morrow_types::MemberId;
use rustls::ClientConfig;
use rustls::server::ClientHello;

use crate::peer::path::Route;

const TUNNEL_ENTRY: &[u8] = b"morrow-tunnel";
/// The relay's member id follows it.
const RELAYED_PREFIX: &[u8] = b"morrow-relayed/";

#[derive(Clone, Copy)]
pub enum Purpose {
    Link(Route),
    /// A request that the listener act as a relay.
    Tunnel,
}

impl Purpose {
    pub(super) fn insert_entry(self, config: &mut ClientConfig) {
        config.alpn_protocols.extend(match self {
            Self::Link(Route::Direct) => None,
            Self::Link(Route::Relayed(relay)) => {
                Some([RELAYED_PREFIX, &relay.0.to_le_bytes()].concat())
            }
            Self::Tunnel => Some(TUNNEL_ENTRY.to_vec()),
        });
    }

    pub(super) fn from_hello(hello: &ClientHello<'_>) -> Self {
        let parse_entry = |entry: &[u8]| {
            if entry == TUNNEL_ENTRY {
                return Some(Self::Tunnel);
            }
            let relay: MemberId = borsh::from_slice(entry.strip_prefix(RELAYED_PREFIX)?).ok()?;
            Some(Self::Link(Route::Relayed(relay)))
        };
        let mut entries = hello.alpn().into_iter().flatten();
        entries
            .find_map(parse_entry)
            .unwrap_or(Self::Link(Route::Direct))
    }
}
