//! Self-clocked fair queueing: flows share a resource in proportion to their weights.

use std::collections::BTreeMap;

/// A queue that serves each flow in order, and all backlogged flows at an equal cost per time.
/// An item waits for no more than its own cost from each other flow, however large their items are.
pub struct FairQueue<T> {
    /// By virtual finish time and insertion number.
    items: BTreeMap<(u64, u64), (usize, T)>,
    flows: Vec<Flow>,
    /// The finish time of the latest served item.
    virtual_time: u64,
    insertion_count: u64,
}

#[derive(Clone, Copy, Default)]
struct Flow {
    finish_time: u64,
    item_count: usize,
}

impl<T> FairQueue<T> {
    /// Returns an empty queue for the flows `0..flow_count`.
    pub fn new(flow_count: usize) -> Self {
        Self {
            items: BTreeMap::new(),
            flows: vec![Flow::default(); flow_count],
            virtual_time: 0,
            insertion_count: 0,
        }
    }

    /// Returns whether no flow has an item.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns the number of queued items of `flow`.
    pub fn count_items(&self, flow: usize) -> usize {
        self.flows[flow].item_count
    }

    /// Appends `item` to `flow`. For unequal shares, divide `cost` by the flow's weight.
    pub fn push(&mut self, flow: usize, cost: u64, item: T) {
        let state = &mut self.flows[flow];
        state.finish_time = state.finish_time.max(self.virtual_time) + cost;
        state.item_count += 1;
        self.insertion_count += 1;
        (self.items).insert((state.finish_time, self.insertion_count), (flow, item));
    }

    /// Removes the next item, and returns it with its flow.
    pub fn pop(&mut self) -> Option<(usize, T)> {
        let ((finish_time, _), (flow, item)) = self.items.pop_first()?;
        self.flows[flow].item_count -= 1;
        self.virtual_time = finish_time;
        Some((flow, item))
    }

    /// Removes the items for which `is_needed` is false. Their cost is not refunded.
    pub fn retain(&mut self, mut is_needed: impl FnMut(&T) -> bool) {
        for (_, (flow, _)) in self.items.extract_if(.., |_, (_, item)| !is_needed(item)) {
            self.flows[flow].item_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pop_flows(queue: &mut FairQueue<()>, count: usize) -> Vec<usize> {
        (0..count).filter_map(|_| Some(queue.pop()?.0)).collect()
    }

    #[test]
    fn backlogged_flows_are_served_at_equal_cost() {
        let mut queue = FairQueue::new(2);
        (0..9).for_each(|_| queue.push(0, 30, ()));
        (0..9).for_each(|_| queue.push(1, 10, ()));
        assert_eq!(pop_flows(&mut queue, 8), [1, 1, 0, 1, 1, 1, 0, 1]);
    }

    #[test]
    fn small_item_of_an_idle_flow_overtakes_every_backlog() {
        let mut queue = FairQueue::new(4);
        (0..30).for_each(|index| queue.push(index % 3, 100, ()));
        pop_flows(&mut queue, 6);
        queue.push(3, 99, ());
        assert_eq!(pop_flows(&mut queue, 1), [3]);
    }

    #[test]
    fn small_item_overtakes_large_items_that_arrived_with_it() {
        let mut queue = FairQueue::new(4);
        (0..3).for_each(|flow| queue.push(flow, 1000, ()));
        queue.push(3, 10, ());
        assert_eq!(pop_flows(&mut queue, 1), [3]);
    }
}
