//! One validator, and the connection that its unary calls share.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use morrow_api::proto::{self, validator_client::ValidatorClient};
use morrow_crypto::Digest;
use morrow_types::ValidatorIndex;

use super::{CALL_TIMEOUT, Connector, FilteredChannel, await_response, check_identity};

const LATENESS_MEMORY: Duration = Duration::from_secs(30);

pub(super) struct Target {
    pub index: ValidatorIndex,
    pub connector: Connector,
    network_id: Digest,
    allows_any_server_user: bool,
    /// The connection, and the number of connections before it.
    channel: Mutex<(ValidatorClient<FilteredChannel>, u64)>,
    /// Until when lookups ask this validator after the others.
    late_until: Mutex<Instant>,
    /// The times of the first and of the latest status request since the last answer.
    unanswered: Mutex<Option<(Instant, Instant)>>,
    /// When the latest status arrived, and how long it took.
    latest_status: Mutex<(Instant, Duration)>,
}

impl Target {
    pub fn new(
        network_id: Digest,
        index: ValidatorIndex,
        connector: Connector,
        allows_any_server_user: bool,
    ) -> Self {
        Self {
            index,
            network_id,
            allows_any_server_user,
            channel: Mutex::new((connector.open_private_channel(allows_any_server_user), 0)),
            unanswered: Mutex::default(),
            latest_status: Mutex::new((Instant::now(), Duration::ZERO)),
            late_until: Mutex::new(Instant::now()),
            connector,
        }
    }

    /// Returns for how long status requests have had no answer, unless none was sent recently.
    pub fn get_silence(&self) -> Duration {
        let unanswered = *self
            .unanswered
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        (unanswered.filter(|(_, latest)| latest.elapsed() < CALL_TIMEOUT))
            .map_or(Duration::ZERO, |(first, _)| first.elapsed())
    }

    /// Records that a status request of `sent_at`, on another connection, has had no answer.
    pub fn record_silence(&self, sent_at: Instant) {
        let (received_at, latency) = *self.lock_latest_status();
        if latency.is_zero() || received_at < sent_at {
            let now = Instant::now();
            self.set_unanswered(Some((sent_at.min(now - self.get_silence()), now)));
        }
    }

    /// Returns how long the latest status took, unless none has arrived recently.
    pub fn get_status_latency(&self) -> Duration {
        let (received_at, latency) = *self.lock_latest_status();
        latency * u32::from(received_at.elapsed() < CALL_TIMEOUT)
    }

    fn lock_latest_status(&self) -> MutexGuard<'_, (Instant, Duration)> {
        (self.latest_status.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    fn set_unanswered(&self, times: Option<(Instant, Instant)>) {
        *self
            .unanswered
            .lock()
            .unwrap_or_else(PoisonError::into_inner) = times;
    }

    pub fn is_late(&self) -> bool {
        Instant::now()
            < *self
                .late_until
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_late(&self, is_late: bool) {
        *self
            .late_until
            .lock()
            .unwrap_or_else(PoisonError::into_inner) =
            Instant::now() + LATENESS_MEMORY * u32::from(is_late);
    }

    /// A failure replaces the connection, and the call is repeated once on the new one.
    ///
    /// Callers run this in a task that outlives their own result. Otherwise a dead connection would
    /// never reach its timeout and be replaced.
    pub async fn send_request<T, F: Future<Output = tonic::Result<tonic::Response<T>>>>(
        &self,
        call: impl Fn(ValidatorClient<FilteredChannel>) -> F,
    ) -> Result<T, String> {
        let (channel, generation) = self.get_channel(0);
        if let Ok(response) = await_response(call(channel)).await {
            return Ok(response);
        }
        await_response(call(self.get_channel(generation + 1).0)).await
    }

    /// Returns the status, if it names this validator and network.
    pub async fn request_status(&self) -> Result<proto::GetStatusResponse, String> {
        let status = self.send_status_request(&[]).await?;
        self.check_identity(&status.network_id, status.validator_index)?;
        Ok(status)
    }

    pub async fn send_status_request(
        &self,
        nonce: &[u8],
    ) -> Result<proto::GetStatusResponse, String> {
        let sent_at = Instant::now();
        self.set_unanswered(Some((sent_at - self.get_silence(), sent_at)));
        self.send_request(|mut channel| async move {
            let nonce = nonce.to_vec().into();
            channel.get_status(proto::GetStatusRequest { nonce }).await
        })
        .await
        .inspect(|_| {
            self.set_unanswered(None);
            *self.lock_latest_status() = (Instant::now(), sent_at.elapsed());
        })
    }

    pub fn check_identity(&self, network_id: &[u8], validator_index: u32) -> Result<(), String> {
        check_identity(
            (network_id, validator_index),
            (self.network_id, self.connector.listed_member),
        )
    }

    /// Calls that fail together ask for the same `min_generation`, and share one new connection.
    fn get_channel(&self, min_generation: u64) -> (ValidatorClient<FilteredChannel>, u64) {
        let mut current = self.channel.lock().unwrap_or_else(PoisonError::into_inner);
        if current.1 < min_generation {
            *current = (
                self.connector
                    .open_private_channel(self.allows_any_server_user),
                min_generation,
            );
        }
        current.clone()
    }
}
