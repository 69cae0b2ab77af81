//! Admits what owners send, at the rate of their lanes.
//!
//! Data that exceeds a lane's rate or window waits here, before it is verified, stored or forwarded.
//! An honest owner's data can arrive in a burst, or while its rate is changing, so waiting costs it
//! less than a refusal would. So does the data of an owner that is many views ahead, because a
//! quorum of close validators can pass them within Δ. Only data beyond the lane's memory is dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Batch, BatchId, Fragment, ValidatorIndex, View, get_max_index};

use super::table::LaneTable;
use crate::flow::cost::Charge;
use crate::io::{Context, Timer};
use crate::pacemaker::delays::FETCH_DELAY;

/// What an owner has sent to this validator.
pub(super) enum Arrival {
    Batch(Arc<Batch>),
    /// The shard that this validator must forward.
    Shard(Arc<Fragment>),
}

impl Arrival {
    pub fn get_id(&self) -> BatchId {
        match self {
            Self::Batch(batch) => batch.id,
            Self::Shard(fragment) => fragment.batch,
        }
    }

    fn get_charge(&self, io: &Context) -> Charge {
        match self {
            Self::Batch(batch) => {
                Charge::for_batch(&io.network, batch.get_byte_count(), batch.transfers.len())
            }
            Self::Shard(fragment) => Charge::for_shards(&io.network, fragment.data.len()),
        }
    }

    /// Waiting data takes memory, and no part of the window.
    fn get_reservation(&self, io: &Context) -> Charge {
        Charge {
            cost: 0,
            ..self.get_charge(io)
        }
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    /// Only lanes with waiting data. A parent is admitted before its children.
    lanes: BTreeMap<ValidatorIndex, BTreeMap<BatchId, Arrival>>,
    /// No admission is tried before this.
    retry_at: Duration,
}

impl Inbox {
    /// Queues `arrival`, unless its lane has too many batches.
    pub fn push(&mut self, io: &Context, table: &mut LaneTable, arrival: Arrival) {
        let id = arrival.get_id();
        let (waiting, store) = (
            self.lanes.entry(id.lane).or_default(),
            table.get_store(id.lane),
        );
        if waiting.is_empty() {
            self.retry_at = io.now;
        }
        // An owner that restarts can fork its lane with a full set of batches.
        let is_within_count = store.get_slot(&id).is_some()
            || waiting.len() + store.iter_unordered().count() < 2 * table.limits.unordered_count;
        if is_within_count && !waiting.contains_key(&id) {
            (table.budgets).update_reservation(
                id.lane,
                Charge::default(),
                arrival.get_reservation(io),
            );
            waiting.insert(id, arrival);
        }
    }

    /// Returns the waiting copy of the whole batch `id`.
    pub fn get_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        match self.lanes.get(&id.lane)?.get(id)? {
            Arrival::Batch(batch) => Some(Arc::clone(batch)),
            Arrival::Shard(_) => None,
        }
    }

    /// Gives a slot to all that the budgets allow now, and returns it.
    pub fn take_admitted(
        &mut self,
        io: &mut Context,
        table: &mut LaneTable,
        view: View,
    ) -> Vec<Arrival> {
        let mut admitted = Vec::new();
        if self.lanes.is_empty() || !io.poll_timer(Timer::Admission, self.retry_at) {
            return admitted;
        }
        // Windows open and rates change without notice.
        self.retry_at = io.now + io.get_delay(FETCH_DELAY) / 2;
        self.lanes.retain(|lane, waiting| {
            while let Some(entry) = waiting.first_entry() {
                // A report of a later index would bind this validator for longer than a lease.
                if entry.key().index > get_max_index(view) {
                    return true;
                }
                let is_needed = match entry.get() {
                    Arrival::Batch(batch) => table.needs_batch(&batch.id),
                    Arrival::Shard(fragment) => needs_shard(io, table, &fragment.batch),
                };
                if is_needed && let Err(time) = admit_arrival(io, table, entry.get()) {
                    self.retry_at = self.retry_at.min(time);
                    return true;
                }
                let arrival = entry.remove();
                (table.budgets).update_reservation(
                    *lane,
                    arrival.get_reservation(io),
                    Charge::default(),
                );
                admitted.extend(is_needed.then_some(arrival));
            }
            false
        });
        if !self.lanes.is_empty() {
            io.set_timer(Timer::Admission, self.retry_at);
        }
        admitted
    }
}

/// Each forwarded shard costs n packets at every validator, and no block shows that usage. So an
/// owner may repeat one only about as often as an honest owner does.
fn needs_shard(io: &Context, table: &LaneTable, id: &BatchId) -> bool {
    let slot = table.get_store(id.lane).get_slot(id);
    table.is_unordered(id) && slot.is_none_or(|slot| slot.next_shard_at <= io.now)
}

/// Charges `arrival` to its lane and reserves its slot, or returns the earliest time for that.
fn admit_arrival(io: &Context, table: &mut LaneTable, arrival: &Arrival) -> Result<(), Duration> {
    let (id, charge) = (arrival.get_id(), arrival.get_charge(io));
    let slot = table.get_store(id.lane).get_slot(&id);
    let increase = match slot {
        Some(slot) if slot.held.is_some() => Charge::default(),
        Some(slot) => charge.subtract(slot.charge),
        None => charge,
    };
    if increase.cost > 0 && !table.budgets.fits_window(io, id.lane, increase.cost) {
        return Err(Duration::MAX);
    }
    // Each repetition of a shard is forwarded again.
    let is_shard = matches!(arrival, Arrival::Shard(_));
    let payment = if is_shard { charge } else { increase };
    if slot.is_none() && table.availability.is_available(&id) {
        // It has arrived late, and would otherwise be fetched and arrive again.
        table.budgets.force_charge(io, id.lane, payment);
    } else {
        table.budgets.try_charge(io, id.lane, payment)?;
    }
    if increase.cost > 0 {
        table.reserve_slot(io, id, charge);
    }
    if is_shard {
        table.record_shard(io, &id);
    }
    Ok(())
}
