//! Samples the validators' disks and statuses for the checkers and the report.

use super::World;
use super::lanes::index_by_lane;
use crate::check::Observation;
use crate::time::{Micros, to_milliseconds};

impl World<'_, '_> {
    /// Takes the sample that stands for `interval`.
    pub(super) fn sample_validators(&mut self, interval: Micros) {
        self.scrub_disks();
        let honest_count = self.list_honest_members().len();
        let observations = self.observe_validators();
        for Observation { status, .. } in &observations {
            self.announce_status(status);
        }
        let checkers = &mut self.checkers;
        let is_stable = checkers.views.first_stable_view.is_some();
        (checkers.lists).check_sample(self.now, is_stable, &observations, &mut checkers.violations);
        checkers.signals.check_sample(
            self.now,
            self.epochs.get_latest(),
            &observations,
            &mut checkers.violations,
        );
        if observations.len() == honest_count {
            checkers
                .signals
                .check_no_block_lost(self.now, &observations, &mut checkers.violations);
        }
        for Observation { status, .. } in observations {
            let index = status.index.as_usize();
            let (state, budget) = (&mut self.processes[index], &mut checkers.budgets[index]);
            state.has_lost_state &= state.has_undeclared_loss || !status.has_retained_history;
            let Some(status) = &index_by_lane(status) else {
                continue;
            };
            budget.check_costs(self.now, status, &mut checkers.violations);
            let [control_bytes, _] = self.links.sent_bytes[index];
            budget.check_control_rate(
                self.now,
                status,
                control_bytes,
                interval,
                self.scenario.network.bandwidth_mbit_s,
                &mut checkers.violations,
            );
            if checkers.views.first_stable_view.is_some() {
                let (oldest_ticket, pending_bytes) = self.clients.measure_backlog(index);
                budget.check_share(
                    self.now,
                    status,
                    oldest_ticket,
                    pending_bytes,
                    &mut checkers.violations,
                );
            }
            self.resources
                .record_status(status, to_milliseconds(interval) / honest_count as f64);
        }
    }

    /// Takes the last sample of `process`, which is about to stop.
    pub(super) fn sample_before_stop(&mut self, process: u16) {
        if self.list_honest_members().contains(&process)
            && let Some(observation) = self.observe_validator(process)
        {
            let checkers = &mut self.checkers;
            (checkers.signals).check_validator(self.now, &observation, &mut checkers.violations);
        }
    }

    fn observe_validator(&self, process: u16) -> Option<Observation> {
        let instance = self.processes[usize::from(process)].instance.as_ref()?;
        Some(Observation {
            started_at: instance.started_at,
            blocks: instance.storage.blocks.list_blocks(),
            status: self.get_status(process)?,
        })
    }

    fn observe_validators(&self) -> Vec<Observation> {
        let members = self.list_honest_members().into_iter();
        members
            .filter_map(|process| self.observe_validator(process))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Keys;
    use crate::time::SECOND;
    use crate::{RunOptions, Scenario};

    /// Returns the checks that fail on the last sample of a healthy run, after `change_sample`.
    fn list_failed_checks(change_sample: fn(&mut Vec<Observation>)) -> Vec<String> {
        let mut scenario = Scenario::generate("honest", 1, 4, 10).unwrap();
        scenario.protocol.retention_ms = Some(400_000);
        let keys = Keys::new(&scenario);
        let mut world = World::new(&scenario, &keys, RunOptions::default(), false).unwrap();
        world.run_to_end();
        let (mut sample, checkers) = (world.observe_validators(), &mut world.checkers);
        change_sample(&mut sample);
        checkers.signals.check_sample(
            world.now + 20 * SECOND,
            &world.keys.genesis,
            &sample,
            &mut checkers.violations,
        );
        checkers
            .violations
            .list
            .iter()
            .map(|violation| violation.check.to_string())
            .collect()
    }

    #[test]
    fn control_traffic_above_the_bound_is_a_violation() {
        let mut scenario = Scenario::generate("honest", 1, 4, 3).unwrap();
        scenario.network.bandwidth_mbit_s = 10_000;
        let keys = Keys::new(&scenario);
        let mut world = World::new(&scenario, &keys, RunOptions::default(), false).unwrap();
        world.run_to_end();
        for (mebibytes, expected) in [(60, vec![]), (80, vec!["control-over-budget"])] {
            world.links.sent_bytes[0][0] += mebibytes << 20;
            world.sample_validators(SECOND);
            let violations = world.checkers.violations.list.iter();
            assert_eq!(
                Vec::from_iter(violations.map(|violation| violation.check.to_string())),
                expected
            );
        }
    }

    #[test]
    fn each_check_fails_on_a_false_sample() {
        assert!(list_failed_checks(|_| {}).is_empty());
        assert_eq!(
            list_failed_checks(|sample| sample[0].blocks.first_height = 2),
            ["early-pruning"]
        );
        assert_eq!(
            list_failed_checks(|sample| sample[0].blocks.heights.remove(3..=3)),
            ["false-whole", "false-safe-to-stop"]
        );
        assert_eq!(
            list_failed_checks(|sample| sample.truncate(3)),
            ["false-safe-to-stop"]
        );
    }
}
