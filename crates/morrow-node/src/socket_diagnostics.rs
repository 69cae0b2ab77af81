//! Asks the kernel about one TCP socket (sock_diag(7)).

/// What the kernel reports of an established socket.
pub struct SocketInfo {
    pub user_id: u32,
    /// Retransmitted segments, without those that the other end reported as duplicates.
    pub lost_segment_count: u32,
}

pub use system::{SocketDiagnostics, get_interface_index};

#[cfg(target_os = "linux")]
mod system {
    use std::net::SocketAddr;

    use anyhow::{Result, bail};
    use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
    use netlink_packet_sock_diag::SockDiagMessage;
    use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_ESTABLISHED};
    use netlink_packet_sock_diag::inet::nlas::Nla;
    use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};

    use super::SocketInfo;

    const NETLINK_SOCK_DIAG: i32 = 4;
    const ANY_COOKIE: [u8; 8] = [0xff; 8];
    /// Offsets in `struct tcp_info` of linux/tcp.h, which only grows at its end.
    const TOTAL_RETRANS_OFFSET: usize = 100;
    const DSACK_DUPS_OFFSET: usize = 216;

    /// Returns 0 for a field that this kernel lacks.
    fn read_field(info: &[u8], offset: usize) -> u32 {
        let bytes = info.get(offset..).and_then(<[u8]>::first_chunk);
        bytes.copied().map_or(0, u32::from_ne_bytes)
    }

    pub fn get_interface_index(socket: &impl std::os::fd::AsFd) -> u32 {
        // The option is the same for IPv6.
        let index = socket2::SockRef::from(socket).device_index_v4();
        index.ok().flatten().map_or(0, u32::from)
    }

    pub struct SocketDiagnostics(netlink_sys::Socket);

    impl SocketDiagnostics {
        pub fn new() -> Result<Self> {
            let kernel = netlink_sys::Socket::new(NETLINK_SOCK_DIAG)?;
            kernel.set_nonblocking(true)?;
            Ok(Self(kernel))
        }

        /// Describes the open socket from `source` to `destination`. `interface_index` is that of
        /// the device or VRF to which the socket is bound, or 0.
        pub fn query_socket(
            &self,
            source: SocketAddr,
            destination: SocketAddr,
            interface_index: u32,
        ) -> Result<SocketInfo> {
            let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
                family: if source.is_ipv4() { AF_INET } else { AF_INET6 },
                protocol: IPPROTO_TCP,
                extensions: ExtensionFlags::INFO,
                states: StateFlags::ESTABLISHED,
                socket_id: SocketId {
                    source_port: source.port(),
                    destination_port: destination.port(),
                    source_address: source.ip(),
                    destination_address: destination.ip(),
                    interface_id: interface_index,
                    cookie: ANY_COOKIE,
                },
            }));
            request.header.flags = NLM_F_REQUEST;
            request.finalize();
            let mut request_bytes = vec![0; request.buffer_len()];
            request.serialize(&mut request_bytes);

            // The kernel queues its response before `send` returns.
            self.0.send(&request_bytes, 0)?;
            let (response_bytes, _) = self.0.recv_from_full()?;
            match NetlinkMessage::deserialize(&response_bytes)?.payload {
                // A lookup of one socket ignores `states`, and reports a closed socket as root's.
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response))
                    if response.header.state == TCP_ESTABLISHED =>
                {
                    let count_lost_segments = |attribute: &Nla| match attribute {
                        Nla::TcpInfo(info) => read_field(info, TOTAL_RETRANS_OFFSET)
                            .saturating_sub(read_field(info, DSACK_DUPS_OFFSET)),
                        _ => 0,
                    };
                    Ok(SocketInfo {
                        user_id: response.header.uid,
                        lost_segment_count: response.nlas.iter().map(count_lost_segments).sum(),
                    })
                }
                NetlinkPayload::Error(error) => Err(error.to_io().into()),
                _ => bail!("the other end has closed the connection"),
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::net::SocketAddr;

    use anyhow::{Result, bail};

    pub fn get_interface_index(_: &impl std::os::fd::AsFd) -> u32 {
        0
    }

    pub enum SocketDiagnostics {}

    impl SocketDiagnostics {
        pub fn new() -> Result<Self> {
            bail!("only Linux reports the owner and the losses of a TCP socket")
        }

        pub fn query_socket(
            &self,
            _: SocketAddr,
            _: SocketAddr,
            _: u32,
        ) -> Result<super::SocketInfo> {
            match *self {}
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn socket_that_is_bound_to_a_device_is_found_only_by_its_index() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let destination = listener.local_addr().unwrap();
    let socket = std::net::TcpStream::connect(destination).unwrap();
    socket2::SockRef::from(&socket)
        .bind_device(Some(b"lo"))
        .unwrap();
    let (diagnostics, source) = (
        SocketDiagnostics::new().unwrap(),
        socket.local_addr().unwrap(),
    );
    let is_found = |index| diagnostics.query_socket(source, destination, index).is_ok();
    assert!(is_found(get_interface_index(&socket)) && !is_found(0));
}
