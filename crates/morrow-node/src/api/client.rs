//! The quotas of one client, over all of its connections.

use std::sync::Arc;
use std::time::{Duration, Instant};

use morrow_core::Ticket;
use prometheus::IntGauge;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use super::blocks::MAX_ARCHIVE_READS;
use super::blocks::MAX_CONCURRENT_READS;
use super::quota::{Pool, Quota};
use crate::lock::Mutex;
use crate::metrics::{GaugeGuard, Metrics};
use crate::rate::RateLimiter;
use crate::{Limits, MIB};

/// The connections of one client that get large flow-control windows.
pub const MAX_LARGE_CONNECTIONS: usize = 16;
/// After the machine finds a client's queue full, the API refuses for it for this long, which
/// keeps a flood off the consensus thread. A full queue takes longer than this to drain.
const PAUSE_DURATION: Duration = Duration::from_millis(50);
/// Finding an invalid signature takes up to 32 single checks, which delay the whole lane. Each adds
/// this to its client's debt, which time repays.
pub const INVALID_SIGNATURE_DEBT: Duration = Duration::from_millis(20);
/// A client with more debt is paused.
const ALLOWED_DEBT: Duration = Duration::from_secs(1);
const MAX_DEBT: Duration = Duration::from_secs(11);

pub struct Client {
    /// Fixed while the client is in `api.tls.clients`, and 0 without TLS.
    pub index: usize,
    pub timeout: Duration,
    pub memory: Arc<Quota>,
    pub connections: Arc<Quota>,
    /// One permit per byte.
    pub pending_bytes: Arc<Semaphore>,
    pub large_connections: Arc<Semaphore>,
    pub block_reads: Semaphore,
    pub archive_reads: Arc<Semaphore>,
    /// Held while one of its packages waits for verification.
    pub package_lock: tokio::sync::Mutex<()>,
    calls: CountLimit,
    lookups: Mutex<RateLimiter>,
    paused_until: Mutex<Instant>,
    debt_repaid_at: Mutex<Instant>,
}

struct CountLimit(Arc<Semaphore>, IntGauge);

/// Counts a call until it is dropped.
pub struct Permit {
    _permit: OwnedSemaphorePermit,
    _gauge: GaugeGuard,
}

impl CountLimit {
    fn new(max_count: u32, gauge: &IntGauge) -> Self {
        Self(Arc::new(Semaphore::new(max_count as usize)), gauge.clone())
    }

    fn try_acquire(&self) -> Option<Permit> {
        Some(Permit {
            _permit: self.0.clone().try_acquire_owned().ok()?,
            _gauge: GaugeGuard::new(&self.1),
        })
    }
}

impl Client {
    /// Returns a client for every index, since a reload can list more of them.
    pub fn create_all(
        limits: &Limits,
        max_connection_count: usize,
        metrics: &Metrics,
    ) -> Vec<Arc<Self>> {
        let memory = Pool::new(
            limits.api_memory_mib.get() as usize * MIB,
            limits.client_memory_mib.get() as usize * MIB,
            "limits.client_memory_mib or its share of limits.api_memory_mib",
            &metrics.client_memory_bytes,
        );
        let connections = Pool::new(
            max_connection_count,
            limits.client_connections.get() as usize,
            "limits.client_connections or its share of the limit on open files",
            &metrics.client_connections,
        );
        let pending_bytes = limits.client_pending_mib.get() as usize * MIB;
        let lookups_per_second = limits.client_lookups_per_second.get() as usize;
        let create_client = |index| {
            Arc::new(Self {
                index,
                timeout: Duration::from_secs(limits.client_timeout_seconds.get().into()),
                memory: memory.create_quota(),
                connections: connections.create_quota(),
                pending_bytes: Arc::new(Semaphore::new(pending_bytes)),
                large_connections: Arc::new(Semaphore::new(MAX_LARGE_CONNECTIONS)),
                archive_reads: Arc::new(Semaphore::new(MAX_ARCHIVE_READS / 2)),
                block_reads: Semaphore::new(MAX_CONCURRENT_READS),
                package_lock: Default::default(),
                calls: CountLimit::new(limits.client_streams.get(), &metrics.client_streams),
                lookups: Mutex::new(RateLimiter::new(lookups_per_second)),
                paused_until: Mutex::new(Instant::now()),
                debt_repaid_at: Mutex::new(Instant::now()),
            })
        };
        (0..Ticket::MAX_CLIENT_COUNT).map(create_client).collect()
    }

    pub fn admit_call(&self) -> Result<Permit, Status> {
        let message = "the client has reached limits.client_streams";
        (self.calls.try_acquire()).ok_or_else(|| Status::resource_exhausted(message))
    }

    pub fn admit_lookup(&self) -> bool {
        self.lookups.lock().try_charge(Instant::now(), 1)
    }

    pub fn pause_submissions(&self) {
        *self.paused_until.lock() = Instant::now() + PAUSE_DURATION;
    }

    pub fn charge_invalid_signature(&self) {
        let (now, mut repaid_at) = (Instant::now(), self.debt_repaid_at.lock());
        *repaid_at = (now.max(*repaid_at) + INVALID_SIGNATURE_DEBT).min(now + MAX_DEBT);
    }

    pub fn is_paused(&self) -> bool {
        let now = Instant::now();
        now < *self.paused_until.lock() || now + ALLOWED_DEBT < *self.debt_repaid_at.lock()
    }
}
