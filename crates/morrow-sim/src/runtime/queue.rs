//! The event queue: a timing wheel, with a heap for events beyond its horizon.
//!
//! Times are rounded up to a tick. Events of one tick run in the order in which they were pushed.

use std::collections::BTreeMap;

use crate::time::Micros;

/// The resolution of virtual time.
pub(crate) const TICK: Micros = 100;
/// 1.6 s, which covers message delays and the default block interval.
const SLOT_COUNT: usize = 1 << 14;

/// A priority queue with constant-time pushes.
pub(crate) struct EventQueue<T> {
    /// The last tick that was popped.
    tick: u64,
    /// For each occupied slot, an index into `buckets`.
    slots: Vec<u16>,
    /// One bit per slot.
    occupied: Vec<u64>,
    buckets: Vec<Vec<T>>,
    /// Reused last in first out, so that the buckets in use stay in cache.
    free_buckets: Vec<u16>,
    /// Events at least `SLOT_COUNT` ticks ahead, by tick.
    distant: BTreeMap<u64, Vec<T>>,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self {
            tick: 0,
            slots: vec![0; SLOT_COUNT],
            occupied: vec![0; SLOT_COUNT / 64],
            buckets: Vec::new(),
            free_buckets: Vec::new(),
            distant: BTreeMap::new(),
        }
    }

    /// Schedules `event` at `time`, or in the current tick if `time` has passed.
    #[inline]
    pub fn push(&mut self, time: Micros, event: T) {
        let tick = time.div_ceil(TICK).max(self.tick);
        if tick - self.tick < SLOT_COUNT as u64 {
            self.get_bucket(tick).push(event);
        } else {
            self.distant.entry(tick).or_default().push(event);
        }
    }

    /// Moves the events of the earliest tick into the empty `events`, and returns their time.
    pub fn pop_tick(&mut self, events: &mut Vec<T>) -> Option<Micros> {
        let first_distant = || self.distant.first_key_value().map(|(tick, _)| *tick);
        self.tick = self.find_occupied_tick().or_else(first_distant)?;
        while let Some(entry) = self.distant.first_entry()
            && *entry.key() < self.tick + SLOT_COUNT as u64
        {
            let (tick, mut due) = entry.remove_entry();
            self.get_bucket(tick).append(&mut due);
        }
        let slot = self.tick as usize % SLOT_COUNT;
        self.occupied[slot / 64] &= !(1 << (slot % 64));
        let bucket = self.slots[slot];
        std::mem::swap(events, &mut self.buckets[usize::from(bucket)]);
        self.free_buckets.push(bucket);
        Some(self.tick * TICK)
    }

    #[inline]
    fn get_bucket(&mut self, tick: u64) -> &mut Vec<T> {
        let slot = tick as usize % SLOT_COUNT;
        let bit = 1 << (slot % 64);
        if self.occupied[slot / 64] & bit == 0 {
            self.occupied[slot / 64] |= bit;
            self.slots[slot] = self.free_buckets.pop().unwrap_or_else(|| {
                self.buckets.push(Vec::new());
                (self.buckets.len() - 1) as u16
            });
        }
        &mut self.buckets[usize::from(self.slots[slot])]
    }

    fn find_occupied_tick(&self) -> Option<u64> {
        let mut tick = self.tick;
        while tick < self.tick + SLOT_COUNT as u64 {
            let slot = tick as usize % SLOT_COUNT;
            let bits = self.occupied[slot / 64] >> (slot % 64);
            if bits != 0 {
                return Some(tick + u64::from(bits.trailing_zeros()));
            }
            tick += 64 - tick % 64;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pops_in_time_order_then_push_order() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut queue = EventQueue::new();
        let mut expected = BTreeMap::<Micros, Vec<u32>>::new();
        let (mut now, mut events) = (0, Vec::new());
        for event in 0..200_000 {
            let range = [300, 50_000, 1_700_000, 9_000_000][random.usize(..4)];
            let time = now + random.u64(..range);
            queue.push(time, event);
            let rounded = time.next_multiple_of(TICK);
            expected.entry(rounded).or_default().push(event);
            while random.bool() && !expected.is_empty() {
                now = queue.pop_tick(&mut events).unwrap();
                assert_eq!(
                    Some((now, std::mem::take(&mut events))),
                    expected.pop_first()
                );
            }
        }
    }
}
