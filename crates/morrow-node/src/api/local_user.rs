//! Asks the kernel which user owns the other end of a loopback connection (sock_diag(7)).

use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};

use anyhow::{Result, bail};

/// Fails on a system that does not report the owners of connections to `ip`.
pub fn check_user_lookup(ip: IpAddr) -> Result<()> {
    let listener = TcpListener::bind((ip, 0))?;
    let socket = TcpStream::connect(listener.local_addr()?)?;
    get_socket_user_id(socket.local_addr()?, socket.peer_addr()?).map(drop)
}

/// Returns the id of the user that owns the open socket from `source` to `destination`.
#[cfg(target_os = "linux")]
pub fn get_socket_user_id(source: SocketAddr, destination: SocketAddr) -> Result<u32> {
    use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
    use netlink_packet_sock_diag::SockDiagMessage;
    use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_ESTABLISHED};
    use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};

    const NETLINK_SOCK_DIAG: i32 = 4;
    const ANY_COOKIE: [u8; 8] = [0xff; 8];

    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if source.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::ESTABLISHED,
        socket_id: SocketId {
            source_port: source.port(),
            destination_port: destination.port(),
            source_address: source.ip(),
            destination_address: destination.ip(),
            interface_id: 0,
            cookie: ANY_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut request_bytes = vec![0; request.buffer_len()];
    request.serialize(&mut request_bytes);

    // The kernel queues its response before `send` returns.
    let kernel = netlink_sys::Socket::new(NETLINK_SOCK_DIAG)?;
    kernel.set_nonblocking(true)?;
    kernel.send(&request_bytes, 0)?;
    let (response_bytes, _) = kernel.recv_from_full()?;
    match NetlinkMessage::deserialize(&response_bytes)?.payload {
        // A lookup of one socket ignores `states`, and reports a closed socket as root's.
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response))
            if response.header.state == TCP_ESTABLISHED =>
        {
            Ok(response.header.uid)
        }
        NetlinkPayload::Error(error) => Err(error.to_io().into()),
        _ => bail!("the other end has closed the connection"),
    }
}

#[cfg(not(target_os = "linux"))]
pub fn get_socket_user_id(_: SocketAddr, _: SocketAddr) -> Result<u32> {
    bail!("only Linux reports the owner of a TCP socket")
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
