//! What the validator, the gateway and the observer need as long-running processes.
//!
//! | Module | Guarantee |
//! |---|---|
//! | [`logging`] | A blocked standard error delays neither the work nor the exit. |
//! | [`signals`] | SIGTERM stops cleanly. SIGHUP applies all reloaded files, or none. |
//! | [`dependencies`] | A start waits for a port or a service that is briefly unavailable. |
//! | [`sockets`] | A client that stops reading loses its connection. |
//! | [`http2`] | Reset streams, headers and trailers take limited memory. |
//! | [`tls`], [`certificates`] | TLS 1.3 only, with a warning before a certificate expires. |
//! | [`health`] | A failed health check is logged with its reason. |

pub mod bodies;
pub mod certificates;
pub mod dependencies;
pub mod health;
pub mod http2;
pub mod logging;
mod secret_file;
pub mod signals;
pub mod sockets;
pub mod tls;

pub use secret_file::read_secret_file;
