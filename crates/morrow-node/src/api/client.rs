//! The quotas of one client, over all of its connections.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use crate::metrics::{GaugeGuard, Metrics};
use crate::rate::RateLimiter;
use crate::{Limits, MIB};

pub struct Client {
    /// The position in `api.tls.clients`, or 0 without TLS.
    pub index: usize,
    /// One permit per byte.
    pub pending_bytes: Semaphore,
    connections: Arc<Semaphore>,
    streams: Arc<Semaphore>,
    lookups: Mutex<RateLimiter>,
}

/// Counts a connection or a stream until it is dropped.
pub struct Permit {
    _permit: OwnedSemaphorePermit,
    _gauge: GaugeGuard,
}

impl Client {
    pub fn new(index: usize, limits: &Limits) -> Self {
        let lookups_per_second = limits.client_lookups_per_second.get() as usize;
        Self {
            index,
            pending_bytes: Semaphore::new(limits.client_pending_mib.get() as usize * MIB),
            connections: Arc::new(Semaphore::new(limits.client_connections.get() as usize)),
            streams: Arc::new(Semaphore::new(limits.client_streams.get() as usize)),
            lookups: Mutex::new(RateLimiter::new(lookups_per_second)),
        }
    }

    pub fn admit_connection(&self, metrics: &Metrics) -> Option<Permit> {
        Some(Permit {
            _permit: self.connections.clone().try_acquire_owned().ok()?,
            _gauge: GaugeGuard::new(&metrics.client_connections),
        })
    }

    pub fn admit_stream(&self, metrics: &Metrics) -> Result<Permit, Status> {
        let permit = self.streams.clone().try_acquire_owned();
        let message = "the client has reached limits.client_streams";
        Ok(Permit {
            _permit: permit.map_err(|_| Status::resource_exhausted(message))?,
            _gauge: GaugeGuard::new(&metrics.client_streams),
        })
    }

    pub fn admit_lookup(&self) -> bool {
        self.lookups.lock().try_charge(Instant::now(), 1)
    }
}
