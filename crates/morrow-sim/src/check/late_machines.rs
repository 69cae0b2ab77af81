//! The machines whose preemptions made one step of the protocol take longer than Δ.
//!
//! Such a machine breaks the assumption of P4 for that moment. Only the schedule of the preemptions
//! decides this, never a measured delay, so no attack and no bug can excuse itself by being slow.

use std::ops::Range;

use morrow_types::ValidatorIndex;

use crate::preemption::ThreadKind::{Consensus, LogWriter, Network, VirtualDisk, Worker};
use crate::preemption::{PreemptionSchedule, SLOT_NS, ThreadKind};
use crate::scenario::Scenario;
use crate::time::{MILLISECOND, Micros};

/// The threads from the arrival of a round's votes to the departure of the next vote, each with its
/// nominal nanoseconds per validator.
const STEP_COSTS: [(ThreadKind, u64); 9] = [
    (Network, 25_000),
    (Consensus, 4_000),
    (Worker, 50_000),
    (Consensus, 0),
    (LogWriter, 0),
    (VirtualDisk, 0),
    (LogWriter, 0),
    (Consensus, 10_000),
    (Network, 25_000),
];

#[derive(Clone)]
struct MachinePath {
    /// Each entry of [`STEP_COSTS`], with its whole cost.
    threads: [(PreemptionSchedule, u64); STEP_COSTS.len()],
    /// Δ less the machine's longest link delay.
    max_step_ns: u64,
}

/// By validator. It is empty without preemption.
#[derive(Clone)]
pub(crate) struct LateMachines(Vec<MachinePath>);

impl LateMachines {
    pub fn new(scenario: &Scenario) -> Self {
        let round_trips_ms = scenario.network.round_trip_ms.iter().cycle();
        let create_path = |(process, round_trips_ms): (u16, &Vec<u64>)| {
            let delay = round_trips_ms.iter().max().unwrap_or(&0) * MILLISECOND / 2;
            let delay_bound = scenario.protocol.delay_bound_ms * MILLISECOND;
            MachinePath {
                threads: STEP_COSTS.map(|(kind, cost_ns)| {
                    let schedule = PreemptionSchedule::new(scenario, process, kind);
                    (schedule, cost_ns * scenario.validators as u64)
                }),
                max_step_ns: delay_bound.saturating_sub(delay) * 1_000,
            }
        };
        let machines = (0..scenario.validators as u16).zip(round_trips_ms);
        let machines = machines.filter(|_| scenario.machine.preemption_percent > 0);
        Self(machines.map(create_path).collect())
    }

    /// Returns whether a step that reaches `validator` within `interval` can take longer than Δ.
    pub fn is_late(&mut self, validator: ValidatorIndex, interval: &Range<Micros>) -> bool {
        let Some(path) = self.0.get_mut(validator.as_usize()) else {
            return false;
        };
        // If the links alone exceed Δ, a preemption is not the cause of a failure.
        if path.threads.iter().map(|(_, cost_ns)| cost_ns).sum::<u64>() > path.max_step_ns {
            return false;
        }
        let start_times_ns = interval.start * 1_000..interval.end * 1_000;
        start_times_ns.step_by(SLOT_NS as usize).any(|start_ns| {
            let end_ns = (path.threads.iter_mut()).fold(start_ns, |time_ns, (thread, cost_ns)| {
                thread.find_end_ns(time_ns, *cost_ns)
            });
            end_ns - start_ns > path.max_step_ns
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    /// Returns in how many of 7,000 seconds a machine of a network of seven is late.
    fn count_late_seconds(preemption_percent: u8) -> usize {
        let mut scenario = Scenario::generate("honest", 1, 7, 1).unwrap();
        scenario.machine.preemption_percent = preemption_percent;
        let mut machines = LateMachines::new(&scenario);
        let is_late = |second: &u64| {
            let interval = second * SECOND..(second + 1) * SECOND;
            machines.is_late(ValidatorIndex((second % 7) as u16), &interval)
        };
        (0..7_000).filter(is_late).count()
    }

    #[test]
    fn machines_are_rarely_late_and_never_without_preemption() {
        let counts = [0, 8, 40].map(count_late_seconds);
        assert!(
            counts[0] == 0 && (1..700).contains(&counts[1]) && counts[2] > 3_500,
            "{counts:?}"
        );
    }
}
