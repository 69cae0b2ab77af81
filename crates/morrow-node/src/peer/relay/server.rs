//! The relay's side of a tunnel.
//!
//! Everything that a tunnel costs, in both directions, is charged to its requester. Each requester
//! may use one part in f + 1 of each limit, so the hostile ones together cannot exhaust any. It may
//! also borrow the bytes that the others leave unused.
//!
//! Hostile members can also make honest ones request tunnels, by refusing direct links. So a full
//! relay closes a tunnel of the requester that has most, for one that has fewer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_core::TokenBucket;
use morrow_types::{MAX_MEMBER_IDS, MemberId, get_fault_count};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::{CONFIRMATION, REQUEST_BYTES, TunnelRequest, discard_session};
use crate::MIB;
use crate::metrics::GaugeGuard;
use crate::peer::Connector;
use crate::peer::handshake::TunnelRequester;
use crate::peer::roster::Admission;

/// The bytes per second of all control tunnels. Bulk tunnels get half the data budget, or this.
pub const CONTROL_BYTE_RATE: usize = 8 * MIB;
/// Each read is charged enough bytes that the tunnels of one channel make no more than these.
const READS_PER_SECOND: usize = 8_000;
const READ_BYTES: usize = 32 * 1024;
const BURST: Duration = Duration::from_secs(1);
/// Three times the longest interval between a link's heartbeats.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// What one requester uses, or all together.
#[derive(Default)]
struct Account {
    requests: Mutex<TokenBucket>,
    /// By channel. The lock is fair, so tunnels that wait for a bucket take turns.
    bytes: [Mutex<TokenBucket>; 2],
}

/// Counts a tunnel until it is dropped or evicted.
struct TunnelSlot<'a> {
    server: &'a RelayServer,
    requester: MemberId,
    eviction: Arc<CancellationToken>,
}

impl Drop for TunnelSlot<'_> {
    fn drop(&mut self) {
        if let Some(tunnels) = self.server.tunnels.lock().get_mut(&self.requester) {
            tunnels.retain(|other| !Arc::ptr_eq(other, &self.eviction));
        }
    }
}

pub struct RelayServer {
    max_tunnel_count: usize,
    /// By requester, the token that closes each tunnel, oldest first.
    tunnels: crate::lock::Mutex<BTreeMap<MemberId, Vec<Arc<CancellationToken>>>>,
    total: Account,
    /// By member id. They outlast connections, so that a requester cannot reset its limits.
    requesters: Vec<Account>,
    /// The time zero of the buckets.
    created_at: Instant,
}

impl RelayServer {
    pub fn new(max_tunnel_count: usize) -> Self {
        Self {
            max_tunnel_count,
            tunnels: Default::default(),
            total: Account::default(),
            requesters: (0..MAX_MEMBER_IDS).map(|_| Account::default()).collect(),
            created_at: Instant::now(),
        }
    }

    fn get_quota(&self, requester: MemberId, member_count: usize) -> Quota<'_> {
        let share_count = get_fault_count(member_count) + 1;
        Quota {
            server: self,
            requester,
            accounts: [
                (&self.requesters[requester.as_usize()], share_count),
                (&self.total, 1),
            ],
        }
    }
}

/// The limits that apply to one requester.
struct Quota<'a> {
    server: &'a RelayServer,
    requester: MemberId,
    /// Each with the divisor of its limits. The requester's is first, so its excess costs no other.
    accounts: [(&'a Account, usize); 2],
}

impl<'a> Quota<'a> {
    /// An account may also request as many tunnels each second as it may hold.
    async fn reserve_tunnel(&self) -> Result<TunnelSlot<'a>> {
        let (server, requester) = (self.server, self.requester);
        let now = server.created_at.elapsed();
        // One peer takes a tunnel for each channel.
        let [own_limit, total_limit] =
            (self.accounts).map(|(_, divisor)| (server.max_tunnel_count / divisor).max(2));
        let check_own_count = |count: usize| {
            ensure!(
                count < own_limit,
                "the limit of {own_limit} tunnels is reached"
            );
            Ok(())
        };
        // A request that is refused anyway must not use up the rate of all requesters.
        check_own_count(server.tunnels.lock().get(&requester).map_or(0, Vec::len))?;
        for ((account, _), limit) in self.accounts.into_iter().zip([own_limit, total_limit]) {
            let mut requests = account.requests.lock().await;
            ensure!(
                requests.get_ready_time(BURST) <= now,
                "over {limit} requests came in a second"
            );
            requests.charge(now, 1, limit);
        }
        let mut tunnels = server.tunnels.lock();
        let own_count = tunnels.entry(requester).or_default().len();
        check_own_count(own_count)?;
        if tunnels.values().map(Vec::len).sum::<usize>() >= total_limit {
            let largest = tunnels.values_mut().max_by_key(|it| it.len());
            let evicted = largest
                .filter(|it| it.len() > own_count + 1)
                .and_then(Vec::pop);
            (evicted.with_context(|| format!("the limit of {total_limit} tunnels is reached"))?)
                .cancel();
        }
        let eviction = Arc::default();
        (tunnels.entry(requester).or_default()).push(Arc::clone(&eviction));
        Ok(TunnelSlot {
            server,
            requester,
            eviction,
        })
    }

    /// Waits until `byte_count` may pass. `byte_rate` is the channel's limit for all requesters.
    async fn charge_read(&self, is_bulk: bool, byte_count: usize, byte_rate: usize) {
        let created_at = self.server.created_at;
        let slice_bytes = byte_rate / READS_PER_SECOND;
        let cost = byte_count.max(slice_bytes);
        // Borrowing leaves half of the burst, so that it delays no requester within its share.
        let total = self.server.total.bytes[usize::from(is_bulk)].try_lock();
        let can_borrow = total.is_ok_and(|it| it.get_ready_time(BURST / 2) <= created_at.elapsed());
        for (account, divisor) in self.accounts.into_iter().skip(can_borrow.into()) {
            // Tunnels take turns by slices, or a hostile target's reads would delay honest votes.
            for offset in (0..cost).step_by(slice_bytes) {
                let mut bucket = account.bytes[usize::from(is_bulk)].lock().await;
                let ready_time = bucket.get_ready_time(BURST);
                if ready_time > created_at.elapsed() {
                    sleep_until(created_at + ready_time).await;
                }
                let slice_cost = slice_bytes.min(cost - offset);
                bucket.charge(created_at.elapsed(), slice_cost, byte_rate / divisor);
            }
        }
    }
}

impl Connector {
    /// Reads the request as a part of the handshake, and serves it in a task of its own. A peer that
    /// only authenticates this validator's address sends none, and so takes no slot.
    pub(in crate::peer) async fn accept_tunnel(self: Arc<Self>, mut requester: TunnelRequester) {
        let read_request = async {
            let mut bytes = [0; REQUEST_BYTES];
            requester.stream.read_exact(&mut bytes).await?;
            Ok(borsh::from_slice(&bytes)?)
        };
        let Ok(request) = self.apply_timeout(read_request).await else {
            return;
        };
        tokio::spawn(async move {
            let peer = requester.admission.sender.member;
            if let Err(error) = self.serve_tunnel(requester, request).await {
                tracing::debug!(%peer, "refused or ended a tunnel: {error:#}");
            }
        });
    }

    async fn serve_tunnel(
        &self,
        requester: TunnelRequester,
        TunnelRequest { target, is_bulk }: TunnelRequest,
    ) -> Result<()> {
        let TunnelRequester {
            mut stream,
            admission,
        } = requester;
        let (sender, configuration) =
            (admission.sender, self.handshaker.roster.get_configuration());
        let change = &configuration.change;
        // Others are not among the f that the limits allow for, or share a member's id.
        ensure!(
            (change.find_member(sender.member)).is_some_and(|it| it.identity == sender.identity),
            "the requester is not a member of epoch {}",
            change.epoch
        );
        ensure!(
            target != sender.member && self.registry.is_neighbor(target),
            "the target {target} is not a neighbor"
        );
        let quota = (self.relay_server).get_quota(sender.member, change.members.len());
        let slot = quota.reserve_tunnel().await?;
        let connect_target = async {
            let socket = self.connect_socket(target).await?;
            stream.write_u8(CONFIRMATION).await?;
            stream.flush().await?;
            Ok(socket)
        };
        let mut target_socket = self.apply_timeout(connect_target).await?;
        let mut requester_socket = discard_session(stream);
        let byte_rate = if is_bulk {
            (change.get_data_budget() as usize / 2).max(CONTROL_BYTE_RATE)
        } else {
            CONTROL_BYTE_RATE
        };
        let _guard = GaugeGuard::new(&self.metrics.tunnels);
        let copier = Copier {
            connector: self,
            admission,
            quota,
            is_bulk,
            byte_rate,
        };
        let (requester_reader, requester_writer) = requester_socket.split();
        let (target_reader, target_writer) = target_socket.split();
        tokio::select! {
            result = copier.copy_bytes(requester_reader, target_writer) => result,
            result = copier.copy_bytes(target_reader, requester_writer) => result,
            () = slot.eviction.cancelled() => bail!("a requester with fewer tunnels needs the slot"),
        }
    }
}

/// What the two directions of one tunnel share.
struct Copier<'a> {
    connector: &'a Connector,
    admission: Admission,
    quota: Quota<'a>,
    is_bulk: bool,
    byte_rate: usize,
}

impl Copier<'_> {
    async fn copy_bytes(&self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) -> Result<()> {
        let mut buffer = Vec::with_capacity(READ_BYTES);
        loop {
            buffer.clear();
            let copy_once = async {
                let byte_count = reader.read_buf(&mut buffer).await?;
                (self
                    .quota
                    .charge_read(self.is_bulk, byte_count, self.byte_rate))
                .await;
                writer.write_all(&buffer).await
            };
            (timeout(IDLE_TIMEOUT, copy_once).await).context("the tunnel is idle or blocked")??;
            self.connector.metrics.bytes.inc_by(buffer.len() as u64);
            if buffer.is_empty() || self.admission.is_revoked() {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const MEMBER_COUNT: usize = 150;
    const HONEST: MemberId = MemberId(49);

    #[tokio::test(start_paused = true)]
    async fn hostile_requesters_leave_tunnels_for_an_honest_one() {
        let (server, mut slots) = (RelayServer::new(512), Vec::new());
        for requester in (0..=HONEST.0).map(MemberId) {
            let quota = server.get_quota(requester, MEMBER_COUNT);
            for index in 0..100 {
                let result = quota.reserve_tunnel().await;
                assert_eq!(result.is_ok(), index < 10);
                slots.push(result);
            }
        }
        slots.clear();
        let quota = server.get_quota(HONEST, MEMBER_COUNT);
        tokio::time::sleep(BURST).await;
        let mut accepted_count = 0;
        while quota.reserve_tunnel().await.is_ok() && accepted_count < 100 {
            accepted_count += 1;
        }
        assert_eq!(accepted_count, 11);
    }

    #[tokio::test(start_paused = true)]
    async fn full_relay_evicts_tunnels_until_a_requester_has_an_equal_part() {
        let (server, mut slots) = (RelayServer::new(500), Vec::new());
        for (requester, expected_count) in (0..50).map(|id| (id, 10)).chain([(50, 9)]) {
            tokio::time::sleep(BURST).await;
            let quota = server.get_quota(MemberId(requester), MEMBER_COUNT);
            let previous_count = slots.len();
            while let Ok(slot) = quota.reserve_tunnel().await {
                slots.push(slot);
            }
            assert_eq!(slots.len() - previous_count, expected_count);
        }
        let evicted = slots.iter().filter(|slot| slot.eviction.is_cancelled());
        assert_eq!(evicted.count(), 9);
    }

    #[tokio::test(start_paused = true)]
    async fn flooding_targets_delay_another_tunnel_of_their_requester_by_under_a_delay_bound() {
        let server = RelayServer::new(512);
        let flood_tunnel = async |requester| {
            let quota = server.get_quota(requester, MEMBER_COUNT);
            loop {
                quota
                    .charge_read(false, READ_BYTES, CONTROL_BYTE_RATE)
                    .await;
            }
        };
        let requesters = (0..HONEST.0).map(MemberId).chain([HONEST; 9]);
        let measure_vote_delay = async {
            let (quota, mut max_delay) = (server.get_quota(HONEST, MEMBER_COUNT), Duration::ZERO);
            for _ in 0..10 {
                tokio::time::sleep(BURST).await;
                let sent_at = Instant::now();
                quota.charge_read(false, 200, CONTROL_BYTE_RATE).await;
                max_delay = max_delay.max(sent_at.elapsed());
            }
            max_delay
        };
        tokio::select! {
            _ = join_all(requesters.map(flood_tunnel)) => unreachable!(),
            delay = measure_vote_delay => assert!(delay < Duration::from_millis(100), "{delay:?}"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hostile_requesters_get_their_share_of_the_bytes_and_delay_no_other() {
        let (server, share) = (RelayServer::new(512), CONTROL_BYTE_RATE / 50);
        let measure_seconds = async |requester, byte_count| {
            let quota = server.get_quota(requester, MEMBER_COUNT);
            for _ in 0..byte_count / 4_096 {
                quota.charge_read(false, 4_096, CONTROL_BYTE_RATE).await;
            }
            server.created_at.elapsed().as_secs_f64()
        };
        let floods = (0..HONEST.0).map(|id| measure_seconds(MemberId(id), 11 * share));
        let (hostile, honest) = tokio::join!(join_all(floods), measure_seconds(HONEST, 4 * share));
        // The first requester has borrowed half of the initial burst.
        assert!(
            hostile[1..].iter().all(|seconds| seconds.round() == 10.0),
            "{hostile:?}"
        );
        assert_eq!(honest.round(), 3.0);
        // Alone, a requester gets the whole rate and no more.
        let start = server.created_at.elapsed().as_secs_f64();
        let seconds = measure_seconds(HONEST, 10 * CONTROL_BYTE_RATE).await - start;
        assert!((9.0..11.0).contains(&seconds), "{seconds}");
    }
}
