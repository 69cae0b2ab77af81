//! Tests a path with large packets before it carries a link. A handshake alone also passes a path
//! that loses those, or that is throttled.
//!
//! The dialer may send *padding* before its `Hello`, and the listener returns it. Only a listener that
//! has selected the ALPN entry does that, so release 0.5.0 gets none.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, ensure};
use morrow_types::MemberId;
use rustls::server::ClientHello;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::{HELLO_BYTES, Hello, decode_hello, describe_tls_error, read_hello};
use crate::lock::Mutex;
use crate::rate::RateLimiter;

const PADDING_ENTRY: &[u8] = b"morrow-padding";
/// Longer than a jumbo frame. No `Hello` consists of zeros.
static PADDING: [u8; 16 * 1024] = [0; _];
/// An honest peer tests one direct path and two relays in a second.
const MAX_PADDINGS_PER_SECOND: usize = 4;

/// Limits the upload that each member causes with padding.
#[derive(Default)]
pub(super) struct PaddingLimiter(Mutex<BTreeMap<MemberId, RateLimiter>>);

impl PaddingLimiter {
    fn try_charge(&self, peer: MemberId) -> bool {
        let create_limiter = || RateLimiter::new(MAX_PADDINGS_PER_SECOND);
        (self.0.lock().entry(peer).or_insert_with(create_limiter)).try_charge(Instant::now(), 1)
    }
}

pub(super) fn offer_padding(config: &mut ClientConfig) {
    config.alpn_protocols.push(PADDING_ENTRY.to_vec());
}

/// TLS fails if the listener has an ALPN entry, and the dialer offers only others.
pub(super) fn accept_padding(config: &mut ServerConfig, hello: &ClientHello<'_>) {
    let mut entries = hello.alpn().into_iter().flatten();
    let entry = entries.find(|entry| *entry == PADDING_ENTRY);
    config.alpn_protocols.extend(entry.map(Vec::from));
}

/// The dialer's side. It does nothing if the listener takes no padding.
pub async fn exchange_padding(stream: &mut TlsStream<TcpStream>) -> Result<()> {
    if stream.get_ref().1.alpn_protocol() == Some(PADDING_ENTRY) {
        write_padding(stream).await?;
        stream.read_exact(&mut vec![0; PADDING.len()]).await?;
    }
    Ok(())
}

/// The listener's side. Returns the dialer's `Hello`, whether or not padding precedes it.
pub(super) async fn read_padded_hello(
    stream: &mut TlsStream<TcpStream>,
    peer: MemberId,
    limiter: &PaddingLimiter,
) -> Result<Hello> {
    let mut bytes = [0; HELLO_BYTES];
    (stream.read_exact(&mut bytes).await).map_err(describe_tls_error)?;
    if !PADDING.starts_with(&bytes) {
        return decode_hello(&bytes);
    }
    ensure!(
        limiter.try_charge(peer),
        "peer {peer} has sent over {MAX_PADDINGS_PER_SECOND} paddings in a second"
    );
    (stream.read_exact(&mut vec![0; PADDING.len() - HELLO_BYTES])).await?;
    write_padding(stream).await?;
    read_hello(stream).await
}

async fn write_padding(stream: &mut TlsStream<TcpStream>) -> Result<()> {
    stream.write_all(&PADDING).await?;
    Ok(stream.flush().await?)
}
