//! The connections between validators: one per pair and [`Channel`](morrow_types::Channel).
//!
//! The [`Connector`] dials, accepts and authenticates on the main thread. It passes each finished
//! [`Link`](link::Link) to the [`Mesh`] of its channel, which one thread polls. A handshake therefore
//! never delays a message. Two validators that cannot reach each other connect through a [`relay`].

mod addresses;
mod backoff;
mod bulk;
mod codec;
mod connector;
mod copies;
mod dialer;
mod early_messages;
mod frame;
mod handle;
mod handshake;
mod limits;
#[cfg(test)]
pub mod limits_page;
mod link;
mod liveness;
mod mesh;
#[cfg(test)]
mod mesh_tests;
mod path;
mod read_limiter;
mod registry;
mod relay;
mod requests;
mod resolver;
mod roster;
#[cfg(test)]
mod tests;
mod tls;
mod wakeup;

pub use addresses::PeerAddresses;
pub use bulk::{BulkReceiver, spawn_bulk_thread};
pub use connector::{Connector, ConnectorSetup};
pub use dialer::MAX_CONCURRENT_ATTEMPTS;
pub use handle::{Destination, MeshHandle};
pub use handshake::Handshaker;
pub use mesh::Mesh;
pub use registry::Registry;
pub use roster::PeerRoster;
pub use wakeup::Wakeup;
