//! Name resolution that cannot delay other validators' connections or the runtime's shutdown.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use tokio::sync::{Mutex, oneshot};

/// Resolves the host name of one validator, on at most one thread at a time.
///
/// `getaddrinfo` cannot be cancelled. In tokio's blocking pool, each reconnect to a name that
/// hangs would take one more thread, and dropping the runtime would wait for all of them.
#[derive(Clone, Debug, Default)]
pub struct Resolver(Arc<Mutex<()>>);

impl Resolver {
    pub async fn resolve_host(self, host: String) -> io::Result<std::vec::IntoIter<SocketAddr>> {
        let guard = self.0.lock_owned().await;
        let (sender, receiver) = oneshot::channel();
        let thread = std::thread::Builder::new().name("resolver".to_owned());
        thread.spawn(move || {
            // The caller may have timed out.
            let _ = sender.send((host, 0).to_socket_addrs());
            drop(guard);
        })?;
        receiver.await.map_err(io::Error::other)?
    }
}
