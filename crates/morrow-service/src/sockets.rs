//! TCP listeners, congestion control, the limit on open files, and the timeout of writes.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::dependencies::Unavailable;

/// The number of open files that counts as no limit.
pub const MAX_DESCRIPTORS: u64 = 1 << 20;
/// For peers that all reconnect together, or a client that opens its whole pool at once.
const BACKLOG: u32 = 4096;
/// Linux takes the milliseconds as a signed 32-bit number.
#[cfg(target_os = "linux")]
const MAX_WRITE_TIMEOUT: Duration = Duration::from_millis(i32::MAX as u64);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Binds `address`, which is the value of the configuration key `setting`.
pub fn bind_listener(setting: &str, address: SocketAddr) -> Result<TcpListener> {
    let listen = || -> io::Result<TcpListener> {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        select_congestion_control(&socket);
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().map_err(|cause| {
        let kind = cause.kind();
        let error =
            anyhow::Error::new(cause).context(format!("cannot listen on {address} ({setting})"));
        match kind {
            // The previous process may still be stopping, or the interface may not be up yet.
            io::ErrorKind::AddrInUse | io::ErrorKind::AddrNotAvailable => {
                Unavailable::wrap_error(error)
            }
            _ => error,
        }
    })
}

/// Selects BBR on Linux, also for the connections that `socket` accepts.
///
/// Batches and receipts leave in one burst per block. CUBIC, the usual default, starts slowly again
/// after each pause, which costs up to three round trips. See `journal/slow-start.md`.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn select_congestion_control(socket: &impl AsFd) {
    #[cfg(target_os = "linux")]
    if let Err(error) = socket2::SockRef::from(socket).set_tcp_congestion(b"bbr") {
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| {
            tracing::warn!(%error, "cannot select BBR, so bursts are slower; run `modprobe tcp_bbr`");
        });
    }
}

/// Returns the next connection. An error such as a lack of descriptors is logged and retried.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Makes Linux close `socket` once its peer has accepted no pending data for `timeout`. Without it,
/// hyper waits for ever to write its last frame to a client that does not read.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn set_write_timeout(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(timeout.min(MAX_WRITE_TIMEOUT)))?;
    Ok(())
}

/// Raises the soft limit on open files to the hard one, and returns it.
pub fn raise_descriptor_limit() -> Result<usize> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum.or(Some(MAX_DESCRIPTORS));
    setrlimit(Resource::Nofile, limit).context("cannot raise the limit on open files")?;
    Ok(get_descriptor_limit())
}

/// Returns the soft limit on open files.
pub fn get_descriptor_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.map_or(MAX_DESCRIPTORS, |limit| limit.min(MAX_DESCRIPTORS)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn write_timeout_of_a_year_is_accepted() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        assert!(set_write_timeout(&socket, Duration::from_secs(365 * 86_400)).is_ok());
    }
}
