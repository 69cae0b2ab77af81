//! The memory budget of the API. Every buffer that a client can make the validator hold has a
//! [`Reservation`], which is dropped with it.
//!
//! Half of the total is divided equally, and no client can take another's part of that half.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use prometheus::IntGauge;
use tonic::Status;

use crate::lock::Mutex;
use crate::{Limits, MIB};

/// A reservation was refused.
#[derive(Debug, thiserror::Error)]
#[error("the client has reached limits.client_memory_mib or its share of limits.api_memory_mib")]
pub struct MemoryExhausted;

impl From<MemoryExhausted> for Status {
    fn from(error: MemoryExhausted) -> Self {
        Self::resource_exhausted(error.to_string())
    }
}

/// The budget of one client.
pub struct MemoryAccount {
    used_bytes: Mutex<usize>,
    guaranteed_bytes: usize,
    max_bytes: usize,
    /// The free part of the pool that all clients use above their guaranteed bytes.
    shared_bytes: Arc<AtomicUsize>,
    gauge: IntGauge,
}

impl MemoryAccount {
    /// Returns one account for each client. `gauge` follows their sum.
    pub fn create_all(client_count: usize, limits: &Limits, gauge: &IntGauge) -> Vec<Arc<Self>> {
        let total_bytes = limits.api_memory_mib.get() as usize * MIB;
        let max_bytes = limits.client_memory_mib.get() as usize * MIB;
        let guaranteed_bytes = (total_bytes / 2 / client_count).min(max_bytes);
        let shared_bytes = Arc::new(AtomicUsize::new(
            total_bytes - guaranteed_bytes * client_count,
        ));
        let create_account = |_| {
            Arc::new(Self {
                used_bytes: Mutex::new(0),
                guaranteed_bytes,
                max_bytes,
                shared_bytes: shared_bytes.clone(),
                gauge: gauge.clone(),
            })
        };
        (0..client_count).map(create_account).collect()
    }

    pub fn reserve(self: &Arc<Self>, byte_count: usize) -> Result<Reservation, MemoryExhausted> {
        let mut reservation = Reservation {
            account: self.clone(),
            byte_count: 0,
        };
        reservation.grow_to(byte_count)?;
        Ok(reservation)
    }

    pub fn get_available_bytes(&self) -> usize {
        let used_bytes = *self.used_bytes.lock();
        let own_bytes = self.guaranteed_bytes.saturating_sub(used_bytes);
        (own_bytes + self.shared_bytes.load(Ordering::Relaxed)).min(self.max_bytes - used_bytes)
    }

    fn add_bytes(&self, byte_count: usize) -> Result<(), MemoryExhausted> {
        let mut used_bytes = self.used_bytes.lock();
        let new_bytes = *used_bytes + byte_count;
        if new_bytes > self.max_bytes {
            return Err(MemoryExhausted);
        }
        let borrowed_bytes = byte_count.min(new_bytes.saturating_sub(self.guaranteed_bytes));
        let borrow = |free_bytes: usize| free_bytes.checked_sub(borrowed_bytes);
        (self.shared_bytes)
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, borrow)
            .map_err(|_| MemoryExhausted)?;
        *used_bytes = new_bytes;
        self.gauge.add(byte_count as i64);
        Ok(())
    }

    fn remove_bytes(&self, byte_count: usize) {
        let mut used_bytes = self.used_bytes.lock();
        let borrowed_bytes = byte_count.min(used_bytes.saturating_sub(self.guaranteed_bytes));
        (self.shared_bytes).fetch_add(borrowed_bytes, Ordering::Relaxed);
        *used_bytes -= byte_count;
        self.gauge.sub(byte_count as i64);
    }
}

/// Bytes of a [`MemoryAccount`], which return to it on drop.
pub struct Reservation {
    account: Arc<MemoryAccount>,
    byte_count: usize,
}

impl Reservation {
    /// Raises the reservation to at least `byte_count`, for a buffer that never shrinks.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), MemoryExhausted> {
        if byte_count > self.byte_count {
            self.account.add_bytes(byte_count - self.byte_count)?;
            self.byte_count = byte_count;
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.account.remove_bytes(self.byte_count);
    }
}

/// Returns `bytes` as a buffer that drops `guard` with its last slice.
pub fn attach_guard(
    bytes: impl AsRef<[u8]> + Send + 'static,
    guard: impl Send + 'static,
) -> bytes::Bytes {
    struct Guarded<B, G>(B, G);
    impl<B: AsRef<[u8]>, G> AsRef<[u8]> for Guarded<B, G> {
        fn as_ref(&self) -> &[u8] {
            self.0.as_ref()
        }
    }
    bytes::Bytes::from_owner(Guarded(bytes, guard))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_clients_leave_the_guaranteed_share_and_respect_the_total() {
        let limits = Limits {
            api_memory_mib: 60.try_into().unwrap(),
            client_memory_mib: 32.try_into().unwrap(),
            ..Limits::default()
        };
        let gauge = IntGauge::new("bytes", "bytes").unwrap();
        let accounts = MemoryAccount::create_all(3, &limits, &gauge);
        let reserve_all = |account: &Arc<MemoryAccount>| -> Vec<_> {
            std::iter::from_fn(|| account.reserve(MIB).ok()).collect()
        };
        for _ in 0..2 {
            let reservations: Vec<_> = accounts.iter().map(reserve_all).collect();
            let counts: Vec<_> = reservations.iter().map(Vec::len).collect();
            assert_eq!((counts, gauge.get()), (vec![32, 18, 10], 60 << 20));
            assert_eq!(accounts[2].get_available_bytes(), 0);
        }
        assert_eq!(gauge.get(), 0);
    }
}
