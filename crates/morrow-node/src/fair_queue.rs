//! The core's fair queue, bounded and shared between threads. Every item has the same cost.

use std::sync::Condvar;

use crate::lock::{Mutex, POISONED};

pub struct FairQueue<T> {
    items: Mutex<morrow_core::FairQueue<T>>,
    has_item: Condvar,
    producer_capacity: usize,
}

impl<T> FairQueue<T> {
    pub fn new(producer_count: usize, producer_capacity: usize) -> Self {
        Self {
            items: Mutex::new(morrow_core::FairQueue::new(producer_count)),
            has_item: Condvar::new(),
            producer_capacity,
        }
    }

    /// Returns false, and drops `item`, if the queue of `producer` is full.
    pub fn try_push(&self, producer: usize, item: T) -> bool {
        self.push_or_return(producer, item).is_ok()
    }

    /// Returns `item` if the queue of `producer` is full.
    pub fn push_or_return(&self, producer: usize, item: T) -> Result<(), T> {
        let mut items = self.items.lock();
        if items.count_items(producer) >= self.producer_capacity {
            return Err(item);
        }
        items.push(producer, 1, item);
        drop(items);
        self.has_item.notify_one();
        Ok(())
    }

    /// Blocks until there is an item, and returns it with its producer.
    pub fn pop(&self) -> (usize, T) {
        let mut items = self.items.lock();
        loop {
            if let Some(entry) = items.pop() {
                return entry;
            }
            items = self.has_item.wait(items).expect(POISONED);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_producer_neither_blocks_nor_delays_another() {
        let queue = FairQueue::new(2, 3);
        let accepted = [1, 2, 3, 4].map(|item| queue.try_push(0, item));
        assert_eq!(accepted, [true, true, true, false]);
        assert!(queue.try_push(1, 9));
        let items = [(); 4].map(|()| queue.pop());
        assert_eq!(items, [(0, 1), (1, 9), (0, 2), (0, 3)]);
    }
}
