//! Asks the kernel which user owns the other end of a loopback connection.

use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};

use anyhow::Result;

use crate::socket_diagnostics::SocketDiagnostics;

/// Fails on a system that does not report the owners of connections to `ip`.
pub fn check_user_lookup(ip: IpAddr) -> Result<()> {
    let listener = TcpListener::bind((ip, 0))?;
    let socket = TcpStream::connect(listener.local_addr()?)?;
    get_socket_user_id(socket.local_addr()?, socket.peer_addr()?).map(drop)
}

/// Returns the id of the user that owns the open socket from `source` to `destination`.
pub fn get_socket_user_id(source: SocketAddr, destination: SocketAddr) -> Result<u32> {
    let info = SocketDiagnostics::new()?.query_socket(source, destination, 0)?;
    Ok(info.user_id)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_an_open_socket_has_a_user() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let destination = listener.local_addr().unwrap();
        let socket = TcpStream::connect(destination).unwrap();
        let (_accepted, source) = listener.accept().unwrap();
        let expected = rustix::process::geteuid().as_raw();
        assert_eq!(get_socket_user_id(source, destination).unwrap(), expected);
        drop(socket);
        assert!(get_socket_user_id(source, destination).is_err());
    }
}
