//! Divides the data budget among the lanes.
//!
//! Each lane has a guaranteed rate, which follows from its configured weight. Only a part of what
//! the lanes leave unused is lent, because any of them may take its guarantee back at once.

/// The part of the unused guaranteed rates that is lent, in percent.
const LENT_PERCENT: usize = 45;
/// A lane asks for this percentage of its usage, so that its traffic can grow between two blocks.
/// The busiest lane cannot borrow what the others hold for that.
const DEMAND_PERCENT: usize = 140;

/// All rates are costs per second.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Allocation {
    /// By lane.
    pub rates: Vec<usize>,
    /// What is lent to no lane, and goes to whichever needs it first.
    pub spare_rate: usize,
}

/// Takes each lane's guaranteed rate, which is positive, and its usage. The loans are max-min fair,
/// in proportion to the guaranteed rates. `withheld_rate` is the part of the data budget that has no
/// credit. It counts as unused, so that a lower credit is not lowered further by the reserve.
pub(super) fn allocate_rates(lanes: &[(usize, usize)], withheld_rate: usize) -> Allocation {
    let unused_rates = lanes
        .iter()
        .map(|(rate, usage)| rate.saturating_sub(*usage));
    let unused_rate: usize = unused_rates.sum();
    let mut spare_rate = unused_rate.min((unused_rate + withheld_rate) * LENT_PERCENT / 100);
    let mut rates: Vec<usize> = lanes.iter().map(|(rate, _)| *rate).collect();
    let mut remaining_weight: usize = rates.iter().sum();
    let mut indexes: Vec<usize> = (0..lanes.len()).collect();
    indexes.sort_by_cached_key(|index| (lanes[*index].1 << 16) / lanes[*index].0);
    for index in indexes {
        let (guaranteed_rate, usage) = lanes[index];
        let fair_share = spare_rate as u128 * guaranteed_rate as u128 / remaining_weight as u128;
        let loan = (fair_share as usize)
            .min((usage * DEMAND_PERCENT / 100).saturating_sub(guaranteed_rate));
        rates[index] += loan;
        spare_rate -= loan;
        remaining_weight -= guaranteed_rate;
    }
    Allocation { rates, spare_rate }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allocate(lanes: &[(usize, usize)]) -> (Vec<usize>, usize) {
        let allocation = allocate_rates(lanes, 0);
        (allocation.rates, allocation.spare_rate)
    }

    #[test]
    fn idle_lanes_leave_a_spare_rate() {
        assert_eq!(allocate(&[(100, 0); 5]), (vec![100; 5], 225));
    }

    #[test]
    fn busy_lane_borrows_more_than_its_usage() {
        let lanes = [(100, 120), (1000, 0)];
        assert_eq!(allocate(&lanes), (vec![168, 1000], 382));
    }

    /// One bank sends half of 80,000 transfers a second, and 149 share the rest by Zipf's law.
    #[test]
    fn busiest_of_many_borrowers_gets_more_than_it_uses() {
        let get_usage = |rate: usize| rate * if rate > 1500 { 345 } else { 234 } + 60_000;
        let rates = std::iter::once(40_000).chain((1..150).map(|rank| 7160 / rank));
        let lanes: Vec<_> = rates.map(|rate| (426_666, get_usage(rate))).collect();
        assert!(allocate(&lanes).0[0] > get_usage(40_000) * 11 / 10);
    }

    #[test]
    fn saturating_lanes_share_by_weight_what_a_modest_lane_leaves() {
        let lanes = [(100, 900), (100, 100), (300, 9000), (800, 0)];
        assert_eq!(allocate(&lanes), (vec![180, 140, 540, 800], 0));
    }

    #[test]
    fn credit_far_below_the_budget_is_lent_without_a_reserve() {
        let allocation = allocate_rates(&[(100, 900), (100, 0), (100, 0)], 3000);
        assert_eq!(allocation.rates, [300, 100, 100]);
    }

    #[test]
    fn nothing_is_lent_while_every_lane_uses_its_guarantee() {
        assert_eq!(allocate(&[(100, 500), (200, 200)]), (vec![100, 200], 0));
    }
}
