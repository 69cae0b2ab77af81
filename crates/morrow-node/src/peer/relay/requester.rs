//! Opens a tunnel for each link that is closed or delayed, if a neighbor claims to reach its peer.
//!
//! No neighbor claims a validator that is down, so that case costs no packet and no timer.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use morrow_types::{Channel, MemberId, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_rustls::TlsStream;

use super::selector::RelaySelector;
use super::{CONFIRMATION, TunnelRequest, discard_session};
use crate::peer::Connector;
use crate::peer::backoff::FlapBackoff;
use crate::peer::handshake::Purpose;
use crate::peer::liveness::scale_timeout;
use crate::peer::path::Route;

/// After a link has closed, the direct dial gets this head start, and the neighbors have announced
/// whether they have lost the peer too.
const DIRECT_DIAL_TIME: Duration = Duration::from_millis(750);
/// The time after which another relay is tried beside those that have not answered.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// Each new connection of any peer wakes every search, so a peer that keeps reconnecting costs CPU time.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(100);

/// A stream through `relay` on which TLS has authenticated the target.
struct Tunnel {
    relay: MemberId,
    stream: TlsStream<TcpStream>,
    /// The time of that handshake.
    round_trip: Duration,
}

impl Connector {
    /// Replaces the link of `channel` to `peer` with a relayed one whenever it needs that.
    pub(in crate::peer) async fn maintain_tunnel(&self, peer: MemberId, channel: Channel) {
        let (mut selector, mut backoff) = (RelaySelector::default(), FlapBackoff::default());
        let registry = &self.registry;
        loop {
            (registry.wait_until(peer, |links| links.needs_tunnel(channel))).await;
            let find_tunnel = async {
                // A replacement loses the queued messages, so an open link is not replaced often.
                let closure = registry.wait_until(peer, |links| links.get_route(channel).is_none());
                let has_closed = timeout(backoff.get_delay(), closure).await.is_ok();
                if has_closed
                    && registry
                        .get_links(peer)
                        .get_relay(Channel::Control)
                        .is_none()
                {
                    sleep(DIRECT_DIAL_TIME).await;
                }
                self.race_relays(&mut selector, peer, channel).await
            };
            let Tunnel {
                relay,
                stream,
                round_trip,
            } = tokio::select! {
                biased;
                () = registry.wait_until(peer, |links| !links.needs_tunnel(channel)) => continue,
                tunnel = find_tunnel => tunnel,
            };
            // The relay may stall now that it has won, and no other is being tried.
            let handshake = self.open_link(stream, peer, channel, Route::Relayed(relay));
            let result = timeout(round_trip * 2 + ATTEMPT_INTERVAL, handshake).await;
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(()) => {
                    backoff.record_change();
                    selector.record_success(relay);
                }
                Err(error) => {
                    tracing::debug!(%peer, %relay, "a relayed handshake failed: {error:#}")
                }
            }
        }
    }

    /// Tries until a tunnel is open, and clearly faster than the delayed link that it would replace.
    async fn race_relays(
        &self,
        selector: &mut RelaySelector,
        peer: MemberId,
        channel: Channel,
    ) -> Tunnel {
        let (mut attempts, mut next_attempt_at) = (Vec::<BoxFuture<_>>::new(), Instant::now());
        loop {
            let has_attempts = !attempts.is_empty();
            let finish_attempt = async {
                let (result, index, _) = select_all(&mut attempts).await;
                drop(attempts.remove(index));
                result
            };
            tokio::select! {
                biased;
                result = finish_attempt, if has_attempts => {
                    let delay = self.registry.get_links(peer).get_delay(channel);
                    match Result::and_then(result, |tunnel| check_round_trip(tunnel, delay)) {
                        Ok(tunnel) => return tunnel,
                        Err(error) => tracing::debug!(%peer, "cannot open a tunnel: {error:#}"),
                    }
                }
                relay = self.wait_for_relay(selector, peer, channel, next_attempt_at) => {
                    // The oldest attempt keeps its whole timeout, so that a slow path still connects.
                    if attempts.len() == MAX_CONCURRENT_ATTEMPTS {
                        drop(attempts.remove(1));
                    }
                    let tunnel = self.open_tunnel(relay, peer, channel);
                    // Hostile relays can hold every shared permit. The oldest attempt waits for one.
                    // The others then run one at a time, on the descriptor that replaces this link.
                    if attempts.is_empty() || self.tunnel_attempts.available_permits() > 0 {
                        attempts.push(Box::pin(async {
                            let _permit = self.tunnel_attempts.acquire().await?;
                            tunnel.await
                        }));
                        next_attempt_at = Instant::now() + ATTEMPT_INTERVAL;
                    } else {
                        let limit = scale_timeout(ATTEMPT_INTERVAL * 2, (self.get_delay_bound)());
                        next_attempt_at = Instant::now() + limit;
                        attempts.push(Box::pin(timeout_at(next_attempt_at, tunnel).map(|it| it?)));
                    }
                }
            }
        }
    }

    /// Waits until `start_time` has passed and a relay other than the link's own may be tried.
    async fn wait_for_relay(
        &self,
        selector: &mut RelaySelector,
        peer: MemberId,
        channel: Channel,
        start_time: Instant,
    ) -> MemberId {
        sleep_until(start_time).await;
        let mut changes = self.registry.subscribe_to_paths();
        loop {
            let (now, links) = (Instant::now(), self.registry.get_links(peer));
            let mut relays = self.registry.list_relays(peer);
            relays.retain(|relay| Some(*relay) != links.get_relay(channel));
            let preferred = links.get_relay(Channel::Control);
            if let Some(relay) = selector.select_relay(now, &relays, preferred) {
                return relay;
            }
            let ready_time = selector.get_ready_time(now, &relays);
            tokio::select! {
                _ = changes.changed() => sleep(MIN_SEARCH_INTERVAL).await,
                () = sleep_until(ready_time.unwrap_or(now)), if ready_time.is_some() => {}
            }
        }
    }

    async fn open_tunnel(
        &self,
        relay: MemberId,
        target: MemberId,
        channel: Channel,
    ) -> Result<Tunnel> {
        self.metrics.requests.inc();
        let request_tunnel = async {
            let socket = self.connect_socket(relay).await?;
            let mut stream = self
                .handshaker
                .authenticate_peer(socket, relay, Purpose::Tunnel)
                .await?;
            let is_bulk = channel == Channel::Bulk;
            (stream.write_all(&encode(&TunnelRequest { target, is_bulk }))).await?;
            stream.flush().await?;
            let answer = stream.read_u8().await.context("it refused")?;
            ensure!(answer == CONFIRMATION, "its answer is malformed");
            Ok(discard_session(stream))
        };
        let describe_relay = || format!("relay {relay}");
        let socket = (self.apply_timeout(request_tunnel).await).with_context(describe_relay)?;
        let started_at = Instant::now();
        let handshake = (self.handshaker).authenticate_peer(
            socket,
            target,
            Purpose::Link(Route::Relayed(relay)),
        );
        let mut stream = (self.apply_timeout(handshake).await).with_context(describe_relay)?;
        let round_trip = started_at.elapsed();
        // Only batches fail on the direct path, and a hop of this relay can share that path.
        if channel == Channel::Bulk && self.registry.is_neighbor(target) {
            (self.check_path(&mut stream, target, round_trip).await)
                .with_context(describe_relay)?;
        }
        Ok(Tunnel {
            relay,
            stream,
            round_trip,
        })
    }
}

/// If every path is slow, the link with the round trip `delay` stays.
fn check_round_trip(tunnel: Tunnel, delay: Option<Duration>) -> Result<Tunnel> {
    let (relay, round_trip) = (tunnel.relay, tunnel.round_trip);
    ensure!(
        delay.is_none_or(|delay| round_trip < delay * 3 / 4),
        "the round trip through relay {relay} takes {round_trip:?}, which gains too little"
    );
    Ok(tunnel)
}
