//! Keeps requests from another local user who listens on the port of a stopped validator.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::Client;

pub const USER_IDS_VARIABLE: &str = "MORROW_SERVER_USER_IDS";
/// The start of the line of `/etc/passwd` for the user of the documented installation.
const SERVICE_USER_PREFIX: &str = "morrow:";
/// The kernel lists listeners first, and formats only as many sockets as a read asks for.
const READ_BYTES: usize = 1024;
/// These limit the wait for streams that are still opening.
const MAX_POLL_COUNT: usize = 25;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Client {
    /// Returns whether no validator takes submissions, and one is refused for its local user.
    pub async fn is_blocked_by_server_user(&self) -> bool {
        let has_plaintext = self
            .get_connectors()
            .any(|it| !it.get_url().contains("https://"));
        if self.shared.allows_any_server_user || !has_plaintext {
            return false;
        }
        for _ in 0..MAX_POLL_COUNT {
            let snapshot = self.get_snapshot().await;
            let is_refused = snapshot
                .failures
                .values()
                .any(|it| it.contains(USER_IDS_VARIABLE));
            if is_refused || snapshot.ready_count > 0 {
                return snapshot.ready_count == 0;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        false
    }
}

/// Fails if Linux shows that an untrusted user owns the server at the loopback `address`. The caller
/// has connected, so that either the listener or the accepted socket is listed.
pub fn check_server_user(address: SocketAddr) -> Result<(), String> {
    let files = ["/proc/net/tcp", "/proc/net/tcp6"]
        .into_iter()
        .flat_map(File::open);
    let mut rows = files.flat_map(|it| {
        BufReader::with_capacity(READ_BYTES, it)
            .lines()
            .map_while(Result::ok)
    });
    match rows.find_map(|row| parse_owner(&row, address)) {
        Some(user_id) if !is_trusted(user_id) => Err(format!(
            "local user {user_id} listens on {address}, so no transfer or lookup is sent there without TLS; if that user runs the validator, set {USER_IDS_VARIABLE}={user_id}"
        )),
        _ => Ok(()),
    }
}

/// Returns the user id in `row`, if that is an open socket that serves `address`.
fn parse_owner(row: &str, address: SocketAddr) -> Option<u32> {
    let fields = Vec::from_iter(row.split_whitespace());
    let [_, local_address, _, _, _, _, _, user_id, _, inode, ..] = fields[..] else {
        return None;
    };
    let host = local_address.strip_suffix(&format!(":{:04X}", address.port()))?;
    let mut bytes = hex::decode(host).ok()?;
    for word in bytes.as_chunks_mut().0 {
        *word = u32::from_be_bytes(*word).to_ne_bytes();
    }
    let host = match <[u8; 4]>::try_from(bytes) {
        Ok(bytes) => IpAddr::from(bytes),
        Err(bytes) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_canonical(),
    };
    let is_wildcard = host.is_unspecified() && (host.is_ipv6() || address.is_ipv4());
    ((host == address.ip() || is_wildcard) && inode != "0").then(|| user_id.parse().ok())?
}

fn is_trusted(user_id: u32) -> bool {
    let is_match = |text: &str| text.trim().parse() == Ok(user_id);
    let is_service_user = |line: &str| {
        line.starts_with(SERVICE_USER_PREFIX) && line.split(':').nth(2).is_some_and(is_match)
    };
    [0, rustix::process::geteuid().as_raw()].contains(&user_id)
        || std::env::var(USER_IDS_VARIABLE).is_ok_and(|it| it.split(',').any(is_match))
        || fs::read_to_string("/etc/passwd").is_ok_and(|it| it.lines().any(is_service_user))
}
