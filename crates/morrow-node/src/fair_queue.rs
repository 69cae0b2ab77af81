//! A blocking queue that serves its producers in round-robin order.

use std::collections::VecDeque;
use std::sync::Condvar;

use crate::lock::{Mutex, POISONED};

pub struct FairQueue<T> {
    state: Mutex<State<T>>,
    has_item: Condvar,
    producer_capacity: usize,
}

struct State<T> {
    queues: Vec<VecDeque<T>>,
    /// The producers with a non-empty queue, each once.
    order: VecDeque<usize>,
}

impl<T> FairQueue<T> {
    pub fn new(producer_count: usize, producer_capacity: usize) -> Self {
        let queues = (0..producer_count).map(|_| VecDeque::new()).collect();
        Self {
            state: Mutex::new(State {
                queues,
                order: VecDeque::new(),
            }),
            has_item: Condvar::new(),
            producer_capacity,
        }
    }

    /// Returns false, and drops `item`, if the queue of `producer` is full.
    pub fn try_push(&self, producer: usize, item: T) -> bool {
        let mut state = self.state.lock();
        match state.queues[producer].len() {
            length if length >= self.producer_capacity => return false,
            0 => state.order.push_back(producer),
            _ => {}
        }
        state.queues[producer].push_back(item);
        drop(state);
        self.has_item.notify_one();
        true
    }

    /// Blocks until there is an item, and returns it with its producer.
    pub fn pop(&self) -> (usize, T) {
        let mut state = self.state.lock();
        loop {
            if let Some(producer) = state.order.pop_front()
                && let Some(item) = state.queues[producer].pop_front()
            {
                if !state.queues[producer].is_empty() {
                    state.order.push_back(producer);
                }
                return (producer, item);
            }
            state = self.has_item.wait(state).expect(POISONED);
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
