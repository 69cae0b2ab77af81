//! Divides a resource, memory or connections, among the clients. Everything that a client can make
//! the validator hold has a [`Reservation`], which is dropped with it.
//!
//! Half of the total is divided equally, and no client can take another's part of that half.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use prometheus::IntGauge;
use tonic::Status;

use crate::lock::Mutex;

/// A reservation was refused.
#[derive(Debug, thiserror::Error)]
#[error("the client has reached {0}")]
pub struct QuotaExhausted(&'static str);

impl From<QuotaExhausted> for Status {
    fn from(error: QuotaExhausted) -> Self {
        Self::resource_exhausted(error.to_string())
    }
}

/// The amount that all clients share.
pub struct Pool {
    total: AtomicUsize,
    max_per_client: usize,
    /// Names the limits in an error.
    description: &'static str,
    /// The sum, over all clients, of the larger of the used and the guaranteed amount.
    committed: AtomicUsize,
    /// The sum of the used amounts.
    gauge: IntGauge,
}

impl Pool {
    pub fn new(
        total: usize,
        max_per_client: usize,
        description: &'static str,
        gauge: &IntGauge,
    ) -> Arc<Self> {
        Arc::new(Self {
            total: total.into(),
            max_per_client,
            description,
            committed: AtomicUsize::new(0),
            gauge: gauge.clone(),
        })
    }

    fn get_total(&self) -> usize {
        self.total.load(Ordering::Relaxed)
    }

    /// Returns a quota with no guaranteed share.
    pub fn create_quota(self: &Arc<Self>) -> Arc<Quota> {
        Arc::new(Quota {
            pool: self.clone(),
            usage: Mutex::default(),
        })
    }
}

/// One client's part of a [`Pool`].
pub struct Quota {
    pool: Arc<Pool>,
    usage: Mutex<Usage>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    used: usize,
    guaranteed: usize,
    /// The part of `used` that does not count against the guaranteed amount.
    shared: usize,
}

impl Usage {
    /// Returns what the client takes from the pool.
    fn get_committed_amount(&self) -> usize {
        self.used.max(self.guaranteed + self.shared)
    }
}

impl Quota {
    /// Guarantees the share of one in `client_count` clients, or nothing for `None`. If others
    /// already use that amount, the total is exceeded until they release it.
    pub fn set_share(&self, client_count: Option<usize>) {
        let (pool, mut usage) = (&self.pool, self.usage.lock());
        let previous_amount = usage.get_committed_amount();
        usage.guaranteed = client_count.map_or(0, |count| {
            (pool.get_total() / 2 / count).min(pool.max_per_client)
        });
        let change = usage.get_committed_amount().wrapping_sub(previous_amount);
        pool.committed.fetch_add(change, Ordering::Relaxed);
    }

    /// Changes the amount that all clients share. What they already use stays reserved.
    pub fn set_pool_total(&self, total: usize) {
        self.pool.total.store(total, Ordering::Relaxed);
    }

    pub fn reserve(self: &Arc<Self>, amount: usize) -> Result<Reservation, QuotaExhausted> {
        self.create_reservation(amount, false)
    }

    /// Reserves `amount` from what no client is guaranteed, so that the own share stays available.
    pub fn reserve_shared(self: &Arc<Self>, amount: usize) -> Result<Reservation, QuotaExhausted> {
        self.create_reservation(amount, true)
    }

    fn create_reservation(
        self: &Arc<Self>,
        amount: usize,
        is_shared: bool,
    ) -> Result<Reservation, QuotaExhausted> {
        let mut reservation = Reservation {
            quota: self.clone(),
            amount: 0,
            is_shared,
        };
        reservation.grow_to(amount)?;
        Ok(reservation)
    }

    pub fn get_available_amount(&self) -> usize {
        let (pool, usage) = (&self.pool, self.usage.lock());
        let own_amount = usage.get_committed_amount() - usage.used;
        let shared_amount = pool
            .get_total()
            .saturating_sub(pool.committed.load(Ordering::Relaxed));
        (own_amount + shared_amount).min(pool.max_per_client - usage.used)
    }

    fn acquire_amount(&self, amount: usize, is_shared: bool) -> Result<(), QuotaExhausted> {
        let (pool, mut usage) = (&self.pool, self.usage.lock());
        let used = usage.used + amount;
        let shared = usage.shared + amount * usize::from(is_shared);
        let next = Usage {
            used,
            shared,
            ..*usage
        };
        let borrowed = next.get_committed_amount() - usage.get_committed_amount();
        let borrow = |committed| {
            Some(committed + borrowed).filter(|sum| borrowed == 0 || *sum <= pool.get_total())
        };
        if used > pool.max_per_client
            || (pool
                .committed
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, borrow))
            .is_err()
        {
            return Err(QuotaExhausted(pool.description));
        }
        *usage = next;
        pool.gauge.add(amount as i64);
        Ok(())
    }

    fn release_amount(&self, amount: usize, is_shared: bool) {
        let mut usage = self.usage.lock();
        let previous_amount = usage.get_committed_amount();
        usage.used -= amount;
        usage.shared -= amount * usize::from(is_shared);
        let borrowed = previous_amount - usage.get_committed_amount();
        self.pool.committed.fetch_sub(borrowed, Ordering::Relaxed);
        self.pool.gauge.sub(amount as i64);
    }
}

/// Part of a [`Quota`], which returns to it on drop.
pub struct Reservation {
    quota: Arc<Quota>,
    amount: usize,
    is_shared: bool,
}

impl Reservation {
    /// Raises the reservation to at least `amount`, for a buffer that never shrinks.
    pub fn grow_to(&mut self, amount: usize) -> Result<(), QuotaExhausted> {
        if amount > self.amount {
            self.quota
                .acquire_amount(amount - self.amount, self.is_shared)?;
            self.amount = amount;
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.quota.release_amount(self.amount, self.is_shared);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_reservation_leaves_the_own_share_available() {
        let gauge = IntGauge::new("bytes", "bytes").unwrap();
        let pool = Pool::new(60, 60, "the limit", &gauge);
        let [own, greedy] = [(); 2].map(|()| pool.create_quota());
        own.set_share(Some(6));
        let connection = own.reserve_shared(8).unwrap();
        let _rest = greedy.reserve(greedy.get_available_amount()).unwrap();
        assert!(
            own.reserve(5).is_ok() && own.reserve(6).is_err() && own.reserve_shared(1).is_err()
        );
        drop(connection);
        assert_eq!(greedy.get_available_amount(), 8);
    }

    #[test]
    fn greedy_clients_leave_the_guaranteed_share_and_respect_the_total() {
        let gauge = IntGauge::new("bytes", "bytes").unwrap();
        let pool = Pool::new(60, 32, "the limit", &gauge);
        let quotas = [(); 3].map(|()| pool.create_quota());
        let reserve_all = |quota: &Arc<Quota>| -> Vec<_> {
            std::iter::from_fn(|| quota.reserve(1).ok()).collect()
        };
        for (shares, expected_counts) in [
            ([Some(3); 3], [32, 18, 10]),
            ([Some(2), None, Some(2)], [32, 13, 15]),
            ([Some(3); 3], [32, 18, 10]),
        ] {
            (quotas.iter().zip(shares)).for_each(|(quota, share)| quota.set_share(share));
            let reservations = quotas.each_ref().map(reserve_all);
            assert_eq!(reservations.each_ref().map(Vec::len), expected_counts);
            assert_eq!((gauge.get(), quotas[2].get_available_amount()), (60, 0));
        }
        assert_eq!(gauge.get(), 0);
    }
}
