//! Start-time fair queueing: flows share a resource in proportion to their weights.

use std::collections::BTreeMap;

/// A queue that serves each flow in order, and all backlogged flows at an equal cost per time.
/// An item of a flow that has used less than its share is served before those of all other flows.
pub struct FairQueue<T> {
    /// By virtual start time and insertion number.
    items: BTreeMap<(u64, u64), (usize, T)>,
    flows: Vec<Flow>,
    /// The start time of the latest served item.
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
        let start_time = state.finish_time.max(self.virtual_time);
        state.finish_time = start_time + cost;
        state.item_count += 1;
        self.insertion_count += 1;
        (self.items).insert((start_time, self.insertion_count), (flow, item));
    }

    /// Removes the next item, and returns it with its flow.
    pub fn pop(&mut self) -> Option<(usize, T)> {
        let ((start_time, _), (flow, item)) = self.items.pop_first()?;
        self.flows[flow].item_count -= 1;
        // Use of an idle resource is not held against a flow.
        self.virtual_time = match self.items.is_empty() {
            true => self.flows[flow].finish_time,
            false => start_time,
        };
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
        assert_eq!(pop_flows(&mut queue, 8), [0, 1, 1, 1, 0, 1, 1, 1]);
    }

    #[test]
    fn idle_flow_overtakes_every_backlog() {
        let mut queue = FairQueue::new(4);
        (0..30).for_each(|index| queue.push(index % 3, 100, ()));
        pop_flows(&mut queue, 6);
        queue.push(3, 100, ());
        assert_eq!(pop_flows(&mut queue, 1), [3]);
    }
}
