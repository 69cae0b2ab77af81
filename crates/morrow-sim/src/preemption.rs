//! The times at which the host of a virtual machine does not run one of its threads.
//!
//! The schedule is a hash of the seed and the time. It needs no events, nothing that a validator
//! does can change it, and a checker can read it afterwards. `journal/uneven-machines.md` has the
//! measurements behind the constants.

use std::ops::Range;

use fastrand::Rng;

use crate::random::create_stream;
use crate::scenario::Scenario;
use crate::time::Micros;

/// A machine with the preempted share s loses each slot with probability s.
pub(crate) const SLOT_NS: u64 = 3_000_000;
/// It also loses each aligned series of this many slots with probability s² / 2.
const PAUSE_SLOTS: u64 = 13;
/// The share changes after this many slots, which is 30 s.
const PERIOD_SLOTS: u64 = 10_000;
/// Shares and probabilities are fractions of this.
const SHARE_UNIT: u64 = 1 << 16;
const MAX_SHARE: u64 = SHARE_UNIT * 60 / 100;
/// 2^(i / 4) in units of [`SHARE_UNIT`]. Floating-point powers could differ between platforms.
const QUARTER_POWERS: [u64; 4] = [65_536, 77_936, 92_682, 110_218];

/// The threads that a vote passes. Their preemptions are independent, and have one share.
#[derive(Clone, Copy)]
pub(crate) enum ThreadKind {
    Network,
    Consensus,
    Worker,
    LogWriter,
    /// The host's own thread, which serves the virtual disk.
    VirtualDisk,
}

/// The preemptions of one thread.
#[derive(Clone)]
pub(crate) struct PreemptionSchedule {
    median_share: u64,
    machine_key: u64,
    thread_key: u64,
    /// The latest interval in which the thread was found running. It answers most queries.
    running_ns: Range<u64>,
}

impl PreemptionSchedule {
    pub fn new(scenario: &Scenario, process: u16, kind: ThreadKind) -> Self {
        let percent = match scenario.has_free_hardware(process) {
            true => 0,
            false => u64::from(scenario.machine.preemption_percent),
        };
        let machine_key = create_stream(scenario.seed, &format!("preemption {process}")).u64(..);
        Self {
            median_share: SHARE_UNIT * percent / 100,
            machine_key,
            thread_key: hash_index(!machine_key, kind as u64),
            running_ns: 0..if percent == 0 { u64::MAX } else { 0 },
        }
    }

    /// Returns the first time from `now` on at which the thread runs.
    #[inline]
    pub fn find_resume_time(&mut self, now: Micros) -> Micros {
        self.find_end_ns(now * 1_000, 0) / 1_000
    }

    /// Returns when the thread has done `cost_ns` of work that it gets at `start_ns`.
    #[inline]
    pub fn find_end_ns(&mut self, mut start_ns: u64, mut cost_ns: u64) -> u64 {
        loop {
            if !self.running_ns.contains(&start_ns) {
                self.running_ns = self.find_running_slot(start_ns);
                start_ns = start_ns.max(self.running_ns.start);
            }
            if start_ns + cost_ns < self.running_ns.end {
                return start_ns + cost_ns;
            }
            cost_ns -= self.running_ns.end - start_ns;
            start_ns = self.running_ns.end;
        }
    }

    /// Returns the first slot that ends after `time_ns` and is not preempted.
    fn find_running_slot(&self, time_ns: u64) -> Range<u64> {
        // No two machines change their slots or their shares at the same time.
        let offset_ns = self.machine_key % (PERIOD_SLOTS * SLOT_NS / 1_000) * 1_000;
        let mut slot = (time_ns + offset_ns) / SLOT_NS;
        while self.is_preempted(slot) {
            slot += 1;
        }
        (slot * SLOT_NS).saturating_sub(offset_ns)..(slot + 1) * SLOT_NS - offset_ns
    }

    fn is_preempted(&self, slot: u64) -> bool {
        let share = self.compute_share(slot / PERIOD_SLOTS);
        hash_index(self.thread_key, slot) % SHARE_UNIT < share
            || hash_index(!self.thread_key, slot / PAUSE_SLOTS) % SHARE_UNIT
                < share * share / (2 * SHARE_UNIT)
    }

    /// The share is log-normal, and one standard deviation doubles it: each of 64 random bits
    /// multiplies it by 2^(1 / 4). Half of the bits belong to the machine, and half to the `period`.
    fn compute_share(&self, period: u64) -> u64 {
        let bits = self.machine_key << 32 | hash_index(self.machine_key, period) >> 32;
        let exponent = bits.count_ones() as usize;
        let scaled_share = (self.median_share * QUARTER_POWERS[exponent % 4]) << (exponent / 4);
        ((scaled_share / SHARE_UNIT) >> (32 / 4)).min(MAX_SHARE)
    }
}

#[inline]
fn hash_index(key: u64, index: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    Rng::with_seed(key ^ index.wrapping_mul(GOLDEN_RATIO)).u64(..)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn create_schedule(process: u16) -> PreemptionSchedule {
        PreemptionSchedule::new(&Scenario::default(), process, ThreadKind::Worker)
    }

    /// Returns the percentage of the time that `process` loses in 10 s of work from `start_seconds`.
    fn measure_lost_percent(process: u16, start_seconds: u64) -> u64 {
        let (start_ns, cost_ns) = (start_seconds * 1_000_000_000, 10_000_000_000);
        let duration_ns = create_schedule(process).find_end_ns(start_ns, cost_ns) - start_ns;
        100 * (duration_ns - cost_ns) / duration_ns
    }

    #[test]
    fn few_machines_lose_far_more_than_the_median() {
        let mut percents = Vec::from_iter((0..150).map(|index| measure_lost_percent(index, 0)));
        percents.sort_unstable();
        assert!((6..=10).contains(&percents[75]), "{percents:?}");
        assert!(percents[135] < 28 && percents[149] > 30, "{percents:?}");
    }

    #[test]
    fn slowest_machine_changes_over_time() {
        let find_slowest =
            |minute: u64| (0..150).max_by_key(|index| measure_lost_percent(*index, 60 * minute));
        assert!(BTreeSet::from_iter((0..10).map(find_slowest)).len() >= 4);
    }

    #[test]
    fn end_time_depends_neither_on_earlier_queries_nor_on_how_work_is_split() {
        let (mut schedule, mut random) = (create_schedule(0), Rng::with_seed(1));
        for _ in 0..2_000 {
            let (start_ns, cost_ns) = (random.u64(..200 * SLOT_NS), random.u64(..2 * SLOT_NS));
            let expected = create_schedule(0).find_end_ns(start_ns, 2 * cost_ns);
            let middle_ns = schedule.find_end_ns(start_ns, cost_ns);
            assert_eq!(schedule.find_end_ns(middle_ns, cost_ns), expected);
        }
    }
}
