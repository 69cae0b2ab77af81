//! The processor of one machine: its network thread, its consensus thread and the cores for jobs.

use super::network_thread::NetworkThread;
use crate::preemption::{PreemptionSchedule, ThreadKind};
use crate::scenario::Scenario;
use crate::time::Micros;

pub(super) struct Cpu {
    /// The time of any work, in percent of its nominal cost. It is 0 on the adversary's machines.
    time_percent: u64,
    /// The capacity of all cores, in percent of one, less what the host takes.
    capacity_percent: u64,
    pub network_thread: NetworkThread,
    pub consensus_preemption: PreemptionSchedule,
    worker_preemption: PreemptionSchedule,
    consensus_free_ns: u64,
    /// The time of the consensus thread's work.
    pub consensus_busy_ns: u64,
    /// The time of the work of all the validator's threads, which exclude the network thread.
    pub process_busy_ns: u64,
    /// The part of `process_busy_ns` that jobs took.
    pub job_busy_ns: u64,
    /// When the cores have done the first `scheduled_ns` of the machine's work.
    cores_free_ns: u64,
    scheduled_ns: u64,
}

impl Cpu {
    pub fn new(scenario: &Scenario, process: u16, time_percent: u64) -> Self {
        let core_count = scenario.machine.worker_count as u64 + 1;
        Self {
            time_percent,
            capacity_percent: core_count * u64::from(100 - scenario.machine.cpu_steal_percent),
            network_thread: NetworkThread::new(scenario, process, time_percent),
            consensus_preemption: PreemptionSchedule::new(scenario, process, ThreadKind::Consensus),
            worker_preemption: PreemptionSchedule::new(scenario, process, ThreadKind::Worker),
            consensus_free_ns: 0,
            consensus_busy_ns: 0,
            process_busy_ns: 0,
            job_busy_ns: 0,
            cores_free_ns: 0,
            scheduled_ns: 0,
        }
    }

    /// Returns what this machine needs for `cost`, in the same unit.
    #[inline]
    pub fn scale_cost(&self, cost: u64) -> u64 {
        cost * self.time_percent / 100
    }

    /// Adds work of the consensus thread. The machine handles each input at once, and its outputs
    /// wait for [`Self::get_output_time`].
    #[inline]
    pub fn charge_consensus_thread(&mut self, now: Micros, cost_ns: u64) {
        let duration_ns = self.scale_cost(cost_ns);
        let start_ns = self.consensus_free_ns.max(now * 1_000);
        self.consensus_free_ns = self.consensus_preemption.find_end_ns(start_ns, duration_ns);
        self.consensus_busy_ns += duration_ns;
        self.process_busy_ns += duration_ns;
    }

    /// Returns when the consensus thread has handled its inputs up to `now`.
    #[inline]
    pub fn get_output_time(&self, now: Micros) -> Micros {
        now.max(self.consensus_free_ns / 1_000)
    }

    /// Adds work of a thread that is never a bottleneck, but takes core time from the jobs.
    #[inline]
    pub fn charge_other_thread(&mut self, cost_ns: u64) {
        self.process_busy_ns += self.scale_cost(cost_ns);
    }

    /// Returns when a job that starts at `now` ends. Unless `is_preemptive`, it gets only the core
    /// time that the machine's other work since the previous job has left.
    pub fn schedule_job(&mut self, now: Micros, cost_ns: u64, is_preemptive: bool) -> Micros {
        let duration_ns = self.scale_cost(cost_ns);
        let other_ns = self.process_busy_ns + self.network_thread.busy_ns - self.scheduled_ns;
        let start_ns = self.cores_free_ns + other_ns * 100 / self.capacity_percent;
        self.cores_free_ns = start_ns.max(now * 1_000) + duration_ns * 100 / self.capacity_percent;
        self.process_busy_ns += duration_ns;
        self.job_busy_ns += duration_ns;
        self.scheduled_ns += other_ns + duration_ns;
        let submitted_ns = self.get_output_time(now) * 1_000;
        let end = self
            .worker_preemption
            .find_end_ns(submitted_ns, duration_ns)
            / 1_000;
        if is_preemptive {
            end
        } else {
            end.max(self.cores_free_ns / 1_000)
        }
    }
}
